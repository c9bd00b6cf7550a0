package extentrpc

import (
	"fmt"
	"iter"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The limits of one read_batch.
const (
	MaxBatchReadCount = 256
	MaxBatchBytes     = 2 * MaxReadBlockCount * block.Size
)

// ValidateReadBatch returns the bytes of batch, or ErrInvalid unless its reads are valid, without a hedge, and within the limits.
func ValidateReadBatch(batch *pb.ExtentReadBatch) (byteCount int64, err error) {
	for _, read := range batch.GetReads() {
		if err := ValidateRead(read, MaxReadBlockCount); err != nil {
			return 0, err
		}
		if read.IsHedge {
			return 0, fmt.Errorf("%w: a read of extent %v in a batch has is_hedge", ErrInvalid, block.GetID(read.Extent))
		}
		byteCount += GetReadLength(read)
	}
	if count := len(batch.GetReads()); count == 0 || count > MaxBatchReadCount || byteCount > MaxBatchBytes {
		return 0, fmt.Errorf("%w: a batch has %d reads of %d bytes, expected 1 to %d of at most %d", ErrInvalid, count, byteCount, MaxBatchReadCount, MaxBatchBytes)
	}
	return byteCount, nil
}

// IterateBatchRuns yields the index and the blocks of each read of batch that is done. A run is short if the response lacks bytes or checksums.
func (received Response) IterateBatchRuns(batch *pb.ExtentReadBatch) iter.Seq2[int, block.Run] {
	return func(yield func(int, block.Run) bool) {
		data, checksums := received.Data, received.Checksums
		for index, read := range batch.Reads {
			if received.ReadStates[index] != pb.ExtentReadState_EXTENT_READ_STATE_DONE {
				continue
			}
			length, count := min(int(GetReadLength(read)), len(data)), min(int(GetBlocks(read).GetCount()), len(checksums))
			if !yield(index, block.Run{First: read.FirstBlock, Data: data[:length], Checksums: checksums[:count]}) {
				return
			}
			data, checksums = data[length:], checksums[count:]
		}
	}
}

func verifyBatch(batch *pb.ExtentReadBatch, received Response) error {
	if count := len(batch.GetReads()); count == 0 || len(received.ReadStates) != count || len(received.ReadWanBytes) != count {
		return NewUnavailableError(fmt.Errorf("the response to %d reads has %d states and %d counts of WAN bytes", count, len(received.ReadStates), len(received.ReadWanBytes)))
	}
	for index, run := range received.IterateBatchRuns(batch) {
		if err := run.Verify(batch.Reads[index].Extent, GetBlocks(batch.Reads[index])); err != nil {
			return err
		}
	}
	return nil
}
