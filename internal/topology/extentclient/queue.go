package extentclient

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// A batch takes further reads while it has fewer than targetBatchBytes.
	targetBatchBytes = 256 << 10
	// batchWindow is the number of a client's batches at one node, unless its reads are private. One is sent while the other is requested.
	batchWindow = 2
	// A node takes the popular reads of a busy one before its own once those have been queued maxLagBytes earlier.
	maxLagBytes = 16 * targetBatchBytes
)

// queuedRead is one call of QueueRead.
type queuedRead struct {
	ctx    context.Context
	read   *pb.ExtentRead
	finish func(data []byte, err error)
	// position is the sum of the bytes of all reads that are needed earlier.
	position   int64
	isFinished atomic.Bool

	// These are guarded by readQueue.mutex. The read is in waitingIn, in batch, or in neither.
	waitingIn *nodeQueue
	batch     *batch
	// promotedAt is when an application began to wait for it.
	promotedAt time.Time
	// failureCount and moveCount count its batches that have failed, and that were overdue.
	failureCount, moveCount int
	// cancelSingle is nil unless it has been sent as a single read, with singleClass.
	cancelSingle context.CancelFunc
	singleClass  pb.Class
}

// nodeQueue has the reads for which one node is the first.
type nodeQueue struct {
	// reads is sorted by position.
	reads []*queuedRead
	// batchCount is the used part of batchWindow.
	batchCount int
	// hadBacklog states that the latest response has waited for the node's link.
	hadBacklog bool
}

// readQueue sends the reads that no application waits for yet in batches. A read gets its node as late as possible, so little waits at a slow one.
//
// Invariant: a read that has not finished is in one nodeQueue, in one batch, or in a single read. Only a single read ends with an error,
// so the rules of failover and refusal are those of callAnyVoter.
type readQueue struct {
	client *Client

	mutex    sync.Mutex
	nodes    map[uint32]*nodeQueue
	batches  map[*batch]struct{}
	position int64
	// finishedPosition is the highest of a read that has finished in a batch.
	finishedPosition int64
	// These state that a goroutine is about to call dispatchLocked, and that runMonitor is running.
	isDispatchScheduled, isMonitored bool
}

// ReserveQueuePosition returns a position for reads of byteCount that will be queued later, but are needed before all further ones.
func (client *Client) ReserveQueuePosition(byteCount int64) int64 {
	client.queue.mutex.Lock()
	defer client.queue.mutex.Unlock()
	client.queue.position += byteCount
	return client.queue.position
}

// QueueRead returns at once, and calls finish once from another goroutine. data is valid only during that call.
// read must be valid, and nobody may modify it. promote reports that an application waits for it.
// position is a result of ReserveQueuePosition, or 0 for the end of the queue.
func (client *Client) QueueRead(ctx context.Context, read *pb.ExtentRead, position int64, finish func(data []byte, err error)) (promote func()) {
	queue, added := &client.queue, &queuedRead{ctx: ctx, read: read, finish: finish}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if added.position = position; position == 0 {
		queue.position += extentrpc.GetReadLength(read)
		added.position = queue.position
	}
	if queue.enqueueLocked(added); !queue.isDispatchScheduled {
		queue.isDispatchScheduled = true
		go queue.dispatchSoon()
	}
	return func() { queue.promoteRead(added) }
}

// enqueueLocked sends a single read if no voter is known to work.
func (queue *readQueue) enqueueLocked(added *queuedRead) {
	client := queue.client
	voters := client.moveSuspectsLast(client.orderVoters(extentrpc.GetStoredExtent(added.read)), cacheNodePingTimeout)
	if !client.hasBatches() || len(voters) == 0 || client.isAvoided(voters[0]) {
		queue.sendSingleLocked(added)
		return
	}
	if queue.nodes[voters[0]] == nil {
		queue.nodes[voters[0]] = &nodeQueue{}
	}
	waiting := queue.nodes[voters[0]]
	index, _ := slices.BinarySearchFunc(waiting.reads, added.position, func(other *queuedRead, position int64) int { return cmp.Compare(other.position, position) })
	waiting.reads, added.waitingIn = slices.Insert(waiting.reads, index, added), waiting
}

// dispatchSoon lets the goroutines that are about to queue reads run first.
func (queue *readQueue) dispatchSoon() {
	runtime.Gosched()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.isDispatchScheduled = false
	queue.dispatchLocked()
}

// promoteRead leaves a read in its batch for up to joinTimeout, unless it may be waiting for the WAN in a lower class.
func (queue *readQueue) promoteRead(awaited *queuedRead) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if !awaited.promotedAt.IsZero() {
		return
	}
	awaited.promotedAt = time.Now()
	if waiting := awaited.waitingIn; waiting != nil {
		waiting.reads, awaited.waitingIn = slices.DeleteFunc(waiting.reads, func(other *queuedRead) bool { return other == awaited }), nil
	}
	if awaited.batch == nil || extentrpc.IsBackground(awaited.read.Class) && !queue.client.loads.isPopular() {
		queue.sendSingleLocked(awaited)
	}
}

// sendSingleLocked does nothing if such a read has been sent in the current class.
func (queue *readQueue) sendSingleLocked(single *queuedRead) {
	class := single.read.Class
	if !single.promotedAt.IsZero() {
		class = pb.Class_CLASS_DEMAND
	}
	if single.isFinished.Load() || single.cancelSingle != nil && single.singleClass == class {
		return
	}
	// Cancelling the earlier one now could cancel the transfer that this one is about to join.
	ctx, cancel := context.WithCancel(single.ctx)
	cancelEarlier := single.cancelSingle
	single.cancelSingle, single.singleClass = cancel, class
	go func() {
		received, err := queue.client.sendRead(ctx, cloneRead(single.read, class))
		if cancel(); cancelEarlier != nil {
			cancelEarlier()
		}
		queue.mutex.Lock()
		isCurrent := single.singleClass == class
		queue.mutex.Unlock()
		if (err == nil || isCurrent) && !single.isFinished.Swap(true) {
			single.finish(received.GetData(), err)
		}
		received.ReleaseBuffer()
	}()
}

// dispatchLocked starts the batches that the windows allow.
func (queue *readQueue) dispatchLocked() {
	client := queue.client
	for node, waiting := range queue.nodes {
		if len(waiting.reads) > 0 && client.isAvoided(node) {
			for _, moved := range waiting.takeReads(len(waiting.reads)) {
				queue.enqueueLocked(moved)
			}
		}
	}
	isPrivate, loads := client.loads.isPrivate(), client.takeLoadSnapshot()
	for hasStarted := true; hasStarted; {
		hasStarted = false
		for node, own := range queue.nodes {
			if !isPrivate && own.batchCount >= batchWindow || loads.isSlow(node) {
				continue
			}
			source := queue.selectSourceLocked(node, loads)
			// The end of the batch in progress sends the remainder.
			if count, isFull := source.getBatchLength(); count > 0 && (isFull || isPrivate || own.batchCount == 0) {
				queue.startBatchLocked(node, source.takeReads(count), isPrivate, source != own)
				hasStarted = true
			}
		}
	}
	if !queue.isMonitored && !queue.isIdleLocked() {
		queue.isMonitored = true
		go queue.runMonitor()
	}
}

// selectSourceLocked returns the queue from which node takes its next batch.
func (queue *readQueue) selectSourceLocked(node uint32, loads loadSnapshot) *nodeQueue {
	selected := queue.nodes[node]
	if !slices.Contains(loads.candidates, node) {
		return selected
	}
	limit := queue.position
	if len(selected.reads) > 0 {
		limit = selected.reads[0].position - maxLagBytes
	}
	for otherNode, other := range queue.nodes {
		isBusy := loads.isSlow(otherNode) || other.batchCount >= batchWindow && loads.waits[otherNode] > minWaitDifference
		if len(other.reads) > 0 && other.reads[0].position < limit && isBusy {
			selected, limit = other, other.reads[0].position
		}
	}
	return selected
}

func (queue *readQueue) isIdleLocked() bool {
	for _, waiting := range queue.nodes {
		if len(waiting.reads) > 0 {
			return false
		}
	}
	return len(queue.batches) == 0
}

// getBatchLength returns the number of reads of the next batch.
func (waiting *nodeQueue) getBatchLength() (count int, isFull bool) {
	for byteCount := int64(0); count < len(waiting.reads) && !isFull; count++ {
		byteCount += extentrpc.GetReadLength(waiting.reads[count].read)
		isFull = byteCount >= targetBatchBytes || count+1 == extentrpc.MaxBatchReadCount
	}
	return count, isFull
}

func (waiting *nodeQueue) takeReads(count int) []*queuedRead {
	taken := slices.Clone(waiting.reads[:count])
	clear(waiting.reads[:count])
	waiting.reads = waiting.reads[count:]
	for _, next := range taken {
		next.waitingIn = nil
	}
	return taken
}
