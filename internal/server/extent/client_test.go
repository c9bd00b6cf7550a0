package extent

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

func TestReadReturnsAnyRangeOfPut(t *testing.T) {
	t.Parallel()
	cluster, random := startCluster(t, 2, nil), rand.New(rand.NewPCG(1, 1))
	for _, length := range []int{1, block.Size - 1, block.Size, block.Size + 1, 3<<20 + 17, fragment.MaxExtentLength} {
		extent := cluster.sites[1].putExtent(length)
		for _, site := range cluster.sites {
			for range 8 {
				offset := random.IntN(length)
				requireError(t, site.readRange(extent, offset, random.IntN(min(length-offset, 2<<20)+1)), nil)
			}
			requireError(t, site.readExtents(extent), nil)
		}
	}
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	extent := site.putExtent(100)
	_, warmErr := site.client.Warm(t.Context(), extent.claim, 1<<32-1, 2, prefetch)
	for name, err := range map[string]error{
		"put without extent":    site.putData(t.Context(), &pb.ExtentClaim{}, nil),
		"put of other length":   site.putData(t.Context(), extent.claim, extent.data[1:]),
		"put of other content":  site.putData(t.Context(), extent.claim, make([]byte, 100)),
		"read past the end":     site.readAt(t.Context(), extent.claim, make([]byte, 2), 99, demand),
		"read of unknown class": site.readAt(t.Context(), extent.claim, make([]byte, 1), 0, 9),
		"warm past the end":     warmErr,
	} {
		if !errors.Is(err, extentrpc.ErrInvalid) {
			t.Errorf("%s: error is %v, expected extentrpc.ErrInvalid", name, err)
		}
	}
	requireError(t, site.putData(t.Context(), extent.claim, extent.data), nil)
	requireError(t, site.readExtents(extent), nil)
}

func TestOneFailedNodeCausesNoError(t *testing.T) {
	t.Parallel()
	for name, failNode := range map[string]func(*testNode){
		"stopped": (*testNode).stopService,
		"paused":  func(node *testNode) { node.isPaused.Store(true) },
		"wiped":   (*testNode).wipeDisk,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 2, nil)
			extents := cluster.sites[1].putExtents(12, 100_000)
			for _, site := range cluster.sites {
				failNode(site.nodes[2])
			}
			extents = append(extents, cluster.sites[1].putExtents(12, 100_000)...)
			for _, site := range cluster.sites {
				requireError(t, site.readExtents(extents...), nil)
			}
		})
	}
}

func TestPutNeedsMajority(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	site.nodes[2].stopService()
	site.nodes[3].stopService()
	extent, start := site.newExtent(100), time.Now()
	requireError(t, site.putData(t.Context(), extent.claim, extent.data), extentrpc.ErrUnreachable)
	if elapsed := time.Since(start); elapsed < fragment.RefusalTimeout-extentrpc.RetryInterval {
		t.Errorf("refused after %v, before RefusalTimeout", elapsed)
	}
	site.nodes[3].startService()
	requireError(t, site.putData(t.Context(), extent.claim, extent.data), nil)
	requireEqual(t, "replica count", site.countReplicas(extent), 2)
}

func TestAbsenceNeedsMajorityOfCaughtUpVoters(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	site.nodes[3].stopService()
	extent := site.putExtent(100)
	requireError(t, site.readExtents(site.newExtent(100)), extentrpc.ErrNotFound)

	site.nodes[3].startService()
	site.nodes[2].wipeDisk()
	site.nodes[1].stopService()
	requireError(t, site.readExtents(extent), extentrpc.ErrUnreachable)
	site.nodes[1].startService()
	requireError(t, site.readExtents(extent), nil)
}

func TestPutWithStaleMapReachesCurrentVoters(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	stale := site.shards.set.Load()
	site.setReplicas(&pb.ExtentReplicaSet{Version: 2, Voters: []uint32{2, 3, 4}})
	site.shards.set.Store(stale)
	site.nodes[1].shards.set.Store(stale)
	site.nodes[3].stopService()
	extent := site.newExtent(100)
	requireError(t, site.putData(t.Context(), extent.claim, extent.data), nil)
	requireEqual(t, "replicas on nodes 2 and 4", site.nodes[2].hasReplicas(extent) && site.nodes[4].hasReplicas(extent), true)
}

func TestPutIsRefusedIfMapChangesDuringWrite(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	err := site.getService(1).runForReplicaSet([]*pb.ExtentClaim{site.newExtent(1).claim}, site.shards.set.Load(), func() error {
		site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
		return nil
	})
	if _, isStale := errors.AsType[*extentrpc.StaleMapError](err); !isStale {
		t.Fatalf("error is %v, expected a extentrpc.StaleMapError", err)
	}
}

func TestFullStoreEvictsCacheAndLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, func(config *ServiceConfig) { config.CapacityBytes, config.CacheBytes = 4<<20, 3<<20 })
	site, remote := cluster.sites[2], cluster.sites[1].putExtents(6, 512<<10)
	requireError(t, site.readExtents(remote...), nil)
	var local []testExtent
	for range 7 {
		local = append(local, site.putExtent(512<<10))
	}
	refused := site.newExtent(1 << 20)
	requireError(t, site.putData(t.Context(), refused.claim, refused.data), extentrpc.ErrNoSpace)
	waitUntil(t, "HasFreeSpace is false", func() bool { return !site.getService(1).HasFreeSpace() })
	requireError(t, site.readExtents(append(local, remote...)...), nil)

	site.setVerdict(verdictFree)
	site.getService(1).SuggestAudit(2, getClaims(local))
	for node := uint32(1); node <= 3; node++ {
		waitUntil(t, "the replicas are freed", func() bool { return site.nodes[node].getStatus().ReplicaCount == 0 })
	}
	waitUntil(t, "HasFreeSpace is true", site.getService(1).HasFreeSpace)
	requireError(t, site.putData(t.Context(), refused.claim, refused.data), nil)
}

func TestReserveIsLeftFree(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) { config.ReserveBytes = 1 << 60 }).sites[1]
	extent := site.newExtent(1)
	requireError(t, site.putData(t.Context(), extent.claim, extent.data), extentrpc.ErrNoSpace)
	requireEqual(t, "HasFreeSpace", site.getService(1).HasFreeSpace(), false)
}

func TestCancellationEndsPut(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, nil).sites[1]
	site.nodes[1].isPaused.Store(true)
	site.nodes[2].isPaused.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	extent := site.newExtent(100)
	requireError(t, site.putData(ctx, extent.claim, extent.data), context.DeadlineExceeded)
}
