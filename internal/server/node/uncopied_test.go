package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// TestSavesResumeAfterTwoNodesOfAnExtentSetHaveDied stops nodes 1 and 2 together, while they alone have an extent.
func TestSavesResumeAfterTwoNodesOfAnExtentSetHaveDied(t *testing.T) {
	t.Parallel()
	for _, keepsDisk := range []bool{true, false} {
		t.Run(fmt.Sprint("keepsDisk=", keepsDisk), func(t *testing.T) {
			t.Parallel()
			// Nodes 4 and 5 have no space at first, so they take over the Raft groups and not the extents.
			hasSpace := false
			c := testcluster.Start(t, testcluster.Options{
				NodesPerSite: 5, ShardCount: 1,
				Configure: func(config *cluster.Config) { config.ReplacementTimeout.Duration = 6 * time.Second },
				ConfigureNode: func(_ uint32, config *node.Config) {
					if config.Credentials.GetIdentity().Node > 3 && !hasSpace {
						config.CapacityBytes = 1
					}
				},
			})
			mount := newTestMount(c, 1)
			files := mount.saveFiles(t, 10)
			waitUntilFullyReplicated(t, c, len(files))
			openFile, err := mount.createNode(fragment.RootID, "open", syscall.S_IFREG)
			if err != nil {
				t.Fatal(err)
			}
			ctx, stopDrains := context.WithCancel(t.Context())
			var drains sync.WaitGroup
			defer func() { stopDrains(); drains.Wait() }()
			for _, number := range []uint32{1, 2} {
				drains.Go(func() { _ = c.Admin.DrainNode(ctx, 1, number, func(int) {}) })
				c.WaitUntil("the node has only its extents left", func() bool { return getNodeStatus(t, c, number).ReplicaCount == 1 })
			}
			c.StopNode(3)
			content := buildContent(openFile, testFileLength)
			claim := &pb.ExtentClaim{File: openFile, Fence: 1, Extent: &pb.Extent{Mount: 1, Sequence: 1, Length: testFileLength, Site: 1}}
			c.WaitUntil("nodes 1 and 2 store the extent", func() bool { _, err := mount.extents.Put(ctx, claim, content); return err == nil })
			readExtent := func() error {
				actual := make([]byte, len(content))
				err := mount.extents.ReadRange(ctx, claim.Extent, 0, len(actual), pb.Class_CLASS_DEMAND, func(position int, data []byte) { copy(actual[position:], data) })
				if err == nil && !bytes.Equal(actual, content) {
					t.Fatal("the extent has other content")
				}
				return err
			}

			hasSpace = true
			for _, number := range []uint32{1, 2, 4, 5} {
				c.StopNode(number)
			}
			for _, number := range []uint32{3, 4, 5} {
				c.StartNode(number)
			}
			if !getNodeStatus(t, c, 1).HasUncopiedData {
				t.Fatal("before its replacement, status does not say that node 1 may have the only replica")
			}
			c.WaitUntil("both dead voters are replaced", func() bool {
				status := c.Admin.GetSiteStatus(ctx, 1)
				return status.GetNode(4).ExtentBytes > 0 && status.GetNode(5).ExtentBytes > 0 && len(status.ShardsCopyingExtents)+len(status.LeaderlessShards) == 0
			})
			files = append(files, mount.saveFiles(t, 10)...)
			mount.verifyFiles(t, files)
			if err := readExtent(); !errors.Is(err, extentrpc.ErrUnreachable) {
				t.Fatalf("the read of the extent of the dead nodes gives %v, expected ErrUnreachable", err)
			}
			if status := c.Admin.GetSiteStatus(ctx, 1); len(status.UnderReplicatedShards) != 1 || !status.GetNode(2).HasUncopiedData || c.Admin.RemoveNode(ctx, 1, 2) == nil {
				t.Fatalf("status is %+v, expected an under-replicated shard and a node 2 that cannot be removed", status)
			}
			drainContext, cancelDrain := context.WithTimeout(ctx, time.Minute)
			defer cancelDrain()
			if err := c.Admin.DrainNode(drainContext, 1, 2, func(int) {}); err == nil || !strings.Contains(err.Error(), "the only copy") {
				t.Fatalf("the drain of node 2 gives %v, expected an error about its uncopied data", err)
			}

			if err := os.RemoveAll(c.GetDataDirectory(1)); err != nil {
				t.Fatal(err)
			}
			c.StartNode(1)
			command := admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}), c.GetConfig(0))
			response, err := command.Call(ctx, &pb.AdminRequest{Site: 1, Node: 1, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_SITE_STATUS}})
			if sets := response.GetMap().GetExtentSets(); len(sets) != 1 || !slices.Contains(sets[0].UncopiedVoters, 2) {
				t.Fatalf("the emptied node reports the extent sets %v and error %v, expected node 2 as an uncopied voter", sets, err)
			}
			c.WaitUntil("node 1 has no replica", func() bool { status := getNodeStatus(t, c, 1); return status.Number == 1 && status.ReplicaCount == 0 })
			if !getNodeStatus(t, c, 2).HasUncopiedData {
				t.Fatal("the empty disk of node 1 stands for node 2")
			}
			var expectedErr error
			if !keepsDisk {
				expectedErr = extentrpc.ErrNotFound
				if err := os.RemoveAll(c.GetDataDirectory(2)); err != nil {
					t.Fatal(err)
				}
			}
			c.StartNode(2)
			c.WaitUntilHealthy()
			c.StopNode(2)
			if err := readExtent(); !errors.Is(err, expectedErr) {
				t.Errorf("the read after the return of node 2 gives %v, expected %v", err, expectedErr)
			}
			mount.verifyFiles(t, files)
		})
	}
}
