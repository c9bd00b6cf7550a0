package shard

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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
	if failure := placer.checkMoveSpace(command); failure != nil {
		return failure
	}
	isDurable := peer != nil && !command.Wait
	placer.handoffs.replaceOrders(command, isDurable)
	placer.handoffs.cancelMoves(command.Fragments, command.DestinationSite)
	placer.waitForCancelledReleases(command.Fragments)
	reply := &pb.Reply{Space: placer.peers.getSpace(command.DestinationSite)}
	var candidates []*pb.ReleaseCandidate
	var parents []uint64
	for _, id := range command.Fragments {
		inode := placer.view.GetInode(id)
		if inode != nil && fragment.IsSealed(id) && isDurable {
			continue // It never moves.
		}
		// A fragment that has arrived since replaceOrders has no order.
		if inode == nil || isDurable && placer.view.GetMoveOrder(id) == nil {
			reply.Fragments = append(reply.Fragments, id)
			continue
		}
		if command.Wait && (peer != nil || len(state.ListForeignExtents(inode.Slices, placer.config.Site)) > 0) {
			reply.Fragments = append(reply.Fragments, id)
		}
		candidates = append(candidates, placer.handoffs.makeCommandCandidate(inode, command.DestinationSite))
		for _, link := range inode.Links {
			parents = append(parents, link.Directory)
		}
	}
	var failure *pb.Reply
	switch {
	case peer == nil:
		failure = placer.waitForInstalledFragments(command, candidates, parents)
	case isDurable:
		placer.handoffs.startOrderedMoves(command.DestinationSite, candidates)
	default:
		// The caller asks again, and the destination then confirms its pins and extents.
		failure = placer.handoffs.waitForMoves(placer.handoffs.startMoves(placer.peers.getPeer(peer.site), candidates))
		if failure == nil && placer.view.IsOwned(request.Fragment) {
			placer.scheduler.Sleep(moveRetryDelay)
		}
	}
	if failure != nil {
		return failure
	}
	return reply
}

// checkMoveSpace fails if the destination of command is another site, and lacks the space for what is not yet moving there.
func (placer *placer) checkMoveSpace(command *pb.Move) (failure *pb.Reply) {
	if command.DestinationSite == placer.config.Site {
		return nil
	}
	var byteCount uint64
	for _, id := range command.Fragments {
		attempt := placer.moves[id]
		if attempt != nil && attempt.channel.site == command.DestinationSite {
			continue
		}
		if inode := placer.view.GetInode(id); inode != nil {
			byteCount += countMovedBytes(inode, command.DestinationSite)
		}
	}
	return placer.peers.checkSpace(command.DestinationSite, byteCount)
}

// makeCommandCandidate returns the candidate for the move of inode to destination, and asks for a write lease that blocks it.
// A mount whose AcquireWrite was refused does not know of its lease, so it never releases it unasked.
func (handoffs *handoffManager) makeCommandCandidate(inode *pb.Inode, destination uint32) *pb.ReleaseCandidate {
	if destination != handoffs.config.Site && inode.Writer != nil && inode.Writer.Site != destination {
		handoffs.compactor.suggestRelease(inode.Id)
	}
	return &pb.ReleaseCandidate{Fragment: inode.Id, Reason: commandReason}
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
	failure = placer.runPipelined(len(owned), maxGatheredFileCount, func(index int) *pb.Reply { return placer.gatherer.gatherFile(owned[index].Fragment) })
	if failure != nil {
		return failure
	}
	slices.Sort(parents)
	_, failure = placer.pins.ensurePathsPinned(slices.Compact(parents))
	return failure
}
