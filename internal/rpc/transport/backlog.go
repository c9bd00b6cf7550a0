package transport

import (
	"context"
	"slices"
)

// minGatedLength is the payload length from which a frame to a mount needs the admission of the sendGate.
const minGatedLength = 4 << 10

// backlog has the frames of one connection that wait for the sendGate, oldest first. Signals, short responses and
// deferred messages pass them, so the connection stays alive. Other messages keep their order. writer.mutex guards it.
type backlog struct {
	// gate is nil unless the peer is a mount.
	gate   *sendGate
	frames []frame
	// messageBytes is the sum of getQueuedBytes over frames.
	messageBytes int
	// isWaiting is true from a declined requestAdmission until acceptAdmission.
	isWaiting bool
}

func (next *frame) needsAdmission() bool {
	return next.length >= minGatedLength && !next.isDeferred && (next.kind == kindMessage || next.kind == kindResponse)
}

// takeFrame moves the earlier frames, so it takes constant time for the first.
func (waiting *backlog) takeFrame(index int) frame {
	taken := waiting.frames[index]
	copy(waiting.frames[1:], waiting.frames[:index])
	waiting.frames[0] = frame{}
	waiting.frames, waiting.messageBytes = waiting.frames[1:], waiting.messageBytes-taken.getQueuedBytes()
	waiting.gate.backlogBytes.Add(-int64(taken.length))
	return taken
}

// addToBacklogLocked reports whether next has to wait.
func (w *writer) addToBacklogLocked(next frame) (isAdded bool) {
	waiting := &w.backlog
	if waiting.gate == nil {
		return false
	}
	followsMessage := next.kind == kindMessage && !next.isDeferred && waiting.messageBytes > 0
	if !followsMessage && (!next.needsAdmission() || len(waiting.frames) == 0 && w.requestAdmissionLocked(&next)) {
		return false
	}
	waiting.frames, waiting.messageBytes = append(waiting.frames, next), waiting.messageBytes+next.getQueuedBytes()
	waiting.gate.backlogBytes.Add(int64(next.length))
	if next.kind == kindResponse {
		w.queueFrameLocked(frame{header: header{kind: kindAck, callID: next.callID}})
		w.startWriterLocked()
	}
	return true
}

func (w *writer) requestAdmissionLocked(next *frame) (isAdmitted bool) {
	waiting, weight := &w.backlog, 1
	if next.kind == kindMessage {
		weight = messageWeight
	}
	waiting.isWaiting = waiting.isWaiting || !waiting.gate.requestAdmission(w, w.conn.socket.writtenBytes.Load(), next.length, weight)
	return !waiting.isWaiting
}

// advanceBacklogLocked queues the frames that the gate admits now. The writer goroutine calls it when the kernel has
// accepted the earlier ones, so a mount that does not read takes no further admission.
func (w *writer) advanceBacklogLocked() {
	waiting := &w.backlog
	for len(waiting.frames) > 0 && (!waiting.frames[0].needsAdmission() || w.requestAdmissionLocked(&waiting.frames[0])) {
		w.queueFrameLocked(waiting.takeFrame(0))
	}
}

func (w *writer) acceptAdmission() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	waiting := &w.backlog
	waiting.isWaiting = false
	if len(waiting.frames) == 0 {
		return
	}
	waiting.gate.addBytes(w, w.conn.socket.writtenBytes.Load(), waiting.frames[0].length)
	w.queueFrameLocked(waiting.takeFrame(0))
	for len(waiting.frames) > 0 && !waiting.frames[0].needsAdmission() {
		w.queueFrameLocked(waiting.takeFrame(0))
	}
	w.startWriterLocked()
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
	waiting := &w.backlog
	index := slices.IndexFunc(waiting.frames, func(next frame) bool { return next.kind == kindResponse && next.callID == callID })
	if index < 0 {
		return
	}
	response := waiting.takeFrame(index)
	response.replaceByError(context.Canceled)
	w.queueFrameLocked(response)
	w.startWriterLocked()
}
