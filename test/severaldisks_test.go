package test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// TestEachNodeLosesADiskAndKeepsServing takes a disk out of each node in turn, and never replaces it.
func TestEachNodeLosesADiskAndKeepsServing(t *testing.T) {
	const fileCount, length = 30, 200_000
	topology := sim.NewTopology(1)
	topology.Sites[0].DiskCount, topology.Sites[0].MountCount = 2, new(uint32(2))
	cluster := harness.StartCluster(t, topology)
	root := cluster.GetPath("vancouver-1")
	for nodeIndex, node := range cluster.ReadStatus().Sites[0].Nodes {
		for index := nodeIndex * fileCount; index < (nodeIndex+1)*fileCount; index++ {
			harness.RequireNoError(t, os.WriteFile(fmt.Sprint(root, "/", index), buildRandomContent(index, length), 0o644))
		}
		harness.RequireNoError(t, os.Rename(node.DiskDirectories[0], node.DiskDirectories[0]+".failed"))
		harness.WaitUntil(t, "the node has copied the replicas of its offline disk", func() error {
			status, err := operator.RunJSON[admin.Status](t.Context(), harness.Program, "status", root)
			if err != nil {
				return err
			}
			if disks := status.Sites[0].Nodes[nodeIndex].Disks; status.UnderReplicatedShards > 0 || len(disks) != 2 || disks[0].State != admin.DiskOffline || disks[0].MissingBytes > 0 {
				return fmt.Errorf("the status is %+v", status)
			}
			return nil
		})
	}
	output := string(cluster.RunCommand("status", root))
	if expected := "vancouver-3 has an offline disk"; !strings.Contains(output, expected) {
		t.Errorf("status prints %s, expected %q", output, expected)
	}
	for index := range 3 * fileCount {
		harness.RequireNoError(t, harness.CheckContent(cluster.GetPath("vancouver-2", fmt.Sprint(index)), buildRandomContent(index, length)))
	}
}
