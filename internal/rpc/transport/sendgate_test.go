package transport

import (
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	modelStep        = 100 * time.Microsecond
	modelReplyLength = 1 << 20
	modelSegment     = 64 << 10
)

// linkModel is a node's link with an unbounded FIFO queue, behind a sendGate, in virtual time.
type linkModel struct {
	gate           *sendGate
	now, pollTime  clock.Instant
	isPolling      bool
	bytesPerSecond float64
	roundTripTime  time.Duration
	// idleTime is when the queue is empty. segments are in the order of their acknowledgements.
	idleTime      clock.Instant
	segments      []modelSegmentState
	maxQueueDelay time.Duration
	// pollLateness delays each poll.
	pollLateness time.Duration
}

type modelSegmentState struct {
	sender  *modelSender
	length  int
	ackTime clock.Instant
}

// modelSender sends replyCount replies, each at once. Those of a stalled one never reach the link.
type modelSender struct {
	link                            *linkModel
	replyCount, replyLength         int
	isStalled                       bool
	writtenBytes, acknowledgedBytes int64
	// ackDelay is added by a mount that is short of CPU.
	ackDelay    time.Duration
	lastAckTime clock.Instant
}

func newLinkModel(bytesPerSecond float64, roundTripTime time.Duration) *linkModel {
	link := &linkModel{now: clock.Instant(time.Hour), bytesPerSecond: bytesPerSecond, roundTripTime: roundTripTime}
	link.gate = newSendGate(func() clock.Instant { return link.now }, func() { link.isPolling, link.pollTime = true, link.now })
	return link
}

func (link *linkModel) startSender(replyCount, replyLength int, isStalled bool) *modelSender {
	sender := &modelSender{link: link, replyCount: replyCount, replyLength: replyLength, isStalled: isStalled}
	sender.sendReplies()
	return sender
}

func (sender *modelSender) sendReplies() {
	for sender.replyCount > 0 && sender.link.gate.requestAdmission(sender, sender.writtenBytes, sender.replyLength, 1) {
		sender.transmitReply()
	}
}

func (sender *modelSender) transmitReply() {
	link := sender.link
	sender.replyCount, sender.writtenBytes = sender.replyCount-1, sender.writtenBytes+int64(sender.replyLength)
	for rest := sender.replyLength; rest > 0 && !sender.isStalled; rest -= modelSegment {
		length := min(rest, modelSegment)
		link.idleTime = max(link.idleTime, link.now).Add(time.Duration(float64(length) / link.bytesPerSecond * float64(time.Second)))
		segment := modelSegmentState{sender, length, link.idleTime.Add(link.roundTripTime + sender.ackDelay)}
		index := sort.Search(len(link.segments), func(index int) bool { return link.segments[index].ackTime > segment.ackTime })
		link.segments = slices.Insert(link.segments, index, segment)
	}
	link.maxQueueDelay = max(link.maxQueueDelay, link.idleTime.Sub(link.now))
}

func (sender *modelSender) acceptAdmission() {
	sender.link.gate.addBytes(sender, sender.writtenBytes, sender.replyLength)
	sender.transmitReply()
	sender.sendReplies()
}

func (sender *modelSender) readAcknowledgedBytes() (int64, error) {
	return sender.acknowledgedBytes, nil
}

// runFor returns early when nothing is left to send.
func (link *linkModel) runFor(duration time.Duration) (elapsed time.Duration) {
	for ; elapsed < duration && (link.isPolling || len(link.segments) > 0); elapsed += modelStep {
		link.now = link.now.Add(modelStep)
		for ; len(link.segments) > 0 && link.segments[0].ackTime <= link.now; link.segments = link.segments[1:] {
			sender := link.segments[0].sender
			sender.acknowledgedBytes, sender.lastAckTime = sender.acknowledgedBytes+int64(link.segments[0].length), link.now
		}
		if link.isPolling && link.now >= link.pollTime {
			delay, hasWaiters := link.gate.runPoll()
			link.isPolling, link.pollTime = hasWaiters, link.now.Add(delay+link.pollLateness)
		}
	}
	return elapsed
}

func TestSendGateFillsTheLinkWithAShortQueue(t *testing.T) {
	const senderCount, replyCount = 1000, 4
	for name, test := range map[string]struct {
		bytesPerSecond               float64
		roundTripTime, maxQueueDelay time.Duration
		isStalled                    func(index int) bool
	}{
		"300 Mbit/s":              {37.5e6, time.Millisecond, 300 * time.Millisecond, func(int) bool { return false }},
		"1 Gbit/s":                {125e6, time.Millisecond, 100 * time.Millisecond, func(int) bool { return false }},
		"10 Gbit/s at 15 ms":      {1250e6, 15 * time.Millisecond, 50 * time.Millisecond, func(int) bool { return false }},
		"every fourth stalls":     {1250e6, time.Millisecond, 50 * time.Millisecond, func(index int) bool { return index%4 == 0 }},
		"the first quarter stall": {125e6, time.Millisecond, 100 * time.Millisecond, func(index int) bool { return index < senderCount/4 }},
	} {
		t.Run(name, func(t *testing.T) {
			link, liveBytes := newLinkModel(test.bytesPerSecond, test.roundTripTime), 0
			// The first connections get all their replies admitted, so those that fill the gate have one each.
			for index := range minFlowCount {
				link.startSender(1, modelReplyLength, test.isStalled(index))
			}
			for index := range senderCount {
				link.startSender(replyCount, modelReplyLength, test.isStalled(index))
				if !test.isStalled(index) {
					liveBytes += replyCount * modelReplyLength
				}
			}
			linkTime := time.Duration(float64(liveBytes) / test.bytesPerSecond * float64(time.Second))
			if elapsed := link.runFor(2 * linkTime); elapsed > linkTime*5/4 {
				t.Errorf("the replies took %v, expected at most 1.25 times the link's %v", elapsed, linkTime)
			}
			if link.maxQueueDelay > test.maxQueueDelay {
				t.Errorf("a heartbeat would have waited %v in the link's queue, expected at most %v", link.maxQueueDelay, test.maxQueueDelay)
			}
		})
	}
}

func TestSendGateFillsTheLinkOfBusyMachines(t *testing.T) {
	const senderCount, replyCount, replyLength, bytesPerSecond = 1000, 16, 128 << 10, 500e6
	for name, test := range map[string]struct{ pollLateness, minAckDelay, maxAckDelay time.Duration }{
		"node": {pollLateness: 60 * time.Millisecond}, "mounts": {maxAckDelay: 100 * time.Millisecond},
		"mounts that all delay": {minAckDelay: 40 * time.Millisecond, maxAckDelay: 60 * time.Millisecond},
	} {
		link := newLinkModel(bytesPerSecond, 25*time.Millisecond)
		link.pollLateness = test.pollLateness
		for index := range senderCount {
			ackDelay := test.minAckDelay + (test.maxAckDelay-test.minAckDelay)*time.Duration(index*37%100)/100
			sender := &modelSender{link: link, replyCount: replyCount, replyLength: replyLength, ackDelay: ackDelay}
			sender.sendReplies()
		}
		linkTime := time.Duration(senderCount * replyCount * replyLength / bytesPerSecond * float64(time.Second))
		if elapsed := link.runFor(time.Minute); elapsed > linkTime*3/2 || link.maxQueueDelay > maxFlightTime {
			t.Errorf("busy %s: the replies took %v with a queue of up to %v, expected at most 1.5 times the link's %v, and %v", name, elapsed, link.maxQueueDelay, linkTime, maxFlightTime)
		}
	}
}

// A virtual machine's host pauses it often. Each pause lowers the limit, and a drain would wait for the slowest mount.
func TestSendGateDoesNotDrainAfterAPauseOfItsNode(t *testing.T) {
	const senderCount, replyCount, replyLength, bytesPerSecond = 1000, 32, 128 << 10, 500e6
	const pauseCount, runTime, pauseTime, maxAckDelay = 8, 500 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond
	link := newLinkModel(bytesPerSecond, 2*time.Millisecond)
	for index := range senderCount {
		sender := &modelSender{link: link, replyCount: replyCount, replyLength: replyLength, ackDelay: maxAckDelay * time.Duration(index*37%100) / 100}
		sender.sendReplies()
	}
	link.runFor(2 * time.Second)
	firstPause := link.now
	for range pauseCount {
		link.pollTime = link.now.Add(pauseTime)
		link.runFor(runTime)
	}
	if drainTime := link.gate.drainTime; drainTime > firstPause || !link.isPolling || link.maxQueueDelay > maxFlightTime {
		t.Errorf("the last drain ended %v after the first pause, with isPolling = %t and a queue of up to %v; expected none, true and at most %v",
			drainTime.Sub(firstPause), link.isPolling, link.maxQueueDelay, maxFlightTime)
	}
}

func TestSendGateAdmitsShortRepliesBeforeTheBacklog(t *testing.T) {
	link := newLinkModel(125e6, time.Millisecond)
	for range 1000 {
		link.startSender(1, modelReplyLength, false)
	}
	link.runFor(time.Second)
	startTime, short := link.now, link.startSender(1, 16<<10, false)
	link.runFor(time.Minute)
	if wait := short.lastAckTime.Sub(startTime); short.acknowledgedBytes == 0 || wait > 100*time.Millisecond {
		t.Errorf("a reply of 16 KiB took %v beside a backlog of 7 s, expected at most 100ms", wait)
	}
}

func TestSendGateNeverDelaysFewConnections(t *testing.T) {
	link := newLinkModel(125e6, 100*time.Millisecond)
	for range minFlowCount - 1 {
		link.startSender(64, modelReplyLength, true)
	}
	if link.isPolling {
		t.Errorf("one of %d connections waits", minFlowCount-1)
	}
}
