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
	destinationField = 2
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
	hopCount   int
	isPeriodic bool
	// isPooled states that payload is from transport.GetBuffer, and that nothing else references it.
	isPooled bool
}

func newEnvelope(message *pb.Message, hopCount int) envelope {
	return envelope{to: convertAddress(message.To), payload: state.Encode(message), hopCount: hopCount, isPeriodic: message.IsPeriodic}
}

// newPooledEnvelope is newEnvelope for a message that is sent once, to a mount. The replies that carry small files to
// a farm would otherwise cost as much again for their allocation and collection.
func newPooledEnvelope(message *pb.Message) envelope {
	payload := transport.GetBuffer(message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(payload); err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return envelope{to: convertAddress(message.To), payload: payload, isPeriodic: message.IsPeriodic, isPooled: true}
}

func (message envelope) getPayload() transport.Payload {
	if message.isPooled {
		return transport.NewPooledPayload(message.payload)
	}
	return transport.NewPayload(message.payload)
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
	var address *pb.Address
	isPeriodic := false
	for rest := payload; len(rest) > 0; {
		number, wireType, fieldLength := protowire.ConsumeField(rest)
		if fieldLength < 0 {
			return envelope{}, fmt.Errorf("decode message: %w", protowire.ParseError(fieldLength))
		}
		if number == destinationField && wireType == protowire.BytesType && address == nil {
			_, _, tagLength := protowire.ConsumeTag(rest)
			encoded, _ := protowire.ConsumeBytes(rest[tagLength:])
			address = new(pb.Address)
			if err := address.UnmarshalVT(encoded); err != nil {
				return envelope{}, fmt.Errorf("decode destination: %w", err)
			}
		}
		isPeriodic, rest = isPeriodic || number == isPeriodicField, rest[fieldLength:]
	}
	if address == nil {
		return envelope{}, errors.New("message has no destination")
	}
	return envelope{to: convertAddress(address), payload: payload, hopCount: hopCount, isPeriodic: isPeriodic}, nil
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
