package node

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// A grant has all slices of its file, up to 30 MB, which would fill the slowest supported link for over 10 s.
// Each slice repeats its extent, so they compress well.

const (
	// compressedField is the number of pb.Message.compressed.
	compressedField = 111
	// minCompressedSliceCount is about 256 KiB, up to which a message overtakes the long ones on a link.
	minCompressedSliceCount = 4096
)

var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)) // Only an invalid option fails.
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(transport.MaxPayloadLength))
		return decoder
	})
)

// compressPayload returns what crosses the WAN for message, whose encoding is payload.
func compressPayload(message *pb.Message, payload []byte) []byte {
	sliceCount := len(message.GetMutation().GetUpdate().GetCommitWrite().GetChange().GetSlices())
	hasEncodedSlices := false // See state.View.AddEncodedSlices.
	for _, grant := range message.GetReply().GetGrants() {
		sliceCount += len(grant.GetInode().GetSlices())
		hasEncodedSlices = hasEncodedSlices || len(grant.GetInode().ProtoReflect().GetUnknown()) > 0
	}
	if sliceCount < minCompressedSliceCount && !hasEncodedSlices {
		return payload
	}
	return state.Encode(&pb.Message{Compressed: getEncoder().EncodeAll(payload, nil)})
}

// decompressPayload is the inverse of compressPayload.
func decompressPayload(payload []byte) ([]byte, error) {
	if !hasField(payload, compressedField) {
		return payload, nil
	}
	message, err := decodeMessage(payload)
	if err != nil {
		return nil, err
	}
	if payload, err = getDecoder().DecodeAll(message.Compressed, nil); err != nil {
		return nil, fmt.Errorf("decompress message: %w", err)
	}
	return payload, nil
}
