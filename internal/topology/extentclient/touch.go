package extentclient

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// maxConcurrentTouchCount bounds the batches of one TouchClaims call that are in progress.
const maxConcurrentTouchCount = 32

// TouchClaims touches the existing replicas and returns the claims for which they are no quorum.
func (client *Client) TouchClaims(ctx context.Context, claims []*pb.ExtentClaim) ([]*pb.ExtentClaim, error) {
	var mutex sync.Mutex
	isSettled := map[block.ID]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTouchCount)
	for groupNumber, groupClaims := range client.GroupClaims(claims) {
		for batch := range slices.Chunk(groupClaims, extentrpc.MaxBatchLength) {
			group.Go(func() error {
				request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_Touch{Touch: &pb.ExtentBatch{Claims: batch}}}
				call, err := client.callQuorum(ctx, batch[0].Extent, request, nil)
				if err != nil {
					return fmt.Errorf("stage extents of extent group %d: %w", groupNumber, err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				for index, claim := range batch {
					// After a concurrent split, the set may be that of only a part of batch.
					isInSet := extentrpc.IsInSameGroup(claim.Extent, batch[0].Extent, client.config.ShardCount, call.request.ReplicaSet)
					isSettled[block.GetID(claim.Extent)] = isInSet && extentrpc.IsWriteQuorum(call.request.ReplicaSet, func(node uint32) bool {
						return call.hasResponse(node) && call.responses[node].IsDurable[index]
					})
				}
				return nil
			})
		}
	}
	err := group.Wait()
	return slices.DeleteFunc(slices.Clone(claims), func(claim *pb.ExtentClaim) bool {
		id := block.GetID(claim.Extent)
		wasSettled := isSettled[id]
		// A repeated claim is copied once.
		isSettled[id] = true
		return wasSettled
	}), err
}
