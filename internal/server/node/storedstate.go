package node

import (
	"context"
	"errors"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent"
	"github.com/guhl-pictures/roamfs/internal/server/fsck"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// readShard reads a snapshot off the shard's goroutine, so an audit delays no request.
func (node *Node) readShard(read *pb.FsckRead) *pb.AdminResponse {
	replica := node.router.getLeadingReplica(read.GetShard())
	if replica == nil || !replica.group.HasLeaderLease() {
		return &pb.AdminResponse{IsNotLeader: true}
	}
	response := &pb.AdminResponse{}
	node.host.ViewState(replica.number, func(rows kv.Reader) { response.Page = fsck.ReadPage(rows, read) })
	return response
}

func (node *Node) readManifestExtent(ctx context.Context, manifestExtent *pb.Extent) (*pb.AdminResponse, error) {
	data, err := node.extents.ReadExtent(ctx, manifestExtent)
	if errors.Is(err, extentrpc.ErrNotFound) || errors.Is(err, extentrpc.ErrCorrupt) || errors.Is(err, extentrpc.ErrInvalid) {
		data, err = nil, nil
	}
	return &pb.AdminResponse{Page: &pb.FsckPage{Data: data}}, err
}

func (node *Node) digestShard(shard uint32) (*pb.AdminResponse, error) {
	if err := node.router.checkShard(shard); err != nil {
		return nil, err
	}
	digest := &pb.FsckDigest{}
	if replica := node.replicas[shard].Load(); replica != nil {
		before := replica.group.GetStatus()
		node.host.ViewState(shard, func(rows kv.Reader) {
			if after := replica.group.GetStatus(); after.HasReplica && after.CommitIndex == before.AppliedIndex {
				digest = &pb.FsckDigest{AppliedIndex: before.AppliedIndex, Hash: fsck.HashRows(rows)}
			}
		})
	}
	return &pb.AdminResponse{Digest: digest}, nil
}

func (node *Node) inspectLocally(ctx context.Context, inspect *pb.FsckInspect) (*pb.AdminResponse, error) {
	states, err := node.extents.InspectReplicas(ctx, inspect.GetClaims(), inspect.GetVerify())
	response := &pb.AdminResponse{}
	for _, replicaState := range states {
		counts := &pb.FsckReplicaCounts{}
		switch replicaState {
		case extent.ReplicaDurable:
			counts.Durable = 1
		case extent.ReplicaMissing:
			counts.Missing = 1
		case extent.ReplicaCorrupt:
			counts.Corrupt = 1
		case extent.ReplicaOffline:
			counts.Unknown = 1
		}
		response.ReplicaCounts = append(response.ReplicaCounts, counts)
	}
	return response, err
}

// inspectAtVoters sums, for each claim, the answers of the voters of the extent's shard.
func (node *Node) inspectAtVoters(ctx context.Context, inspect *pb.FsckInspect) *pb.AdminResponse {
	siteMap, response := node.watcher.GetMap(), &pb.AdminResponse{}
	requests, totals := map[uint32]*pb.FsckInspect{}, map[uint32][]*pb.FsckReplicaCounts{}
	var uncopiedTotals []*pb.FsckReplicaCounts
	for _, claim := range inspect.GetClaims() {
		total := &pb.FsckReplicaCounts{}
		response.ReplicaCounts = append(response.ReplicaCounts, total)
		set := sitemap.FindExtentSet(siteMap, claim.Extent)
		if len(set.UncopiedVoters) > 0 {
			uncopiedTotals = append(uncopiedTotals, total)
		}
		for _, voter := range set.Voters {
			if requests[voter] == nil {
				requests[voter] = &pb.FsckInspect{Verify: inspect.Verify}
			}
			requests[voter].Claims = append(requests[voter].Claims, claim)
			totals[voter] = append(totals[voter], total)
		}
	}
	var group sync.WaitGroup
	var mutex sync.Mutex
	for voter, request := range requests {
		group.Go(func() {
			answer, _ := node.routeAdminRequest(ctx, &pb.AdminRequest{
				Site: node.site, Node: voter, Kind: &pb.AdminRequest_InspectExtents{InspectExtents: request},
			})
			mutex.Lock()
			defer mutex.Unlock()
			for index, total := range totals[voter] {
				if index >= len(answer.GetReplicaCounts()) {
					total.Unknown++
					continue
				}
				total.Durable += answer.ReplicaCounts[index].Durable
				total.Missing += answer.ReplicaCounts[index].Missing
				total.Corrupt += answer.ReplicaCounts[index].Corrupt
				total.Unknown += answer.ReplicaCounts[index].Unknown
			}
		})
	}
	group.Wait()
	for _, total := range uncopiedTotals {
		if total.Durable == 0 {
			total.Unknown++ // An uncopied voter may have it.
		}
	}
	return response
}
