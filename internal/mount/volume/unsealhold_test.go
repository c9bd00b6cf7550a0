package volume

import (
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func (volume testVolume) makeSubdirectory(parent uint64, name string) uint64 {
	volume.t.Helper()
	entry, err := volume.MakeNode(volume.t.Context(), nil, parent, name, syscall.S_IFDIR|0o777, 0)
	requireErrno(volume.t, err, 0)
	return entry.Attributes.ID
}

// takeSnapshot takes two names of the root directory.
func (volume testVolume) takeSnapshot(sourceName, snapshotName string) Name {
	volume.t.Helper()
	request := SealRequest{Source: volume.lookUpName(fragment.RootID, sourceName), Target: Name{fragment.RootID, snapshotName}, IsSnapshot: true}
	requireErrno(volume.t, volume.Seal(volume.t.Context(), nil, request), 0)
	return request.Target
}

func (volume testVolume) checkPlacement(path string, expectedHoldSite, expectedOwnerSite uint32) {
	volume.t.Helper()
	id := fragment.RootID
	for name := range strings.SplitSeq(path, "/") {
		id = volume.lookUpName(id, name).ID
	}
	grant, err := volume.inspectFragment(volume.t.Context(), id)
	requireErrno(volume.t, err, 0)
	if grant.Inode.HoldSite != expectedHoldSite || grant.OwnerSite != expectedOwnerSite {
		volume.t.Errorf("%s has hold site %d and owner %d, expected %d and %d", path, grant.Inode.HoldSite, grant.OwnerSite, expectedHoldSite, expectedOwnerSite)
	}
}

func TestUnsealedAndRestoredTreesInheritHolds(t *testing.T) {
	_, near, far := startTwoSites(t)
	ctx, work := t.Context(), near.makeDirectory("work")
	directories := map[string]uint64{}
	for _, name := range []string{"deleted", "held", "unheld"} {
		directories[name] = near.makeSubdirectory(work, name)
		near.saveFile(directories[name], "scene", generateBytes(1, 100_000))
	}
	_, err := near.Link(ctx, nil, near.saveFile(work, "surviving", nil), directories["deleted"], "link")
	requireErrno(t, err, 0)
	near.takeSnapshot("work", "snapshot")
	requireErrno(t, near.Rename(ctx, nil, Name{work, "deleted"}, Name{fragment.RootID, "deleted"}, 0), 0)
	for name, holdSite := range map[string]uint32{"held": 2, "unheld": 0} {
		requireErrno(t, near.Unlink(ctx, nil, directories[name], "scene"), 0)
		requireErrno(t, near.HoldTree(ctx, nil, Subtree{Root: directories[name]}, holdSite), 0)
	}

	for prefix, volume := range map[string]testVolume{"near-": near, "far-": far} {
		requireErrno(t, volume.UnsealForRestore(ctx, nil, volume.takeSnapshot("snapshot", prefix+"merged"), RestoreTarget{Directory: work, IsMerged: true}, nil), 0)
		for _, path := range []string{"deleted", "deleted/scene", "deleted/link"} {
			volume.checkPlacement(prefix+"merged/"+path, 1, 1)
		}
		volume.checkPlacement(prefix+"merged/held/scene", 2, 2)
		volume.checkPlacement(prefix+"merged/unheld/scene", 0, volume.GetSite())
		requireErrno(t, volume.UnsealForRestore(ctx, nil, volume.takeSnapshot("snapshot", prefix+"whole"), RestoreTarget{Directory: work}, nil), 0)
		volume.checkPlacement(prefix+"whole", 1, 1)
		volume.checkPlacement(prefix+"whole/held/scene", 1, 1)
		requireErrno(t, volume.Unseal(ctx, nil, volume.takeSnapshot("snapshot", prefix+"unsealed"), false, nil), 0)
	}
	near.checkPlacement("near-unsealed/deleted/scene", 1, 1)
	far.checkPlacement("far-unsealed/deleted/scene", 0, 2)
}
