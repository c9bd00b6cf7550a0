package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// copyTest is a site with one shard and nodes 1 to 3, on which a node can be kept from copying extents.
type copyTest struct {
	*testcluster.Cluster
	t     *testing.T
	mount *testMount
	files []uint64
	// blockedNode, if not 0, has no space for extents after its next start.
	blockedNode uint32
}

func startCopyTest(t *testing.T) *copyTest {
	test := &copyTest{t: t}
	test.Cluster = testcluster.Start(t, testcluster.Options{ShardCount: 1, ConfigureNode: func(_ uint32, config *node.Config) {
		if config.Credentials.GetIdentity().Node == test.blockedNode {
			config.CapacityBytes = 1
		}
	}})
	test.mount = newTestMount(test.Cluster, 1)
	test.files = test.mount.saveFiles(t, 10)
	waitUntilFullyReplicated(t, test.Cluster, len(test.files))
	return test
}

// waitUntilOnlyExtentsAreCopied returns the first status in which all voters are healthy, with voter among them, during a copy.
func (test *copyTest) waitUntilOnlyExtentsAreCopied(voter uint32) (status admin.SiteStatus) {
	test.t.Helper()
	test.WaitUntil(fmt.Sprintf("node %d votes while extents are copied", voter), func() bool {
		status = test.Admin.GetSiteStatus(test.t.Context(), 1)
		return status.IsReachable && slices.Contains(status.Map.Shards[0].Voters, voter) &&
			len(status.ShardsLackingVoters) == 0 && len(status.ShardsCopyingExtents) == 1
	})
	return status
}

// verifyMetadataAndFiles commits a change, which needs a majority of the shard's voters, and reads all files.
func (test *copyTest) verifyMetadataAndFiles() {
	test.t.Helper()
	update := &pb.Operation{Fragment: fragment.RootID, Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Mode: new(uint32(0o777))}}}
	if _, err := test.mount.sendMutation(&pb.Mutation{Kind: &pb.Mutation_Update{Update: update}}); err != nil {
		test.t.Fatal(err)
	}
	test.mount.verifyFiles(test.t, test.files)
}

func (test *copyTest) restartNode(number, blockedNode uint32) {
	test.StopNode(number)
	test.blockedNode = blockedNode
	test.StartNode(number)
}

func (test *copyTest) wipeNode(number uint32) {
	test.StopNode(number)
	if err := os.RemoveAll(test.GetDataDirectory(number)); err != nil {
		test.t.Fatal(err)
	}
}

func TestWipedNodeVotesBeforeItHasExtentsAndASecondDiskIsLost(t *testing.T) {
	t.Parallel()
	test := startCopyTest(t)
	test.wipeNode(1)
	test.blockedNode = 1
	test.StartNode(1)
	test.waitUntilOnlyExtentsAreCopied(1)
	// After a restart its Raft replica is a voter, which must not count as proof of the extents.
	test.restartNode(1, 1)
	if status := test.waitUntilOnlyExtentsAreCopied(1); len(status.UnderReplicatedShards) != 1 || status.GetNode(1).ExtentBytes != 0 {
		t.Fatalf("status is %+v, expected an under-replicated shard and no extent on node 1", status)
	}

	test.wipeNode(2)
	test.verifyMetadataAndFiles()
	test.StartNode(2)
	test.waitUntilOnlyExtentsAreCopied(2)
	test.restartNode(1, 0)
	test.WaitUntilHealthy()
	test.StopNode(3)
	test.verifyMetadataAndFiles()
}

func TestOutdatedDiskVotesButDoesNotCountAsACopy(t *testing.T) {
	t.Parallel()
	test := startCopyTest(t)
	directory, backup := test.GetDataDirectory(1), filepath.Join(t.TempDir(), "backup")
	test.StopNode(1)
	if err := os.CopyFS(backup, os.DirFS(directory)); err != nil {
		t.Fatal(err)
	}
	test.StartNode(1)
	// Without node 2, each commit needs a write of node 1, so node 3 witnesses its later generations.
	test.WaitUntilHealthy()
	test.StopNode(2)
	test.files = append(test.files, test.mount.saveFiles(t, 10)...)
	test.StartNode(2)
	waitUntilFullyReplicated(t, test.Cluster, len(test.files))

	test.wipeNode(1)
	if err := os.Rename(backup, directory); err != nil {
		t.Fatal(err)
	}
	test.blockedNode = 1
	test.StartNode(1)
	test.waitUntilOnlyExtentsAreCopied(1)
	test.verifyMetadataAndFiles()
}

// startDrain adds node 4, calls afterStart, and begins to drain node 1.
func (test *copyTest) startDrain(afterStart func()) <-chan error {
	requireNoError(test.t, test.Admin.AddNode(test.t.Context(), test.GetConfig(0).GetSite(1), test.DeclareNode(1, true)))
	test.StartNode(4)
	afterStart()
	drained := make(chan error, 1)
	go func() { drained <- test.Admin.DrainNode(test.t.Context(), 1, 1, func(int) {}) }()
	return drained
}

func TestDrainedNodeKeepsItsExtentsUntilTheyAreCopied(t *testing.T) {
	t.Parallel()
	test := startCopyTest(t)
	test.blockedNode = 4
	drained := test.startDrain(func() {})
	test.WaitUntil("node 4 votes, and has no space for the extents", func() bool {
		status := test.Admin.GetSiteStatus(t.Context(), 1)
		return status.Rebuild != nil && status.Rebuild.BlockedReplicaCount == 1 && slices.Contains(status.Map.Shards[0].Voters, 4) && len(status.ShardsLackingVoters) == 0
	})
	test.requireDrainToWait(drained)
}

// Node 4 has space, and so becomes the learner, but cannot create a segment until its next start.
func TestDrainedNodeKeepsItsExtentsWhileTheirCopyFails(t *testing.T) {
	t.Parallel()
	test := startCopyTest(t)
	drained := test.startDrain(func() {
		requireNoError(t, os.Remove(filepath.Join(test.GetDataDirectory(4), "extents", "segments")))
	})
	test.WaitUntil("node 4 votes, and has failed to store an extent", func() bool {
		status := test.Admin.GetSiteStatus(t.Context(), 1)
		return status.IsReachable && status.GetNode(4).Degradation != nil && slices.Contains(status.Map.Shards[0].Voters, 4)
	})
	time.Sleep(3 * time.Second) // A learner that took its failure for success would be promoted meanwhile.
	test.requireDrainToWait(drained)
}

// requireDrainToWait checks that node 1 keeps its extents until node 4 restarts and copies them.
func (test *copyTest) requireDrainToWait(drained <-chan error) {
	t := test.t
	test.WaitUntil("node 1 has only its extents left", func() bool { return getNodeStatus(t, test.Cluster, 1).ReplicaCount == 1 })
	if err := test.Admin.RemoveNode(t.Context(), 1, 1); err == nil {
		t.Fatal("node 1 was removed before its extents were copied")
	}

	test.StopNode(2)
	test.verifyMetadataAndFiles()
	select {
	case err := <-drained:
		t.Fatalf("the drain ended with %v before the copy", err)
	default:
	}
	test.restartNode(4, 0)
	test.WaitUntil("node 1 has no replica", func() bool {
		status := getNodeStatus(t, test.Cluster, 1)
		return status.Number == 1 && status.ReplicaCount == 0
	})
	test.StopNode(1)
	test.StartNode(2)
	test.WaitUntilHealthy()
	waitUntilFullyReplicated(t, test.Cluster, len(test.files))
	test.verifyMetadataAndFiles()
}

// BenchmarkRebuild wipes one of three nodes that store 2 GiB, and measures the time from its start
// until all shards have three voters, and until they have three copies of their extents.
func BenchmarkRebuild(b *testing.B) {
	c := testcluster.Start(b, testcluster.Options{ShardCount: 16})
	mount := newTestMount(c, 1)
	for range 128 {
		if _, err := mount.saveFileOfLength(fragment.MaxExtentLength); err != nil {
			b.Fatal(err)
		}
	}
	var votersDuration, extentsDuration time.Duration
	for b.Loop() {
		c.StopNode(1)
		if err := os.RemoveAll(c.GetDataDirectory(1)); err != nil {
			b.Fatal(err)
		}
		c.WaitUntil("all shards lack a voter", func() bool { return len(c.Admin.GetSiteStatus(b.Context(), 1).ShardsLackingVoters) == 16 })
		start := time.Now()
		c.StartNode(1)
		c.WaitUntil("all shards have three voters", func() bool {
			status := c.Admin.GetSiteStatus(b.Context(), 1)
			return status.IsReachable && len(status.ShardsLackingVoters) == 0
		})
		votersDuration += time.Since(start)
		c.WaitUntilHealthy()
		extentsDuration += time.Since(start)
	}
	b.ReportMetric(votersDuration.Seconds()/float64(b.N), "s-to-voters")
	b.ReportMetric(extentsDuration.Seconds()/float64(b.N), "s-to-extents")
}

func TestDrainThatCannotFinishFails(t *testing.T) {
	t.Parallel()
	for expected, interrupt := range map[string]func(*testcluster.Cluster) error{
		"would leave 2 active nodes": func(c *testcluster.Cluster) error { c.StopNode(2); return nil },
		"was cancelled":              func(c *testcluster.Cluster) error { return c.Admin.CancelDrain(t.Context(), 1, 1) },
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{ShardCount: 1, ConfigureNode: func(_ uint32, config *node.Config) {
				if config.Cluster.ReplacementTimeout.Duration = 6 * time.Second; config.Credentials.GetIdentity().Node == 4 {
					config.CapacityBytes = 1 // It never completes its copy.
				}
			}})
			waitUntilFullyReplicated(t, c, len(newTestMount(c, 1).saveFiles(t, 3)))
			requireNoError(t, c.Admin.AddNode(t.Context(), c.GetConfig(0).GetSite(1), c.DeclareNode(1, true)))
			c.StartNode(4)
			// Until its first update, node 4 is dead if the map's leader has run for ReplacementTimeout.
			c.WaitUntil("node 4 is up and active", func() bool {
				status := getNodeStatus(t, c, 4)
				return status.State == "up" && status.Membership == "active"
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			drained, progressCount := make(chan error, 1), atomic.Int32{}
			go func() { drained <- c.Admin.DrainNode(ctx, 1, 1, func(count int) { progressCount.Store(int32(count)) }) }()
			c.WaitUntil("node 1 has only its extents left", func() bool { return progressCount.Load() == 1 })
			requireNoError(t, interrupt(c))
			if err := <-drained; err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the drain has ended with %v, expected %q", err, expected)
			}
		})
	}
}

func TestDrainToAFullSuccessorFails(t *testing.T) {
	t.Parallel()
	capacityBytes := int64(1)
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, ConfigureNode: func(_ uint32, config *node.Config) {
		if config.Credentials.GetIdentity().Node == 4 {
			config.CapacityBytes = capacityBytes
		}
	}})
	waitUntilFullyReplicated(t, c, len(newTestMount(c, 1).saveFiles(t, 3)))
	requireNoError(t, c.Admin.AddNode(t.Context(), c.GetConfig(0).GetSite(1), c.DeclareNode(1, true)))
	c.StartNode(4)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := c.Admin.DrainNode(ctx, 1, 1, func(int) {}); err == nil || !strings.Contains(err.Error(), `successor "site1-4"`) {
		t.Fatalf("the drain has ended with %v, expected an error that names the full node", err)
	}
	c.StopNode(4)
	capacityBytes = 1 << 30
	c.StartNode(4)
	requireNoError(t, c.Admin.DrainNode(ctx, 1, 1, func(int) {}))
}
