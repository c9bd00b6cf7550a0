package shard

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A mount that walks another site's tree would need two round trips for each level. The owner's site walks it
// over its own network instead, until the reply is full. The mount asks for whatever that reply lacks.
const (
	maxDescendantCount = 4096
	maxDescendantBytes = 512 << 10
	// maxNarrowDirectoryCount is the number of requests that a walk has in flight.
	maxNarrowDirectoryCount = 256
	// maxInspectedEntryCount is the longest listing in the reply to an Inspect.
	maxInspectedEntryCount = 2048
)

// isListable reports whether inode is a directory whose stored entries are few and current. Those of a
// directory with a write lease lack its buffered creates.
func (inspector *inspector) isListable(inode *pb.Inode) bool {
	if !fragment.IsDirectory(inode.Id) || fragment.IsSealed(inode.Id) || inode.Writer != nil {
		return false
	}
	return inode.EntryCount <= uint64(min(maxInspectedEntryCount, inspector.config.Paging.StepLength)) &&
		state.FindReadConflict(inspector.view.GetIntents(inode.Id), &pb.Read{List: true}) == nil
}

// findDescendants returns fragments of this site below the listed directories of level, breadth first. If they do not all fit,
// it omits the levels from the first wide one on. The sender would need a request for each of its directories, and now
// needs one for each of their parents, which brings whole subtrees.
func (inspector *inspector) findDescendants(inspect *pb.Inspect, level []*pb.Grant) (descendants []*pb.Grant) {
	byteCount, narrowLength := 0, maxDescendantCount
	for _, grant := range level {
		byteCount += grant.SizeVT()
	}
	for len(level) > 0 && byteCount < maxDescendantBytes && len(descendants) < maxDescendantCount {
		level = inspector.inspectChildren(inspect, level, maxDescendantCount-len(descendants))
		levelStart, directoryCount := len(descendants), 0
		for _, grant := range level {
			if byteCount += grant.SizeVT(); byteCount < maxDescendantBytes {
				descendants = append(descendants, grant)
			}
			if fragment.IsDirectory(grant.Inode.Id) {
				directoryCount++
			}
		}
		if directoryCount > maxNarrowDirectoryCount {
			narrowLength = min(narrowLength, levelStart)
		}
	}
	if len(level) > 0 {
		return descendants[:min(narrowLength, len(descendants))]
	}
	return descendants
}

// inspectChildren returns those among maxCount children of parents that this site owns.
func (inspector *inspector) inspectChildren(inspect *pb.Inspect, parents []*pb.Grant, maxCount int) []*pb.Grant {
	idsByShard := map[uint32][]uint64{}
	for _, parent := range parents {
		for _, entry := range parent.Entries {
			if maxCount > 0 && (inspect.Descent == pb.Descent_DESCENT_ALL || fragment.IsDirectory(entry.Child)) {
				shard := fragment.GetShard(entry.Child)
				idsByShard[shard], maxCount = append(idsByShard[shard], entry.Child), maxCount-1
			}
		}
	}
	shards := slices.Sorted(maps.Keys(idsByShard))
	grants := make([][]*pb.Grant, len(shards))
	inspector.scheduler.RunAll(len(shards), func(index int) {
		part := &pb.Inspect{Fragments: idsByShard[shards[index]], SumsSlices: inspect.SumsSlices, Descent: inspect.Descent}
		address := &pb.Address{Site: inspector.config.Site, Shard: shards[index]}
		grants[index] = inspector.rpc.callShard(address, &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Inspect{Inspect: part}}).Grants
	})
	return slices.Concat(grants...)
}
