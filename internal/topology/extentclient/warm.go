package extentclient

import (
	"context"
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// Warm copies a range into the site cache and returns the number of bytes that crossed the WAN
// because of this call. It does nothing for an extent of the client's own site, and skips the blocks
// for which the cache has no space in class.
func (client *Client) Warm(ctx context.Context, claim *pb.ExtentClaim, offset, length uint32, class pb.Class) (wanBytes int64, err error) {
	reply, err := client.warmRange(ctx, &pb.ExtentRead{Extent: claim.GetExtent(), Class: class}, offset, length)
	return reply.GetWanBytes(), err
}

// WarmInBulk is Warm in CLASS_PREFETCH, except that the transfer yields the link to that class.
func (client *Client) WarmInBulk(ctx context.Context, extent *pb.Extent, offset, length uint32) (wanBytes int64, err error) {
	reply, err := client.warmRange(ctx, &pb.ExtentRead{Extent: extent, Class: pb.Class_CLASS_SPECULATIVE, IsLikely: true}, offset, length)
	return reply.GetWanBytes(), err
}

// warmRange sets the blocks of warm, and calls sendWarm.
func (client *Client) warmRange(ctx context.Context, warm *pb.ExtentRead, offset, length uint32) (*pb.ExtentResponse, error) {
	if err := extentrpc.ValidateByteRange(warm.Extent, offset, int64(length)); err != nil || length == 0 {
		return nil, err
	}
	blocks := block.GetCoveringRange(offset, length)
	warm.FirstBlock, warm.EndBlock = blocks.First, blocks.End
	return client.sendWarm(ctx, warm)
}

// sendWarm returns no response if it fails or the blocks need no cache.
func (client *Client) sendWarm(ctx context.Context, warm *pb.ExtentRead) (*pb.ExtentResponse, error) {
	if warm.Extent.Site == client.config.Site {
		return nil, nil
	}
	received, err := client.callCacheNode(ctx, client.newCacheCall(&pb.ExtentRequest{Kind: &pb.ExtentRequest_Warm{Warm: warm}}, warm))
	if err != nil {
		return nil, fmt.Errorf("warm extent %v of site %d: %w", block.GetID(extentrpc.GetStoredExtent(warm)), warm.Extent.Site, err)
	}
	return received.ExtentResponse, nil
}
