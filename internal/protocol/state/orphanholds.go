package state

import (
	"encoding/binary"
	"math"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ListOrphanHolds returns the holds on the fragments from first to last, ordered by fragment.
func (view View) ListOrphanHolds(first, last uint64) (holds []*pb.OrphanHold) {
	view.rows.Scan(makeKey(tableOrphanHold), makeKey(tableOrphanHold, first), func(key, value []byte) bool {
		if getKeyNumber(key, 0) > last {
			return false
		}
		holds = append(holds, decodeRow[pb.OrphanHold](value))
		return true
	})
	return holds
}

// HasOrphanHolds reports whether mount has a hold.
func (view View) HasOrphanHolds(mount uint64) (isFound bool) {
	view.rows.Scan(makeKey(tableOrphanHold), nil, func(key, _ []byte) bool {
		isFound = getKeyNumber(key, 1) == mount
		return !isFound
	})
	return isFound
}

// ListSilentMounts returns the mounts that had holds when they were unregistered for their silence.
func (view View) ListSilentMounts() []uint64 { return view.listIDs(tableSilentMount, 0, math.MaxInt) }

// IsSilent reports whether mount is in ListSilentMounts.
func (view View) IsSilent(mount uint64) bool { return view.GetHoldsExpiryTime(mount) != 0 }

// GetHoldsExpiryTime returns the Unix nanoseconds at which the holds of a silent mount end, or 0 for another mount.
func (view View) GetHoldsExpiryTime(mount uint64) int64 {
	if value, isFound := view.rows.Get(makeKey(tableSilentMount, mount)); isFound {
		return int64(binary.BigEndian.Uint64(value))
	}
	return 0
}

func (state *machine) updateSilentMount(change *pb.ChangeHolderRegistry) {
	if key := makeKey(tableSilentMount, change.Mount); change.HoldsExpiryTimeNs != 0 {
		state.store.Set(key, encodeNumber(uint64(change.HoldsExpiryTimeNs)))
	} else if (change.ChangesRegistration || change.HasExited) && state.IsSilent(change.Mount) {
		state.store.Delete(key)
	}
}

func (state *machine) changeOrphanHolds(command *pb.ChangeOrphanHolds) {
	for _, hold := range command.Removed {
		key := makeKey(tableOrphanHold, hold.Orphan, hold.Mount)
		if getMessage[pb.OrphanHold](state.View, key).GetIndex() == hold.Index {
			state.store.Delete(key)
		}
	}
	for _, hold := range command.Added {
		hold.Index = state.index
		state.store.Set(makeKey(tableOrphanHold, hold.Orphan, hold.Mount), Encode(hold))
	}
	for _, mount := range command.ReleasedMounts {
		state.store.Delete(makeKey(tableSilentMount, mount))
	}
}
