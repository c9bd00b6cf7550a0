package node

import (
	"context"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

func (environment *leaderEnvironment) CountUnderReplicated(claims []*pb.ExtentClaim, done func(byteCount uint64, err error)) {
	node, byteCount := environment.replica.node, uint64(0)
	environment.startExtentTask(func() error {
		ctx, cancel := context.WithTimeout(node.applicationContext, fragment.RefusalTimeout)
		defer cancel()
		var incomplete []*pb.ExtentClaim
		for index, counts := range node.inspectAtVoters(ctx, &pb.FsckInspect{Claims: claims}).ReplicaCounts {
			if counts.Missing+counts.Corrupt+counts.Unknown > 0 {
				byteCount, incomplete = byteCount+uint64(claims[index].Extent.Length), append(incomplete, claims[index])
			}
		}
		return node.checkVoterSpace(ctx, incomplete, byteCount)
	}, func(err error) { done(byteCount, err) })
}

// checkVoterSpace fails with ENOSPC if an extent voter cannot store what it lacks of claims, which have byteCount bytes.
func (node *Node) checkVoterSpace(ctx context.Context, claims []*pb.ExtentClaim, byteCount uint64) error {
	siteMap, claimsByVoter := node.watcher.GetMap(), map[uint32][]*pb.ExtentClaim{}
	for _, claim := range claims {
		for _, voter := range sitemap.FindExtentSet(siteMap, claim.Extent).Voters {
			claimsByVoter[voter] = append(claimsByVoter[voter], claim)
		}
	}
	capacities := sitemap.CountTrashAsAvailable(siteMap, node.getNodeCapacity)
	for voter, claims := range claimsByVoter {
		capacity := capacities[voter]
		if capacity == nil || capacity.AvailableBytes >= byteCount {
			continue
		}
		// A silent voter lacks nothing that is known.
		response, _ := node.routeAdminRequest(ctx, &pb.AdminRequest{Site: node.site, Node: voter, Kind: &pb.AdminRequest_InspectExtents{InspectExtents: &pb.FsckInspect{Claims: claims}}})
		var missingBytes uint64
		for index, counts := range response.GetReplicaCounts() {
			missingBytes += uint64(counts.Missing * claims[index].Extent.Length)
		}
		if missingBytes > capacity.AvailableBytes {
			return fmt.Errorf("%s has %d bytes available, and lacks at least %d of the copy: %w", node.formatNodeNames(voter), capacity.AvailableBytes, missingBytes, syscall.ENOSPC)
		}
	}
	return nil
}
