package cli

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func TestCommandsChangeARunningCluster(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	clusterPath := c.WriteConfig(0)
	flags := fmt.Sprintf(" --cluster %s --cert %s", clusterPath, c.WriteCertificate(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}))
	runCommand := func(format string, arguments ...any) string {
		t.Helper()
		output, err := executeCommand(t, fmt.Sprintf(format, arguments...)+flags)
		if err != nil {
			t.Fatalf("%s: %v", format, err)
		}
		return output
	}
	added := c.DeclareNode(1, true)
	expectCommandErrors(t, map[string]string{
		"status":                      "either a PATH",
		"node drain site1-1" + flags:  "add a node first",
		"node drain unknown" + flags:  `has no node "unknown"`,
		"node remove site1-1" + flags: "drain it first",
		"node add site1-1 --site site1 --address " + added.Address + flags: "already has a different node",
	})
	for range 2 {
		runCommand("node add %s --site site1 --address %s", added.Name, added.Address)
	}
	c.StartNode(added.Number)
	runCommand("node drain site1-1")
	runCommand("node remove site1-1")
	siteNode := c.DeclareNode(2, false)
	for range 2 {
		runCommand("site add site2=%s", siteNode.Address)
	}
	c.StartNode(siteNode.Number)
	runCommand("site accept-disks site2")
	c.WaitUntilHealthy()

	config, err := cluster.Load(clusterPath)
	if err != nil {
		t.Fatal(err)
	}
	if nodes := config.Sites[0].Nodes; !nodes[0].IsRemoved || nodes[3] != added || !slices.Equal(config.Sites[1].Nodes, []cluster.Node{siteNode}) {
		t.Errorf("the cluster file has the sites %+v", config.Sites)
	}
	var status admin.Status
	if err := json.Unmarshal([]byte(runCommand("status --json")), &status); err != nil || len(status.Sites) != 2 || len(status.Sites[0].Nodes) != 3 {
		t.Errorf("status is %+v, %v", status, err)
	}
	for commandLine, expected := range map[string]string{"status": "site1-4", "fsck": "no owner", "fsck --json": `"fragments": 1,`} {
		if output := runCommand("%s", commandLine); !strings.Contains(output, expected) {
			t.Errorf("the output of %s lacks %q:\n%s", commandLine, expected, output)
		}
	}
}
