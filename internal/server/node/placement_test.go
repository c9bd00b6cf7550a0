package node_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

var placementSeed = flag.Uint64("placement-seed", 1, "the seed of the faults in TestPlacementChangesKeepAllCopies and TestDisksNodesAndRacksFailUnderLoad")

// placementTest is a site whose first extents are watched on all nodes while it changes.
type placementTest struct {
	*testcluster.Cluster
	t      *testing.T
	mount  *testMount
	files  []uint64
	claims []*pb.ExtentClaim
	// racks has the nodes of each rack.
	racks [][]uint32
	// readCount counts the successful reads of the absence check.
	readCount atomic.Int64
}

// watchClaims runs check repeatedly until the returned function is called.
func (test *placementTest) watchClaims(check func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(test.t.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for clock.SleepFor(ctx, 50*time.Millisecond) == nil {
			if err := check(ctx); err != nil && ctx.Err() == nil {
				test.t.Error(err)
				return
			}
		}
	})
	test.t.Cleanup(watcher.Wait)
	return func() { cancel(); watcher.Wait() }
}

// checkCopies requires three durable copies of each claim on the nodes 1 to nodeCount, which must run. It asks each twice, because a
// replica may move from a node that the first pass has yet to ask to one that it has asked.
func (test *placementTest) checkCopies(ctx context.Context, nodeCount uint32) error {
	holders := make([]map[uint32]bool, len(test.claims))
	for index := range holders {
		holders[index] = map[uint32]bool{}
	}
	for step := range 2 * nodeCount {
		node := step%nodeCount + 1
		response, err := test.Admin.Call(ctx, &pb.AdminRequest{Site: 1, Node: node, Kind: &pb.AdminRequest_InspectExtents{InspectExtents: &pb.FsckInspect{Claims: test.claims}}})
		if err != nil {
			return fmt.Errorf("inspect node %d: %w", node, err)
		}
		for index, counts := range response.ReplicaCounts {
			if counts.Durable > 0 {
				holders[index][node] = true
			}
		}
	}
	if index := slices.IndexFunc(holders, func(nodes map[uint32]bool) bool { return len(nodes) < sitemap.ReplicaCount }); index >= 0 {
		return fmt.Errorf("extent %v is durable only on %v", block.GetID(test.claims[index].Extent), holders[index])
	}
	return nil
}

// newAbsenceCheck returns a check that none of the nodes 1 to nodeCount proves a claim absent.
func (test *placementTest) newAbsenceCheck(nodeCount uint32) func(context.Context) error {
	// Only a node may send read_stored.
	pool, config := test.NewEndpoint(pki.Identity{Role: pki.RoleNode, Site: 1, Node: nodeCount + 1, Name: "watcher"}).NewPool(nil), test.GetConfig(0)
	return func(ctx context.Context) error {
		for node := uint32(1); node <= nodeCount; node++ {
			claim := test.claims[rand.IntN(len(test.claims))]
			request := extentrpc.NewReadStoredRequest(extentrpc.NewRead(claim.Extent, block.Range{End: 1}, pb.Class_CLASS_DEMAND))
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			encoded, err := pool.GetPeer(node, config.GetDialAddress(1, node), extentrpc.LaneRead).Call(ctx, transport.ServiceExtent, extentrpc.EncodeMessage(request, nil)...)
			if err == nil {
				_, err = extentrpc.DecodeResponse(request, encoded)
			}
			cancel()
			if err == nil {
				test.readCount.Add(1)
			} else if errors.Is(err, extentrpc.ErrNotFound) {
				return fmt.Errorf("node %d proves the saved extent %v absent", node, block.GetID(claim.Extent))
			}
		}
		return nil
	}
}

func (test *placementTest) waitUntilSettled() (status admin.SiteStatus) {
	test.t.Helper()
	var previousVersion uint64
	test.WaitUntil("no replica is missing, moving or in the rack of another", func() bool {
		time.Sleep(300 * time.Millisecond) // The planner has then seen the previous map.
		status = test.Admin.GetSiteStatus(test.t.Context(), 1)
		isStable := status.IsReachable && status.Map.Version == previousVersion
		previousVersion = status.Map.GetVersion()
		return isStable && !status.IsMapUnderReplicated && len(status.UnderReplicatedShards)+len(status.RackViolations)+status.RebalancingShardCount == 0
	})
	return status
}

// failNodes stops nodes, and starts each again with its disk, an empty one, or its copy in backupDirectory.
func (test *placementTest) failNodes(random *rand.Rand, nodes []uint32, backupDirectory string, isReplaced bool) {
	for _, node := range nodes {
		test.StopNode(node)
	}
	test.mount.verifyFiles(test.t, test.files)
	if isReplaced {
		test.WaitUntil("a stopped node has lost replicas", func() bool {
			status := test.Admin.GetSiteStatus(test.t.Context(), 1)
			return status.GetNode(nodes[0]).Membership == "dead" && status.GetNode(nodes[0]).ReplicaCount == 0
		})
	}
	for _, node := range nodes {
		directory, backup := test.GetDataDirectory(node), filepath.Join(backupDirectory, fmt.Sprint(node))
		requireNoError(test.t, replaceDisk([]string{"current", "empty", "old"}[random.IntN(3)], directory, backup))
		test.StartNode(node)
	}
}

// TestPlacementChangesKeepAllCopies grows a site of five nodes without racks, which splits its extent groups, and labels it. Then nodes and racks fail.
// No save or read may fail, no change of placement may leave fewer than three copies, and no node may ever prove a saved extent absent.
func TestPlacementChangesKeepAllCopies(t *testing.T) {
	t.Parallel()
	const initialNodeCount, nodeCount = 5, 7
	test := &placementTest{t: t, racks: [][]uint32{{1, 2}, {3, 4}, {5, 6}, {7}}}
	test.Cluster = testcluster.Start(t, testcluster.Options{NodesPerSite: initialNodeCount, Configure: func(config *cluster.Config) {
		config.ReplacementTimeout.Duration = 3 * time.Second
	}})
	test.mount = newTestMount(test.Cluster, 1)
	// The copies are from before the saves, the split and the labels.
	backupDirectory := t.TempDir()
	for node := uint32(1); node <= nodeCount; node++ {
		backup := filepath.Join(backupDirectory, fmt.Sprint(node))
		if node > initialNodeCount {
			requireNoError(t, os.Mkdir(backup, 0o700))
			continue
		}
		test.StopNodeGracefully(node)
		requireNoError(t, os.CopyFS(backup, os.DirFS(test.GetDataDirectory(node))))
		test.StartNode(node)
		test.WaitUntilHealthy()
	}
	test.saveWatchedFiles(100)
	for range nodeCount - initialNodeCount {
		added := test.DeclareNode(1, true)
		requireNoError(t, test.Admin.AddNode(t.Context(), test.GetConfig(0).GetSite(1), added))
		test.StartNode(added.Number)
	}
	stopLoad := newTestMount(test.Cluster, 1).startLoad(t)
	stopAbsenceCheck := test.watchClaims(test.newAbsenceCheck(nodeCount))
	test.WaitUntil("all nodes answer", func() bool { return test.checkCopies(t.Context(), nodeCount) == nil })
	stopCopyCheck := test.watchClaims(func(ctx context.Context) error { return test.checkCopies(ctx, nodeCount) })
	for index, nodes := range test.racks {
		for _, node := range nodes {
			requireNoError(t, test.Admin.LabelNode(t.Context(), 1, node, fmt.Sprint("rack-", index)))
		}
	}
	if status := test.waitUntilSettled(); status.ExtentGroupCount != 64 {
		t.Errorf("the site has %d extent groups, expected 64", status.ExtentGroupCount)
	}
	test.WaitUntil("the former voters have dropped their replicas", func() bool {
		durableCount := 0
		for node := uint32(1); node <= nodeCount; node++ {
			response, _ := test.Admin.Call(t.Context(), &pb.AdminRequest{Site: 1, Node: node, Kind: &pb.AdminRequest_InspectExtents{InspectExtents: &pb.FsckInspect{Claims: test.claims}}})
			for _, counts := range response.GetReplicaCounts() {
				durableCount += int(counts.Durable)
			}
		}
		return durableCount == sitemap.ReplicaCount*len(test.claims)
	})
	stopCopyCheck()

	random := rand.New(rand.NewPCG(*placementSeed, 0))
	for round := range 3 {
		nodes := test.racks[random.IntN(len(test.racks)-1)]
		if round == 1 {
			nodes = []uint32{1 + random.Uint32N(nodeCount)}
		}
		test.failNodes(random, nodes, backupDirectory, round > 0)
		test.waitUntilSettled()
	}
	if stopAbsenceCheck(); test.readCount.Load() == 0 {
		t.Error("no node has answered the absence check")
	}
	files := append(stopLoad(), test.files...)
	test.mount.verifyFiles(t, files)
	waitUntilFullyReplicated(t, test.Cluster, len(files))
}
