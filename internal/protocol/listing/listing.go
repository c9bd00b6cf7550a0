// Package listing searches, merges and reassembles the listings of directories. A listing is sorted by
// name and immutable, so its versions share their entries. See journal/large-directories.md.
package listing

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// SearchEntries returns the index that name has or would have in sorted.
func SearchEntries(sorted []*pb.Entry, name string) (index int, isListed bool) {
	return slices.BinarySearchFunc(sorted, name, func(entry *pb.Entry, name string) int {
		return strings.Compare(string(entry.Name), name)
	})
}

// SortEntries returns the elements of byName in the order of their names.
func SortEntries(byName map[string]*pb.Entry) []*pb.Entry {
	return slices.SortedFunc(maps.Values(byName), func(a, b *pb.Entry) int { return bytes.Compare(a.Name, b.Name) })
}

// MergeChanges returns base with the sorted changes. A change whose child is 0 removes its name.
func MergeChanges(base, changes []*pb.Entry) []*pb.Entry {
	if len(changes) == 0 {
		return base
	}
	merged := make([]*pb.Entry, 0, len(base)+len(changes))
	for _, change := range changes {
		index, isListed := SearchEntries(base, string(change.Name))
		if merged, base = append(merged, base[:index]...), base[index:]; isListed {
			base = base[1:]
		}
		if change.Child != 0 {
			merged = append(merged, change)
		}
	}
	return append(merged, base...)
}
