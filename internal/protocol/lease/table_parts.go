package lease

import (
	"maps"
	"slices"
)

// maxPartCount bounds the leased parts of one directory.
const maxPartCount = 4096

// partIndex relates directories to those keys of their parts that have a lease or an unacknowledged recall.
// Its zero value is empty.
type partIndex struct {
	keys        map[uint64]map[uint64]struct{}
	directories map[uint64]uint64
}

// GrantPart gives session a lease on the part key of directory, which ownerSite owns. It returns the serial, or 0.
// Recall of directory does not end that lease.
func (table *Table) GrantPart(session *Session, directory, key uint64, ownerSite uint32) uint64 {
	parts := &table.parts
	if known, isKnown := parts.directories[key]; isKnown && known != directory || !isKnown && len(parts.keys[directory]) >= maxPartCount {
		return 0
	}
	serial := table.Grant(session, key, ownerSite)
	if parts.keys == nil {
		*parts = partIndex{map[uint64]map[uint64]struct{}{}, map[uint64]uint64{}}
	}
	if parts.keys[directory] == nil {
		parts.keys[directory] = map[uint64]struct{}{}
	}
	parts.keys[directory][key], parts.directories[key] = struct{}{}, directory
	return serial
}

// ListParts returns the sorted keys of the parts of directory that have a lease or an unacknowledged recall.
func (table *Table) ListParts(directory uint64) []uint64 {
	if keys := table.parts.keys[directory]; len(keys) > 0 {
		return slices.Sorted(maps.Keys(keys))
	}
	return nil
}

func (parts *partIndex) deleteKey(key uint64) {
	if directory, isKnown := parts.directories[key]; isKnown {
		delete(parts.directories, key)
		if delete(parts.keys[directory], key); len(parts.keys[directory]) == 0 {
			delete(parts.keys, directory)
		}
	}
}
