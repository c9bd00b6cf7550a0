package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

func TestInitPlacesReplicasByRack(t *testing.T) {
	t.Chdir(t.TempDir())
	expectCommandErrors(t, map[string]string{"init --site a=h1@": "a rack must follow", "init --site a=h1@x/y": "nodes[0].rack"})
	if _, err := executeCommand(t, "init --site tokyo=h1@a,h2:9000@a,h3@b,h4@c"); err != nil {
		t.Fatal(err)
	}
	config, err := cluster.Load("cluster.toml")
	if err != nil {
		t.Fatal(err)
	}
	if node, _ := config.GetNode(2); node.Address != "h2:9000" || node.Rack != "a" {
		t.Errorf("node 2 is %+v, expected the address h2:9000 and the rack a", node)
	}
	for shard, set := range sitemap.BuildInitial(config, 1).Shards {
		if sitemap.HasReplica(set, 1) && sitemap.HasReplica(set, 2) {
			t.Fatalf("shard %d starts on %v, of which 1 and 2 share a rack", shard, set.Voters)
		}
	}
}

func TestLabelledRacksAreReportedAndRepaired(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 4, ShardCount: 4})
	clusterPath := c.WriteConfig(0)
	flags := fmt.Sprintf(" --cluster %s --cert %s", clusterPath, c.WriteCertificate(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}))
	runCommand := func(commandLine string) string {
		t.Helper()
		output, err := executeCommand(t, commandLine+flags)
		if err != nil {
			t.Fatalf("%s: %v", commandLine, err)
		}
		return output
	}
	// While node 3 is down, the site map and shard 3, which are on the other nodes, cannot move.
	c.StopNode(3)
	runCommand("node label site1-1,site1-2 --rack a")
	expectCommandErrors(t, map[string]string{
		"node label site1-1,unknown --rack b" + flags:          `has no node "unknown"`,
		"node label site1-1 --rack a/b" + flags:                "--rack",
		"node add site1-5 --site site1 --address host" + flags: "--rack is required",
	})
	const violation = "site1: rack a has replicas on site1-1 and site1-2 of the site map, shards ["
	c.WaitUntil("status names the violation", func() bool { return strings.Contains(runCommand("status"), violation) })
	if output, _ := executeCommand(t, "fsck --skip-data"+flags); !strings.Contains(output, violation) {
		t.Errorf("fsck prints %q, expected %q", output, violation)
	}
	c.StartNode(3)
	c.WaitUntil("no rack has two replicas", func() bool { return strings.Contains(runCommand("status --json"), `"rack_violations": []`) })
	if config, err := cluster.Load(clusterPath); err != nil || config.Sites[0].Nodes[1].Rack != "a" || config.Sites[0].Nodes[1].InitialRack != "" {
		t.Errorf("the cluster file is %+v with the error %v, expected a rack and no initial one for node 2", config, err)
	}
}
