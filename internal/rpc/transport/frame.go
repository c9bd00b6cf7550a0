package transport

import (
	"encoding/binary"
	"fmt"
)

const (
	// MaxPayloadLength limits every message, request and response.
	MaxPayloadLength = 256 << 20

	// A header is: kind (1 byte), service (1), payload length (4), call ID (4), little-endian.
	headerLength = 10
)

type frameKind uint8

const (
	kindMessage frameKind = iota + 1
	kindRequest
	kindResponse
	kindError // A response whose payload is an error text.
	kindCancel
	kindPing
	// kindAck is the only kind that the receiver does not have to answer. With a call ID, it states that the response is in the backlog.
	kindAck
)

type header struct {
	kind    frameKind
	service Service
	length  int
	callID  uint32
}

func (head header) encodeInto(buffer *[headerLength]byte) {
	buffer[0], buffer[1] = byte(head.kind), byte(head.service)
	binary.LittleEndian.PutUint32(buffer[2:], uint32(head.length))
	binary.LittleEndian.PutUint32(buffer[6:], head.callID)
}

func parseHeader(buffer *[headerLength]byte) (header, error) {
	kind, length := frameKind(buffer[0]), binary.LittleEndian.Uint32(buffer[2:])
	switch {
	case kind < kindMessage || kind > kindAck:
		return header{}, fmt.Errorf("unknown frame kind %d", kind)
	case length > MaxPayloadLength:
		return header{}, newLengthError(int(length))
	case kind >= kindCancel && length != 0:
		return header{}, fmt.Errorf("frame of kind %d has a payload of %d bytes, expected none", kind, length)
	}
	return header{kind, Service(buffer[1]), int(length), binary.LittleEndian.Uint32(buffer[6:])}, nil
}

func newLengthError(length int) error {
	return fmt.Errorf("payload of %d bytes exceeds the limit of %d", length, MaxPayloadLength)
}

// frame is a queued outgoing frame. Its payload is data followed by Parts.
type frame struct {
	header
	data []byte
	Payload
	// callWeight is the part of the peer's call window that this response returns.
	callWeight int64
	// isDeferred marks a periodic message, which never waits for the sendGate.
	isDeferred bool
	// isBackground marks a frame that all others pass. tag is that of SendBackground.
	isBackground bool
	tag          uint32
}

// getQueuedBytes returns what next counts towards maxQueuedBytes.
func (next *frame) getQueuedBytes() int {
	if next.kind != kindMessage {
		return 0
	}
	return next.length + frameOverhead
}

// replaceByError releases the payload of a response.
func (next *frame) replaceByError(err error) {
	next.Discard()
	next.Payload, next.data = Payload{}, []byte(err.Error())
	next.kind, next.length = kindError, len(next.data)
}
