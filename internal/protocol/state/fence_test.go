package state

import (
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestFenceNeedsOnlyReadAccess(t *testing.T) {
	caller := &pb.Credentials{Uid: 1001, Gid: 1001, IsChecked: true, IsSquashed: true}
	for _, test := range []struct {
		mode     uint32
		change   *pb.SetAttributes
		expected error
	}{
		{0o644, &pb.SetAttributes{IsFence: true}, nil},
		{0o600, &pb.SetAttributes{IsFence: true}, syscall.EACCES},
		{0o644, &pb.SetAttributes{}, syscall.EACCES}, // Earlier log entries depend on this result.
		{0o644, &pb.SetAttributes{IsFence: true, Size: new(uint64(0))}, syscall.EACCES},
		{0o644, &pb.SetAttributes{IsFence: true, Cleared: &pb.Privileges{Capabilities: true}}, syscall.EACCES},
		{0o644, &pb.SetAttributes{IsFence: true, Mode: new(uint32(0o666))}, syscall.EPERM},
	} {
		inode := &pb.Inode{Id: 2, Mode: syscall.S_IFREG | test.mode, Uid: 1000, Gid: 1000}
		err := CheckPermission(caller, inode, &pb.Operation{Kind: &pb.Operation_SetAttributes{SetAttributes: test.change}})
		if !errors.Is(err, test.expected) {
			t.Errorf("change %v of a file with mode %o returned %v, expected %v", test.change, test.mode, err, test.expected)
		}
	}
}
