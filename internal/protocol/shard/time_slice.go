package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A write lease that has crossed the WAN for a stream of writes stays for timeSliceRoundTrips, about what the crossing
// costs, before it crosses again. Two sites that write one file would otherwise make one write each per crossing.
const (
	timeSliceRoundTrips = 3
	maxTimeSlice        = 500 * time.Millisecond
	// With minCrowdCount waiting writers besides the next one, the last writer's read lease cannot outlast its commit for long.
	minCrowdCount = 2
)

// waitForTimeSlice delays the AcquireWrite of run while a mount of another site holds a write lease that has just
// crossed the WAN. A release ends the wait, and no request waits longer than one time slice from its arrival. Call
// finish when the current lease has ended.
func (queue *writerQueue) waitForTimeSlice(run *execution) (finish func()) {
	file := run.operations[0].Fragment
	writer := queue.view.GetHeader(file).GetWriter()
	if writer == nil || writer.Site == run.origin.Site {
		return func() {}
	}
	var timeSlice time.Duration
	for _, site := range []uint32{writer.Site, run.origin.Site} {
		if peer := queue.peers.getPeer(site); peer != nil {
			timeSlice = max(timeSlice, min(timeSliceRoundTrips*peer.roundTripTime, maxTimeSlice))
		}
	}
	var end clock.Instant
	if crossedAt, isFound := queue.leaseCrossings.Peek(file); isFound {
		end = min(crossedAt, run.receivedAt).Add(timeSlice)
	}
	for queue.env.Now() < end && queue.view.GetHeader(file).GetWriter().GetFence() == writer.Fence {
		queue.changed.Wait(queue.scheduler, file, end)
	}
	return func() {
		if queue.leaseCrossings.Remove(file); run.operations[0].GetAcquireWrite().GetIsStreaming() {
			queue.leaseCrossings.Add(file, queue.env.Now())
		}
	}
}

// startWriterCheck returns the checkOrigin of run, an AcquireWrite whose turn has begun. It probes the mount during the recall of
// the previous writer, so that the turn needs no round trip for that. The answer is as good as a request that has just arrived.
func (server *mutationServer) startWriterCheck(run *execution) (check func() (failure *pb.Reply)) {
	mount, file, lastContact := lease.Holder{Site: run.origin.Site, Mount: run.origin.Mount}, run.operations[0].Fragment, run.receivedAt
	if sentAt := server.env.Now(); sentAt.Sub(lastContact) > suspicionTimeout && server.view.GetHeader(file).GetWriter() != nil {
		server.scheduler.Go(func() {
			if server.rpc.checkWriterIsAlive(mount, file, run.receivedAt) == nil {
				lastContact = sentAt
			}
		})
	}
	return func() *pb.Reply { return server.rpc.checkWriterIsAlive(mount, file, lastContact) }
}

// recallBeforeNextTurn starts the recall that the next writer needs, if run ends the turn of a remote one with a commit of
// extents. It then overlaps their copy. thaw must be called before the reply is made.
func (server *mutationServer) recallBeforeNextTurn(run *execution) (thaw func()) {
	file, commit := run.operations[0].Fragment, run.operations[0].GetCommitWrite()
	isLastCommit := commit.GetRelease() && server.view.GetHeader(file).GetWriter().GetFence() == commit.Fence
	isCopied := run.origin.Site != server.config.Site && len(commit.GetChange().GetSlices()) > 0
	if !isLastCommit || !isCopied || server.writers.turnLocks.Get(file).CountWaiters() < minCrowdCount {
		return func() {}
	}
	return server.grantor.freezeFragments([]uint64{file}, exemptNobody).thawFragments
}
