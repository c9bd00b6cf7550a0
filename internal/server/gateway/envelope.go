package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/minio/minlz"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// The last byte of every frame of transport.ServiceGateway is its kind. A signal is a
// pb.GatewaySignal before that byte. Every other frame is a range of a payload followed by an
// envelope. Trailers, unlike headers, leave the payload at the start of its pooled buffer.
type frameKind uint8

const (
	kindSignal frameKind = iota + 1
	kindMessage
	kindRequest
	kindResponse
)

const (
	envelopeLength = 41
	// MaxPayloadLength limits every message, request and response.
	MaxPayloadLength = transport.MaxPayloadLength - envelopeLength
	classCount       = int(pb.Class_CLASS_SPECULATIVE) + 1
	// minCompressedLength is the payload length from which compression is tried.
	minCompressedLength = 1 << 10
)

// outcome says how to read the payload of a response: as data, or as the text of an error.
type outcome uint8

const (
	outcomeSuccess outcome = iota
	outcomeHandlerError
	outcomeInterrupted
	outcomeUnreachable
)

type envelope struct {
	kind         frameKind
	class        pb.Class
	service      transport.Service
	outcome      outcome
	isCompressed bool
	// source and destination are sites.
	source, destination uint32
	// via, if not 0, is the site to which the frame must go over a direct link.
	via uint32
	// id names a call on all its hops, or a message within one session.
	id uint64
	// repetitionKey, if not 0, is the same for all copies of a message. A queue holds at most one of them.
	repetitionKey uint64
	// offset and totalLength locate the frame's bytes in the payload.
	offset, totalLength uint32
}

func (e envelope) getNextSite() uint32 {
	if e.via != 0 {
		return e.via
	}
	return e.destination
}

func (e envelope) encodeBytes() []byte {
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, envelopeLength), e.id)
	for _, field := range [...]uint32{e.source, e.destination, e.via, e.offset, e.totalLength} {
		encoded = binary.LittleEndian.AppendUint32(encoded, field)
	}
	encoded = binary.LittleEndian.AppendUint64(encoded, e.repetitionKey)
	var compression byte
	if e.isCompressed {
		compression = 1
	}
	return append(encoded, byte(e.class), byte(e.service), byte(e.outcome), compression, byte(e.kind))
}

// wrapPayload returns the frame that carries all of payload.
func (e envelope) wrapPayload(payload transport.Payload) transport.Payload {
	e.offset, e.totalLength = 0, uint32(payload.GetLength())
	payload.Parts = append(payload.Parts[:len(payload.Parts):len(payload.Parts)], e.encodeBytes())
	return payload
}

func parseEnvelope(frame []byte) (envelope, []byte, error) {
	if len(frame) < envelopeLength {
		return envelope{}, nil, fmt.Errorf("frame of %d bytes is shorter than an envelope", len(frame))
	}
	data, trailer := frame[:len(frame)-envelopeLength], frame[len(frame)-envelopeLength:]
	e := envelope{
		id: binary.LittleEndian.Uint64(trailer), repetitionKey: binary.LittleEndian.Uint64(trailer[28:]),
		class: pb.Class(trailer[36]), service: transport.Service(trailer[37]), outcome: outcome(trailer[38]),
		isCompressed: trailer[39] != 0, kind: frameKind(trailer[40]),
	}
	for index, field := range [...]*uint32{&e.source, &e.destination, &e.via, &e.offset, &e.totalLength} {
		*field = binary.LittleEndian.Uint32(trailer[8+4*index:])
	}
	switch {
	case e.kind < kindMessage || e.kind > kindResponse || int(e.class) >= classCount || e.outcome > outcomeUnreachable:
		return envelope{}, nil, fmt.Errorf("envelope has unknown kind %d, class %d or outcome %d", e.kind, e.class, e.outcome)
	case e.totalLength > MaxPayloadLength || int64(e.offset)+int64(len(data)) > int64(e.totalLength):
		return envelope{}, nil, fmt.Errorf("invalid range of %d bytes at offset %d in a payload of %d", len(data), e.offset, e.totalLength)
	}
	return e, data, nil
}

func sendSignal(sender interface {
	Send(transport.Service, []byte) bool
}, signal *pb.GatewaySignal) {
	sender.Send(transport.ServiceGateway, encodeSignal(signal))
}

func encodeSignal(signal *pb.GatewaySignal) []byte {
	encoded, _ := signal.MarshalVT() // Fails for no value.
	return append(encoded, byte(kindSignal))
}

func clampClass(class pb.Class) pb.Class {
	return min(max(class, pb.Class_CLASS_CONTROL), pb.Class(classCount-1))
}

func newLengthError(length int) error {
	return fmt.Errorf("payload of %d bytes exceeds the limit of %d between sites", length, MaxPayloadLength)
}

// compressPayload returns payload itself unless compression saves an eighth. The upper limit, 8 MiB,
// also bounds the time that Send takes.
func compressPayload(payload []byte) (result []byte, isCompressed bool) {
	if len(payload) < minCompressedLength || len(payload) > minlz.MaxBlockSize {
		return payload, false
	}
	buffer := transport.GetBuffer(minlz.MaxEncodedLen(len(payload)))
	defer transport.PutBuffer(buffer)
	if compressed := minlz.TryEncode(buffer[:0], payload, minlz.LevelFastest); compressed != nil && len(compressed) <= len(payload)-len(payload)/8 {
		return append([]byte(nil), compressed...), true
	}
	return payload, false
}

func decompressPayload(compressed []byte) ([]byte, error) {
	// Decode alone would also accept Snappy and S2, whose blocks can be 4 GiB long.
	if isMinLZ, _, err := minlz.IsMinLZ(compressed); !isMinLZ || err != nil {
		return nil, errors.Join(errors.New("payload is not a MinLZ block"), err)
	}
	return minlz.Decode(nil, compressed)
}

// relayedError is an error of the gateway on another hop.
type relayedError struct {
	sentinel error
	message  string
}

func (err *relayedError) Error() string { return err.message }
func (err *relayedError) Unwrap() error { return err.sentinel }

// encodeResult returns the outcome and the payload that represent a call's result.
func encodeResult(response transport.Payload, err error) (outcome, transport.Payload) {
	if err == nil {
		return outcomeSuccess, response
	}
	response.Discard()
	text := transport.NewPayload([]byte(err.Error()))
	if _, isHandlerError := errors.AsType[*transport.RemoteError](err); isHandlerError {
		return outcomeHandlerError, text
	}
	if errors.Is(err, ErrUnreachable) {
		return outcomeUnreachable, text
	}
	return outcomeInterrupted, text
}

func decodeResult(result outcome, payload []byte) ([]byte, error) {
	switch result {
	case outcomeSuccess:
		return payload, nil
	case outcomeHandlerError:
		return nil, &transport.RemoteError{Message: string(payload)}
	case outcomeUnreachable:
		return nil, &relayedError{ErrUnreachable, string(payload)}
	default:
		return nil, &relayedError{ErrInterrupted, string(payload)}
	}
}
