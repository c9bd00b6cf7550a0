package extentclient

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// failingSite answers pings and no read. Its nodes 1 to failedCount die at failureTime.
type failingSite struct {
	failedCount uint32
	failureTime time.Time
}

func (failingSite) GetReplicas(uint32) *pb.ExtentReplicaSet {
	return &pb.ExtentReplicaSet{Voters: []uint32{1, 2, 3}}
}
func (failingSite) RequestRefresh()        {}
func (failingSite) IsDegraded(uint32) bool { return false }

func (site failingSite) CallNode(ctx context.Context, node uint32, lane transport.Lane, _ ...[]byte) ([]byte, error) {
	var failed <-chan time.Time
	if node <= site.failedCount {
		failed = time.After(time.Until(site.failureTime))
	}
	if lane == transport.LaneControl && (failed == nil || time.Now().Before(site.failureTime)) {
		return nil, nil
	}
	select {
	case <-failed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestWaitingReadIsRefusedInTimeOnlyIfAllNodesFail(t *testing.T) {
	for failedCount, expected := range map[uint32]error{2: context.DeadlineExceeded, 3: extentrpc.ErrUnreachable} {
		synctest.Test(t, func(t *testing.T) {
			site := failingSite{failedCount, time.Now().Add(2800 * time.Millisecond)}
			client := NewClient(ClientConfig{Site: 1, ShardCount: 1, Shards: site, LAN: site})
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			err := client.ReadBlocks(ctx, &pb.Extent{Mount: 1, Sequence: 1, Length: 1, Site: 2}, block.Range{End: 1}, pb.Class_CLASS_DEMAND, func(block.Run) {})
			if !errors.Is(err, expected) {
				t.Errorf("with %d failed nodes the read returned %v, expected %v", failedCount, err, expected)
			}
		})
	}
}
