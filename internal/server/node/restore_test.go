package node_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const unprovenCause = "the disks of site1 may be outdated"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dialSite(t *testing.T, c *testcluster.Cluster, site uint32) *client.Client {
	t.Helper()
	certificate := c.WriteCertificate(c.IssueMount(site).GetIdentity())
	dialled, err := client.Dial(client.Config{ClusterFile: c.WriteConfig(site), CertificateFile: certificate, Logger: c.Logger}, client.Options{})
	requireNoError(t, err)
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = dialled.Close(ctx) // It fails if the site is suspended.
	})
	return dialled
}

// parkDisk returns a function for restartSite that keeps the current directory aside, and calls changeDisk.
func parkDisk(changeDisk func(string) error) func(string) error {
	return func(path string) error { return errors.Join(os.Rename(path, path+".current"), changeDisk(path)) }
}

func unparkDisk(path string) error {
	return errors.Join(os.RemoveAll(path), os.Rename(path+".current", path))
}

// rebootMachine changes the boot that the witness file names.
func rebootMachine(path string) error {
	const bootHashOffset = 8
	content, err := os.ReadFile(path + ".witness")
	if err != nil {
		return err
	}
	content[bootHashOffset]++
	return os.WriteFile(path+".witness", content, 0o600)
}

func TestWrongDisksServeNothingAndTheCurrentOnesServeAgain(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		siteCount          uint32
		backUp, changeDisk func(string) error
		isCut              bool
		cause              string
	}{
		"one site, empty":          {1, keepDisk, keepDisk, false, outdatedCause},
		"one site, copy":           {1, copyToBackup, restoreBackup, false, unprovenCause},
		"in a cut, empty":          {2, keepDisk, keepDisk, true, outdatedCause},
		"in a cut, original inode": {2, createSnapshot, restoreBackup, true, unprovenCause},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{SiteCount: test.siteCount})
			restartSite(t, c, test.backUp)
			c.WaitUntilHealthy()
			files := newTestMount(c, 1).saveFiles(t, 3)
			c.SetSiteDown(1, test.isCut)
			restartSite(t, c, parkDisk(test.changeDisk))
			requireSuspension(t, c, test.cause, 4*time.Second)
			restartSite(t, c, unparkDisk)
			newTestMount(c, 1).verifyFiles(t, files)
		})
	}
}

func TestNewMachinesFoundNoSiteWithoutAcceptance(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	files := newTestMount(c, 1).saveFiles(t, 3)
	restartSite(t, c, parkDisk(replaceMachine))
	requireSuspension(t, c, admin.NewDisksCause, 3*time.Second)
	restartSite(t, c, keepDisk)
	requireSuspension(t, c, admin.NewDisksCause, time.Second)
	restartSite(t, c, unparkDisk)
	newTestMount(c, 1).verifyFiles(t, files)
}

func TestCopyThatLacksSavesFromACutNeedsAcceptance(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	files := newTestMount(c, 1).saveFiles(t, 1)
	c.SetSiteDown(1, true)
	restartSite(t, c, copyToBackup)
	newTestMount(c, 1).saveFiles(t, 1)
	restartSite(t, c, restoreBackup)
	c.SetSiteDown(1, false)
	requireSuspension(t, c, unprovenCause, 3*time.Second)
	requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
	newTestMount(c, 1).verifyFiles(t, files)
}

func TestCopyOfARunningSiteNeedsAcceptance(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	phases := map[string][]byte{}
	for number := uint32(1); number <= 3; number++ {
		path := c.GetDataDirectory(number)
		c.WaitUntil("the node has marked its directory", func() bool {
			phases[path], _ = os.ReadFile(filepath.Join(path, "phase"))
			return string(phases[path]) == "serving\n"
		})
	}
	// The copy has everything, and its machine is new. Only the phase of its source shows that it might not.
	restartSite(t, c, func(path string) error {
		return errors.Join(copyToBackup(path), replaceMachine(path), restoreBackup(path), os.WriteFile(filepath.Join(path, "phase"), phases[path], 0o600))
	})
	requireSuspension(t, c, unprovenCause, 2*time.Second)
	restartSite(t, c, keepDisk)
	requireSuspension(t, c, unprovenCause, 2*time.Second)
	requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
}

func TestRebootedSiteNeedsOneOtherSiteOrAcceptance(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 3})
	files := newTestMount(c, 1).saveFiles(t, 1)
	c.SetSiteDown(3, true)
	restartSite(t, c, rebootMachine)
	files = append(files, newTestMount(c, 1).saveFiles(t, 1)...)
	c.SetSiteDown(1, true)
	restartSite(t, c, rebootMachine)
	requireSuspension(t, c, waitingCause, 4*time.Second)
	requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
	newTestMount(c, 1).verifyFiles(t, files)
}

func TestSiteThatIsNotAdmittedIsNotRecorded(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 3})
	c.SetSiteDown(3, true)
	restartSite(t, c, copyToBackup)
	files := newTestMount(c, 1).saveFiles(t, 3)

	// Site 3 has seen nothing after the backup, and answers before site 2 can object.
	c.SetSiteDown(2, true)
	restartSite(t, c, parkDisk(func(path string) error { return errors.Join(replaceMachine(path), restoreBackup(path)) }))
	c.GetLink(1, 3).SetDown(false)
	c.WaitUntil("site 3 has answered", func() bool {
		suspension := c.Admin.GetSiteStatus(t.Context(), 1).Suspension // After a failed request, its error follows the name of site 2.
		return strings.Contains(suspension, waitingCause) && !strings.Contains(suspension, "site3")
	})
	c.SetSiteDown(2, false)
	requireSuspension(t, c, outdatedCause, time.Second)
	restartSite(t, c, unparkDisk)
	c.WaitUntilHealthy()
	newTestMount(c, 1).verifyFiles(t, files)
}

func TestMountRefusesARestoredSiteUntilItsCurrentDisksReturn(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	restartSite(t, c, copyToBackup)
	c.WaitUntilHealthy()
	survivor := dialSite(t, c, 1)
	requireNoError(t, survivor.WriteFile(t.Context(), "/file", []byte("saved"), 0o644))
	restartSite(t, c, parkDisk(restoreBackup))
	requireSuspension(t, c, unprovenCause, 3*time.Second) // The generations pass those that the mount has seen.
	restartSite(t, c, keepDisk)
	requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
	if err := survivor.Mkdir(t.Context(), "/directory", 0o755); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Fatalf("the mount from before the restore got error %v, expected EHOSTUNREACH", err)
	}
	restartSite(t, c, unparkDisk)
	requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
	c.WaitUntil("the mount reads its file", func() bool {
		content, _ := survivor.ReadFile(t.Context(), "/file")
		return string(content) == "saved"
	})
}

// Node 4 is added after the backup, and keeps its disk while the restored nodes are rebuilt in turn.
func TestAddedNodeThatMissedARestoreKeepsItsMapToItself(t *testing.T) {
	t.Parallel()
	var restoredConfig *cluster.Config
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2, ConfigureNode: func(_ uint32, config *node.Config) { config.Cluster = cmp.Or(restoredConfig, config.Cluster) }})
	files, backupConfig := newTestMount(c, 1).saveFiles(t, 3), c.GetConfig(1)
	restartSite(t, c, copyToBackup)
	c.WaitUntilHealthy()
	added := c.DeclareNode(1, true)
	requireNoError(t, c.Admin.AddNode(t.Context(), c.GetConfig(0).GetSite(1), added))
	c.StartNode(4)
	c.WaitUntil("node 4 has a replica", func() bool { return getNodeStatus(t, c, 4).ReplicaCount > 0 })
	c.WaitUntilHealthy()
	c.StopNode(4)
	restoredConfig = backupConfig // With a file that lists node 4, the restored nodes would have it rebuilt at once.
	restartSite(t, c, restoreBackup)
	restoredConfig = nil
	requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
	c.StartNode(4)
	queryNode := func(number uint32) *pb.AdminResponse {
		response, err := c.Admin.Call(t.Context(), &pb.AdminRequest{Site: 1, Node: number, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_NODE_STATUS}})
		requireNoError(t, err)
		return response
	}
	for number := uint32(1); number <= 3; number++ {
		c.StopNode(number)
		requireNoError(t, os.RemoveAll(c.GetDataDirectory(number)))
		c.StartNode(number)
		c.WaitUntilHealthy()
		if nodes := queryNode(number).Map.Nodes; len(nodes) != 3 {
			t.Fatalf("the map of the rebuilt node %d has the nodes %v, expected the three of the backup", number, nodes)
		}
		if number < 3 && c.GetNode(4).IsVerified() {
			t.Fatalf("the rebuilt node %d has confirmed the disk of node 4", number)
		}
	}
	newTestMount(c, 1).verifyFiles(t, files)
}

func TestEmptyFounderOfALeaderlessSiteReportsTheAddedNodes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	added := c.DeclareNode(1, true)
	requireNoError(t, c.Admin.AddNode(t.Context(), c.GetConfig(0).GetSite(1), added))
	c.StartNode(4)
	c.WaitUntil("node 4 has a map that lists it", func() bool {
		response, err := c.Admin.Call(t.Context(), &pb.AdminRequest{Site: 1, Node: 4, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_SITE_MAP}})
		return err == nil && len(response.Map.Nodes) == 4
	})
	for number := uint32(1); number <= 4; number++ {
		c.StopNode(number)
	}
	requireNoError(t, os.RemoveAll(c.GetDataDirectory(1)))
	c.StartNode(1)
	c.StartNode(4) // It has the stored map, and no group has a majority.
	command := admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}), c.GetConfig(0))
	c.WaitUntil("the status of node 1 has four nodes", func() bool {
		response, err := command.Call(t.Context(), &pb.AdminRequest{Site: 1, Node: 1, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_SITE_STATUS}})
		requireNoError(t, err)
		return len(response.Nodes) == 4
	})
}

func TestWipedFounderWithItsFirstClusterFileRejoins(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]func(string) error{"same machine": os.RemoveAll, "new machine": replaceMachine} {
		t.Run(name, func(t *testing.T) { runWipedFounder(t, loseDisk) })
	}
}

func runWipedFounder(t *testing.T, loseDisk func(string) error) {
	t.Parallel()
	var firstConfig *cluster.Config
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1, ConfigureNode: func(_ uint32, config *node.Config) {
		if firstConfig == nil {
			firstConfig = config.Cluster
		} else if config.Name == "site1-1" {
			config.Cluster = firstConfig
		}
	}})
	for range 2 {
		added := c.DeclareNode(1, true)
		requireNoError(t, c.Admin.AddNode(t.Context(), c.GetConfig(0).GetSite(1), added))
		c.StartNode(added.Number)
	}
	c.WaitUntil("each shard has three replicas", func() bool {
		status := c.Admin.GetSiteStatus(t.Context(), 1)
		return status.RebalancingShardCount == 0 && status.GetNode(2).ReplicaCount == 5 && status.GetNode(3).ReplicaCount == 5
	})
	c.WaitUntilHealthy()
	mount := newTestMount(c, 1)
	files := mount.saveFiles(t, 8)
	c.StopNode(1)
	requireNoError(t, loseDisk(c.GetDataDirectory(1)))
	c.StartNode(1)
	c.WaitUntil("the founder has rejoined", func() bool {
		status := c.Admin.GetSiteStatus(t.Context(), 1)
		return len(status.Nodes) == 3 && status.GetNode(1).State != "starting" && len(status.UnderReplicatedShards) == 0
	})
	c.StopNode(2)
	mount.verifyFiles(t, files)
}

func TestRemovedSiteWithRevokedCertificatesStopsServing(t *testing.T) {
	t.Parallel()
	var revokedSerials []string
	var c *testcluster.Cluster
	var removedConfig node.Config
	c = testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, ConfigureNode: func(site uint32, config *node.Config) {
		if config.Cluster.RevokedSerials = revokedSerials; site == 1 && c == nil {
			removedConfig = *config
		} else if site == 1 {
			config.Cluster, config.Credentials = removedConfig.Cluster, removedConfig.Credentials
		}
	}})
	revokedSerials = []string{c.GetNodeSerial(1)}
	c.StopNode(1)
	requireNoError(t, c.Admin.RemoveSites(t.Context(), 1<<1, nil))
	c.WaitUntil("site 2 has stored the removal", func() bool { return c.Admin.GetSiteStatus(t.Context(), 2).Map.GetRemovedSites() != 0 })
	c.StopNode(2)
	c.StartNode(2)
	c.StartNode(1)
	removedSite := admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}), c.GetConfig(0))
	c.WaitUntil("site 1 knows of its removal", func() bool {
		return strings.Contains(removedSite.GetSiteStatus(t.Context(), 1).Suspension, "was removed")
	})
}

func TestDirectoryOfAnotherClusterWithTheSameNameIsRefused(t *testing.T) {
	t.Parallel()
	var config node.Config
	foreign := testcluster.Start(t, testcluster.Options{NodesPerSite: 1})
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1, ConfigureNode: func(_ uint32, started *node.Config) { config = *started }})
	foreign.StopNode(1)
	c.StopNode(1)
	config.DataDirectory, config.Listener = foreign.GetDataDirectory(1), nil
	started, err := node.Start(config)
	if err == nil {
		err = started.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "belongs to another cluster") {
		t.Errorf("error is %v, expected a refusal of the other cluster's directory", err)
	}
}

func TestNodeThatMissedAReplacementCompletesTheMajority(t *testing.T) {
	t.Parallel()
	for _, isCut := range []bool{false, true} {
		t.Run(fmt.Sprint("isCut=", isCut), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2})
			files := newTestMount(c, 1).saveFiles(t, 3)
			c.WaitUntilHealthy()
			c.StopNode(3)
			added := c.DeclareNode(1, true)
			requireNoError(t, c.Admin.AddNode(t.Context(), c.GetConfig(0).GetSite(1), added))
			c.StartNode(added.Number)
			requireNoError(t, errors.Join(c.Admin.DrainNode(t.Context(), 1, 1, func(int) {}), c.Admin.RemoveNode(t.Context(), 1, 1)))
			_ = c.WaitForNodeExit(1) // It reports its removal.
			c.StopNode(2)
			c.SetSiteDown(1, isCut)
			restoreMajority(t, c)
			newTestMount(c, 1).verifyFiles(t, files)
		})
	}
}

func TestRebootedNodeThatMissedASiteRemovalCompletesTheMajority(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2})
	c.WaitUntilHealthy()
	for number := uint32(3); number <= 6; number++ {
		c.StopNode(number)
	}
	requireNoError(t, errors.Join(rebootMachine(c.GetDataDirectory(3)), c.Admin.RemoveSites(t.Context(), 1<<2, nil)))
	c.WaitUntil("node 1 has adopted the removal", func() bool {
		response, err := c.Admin.Call(t.Context(), &pb.AdminRequest{Site: 1, Node: 1, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_SITE_MAP}})
		return err == nil && response.Map.RemovedSites != 0
	})
	c.StopNode(2)
	restoreMajority(t, c)
}

// restoreMajority starts node 3 once site 1 has no leader, and waits until that site serves.
func restoreMajority(t *testing.T, c *testcluster.Cluster) {
	c.WaitUntil("no shard has a leader", func() bool { return len(c.Admin.GetSiteStatus(t.Context(), 1).LeaderlessShards) == 2 })
	time.Sleep(2 * time.Second) // Nor has the site map group.
	c.StartNode(3)
	c.WaitUntil("site 1 serves", func() bool {
		status := c.Admin.GetSiteStatus(t.Context(), 1)
		return status.IsReachable && status.Suspension == "" && len(status.LeaderlessShards) == 0
	})
}
