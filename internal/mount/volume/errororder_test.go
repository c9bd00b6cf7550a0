package volume

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// Another mount can change a name after the kernel's checks, so that several errors apply to a call that passed them.
func TestFailedNameChangeReturnsTheFirstErrorOfLinux(t *testing.T) {
	_, near, far := startTwoSites(t)
	ctx, other := t.Context(), permission.NewCaller(otherUID, otherUID, nil)
	makeParent := func(mode uint32) uint64 {
		parent := near.makeOwnedNode(fragment.RootID, fmt.Sprintf("%o", mode), syscall.S_IFDIR|mode)
		near.makeOwnedNode(parent, "file", 0o666)
		near.makeOwnedNode(parent, "read-only", syscall.S_IFDIR|0o555)
		near.makeOwnedNode(parent, "empty", syscall.S_IFDIR|0o777)
		near.makeOwnedNode(near.makeOwnedNode(parent, "full", syscall.S_IFDIR|0o777), "file", 0o666)
		return parent
	}
	open, second, sticky, closed := makeParent(0o777), makeParent(0o2777), makeParent(0o1777), makeParent(0o755)
	for _, test := range []struct {
		source, target Name
		expected       syscall.Errno
	}{
		{Name{open, "empty"}, Name{sticky, "file"}, syscall.EPERM},
		{Name{open, "file"}, Name{sticky, "empty"}, syscall.EPERM},
		{Name{open, "empty"}, Name{sticky, "full"}, syscall.EPERM},
		{Name{sticky, "empty"}, Name{open, "file"}, syscall.EPERM},
		{Name{sticky, "file"}, Name{closed, "free"}, syscall.EPERM},
		{Name{closed, "file"}, Name{sticky, "file"}, syscall.EACCES},
		{Name{open, "empty"}, Name{closed, "file"}, syscall.EACCES},
		{Name{open, "read-only"}, Name{sticky, "empty"}, syscall.EPERM},
		{Name{open, "read-only"}, Name{second, "file"}, syscall.ENOTDIR},
		{Name{open, "read-only"}, Name{second, "full"}, syscall.EACCES},
		{Name{open, "read-only"}, Name{open, "full"}, syscall.ENOTEMPTY},
		{Name{open, "file"}, Name{second, "empty"}, syscall.EISDIR},
	} {
		actual := GetErrno(far.Rename(ctx, other, test.source, test.target, 0))
		if actual != test.expected {
			t.Errorf("the rename of %v to %v gave %q, expected %q", test.source, test.target, actual, test.expected)
		}
	}
	for parent, expected := range map[uint64]syscall.Errno{sticky: syscall.EPERM, closed: syscall.EACCES} {
		requireErrno(t, far.Unlink(ctx, other, parent, "empty"), expected)
		requireErrno(t, far.RemoveDirectory(ctx, other, parent, "file"), expected)
		requireErrno(t, far.RemoveDirectory(ctx, other, parent, "full"), expected)
	}
	requireErrno(t, far.Unlink(ctx, other, open, "empty"), syscall.EISDIR)
	requireErrno(t, far.RemoveDirectory(ctx, other, open, "file"), syscall.ENOTDIR)
	requireErrno(t, far.RemoveDirectory(ctx, other, open, "full"), syscall.ENOTEMPTY)
}
