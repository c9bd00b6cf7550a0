package node

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/pb"
)

// destinationField is the field number of pb.Message.To.
const destinationField = 2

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
	hopCount int
}

// parseDestination reads only Message.To, so that a node forwards a message without decoding it.
func parseDestination(payload []byte) (destination, error) {
	for len(payload) > 0 {
		number, wireType, fieldLength := protowire.ConsumeField(payload)
		if fieldLength < 0 {
			return destination{}, fmt.Errorf("decode message: %w", protowire.ParseError(fieldLength))
		}
		if number == destinationField && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(payload)
			encoded, _ := protowire.ConsumeBytes(payload[tagLength:])
			var address pb.Address
			err := address.UnmarshalVT(encoded)
			return convertAddress(&address), err
		}
		payload = payload[fieldLength:]
	}
	return destination{}, errors.New("message has no destination")
}

// decodeMessage returns a message that aliases payload.
func decodeMessage(payload []byte) (*pb.Message, error) {
	message := &pb.Message{}
	if err := message.UnmarshalVTUnsafe(payload); err != nil {
		return nil, fmt.Errorf("decode message: %w", err)
	}
	return message, nil
}
