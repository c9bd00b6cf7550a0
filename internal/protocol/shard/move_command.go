package shard

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const commandReason = "requested by a move command"

func (placer *placer) serveMove(request *pb.Message) *pb.Reply {
	command := request.GetMove()
	peer := placer.peers.getPeer(command.DestinationSite)
	if peer == nil && command.DestinationSite != placer.config.Site {
		return makeErrno(syscall.EINVAL)
	}
	if failure := placer.resolver.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	placer.handoffs.cancelMoves(command.Fragments, command.DestinationSite)
	placer.waitForCancelledReleases(command.Fragments)
	reply := &pb.Reply{Space: placer.peers.getSpace(command.DestinationSite)}
	var candidates []*pb.ReleaseCandidate
	var parents []uint64
	var byteCount uint64
	for _, id := range command.Fragments {
		inode := placer.view.GetInode(id)
		if inode == nil || command.Wait && (peer != nil || len(state.ListForeignExtents(inode.Slices, placer.config.Site)) > 0) {
			reply.Fragments = append(reply.Fragments, id)
		}
		if inode == nil {
			continue
		}
		// A mount whose AcquireWrite was refused does not know of its lease, so it never releases it unasked.
		if peer != nil && inode.Writer != nil && inode.Writer.Site != peer.site {
			placer.handoffs.compactor.suggestRelease(id)
		}
		candidates = append(candidates, &pb.ReleaseCandidate{Fragment: id, Reason: commandReason})
		if placer.moves[id] == nil {
			byteCount += countMovedBytes(inode, command.DestinationSite)
		}
		for _, link := range inode.Links {
			parents = append(parents, link.Directory)
		}
	}
	var failure *pb.Reply
	if peer == nil {
		failure = placer.waitForInstalledFragments(command, candidates, parents)
	} else if failure = placer.peers.checkSpace(peer.site, byteCount); failure != nil {
		return failure
	} else if moves := placer.handoffs.startMoves(peer, candidates); command.Wait {
		// The caller asks again, and the destination then confirms its pins and extents.
		if failure = placer.handoffs.waitForMoves(moves); placer.view.IsOwned(request.Fragment) {
			placer.scheduler.Sleep(moveRetryDelay)
		}
	}
	if failure != nil {
		return failure
	}
	return reply
}

// waitForCancelledReleases returns once it is known which of fragments have left although their moves were cancelled.
func (placer *placer) waitForCancelledReleases(fragments []uint64) {
	for _, id := range fragments {
		for attempt := placer.moves[id]; attempt != nil && attempt.isCancelled && attempt.isReleasing && !attempt.isDone && placer.view.IsOwned(id); {
			placer.waitForChange(id, livenessPollInterval)
		}
	}
}

// waitForInstalledFragments completes a move at its destination: it ends the loans and, with wait, returns when all
// extents are here and all paths pinned.
func (placer *placer) waitForInstalledFragments(command *pb.Move, owned []*pb.ReleaseCandidate, parents []uint64) (failure *pb.Reply) {
	if !command.Wait {
		placer.scheduler.Go(func() { placer.gatherer.keepLoans(owned) })
		return nil
	}
	if failure := placer.gatherer.keepLoans(owned); failure != nil {
		return failure
	}
	for _, candidate := range owned {
		if failure := placer.gatherer.gatherFile(candidate.Fragment); failure != nil {
			return failure
		}
	}
	slices.Sort(parents)
	_, failure = placer.pins.ensurePathsPinned(slices.Compact(parents))
	return failure
}
