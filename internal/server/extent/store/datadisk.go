package store

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// IsOnDataDisk reports whether replica is on a file system that MeasureDisks counts, so that its removal makes space for another.
func (store *Store) IsOnDataDisk(replica *pb.ExtentReplica) bool {
	holder := store.getDisk(getDiskNumber(replica.Segment))
	return holder != nil && holder.isOnline.Load() && slices.ContainsFunc(store.slots, func(slot *diskSlot) bool {
		disk := slot.disk.Load()
		return disk != nil && disk.isOnline.Load() && disk.device == holder.device
	})
}
