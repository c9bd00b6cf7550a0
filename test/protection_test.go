package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// waitForProtection returns the status of the cluster's only policy once isExpected accepts it.
func waitForProtection(t *testing.T, cluster *harness.Cluster, mountID string, isExpected func(admin.Protection) bool) (protection admin.Protection) {
	t.Helper()
	harness.WaitUntil(t, "the policy has the expected status", func() error {
		status, err := operator.RunJSON[admin.Status](t.Context(), harness.Program, "status", cluster.GetPath(mountID))
		if err != nil || len(status.Protections) != 1 || !isExpected(status.Protections[0]) {
			return errors.Join(err, fmt.Errorf("the policies are %+v", status.Protections))
		}
		protection = status.Protections[0]
		return nil
	})
	return protection
}

// frameFarm saves numbered frames by temporary file and rename, and records when each save has returned.
type frameFarm struct {
	mutex     sync.Mutex
	saveTimes map[string]time.Time
}

func buildFrame(name string) []byte {
	return bytes.Repeat([]byte(name), 1+int(name[len(name)-1]-'0')*1000) // Some are inline, and the others have extents.
}

// startWriters returns a function that stops them. A save that fails is not recorded.
func (farm *frameFarm) startWriters(t *testing.T, directory, prefix string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for writer := range 3 {
		writers.Go(func() {
			for number := 0; ctx.Err() == nil; number++ {
				name := fmt.Sprintf("%s-%d-%05d", prefix, writer, number)
				path := filepath.Join(directory, name)
				if os.WriteFile(path+".tmp", buildFrame(name), 0o644) == nil && os.Rename(path+".tmp", path) == nil {
					farm.mutex.Lock()
					farm.saveTimes[name] = time.Now()
					farm.mutex.Unlock()
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	t.Cleanup(stop)
	return stop
}

func (farm *frameFarm) listSavedBefore(instant time.Time, prefix string) (names []string) {
	farm.mutex.Lock()
	defer farm.mutex.Unlock()
	for name, saveTime := range farm.saveTimes {
		if saveTime.Before(instant) && strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names
}

// This is the procedure of docs/backup.md.
func TestProtectedShotIsRecoveredAfterItsMoveAndTheLossOfItsSite(t *testing.T) {
	cluster, farm := startRecoveryCluster(t, 3), &frameFarm{saveTimes: map[string]time.Time{}}
	vancouver := func(path string) string { return cluster.GetPath("vancouver-1", path) }
	tokyo := func(path string) string { return cluster.GetPath("tokyo-1", path) }
	harness.RequireNoError(t, errors.Join(os.MkdirAll(vancouver("show/sh010/frames"), 0o755), os.Mkdir(vancouver("snapshots"), 0o755)))
	stopFarm := farm.startWriters(t, vancouver("show/sh010/frames"), "vancouver")
	cluster.RunCommand("protect", vancouver("show/sh010"), "--every", "10s", "--keep", "10s", "--into", vancouver("snapshots"), "--copy-at", "tokyo")
	first := waitForProtection(t, cluster, "tokyo-1", func(protection admin.Protection) bool { return protection.IsOffSite })
	stopFarm()

	harness.RequireNoError(t, os.Rename(vancouver("show/sh010"), vancouver("show/sh011")))
	cluster.RunCommand("move", vancouver("show/sh011"), "--to", "london", "--wait")
	stopFarm = farm.startWriters(t, cluster.GetPath("london-1", "show/sh011/frames"), "london")
	reported := waitForProtection(t, cluster, "tokyo-1", func(protection admin.Protection) bool {
		return protection.Owner == "london" && protection.Path == "/show/sh011" && protection.IsOffSite && len(farm.listSavedBefore(*protection.RecoveryPoint, "london")) > 0
	})
	harness.WaitUntil(t, "the first snapshot has expired", func() error {
		if _, err := os.Stat(tokyo("snapshots/" + first.RecoverySnapshot)); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, errors.New("it may exist"))
		}
		return nil
	})
	cluster.RunSimCommand("site", "destroy", "london")
	stopFarm()

	harness.RequireNoError(t, removeSite(t, cluster, "london"))
	output, err := operator.RunJSON[struct{ Repair repairOutput }](t.Context(), harness.Program, "fsck", tokyo(""), "--repair")
	harness.RequireNoError(t, err)
	snapshots := output.Repair.PreLossSnapshots
	if len(snapshots) != 1 {
		t.Fatalf("the repair %+v names the snapshots %q, expected one", output.Repair, snapshots)
	}
	if _, err := os.Stat(tokyo("show/sh011")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the lost shot gives %v, expected ENOENT", err)
	}
	harness.RequireNoError(t, os.MkdirAll(tokyo("show"), 0o755))
	cluster.RunCommand("restore", tokyo(snapshots[0]), tokyo("show/sh011"))
	for _, name := range farm.listSavedBefore(*reported.RecoveryPoint, "") {
		harness.RequireNoError(t, harness.CheckContent(tokyo("show/sh011/frames/"+name), buildFrame(name)))
	}
	cluster.RunCommand("protect", tokyo("show/sh011"), "--into", tokyo("snapshots"), "--copy-at", "vancouver")
	waitForProtection(t, cluster, "tokyo-1", func(protection admin.Protection) bool { return protection.Owner == "tokyo" && protection.IsOffSite })
	cluster.RequireCleanAudit("tokyo-1")
}

// runProgramAsUser runs a program as the user and group id.
func runProgramAsUser(id uint32, program string, arguments ...string) (string, error) {
	command := exec.Command(program, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: id, Gid: id}}
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestProtectionChecksRightsAndReportsItsState(t *testing.T) {
	const memberID, strangerID = 1001, 1002
	if os.Geteuid() != 0 {
		t.Skip("changing the user needs root")
	}
	topology := buildTopology(2, 1)
	topology.SetRTT(0)
	topology.HasMetrics = true
	cluster, program := harness.StartCluster(t, topology), string(harness.Program)
	harness.RequireNoError(t, errors.Join(os.Chmod(string(cluster.Directory), 0o755), os.Chmod(filepath.Dir(program), 0o755)))
	getPath := func(path string) string { return cluster.GetPath("vancouver-1", path) }
	shot, snapshots := getPath("show/<b>shot\n"), getPath("snapshots")
	harness.RequireNoError(t, errors.Join(
		os.MkdirAll(shot+"/.roamfs-restore-123", 0o755), syscall.Setxattr(shot+"/.roamfs-restore-123", sealedtree.StagingXattr, nil, 0),
		os.WriteFile(shot+"/scene", []byte("scene"), 0o644), os.Mkdir(snapshots, 0o755), os.Mkdir(getPath("own"), 0o755),
		os.Chown(getPath("show"), 0, memberID), os.Chmod(getPath("show"), 0o750), os.Chown(shot, memberID, memberID), os.Chown(getPath("own"), memberID, memberID),
	))
	requireRefusal := func(id uint32, cause string, arguments ...string) {
		t.Helper()
		if output, err := runProgramAsUser(id, program, arguments...); err == nil || !strings.Contains(output, cause) {
			t.Errorf("%q as user %d gave %v and %q, expected %q", arguments, id, err, output, cause)
		}
	}
	requireRefusal(0, "at least 10s", "protect", shot, "--into", snapshots, "--every", "9s")
	requireRefusal(0, "not a directory", "protect", shot, "--into", shot+"/scene")
	requireRefusal(0, "only a directory", "protect", shot+"/scene", "--into", snapshots)
	requireRefusal(0, "mars", "protect", shot, "--into", snapshots, "--copy-at", "mars")
	requireRefusal(memberID, "permission denied", "protect", shot, "--into", snapshots)
	requireRefusal(memberID, "only root", "protect", snapshots, "--into", getPath("own"))
	cluster.RunCommand("protect", shot, "--into", snapshots, "--keep", "30d", "--copy-at", "tokyo")
	requireRefusal(memberID, "only root", "protect", shot, "--clear")

	snapshot := snapshots + "/" + waitForProtection(t, cluster, "vancouver-1", func(protection admin.Protection) bool { return protection.IsOffSite }).RecoverySnapshot
	if output, err := runProgramAsUser(memberID, "ls", "-A", snapshot); err != nil || output != "scene\n" {
		t.Errorf("a member of the show lists %q with the error %v, expected only the scene", output, err)
	}
	if output, err := runProgramAsUser(strangerID, "cat", snapshot+"/scene"); err == nil {
		t.Errorf("a user who cannot enter the show has read %q", output)
	}
	if output, err := runProgramAsUser(strangerID, program, "status", snapshots); err != nil || strings.Contains(output, "shot") || !strings.Contains(output, "on time") {
		t.Errorf("that user's status has the error %v, and should have the state without the name:\n%s", err, output)
	}
	cluster.RunCommand("restore", snapshot, getPath("show/restored"))
	var restored syscall.Stat_t
	if err := syscall.Stat(getPath("show/restored"), &restored); err != nil || restored.Mode&0o777 != 0o755 || restored.Uid != memberID {
		t.Errorf("the restored shot has mode %o, user %d and the error %v, expected those of the shot", restored.Mode, restored.Uid, err)
	}

	// A tree's snapshot omits the scheduled ones in it.
	cluster.RunCommand("protect", shot, "--clear")
	cluster.RunCommand("protect", getPath(""), "--into", snapshots, "--every", "10s", "--copy-at", "tokyo")
	whole := waitForProtection(t, cluster, "vancouver-1", func(protection admin.Protection) bool { return protection.IsOffSite && protection.Path == "/" })
	if entries, err := os.ReadDir(snapshots + "/" + whole.RecoverySnapshot + "/snapshots"); err != nil || len(entries) > 0 {
		t.Errorf("the snapshot contains the snapshots %v, with the error %v", entries, err)
	}

	cluster.RunSimCommand("partition", "vancouver", "tokyo")
	harness.RequireNoError(t, cluster.ControlProcess(sim.KindNode, "vancouver-1", sim.ActionKill))
	waitForProtection(t, cluster, "vancouver-1", func(protection admin.Protection) bool {
		return protection.IsLate && protection.IsOffSite && protection.Failure != ""
	})
	harness.WaitUntil(t, "the metrics report the policy as late", func() error {
		for _, node := range cluster.ReadStatus().Sites[0].Nodes[1:] {
			metrics, err := node.ReadMetrics(t.Context())
			harness.RequireNoError(t, err)
			if count, _ := metrics.SumValues("roamfs_protection_late"); count > 0 { // Only one node has the metric.
				return nil
			}
		}
		return errors.New("no node's metrics do")
	})
	address := startServer(t, exec.Command(program, "dashboard", snapshots), findURL)
	expectResponse(t, "GET", address+"status.json", http.StatusOK, `"late":true`)
}

func TestScheduledSnapshotsListOmissionsAndFollowAChmod(t *testing.T) {
	const ownerID, otherID = 1001, 1002
	if os.Geteuid() != 0 {
		t.Skip("changing the user needs root")
	}
	cluster, program := harness.StartCluster(t, buildTopology(1, 1)), string(harness.Program)
	harness.RequireNoError(t, errors.Join(os.Chmod(string(cluster.Directory), 0o755), os.Chmod(filepath.Dir(program), 0o755)))
	shot, snapshots := cluster.GetPath("vancouver-1", "shot"), cluster.GetPath("vancouver-1", "snapshots")
	writeTreeFiles(t, shot, "saved", "a/private", "a/public", ".roamfs-restore-2027/notes")
	harness.RequireNoError(t, errors.Join(os.Mkdir(snapshots, 0o755), os.Chown(snapshots, ownerID, ownerID), os.Chown(shot, ownerID, ownerID), os.Chmod(shot+"/a/private", 0o600)))
	if output, err := runProgramAsUser(ownerID, program, "protect", shot, "--into", snapshots, "--every", "10s"); err != nil {
		t.Fatalf("protect failed with %v: %s", err, output)
	}
	status := waitForProtection(t, cluster, "vancouver-1", func(protection admin.Protection) bool { return protection.NewestSnapshot != "" })
	if len(status.Omissions) != 1 || status.Omissions[0] != (admin.Omission{Path: "a/private", Cause: "unreadable"}) || status.RecoveryPoint != nil {
		t.Errorf("the status is %+v, expected the omission of a/private and no recovery point", status)
	}
	snapshot := snapshots + "/" + status.NewestSnapshot
	if output, err := runProgramAsUser(otherID, "cat", snapshot+"/a/public", snapshot+"/.roamfs-restore-2027/notes"); err != nil || output != "savedsaved" {
		t.Errorf("another user reads %q with the error %v, expected both files", output, err)
	}
	harness.RequireNoError(t, os.Chmod(shot, 0o700))
	harness.WaitUntil(t, "the earlier snapshot excludes that user", func() error {
		if output, _ := runProgramAsUser(otherID, "cat", snapshot+"/a/public"); !strings.Contains(output, "ermission denied") {
			return fmt.Errorf("cat prints %q", output)
		}
		return nil
	})
	report, err := operator.RunJSON[admin.Status](t.Context(), harness.Program, "status", shot)
	harness.RequireNoError(t, err)
	if count := report.Sites[0].Nodes[0].MountCount; int(count) > len(cluster.ReadStatus().Sites[0].Mounts) {
		t.Errorf("the node counts %d mounts, expected none for the policy", count)
	}
	if output, err := runProgramAsUser(ownerID, "cat", snapshot+"/a/public"); err != nil {
		t.Errorf("the owner reads %q with the error %v", output, err)
	}
	cluster.RequireCleanAudit("vancouver-1")
}
