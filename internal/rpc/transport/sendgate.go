package transport

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	// The limit is what is acknowledged in a flight time. That grows from targetQueueDelay to maxFlightTime while the fastest connection
	// waits for less than targetQueueDelay. The other connections then wait for their mounts, and not in the queue of the node's link.
	targetQueueDelay = 30 * time.Millisecond
	maxFlightTime    = 5 * targetQueueDelay
	// All three times are in addition to the base delay, in which the fastest connection is acknowledged behind an empty queue. The gate
	// drains its flight to measure that when the limit has fallen to minFlightLimit, at most every minDrainInterval. It repeats that every
	// maxDrainInterval while the base delay is long.
	minDrainInterval = 500 * time.Millisecond
	maxDrainInterval = 3 * time.Second
	// rateInterval is the time over which both are measured.
	rateInterval   = 50 * time.Millisecond
	minFlightLimit = 2 << 20
	maxFlightLimit = 64 << 20
	// One connection counts for at most the limit divided by minFlowCount. TCP shares a link well among fewer connections,
	// and those of one stalled mount cannot fill the gate.
	minFlowCount = 8
	// A connection is stalled when bytes of another one are acknowledged that were admitted reorderWindow after its own
	// last acknowledgement. Its bytes are then not in the queue of the node's link. A timeout cannot show that: it would also
	// expire behind a long queue, and each admission would then lengthen that.
	reorderWindow = 10 * time.Millisecond
	// After probeInterval without an admission, one waiter is admitted for that comparison. After as long without any
	// acknowledgement, all connections are stalled.
	probeInterval = 100 * time.Millisecond
	// A stalled connection is read every stalledPollInterval, and counts again if it continues within maxStallDuration.
	stalledPollInterval = 20 * time.Millisecond
	maxStallDuration    = 2 * time.Second
	// A full gate reads the acknowledgements every pollDelayPerFlow times its connections in flight, within these bounds.
	pollDelayPerFlow = 25 * time.Microsecond
	minPollDelay     = 200 * time.Microsecond
	maxPollDelay     = 8 * time.Millisecond
	// messageWeight is the share of a connection that sends metadata, relative to one that sends file data. A mount needs that first.
	messageWeight = 8
	// foregroundWeight is the share of frames that an application waits for, relative to those in the background.
	foregroundWeight = 32
)

// gatedSender is the sending half of a connection.
type gatedSender interface {
	// readAcknowledgedBytes returns the length of the prefix of the stream that the peer's kernel has acknowledged.
	readAcknowledgedBytes() (int64, error)
	// acceptAdmission ends the wait that requestAdmission has begun. It calls sendGate.addBytes for what it then sends.
	acceptAdmission()
}

// flow is a connection whose admitted bytes are not known to be acknowledged.
type flow struct {
	// The stream's bytes from startOffset to endOffset are in flight.
	startOffset, endOffset int64
	// progressTime is that of its latest acknowledgement, or of the admission with which it began to count.
	admissionTime, progressTime, sampleTime clock.Instant
	isStalled, hasProgressed                bool
}

// sendGate bounds the bytes that a node has in flight to all mounts together. TCP keeps several segments in flight on each
// connection, so a thousand of them overflow the queue of the node's link, and heartbeats are lost with them. Behind the gate the
// backlog waits in the node's memory, where heartbeats pass it. See journal/send-gate.md.
//
// Invariants:
//   - It never blocks a caller, and never drops a frame.
//   - Waiting connections share the bytes by their weights, so a short frame passes long ones, and each is admitted in a bounded time.
//   - Connections that make no progress delay an admission by at most probeInterval.
type sendGate struct {
	getTime func() clock.Instant
	// startPolling must arrange calls of runPoll until that returns false. It is called with mutex held.
	startPolling func()
	// backlogBytes is the length of the frames in all backlogs.
	backlogBytes atomic.Int64

	mutex sync.Mutex
	flows map[gatedSender]*flow
	// flightBytes is the sum of getChargeLocked over flows.
	flightBytes, limit int64
	waiters            waiterHeap
	totalWeight        int
	isPolling          bool
	// virtualTime is the number of bytes that a connection of weight 1 would have got if it had always been waiting.
	virtualTime float64
	// deliveredTime is the latest admission whose bytes are all acknowledged. The others are the latest of any flow.
	deliveredTime, admissionTime, progressTime clock.Instant
	// intervalBytes have been acknowledged since intervalStart.
	intervalBytes int64
	intervalStart clock.Instant
	// queueDelay is the shortest wait of a flow for its first acknowledgement since then, up to maxFlightTime.
	queueDelay, flightTime time.Duration
	// baseDelay is the least queueDelay since the latest drain ended at drainTime.
	baseDelay  time.Duration
	drainTime  clock.Instant
	isDraining bool
	// pollTime is that of the previous poll, or the start of the polling.
	pollTime clock.Instant
}

func newSendGate(getTime func() clock.Instant, startPolling func()) *sendGate {
	return &sendGate{getTime: getTime, startPolling: startPolling, flows: map[gatedSender]*flow{}, limit: minFlightLimit, flightTime: targetQueueDelay}
}

func (gate *sendGate) getChargeLocked(current *flow) int64 {
	if current.isStalled {
		return 0
	}
	return min(current.endOffset-current.startOffset, gate.limit/minFlowCount)
}

// requestAdmission reports whether sender may send length bytes now, after the streamOffset that it has written.
// Otherwise it gets one call of acceptAdmission, and asks once per queue. weight is its share among the waiters.
func (gate *sendGate) requestAdmission(sender gatedSender, streamOffset int64, length, weight int) (isAdmitted bool) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if len(gate.waiters) == 0 && gate.flightBytes < gate.limit {
		gate.addBytesLocked(sender, streamOffset, length)
		return true
	}
	heap.Push(&gate.waiters, waiter{sender, length, weight, gate.virtualTime + float64(length)/float64(weight)})
	gate.totalWeight += weight
	if !gate.isPolling {
		gate.isPolling, gate.pollTime = true, gate.getTime()
		gate.startPolling()
	}
	return false
}

func (gate *sendGate) addBytes(sender gatedSender, streamOffset int64, length int) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.addBytesLocked(sender, streamOffset, length)
}

func (gate *sendGate) addBytesLocked(sender gatedSender, streamOffset int64, length int) {
	current, now := gate.flows[sender], gate.getTime()
	if current == nil || current.isStalled {
		current = &flow{startOffset: streamOffset, endOffset: streamOffset, progressTime: now}
		gate.flows[sender] = current
	}
	gate.admissionTime = now
	if gate.flightBytes == 0 {
		gate.progressTime = now
	}
	gate.flightBytes -= gate.getChargeLocked(current)
	current.endOffset, current.admissionTime = max(current.endOffset, streamOffset)+int64(length), now
	gate.flightBytes += gate.getChargeLocked(current)
}

// runPoll reads the acknowledgements and admits the waiters that then fit. It returns when to call it again, if any are left.
func (gate *sendGate) runPoll() (delay time.Duration, hasWaiters bool) {
	sampleCount := gate.updateFlows()
	for {
		gate.mutex.Lock()
		isFull := (gate.isDraining || gate.flightBytes >= gate.limit) && gate.getTime().Sub(gate.admissionTime) < probeInterval
		if len(gate.waiters) == 0 || isFull {
			defer gate.mutex.Unlock()
			gate.isPolling = len(gate.waiters) > 0
			gate.isDraining = gate.isDraining && gate.isPolling
			return min(max(time.Duration(sampleCount)*pollDelayPerFlow, minPollDelay), maxPollDelay), gate.isPolling
		}
		next := heap.Pop(&gate.waiters).(waiter)
		gate.virtualTime += float64(next.length) / float64(gate.totalWeight)
		gate.totalWeight -= next.weight
		gate.mutex.Unlock()
		next.sender.acceptAdmission()
	}
}

// flowSample is one result of readAcknowledgedBytes.
type flowSample struct {
	sender gatedSender
	offset int64
	err    error
}

// sampleFlows makes its system calls without the mutex.
func (gate *sendGate) sampleFlows(now clock.Instant) []flowSample {
	gate.mutex.Lock()
	samples := make([]flowSample, 0, len(gate.flows))
	for sender, current := range gate.flows {
		if !current.isStalled || now.Sub(current.sampleTime) >= stalledPollInterval {
			samples, current.sampleTime = append(samples, flowSample{sender: sender}), now
		}
	}
	gate.mutex.Unlock()
	for index := range samples {
		sample := &samples[index]
		sample.offset, sample.err = sample.sender.readAcknowledgedBytes()
	}
	return samples
}

func (gate *sendGate) updateFlows() (sampleCount int) {
	now := gate.getTime()
	samples := gate.sampleFlows(now)
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	for _, sample := range samples {
		current := gate.flows[sample.sender]
		if offset := min(sample.offset, current.endOffset); offset > current.startOffset {
			if !current.hasProgressed { // Only the time until the previous poll is known to be no delay of this goroutine.
				gate.queueDelay, current.hasProgressed = min(gate.queueDelay, max(gate.pollTime.Sub(current.progressTime), 0)), true
			}
			gate.intervalBytes += offset - current.startOffset
			current.startOffset, current.progressTime, current.isStalled, gate.progressTime = offset, now, false, now
		}
		isDelivered := current.startOffset == current.endOffset
		if isDelivered {
			gate.deliveredTime = max(gate.deliveredTime, current.admissionTime)
		}
		if isDelivered || sample.err != nil || current.isStalled && now.Sub(current.progressTime) > maxStallDuration {
			delete(gate.flows, sample.sender)
		}
	}
	if !gate.isDraining {
		gate.updateLimitLocked(now)
	}
	gate.flightBytes, gate.pollTime = 0, now
	areAllStalled := now.Sub(gate.progressTime) >= probeInterval
	for _, current := range gate.flows {
		current.isStalled = current.isStalled || areAllStalled || gate.deliveredTime.Sub(current.progressTime) > reorderWindow
		gate.flightBytes += gate.getChargeLocked(current)
	}
	if gate.isDraining && gate.flightBytes == 0 {
		gate.isDraining, gate.drainTime, gate.baseDelay = false, now, maxFlightTime
		gate.intervalBytes, gate.intervalStart, gate.queueDelay = 0, now, maxFlightTime
	}
	return len(samples)
}

// updateLimitLocked lowers the limit by at most half per rateInterval, because a pause of this process also lowers the measured rate.
func (gate *sendGate) updateLimitLocked(now clock.Instant) {
	elapsed := now.Sub(gate.intervalStart)
	if elapsed < rateInterval {
		return
	}
	gate.baseDelay = min(gate.baseDelay, gate.queueDelay)
	gate.flightTime = min(max(gate.flightTime+(gate.baseDelay+targetQueueDelay-gate.queueDelay)/2, targetQueueDelay), maxFlightTime)
	// The bytes must also last until the next poll, which is late in a process that is short of CPU.
	measured := int64(float64(gate.intervalBytes) * float64(gate.baseDelay+gate.flightTime+now.Sub(gate.pollTime)) / float64(elapsed))
	gate.limit = min(max(measured, gate.limit>>(elapsed/rateInterval), minFlightLimit), maxFlightLimit)
	gate.intervalBytes, gate.intervalStart, gate.queueDelay = 0, now, maxFlightTime
	sinceDrain := now.Sub(gate.drainTime)
	gate.isDraining = sinceDrain >= minDrainInterval && gate.limit == minFlightLimit ||
		sinceDrain >= maxDrainInterval && gate.baseDelay > targetQueueDelay/2
}

type waiter struct {
	sender         gatedSender
	length, weight int
	// finishTime is the sendGate.virtualTime at which its share covers length.
	finishTime float64
}

// waiterHeap implements heap.Interface.
type waiterHeap []waiter

func (waiters *waiterHeap) Len() int { return len(*waiters) }

func (waiters *waiterHeap) Less(left, right int) bool {
	return (*waiters)[left].finishTime < (*waiters)[right].finishTime
}

func (waiters *waiterHeap) Swap(left, right int) {
	(*waiters)[left], (*waiters)[right] = (*waiters)[right], (*waiters)[left]
}

func (waiters *waiterHeap) Push(element any) { *waiters = append(*waiters, element.(waiter)) }

func (waiters *waiterHeap) Pop() any {
	lastIndex := len(*waiters) - 1
	last := (*waiters)[lastIndex]
	(*waiters)[lastIndex], *waiters = waiter{}, (*waiters)[:lastIndex]
	return last
}

// pollSendGate runs while connections wait. After Close their reads fail, which admits them all.
func (endpoint *Endpoint) pollSendGate() {
	for {
		delay, hasWaiters := endpoint.sendGate.runPoll()
		if !hasWaiters {
			return
		}
		time.Sleep(delay)
	}
}

// GetBacklogBytes returns the length of the frames to mounts that wait for the node's link.
func (endpoint *Endpoint) GetBacklogBytes() int64 { return endpoint.sendGate.backlogBytes.Load() }
