package extent

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// maxConcurrentCopyReads bounds the reads of one CopySlices call.
const maxConcurrentCopyReads = 8

// CopySlices makes the concatenated bytes of sources durable at this site as the extent of claim. It
// fails with ErrNoSpace if that would leave the replicas less than headroomPercent of their capacity.
func (service *Service) CopySlices(ctx context.Context, sources []*pb.Slice, claim *pb.ExtentClaim, headroomPercent uint32) error {
	if err := extentrpc.ValidateExtent(claim.GetExtent()); err != nil {
		return err
	}
	var length int64
	for _, source := range sources {
		length += int64(source.Length)
	}
	if length != int64(claim.Extent.Length) {
		return fmt.Errorf("%w: extent %v has length %d, but sources have %d bytes", extentrpc.ErrInvalid, block.GetID(claim.Extent), claim.Extent.Length, length)
	}
	return service.runUnlessClosed(ctx, func(ctx context.Context) error {
		return visitClaimsWithBudget(ctx, service.moveBytes.Weighted, []*pb.ExtentClaim{claim}, func(ctx context.Context, claim *pb.ExtentClaim) error {
			data := make([]byte, length)
			if err := service.readSlices(ctx, sources, data); err != nil {
				return err
			}
			put := &pb.ExtentPut{Claim: claim, Class: pb.Class_CLASS_MIGRATION, HeadroomPercent: headroomPercent}
			_, err := service.client.PutRun(ctx, put, block.NewRun(block.GetID(claim.Extent), data))
			return err
		})
	})
}

// StoreExtent makes data, which the caller must never modify, durable at this site as the extent of claim.
func (service *Service) StoreExtent(ctx context.Context, claim *pb.ExtentClaim, data []byte) error {
	return service.runUnlessClosed(ctx, func(ctx context.Context) error {
		_, err := service.client.Put(ctx, claim, data)
		return err
	})
}

// readSlices fills output with the concatenated bytes of sources.
func (service *Service) readSlices(ctx context.Context, sources []*pb.Slice, output []byte) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCopyReads)
	for _, source := range sources {
		target := output[:source.Length]
		output = output[source.Length:]
		group.Go(func() error {
			return service.client.ReadRange(ctx, source.Extent, source.ExtentOffset, len(target), pb.Class_CLASS_MIGRATION,
				func(position int, data []byte) { copy(target[position:], data) })
		})
	}
	return group.Wait()
}
