package state

import (
	"encoding/binary"
	"slices"
)

// maxExitedMountCount bounds tableExitedMounts. A mount that it no longer has is fenced like a silent one.
const maxExitedMountCount = 1024

// HasExited reports whether the process of mount, at this site, is known to have ended.
func (view View) HasExited(mount uint64) bool {
	mounts, _ := view.rows.Get(makeKey(tableExitedMounts))
	for encoded := range slices.Chunk(mounts, numberLength) {
		if binary.BigEndian.Uint64(encoded) == mount {
			return true
		}
	}
	return false
}

func (state *machine) recordExit(mount uint64) {
	mounts, _ := state.rows.Get(makeKey(tableExitedMounts))
	retained := mounts[max(len(mounts)-(maxExitedMountCount-1)*numberLength, 0):]
	state.store.Set(makeKey(tableExitedMounts), binary.BigEndian.AppendUint64(slices.Clone(retained), mount))
}
