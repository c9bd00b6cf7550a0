package gateway

import (
	"container/list"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// maxShortLength is the longest payload that overtakes the longer ones of its class.
	maxShortLength = 256 << 10
	// maxClassBytes bounds the queued messages and requests of one class. Handler slots bound responses.
	maxClassBytes = 256 << 20
	// transferOverhead is the memory charged for a queued transfer besides its payload.
	transferOverhead = 256
	// Every starvationPeriod-th chunk goes to the waiting queues in turn, whatever their priority.
	starvationPeriod = 32
	// After maxOvertakeCount short transfers have overtaken the long ones of their class, those get every second chunk.
	maxOvertakeCount = 16
)

// transfer is a payload that is queued or partly sent. head.offset is the length already sent.
type transfer struct {
	head    envelope
	payload transport.Payload
	// unsent is the suffix of payload.Parts from head.offset.
	unsent [][]byte
	// element is nil unless the transfer is queued.
	element *list.Element
	// referenceCount is 1 for the queue, plus 1 for each chunk that a connection holds.
	referenceCount atomic.Int32
}

func newTransfer(head envelope, payload transport.Payload) *transfer {
	head.offset, head.totalLength = 0, uint32(payload.GetLength())
	t := &transfer{head: head, payload: payload, unsent: append([][]byte(nil), payload.Parts...)}
	t.referenceCount.Store(1)
	return t
}

func (t *transfer) dropReference() {
	if t.referenceCount.Add(-1) == 0 {
		t.payload.Discard()
	}
}

func (t *transfer) isSent() bool { return t.head.offset == t.head.totalLength }

// takeChunk returns the frame of the next maxLength bytes, and a reference that the caller must release.
func (t *transfer) takeChunk(maxLength int) [][]byte {
	trailer := t.head.encodeBytes()
	var parts [][]byte
	for len(t.unsent) > 0 && maxLength > 0 {
		length := min(len(t.unsent[0]), maxLength)
		parts = append(parts, t.unsent[0][:length])
		if t.unsent[0] = t.unsent[0][length:]; len(t.unsent[0]) == 0 {
			t.unsent = t.unsent[1:]
		}
		maxLength -= length
		t.head.offset += uint32(length)
	}
	t.referenceCount.Add(1)
	return append(parts, trailer)
}

// scheduler orders the transfers of one session: by class, then short before long, then by arrival.
type scheduler struct {
	queues     [2 * classCount]list.List
	classBytes [classCount]int
	// overtakeCounts has, by rank, the short transfers that have left since the queue of the long ones was last empty.
	overtakeCounts [classCount]int
	// repetitionKeys has those of the queued transfers.
	repetitionKeys map[uint64]struct{}
	chunkCount     int
	// lastStarvedIndex is the queue that last had a turn regardless of priority.
	lastStarvedIndex int
}

func (s *scheduler) getQueue(t *transfer) *list.List {
	if t.head.totalLength <= maxShortLength {
		return &s.queues[2*classRanks[t.head.class]]
	}
	return &s.queues[2*classRanks[t.head.class]+1]
}

func getQueuedCost(t *transfer) int {
	if t.head.kind == kindResponse {
		return 0
	}
	return int(t.head.totalLength) + transferOverhead
}

func (s *scheduler) hasRoom(t *transfer) bool {
	return getQueuedCost(t) == 0 || s.classBytes[t.head.class] < maxClassBytes
}

func (s *scheduler) hasCopy(t *transfer) bool {
	_, isQueued := s.repetitionKeys[t.head.repetitionKey]
	return isQueued
}

func (s *scheduler) addTransfer(t *transfer) {
	if key := t.head.repetitionKey; key != 0 {
		if s.repetitionKeys == nil {
			s.repetitionKeys = map[uint64]struct{}{}
		}
		s.repetitionKeys[key] = struct{}{}
	}
	t.element = s.getQueue(t).PushBack(t)
	s.classBytes[t.head.class] += getQueuedCost(t)
}

func (s *scheduler) removeTransfer(t *transfer) {
	delete(s.repetitionKeys, t.head.repetitionKey)
	s.getQueue(t).Remove(t.element)
	s.classBytes[t.head.class] -= getQueuedCost(t)
	if rank := classRanks[t.head.class]; s.queues[2*rank+1].Len() == 0 {
		s.overtakeCounts[rank] = 0
	} else if t.head.totalLength <= maxShortLength {
		s.overtakeCounts[rank]++
	}
	t.element = nil
}

func (s *scheduler) promoteTransfer(t *transfer, class pb.Class) {
	if t.element != nil && isHigherClass(class, t.head.class) {
		s.removeTransfer(t)
		t.head.class = class
		s.addTransfer(t)
	}
}

// findFirst returns the first transfer of the first non-empty queue from startIndex, cyclically.
func (s *scheduler) findFirst(startIndex int) (*transfer, int) {
	for step := range len(s.queues) {
		index := (startIndex + step) % len(s.queues)
		if front := s.queues[index].Front(); front != nil {
			return front.Value.(*transfer), index
		}
	}
	return nil, 0
}

// getFirst returns the transfer of the highest priority, or nil.
func (s *scheduler) getFirst() *transfer {
	t, _ := s.findFirst(0)
	return t
}

func (s *scheduler) isEmpty() bool { return s.getFirst() == nil }

// selectNext returns the transfer whose chunk is sent next. The scheduler must not be empty.
func (s *scheduler) selectNext() (t *transfer) {
	if s.chunkCount++; s.chunkCount%starvationPeriod != 0 {
		first, index := s.findFirst(0)
		if s.chunkCount%2 == 1 && s.overtakeCounts[index/2] >= maxOvertakeCount {
			return s.queues[index|1].Front().Value.(*transfer)
		}
		return first
	}
	t, s.lastStarvedIndex = s.findFirst(s.lastStarvedIndex + 1)
	return t
}
