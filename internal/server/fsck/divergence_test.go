package fsck

import (
	"context"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func TestRepairFailsForABusyShard(t *testing.T) {
	t.Parallel()
	handleCall := func(_ context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
		return &pb.AdminResponse{
			Map:    &pb.SiteMap{Shards: []*pb.ReplicaSet{{Voters: []uint32{1, 2}}}, MapGroup: &pb.ReplicaSet{}},
			Digest: &pb.FsckDigest{AppliedIndex: uint64(request.Node)},
		}, nil
	}
	var output strings.Builder
	client := admin.NewForwardingClient(handleCall, &cluster.Config{ShardCount: 1, Sites: []cluster.Site{{Number: 1, Name: "one"}}})
	if _, err := Repair(t.Context(), client, &pb.Credentials{}, &output); err == nil || !strings.Contains(output.String(), "cannot compare the replicas of shard 0 at one") {
		t.Errorf("the repair returns %v and prints %q, expected an error and the shard", err, output.String())
	}
}
