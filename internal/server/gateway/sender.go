package gateway

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// maxSmallLength is the longest control or demand payload that bypasses the bulk lanes.
	maxSmallLength = 32 << 10
	// maxLaneBacklog is what a bulk connection may hold untransmitted before the next chunk goes to another.
	maxLaneBacklog = 16 << 10
)

func (s *session) sendMessage(head envelope, payload []byte) bool {
	head.id = s.lastMessageID.Add(1)
	return s.submitTransfer(newTransfer(head, transport.NewPayload(payload)))
}

// submitTransfer sends or queues t. If it returns false, it has released t.
func (s *session) submitTransfer(t *transfer) bool {
	isQueued := false
	s.mutex.Lock()
	isAccepted := s.ctx.Err() == nil && s.scheduler.hasRoom(t) && !s.scheduler.hasCopy(t)
	if now := s.gateway.getTime(); isAccepted && s.tryBypass(t, now) {
		s.sendChunk(t, s.getSmallLane(t), maxSmallLength, now)
	} else if isAccepted {
		s.scheduler.addTransfer(t)
		isQueued = true
	}
	s.mutex.Unlock()
	if isQueued {
		s.requestBulkLanes()
		s.wakeSender()
	} else {
		t.dropReference()
	}
	return isAccepted
}

// tryBypass reports whether t may be sent at once, and if so charges it to the bypass allowance.
func (s *session) tryBypass(t *transfer, now time.Duration) bool {
	if t.head.totalLength > maxSmallLength {
		return false
	}
	// Until the bulk lanes are connected, nothing queued can be sent, so every class bypasses.
	isUrgent := t.head.class == pb.Class_CLASS_DEMAND || s.lanes[firstBulkLane].conn.Load() == nil
	return t.head.class == pb.Class_CLASS_CONTROL || (isUrgent && s.pacer.reserveBypass(now, int64(t.head.totalLength)))
}

func (s *session) getSmallLane(t *transfer) *lane {
	index := laneDemand
	if t.head.class == pb.Class_CLASS_CONTROL {
		index = laneControl
	}
	if s.lanes[index].conn.Load() == nil {
		index = laneProbe
	}
	return &s.lanes[index]
}

func (s *session) promoteTransfer(t *transfer, class pb.Class) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduler.promoteTransfer(t, class)
}

// cancelTransfer drops t unless its first chunk has been sent, and reports whether it did.
func (s *session) cancelTransfer(t *transfer) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.element == nil || t.head.offset > 0 {
		return false
	}
	s.scheduler.removeTransfer(t)
	t.dropReference()
	return true
}

func (s *session) wakeSender() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *session) runSender() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-s.wakeup:
		case <-timer.C:
		case <-s.ctx.Done():
			s.discardQueue()
			return
		}
		if delay := s.sendQueuedChunks(); delay > 0 {
			timer.Reset(delay)
		}
	}
}

func (s *session) discardQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for t := s.scheduler.getFirst(); t != nil; t = s.scheduler.getFirst() {
		s.scheduler.removeTransfer(t)
		t.dropReference()
	}
}

// sendQueuedChunks sends what the pacer and the lanes permit. It returns when to try again, or 0 if
// the queue is empty.
func (s *session) sendQueuedChunks() time.Duration {
	for {
		if delay, isSent := s.sendQueuedChunk(); !isSent {
			return delay
		}
	}
}

func (s *session) sendQueuedChunk() (delay time.Duration, isSent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.scheduler.isEmpty() {
		return 0, false
	}
	now := s.gateway.getTime()
	if s.pacer.isProbeDue(now) {
		s.sendProbe(s.getConn(probeLanes[s.pacer.probeCount%int64(len(probeLanes))]), nil)
	}
	if delay := s.pacer.getSendDelay(now); delay > 0 {
		return min(delay, probeInterval), false
	}
	target, chunkLength := s.findFreeBulkLane(s.pacer.getChunkLength())
	if target == nil {
		return probeInterval, false
	}
	t := s.scheduler.selectNext()
	s.sendChunk(t, target, chunkLength, now)
	if t.isSent() {
		s.scheduler.removeTransfer(t)
		t.dropReference()
	}
	return 0, true
}

// findFreeBulkLane returns the next lane in turn that TCP lets transmit maxLength bytes now, else the
// one that can transmit the most, else nil. A chunk that waited in a socket, during slow start or the
// repair of a loss, would lose a round trip and could not be overtaken.
func (s *session) findFreeBulkLane(maxLength int) (target *lane, chunkLength int) {
	usedCount := min(max(int(s.pacer.rate/laneRate), initialBulkLaneCount), bulkLaneCount)
	for range usedCount {
		s.nextLane = (s.nextLane + 1) % usedCount
		next := &s.lanes[firstBulkLane+s.nextLane]
		if usableBytes := s.pollLane(next); usableBytes >= maxLength+minChunkLength {
			return next, maxLength
		} else if usableBytes > chunkLength {
			target, chunkLength = next, usableBytes
		}
	}
	// Most congestion controls enlarge only a window that has been filled.
	return target, min(chunkLength+minChunkLength, maxLength)
}

// pollLane returns how many more bytes l can transmit without delay, and counts its retransmissions.
func (s *session) pollLane(l *lane) int {
	conn, queuedBytes := l.conn.Load(), int(l.queuedBytes.Load())
	if conn == nil {
		return 0
	}
	state, err := conn.GetSendState()
	if err != nil {
		s.close(err)
		return 0
	}
	if byteCount := state.RetransmittedBytes - l.retransmittedBytes; byteCount > 0 {
		s.pacer.noteRetransmitted(s.gateway.getTime(), byteCount)
		l.retransmittedBytes = state.RetransmittedBytes
	}
	if queuedBytes+state.UnsentBytes >= maxLaneBacklog {
		return 0
	}
	return state.UsableBytes - queuedBytes
}

// sendChunk needs the mutex. A chunk that a connection refuses closes the session.
func (s *session) sendChunk(t *transfer, target *lane, maxLength int, now time.Duration) {
	chunk := transport.Payload{Parts: t.takeChunk(maxLength)}
	length := int64(chunk.GetLength())
	chunk.Release = func() {
		t.dropReference()
		if backlog := target.queuedBytes.Add(-length); backlog+length >= maxLaneBacklog {
			s.wakeSender()
		}
	}
	target.queuedBytes.Add(length)
	s.pacer.noteSent(now, length)
	s.link.sentBytes[t.head.class].Add(length)
	if t.isSent() {
		s.link.sentMessages[t.head.class].Add(1)
	}
	if conn := target.conn.Load(); !conn.SendPayload(transport.ServiceGateway, chunk) {
		conn.Close()
	}
}
