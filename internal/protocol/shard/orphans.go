package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	orphanScanInterval = 2 * time.Second
	// referenceQueryInterval is the pause after all mounts were asked about orphans.
	referenceQueryInterval = 3 * time.Second
	// maxTrackedOrphans bounds lastUse. Further orphans wait until these are deleted.
	maxTrackedOrphans = 1 << 18
	// maxOrphanOutage is how long a site that is cut off, or a silent mount, can keep unlinked files open.
	maxOrphanOutage = 24 * time.Hour
)

// orphanCollector deletes the unlinked fragments and trees that no mount refers to.
type orphanCollector struct {
	*termContext
	moves    moveSet
	peers    *peerSet
	rpc      *rpcClient
	resolver *intentResolver
	registry *holderRegistry
	executor *executor
	orphans  *orphanTracker
	copies   *copyManager
	trash    *trashManager

	// purgeLocks is indexed by the creator of private orphans, or 0.
	purgeLocks task.MutexMap[uint64]
}

func newOrphanCollector(
	term *termContext, moves moveSet, peers *peerSet, rpc *rpcClient, resolver *intentResolver, registry *holderRegistry,
	executor *executor, orphans *orphanTracker, copies *copyManager, trash *trashManager,
) *orphanCollector {
	return &orphanCollector{
		termContext: term, moves: moves, peers: peers, rpc: rpc, resolver: resolver, registry: registry, executor: executor,
		orphans: orphans, copies: copies, trash: trash,
	}
}

// canReachAllSites reports whether every site that may have references can be asked.
func (collector *orphanCollector) canReachAllSites() bool {
	return !slices.ContainsFunc(collector.peers.all, func(peer *peer) bool {
		return collector.peers.isSuspect(peer.site) && collector.peers.getSilence(peer.site) < maxOrphanOutage
	})
}

func (collector *orphanCollector) collectOrphans() {
	byCreator, isListed := map[uint64][]uint64{}, map[uint64]bool{}
	scanBatches(collector.view.ListOrphans, func(ids []uint64) {
		for _, id := range ids {
			isNew := collector.orphans.startTracking(id)
			if isListed[id] = true; isNew {
				continue
			}
			if creator, isIdle := collector.orphans.findIdleOrphan(id); isIdle {
				byCreator[creator] = append(byCreator[creator], id)
			}
		}
		collector.scheduler.Yield()
	})
	collector.orphans.retainOrphans(isListed) // A published draft and a linked file are no orphans any more.
	for _, creator := range slices.Sorted(maps.Keys(byCreator)) {
		collector.purgeLocks.TryGo(collector.scheduler, creator, func() { collector.purgeUnreferenced(byCreator[creator], creator) })
	}
	collector.scheduler.Sleep(orphanScanInterval)
}

// purgeUnreferenced deletes those of orphans that creator or, if that is 0, any mount no longer refers to.
func (collector *orphanCollector) purgeUnreferenced(orphans []uint64, creator uint64) {
	for queried := range slices.Chunk(orphans, maxReferenceQueryLength) {
		var unreferenced []uint64
		if queried = collector.trash.removeNeededFiles(queried); len(queried) == 0 {
			continue
		}
		if creator != 0 {
			unreferenced = subtractReferences(queried, collector.registry.askMounts([]uint64{creator}, collector.makeReferenceQuery(queried)))
		} else if collector.canReachAllSites() {
			unreferenced = collector.removeReferenced(queried)
		}
		for batch := range slices.Chunk(unreferenced, scanBatchSize) {
			collector.purgeOrphans(collector.unlinkOrphanedTrees(batch), creator)
		}
	}
	if creator == 0 {
		collector.scheduler.Sleep(referenceQueryInterval)
	}
}

// purgeOrphans leaves out the orphans that were read, or have begun to move, since their references were checked.
func (collector *orphanCollector) purgeOrphans(orphans []uint64, askedCreator uint64) {
	var operations []*pb.Operation
	var holders []uint64
	for _, id := range orphans {
		if creator, isIdle := collector.orphans.findIdleOrphan(id); isIdle && creator == askedCreator && collector.moves[id] == nil {
			operations = append(operations, &pb.Operation{Fragment: id, Kind: &pb.Operation_Purge{Purge: new(pb.Purge)}})
			defer collector.orphans.markPurging(id)()
			if fragment.IsSealed(id) {
				holders = append(holders, id)
			}
		}
	}
	if len(operations) > 0 {
		collector.executor.executeOwn(operations...)
	}
	for _, operation := range operations {
		collector.orphans.forgetFragment(operation.Fragment)
	}
	for _, holder := range collector.view.ListUnowned(holders) {
		collector.copies.announceDeletion(holder)
	}
}

// removeReferenced returns those of orphans that no mount of any site refers to. It returns none if a site
// cannot be asked, unless that has been silent for maxOrphanOutage.
func (collector *orphanCollector) removeReferenced(orphans []uint64) []uint64 {
	peers := slices.DeleteFunc(slices.Clone(collector.peers.all), func(peer *peer) bool { return collector.peers.getSilence(peer.site) >= maxOrphanOutage })
	unreferenced, query := orphans, collector.makeReferenceQuery(orphans)
	// The sites are asked at once, so that the waits for their silent mounts do not add up.
	collector.scheduler.RunAll(len(peers)+1, func(index int) {
		var reply *pb.Reply
		if index == len(peers) {
			reply = collector.registry.serveFindReferences(query)
		} else {
			request := &pb.Message{Class: pb.Class_CLASS_MIGRATION, Body: &pb.Message_FindReferences{FindReferences: query}}
			reply = collector.rpc.callShard(collector.getPeerAddress(peers[index].site), request)
		}
		unreferenced = subtractReferences(unreferenced, reply)
	})
	return unreferenced
}

func (collector *orphanCollector) makeReferenceQuery(orphans []uint64) *pb.FindReferences {
	query := &pb.FindReferences{Orphans: orphans}
	for _, id := range orphans {
		if fragment.IsSealed(id) && collector.view.GetHeader(id).GetIsDraft() {
			query.Drafts = append(query.Drafts, id)
		}
	}
	return query
}

// subtractReferences returns the elements of orphans that reply, an answer to FindReferences, shows to be unreferenced.
func subtractReferences(orphans []uint64, reply *pb.Reply) []uint64 {
	if reply.Code != pb.Code_CODE_OK {
		return nil
	}
	referenced := slices.Sorted(slices.Values(reply.Fragments))
	return slices.DeleteFunc(slices.Clone(orphans), func(id uint64) bool {
		_, isReferenced := slices.BinarySearch(referenced, id)
		return isReferenced
	})
}
