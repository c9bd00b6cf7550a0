package transport

import (
	"context"
	"slices"
)

const (
	// minGatedLength is the payload length from which a frame to a mount needs the admission of the sendGate.
	minGatedLength = 4 << 10
	// One admission covers the waiting frames of a connection up to maxAdmissionLength, or one longer frame. They share a wake-up,
	// a system call and an acknowledgement, which the mount's kernel would delay for a single segment.
	maxAdmissionLength = socketBufferLength - recordLength
	// PromoteBackgroundMessages fills the foreground up to promotionLength, or with one message of up to maxAdmissionLength.
	promotionLength = 56 << 10
	// maxNoticeTicks is how long the notice of a background call waits for an admission whose packet it can share.
	maxNoticeTicks = 5
)

// backlog has the frames of one connection that wait for the sendGate. Signals, short responses and deferred messages
// pass them, so the connection stays alive. The other messages keep their order within each queue. writer.mutex guards it.
type backlog struct {
	// gate is nil unless the peer is a mount.
	gate *sendGate
	// The frames of background also wait while the connection is writing, so that the others pass them on a slow link too.
	foreground, background frameQueue
	// notices has the background calls whose caller has not been told yet that they wait. noticeTicks is the age of the first.
	notices     []uint32
	noticeTicks int
}

// frameQueue has the oldest frame first.
type frameQueue struct {
	frames []frame
	// messageBytes is the sum of getQueuedBytes over frames.
	messageBytes int
	// isWaiting is true from a declined requestAdmission until acceptAdmission.
	isWaiting bool
}

func (next *frame) needsAdmission() bool {
	return next.length >= minGatedLength && !next.isDeferred && (next.kind == kindMessage || next.kind == kindResponse)
}

func (next *frame) getWeight() (weight int) {
	if weight = foregroundWeight; next.isBackground {
		weight = 1
	}
	if next.kind == kindMessage {
		weight *= messageWeight
	}
	return weight
}

func (waiting *backlog) getQueue(next *frame) *frameQueue {
	if next.isBackground {
		return &waiting.background
	}
	return &waiting.foreground
}

func (waiting *backlog) listQueues() [2]*frameQueue {
	return [2]*frameQueue{&waiting.foreground, &waiting.background}
}

// isReady reports whether the queue has frames and has not asked for their admission.
func (queue *frameQueue) isReady() bool { return len(queue.frames) > 0 && !queue.isWaiting }

// measureAdmission returns the frames that the next admission covers, and their length.
func (queue *frameQueue) measureAdmission() (frameCount, length int) {
	for frameCount < len(queue.frames) && (frameCount == 0 || length+queue.frames[frameCount].length <= maxAdmissionLength) {
		frameCount, length = frameCount+1, length+queue.frames[frameCount].length
	}
	return frameCount, length
}

func (waiting *backlog) appendFrame(queue *frameQueue, next frame) {
	queue.frames, queue.messageBytes = append(queue.frames, next), queue.messageBytes+next.getQueuedBytes()
	waiting.gate.backlogBytes.Add(int64(next.length))
}

// takeFrame moves the earlier frames, so it takes constant time for the first.
func (waiting *backlog) takeFrame(queue *frameQueue, index int) frame {
	taken := queue.frames[index]
	copy(queue.frames[1:], queue.frames[:index])
	queue.frames[0] = frame{}
	queue.frames, queue.messageBytes = queue.frames[1:], queue.messageBytes-taken.getQueuedBytes()
	waiting.gate.backlogBytes.Add(-int64(taken.length))
	return taken
}

// addToBacklogLocked reports whether next has to wait.
func (w *writer) addToBacklogLocked(next frame) (isAdded bool) {
	waiting := &w.backlog
	if waiting.gate == nil {
		return false
	}
	queue := waiting.getQueue(&next)
	followsMessage := next.kind == kindMessage && !next.isDeferred && queue.messageBytes > 0
	isFirst := len(queue.frames) == 0 && (!next.isBackground || !w.isRoleTaken)
	if !followsMessage && (!next.needsAdmission() || isFirst && w.requestAdmissionLocked(queue, next.length, next.getWeight())) {
		return false
	}
	waiting.appendFrame(queue, next)
	if next.kind == kindResponse {
		w.addNoticeLocked(next.callID, next.isBackground)
	}
	return true
}

// addNoticeLocked tells the caller that the response to callID waits for the link.
func (w *writer) addNoticeLocked(callID uint32, isBackground bool) {
	if w.backlog.notices = append(w.backlog.notices, callID); !isBackground {
		w.queueNoticesLocked()
		w.startWriterLocked()
	}
}

func (w *writer) queueNoticesLocked() {
	for _, callID := range w.backlog.notices {
		w.queueFrameLocked(frame{header: header{kind: kindAck, callID: callID}})
	}
	w.backlog.notices, w.backlog.noticeTicks = w.backlog.notices[:0], 0
}

// flushOldNotices runs once per tick.
func (w *writer) flushOldNotices() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.backlog.notices) == 0 {
		return
	}
	if w.backlog.noticeTicks++; w.backlog.noticeTicks >= maxNoticeTicks {
		w.queueNoticesLocked()
		w.startWriterLocked()
	}
}

func (w *writer) requestAdmissionLocked(queue *frameQueue, length, weight int) (isAdmitted bool) {
	queue.isWaiting = queue.isWaiting || !w.backlog.gate.requestAdmission(w, w.conn.socket.writtenBytes.Load(), length, weight)
	return !queue.isWaiting
}

// advanceBacklogLocked queues the frames that the gate admits now. The writer goroutine calls it when the kernel has
// accepted the earlier ones, so a mount that does not read takes no further admission.
func (w *writer) advanceBacklogLocked() {
	for _, queue := range w.backlog.listQueues() {
		if !queue.isReady() {
			continue
		}
		if frameCount, length := queue.measureAdmission(); length < minGatedLength || w.requestAdmissionLocked(queue, length, queue.frames[0].getWeight()) {
			w.admitFramesLocked(queue, frameCount)
		}
	}
}

func (w *writer) admitFramesLocked(queue *frameQueue, frameCount int) {
	w.queueNoticesLocked()
	for range frameCount {
		w.queueFrameLocked(w.backlog.takeFrame(queue, 0))
	}
}

// acceptAdmission serves the foreground first if both queues wait.
func (w *writer) acceptAdmission() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	queue := &w.backlog.foreground
	if !queue.isWaiting {
		queue = &w.backlog.background
	}
	queue.isWaiting = false
	if frameCount, length := queue.measureAdmission(); frameCount > 0 {
		w.backlog.gate.addBytes(w, w.conn.socket.writtenBytes.Load(), length)
		w.admitFramesLocked(queue, frameCount)
		w.startWriterLocked()
	}
}

func (w *writer) readAcknowledgedBytes() (int64, error) {
	info, err := w.conn.readTCPInfo()
	if err != nil {
		return 0, err
	}
	return int64(info.Bytes_acked), nil
}

// cancelResponse replaces the response to callID by an error if it is in the backlog. The caller would discard its bytes.
func (w *writer) cancelResponse(callID uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, queue := range w.backlog.listQueues() {
		if index := slices.IndexFunc(queue.frames, func(next frame) bool { return next.kind == kindResponse && next.callID == callID }); index >= 0 {
			response := w.backlog.takeFrame(queue, index)
			response.replaceByError(context.Canceled)
			w.queueFrameLocked(response)
			w.startWriterLocked()
		}
	}
}

// SendBackground is SendPayload for a message to a mount that no application waits for. It keeps its order only relative
// to other such messages. tag is for HasBackgroundMessage.
func (conn *Conn) SendBackground(service Service, payload Payload, tag uint32) bool {
	return conn.sendFrame(frame{header: header{kind: kindMessage, service: service, length: payload.GetLength()}, Payload: payload, isBackground: true, tag: tag})
}

// PromoteBackgroundMessages moves the oldest messages of SendBackground to the end of the foreground, where later messages follow them.
func (conn *Conn) PromoteBackgroundMessages() {
	w := &conn.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	foreground, background := &w.backlog.foreground, &w.backlog.background
	for len(background.frames) > 0 && background.frames[0].kind == kindMessage {
		length := background.frames[0].length
		if length > maxAdmissionLength || foreground.messageBytes > 0 && foreground.messageBytes+length > promotionLength {
			break
		}
		promoted := w.backlog.takeFrame(background, 0)
		promoted.isBackground = false
		w.backlog.appendFrame(foreground, promoted)
	}
	if foreground.isReady() {
		w.startWriterLocked()
	}
}

// HasBackgroundMessage reports whether a message that is sent now can pass one of SendBackground with tag.
func (conn *Conn) HasBackgroundMessage(tag uint32) bool {
	w := &conn.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.ContainsFunc(w.backlog.background.frames, func(next frame) bool { return next.kind == kindMessage && next.tag == tag })
}
