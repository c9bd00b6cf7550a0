package volume

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func cloneWithType(lock *pb.Lock, lockType pb.LockType) *pb.Lock {
	lock = lock.CloneVT()
	lock.Type = lockType
	return lock
}

// releaseUnconfirmedLocks releases what a refused lock or unlock may have left: the application takes the first for
// failed, and the second for done. Other calls get the table's mutex between its requests.
func (volume *Volume) releaseUnconfirmedLocks(file *inodeState) error {
	for {
		if isFinished, err := volume.releaseUnconfirmedRange(file); isFinished || err != nil {
			return err
		}
	}
}

func (volume *Volume) releaseUnconfirmedRange(file *inodeState) (isFinished bool, err error) {
	table := file.getLockTable()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	// releaseLocks repeats the unlock of an owner without a handle.
	table.refusedRanges = slices.DeleteFunc(table.refusedRanges, func(refused *pb.Lock) bool { return table.holders[getLockOwner(refused)] == nil })
	if table.refusedRanges = table.confirmed.subtractFrom(table.refusedRanges); len(table.refusedRanges) == 0 {
		return true, nil
	}
	unlock := cloneWithType(table.refusedRanges[0], pb.LockType_LOCK_TYPE_UNLOCK)
	if err = volume.sendLock(file, unlock, table.holders[getLockOwner(unlock)], false); !session.IsOutcomeUnknown(err) {
		table.refusedRanges = state.ReplaceLocks(table.refusedRanges, unlock)
	}
	return false, err
}

// subtractFrom returns the parts of ranges in which their owners have no confirmed lock.
func (confirmed *confirmedLocks) subtractFrom(ranges []*pb.Lock) []*pb.Lock {
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	for _, held := range confirmed.locks {
		if len(ranges) > 0 {
			ranges = state.ReplaceLocks(ranges, cloneWithType(held, pb.LockType_LOCK_TYPE_UNLOCK))
		}
	}
	return ranges
}
