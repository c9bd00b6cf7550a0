package extentrpc

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// Images and most caches are compressed already. A fast codec finds that out from the sampleLength bytes in the middle of each block.
	sampleLength = 4 << 10
	// Blocks are sent compressed if that saves 1/minSavingDivisor of them.
	minSavingDivisor = 8
)

var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		// Only an invalid option fails. The blocks have their own checksums.
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(block.ExcerptSpan))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxReadBlockCount*block.Size))
		return decoder
	})
)

func isCompressible(data []byte) bool {
	scratch := transport.GetBuffer(minlz.MaxEncodedLen(sampleLength))
	defer transport.PutBuffer(scratch)
	for start := 0; start < len(data); start += block.Size {
		length := min(len(data)-start, block.Size)
		sample := data[start+max(length-sampleLength, 0)/2:][:min(length, sampleLength)]
		if encoded := minlz.TryEncode(scratch, sample, minlz.LevelFastest); encoded != nil && len(encoded) < len(sample)-len(sample)/minSavingDivisor {
			return true
		}
	}
	return false
}

// CompressBlocks returns the response to a read_stored with compressed data, if that is shorter. It then releases the buffer of plain.
func CompressBlocks(plain Response) Response {
	if !isCompressible(plain.Data) {
		return plain
	}
	buffer := transport.GetBuffer(len(plain.Data))
	data := getEncoder().EncodeAll(plain.Data, buffer[:0])
	if len(data) > len(plain.Data)-len(plain.Data)/minSavingDivisor {
		transport.PutBuffer(buffer)
		return plain
	}
	plain.ReleaseBuffer()
	return Response{ExtentResponse: &pb.ExtentResponse{Checksums: plain.Checksums, Data: data, IsCompressed: true}, Buffer: buffer}
}

// decompressBlocks is the inverse of CompressBlocks, and verifies the blocks. read is nil for a request of another kind.
func decompressBlocks(read *pb.ExtentRead, compressed Response) (Response, error) {
	if read == nil {
		return Response{}, NewUnavailableError(fmt.Errorf("%w: only the response to a read_stored may be compressed", ErrInvalid))
	}
	data, err := getDecoder().DecodeAll(compressed.Data, make([]byte, 0, GetBlocks(read).GetLength(read.Extent.Length)))
	if err != nil {
		return Response{}, fmt.Errorf("%w: decompress blocks of %v: %w", ErrCorrupt, block.GetID(read.Extent), err)
	}
	compressed.ReleaseBuffer()
	plain := Response{ExtentResponse: &pb.ExtentResponse{Checksums: compressed.Checksums, Data: data}}
	return plain, plain.GetRun(read.FirstBlock).Verify(read.Extent, GetBlocks(read))
}
