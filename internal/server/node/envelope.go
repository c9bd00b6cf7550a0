package node

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// The numbers of the fields of pb.Message that routing needs.
const (
	sourceField      = 1
	destinationField = 2
	classField       = 5
	isPeriodicField  = 15
	replyField       = 16
)

// periodicDelay covers the time in which a node handles one round of heartbeats.
const periodicDelay = time.Millisecond

// destination is a pb.Address as a plain value.
type destination struct {
	site, shard, node uint32
	mount             uint64
}

func convertAddress(address *pb.Address) destination {
	return destination{site: address.GetSite(), shard: address.GetShard(), node: address.GetNode(), mount: address.GetMount()}
}

// envelope is an encoded pb.Message for the own site.
type envelope struct {
	to      destination
	payload []byte
	// hopCount is the number of times that the message has crossed the site's LAN.
	hopCount    int
	isPeriodic  bool
	sourceShard uint32
	class       pb.Class
	// grantPayload replaces payload if it has parts.
	grantPayload transport.Payload
}

func newEnvelope(message *pb.Message, hopCount int) envelope {
	return wrapPayload(message, state.Encode(message), hopCount)
}

func wrapPayload(message *pb.Message, payload []byte, hopCount int) envelope {
	return envelope{
		to: convertAddress(message.To), payload: payload, hopCount: hopCount, isPeriodic: message.IsPeriodic,
		sourceShard: message.From.GetShard(), class: message.Class,
	}
}

// newGrantEnvelope is newEnvelope for a reply with grants that is sent once, to a mount.
func newGrantEnvelope(message *pb.Message) envelope {
	wrapped := wrapPayload(message, nil, 0)
	wrapped.grantPayload = encodeGrantReply(message)
	return wrapped
}

func (message envelope) getLength() int {
	return len(message.payload) + message.grantPayload.GetLength()
}

// isPeriodicSuffix sets pb.Message.is_periodic in the encoded message that it is appended to.
var isPeriodicSuffix = protowire.AppendVarint(protowire.AppendTag(nil, isPeriodicField, protowire.VarintType), 1)

// sendToMount lets all other messages pass the replies to prefetches. A mount repeats its requests to a shard when a later one
// is answered first, unless that answer is periodic. One that passes a reply of its shard is therefore marked so.
//
// A grant that passes one shows that the mount's program has caught up with its prefetches. Some of those then follow it at once,
// or the program's next misses would take the link that they need. See journal/prefetch-lanes.md.
func (message envelope) sendToMount(conn *transport.Conn) bool {
	payload := message.grantPayload
	if len(payload.Parts) == 0 {
		payload = transport.NewPayload(message.payload)
	}
	switch {
	case message.isPeriodic:
	case message.class > pb.Class_CLASS_DEMAND:
		return conn.SendBackground(transport.ServiceShard, payload, message.sourceShard)
	case conn.HasBackgroundMessage(message.sourceShard):
		payload.Parts = append(payload.Parts, isPeriodicSuffix)
		if message.class == pb.Class_CLASS_DEMAND {
			defer conn.PromoteBackgroundMessages()
		}
	}
	return conn.SendDeferred(transport.ServiceShard, payload, message.getMaxDelay())
}

// getMaxDelay returns how long the next hop may wait for other messages.
func (message envelope) getMaxDelay() time.Duration {
	if message.isPeriodic {
		return periodicDelay
	}
	return 0
}

// parseEnvelope reads only what routing needs, so that a node forwards a message without decoding it.
func parseEnvelope(payload []byte, hopCount int) (envelope, error) {
	var header pb.Message
	for rest := payload; len(rest) > 0; {
		number, _, fieldLength := protowire.ConsumeField(rest)
		if fieldLength < 0 {
			return envelope{}, fmt.Errorf("decode message: %w", protowire.ParseError(fieldLength))
		}
		if number == sourceField || number == destinationField || number == classField || number == isPeriodicField {
			if err := header.UnmarshalVT(rest[:fieldLength]); err != nil {
				return envelope{}, fmt.Errorf("decode field %d of a message: %w", number, err)
			}
		}
		rest = rest[fieldLength:]
	}
	if header.To == nil {
		return envelope{}, errors.New("message has no destination")
	}
	return wrapPayload(&header, payload, hopCount), nil
}

// decodeMessage returns a message that aliases payload, unless it is a reply. The site's cache keeps parts
// of replies, and one small file would keep its whole reply in memory.
func decodeMessage(payload []byte) (*pb.Message, error) {
	message := &pb.Message{}
	unmarshal := message.UnmarshalVTUnsafe
	if hasField(payload, replyField) {
		unmarshal = message.UnmarshalVT
	}
	if err := unmarshal(payload); err != nil {
		return nil, fmt.Errorf("decode message: %w", err)
	}
	return message, nil
}

// decodeMountMessage is decodeMessage for a sender that is not trusted.
func decodeMountMessage(payload []byte) (*pb.Message, error) {
	if len(payload) > fragment.MaxMountMessageBytes {
		return nil, fmt.Errorf("the message has %d bytes, the limit for a mount is %d", len(payload), fragment.MaxMountMessageBytes)
	}
	message := &pb.Message{}
	if err := schema.Decode(message, payload); err != nil {
		return nil, fmt.Errorf("decode message: %w", err)
	}
	return message, nil
}

func hasField(payload []byte, expected protowire.Number) bool {
	for len(payload) > 0 {
		number, _, fieldLength := protowire.ConsumeField(payload)
		if fieldLength < 0 || number == expected {
			return fieldLength >= 0
		}
		payload = payload[fieldLength:]
	}
	return false
}
