package transport

import (
	"crypto/tls"
	"sync"
	"time"
)

const (
	// recordLength is the largest plaintext of a TLS record.
	recordLength = 16 << 10
	// maxQueuedBytes bounds the messages that wait for one connection. The call window bounds requests and responses.
	maxQueuedBytes = 64 << 20
	// frameOverhead is the memory charged for a queued frame besides its payload.
	frameOverhead = 128
	// maxRetainedFrameCount is the largest queue capacity that an idle connection keeps.
	maxRetainedFrameCount = 128
	// burstInterval is the gap below which consecutive sends count as a burst and are coalesced.
	burstInterval = 100 * time.Microsecond
)

// writer serialises the frames of one connection. One goroutine at a time has the write role: a
// sender that found the connection idle, or the writer goroutine.
type writer struct {
	conn   *Conn
	wakeup chan struct{} // Passes the write role to the writer goroutine.

	mutex         sync.Mutex
	queue, spare  []frame
	queuedBytes   int
	isRoleTaken   bool // The queue is empty unless isRoleTaken.
	isClosed      bool
	lastWriteTime time.Time
	// deferred waits for Endpoint.deferrals, or until it fills a record.
	deferred      []frame
	deferredBytes int
	backlog       backlog

	// encodeMutex is held while payloads are read, and never while blocked on the socket.
	encodeMutex sync.Mutex
	// These belong to the holder of the write role.
	tls          *tls.Conn
	record       []byte // Plaintext of the incomplete record.
	headerBuffer [headerLength]byte
	err          error
}

// enqueueFrame never blocks. It takes ownership of the payload, also when it returns false.
func (w *writer) enqueueFrame(next frame) bool {
	w.mutex.Lock()
	if w.isClosed || (next.kind == kindMessage && w.queuedBytes+w.backlog.getQueue(&next).messageBytes >= maxQueuedBytes) {
		w.mutex.Unlock()
		next.Discard()
		return false
	}
	if w.addToBacklogLocked(next) {
		w.mutex.Unlock()
		return true
	}
	wasIdle := !w.isRoleTaken
	w.isRoleTaken = true
	if wasIdle && next.length <= recordLength && (w.conn.socket.isTurnToWrite.Swap(false) || time.Since(w.lastWriteTime) > burstInterval) {
		w.mutex.Unlock()
		w.writeDirectly([]frame{next})
		return true
	}
	w.queueFrameLocked(next)
	w.mutex.Unlock()
	if wasIdle {
		w.wakeup <- struct{}{}
	}
	return true
}

func (w *writer) queueFrameLocked(next frame) {
	w.queue, w.queuedBytes = append(w.queue, next), w.queuedBytes+next.getQueuedBytes()
}

// startWriterLocked gives the write role to the writer goroutine unless it is taken. wakeup is then empty, so it never blocks.
func (w *writer) startWriterLocked() {
	if !w.isRoleTaken {
		w.isRoleTaken = true
		w.wakeup <- struct{}{}
	}
}

// writeDirectly saves the switch to the writer goroutine, which takes over if the socket is full.
func (w *writer) writeDirectly(batch []frame) {
	w.encodeFrames(batch)
	isFlushed := false
	if w.err == nil {
		isFlushed, w.err = w.conn.socket.tryFlush()
	}
	w.mutex.Lock()
	w.lastWriteTime = time.Now()
	needsWriter := !isFlushed || len(w.queue) > 0 || w.backlog.foreground.isReady() || w.backlog.background.isReady()
	w.isRoleTaken = needsWriter
	w.mutex.Unlock()
	if needsWriter {
		w.wakeup <- struct{}{}
	}
}

func (w *writer) runLoop() {
	for {
		select {
		case <-w.wakeup:
			w.drainQueue()
		case <-w.conn.Done():
			w.discardQueue()
			return
		}
	}
}

func (w *writer) drainQueue() {
	for {
		w.mutex.Lock()
		batch := w.queue
		w.queue, w.spare, w.queuedBytes = w.spare, nil, 0
		w.mutex.Unlock()

		w.encodeFrames(batch)
		if w.err == nil {
			w.err = w.conn.socket.flushOutput()
		}
		if w.err != nil {
			w.conn.closeWithCause(w.err)
			return
		}
		clear(batch)

		w.mutex.Lock()
		if cap(batch) <= maxRetainedFrameCount {
			w.spare = batch[:0]
		}
		w.lastWriteTime = time.Now()
		w.advanceBacklogLocked()
		isEmpty := len(w.queue) == 0
		w.isRoleTaken = !isEmpty
		w.mutex.Unlock()
		if isEmpty {
			return
		}
	}
}

func (w *writer) discardQueue() {
	w.mutex.Lock()
	queue := w.queue
	for _, waiting := range w.backlog.listQueues() {
		for len(waiting.frames) > 0 {
			queue = append(queue, w.backlog.takeFrame(waiting, 0))
		}
	}
	w.queue, w.isClosed = nil, true
	w.mutex.Unlock()
	for index := range queue {
		queue[index].Discard()
	}
}

// encodeFrames encrypts batch into the socket's buffer. It blocks only to flush a full buffer.
func (w *writer) encodeFrames(batch []frame) {
	w.encodeMutex.Lock()
	defer w.encodeMutex.Unlock()
	w.record = GetBuffer(recordLength)[:0]
	for index := range batch {
		next := &batch[index]
		w.conn.liveness.noteSent(next.kind)
		if next.callWeight != 0 {
			w.conn.callee.usedWindow.Add(-next.callWeight)
		}
		next.encodeInto(&w.headerBuffer)
		headerBytes := w.headerBuffer[:]
		w.encodePart(&headerBytes)
		w.encodePart(&next.data)
		for partIndex := range next.Parts {
			w.encodePart(&next.Parts[partIndex])
		}
		next.Discard()
	}
	w.sealRecord(w.record)
	PutBuffer(w.record)
	w.record = nil
}

// encodePart takes a pointer because detachParts may replace the part during a flush.
func (w *writer) encodePart(part *[]byte) {
	for offset := 0; offset < len(*part) && w.err == nil; {
		remainder := (*part)[offset:]
		length := min(len(remainder), recordLength-len(w.record))
		offset += length
		if length == recordLength {
			w.sealRecord(remainder[:length])
		} else if w.record = append(w.record, remainder[:length]...); len(w.record) == recordLength {
			w.sealRecord(w.record)
			w.record = w.record[:0]
		} else {
			return
		}
		if w.err == nil && w.conn.socket.isFull() {
			w.encodeMutex.Unlock()
			w.err = w.conn.socket.flushOutput()
			w.encodeMutex.Lock()
		}
	}
}

func (w *writer) sealRecord(plaintext []byte) {
	if w.err == nil && len(plaintext) > 0 {
		_, w.err = w.tls.Write(plaintext)
	}
}

// detachParts replaces the parts of a queued frame by copies, so that their owner can reuse them.
func (w *writer) detachParts(parts [][]byte) {
	w.encodeMutex.Lock()
	defer w.encodeMutex.Unlock()
	for index, part := range parts {
		parts[index] = append([]byte(nil), part...)
	}
}
