package shard

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A takeover is a mount's guess that its site will change fragments soon. It only starts ordinary handoffs, so a wrong
// or repeated one costs time and nothing else. The owner keeps whatever another site uses. See journal/takeover.md.

const (
	takeoverReason = "the site was changing the tree around it"
	// maxTakeoverAttempts bounds the handoffs of one fragment. The program's own transactions defeat some of them.
	maxTakeoverAttempts = 3
)

// relayTakeover passes the request of a local mount to the owner. It also pins the ancestors of the tree, all at once. Each
// arrival would otherwise fill the release window for one round trip per ancestor.
func (placer *placer) relayTakeover(request *pb.Message) *pb.Reply {
	ancestors := request.GetMove().Takeover.Ancestors
	isInvalid := func(id uint64) bool {
		return !fragment.IsDirectory(id) || fragment.IsSealed(id) || fragment.GetHome(id) == 0 || fragment.GetShard(id) >= placer.config.ShardCount
	}
	if len(ancestors) > fragment.MaxAncestorCount || slices.ContainsFunc(ancestors, isInvalid) {
		return makeErrno(syscall.EINVAL)
	}
	placer.scheduler.Go(func() { placer.pins.ensurePathsPinned(ancestors) })
	return placer.handoffs.locator.relayToOwner(request)
}

// serveTakeover starts the moves that the policy admits, directories and small files first. Reply.fragments has those that another site owns.
func (placer *placer) serveTakeover(request *pb.Message) *pb.Reply {
	move := request.GetMove()
	if move.DestinationSite != request.From.Site || len(move.Fragments) > maxReleaseCount {
		return makeErrno(syscall.EINVAL)
	}
	reply, peer := &pb.Reply{Takeover: new(pb.TakeoverResult)}, placer.peers.getPeer(move.DestinationSite)
	treeDepth := max(move.Takeover.TreeDepth, 1)
	var small, withExtents []*pb.Inode
	var acceptedBytes, extentBytes uint64
	for _, id := range move.Fragments {
		inode := placer.view.GetInode(id)
		if inode == nil {
			reply.Fragments = append(reply.Fragments, id)
		}
		if peer == nil || !placer.mayTakeOver(inode, peer, treeDepth) {
			continue
		}
		cost := &pb.FragmentCost{Fragment: id, ByteCount: countTransferBytes(inode, peer.site)}
		switch {
		case len(inode.Slices) == 0:
			small = append(small, inode)
		case cost.ByteCount > placement.GetStallBytes(peer.roundTripTime, placer.config.GetSendRate(peer.site)):
			continue // Its move would take longer than the round trip that it may save.
		case extentBytes+cost.ByteCount > move.Takeover.ByteBudget:
			reply.Takeover.Deferred = append(reply.Takeover.Deferred, cost)
			continue
		default:
			withExtents, extentBytes = append(withExtents, inode), extentBytes+cost.ByteCount
		}
		reply.Takeover.Accepted, acceptedBytes = append(reply.Takeover.Accepted, cost), acceptedBytes+cost.ByteCount
	}
	if len(reply.Takeover.Accepted) == 0 {
		return reply
	}
	if failure := placer.peers.checkSpace(peer.site, acceptedBytes); failure != nil {
		return failure
	}
	placer.startTakeover(peer, small, treeDepth, maxTakeoverAttempts)
	if len(withExtents) > 0 {
		placer.scheduler.Yield() // The small ones leave in a batch of their own, which waits for no copy.
		placer.startTakeover(peer, withExtents, treeDepth, maxTakeoverAttempts)
	}
	return reply
}

// mayTakeOver reports whether inode, which may be nil, may move to peer before that has changed it. treeDepth is as for mayPull.
func (placer *placer) mayTakeOver(inode *pb.Inode, peer *peer, treeDepth uint32) bool {
	if !placer.mayPull(inode, peer, treeDepth) {
		return false
	}
	directory, now := getUsageDirectory(inode), placer.env.Now()
	return placer.demand.IsUnusedByOthers(directory, peer.site, now) && !placer.demand.IsLibrary(directory, placer.config.Site, peer.site, now) &&
		!placer.writes.IsWrittenByOthers(directory, peer.site, now)
}

// startTakeover moves inodes, and drops this site's pins as soon as they are unused. Until then, the removal of each of
// the tree's directories costs a round trip, and a change of its permissions three.
func (placer *placer) startTakeover(peer *peer, inodes []*pb.Inode, treeDepth uint32, attemptCount int) {
	var candidates []*pb.ReleaseCandidate
	pinned := map[uint64][]uint64{}
	for _, inode := range inodes {
		candidates = append(candidates, placer.getHistory(inode, peer.site).MakeCandidate(inode.Id, treeDepth, takeoverReason))
		if fragment.IsDirectory(inode.Id) {
			pinned[inode.Id] = []uint64{inode.Id}
			continue
		}
		for _, link := range inode.Links {
			pinned[inode.Id] = append(pinned[inode.Id], link.Directory)
		}
	}
	attempts := placer.handoffs.startMoves(placer.peers.getPeer(peer.site), candidates) // Its site may have been removed.
	placer.scheduler.Go(func() {
		var remaining []uint64
		for _, attempt := range attempts {
			id := attempt.candidate.Fragment
			for !attempt.isDone && placer.view.IsOwned(id) {
				placer.waitForChange(id, livenessPollInterval)
			}
			for _, directory := range pinned[id] {
				placer.pins.suggestPinDrop(directory)
			}
			if attemptCount > 1 && attempt.failure == nil && !attempt.isCancelled && placer.view.IsOwned(id) {
				remaining = append(remaining, id)
			}
		}
		placer.repeatTakeover(peer, remaining, treeDepth, attemptCount-1)
	})
}

func (placer *placer) repeatTakeover(peer *peer, ids []uint64, treeDepth uint32, attemptCount int) {
	var inodes []*pb.Inode
	for _, id := range ids {
		if inode := placer.view.GetInode(id); placer.mayTakeOver(inode, peer, treeDepth) {
			inodes = append(inodes, inode)
		}
	}
	if len(inodes) > 0 {
		placer.startTakeover(peer, inodes, treeDepth, attemptCount)
	}
}
