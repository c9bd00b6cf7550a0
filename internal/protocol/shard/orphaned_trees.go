package shard

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxDetachedLinkCount bounds the operations of one command. Each costs a read of its inode, with all its hard links.
const maxDetachedLinkCount = 256

// detachChildren makes orphans of the children of directory, an orphan that no mount refers to, and
// reports whether none is left. It needs no transaction, because nothing reads or changes the entries any more.
func (collector *orphanCollector) detachChildren(directory *pb.Inode) (isDone bool) {
	if writer := directory.Writer; directory.IsDraft && writer != nil {
		collector.executor.executeOwn(&pb.Operation{Fragment: directory.Id, Kind: &pb.Operation_FenceMount{FenceMount: &pb.FenceMount{Mount: writer.Mount}}})
	}
	current := collector.view.GetInode(directory.Id)
	if current == nil || !state.IsOrphan(current) || state.IsUndecided(current, collector.view.GetIntents(directory.Id)) {
		return false
	}
	isDone = true
	for entries := range collector.scanEntries(current) {
		isDone = collector.detachEntries(directory.Id, entries) && isDone
	}
	return isDone && collector.view.GetHeader(directory.Id).GetEpoch() == current.Epoch
}

func (collector *orphanCollector) detachEntries(directory uint64, entries []*pb.Entry) (isDone bool) {
	childrenByShard := map[uint32][]uint64{}
	for _, entry := range entries {
		shard := fragment.GetShard(entry.Child)
		childrenByShard[shard] = append(childrenByShard[shard], entry.Child)
	}
	shards := slices.Sorted(maps.Keys(childrenByShard))
	isDone = true
	collector.scheduler.RunAll(len(shards), func(index int) {
		children := slices.Compact(slices.Sorted(slices.Values(childrenByShard[shards[index]])))
		for batch := range slices.Chunk(children, scanBatchSize) {
			isDone = collector.detachBatch(directory, batch) && isDone
		}
	})
	return isDone
}

// detachBatch takes children of one shard.
func (collector *orphanCollector) detachBatch(directory uint64, children []uint64) (isDone bool) {
	for len(children) > 0 {
		detach := &pb.TreeRequest_Detach{Detach: &pb.DetachChildren{Directory: directory, Children: children}}
		switch reply := collector.rpc.callShard(collector.getLocalAddress(children[0]), makeTreeMessage(children[0], &pb.TreeRequest{Kind: detach})); reply.Code {
		case pb.Code_CODE_OK:
			children = reply.Fragments
		case pb.Code_CODE_GONE:
			children = children[1:]
		default:
			return false
		}
	}
	return true
}

func (collector *orphanCollector) serveDetach(request *pb.Message) *pb.Reply {
	if failure := collector.resolver.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	detach, reply := request.GetTreeRequest().GetDetach(), new(pb.Reply)
	var operations []*pb.Operation
	for _, id := range detach.GetChildren() {
		var inode *pb.Inode
		operationCount := len(operations)
		if operationCount < maxDetachedLinkCount {
			inode = collector.view.GetHeader(id)
		}
		for _, link := range inode.GetLinks() {
			if link.Directory == detach.Directory && len(operations) < maxDetachedLinkCount {
				change := &pb.ChangeLink{Removed: link, DetachesTree: true}
				operations = append(operations, &pb.Operation{Fragment: id, Kind: &pb.Operation_ChangeLink{ChangeLink: change}})
			}
		}
		// The next request confirms each removal, since a child can move before its operation is applied.
		if inode == nil || len(operations) > operationCount {
			reply.Fragments = append(reply.Fragments, id)
		}
	}
	if len(operations) == 0 {
		return reply
	}
	if _, failure := collector.executor.executeOwn(operations...); failure != nil {
		return failure
	}
	for _, operation := range operations {
		if id := operation.Fragment; fragment.IsDirectory(id) && collector.view.IsOwned(id) {
			// The wait of its parent has covered the calls in progress. Otherwise each level would add it.
			collector.orphans.markIdle(id)
		}
	}
	return reply
}

// unlinkOrphanedTrees returns those of orphans, which no mount refers to, that have no children left.
func (collector *orphanCollector) unlinkOrphanedTrees(orphans []uint64) []uint64 {
	var trees []*pb.Inode
	for _, inode := range collector.view.GetInodes(slices.DeleteFunc(slices.Clone(orphans), func(id uint64) bool { return !fragment.IsDirectory(id) })) {
		if inode.GetEntryCount() > 0 || inode.GetIsDraft() {
			trees = append(trees, inode)
		}
	}
	collector.scheduler.RunAll(len(trees), func(index int) {
		if _, isIdle := collector.orphans.findIdleOrphan(trees[index].Id); !isIdle || !collector.detachChildren(trees[index]) {
			orphans = slices.DeleteFunc(slices.Clone(orphans), func(id uint64) bool { return id == trees[index].Id })
		}
	})
	return orphans
}
