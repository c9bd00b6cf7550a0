package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestReadWaitsForOneBatchOfMutations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // No time slice ends.
		box, isPaused := newMailbox(), func(priority) bool { return false }
		for range 4 * maxBatchLength {
			box.addMessage(&pb.Message{Body: &pb.Message_Mutation{}}, 1)
		}
		if batch, _ := takeRound(box, nil, isPaused); len(batch) != maxMutationBatchLength {
			t.Fatalf("a round has %d mutations, expected %d", len(batch), maxMutationBatchLength)
		}
		read := &pb.Message{Body: &pb.Message_Read{}}
		box.addMessage(read, 1)
		if batch, _ := takeRound(box, nil, isPaused); slices.Index(batch, read) != 0 {
			t.Errorf("the read has index %d in the next round, expected 0", slices.Index(batch, read))
		}
	})
}

// takeRound appends the messages of one round to batch.
func takeRound(box *mailbox, batch []*pb.Message, isPaused func(priority) bool) (_ []*pb.Message, hasSkipped bool) {
	_, hasSkipped = box.runRound(isPaused, func(message *pb.Message) { batch = append(batch, message) })
	return batch, hasSkipped
}

func newMountRead(mount, requestID uint64) *pb.Message {
	return &pb.Message{From: &pb.Address{Site: 1, Mount: mount}, RequestId: requestID, Body: &pb.Message_Read{Read: new(pb.Read)}}
}

func newMountHeartbeat(mount, requestID uint64) *pb.Message {
	return &pb.Message{From: &pb.Address{Site: 1, Mount: mount}, RequestId: requestID, IsPeriodic: true, Body: &pb.Message_Heartbeat{}}
}

// The heartbeats alone would need 140% of the consumer's time.
func TestSlowConsumerAnswersEveryHeartbeatAndProbeInTime(t *testing.T) {
	const mountCount, heartbeatCost, readCost = 700, time.Millisecond, 40 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		box, start, readCount := newMailbox(), time.Now(), 0
		for requestID := range uint64(5000) {
			box.addMessage(newMountRead(1, requestID+1), 1)
		}
		// lastDispatches is indexed by mount. Element 0 is that of a peer's probe.
		var lastDispatches [mountCount + 1]time.Duration
		for tick := time.Duration(0); tick < time.Minute; {
			for ; tick <= time.Since(start); tick += lease.RenewalInterval {
				for mount := range uint64(mountCount) {
					box.addMessage(newMountHeartbeat(mount+1, uint64(tick+1)), 1)
				}
				box.addMessage(&pb.Message{From: &pb.Address{Site: 2}, RequestId: 1, Body: &pb.Message_Probe{}}, 1)
			}
			box.runRound(isNeverPaused, func(message *pb.Message) {
				if message.GetRead() != nil {
					readCount++
					time.Sleep(readCost)
					return
				}
				lastDispatches[message.From.Mount] = time.Since(start)
				time.Sleep(heartbeatCost)
			})
			if silence := time.Since(start) - slices.Min(lastDispatches[:]); silence > lease.Duration/2 {
				t.Fatalf("at %s, a sender has had no answer for %s", time.Since(start), silence)
			}
		}
		if readTime := time.Duration(readCount) * readCost; readTime < time.Minute/5 {
			t.Errorf("reads got %s of a minute, expected at least a fifth", readTime)
		}
	})
}

func TestCopyOfARequestReplacesItAtItsIndex(t *testing.T) {
	var queue messageQueue
	for requestID := uint64(1); requestID <= 8; requestID++ {
		queue.addMessage(newMountRead(1, requestID), 1)
	}
	time.Sleep(indexDelay)
	for expectedID := uint64(1); expectedID <= 8; expectedID++ {
		for requestID := uint64(8); requestID >= expectedID; requestID-- {
			repeated := newMountRead(1, requestID)
			repeated.SentAtNs = int64(expectedID)
			queue.addMessage(repeated, 2)
		}
		if message := queue.takeMessage(); message.RequestId != expectedID || message.SentAtNs != int64(expectedID) {
			t.Fatalf("got {%v}, expected the latest copy of request %d", message, expectedID)
		}
	}
	if queue.getLength() != 0 || queue.byteCount != 0 || len(queue.sequences) != 0 {
		t.Errorf("the queue is not empty: %+v", queue)
	}
}

// Each function and read stands for one whose yield waits in the run queue of a starved process.
func TestHeartbeatsInterruptALongRound(t *testing.T) {
	const yieldWait = 400 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		box, sendTime, maxWait := newMailbox(), time.Time{}, time.Duration(0)
		runSlowly := func() {
			if sendTime.IsZero() {
				sendTime = time.Now()
				box.addMessage(&pb.Message{From: &pb.Address{Site: 2}, RequestId: 1, Body: &pb.Message_Heartbeat{}}, 1)
			}
			time.Sleep(yieldWait)
			maxWait = max(maxWait, time.Since(sendTime))
		}
		dispatch := func(message *pb.Message) {
			if getPriority(message) == priorityPeerRenewal {
				sendTime = time.Time{}
			} else {
				runSlowly()
			}
		}
		box.serveHeartbeats = func() { box.runHeartbeats(isNeverPaused, dispatch) }
		for range 10 {
			box.Post(runSlowly)
		}
		box.addMessage(newMountRead(1, 1), 1)
		box.addMessage(&pb.Message{Body: &pb.Message_Mutation{}}, 1)
		box.runFunctions()
		if box.runRound(isNeverPaused, dispatch); maxWait > yieldWait {
			t.Errorf("a heartbeat has waited for %v, expected at most %v", maxWait, yieldWait)
		}
	})
}
