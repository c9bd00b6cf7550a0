package extentrpc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestOnlyBlocksThatCompressAreSentCompressed(t *testing.T) {
	noise := make([]byte, 3*block.Size+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for name, data := range map[string][]byte{"noise": noise, "text": bytes.Repeat([]byte("def load_shot(root):\n"), 10_000), "one byte": {1}} {
		extent := &pb.Extent{Sequence: 1, Length: uint32(len(data))}
		run := block.NewRun(block.GetID(extent), data)
		request := NewReadStoredRequest(NewRead(extent, run.GetRange(), pb.Class_CLASS_DEMAND))
		sent := CompressBlocks(Response{ExtentResponse: &pb.ExtentResponse{Checksums: run.Checksums, Data: data}})
		if isShorter := len(sent.Data) < len(data)/10; sent.IsCompressed != (name == "text") || isShorter != sent.IsCompressed {
			t.Errorf("%s: %d of %d bytes were sent, with is_compressed=%t", name, len(sent.Data), len(data), sent.IsCompressed)
		}
		received, err := DecodeResponse(request, EncodeMessage(sent, nil)[0])
		if err != nil || !bytes.Equal(received.Data, data) {
			t.Errorf("%s: the response has other bytes, or the error %v", name, err)
		}
		sent.Data[len(sent.Data)/2] ^= 1
		if _, err := DecodeResponse(request, EncodeMessage(sent, nil)[0]); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: a damaged response gave the error %v, expected ErrCorrupt", name, err)
		}
	}
}
