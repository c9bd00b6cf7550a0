package extentclient

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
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

// congestedSite is a failingSite that counts the reads, and with hasBacklog reports that their responses are ready.
type congestedSite struct {
	failingSite
	hasBacklog bool
	readCount  *atomic.Int32
}

func (site congestedSite) CallNode(ctx context.Context, node uint32, lane transport.Lane, request ...[]byte) ([]byte, error) {
	if lane != transport.LaneControl {
		site.readCount.Add(1)
		transport.GetBacklogFlag(ctx).Store(site.hasBacklog)
	} else if time.Now().After(site.failureTime) {
		<-ctx.Done() // The nodes are paused.
		return nil, ctx.Err()
	}
	return site.failingSite.CallNode(ctx, node, lane, request...)
}

// A single read has seen no backlog at the other nodes. Many reads wait at all three.
func TestReadInABacklogAsksNoOtherNodeThatHasOne(t *testing.T) {
	const pauseDelay = 10 * time.Second
	for _, test := range []struct {
		hasBacklog               bool
		readCount, expectedCount int32
	}{{true, 30, 30}, {true, 1, 3}, {false, 30, 90}, {false, 1, 3}} {
		synctest.Test(t, func(t *testing.T) {
			site := congestedSite{failingSite{0, time.Now().Add(pauseDelay)}, test.hasBacklog, new(atomic.Int32)}
			client := NewClient(ClientConfig{Site: 1, ShardCount: 1, Shards: site, LAN: site})
			ctx, cancel := context.WithCancel(t.Context())
			for index := range uint64(test.readCount) {
				go func() { // No node answers, so it ends with ctx.
					_ = client.ReadBlocks(ctx, &pb.Extent{Mount: 1, Sequence: index + 1, Length: 1, Site: 1}, block.Range{End: 1}, pb.Class_CLASS_DEMAND, func(block.Run) {})
				}()
			}
			time.Sleep(pauseDelay)
			runningCount := site.readCount.Load()
			time.Sleep(replicaPingTimeout + 3*probeInterval)
			if pausedCount := site.readCount.Load(); runningCount != test.expectedCount || pausedCount < 2*test.readCount {
				t.Errorf("%+v: the reads have sent %d requests, and %d after the nodes' pause, when each must have sent 2", test, runningCount, pausedCount)
			}
			cancel()
			time.Sleep(pauseDelay) // The pings end.
		})
	}
}
