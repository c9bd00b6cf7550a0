package transport

import (
	"sync"
	"time"
)

// SendDeferred is SendPayload for a periodic message, which waits up to maxDelay for others that it
// can share a system call and a packet with. It has no order relative to messages that are not deferred.
func (conn *Conn) SendDeferred(service Service, payload Payload, maxDelay time.Duration) bool {
	next := frame{header: header{kind: kindMessage, service: service, length: payload.GetLength()}, Payload: payload, isDeferred: maxDelay > 0}
	if maxDelay == 0 || next.length > recordLength || conn.ctx.Err() != nil {
		return conn.sendFrame(next)
	}
	w := &conn.writer
	w.mutex.Lock()
	w.deferred, w.deferredBytes = append(w.deferred, next), w.deferredBytes+next.length+headerLength
	isFull := w.deferredBytes >= recordLength
	w.mutex.Unlock()
	if isFull {
		w.flushDeferred()
	} else {
		conn.endpoint.deferrals.scheduleFlush(w, maxDelay)
	}
	return true
}

// SendDeferred is Conn.SendDeferred while the peer is connected, and otherwise SendPayload.
func (peer *Peer) SendDeferred(service Service, payload Payload, maxDelay time.Duration) bool {
	if conn := peer.GetConn(); conn != nil {
		return conn.SendDeferred(service, payload, maxDelay)
	}
	return peer.SendPayload(service, payload)
}

func (w *writer) flushDeferred() {
	w.mutex.Lock()
	batch, wasIdle := w.deferred, !w.isRoleTaken && !w.isClosed
	w.deferred, w.deferredBytes = nil, 0
	if wasIdle && len(batch) > 0 {
		w.isRoleTaken = true
		w.mutex.Unlock()
		w.writeDirectly(batch)
		return
	}
	w.mutex.Unlock()
	for _, next := range batch {
		w.enqueueFrame(next)
	}
}

// deferralTimer flushes the deferred frames of all connections of an endpoint in one wake-up.
type deferralTimer struct {
	mutex    sync.Mutex
	writers  map[*writer]struct{}
	timer    *time.Timer
	deadline time.Time
}

func (deferrals *deferralTimer) scheduleFlush(w *writer, maxDelay time.Duration) {
	deadline := time.Now().Add(maxDelay)
	deferrals.mutex.Lock()
	defer deferrals.mutex.Unlock()
	if deferrals.writers == nil {
		deferrals.writers = map[*writer]struct{}{}
		deferrals.deadline, deferrals.timer = deadline, time.AfterFunc(maxDelay, deferrals.flushWriters)
	} else if deadline.Before(deferrals.deadline) {
		deferrals.deadline = deadline
		deferrals.timer.Reset(maxDelay)
	}
	deferrals.writers[w] = struct{}{}
}

func (deferrals *deferralTimer) flushWriters() {
	deferrals.mutex.Lock()
	writers := deferrals.writers
	deferrals.writers = nil
	deferrals.mutex.Unlock()
	for w := range writers {
		w.flushDeferred()
	}
}
