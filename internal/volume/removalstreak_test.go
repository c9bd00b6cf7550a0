package volume

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/testcluster"
)

// makeFilledDirectory creates a directory with 12 files of length bytes, named from "a" on.
func (volume testVolume) makeFilledDirectory(parent uint64, name string, length int) uint64 {
	volume.t.Helper()
	entry, err := volume.MakeNode(volume.t.Context(), nil, parent, name, syscall.S_IFDIR|0o755, 0)
	requireErrno(volume.t, err, 0)
	for index := range 12 {
		requireErrno(volume.t, volume.createFile(entry.Attributes.ID, fmt.Sprintf("%c", 'a'+index), generateBytes(1, length)).Release(volume.t.Context()), 0)
	}
	return entry.Attributes.ID
}

// listAndUnlink lists directory and then unlinks the files with the one-letter names.
func (volume testVolume) listAndUnlink(directory uint64, names string) {
	volume.t.Helper()
	_, err := volume.ListDirectory(volume.t.Context(), directory)
	requireErrno(volume.t, err, 0)
	for _, name := range names {
		requireErrno(volume.t, volume.Unlink(volume.t.Context(), nil, directory, string(name)), 0)
	}
}

// waitUntilMoved keeps the streak of removals going, because an owner declines while its own use decays.
func (volume testVolume) waitUntilMoved(cluster *testcluster.Cluster, id uint64) {
	volume.t.Helper()
	cluster.WaitUntil(fragment.Format(id)+" has moved", func() bool {
		volume.removals.recordRemoval(fragment.RootID, 0, true, clock.Now())
		return volume.inspectInode(id).Epoch > 1
	})
}

func (volume testVolume) requireUnmoved(ids ...uint64) {
	volume.t.Helper()
	for _, id := range ids {
		if inode := volume.inspectInode(id); inode.Epoch != 1 {
			volume.t.Errorf("{%v} has moved", inode)
		}
	}
}

func TestRemovalInListingOrderMovesOnlyDirectoriesOfSmallFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2})
	creator, far := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
	selective, large := creator.makeFilledDirectory(fragment.RootID, "selective", 100), creator.makeFilledDirectory(fragment.RootID, "large", 2<<20)
	small := creator.makeFilledDirectory(fragment.RootID, "small", 100)
	far.listAndUnlink(selective, "acd")
	far.listAndUnlink(large, "abc")
	far.listAndUnlink(small, "abc")
	far.waitUntilMoved(cluster, small)
	far.requireUnmoved(selective, large, fragment.RootID)
}

func TestRecursiveRemovalMovesTheRestOfItsTreeAhead(t *testing.T) {
	t.Parallel()
	for _, order := range [][3]int{{0, 1, 3}, {3, 2, 0}} {
		cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2})
		creator, far := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
		show := creator.makeDirectory("show")
		top, neighbour := creator.makeFilledDirectory(show, "top", 100), creator.makeFilledDirectory(show, "unrelated", 100)
		var branches []uint64
		for index := range 4 {
			branches = append(branches, creator.makeFilledDirectory(top, fmt.Sprint(index), 100))
		}
		nested := creator.makeFilledDirectory(branches[order[2]], "nested", 100)

		far.listAndUnlink(show, "")
		far.listAndUnlink(top, "")
		far.listAndUnlink(branches[order[0]], "lkjihgfedcba")
		requireErrno(t, far.RemoveDirectory(t.Context(), nil, top, fmt.Sprint(order[0])), 0)
		far.listAndUnlink(branches[order[1]], "")
		far.waitUntilMoved(cluster, nested)
		far.waitUntilMoved(cluster, far.lookUpName(nested, "l").ID)
		far.requireUnmoved(neighbour)
	}
}

func TestParentCountsAsRemovedOnlyIfTheStreakListedIt(t *testing.T) {
	parent, first, second := fragment.NewID(1, 0, 2, true), fragment.NewID(1, 0, 3, true), fragment.NewID(1, 0, 4, true)
	const start = clock.Instant(10 * maxRemovalGap)
	for listedAt, expected := range map[clock.Instant]bool{start - 1: true, start.Add(-2 * maxRemovalGap): false} {
		var streak removalStreak
		streak.recordListing(parent, fragment.RootID, []*pb.Entry{{Child: first}, {Child: second}}, listedAt)
		streak.recordRemoval(first, fragment.NewID(1, 0, 5, false), true, start)
		if streak.recordListing(second, parent, nil, start+1) {
			t.Error("the parent counts as removed before it has lost a subdirectory")
		}
		streak.recordRemoval(parent, first, true, start+2)
		if actual := streak.recordListing(second, parent, nil, start+3); actual != expected {
			t.Errorf("after a listing %s before the streak, got %t, expected %t", start.Sub(listedAt), actual, expected)
		}
	}
}
