package volume

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (volume testVolume) makeFilledDirectory(parent uint64, name string) (directory uint64, files []uint64) {
	volume.t.Helper()
	entry, err := volume.MakeNode(volume.t.Context(), nil, parent, name, syscall.S_IFDIR|0o755, 0)
	requireErrno(volume.t, err, 0)
	return entry.Attributes.ID, volume.saveFiles(entry.Attributes.ID, 4, 2*fragment.MaxInlineLength)
}

// The changed files are in the first three directories of the shot, and its last one is never used.
func TestSustainedChangesTakeOverTheirTreeWithItsExtents(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, ShardCount: 2, Shape: wan.Shape{RTT: 60 * time.Millisecond}})
	creator, far := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
	shots := creator.makeDirectory("shots")
	otherShot, otherFiles := creator.makeFilledDirectory(shots, "other")
	shot, shotFiles := creator.makeFilledDirectory(shots, "shot")
	var directories, files []uint64
	for index := range 4 {
		directory, created := creator.makeFilledDirectory(shot, fmt.Sprint("layer", index))
		directories, files = append(directories, directory), append(files, created...)
	}
	time.Sleep(placement.BaseDwell) // The owner's writes keep the tree for that long.
	getOwner := func(id uint64) uint32 {
		grant, err := far.inspectFragment(t.Context(), id)
		requireErrno(t, err, 0)
		if foreign := state.ListForeignExtents(grant.Inode.Slices, grant.OwnerSite); len(foreign) > 0 {
			t.Fatalf("site %d owns {%v} without the extents %v", grant.OwnerSite, grant.Inode, foreign)
		}
		return grant.OwnerSite
	}
	far.lookUpName(fragment.RootID, "shots")
	far.lookUpName(shots, "shot")
	for index, directory := range directories[:3] {
		far.lookUpName(shot, fmt.Sprint("layer", index))
		_, err := far.ListDirectory(t.Context(), directory)
		requireErrno(t, err, 0)
	}
	changed := []uint64{files[0], files[4], files[8], files[1], files[5], files[9], files[2], files[6], files[10]}
	for _, file := range changed {
		_, err := far.GetAttributes(t.Context(), file)
		requireErrno(t, err, 0)
		_, err = far.SetAttributes(t.Context(), nil, file, &pb.SetAttributes{Mode: new(uint32(0o640))})
		requireErrno(t, err, 0)
	}
	cluster.WaitUntil("the whole shot has moved", func() bool {
		return !slices.ContainsFunc(slices.Concat(directories, files, shotFiles, []uint64{shot}), func(id uint64) bool { return getOwner(id) != 2 })
	})
	for _, id := range append(otherFiles, otherShot, shots) {
		if getOwner(id) != 1 {
			t.Errorf("%s has moved, expected only the shot to", fragment.Format(id))
		}
	}
}

func TestPulledDirectoryIsSealedAtTheSiteOfItsBytes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, ShardCount: 2, Shape: wan.Shape{RTT: 10 * time.Millisecond}})
	creator, far := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
	asset, _ := creator.makeFilledDirectory(fragment.RootID, "asset")
	getOwner := func(id uint64) uint32 {
		grant, err := far.inspectFragment(t.Context(), id)
		requireErrno(t, err, 0)
		return grant.OwnerSite
	}
	noteCount := 0
	cluster.WaitUntil("the directory has followed the new entries", func() bool {
		noteCount++
		_, err := far.MakeNode(t.Context(), nil, asset, fmt.Sprint("note", noteCount), 0o644, 0)
		requireErrno(t, err, 0)
		return getOwner(asset) == 2
	})
	request := SealRequest{Source: Attributes{ID: asset, Mode: syscall.S_IFDIR | 0o755}, Target: Name{fragment.RootID, "asset"}}
	requireErrno(t, far.Seal(t.Context(), nil, request), 0)
	if owner := getOwner(far.lookUpName(fragment.RootID, "asset").ID); owner != 1 {
		t.Errorf("site %d owns the sealed tree, expected site 1, which has its bytes", owner)
	}
}
