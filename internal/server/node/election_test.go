package node_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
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
			for node := uint32(1); node <= 2; node++ {
				requireNoError(t, test.changeDisk(c.GetDataDirectory(node)))
				c.StartNode(node)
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
	for node := uint32(1); node <= 3; node++ {
		requireNoError(t, rebootMachine(c.GetDataDirectory(node)))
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
