package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// These are the numbers that Samba's module uses.
const ioctlSetLockOptions, lockOptionMandatory, lockOptionExclusive = 0x52f1, 1, 2

func setRangeLock(file *os.File, lockType int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: start, Len: length})
}

func TestDescriptorWithMandatoryLocksRespectsOtherOwners(t *testing.T) {
	cluster := harness.StartCluster(t, sim.NewTopology(2))
	for _, holderMount := range []string{"vancouver-1", "tokyo-1"} {
		harness.RequireNoError(t, os.WriteFile(cluster.GetPath("vancouver-1", holderMount), []byte("0123456789"), 0o644))
		holder, file := openTestFile(t, cluster.GetPath(holderMount, holderMount), os.O_RDWR), openTestFile(t, cluster.GetPath("tokyo-1", holderMount), os.O_RDWR)
		harness.RequireNoError(t, unix.IoctlSetInt(int(file.Fd()), ioctlSetLockOptions, lockOptionMandatory))
		expectAccess := func(offset int64, expectedRead, expectedWrite error) {
			t.Helper()
			// The first round gives the mount its leases, which do not cover locks.
			for range 2 {
				_, readErr := file.ReadAt(make([]byte, 1), offset)
				_, writeErr := file.WriteAt([]byte("x"), offset)
				if !errors.Is(readErr, expectedRead) || !errors.Is(writeErr, expectedWrite) {
					t.Errorf("holder %s, offset %d: read %v and write %v, expected %v and %v", holderMount, offset, readErr, writeErr, expectedRead, expectedWrite)
				}
			}
		}
		expectAccess(0, nil, nil)
		harness.RequireNoError(t, errors.Join(setRangeLock(holder, unix.F_WRLCK, 2, 2), setRangeLock(holder, unix.F_RDLCK, 5, 1), setRangeLock(file, unix.F_WRLCK, 7, 1)))
		expectAccess(1, nil, nil)
		expectAccess(3, syscall.EACCES, syscall.EACCES)
		expectAccess(4, nil, nil)
		expectAccess(5, nil, syscall.EACCES)
		expectAccess(7, nil, nil)
		harness.RequireNoError(t, harness.CheckContent(holder.Name(), []byte("xx23x56x89")))
		harness.RequireNoError(t, setRangeLock(holder, unix.F_UNLCK, 0, 0))
		expectAccess(3, nil, nil)
	}
}

func TestOnlyRootLocksExclusivelyThroughAReadOnlyDescriptor(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.WriteFile(first.mountPoint+"/file", nil, 0o644))
	file, other := openTestFile(t, first.mountPoint+"/file", os.O_RDONLY), openTestFile(t, second.mountPoint+"/file", os.O_RDONLY)
	setOption := func() error { return unix.IoctlSetInt(int(file.Fd()), ioctlSetLockOptions, lockOptionExclusive) }
	if err := runAsUser(firstUID, setOption); !errors.Is(err, syscall.EPERM) {
		t.Errorf("a user's ioctl gave %v, expected EPERM", err)
	}
	harness.RequireNoError(t, errors.Join(setRangeLock(file, unix.F_RDLCK, 0, 1), setOption(), setRangeLock(file, unix.F_RDLCK, 1, 1), setRangeLock(other, unix.F_RDLCK, 0, 1)))
	if err := setRangeLock(other, unix.F_RDLCK, 1, 1); !errors.Is(err, syscall.EAGAIN) {
		t.Errorf("a shared lock within the exclusive one gave %v, expected EAGAIN", err)
	}
}
