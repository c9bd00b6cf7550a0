package node_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	outdatedCause = "the disks of site1 are outdated"
	waitingCause  = "site1 is waiting for site2"
	// admissionObservationTime exceeds the longest wait of original disks for another site.
	admissionObservationTime = 11 * time.Second
)

// restartSite stops the three nodes of site 1, calls changeDisk with each data directory, and starts them.
func restartSite(t *testing.T, c *testcluster.Cluster, changeDisk func(path string) error) {
	t.Helper()
	for node := uint32(1); node <= 3; node++ {
		c.StopNode(node)
	}
	for node := uint32(1); node <= 3; node++ {
		if err := changeDisk(c.GetDataDirectory(node)); err != nil {
			t.Fatal(err)
		}
	}
	for node := uint32(1); node <= 3; node++ {
		c.StartNode(node)
	}
}

func keepDisk(string) error { return nil }

func copyToBackup(path string) error { return os.CopyFS(path+".backup", os.DirFS(path)) }

// replaceMachine leaves the node with an empty disk and without its witness file.
func replaceMachine(path string) error {
	return errors.Join(os.RemoveAll(path), os.Remove(path+".witness"))
}

func restoreBackup(path string) error {
	return errors.Join(os.RemoveAll(path), os.Rename(path+".backup", path))
}

// createSnapshot leaves the original inodes in the backup, so that restoreBackup acts as the rollback of a block device.
func createSnapshot(path string) error {
	return errors.Join(os.Rename(path, path+".backup"), os.CopyFS(path, os.DirFS(path+".backup")))
}

// requireSuspension waits until site 1 reports cause, and checks for duration that it answers no read.
func requireSuspension(t *testing.T, c *testcluster.Cluster, cause string, duration time.Duration) {
	t.Helper()
	c.WaitUntil("status reports that "+cause, func() bool {
		return strings.Contains(c.Admin.GetSiteStatus(t.Context(), 1).Suspension, cause)
	})
	mount := newTestMount(c, 1)
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(testResendInterval) {
		for node := uint32(1); node <= 3; node++ {
			read := &pb.Message{Fragment: fragment.RootID, Body: &pb.Message_Read{Read: &pb.Read{}}}
			if reply := mount.sendOnce(node, read); reply != nil && reply.Code != pb.Code_CODE_NOT_LEADER {
				t.Fatalf("node %d of the suspended site answered {%v}", node, reply)
			}
		}
	}
}

func TestRestoredOrEmptySiteServesNothing(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]func(string) error{"restored": restoreBackup, "empty": replaceMachine} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
			restartSite(t, c, copyToBackup)
			c.WaitUntilHealthy()
			survivor := newTestMount(c, 2)
			files := survivor.saveFiles(t, 3)

			c.SetSiteDown(1, true)
			restartSite(t, c, loseDisk)
			requireSuspension(t, c, map[string]string{"restored": unprovenCause, "empty": admin.NewDisksCause}[name], admissionObservationTime)
			c.SetSiteDown(1, false)
			if name == "empty" {
				requireSuspension(t, c, admin.NewDisksCause, 3*time.Second)
				if err := c.Admin.AcceptDisks(t.Context(), 1); err == nil || !strings.Contains(err.Error(), outdatedCause) {
					t.Fatalf("founding the site again gave error %v, expected %q", err, outdatedCause)
				}
			}
			requireSuspension(t, c, outdatedCause, time.Second)
			restartSite(t, c, keepDisk)
			requireSuspension(t, c, outdatedCause, time.Second)
			survivor.verifyFiles(t, files)
		})
	}
}

func TestRolledBackSiteIsSuspendedAtItsFirstContact(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	files := newTestMount(c, 1).saveFiles(t, 3)
	witnesses := map[string][]byte{}
	restartSite(t, c, func(path string) (err error) {
		witnesses[path], err = os.ReadFile(path + ".witness")
		return errors.Join(err, createSnapshot(path))
	})
	c.WaitUntilHealthy()
	restoreMachine := func(path string) error {
		return errors.Join(restoreBackup(path), os.WriteFile(path+".witness", witnesses[path], 0o600))
	}

	// Machines that are rolled back with their memory cannot be told from current ones. More restarts must not make them look newer.
	c.SetSiteDown(1, true)
	for _, changeDisk := range []func(string) error{restoreMachine, keepDisk} {
		restartSite(t, c, changeDisk)
		newTestMount(c, 1).verifyFiles(t, files)
	}
	c.SetSiteDown(1, false)
	requireSuspension(t, c, outdatedCause, time.Second)

	c.SetSiteDown(1, true)
	restartSite(t, c, keepDisk)
	requireSuspension(t, c, waitingCause, admissionObservationTime)
}

func TestCurrentDisksServeAfterARestartInACutAndAfterACopy(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	files := newTestMount(c, 1).saveFiles(t, 3)
	c.SetSiteDown(1, true)
	restartSite(t, c, keepDisk)
	files = append(files, newTestMount(c, 1).saveFiles(t, 3)...)

	restartSite(t, c, func(path string) error { return errors.Join(copyToBackup(path), restoreBackup(path)) })
	requireSuspension(t, c, waitingCause, time.Second)
	c.SetSiteDown(1, false)
	c.WaitUntilHealthy()
	newTestMount(c, 1).verifyFiles(t, files)
	newTestMount(c, 2).verifyFiles(t, files)
}

func TestObjectionOfAShardOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	c.GetNode(1).RecordObjection(2)
	requireSuspension(t, c, outdatedCause, 4*time.Second)
	restartSite(t, c, keepDisk)
	requireSuspension(t, c, outdatedCause, time.Second)
}
