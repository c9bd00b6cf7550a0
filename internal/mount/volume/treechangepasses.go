package volume

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A walk misses an entry that moves from a directory which it has yet to list into one that it has listed. A removal notices that,
// because a directory is then not empty. A change of attributes walks the tree again until it has a proof that it has missed nothing.

// listedShape has what each change of a directory alters that can hide a fragment from a walk.
type listedShape struct {
	relinkVersion     uint64
	subdirectoryCount uint32
}

func getShape(directory *pb.Inode) listedShape {
	return listedShape{directory.RelinkVersion, directory.SubdirectoryCount}
}

// treePass is what one walk of a ChangeTree has seen. treeChanger.mutex guards it.
type treePass struct {
	shapes map[uint64]listedShape
	// changedIDs has the fragments that it has changed.
	changedIDs []uint64
	// hasSkippedEntry states that a listed fragment had left its directory, and still had a name.
	hasSkippedEntry bool
}

// repeatPasses follows the first pass over top. Unless the result has a failure, each fragment that was in the tree throughout is changed.
func (changer *treeChanger) repeatPasses(top *treeEntry) error {
	var previousShapes map[uint64]listedShape
	for passCount := 1; changer.result.FailureCount == 0 && changer.ctx.Err() == nil; passCount++ {
		if !changer.pass.hasSkippedEntry && (previousShapes != nil && !changer.hasRelinkSince(previousShapes) || changer.areShapesCurrent()) {
			return nil
		}
		if passCount == maxPassCount {
			changer.recordFailure(TreeFailure{Err: errUnstableSubtree})
			return nil
		}
		changer.earlierIDs = append(changer.earlierIDs, changer.pass.changedIDs...)
		slices.Sort(changer.earlierIDs)
		previousShapes, changer.pass = changer.pass.shapes, treePass{shapes: map[uint64]listedShape{}}
		changer.descendants.grants.Clear()
		changer.descent = pb.Descent_DESCENT_DIRECTORIES
		if err := changer.visitTop(top); err != nil {
			return err
		}
	}
	return nil
}

// hasRelinkSince is hasRelink for the previous pass and the current one.
func (changer *treeChanger) hasRelinkSince(previous map[uint64]listedShape) bool {
	for directory, shape := range changer.pass.shapes {
		if shape.relinkVersion != previous[directory].relinkVersion {
			return true
		}
	}
	return false
}

// areShapesCurrent reports whether no directory of the pass has changed its shape since its listing. That takes one round trip, and no listing.
func (changer *treeChanger) areShapesCurrent() bool {
	idsByShard := map[uint32][]uint64{}
	for id := range changer.pass.shapes {
		idsByShard[fragment.GetShard(id)] = append(idsByShard[fragment.GetShard(id)], id)
	}
	var group taskGroup
	for ids := range maps.Values(idsByShard) {
		for part := range slices.Chunk(ids, fragment.MaxBatchedChangeCount) {
			changer.queueTask(&group, func() bool { return changer.compareShapes(part) })
		}
	}
	return group.waitForTasks()
}

// compareShapes reports whether the directories ids, which are in one shard, have the shapes of their listings.
func (changer *treeChanger) compareShapes(ids []uint64) (areEqual bool) {
	for len(ids) > 0 {
		grants, err := changer.inspectFragments(ids, pb.Descent_DESCENT_NONE)
		if err != nil { // The next pass reports a lasting one.
			return false
		}
		isCompared := map[uint64]bool{}
		for _, grant := range grants {
			if isCompared[grant.Inode.Id] = true; getShape(grant.Inode) != changer.pass.shapes[grant.Inode.Id] {
				return false
			}
		}
		ids = slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return isCompared[id] })
	}
	return true
}

// wasChangedEarlier reports whether a previous pass has changed id. A mode such as "u=g,g=o" must not be applied twice.
func (changer *treeChanger) wasChangedEarlier(id uint64) bool {
	_, isFound := slices.BinarySearch(changer.earlierIDs, id)
	return isFound
}

// recordPass calls record with the current pass, unless the change is a removal.
func (changer *treeChanger) recordPass(record func(*treePass)) {
	if !changer.isRemoval() {
		changer.mutex.Lock()
		defer changer.mutex.Unlock()
		record(&changer.pass)
	}
}

// isStillListed reports whether current, the inode of entry, is still part of the tree by that entry. A change of attributes follows a rename within the directory.
func (changer *treeChanger) isStillListed(entry *treeEntry, current *pb.Inode) bool {
	isListed := entry.isTop || slices.ContainsFunc(current.Links, func(link *pb.ParentLink) bool {
		return link.Directory == entry.directory && (!changer.isRemoval() || string(link.Name) == string(entry.name))
	})
	if !isListed && len(current.Links) > 0 {
		changer.recordPass(func(pass *treePass) { pass.hasSkippedEntry = true })
	}
	return isListed
}
