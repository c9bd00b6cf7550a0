package extent

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// ReadExtent returns the bytes of extent from any site that has them.
func (service *Service) ReadExtent(ctx context.Context, extent *pb.Extent) ([]byte, error) {
	if err := extentrpc.ValidateExtent(extent); err != nil {
		return nil, err
	}
	run := newWholeRun(extent)
	return run.Data, service.client.ReadBlocks(ctx, extent, run.GetRange(), pb.Class_CLASS_DEMAND, run.CopyFrom)
}
