package extentrpc

import (
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// GetStoredExtent returns the extent whose replicas can answer read.
func GetStoredExtent(read *pb.ExtentRead) *pb.Extent {
	if read.Excerpt != nil {
		return read.Excerpt.Source
	}
	return read.Extent
}

// validateExcerpt returns ErrInvalid unless the excerpt of read has ranges in one block.ExcerptSpan of its source, and read.Extent is derived from it.
func validateExcerpt(read *pb.ExtentRead) error {
	source, bounds := read.Excerpt.Source, read.Excerpt.Bounds
	if err := ValidateExtent(source); err != nil {
		return err
	}
	isValid := len(bounds) > 0 && len(bounds)%2 == 0
	for index := 1; index < len(bounds); index++ {
		isValid = isValid && bounds[index-1] < bounds[index]
	}
	if last := len(bounds) - 1; !isValid || bounds[last] > source.Length || bounds[0]/block.ExcerptSpan != (bounds[last]-1)/block.ExcerptSpan {
		return fmt.Errorf("%w: the %d bounds of an excerpt are not ascending pairs in one MiB of extent %v", ErrInvalid, len(bounds), block.GetID(source))
	}
	if !block.IsSameCopy(block.DeriveExtent(read.Excerpt), read.Extent) {
		return fmt.Errorf("%w: extent %v is not derived from its excerpt of %v", ErrInvalid, block.GetID(read.Extent), block.GetID(source))
	}
	return nil
}
