package node_test

import (
	"cmp"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// A node cannot tell whether two silent peers have stopped, or have served on without it.
func TestRunningNodeDoesNotVouchForTwoPeers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		siteCount  uint32
		changeDisk func(string) error
		cause      string
	}{
		"copies":            {1, func(path string) error { return errors.Join(copyToBackup(path), restoreBackup(path)) }, unprovenCause},
		"rebooted in a cut": {2, rebootMachine, waitingCause},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{SiteCount: test.siteCount})
			files := newTestMount(c, 1).saveFiles(t, 3)
			c.SetSiteDown(1, true)
			c.StopNode(1)
			c.StopNode(2)
			for number := uint32(1); number <= 2; number++ {
				requireNoError(t, test.changeDisk(c.GetDataDirectory(number)))
				c.StartNode(number)
			}
			requireSuspension(t, c, test.cause, 4*time.Second)
			if c.SetSiteDown(1, false); test.siteCount == 1 {
				requireNoError(t, c.Admin.AcceptDisks(t.Context(), 1))
			}
			c.WaitUntilHealthy()
			newTestMount(c, test.siteCount).verifyFiles(t, files)
		})
	}
}

func TestRevertedMachineAndLaggingNodeLeaveTheHistoryOfTheThirdIntact(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	path := c.GetDataDirectory(1)
	c.WaitUntil("node 1 has marked its directory", func() bool {
		phase, _ := os.ReadFile(path + "/phase")
		return string(phase) == "serving\n"
	})
	c.StopNode(3)
	c.StopNode(1)
	witness, err := os.ReadFile(path + ".witness")
	// The snapshot of a block device keeps the inode of the origin file.
	requireNoError(t, errors.Join(err, copyToBackup(path), os.Remove(path+".backup/origin"), os.Link(path+"/origin", path+".backup/origin")))
	c.StartNode(1)
	files := newTestMount(c, 1).saveFiles(t, 3)
	newTestMount(c, 2).verifyFiles(t, files)
	time.Sleep(3 * time.Second) // Site 2 records a later position.
	c.StopNode(1)
	c.StopNode(2)

	requireNoError(t, errors.Join(restoreBackup(path), os.WriteFile(path+".witness", witness, 0o600)))
	for number := uint32(1); number <= 3; number++ {
		requireNoError(t, rebootMachine(c.GetDataDirectory(number)))
	}
	c.StartNode(1)
	c.StartNode(3)
	c.WaitUntil("site 1 is waiting for its current disk", func() bool {
		return strings.Contains(c.Admin.GetSiteStatus(t.Context(), 1).Suspension, "site2 has seen a")
	})
	c.StartNode(2)
	c.WaitUntilHealthy()
	newTestMount(c, 2).verifyFiles(t, files)
}

// The machine of node 1 is reverted with its boot ID, so its witness file calls the old disk current.
func TestRevertedMachineDoesNotOutvoteTheCurrentDisk(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	path := c.GetDataDirectory(1)
	files := newTestMount(c, 1).saveFiles(t, 1)
	c.StopNode(3)
	c.StopNode(1)
	witness, err := os.ReadFile(path + ".witness")
	requireNoError(t, errors.Join(err, copyToBackup(path), os.Remove(path+".backup/origin"), os.Link(path+"/origin", path+".backup/origin")))
	c.StartNode(1)
	files = append(files, newTestMount(c, 1).saveFiles(t, 12)...)
	time.Sleep(2 * time.Second) // Node 2 stores its record of node 1.
	c.StopNode(1)
	c.StopNode(2)
	requireNoError(t, errors.Join(restoreBackup(path), os.WriteFile(path+".witness", witness, 0o600)))
	c.StartNode(2)
	c.StartNode(1)
	time.Sleep(time.Second) // Node 1 hears the objection.
	c.StartNode(3)
	c.WaitUntilHealthy()
	newTestMount(c, 1).verifyFiles(t, files)
}

// Nodes 1 and 2 serve at other addresses, where node 3 does not find them. Node 1 then returns reverted with its boot ID, and node 2 is down.
func TestRevertedMachineAndIsolatedNodeAskTheOtherSite(t *testing.T) {
	t.Parallel()
	listeners := map[string]net.Listener{}
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, ConfigureNode: func(_ uint32, config *node.Config) {
		config.Listener = cmp.Or(listeners[config.Name], config.Listener)
		for name, listener := range listeners {
			member, _ := config.Cluster.GetNodeByName(name)
			member.Address = listener.Addr().String()
		}
	}})
	path := c.GetDataDirectory(1)
	files := newTestMount(c, 1).saveFiles(t, 1)
	c.StopNode(2)
	c.StopNode(1)
	witness, err := os.ReadFile(path + ".witness")
	requireNoError(t, errors.Join(err, copyToBackup(path), os.Remove(path+".backup/origin"), os.Link(path+"/origin", path+".backup/origin")))
	for _, name := range []string{"site1-1", "site1-2", "site1-3"} {
		listeners[name], err = net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
	}
	silent := listeners["site1-3"]
	defer func() { requireNoError(t, silent.Close()) }()
	c.StartNode(1)
	c.StartNode(2)
	client := admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleNode, Site: 2, Name: "site2-2", Node: 5}), c.GetConfig(0))
	getRecordedTick := func() uint64 {
		lookup := &pb.AdminRequest_ReportHistory{ReportHistory: &pb.SiteReport{Site: 1, IsLookup: true}}
		response, _ := client.Call(t.Context(), &pb.AdminRequest{Site: 2, Kind: lookup})
		return response.GetRecordedPosition().GetTick()
	}
	snapshotTick := getRecordedTick()
	c.WaitUntil("site 2 has recorded a later position", func() bool { return getRecordedTick() > snapshotTick+2 })
	c.StopNode(1)
	c.StopNode(2)

	clear(listeners)
	requireNoError(t, errors.Join(restoreBackup(path), os.WriteFile(path+".witness", witness, 0o600)))
	c.StartNode(1)
	requireSuspension(t, c, "site2 has seen a state", time.Second)
	c.StartNode(2)
	c.WaitUntilHealthy()
	newTestMount(c, 2).verifyFiles(t, files)
}
