package extentrpc

import (
	"bytes"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// FuzzDecodeResponse checks that an accepted response to a read has the requested length.
func FuzzDecodeResponse(f *testing.F) {
	const extentLength = 5
	f.Add(bytes.Join(EncodeMessage(&pb.ExtentResponse{Checksums: []uint32{1}}, []byte("bytes")), nil))
	f.Add(bytes.Join(EncodeMessage(EncodeError(ErrNoSpace), nil), nil))
	read := NewReadStoredRequest(NewRead(&pb.Extent{Length: extentLength}, block.Range{End: 1}, pb.Class_CLASS_DEMAND))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if response, err := DecodeResponse(read, encoded); err == nil && len(response.Data) != extentLength {
			t.Fatalf("the response has %d bytes, expected %d", len(response.Data), extentLength)
		}
	})
}
