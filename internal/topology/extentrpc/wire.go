package extentrpc

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// dataFieldNumber is the field "data" of both ExtentRequest and ExtentResponse.
	dataFieldNumber = 15
	// MaxReadBlockCount limits one read request, and so the memory of its handler.
	MaxReadBlockCount = 16
	// MaxBatchLength limits the claims of one request.
	MaxBatchLength = 4096
)

// Each lane is a connection with its own call window, so reads never queue behind puts or
// prefetches. Handlers call other nodes only on LaneRead, with requests that make no further call.
const (
	LaneRead transport.Lane = 16 + iota
	LaneWrite
	LaneBackground
	// LaneFirstStripe begins the lanes of large demand reads.
	LaneFirstStripe
)

// EncodeMessage returns the parts of message with the concatenation of data as its data field, without copying data.
func EncodeMessage(message interface{ MarshalVT() ([]byte, error) }, data ...[]byte) [][]byte {
	header, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("marshal %T: %w", message, err))
	}
	length := transport.NewPayload(data...).GetLength()
	if length == 0 {
		return [][]byte{header}
	}
	header = protowire.AppendTag(header, dataFieldNumber, protowire.BytesType)
	return append(append(make([][]byte, 0, 1+len(data)), protowire.AppendVarint(header, uint64(length))), data...)
}

// Response is a successful pb.ExtentResponse whose Data may lie in a pooled buffer.
type Response struct {
	*pb.ExtentResponse
	Buffer []byte
	// DataParts, in a response to be sent, replace Data by their concatenation.
	DataParts [][]byte
	// Release, if not nil, is called instead of recycling Buffer. ReleaseBuffer must then be called exactly once.
	Release func()
}

// ReleaseBuffer invalidates Data. Calling it is optional.
func (received Response) ReleaseBuffer() {
	if received.Release != nil {
		received.Release()
	} else {
		transport.PutBuffer(received.Buffer)
	}
}

// GetRun returns the blocks of a read that starts at block index first.
func (received Response) GetRun(first uint32) block.Run {
	return block.Run{First: first, Data: received.Data, Checksums: received.Checksums}
}

// DecodeResponse returns the response to request that is in buffer, or its error. Blocks are verified.
func DecodeResponse(request *pb.ExtentRequest, buffer []byte) (Response, error) {
	received := Response{ExtentResponse: &pb.ExtentResponse{}, Buffer: buffer}
	if err := received.UnmarshalVTUnsafe(buffer); err != nil {
		return Response{}, NewUnavailableError(fmt.Errorf("decode response: %w", err))
	}
	if err := decodeError(received.ExtentResponse); err != nil {
		return Response{}, err
	}
	if received.IsCompressed {
		return decompressBlocks(request.GetReadStored(), received)
	}
	var expectedCount int
	switch kind := request.Kind.(type) {
	case *pb.ExtentRequest_Read:
		if kind.Read.AcceptsRedirect && received.RedirectNode != 0 {
			return received, nil
		}
		received.RedirectNode = 0
		return received, received.GetRun(kind.Read.FirstBlock).Verify(kind.Read.Extent, GetBlocks(kind.Read))
	case *pb.ExtentRequest_ReadStored:
		return received, received.GetRun(kind.ReadStored.FirstBlock).Verify(kind.ReadStored.Extent, GetBlocks(kind.ReadStored))
	case *pb.ExtentRequest_ReadBatch:
		return received, verifyBatch(kind.ReadBatch, received)
	case *pb.ExtentRequest_Touch:
		expectedCount = len(kind.Touch.Claims)
	case *pb.ExtentRequest_Inspect:
		expectedCount = len(kind.Inspect.Claims)
	}
	if len(received.IsDurable) != expectedCount || len(received.Pages) != len(request.GetListLogs().GetCursors()) {
		return Response{}, NewUnavailableError(fmt.Errorf("the response to %T has %d results and %d pages", request.Kind, len(received.IsDurable), len(received.Pages)))
	}
	return received, nil
}

// NewRead returns the description of a read of blocks.
func NewRead(extent *pb.Extent, blocks block.Range, class pb.Class) *pb.ExtentRead {
	return &pb.ExtentRead{Extent: extent, FirstBlock: blocks.First, EndBlock: blocks.End, Class: class}
}

// NewReadStoredRequest returns a request that a node answers from its own disk.
func NewReadStoredRequest(read *pb.ExtentRead) *pb.ExtentRequest {
	return &pb.ExtentRequest{Kind: &pb.ExtentRequest_ReadStored{ReadStored: read}}
}

// GetBlocks returns the range of read.
func GetBlocks(read *pb.ExtentRead) block.Range {
	return block.Range{First: read.FirstBlock, End: read.EndBlock}
}

// GetReadLength returns the number of bytes of read.
func GetReadLength(read *pb.ExtentRead) int64 { return GetBlocks(read).GetLength(read.Extent.Length) }

// IsBackground reports whether no application waits for requests of class.
func IsBackground(class pb.Class) bool { return class > pb.Class_CLASS_DEMAND }

// ValidateExtent returns ErrInvalid unless the length of extent is permitted.
func ValidateExtent(extent *pb.Extent) error {
	if length := extent.GetLength(); length == 0 || length > fragment.MaxExtentLength {
		return fmt.Errorf("%w: length %d of extent %v is not in [1, %d]", ErrInvalid, length, block.GetID(extent), fragment.MaxExtentLength)
	}
	return nil
}

// ValidateByteRange returns ErrInvalid unless extent is valid and contains the range.
func ValidateByteRange(extent *pb.Extent, offset uint32, length int64) error {
	if int64(offset)+length > int64(extent.GetLength()) {
		return fmt.Errorf("%w: %d bytes at offset %d exceed length %d of extent %v", ErrInvalid, length, offset, extent.GetLength(), block.GetID(extent))
	}
	return ValidateExtent(extent)
}

// ValidateRead returns ErrInvalid unless read names 1 to maxBlockCount blocks of a valid extent, and a known class.
func ValidateRead(read *pb.ExtentRead, maxBlockCount uint32) error {
	if err := ValidateExtent(read.GetExtent()); err != nil {
		return err
	}
	blocks, blockCount := GetBlocks(read), block.GetCoveringRange(0, read.Extent.Length).End
	if blocks.First >= blocks.End || blocks.End > blockCount || blocks.GetCount() > maxBlockCount {
		return fmt.Errorf("%w: blocks [%d, %d) are not 1 to %d of the %d blocks of extent %v",
			ErrInvalid, blocks.First, blocks.End, maxBlockCount, blockCount, block.GetID(read.Extent))
	}
	if _, isKnown := pb.Class_name[int32(read.Class)]; !isKnown {
		return fmt.Errorf("%w: unknown class %d", ErrInvalid, read.Class)
	}
	if read.Excerpt != nil {
		return validateExcerpt(read)
	}
	return nil
}

// ValidateClaims applies ValidateExtent to each claim.
func ValidateClaims(claims []*pb.ExtentClaim) error {
	for _, claim := range claims {
		if err := ValidateExtent(claim.GetExtent()); err != nil {
			return err
		}
	}
	return nil
}
