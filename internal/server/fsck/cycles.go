package fsck

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxParentCount is the number of directories at which the scan pauses to search them for cycles.
const maxParentCount = 1 << 22

// parentMap has the parent of each directory, or 0 for one that has none or could not be read.
type parentMap map[uint64]uint64

// getParent returns the directory that the owner's first link names, or 0.
func (sites observation) getParent() uint64 {
	if owners := sites.listOwners(); len(owners) > 0 && len(owners[0].record.Links) > 0 {
		return owners[0].record.Links[0].Directory
	}
	return 0
}

// checkCycles searches the scanned directories for cycles and forgets them, if there are at least minimumCount.
func (audit *audit) checkCycles(ctx context.Context, minimumCount int) {
	var parents parentMap
	audit.mutex.Lock()
	if len(audit.parents) >= minimumCount {
		parents, audit.parents = audit.parents, parentMap{}
	}
	audit.mutex.Unlock()
	audit.readAncestors(ctx, parents)
	audit.recheckSuspects(ctx, parents.findCycles())
}

// readAncestors adds the ancestors that parents lacks, with one round of point reads per level.
func (audit *audit) readAncestors(ctx context.Context, parents parentMap) {
	for level := slices.Collect(maps.Keys(parents)); len(level) > 0 && ctx.Err() == nil; {
		var missing []suspect
		for _, directory := range level {
			parent := parents[directory]
			if _, isKnown := parents[parent]; !isKnown && parent != 0 {
				parents[parent], missing = 0, append(missing, ownerSuspect(parent))
			}
		}
		level = nil
		for key, sites := range audit.readSuspects(ctx, missing).fragments {
			parents[key.fragment], level = sites.getParent(), append(level, key.fragment)
		}
	}
}

// findCycles empties parents. It visits each directory once.
func (parents parentMap) findCycles() (cycles []suspect) {
	var path []uint64
	for directory := range parents {
		path = path[:0]
		for parent, isUnvisited := parents[directory]; isUnvisited; parent, isUnvisited = parents[directory] {
			delete(parents, directory)
			path, directory = append(path, directory), parent
		}
		if start := slices.Index(path, directory); start >= 0 {
			members := path[start:]
			lowest := slices.Index(members, slices.Min(members))
			cycles = append(cycles, cycleSuspect(slices.Concat(members[lowest:], members[:lowest])))
		}
	}
	return cycles
}

// cycleSuspect lists directories, from the lowest ID, of which each was the child of the next and
// the last of the first. Renames during the scan can cause that too.
type cycleSuspect []uint64

func (members cycleSuspect) listKeys() (keys []lookupKey) {
	for _, directory := range members {
		keys = append(keys, lookupKey{fragment: directory})
	}
	return keys
}

func (members cycleSuspect) findDamage(current *reading) *finding {
	found := &finding{
		kind: corrupt, subject: fragment.Format(members[0]),
		detail: fmt.Sprintf("is in a cycle of %d directories, which no path from the root reaches", len(members)),
	}
	for index, key := range members.listKeys() {
		sites := current.fragments[key]
		if !sites.isSettled() || sites.getParent() != members[(index+1)%len(members)] {
			return nil
		}
		found.evidence += sites.formatEvidence(true)
	}
	return found
}

// findLinkDamage returns how the links of a directory keep it or its entries from having exactly one path, or "".
func findLinkDamage(directory *pb.Inode) string {
	switch linkCount, isRoot := len(directory.Links), directory.Id == fragment.RootID; {
	case linkCount > 1 || isRoot && linkCount > 0:
		return fmt.Sprintf("it is a directory with %d parent links", linkCount)
	case !isRoot && linkCount == 0 && directory.EntryCount > 0 && !directory.IsDetached && !directory.IsDraft:
		return fmt.Sprintf("it was removed, and has %d entries", directory.EntryCount)
	}
	return ""
}
