package volume

import (
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestTimesOfANameFollowTheNumbersOfItsEntries(t *testing.T) {
	makeEntry := func(number uint64, name string, timeNs int64) *pb.TrashEntry {
		return &pb.TrashEntry{Key: &pb.TrashKey{Site: 1, Number: number}, Link: &pb.ParentLink{Name: []byte(name)}, Inode: new(pb.Inode), TimeNs: timeNs}
	}
	entries := []*pb.TrashEntry{makeEntry(2, "scene", 10), makeEntry(1, "scene", 20), makeEntry(3, "other", 15)}
	correctEntryTimes(entries)
	slices.SortFunc(entries, compareTrashEntries)
	for index, expected := range []uint64{3, 1, 2} {
		if actual := entries[index].Key.Number; actual != expected {
			t.Errorf("element %d is entry %d, expected %d", index, actual, expected)
		}
	}
}
