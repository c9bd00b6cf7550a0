package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/lease"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// A cut leaves the fragments between release and install unusable, so a link has at most
	// linkReleaseWindow of them, or one in releaseWindowDivisor of its handoffs if that is more.
	linkReleaseWindow    = 192
	releaseWindowDivisor = 13
	maxReleaseCount      = 4096
	// maxDeliveryBytes is the size at which a Deliver message takes no further transfer.
	maxDeliveryBytes = 4 << 20
	// freshContactAge is the oldest round trip after which a release may start.
	freshContactAge = lease.RenewalInterval + 200*time.Millisecond
)

// channel is the sending side of the handoffs to one peer.
type channel struct {
	// unstaged and staged are queues. moveCount also counts the moves that a task has taken from them.
	unstaged, staged []*move
	moveCount        int
	stagerCount      int
	// isOutboxEmpty is true only if the outbox is known to be empty.
	isOutboxEmpty bool
}

// startChannel makes sure that a task releases the staged moves and empties the outbox.
func (leader *Leader) startChannel(peer *peer) {
	if peer.isOutboxEmpty && len(peer.staged) == 0 {
		return
	}
	leader.startExclusive(lockKey{lockChannel, uint64(peer.site), 0}, func() {
		failure := leader.deliverOutbox(peer)
		for failure == nil && len(peer.staged) > 0 {
			failure = leader.releaseBatch(peer)
		}
		for _, attempt := range peer.staged {
			leader.finishMove(attempt, failure)
		}
		peer.staged = nil
	})
}

// releaseBatch releases the next staged moves and waits until the peer has installed them.
func (leader *Leader) releaseBatch(peer *peer) (failure *pb.Reply) {
	window := max(linkReleaseWindow/int(leader.config.ShardCount), min(peer.moveCount/releaseWindowDivisor, maxReleaseCount), 1)
	batch := peer.staged[:min(window, len(peer.staged))]
	peer.staged = peer.staged[len(batch):]
	released, failure := leader.releaseMoves(peer, batch)
	if failure == nil {
		leader.status.MovesInTransfer += released
		failure = leader.deliverOutbox(peer)
		leader.status.MovesInTransfer -= released
	}
	for _, attempt := range batch {
		leader.finishMove(attempt, failure)
	}
	return failure
}

// releaseMoves commits the release of those moves that are still possible, and returns their number.
// The destination keeps its leases: nobody can change the fragments before it installs them.
func (leader *Leader) releaseMoves(peer *peer, batch []*move) (releasedCount int, failure *pb.Reply) {
	command := &pb.Release{DestinationSite: peer.site, TimeNs: leader.env.GetWallTime()}
	ids := make([]uint64, len(batch))
	for index, attempt := range batch {
		ids[index], command.Candidates = attempt.candidate.Fragment, append(command.Candidates, attempt.candidate)
	}
	destination := lease.Holder{Site: peer.site}
	frozen := leader.freezeFragments(ids, func(uint64) *lease.Session { return leader.table.GetSession(destination) })
	frozen.recalled = nil // A handoff is not contention.
	defer frozen.thaw()
	leader.status.MovesRecalling += len(batch)
	frozen.wait()
	leader.status.MovesRecalling -= len(batch)
	for leader.getSilence(peer.site) > freshContactAge {
		if leader.isUnreachable(peer.site) {
			return 0, makeRefusal("%s", leader.describeSilence(peer.site))
		}
		leader.scheduler.Sleep(livenessPollInterval)
	}
	peer.isOutboxEmpty = false
	result := leader.propose(&pb.Command{Kind: &pb.Command_Release{Release: command}})
	for _, id := range result.Fragments {
		if session := leader.table.GetSession(destination); session != nil {
			leader.table.Drop(session, id)
		}
		leader.orphans.forget(id)
	}
	leader.status.ReleasedCount += uint64(len(result.Fragments))
	return len(result.Fragments), nil
}

// deliverOutbox sends the outbox to peer, in order, and trims what the peer has installed.
func (leader *Leader) deliverOutbox(peer *peer) (failure *pb.Reply) {
	for !peer.isOutboxEmpty {
		trimmed, end := leader.view.GetOutboxRange(peer.site)
		if peer.isOutboxEmpty = trimmed == end; peer.isOutboxEmpty {
			break
		}
		deliver := &pb.Deliver{FirstSequence: trimmed + 1}
		for sequence, byteCount := trimmed+1, 0; sequence <= end && byteCount < maxDeliveryBytes; sequence++ {
			transfer := leader.view.GetTransfer(peer.site, sequence)
			deliver.Transfers, byteCount = append(deliver.Transfers, transfer), byteCount+len(transfer)
		}
		reply := leader.callShard(leader.getPeerAddress(peer.site), &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Deliver{Deliver: deliver}})
		if reply.Code != pb.Code_CODE_OK {
			return reply
		}
		peer.lastContact = leader.env.Now()
		trim := &pb.TrimOutbox{DestinationSite: peer.site, ThroughSequence: reply.Sequence}
		leader.propose(&pb.Command{Kind: &pb.Command_TrimOutbox{TrimOutbox: trim}})
	}
	return nil
}

// serveDeliver installs transfers. The mounts keep their leases, which this leader now backs as owner.
func (leader *Leader) serveDeliver(source uint32, deliver *pb.Deliver) *pb.Reply {
	if deliver.FirstSequence+uint64(len(deliver.Transfers)) > leader.view.GetReceived(source)+1 {
		result := leader.propose(&pb.Command{Kind: &pb.Command_Install{Install: &pb.Install{SourceSite: source, Deliver: deliver}}})
		for _, id := range result.Fragments {
			leader.cache.Forget(id)
			leader.hints.Remove(id)
		}
		leader.status.InstalledCount += uint64(len(result.Fragments))
		leader.startOnce(lockRequestedAnchors, leader.ensureRequestedAnchors)
	}
	return &pb.Reply{Sequence: leader.view.GetReceived(source)}
}
