package fusefs

import (
	"errors"
	"math/rand/v2"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
)

// deniedAccessShift is the position of the denied state.AccessSet in the argument of ioctlSetShareMode. The lowest bits have the used one.
const deniedAccessShift = 8

// setShareMode gives handle a share mode until its release. A conflict with another handle's is EAGAIN. After a failure, handle may keep
// a part of the mode, so the caller must close it.
func (fs *fileSystem) setShareMode(request request, handle Handle, argument uint64) error {
	if argument&^(uint64(state.AllAccesses)<<deniedAccessShift|uint64(state.AllAccesses)) != 0 {
		return syscall.EINVAL
	}
	if fragment.IsSealed(request.id) { // Nobody can write it, and it has no table of locks.
		return nil
	}
	fs.device.WaitForReleases(request.NodeId)
	// All handles lock in the same order, so one of two concurrent requests succeeds.
	for _, lock := range state.ListShareModeLocks(rand.Uint64(), state.AccessSet(argument), state.AccessSet(argument>>deniedAccessShift)) {
		lock.Pid = request.Pid
		err := handle.SetLock(uninterruptible, lock, false)
		for isRefusal(err) && fs.mayWait(request) && fs.waitForNextAttempt(request) { // This is a part of an open, which waits for a heal.
			err = handle.SetLock(uninterruptible, lock, false)
		}
		if err != nil && !errors.Is(err, syscall.ESTALE) { // A deleted file has no locks.
			return err
		}
	}
	return nil
}
