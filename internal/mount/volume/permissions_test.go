package volume

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const ownerUID, otherUID, teamGID = 1001, 1002, 3000

// makeOwnedNode creates an inode of ownerUID and teamGID, as root.
func (volume testVolume) makeOwnedNode(directory uint64, name string, mode uint32) uint64 {
	volume.t.Helper()
	entry, err := volume.MakeNode(volume.t.Context(), &pb.Credentials{Uid: ownerUID, Gid: teamGID}, directory, name, mode, 0)
	requireErrno(volume.t, err, 0)
	return entry.Attributes.ID
}

func newCapableCaller(capability int, namespace *pb.UserNamespace) *pb.Credentials {
	return &pb.Credentials{Uid: otherUID, Gid: otherUID, IsChecked: true, Capabilities: 1 << capability, UserNamespace: namespace}
}

// No kernel precedes these calls, as if it had checked an outdated inode.
func TestOwnerChecksAttributeChanges(t *testing.T) {
	_, near, far := startTwoSites(t)
	root, owner, other := permission.NewCaller(0, 0, nil), permission.NewCaller(ownerUID, ownerUID, nil), permission.NewCaller(otherUID, otherUID, nil)
	member, unknown := permission.NewCaller(otherUID, otherUID, []uint32{teamGID}), &pb.Credentials{Uid: otherUID, Gid: otherUID, IsChecked: true, HasUnknownGroups: true}
	mapsOwner := &pb.UserNamespace{Uids: []*pb.IDRange{{First: 1000, Count: 10}}, Gids: []*pb.IDRange{{First: teamGID, Count: 1}}}
	mapsSelf := &pb.UserNamespace{Uids: []*pb.IDRange{{First: otherUID, Count: 1}}, Gids: mapsOwner.Gids}
	setMode := func(mode uint32) *pb.SetAttributes { return &pb.SetAttributes{Mode: &mode} }
	truncation, touch := &pb.SetAttributes{Size: new(uint64)}, &pb.SetAttributes{AtimeNs: new(int64), MtimeNs: new(int64), IsTouch: true}
	for index, test := range []struct {
		caller             *pb.Credentials
		change             *pb.SetAttributes
		mode, expectedMode uint32
		expected           syscall.Errno
	}{
		{other, setMode(0o4777), 0o777, 0o777, syscall.EPERM},
		{other, setMode(0o777), 0o777, 0o777, syscall.EPERM},
		{other, setMode(0o777), 0o4777, 0o777, 0},
		{other, setMode(0o755), 0o4755, 0o4755, syscall.EPERM},
		{owner, setMode(0o6755), 0o644, 0o4755, 0},
		{newCapableCaller(unix.CAP_FOWNER, nil), setMode(0o600), 0o644, 0o600, 0},
		{newCapableCaller(unix.CAP_FOWNER, mapsOwner), setMode(0o600), 0o644, 0o600, 0},
		{newCapableCaller(unix.CAP_FOWNER, mapsSelf), setMode(0o600), 0o644, 0o644, syscall.EPERM},
		{other, &pb.SetAttributes{Uid: new(uint32(otherUID))}, 0o777, 0o777, syscall.EPERM},
		{owner, &pb.SetAttributes{Gid: new(uint32)}, 0o777, 0o777, syscall.EPERM},
		{owner, &pb.SetAttributes{Gid: new(uint32(ownerUID))}, 0o2644, 0o644, 0},
		{root, &pb.SetAttributes{Uid: new(uint32)}, 0o6777, 0o777, 0},
		{root, &pb.SetAttributes{Uid: new(uint32)}, 0o2644, 0o2644, 0},
		{other, &pb.SetAttributes{MtimeNs: new(int64)}, 0o777, 0o777, syscall.EPERM},
		{other, touch, 0o664, 0o664, syscall.EACCES},
		{member, touch, 0o664, 0o664, 0},
		{unknown, touch, 0o664, 0o664, 0},
		{unknown, touch, 0o644, 0o644, syscall.EACCES},
		{owner, truncation, 0o444, 0o444, syscall.EACCES},
		{other, &pb.SetAttributes{Size: new(uint64), IsOpen: true}, 0o444, 0o444, 0},
		{other, truncation, 0o2666, 0o666, 0},
		{member, truncation, 0o2666, 0o2666, 0},
	} {
		file := near.makeOwnedNode(fragment.RootID, fmt.Sprint(index), test.mode)
		_, err := far.SetAttributes(t.Context(), test.caller, file, test.change)
		if mode := near.inspectInode(file).Mode & permissionMask; GetErrno(err) != test.expected || mode != test.expectedMode {
			t.Errorf("{%v} by {%v} on mode %o gave %v and mode %o, expected errno %d and mode %o", test.change, test.caller, test.mode, err, mode, test.expected, test.expectedMode)
		}
	}
}

func TestOwnerChecksNameChanges(t *testing.T) {
	_, near, far := startTwoSites(t)
	ctx, other := t.Context(), permission.NewCaller(otherUID, otherUID, nil)
	sticky, closed := near.makeOwnedNode(fragment.RootID, "sticky", syscall.S_IFDIR|0o1777), near.makeOwnedNode(fragment.RootID, "closed", syscall.S_IFDIR|0o755)
	foreign := near.makeOwnedNode(sticky, "foreign", 0o600)
	_, err := far.MakeNode(ctx, other, sticky, "own", 0o600, 0)
	requireErrno(t, err, 0)
	requireErrno(t, far.Rename(ctx, other, Name{sticky, "own"}, Name{sticky, "foreign"}, 0), syscall.EPERM)
	requireErrno(t, far.Rename(ctx, other, Name{sticky, "foreign"}, Name{sticky, "free"}, 0), syscall.EPERM)
	requireErrno(t, far.Unlink(ctx, other, sticky, "foreign"), syscall.EPERM)
	requireErrno(t, far.Rename(ctx, other, Name{sticky, "own"}, Name{closed, "own"}, 0), syscall.EACCES)
	requireErrno(t, far.SetXattr(ctx, other, sticky, &pb.SetXattr{Name: []byte("user.tag")}), syscall.EPERM)
	requireErrno(t, far.SetXattr(ctx, other, foreign, &pb.SetXattr{Name: []byte("user.tag")}), syscall.EACCES)
	for range 2 * minCreateRun { // The later ones would be buffered.
		_, _, err = far.Create(ctx, other, closed, "new", 0o600, syscall.O_WRONLY)
		requireErrno(t, err, syscall.EACCES)
	}
	requireErrno(t, errors.Join(far.Rename(ctx, other, Name{sticky, "own"}, Name{sticky, "free"}, 0), far.Unlink(ctx, other, sticky, "free")), 0)
	requireErrno(t, far.Unlink(ctx, newCapableCaller(unix.CAP_FOWNER, nil), sticky, "foreign"), 0)
}

func TestCreateInRemovedDirectoryFails(t *testing.T) {
	_, near, far := startTwoSites(t)
	directory := near.makeDirectory("removed")
	_, err := far.ListDirectory(t.Context(), directory)
	requireErrno(t, errors.Join(err, near.RemoveDirectory(t.Context(), nil, fragment.RootID, "removed")), 0)
	for index := range 3 * minCreateRun {
		_, err = far.ListDirectory(t.Context(), directory)
		requireErrno(t, err, 0)
		_, _, err = far.Create(t.Context(), nil, directory, fmt.Sprint(index), 0o600, syscall.O_WRONLY)
		requireErrno(t, err, syscall.ENOENT)
	}
}

func TestRemovalKeepsToTheDirectoryThatTheKernelResolved(t *testing.T) {
	_, near, far := startTwoSites(t)
	resolved := near.makeDirectory("output")
	requireErrno(t, near.Rename(t.Context(), nil, Name{fragment.RootID, "output"}, Name{fragment.RootID, "previous"}, 0), 0)
	near.makeDirectory("output")
	near.makeDirectory("next")
	ctx := WithRemovedChild(t.Context(), resolved)
	requireErrno(t, far.RemoveDirectory(ctx, nil, fragment.RootID, "output"), syscall.ESTALE)
	requireErrno(t, far.Rename(ctx, nil, Name{fragment.RootID, "next"}, Name{fragment.RootID, "output"}, 0), syscall.ESTALE)
	// The kernel is right to treat a directory as deleted that has no name.
	requireErrno(t, near.RemoveDirectory(t.Context(), nil, fragment.RootID, "previous"), 0)
	requireErrno(t, far.RemoveDirectory(ctx, nil, fragment.RootID, "output"), 0)
}

func TestInspectOfHardLinksIsBounded(t *testing.T) {
	const linkCount, xattrLength = 40, 60 << 10
	_, near, _ := startTwoSites(t)
	directory := near.makeDirectory("links")
	file := near.makeOwnedNode(directory, "file", 0o644)
	requireErrno(t, near.SetXattr(t.Context(), nil, file, &pb.SetXattr{Name: []byte("user.large"), Value: make([]byte, xattrLength)}), 0)
	reply, err := near.inspectBatch(t.Context(), &pb.Inspect{Fragments: slices.Repeat([]uint64{file}, linkCount)})
	if requireErrno(t, err, 0); len(reply.Grants) == 0 || reply.SizeVT() > linkCount*xattrLength/2 {
		t.Errorf("the reply has %d grants and %d bytes, expected at least one, and about 1 MiB at most", len(reply.Grants), reply.SizeVT())
	}
}
