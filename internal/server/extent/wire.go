package extent

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/extent/block"
)

const (
	// dataFieldNumber is the field "data" of both ExtentRequest and ExtentResponse.
	dataFieldNumber = 15
	// maxReadBlockCount limits one read request, and so the memory of its handler.
	maxReadBlockCount = 16
	// maxBatchLength limits the claims of one request.
	maxBatchLength = 4096
)

// encodeMessage returns the parts of message with data as its data field, without copying data.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }, data []byte) [][]byte {
	header, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("marshal %T: %w", message, err))
	}
	if len(data) == 0 {
		return [][]byte{header}
	}
	header = protowire.AppendTag(header, dataFieldNumber, protowire.BytesType)
	return [][]byte{protowire.AppendVarint(header, uint64(len(data))), data}
}

// response is a successful pb.ExtentResponse whose Data may lie in a pooled buffer.
type response struct {
	*pb.ExtentResponse
	buffer []byte
}

// releaseBuffer invalidates Data. Calling it is optional.
func (received response) releaseBuffer() { transport.PutBuffer(received.buffer) }

func (received response) getRun(first uint32) block.Run {
	return block.Run{First: first, Data: received.Data, Checksums: received.Checksums}
}

// decodeResponse returns the response to request that is in buffer, or its error. Blocks are verified.
func decodeResponse(request *pb.ExtentRequest, buffer []byte) (response, error) {
	received := response{&pb.ExtentResponse{}, buffer}
	if err := received.UnmarshalVTUnsafe(buffer); err != nil {
		return response{}, newUnavailableError(fmt.Errorf("decode response: %w", err))
	}
	if err := decodeError(received.ExtentResponse); err != nil {
		return response{}, err
	}
	var expectedCount int
	switch kind := request.Kind.(type) {
	case *pb.ExtentRequest_Read:
		return received, received.getRun(kind.Read.FirstBlock).Verify(kind.Read.Extent, getBlocks(kind.Read))
	case *pb.ExtentRequest_ReadStored:
		return received, received.getRun(kind.ReadStored.FirstBlock).Verify(kind.ReadStored.Extent, getBlocks(kind.ReadStored))
	case *pb.ExtentRequest_Touch:
		expectedCount = len(kind.Touch.Claims)
	case *pb.ExtentRequest_Inspect:
		expectedCount = len(kind.Inspect.Claims)
	}
	if len(received.IsDurable) != expectedCount || len(received.Pages) != len(request.GetListLogs().GetCursors()) {
		return response{}, newUnavailableError(fmt.Errorf("the response to %T has %d results and %d pages", request.Kind, len(received.IsDurable), len(received.Pages)))
	}
	return received, nil
}

func newRead(extent *pb.Extent, blocks block.Range, class pb.Class) *pb.ExtentRead {
	return &pb.ExtentRead{Extent: extent, FirstBlock: blocks.First, EndBlock: blocks.End, Class: class}
}

func newReadStoredRequest(read *pb.ExtentRead) *pb.ExtentRequest {
	return &pb.ExtentRequest{Kind: &pb.ExtentRequest_ReadStored{ReadStored: read}}
}

func getBlocks(read *pb.ExtentRead) block.Range {
	return block.Range{First: read.FirstBlock, End: read.EndBlock}
}

func isBackground(class pb.Class) bool { return class > pb.Class_CLASS_DEMAND }

func validateExtent(extent *pb.Extent) error {
	if length := extent.GetLength(); length == 0 || length > fragment.MaxExtentLength {
		return fmt.Errorf("%w: length %d of extent %v is not in [1, %d]", ErrInvalid, length, block.GetID(extent), fragment.MaxExtentLength)
	}
	return nil
}

func validateByteRange(extent *pb.Extent, offset uint32, length int64) error {
	if int64(offset)+length > int64(extent.GetLength()) {
		return fmt.Errorf("%w: %d bytes at offset %d exceed length %d of extent %v", ErrInvalid, length, offset, extent.GetLength(), block.GetID(extent))
	}
	return validateExtent(extent)
}

func validateRead(read *pb.ExtentRead, maxBlockCount uint32) error {
	if err := validateExtent(read.GetExtent()); err != nil {
		return err
	}
	blocks, blockCount := getBlocks(read), block.GetCoveringRange(0, read.Extent.Length).End
	if blocks.First >= blocks.End || blocks.End > blockCount || blocks.GetCount() > maxBlockCount {
		return fmt.Errorf("%w: blocks [%d, %d) are not 1 to %d of the %d blocks of extent %v",
			ErrInvalid, blocks.First, blocks.End, maxBlockCount, blockCount, block.GetID(read.Extent))
	}
	if _, isKnown := pb.Class_name[int32(read.Class)]; !isKnown {
		return fmt.Errorf("%w: unknown class %d", ErrInvalid, read.Class)
	}
	return nil
}

func validateClaims(claims []*pb.ExtentClaim) error {
	for _, claim := range claims {
		if err := validateExtent(claim.GetExtent()); err != nil {
			return err
		}
	}
	return nil
}
