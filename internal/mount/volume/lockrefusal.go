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

// restoreConfirmedLocks gives the ranges of refused requests the locks that the application believes it has: it takes a
// refused lock for failed, and an unlock for done. Other calls get the table's mutex between its requests.
func (volume *Volume) restoreConfirmedLocks(file *inodeState) error {
	for {
		if isFinished, err := volume.restoreConfirmedRange(file); isFinished || err != nil {
			return err
		}
	}
}

func (volume *Volume) restoreConfirmedRange(file *inodeState) (isFinished bool, err error) {
	table := file.getLockTable()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	// releaseLocks repeats the unlock of an owner without a handle.
	table.refusedRanges = slices.DeleteFunc(table.refusedRanges, func(refused *pb.Lock) bool { return table.holders[getLockOwner(refused)] == nil })
	if len(table.refusedRanges) == 0 {
		return true, nil
	}
	confirmed := table.confirmed.getFirstPart(table.refusedRanges[0])
	if err = volume.sendLock(file, confirmed.CloneVT(), table.holders[getLockOwner(confirmed)], false); !session.IsOutcomeUnknown(err) {
		table.refusedRanges = state.ReplaceLocks(table.refusedRanges, cloneWithType(confirmed, pb.LockType_LOCK_TYPE_UNLOCK))
	}
	return false, err
}

// getFirstPart returns the longest prefix of refused in which its owner has one confirmed type of lock, or none, with that type.
func (confirmed *confirmedLocks) getFirstPart(refused *pb.Lock) *pb.Lock {
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	part := cloneWithType(refused, pb.LockType_LOCK_TYPE_UNLOCK)
	for _, held := range confirmed.locks {
		switch {
		case !state.HaveSameOwner(held, refused) || held.End < refused.Start:
		case held.Start <= refused.Start:
			part.Type, part.End = held.Type, min(part.End, held.End)
		default:
			part.End = min(part.End, held.Start-1)
		}
	}
	return part
}
