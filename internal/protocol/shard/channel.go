package shard

import (
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxDeliveryBytes is the size at which a Deliver message takes no further transfer.
	maxDeliveryBytes = 4 << 20
	// maxBatchBytes is the size at which the batch of one round trip takes no further fragment. An entry counts as
	// releasedEntryCost, because the time to apply a release depends on its rows more than on its bytes.
	maxBatchBytes     = 16 << 20
	releasedEntryCost = 1 << 10
	// These bound the part of a batch that one log entry releases.
	maxReleaseLength = 512
	maxReleaseBytes  = 4 << 20
	// freshContactAge is the oldest round trip after which a release may start.
	freshContactAge = lease.RenewalInterval + 200*time.Millisecond
)

// channel is the state of the handoffs between this shard and one peer.
type channel struct {
	*peer
	// lock belongs to the task that releases and delivers.
	lock task.Mutex
	// pullLock belongs to the task of startOverlappingPulls. That starts only while isDelivering states that the
	// task of lock is waiting for the reply to a Deliver, and ends before that task goes on.
	pullLock     task.Mutex
	isDelivering bool
	// unstaged and staged are queues. moveCount also counts the moves that a task has taken from them.
	unstaged, staged []*move
	moveCount        int
	stagerCount      int
	// peakMoveCount is the maximum of moveCount since resetPeak.
	peakMoveCount, batchesSincePeak int
	// isOutboxEmpty is true only if the outbox is known to be empty.
	isOutboxEmpty bool
	// batchLength counts the moves that are being recalled, released or delivered.
	batchLength int
	// outboundGrant is from the peer, and inboundGrant for it.
	outboundGrant, inboundGrant windowGrant
	// unpinnedCount counts the arrivals from the peer whose paths are being pinned. pinned is notified when it falls.
	unpinnedCount int
	pinned        task.Signal
}

func (handoffs *handoffManager) getChannel(peer *peer) *channel {
	handoffs.channels[peer.site].peer = peer
	return &handoffs.channels[peer.site]
}

// startChannel makes sure that a task releases the staged moves and empties the outbox.
func (handoffs *handoffManager) startChannel(peer *peer) {
	channel := handoffs.getChannel(peer)
	if channel.isOutboxEmpty && len(channel.staged) == 0 {
		return
	}
	channel.lock.TryGo(handoffs.scheduler, func() {
		failure := handoffs.deliverOutbox(channel)
		for failure == nil && len(channel.staged) > 0 {
			if channel.batchesSincePeak++; channel.batchesSincePeak > peakBatchCount {
				channel.resetPeak()
			}
			failure = handoffs.releaseBatch(channel, handoffs.getReleaseWindow(channel), handoffs.deliverOutbox)
		}
		for _, attempt := range channel.staged {
			handoffs.finishMove(attempt, failure)
		}
		channel.staged = nil
	})
	handoffs.startOverlappingPulls(channel)
}

// countOverlappingPulls returns how many of the first staged moves are pulls that fit into pullWindow beside the batch that is being delivered.
func (channel *channel) countOverlappingPulls() (count int) {
	if !channel.isDelivering || channel.batchLength == 0 {
		return 0
	}
	for count < min(len(channel.staged), pullWindow-channel.batchLength) && channel.staged[count].isPull {
		count++
	}
	return count
}

// startOverlappingPulls releases pulls without waiting for the reply to the previous delivery. A farm's
// directory would otherwise follow the file of its first create a round trip later.
func (handoffs *handoffManager) startOverlappingPulls(channel *channel) {
	if channel.countOverlappingPulls() == 0 {
		return
	}
	channel.pullLock.TryGo(handoffs.scheduler, func() {
		if count := channel.countOverlappingPulls(); count > 0 {
			// After a failure, the task of channel.lock delivers what remains in the outbox.
			handoffs.releaseBatch(channel, min(count, handoffs.getReleaseWindow(channel)), handoffs.sendDelivery)
		}
	})
}

// takeMoves returns up to maxCount of the first moves, and ends at the one with which they reach maxBytes.
func takeMoves(moves []*move, maxCount, maxBytes int) []*move {
	count := 0
	for byteCount := 0; count < min(maxCount, len(moves)) && byteCount < maxBytes; count++ {
		byteCount += moves[count].rowBytes
	}
	return moves[:count]
}

// releaseBatch releases up to maxCount of the next staged moves, and calls deliver for them.
func (handoffs *handoffManager) releaseBatch(channel *channel, maxCount int, deliver func(*channel) *pb.Reply) (failure *pb.Reply) {
	batch := takeMoves(channel.staged, maxCount, maxBatchBytes)
	channel.staged, channel.batchLength = channel.staged[len(batch):], channel.batchLength+len(batch)
	released, failure := handoffs.releaseMoves(channel, batch)
	if failure == nil {
		handoffs.status.MovesInTransfer += released
		failure = deliver(channel)
		handoffs.status.MovesInTransfer -= released
	}
	channel.batchLength -= len(batch)
	for _, attempt := range batch {
		handoffs.finishMove(attempt, failure)
	}
	return failure
}

// releaseMoves commits the release of those moves that are still possible, and returns their number.
// The destination keeps its leases: nobody can change the fragments before it installs them.
func (handoffs *handoffManager) releaseMoves(channel *channel, batch []*move) (releasedCount int, failure *pb.Reply) {
	ids := make([]uint64, len(batch))
	for index, attempt := range batch {
		ids[index] = attempt.candidate.Fragment
	}
	handoffs.waitForCaptures(ids)
	destination := lease.Holder{Site: channel.site}
	frozen := handoffs.grantor.freezeForHandoff(ids, channel.site)
	defer frozen.thawFragments()
	handoffs.status.MovesRecalling += len(batch)
	frozen.waitForAllHolders()
	handoffs.status.MovesRecalling -= len(batch)
	for handoffs.peers.getSilence(channel.site) > freshContactAge {
		if handoffs.peers.isUnreachable(channel.site) {
			return 0, makeRefusal("%s", handoffs.peers.describeSilence(channel.site))
		}
		handoffs.scheduler.Sleep(livenessPollInterval)
	}
	channel.isOutboxEmpty = false
	for len(batch) > 0 {
		part := takeMoves(batch, maxReleaseLength, maxReleaseBytes)
		released := handoffs.proposeRelease(channel.site, part).Fragments
		for _, id := range released {
			if session := handoffs.table.GetSession(destination); session != nil {
				handoffs.table.Drop(session, id)
			}
			handoffs.orphans.forgetFragment(id)
		}
		handoffs.status.ReleasedCount += uint64(len(released))
		batch, releasedCount = batch[len(part):], releasedCount+len(released)
	}
	return releasedCount, nil
}

// deliverOutbox sends the outbox to peer, in order, and trims what the peer has installed.
func (handoffs *handoffManager) deliverOutbox(channel *channel) (failure *pb.Reply) {
	for failure == nil && !channel.isOutboxEmpty {
		trimmed, end := handoffs.view.GetOutboxRange(channel.site)
		if channel.isOutboxEmpty = trimmed == end; channel.isOutboxEmpty {
			break
		}
		channel.isDelivering = true
		handoffs.startOverlappingPulls(channel)
		failure = handoffs.sendDelivery(channel)
		channel.isDelivering = false
		channel.pullLock.Lock(handoffs.scheduler)()
	}
	return failure
}

// sendDelivery sends the first transfers of the outbox in one message, and trims what the peer has installed. The peer
// installs each transfer once and in order, so a delivery may overlap or overtake an earlier one.
func (handoffs *handoffManager) sendDelivery(channel *channel) (failure *pb.Reply) {
	trimmed, end := handoffs.view.GetOutboxRange(channel.site)
	deliver := &pb.Deliver{FirstSequence: trimmed + 1, MoveCount: uint32(channel.moveCount), PeakMoveCount: uint32(channel.peakMoveCount)}
	for sequence, byteCount := trimmed+1, 0; sequence <= end && byteCount < maxDeliveryBytes; sequence++ {
		transfer := handoffs.view.GetTransfer(channel.site, sequence)
		deliver.Transfers, byteCount = append(deliver.Transfers, transfer), byteCount+len(transfer)
	}
	reply := handoffs.rpc.callShard(handoffs.getPeerAddress(channel.site), &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Deliver{Deliver: deliver}})
	if reply.Code != pb.Code_CODE_OK {
		return reply
	}
	channel.lastContact = handoffs.env.Now()
	channel.outboundGrant = windowGrant{window: int(reply.ReleaseWindow), unpinnedCount: int(reply.UnpinnedCount), expiresAt: channel.lastContact.Add(grantValidity)}
	trim := &pb.TrimOutbox{DestinationSite: channel.site, ThroughSequence: reply.Sequence}
	handoffs.proposeCommand(&pb.Command{Kind: &pb.Command_TrimOutbox{TrimOutbox: trim}})
	return nil
}

// serveDeliver installs transfers. The mounts keep their leases, which this leader now backs as owner.
func (handoffs *handoffManager) serveDeliver(source uint32, deliver *pb.Deliver) *pb.Reply {
	peer := handoffs.peers.getPeer(source)
	if peer == nil {
		return makeErrno(syscall.EINVAL)
	}
	channel := handoffs.getChannel(peer)
	if deliver.FirstSequence+uint64(len(deliver.Transfers)) > handoffs.view.GetReceived(source)+1 {
		result := handoffs.installTransfers(source, deliver)
		handoffs.pins.startRequestedPins()
		handoffs.startPinningArrivals(channel, result)
		if int(deliver.MoveCount) > len(result.Fragments) {
			handoffs.scheduler.Wait(&channel.pinned, handoffs.env.Now().Add(pinCheckTimeout))
		}
	}
	return &pb.Reply{
		Sequence: handoffs.view.GetReceived(source), ReleaseWindow: uint32(handoffs.grantWindow(channel, deliver)), UnpinnedCount: uint32(channel.unpinnedCount),
	}
}

// installTransfers gives each transfer its own log entry, so that other requests are served between them.
func (handoffs *handoffManager) installTransfers(source uint32, deliver *pb.Deliver) *state.Result {
	installed := new(state.Result)
	for index := range deliver.Transfers {
		part := &pb.Deliver{FirstSequence: deliver.FirstSequence + uint64(index), Transfers: deliver.Transfers[index : index+1]}
		result := handoffs.proposeCommand(&pb.Command{Kind: &pb.Command_Install{Install: &pb.Install{SourceSite: source, Deliver: part, RecordsPartial: true}}})
		for _, id := range result.Fragments {
			handoffs.cache.Forget(id)
			handoffs.locator.forgetHint(id)
		}
		handoffs.rpc.wakeCalls(result.Fragments)
		handoffs.status.InstalledCount += uint64(len(result.Fragments))
		installed.Fragments, installed.Parents = append(installed.Fragments, result.Fragments...), append(installed.Parents, result.Parents...)
	}
	return installed
}
