package mount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/fusedev"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/volume"
)

// lockSlotCount is prime, because the low bits of the IDs in one directory are equal.
const lockSlotCount = 1021

// lockTracker hides, within one mount, that the kernel sends RELEASE after close(2) has returned.
// It remembers the latest file of each slot on which a lock was requested.
type lockTracker [lockSlotCount]lockSlot

type lockSlot struct {
	file atomic.Uint64
	// releases is read-locked during each RELEASE of file. releaseCount counts the finished ones.
	releases     sync.RWMutex
	releaseCount atomic.Uint64
}

func (tracker *lockTracker) markLocked(file uint64) *lockSlot {
	slot := &tracker[file%lockSlotCount]
	slot.file.Store(file)
	return slot
}

// wasLocked reports whether closing file should send FLUSH, which releases fcntl(2) locks at once.
func (tracker *lockTracker) wasLocked(file uint64) bool {
	return tracker[file%lockSlotCount].file.Load() == file
}

// beginRelease returns the argument of finishRelease.
func (tracker *lockTracker) beginRelease(file uint64) *lockSlot {
	if !tracker.wasLocked(file) {
		return nil
	}
	slot := &tracker[file%lockSlotCount]
	slot.releases.RLock()
	return slot
}

func (tracker *lockTracker) finishRelease(slot *lockSlot) {
	if slot != nil {
		slot.releaseCount.Add(1)
		slot.releases.RUnlock()
	}
}

// waitForReleases returns releaseCount once no RELEASE is in progress.
func (slot *lockSlot) waitForReleases() uint64 {
	slot.releases.Lock()
	defer slot.releases.Unlock()
	return slot.releaseCount.Load()
}

var lockTypes = map[uint32]pb.LockType{
	syscall.F_RDLCK: pb.LockType_LOCK_TYPE_SHARED,
	syscall.F_WRLCK: pb.LockType_LOCK_TYPE_EXCLUSIVE,
	syscall.F_UNLCK: pb.LockType_LOCK_TYPE_UNLOCK,
}

func (fs *fileSystem) parseLock(request request) (Handle, *pb.Lock, *lockSlot) {
	input, _ := fusedev.ParseInput[fuse.LkIn](request.Request)
	return fs.getHandle(input.Fh), &pb.Lock{
		Owner: input.Owner, Type: lockTypes[input.Lk.Typ], Start: input.Lk.Start, End: input.Lk.End,
		IsFlock: input.LkFlags&fuse.LK_FLOCK != 0, Pid: input.Lk.Pid,
	}, fs.locks.markLocked(request.id)
}

func (fs *fileSystem) setLock(request request) error {
	handle, lock, slot := fs.parseLock(request)
	releaseCount := slot.waitForReleases()
	err := handle.SetLock(uninterruptible, lock, false)
	if errors.Is(err, syscall.EAGAIN) && slot.waitForReleases() != releaseCount {
		return handle.SetLock(uninterruptible, lock, false)
	}
	return err
}

func (fs *fileSystem) waitForLock(request request) error {
	handle, lock, slot := fs.parseLock(request)
	request.Detach(func(ctx context.Context) syscall.Errno {
		slot.waitForReleases()
		return volume.GetErrno(handle.SetLock(ctx, lock, true))
	})
	return nil
}

func (fs *fileSystem) findConflictingLock(request request) error {
	handle, lock, slot := fs.parseLock(request)
	slot.waitForReleases()
	conflict, err := handle.FindConflictingLock(uninterruptible, lock)
	output := fusedev.NewOutput[fuse.LkOut](request.Request)
	output.Lk = fuse.FileLock{Start: conflict.GetStart(), End: conflict.GetEnd(), Pid: conflict.GetPid()}
	for fcntlType, lockType := range lockTypes {
		if lockType == conflict.GetType() {
			output.Lk.Typ = fcntlType
		}
	}
	return err
}
