package holder

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// invalidationTable lists a shard's invalidations that are in progress. A Handler may return early
// from a second invalidation of what a first one is still removing, so an acknowledgement also waits
// for the earlier invalidations that overlap it, and only for those.
type invalidationTable struct {
	// byFragment has the latest recall of each fragment.
	byFragment map[uint64]runningRecall
	// total is the latest invalidation of the whole shard, or nil. It waits for all earlier ones.
	total      *invalidation
	lastNumber uint64
}

type runningRecall struct {
	serial       uint64
	invalidation *invalidation
}

type invalidation struct {
	number uint64
	// ack goes to node at the end, if needsAck is set.
	ack      *pb.RecallAck
	needsAck bool
	node     uint32
	isTotal  bool
	// predecessors must be done before the acknowledgement.
	predecessors map[*invalidation]struct{}
	done         Event
}

func compareInvalidations(left, right *invalidation) int {
	return cmp.Compare(left.number, right.number)
}

// receiveRecalls applies each recall when the Handler permits it.
func (shard *shard) receiveRecalls(node uint32, message *pb.Recalls) {
	isReset := len(message.Recalls) == 0
	message.Recalls = slices.DeleteFunc(message.Recalls, func(recall *pb.LeaseSerial) bool {
		wait := shard.session.handler.GetRecallWait(recall.Fragment)
		if wait != nil {
			shard.mutex.Lock()
			defer shard.mutex.Unlock()
			shard.delayedRecalls = append(shard.delayedRecalls, recall)
			shard.env.Go(func() {
				wait()
				shard.applyRecalls(node, &pb.Recalls{Session: message.Session, Recalls: []*pb.LeaseSerial{recall}})
				shard.mutex.Lock()
				defer shard.mutex.Unlock()
				shard.delayedRecalls = slices.DeleteFunc(shard.delayedRecalls, func(other *pb.LeaseSerial) bool { return other == recall })
			})
		}
		return wait != nil
	})
	if isReset || len(message.Recalls) > 0 {
		shard.applyRecalls(node, message)
	}
}

// skipRenewalLocked removes a renewal that repeats a delayed recall, as if it had been lost. Of two heartbeats in a row, one renews.
func (shard *shard) skipRenewalLocked(reply *pb.Reply) {
	if reply.Renewal == nil {
		return
	}
	isRepeated := slices.ContainsFunc(shard.delayedRecalls, func(delayed *pb.LeaseSerial) bool {
		return slices.ContainsFunc(reply.Renewal.Recalls, func(recall *pb.LeaseSerial) bool { return recall.Fragment == delayed.Fragment })
	})
	if now := shard.env.Now(); isRepeated && now.Sub(shard.lastRenewal) < 3*lease.RenewalInterval/2 {
		reply.Renewal = nil
	} else {
		shard.lastRenewal = now
	}
}

// startInvalidationLocked handles required, which a message of node caused. isReset states that the
// message was a new leader's reset, which must be acknowledged although it names no recall.
func (shard *shard) startInvalidationLocked(node uint32, sessionNumber uint64, required lease.Invalidation, isReset bool) {
	if !isReset && !required.IsTotal && len(required.Recalls) == 0 {
		return
	}
	table := &shard.invalidations
	if isReset && !required.IsTotal && table.total != nil && table.total.isAcknowledging(sessionNumber) {
		return
	}
	table.lastNumber++
	task := &invalidation{
		number: table.lastNumber, ack: &pb.RecallAck{Session: sessionNumber}, node: node, isTotal: required.IsTotal,
		predecessors: map[*invalidation]struct{}{}, done: make(Event),
	}
	if table.total != nil {
		task.predecessors[table.total] = struct{}{}
	}
	if isReset || required.IsTotal {
		for _, running := range table.byFragment {
			task.predecessors[running.invalidation] = struct{}{}
		}
		table.total = task
	}
	table.addRecalls(task, required.Recalls)
	task.needsAck = isReset || len(task.ack.Recalls) > 0
	if task.needsAck || task.isTotal {
		shard.env.Go(func() { shard.runInvalidation(task) })
	}
}

// isAcknowledging reports whether task ends with the acknowledgement of the reset to sessionNumber.
func (task *invalidation) isAcknowledging(sessionNumber uint64) bool {
	return task.needsAck && task.ack.Session == sessionNumber && len(task.ack.Recalls) == 0
}

// addRecalls assigns recalls to task, except repeated ones that a running task will acknowledge.
func (table *invalidationTable) addRecalls(task *invalidation, recalls []*pb.LeaseSerial) {
	if table.byFragment == nil {
		table.byFragment = map[uint64]runningRecall{}
	}
	for _, recall := range recalls {
		if running, isRunning := table.byFragment[recall.Fragment]; isRunning {
			if running.serial == recall.Serial && running.invalidation.ack.Session == task.ack.Session {
				continue
			}
			if running.invalidation != task {
				task.predecessors[running.invalidation] = struct{}{}
			}
		}
		table.byFragment[recall.Fragment] = runningRecall{recall.Serial, task}
		task.ack.Recalls = append(task.ack.Recalls, recall)
	}
}

func (shard *shard) runInvalidation(task *invalidation) {
	fragments := make([]uint64, len(task.ack.Recalls))
	for index, recall := range task.ack.Recalls {
		fragments[index] = recall.Fragment
	}
	if task.isTotal {
		shard.session.handler.InvalidateShard(shard.number)
	} else if len(fragments) > 0 {
		shard.session.handler.InvalidateFragments(fragments)
	}
	for _, predecessor := range slices.SortedFunc(maps.Keys(task.predecessors), compareInvalidations) {
		_ = shard.env.Wait(context.Background(), predecessor.done) // The context never ends.
	}
	task.predecessors = nil

	shard.mutex.Lock()
	table := &shard.invalidations
	for _, id := range fragments {
		if table.byFragment[id].invalidation == task {
			delete(table.byFragment, id)
		}
	}
	if table.total == task {
		table.total = nil
	}
	shard.mutex.Unlock()
	shard.env.Notify(task.done)
	if ack := (&pb.Message{Body: &pb.Message_RecallAck{RecallAck: task.ack}}); task.needsAck && lease.IsRelayed(task.ack.Session) {
		shard.sendToRelay(task.node, ack)
	} else if task.needsAck {
		shard.sendMessage(task.node, ack)
	}
	if task.isTotal {
		shard.revalidateLeases()
	}
}
