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

func TestEntriesOfTwoSitesFollowTheVersionsOfTheirDirectory(t *testing.T) {
	makeEntry := func(site uint32, file, version uint64, reason pb.TrashReason, timeNs int64) *pb.TrashEntry {
		return &pb.TrashEntry{Key: &pb.TrashKey{Site: site, Number: file}, Link: new(pb.ParentLink), Inode: &pb.Inode{Id: file}, DirectoryVersion: version, Reason: reason, TimeNs: timeNs}
	}
	expected := []*pb.TrashEntry{
		makeEntry(1, 1, 3, pb.TrashReason_TRASH_REASON_REPLACED, 900),
		makeEntry(2, 2, 5, pb.TrashReason_TRASH_REASON_TRUNCATED, 500),
		makeEntry(3, 2, 5, pb.TrashReason_TRASH_REASON_REMOVED, 100),
	}
	entries := slices.Clone(expected)
	correctEntryTimes(entries)
	if slices.SortFunc(entries, compareTrashEntries); !slices.Equal(entries, expected) {
		t.Errorf("the order is %v, expected %v", entries, expected)
	}
}

func TestTruncationsAtOtherSitesFollowTheVersionsOfTheirNames(t *testing.T) {
	makeEntry := func(site uint32, file, dataVersion, nameVersion, directoryVersion uint64, timeNs int64) *pb.TrashEntry {
		return &pb.TrashEntry{
			Key: &pb.TrashKey{Site: site}, Link: new(pb.ParentLink), Inode: &pb.Inode{Id: file, DataVersion: dataVersion, NameVersion: nameVersion},
			DirectoryVersion: directoryVersion, Reason: pb.TrashReason_TRASH_REASON_TRUNCATED, TimeNs: timeNs,
		}
	}
	expected := []*pb.TrashEntry{makeEntry(1, 1, 2, 2, 0, 900), makeEntry(2, 2, 2, 4, 9, 500), makeEntry(3, 2, 4, 4, 0, 300), makeEntry(4, 3, 2, 10, 0, 100)}
	entries := slices.Clone(expected)
	correctEntryTimes(entries)
	if slices.SortFunc(entries, compareTrashEntries); !slices.Equal(entries, expected) {
		t.Errorf("the order is %v, expected %v", entries, expected)
	}
}
