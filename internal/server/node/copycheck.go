package node

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (environment *leaderEnvironment) CountUnderReplicated(claims []*pb.ExtentClaim, done func(byteCount uint64, err error)) {
	node, byteCount := environment.replica.node, uint64(0)
	environment.startExtentTask(func() error {
		ctx, cancel := context.WithTimeout(node.applicationContext, fragment.RefusalTimeout)
		defer cancel()
		for index, counts := range node.inspectAtVoters(ctx, &pb.FsckInspect{Claims: claims}).ReplicaCounts {
			if counts.Missing+counts.Corrupt+counts.Unknown > 0 {
				byteCount += uint64(claims[index].Extent.Length)
			}
		}
		return nil
	}, func(err error) { done(byteCount, err) })
}
