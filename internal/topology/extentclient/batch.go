package extentclient

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// joinTimeout is how long an application waits for a batch. A single read then passes the node's batches.
	// A read whose response is on its way gets one only if later reads have overtaken it. Otherwise the next read would wait instead.
	joinTimeout = 100 * time.Millisecond
	// After maxBatchFailureCount failed batches, a read is sent alone.
	maxBatchFailureCount = 2
)

// batch is the reads that have been sent to one node together. It repeats its call until none is pending there.
type batch struct {
	node   uint32
	cancel context.CancelFunc
	// isForOtherNode states that the node has taken the reads from the queue of another one.
	isForOtherNode bool

	// These are guarded by readQueue.mutex. startedAt and isInBacklog belong to the current call.
	reads       []*queuedRead
	startedAt   time.Time
	isInBacklog *atomic.Bool
	isOverdue   bool
	// windowShare is its part of nodeQueue.batchCount.
	windowShare int
}

func (queue *readQueue) startBatchLocked(node uint32, reads []*queuedRead, isPrivate, isForOtherNode bool) {
	ctx, cancel := context.WithCancel(context.Background())
	started := &batch{node: node, cancel: cancel, isForOtherNode: isForOtherNode, reads: reads}
	var byteCount int64
	for _, next := range reads {
		next.batch, byteCount = started, byteCount+extentrpc.GetReadLength(next.read)
	}
	if queue.batches[started] = struct{}{}; !isPrivate {
		// The batches in flight arrive in any order, so a long one counts as several.
		started.windowShare = min(max(int(byteCount/targetBatchBytes), 1), batchWindow)
		queue.nodes[node].batchCount += started.windowShare
	}
	request := started.buildRequestLocked(isPrivate || isForOtherNode, false)
	go func() {
		defer cancel()
		for request != nil {
			request = queue.sendBatch(ctx, started, request)
		}
	}()
}

func (sent *batch) buildRequestLocked(waits, isRepeated bool) *pb.ExtentReadBatch {
	request := &pb.ExtentReadBatch{Reads: make([]*pb.ExtentRead, len(sent.reads)), Waits: waits, IsRepeated: isRepeated}
	for index, next := range sent.reads {
		request.Reads[index] = next.read
	}
	sent.startedAt, sent.isInBacklog = time.Now(), new(atomic.Bool)
	return request
}

// sendBatch returns the next request of sent, or nil. Only this goroutine changes the reads and isInBacklog of sent.
func (queue *readQueue) sendBatch(ctx context.Context, sent *batch, reads *pb.ExtentReadBatch) *pb.ExtentReadBatch {
	request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_ReadBatch{ReadBatch: reads}}
	received, err := queue.client.CallNode(transport.WithBacklogFlag(ctx, sent.isInBacklog), sent.node, extentrpc.LaneBackground, request, extentrpc.EncodeMessage(request))
	if err == nil {
		for index, run := range received.IterateBatchRuns(reads) {
			done := sent.reads[index]
			if reportWANBytes(done.ctx, done.read, received.ReadWanBytes[index]); !done.isFinished.Swap(true) {
				done.finish(run.Data, nil)
			}
		}
		defer received.ReleaseBuffer()
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	defer queue.dispatchLocked()
	queue.nodes[sent.node].hadBacklog = err == nil && sent.isInBacklog.Load()
	var pending []*queuedRead
	for index, next := range sent.reads {
		if err == nil && received.ReadStates[index] == pb.ExtentReadState_EXTENT_READ_STATE_PENDING && !next.isFinished.Load() {
			pending = append(pending, next)
		} else {
			queue.leaveBatchLocked(next, err != nil)
		}
	}
	// The first readers of some blocks wait for the WAN outside the window, so that they fill the link for all others.
	if sent.reads = pending; len(pending) == 0 || !received.IsPopular && !sent.isForOtherNode {
		queue.nodes[sent.node].batchCount -= sent.windowShare
		sent.windowShare = 0
	}
	if len(pending) == 0 {
		delete(queue.batches, sent)
		return nil
	}
	return sent.buildRequestLocked(true, true)
}

func (queue *readQueue) leaveBatchLocked(left *queuedRead, hasCallFailed bool) {
	if hasCallFailed && left.batch.isOverdue {
		left.moveCount++
	} else if hasCallFailed {
		left.failureCount++
	}
	switch left.batch = nil; {
	case left.isFinished.Load():
		queue.finishedPosition = max(queue.finishedPosition, left.position)
		if left.cancelSingle != nil {
			left.cancelSingle()
		}
	case hasCallFailed && left.failureCount < maxBatchFailureCount && left.cancelSingle == nil && left.promotedAt.IsZero() && left.ctx.Err() == nil:
		queue.enqueueLocked(left)
	default:
		queue.sendSingleLocked(left)
	}
}

// runMonitor is the only timer of all batches.
func (queue *readQueue) runMonitor() {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for isMonitored := true; isMonitored; {
		<-ticker.C
		queue.mutex.Lock()
		now, loads := time.Now(), queue.client.takeLoadSnapshot()
		for running := range queue.batches {
			queue.checkBatchLocked(running, now, loads)
		}
		queue.dispatchLocked()
		isMonitored = !queue.isIdleLocked()
		queue.isMonitored = isMonitored
		queue.mutex.Unlock()
	}
}

func (queue *readQueue) checkBatchLocked(running *batch, now time.Time, loads loadSnapshot) {
	client, age, moveCount := queue.client, now.Sub(running.startedAt), 0
	// The node's notice comes with its next response, so a new batch is taken to wait like the previous one.
	isInBacklog := running.isInBacklog.Load() || age < backlogValidity && queue.nodes[running.node].hadBacklog
	// A response that waits for the node's link arrives before that of a second read would, if the node still runs.
	isArriving := isInBacklog && len(loads.candidates) > 0 && !loads.isSlow(running.node) && !client.isAvoided(running.node)
	for _, next := range running.reads {
		isAwaited := !next.promotedAt.IsZero() && now.Sub(next.promotedAt) >= joinTimeout && (!isArriving || queue.finishedPosition-next.position > maxLagBytes)
		isStalled := age >= stallTimeout && !isInBacklog && next.read.Extent.Site == client.config.Site
		if moveCount = max(moveCount, next.moveCount); isAwaited || isStalled || next.ctx.Err() != nil {
			queue.sendSingleLocked(next)
		}
	}
	// A farm's machines all have batches pending at all nodes, so they ping less often than a single read does.
	if silence := min(age, client.health.getTimeSinceSuccess(running.node)); silence >= cacheNodePingTimeout || silence >= stallCheckInterval && !isInBacklog {
		client.probeNode(running.node)
	}
	switch {
	case age >= stallCheckInterval && client.isAvoided(running.node), !slices.ContainsFunc(running.reads, (*queuedRead).isUnfinished):
		running.cancel()
	case loads.isOverdue(running.node, age, moveCount):
		running.isOverdue = true
		running.cancel()
	}
}

func (queued *queuedRead) isUnfinished() bool { return !queued.isFinished.Load() }
