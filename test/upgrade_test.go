package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// upgradeStatus is the output of "upgrade status --json".
type upgradeStatus struct {
	ActiveFormat format.Version `json:"active_format"`
	IsFinalized  bool           `json:"finalized"`
	CanGoBack    bool           `json:"can_go_back"`
	Obstacles    []string       `json:"obstacles"`
}

// upgradeRun is a cluster of two sites whose processes start the program at installedPath.
type upgradeRun struct {
	*harness.Cluster
	t                      *testing.T
	oldProgram, newProgram operator.Program
	installedPath          string
	adminFlags             []string
	load                   *upgradeLoad
}

var upgradeMountIDs = []string{"vancouver-1", "tokyo-1", "vancouver-2", "tokyo-2"}

func startUpgradeRun(t *testing.T, oldProgram, newProgram operator.Program) *upgradeRun {
	run := &upgradeRun{t: t, oldProgram: oldProgram, newProgram: newProgram, installedPath: t.TempDir() + "/roamfs"}
	installProgram(t, run.installedPath, oldProgram)
	harness.Program = operator.Program(run.installedPath)
	run.Cluster = harness.NewCluster(t)
	run.RunSimCommand("up", "--detach", "--sites", "2", "--mounts-per-site", "2", "--shards", "4")
	run.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "4ms")
	status := run.ReadStatus()
	run.adminFlags = []string{"--cluster", status.AdminClusterPath, "--cert", status.AdminCertificatePath}
	return run
}

func TestRollingUpgradeFailsNoCall(t *testing.T) {
	run := startUpgradeRun(t, harness.Program, buildNextProgram(t))
	harness.RequireNoError(t, errors.Join(os.Mkdir(run.GetPath("vancouver-1", "shared"), 0o755), os.Mkdir(run.GetPath("vancouver-1", "local"), 0o755)))
	run.RunCommand("hold", run.GetPath("vancouver-1", "local"), "--at", "vancouver")
	run.load = startUpgradeLoad(t, run.Cluster, "shared", upgradeMountIDs...)

	// New mounts meet old nodes, old mounts meet new nodes, and rows move between the two programs in both directions.
	run.restartMount("vancouver-1", run.newProgram)
	for _, id := range []string{"tokyo-1", "tokyo-2", "tokyo-3", "vancouver-1"} {
		run.restartNode(id, run.newProgram)
	}
	run.moveSharedDirectory()
	run.requireFailure(run.newProgram, run.getUpgradeArguments("finalize"), `node "vancouver-2" knows formats up to`, `at site "tokyo" knows formats up to`)
	run.restartNode("tokyo-2", run.oldProgram)
	run.moveSharedDirectory()
	for _, id := range []string{"vancouver-2", "tokyo-2", "vancouver-3"} {
		run.restartNode(id, run.newProgram)
	}
	run.requireFailure(run.newProgram, run.getUpgradeArguments("finalize"), `mount "vancouver-2" on 127.0.0.1`)
	for _, id := range upgradeMountIDs[1:] {
		run.restartMount(id, run.newProgram)
	}
	run.requireFailure(run.oldProgram, run.getUpgradeArguments("finalize"), "run the command with the new version")
	run.requireFailure(run.newProgram, []string{"upgrade", "finalize", "--cluster", run.adminFlags[1], "--cert", run.findProcess(sim.KindMount, "tokyo-1").CertificatePath}, "expected the role admin")
	run.moveSharedDirectory()
	if status := run.readUpgradeStatus(); status.ActiveFormat != format.Latest || !status.CanGoBack || len(status.Obstacles) > 0 || run.hasCompressedRows() {
		t.Fatalf("status is %+v, expected the old format and no obstacle; rows of the new format exist: %t", status, run.hasCompressedRows())
	}

	run.finalizeInCut()
	run.moveSharedDirectory()
	if !run.hasCompressedRows() {
		t.Error("no handoff has carried a row of the new format")
	}
	run.requireOldProgramsAreRefused()
	run.load.checkFiles(t, "vancouver", "tokyo")
	run.RequireCleanAudit("tokyo-1")
}

func TestNewClusterAndNewSiteUseTheLatestFormat(t *testing.T) {
	program := buildNextProgram(t)
	run := startUpgradeRun(t, program, program)
	run.waitUntilFinalized()
	run.RunSimCommand("site", "destroy", "tokyo")
	run.RunCommand(append([]string{"site", "remove", "tokyo", "--accept-loss"}, run.adminFlags...)...)
	run.RunSimCommand("site", "add", "tokyo")
	run.waitUntilFinalized()
}

func (run *upgradeRun) getUpgradeArguments(subcommand string) []string {
	return append([]string{"upgrade", subcommand}, run.adminFlags...)
}

func (run *upgradeRun) readUpgradeStatus() upgradeStatus {
	status, err := operator.RunJSON[upgradeStatus](run.t.Context(), run.newProgram, run.getUpgradeArguments("status")...)
	harness.RequireNoError(run.t, err)
	return status
}

func (run *upgradeRun) waitUntilFinalized() {
	harness.WaitUntil(run.t, "all sites use the new format", func() error {
		if status := run.readUpgradeStatus(); !status.IsFinalized || status.ActiveFormat != nextFormat {
			return fmt.Errorf("status is %+v", status)
		}
		return nil
	})
}

func (run *upgradeRun) requireFailure(program operator.Program, arguments []string, expectedTexts ...string) {
	run.t.Helper()
	_, err := program.RunCommand(run.t.Context(), arguments...)
	for _, expected := range expectedTexts {
		if err == nil || !strings.Contains(err.Error(), expected) {
			run.t.Fatalf("the error of %q is %v, expected %q", arguments, err, expected)
		}
	}
}

func (run *upgradeRun) findProcess(kind sim.ProcessKind, id string) sim.ProcessStatus {
	var processes []sim.ProcessStatus
	for _, site := range run.ReadStatus().Sites {
		processes = append(processes, map[sim.ProcessKind][]sim.ProcessStatus{sim.KindNode: site.Nodes, sim.KindMount: site.Mounts}[kind]...)
	}
	return processes[slices.IndexFunc(processes, func(process sim.ProcessStatus) bool { return process.ID == id })]
}

// stopProcess sends SIGTERM, as systemd does.
func (run *upgradeRun) stopProcess(kind sim.ProcessKind, id string) {
	harness.RequireNoError(run.t, syscall.Kill(run.findProcess(kind, id).PID, syscall.SIGTERM))
	harness.WaitUntil(run.t, id+" has exited", func() error {
		if state := run.findProcess(kind, id).State; state != sim.StateDown {
			return errors.New(state)
		}
		return nil
	})
}

// startProcess leaves the new program installed.
func (run *upgradeRun) startProcess(kind sim.ProcessKind, id string, program operator.Program) error {
	installProgram(run.t, run.installedPath, program)
	if program != run.newProgram {
		defer installProgram(run.t, run.installedPath, run.newProgram)
	}
	return run.ControlProcess(kind, id, sim.ActionStart)
}

// restartNode follows docs/deployment.md.
func (run *upgradeRun) restartNode(id string, program operator.Program) {
	run.stopProcess(sim.KindNode, id)
	harness.RequireNoError(run.t, run.startProcess(sim.KindNode, id, program))
	run.waitUntilHealthy()
	run.load.waitForSaves(run.t)
}

func (run *upgradeRun) waitUntilHealthy() {
	harness.WaitUntil(run.t, "both sites are healthy", func() error {
		if output := run.RunCommand(append([]string{"status"}, run.adminFlags...)...); bytes.Count(output, []byte("  healthy")) != 2 {
			return errors.New(string(output))
		}
		return nil
	})
}

// restartMount takes the load off the mount meanwhile, as a farm drains a machine.
func (run *upgradeRun) restartMount(id string, program operator.Program) {
	run.load.changeMounts("shared", slices.DeleteFunc(slices.Clone(upgradeMountIDs), func(other string) bool { return other == id })...)
	run.stopProcess(sim.KindMount, id)
	harness.RequireNoError(run.t, run.startProcess(sim.KindMount, id, program))
	run.load.changeMounts("shared", upgradeMountIDs...)
	run.load.waitForSaves(run.t)
}

// moveSharedDirectory gives a new command to an old mount until that is restarted. The hold keeps the load from moving the directory back.
func (run *upgradeRun) moveSharedDirectory() {
	for _, site := range []string{"tokyo", "vancouver"} {
		run.RunCommand("hold", run.GetPath("vancouver-2", "shared"), "--at", site)
		run.RunCommand("move", run.GetPath("vancouver-2", "shared"), "--to", site, "--wait")
		run.load.waitForSaves(run.t)
	}
}

// hasCompressedRows searches the Raft logs, whose commands have rows only in handoffs.
func (run *upgradeRun) hasCompressedRows() bool {
	paths, err := filepath.Glob(run.Directory.GetDataDirectory("*") + "/raft/log/*")
	if err != nil || len(paths) == 0 {
		run.t.Fatalf("found no Raft log (error %v)", err)
	}
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path) // The node may have removed the segment.
		return bytes.Contains(content, []byte(compressedRowPrefix))
	})
}

// finalizeInCut cuts the link between the sites. The command fails while tokyo does not answer it either. It is then killed
// between two stages, and repeated.
func (run *upgradeRun) finalizeInCut() {
	// An owner waits for the leases of a site that is cut off, so the load uses files that tokyo has never read.
	run.load.changeMounts("local", "vancouver-1", "vancouver-2")
	run.RunSimCommand("partition", "vancouver", "tokyo")
	controlTokyo := func(action sim.Action) {
		for index := range 3 {
			harness.RequireNoError(run.t, run.ControlProcess(sim.KindNode, sim.FormatProcessID("tokyo", index+1), action))
		}
	}
	controlTokyo(sim.ActionPause)
	run.requireFailure(run.newProgram, run.getUpgradeArguments("finalize"), `site "tokyo" is unreachable`)
	controlTokyo(sim.ActionResume)
	run.waitUntilHealthy()
	if status := run.readUpgradeStatus(); !status.CanGoBack {
		run.t.Fatalf("status after the failure is %+v, expected no change", status)
	}

	command := exec.CommandContext(run.t.Context(), string(run.newProgram), run.getUpgradeArguments("finalize")...)
	progress, err := command.StderrPipe()
	harness.RequireNoError(run.t, errors.Join(err, command.Start()))
	// The command prints a line before each stage, so SIGPIPE ends it before the second or the third.
	_, err = bufio.NewReader(progress).ReadString('\n')
	harness.RequireNoError(run.t, errors.Join(err, progress.Close()))
	if command.Wait() == nil {
		run.t.Fatal("the command has survived the loss of its standard error")
	}
	if status := run.readUpgradeStatus(); status.CanGoBack || status.IsFinalized {
		run.t.Fatalf("status after the interruption is %+v, expected an unfinished change", status)
	}
	startTime := time.Now()
	status, err := operator.RunJSON[upgradeStatus](run.t.Context(), run.newProgram, run.getUpgradeArguments("finalize")...)
	if err != nil || !status.IsFinalized || status.ActiveFormat != nextFormat {
		run.t.Fatalf("the result of finalize is %+v (error %v), expected format %d", status, err, nextFormat)
	}
	run.t.Logf("finalize took %v", time.Since(startTime))
	run.load.waitForSaves(run.t)

	run.RunSimCommand("heal")
	for _, id := range upgradeMountIDs {
		harness.RequireNoError(run.t, retryRefusals(func() error { return readSharedFiles(run.GetPath(id)) }))
	}
	run.load.changeMounts("shared", upgradeMountIDs...)
}

// readSharedFiles reads all files that the load uses, which fails until each of their shards has noticed a heal.
func readSharedFiles(mountPath string) error {
	entries, err := os.ReadDir(mountPath + "/shared")
	for _, entry := range entries {
		_, readErr := os.ReadFile(mountPath + "/shared/" + entry.Name())
		err = errors.Join(err, readErr)
	}
	return err
}

func (run *upgradeRun) requireOldProgramsAreRefused() {
	const refusal = "too old for the cluster's format"
	run.requireFailure(run.oldProgram, append([]string{"status"}, run.adminFlags...), refusal)
	run.requireFailure(run.oldProgram, []string{"fsck", run.GetPath("tokyo-1")}, "install a newer version")
	mount := run.findProcess(sim.KindMount, "tokyo-1")
	run.requireFailure(run.oldProgram, []string{"mount", "--allow-untraceable-callers", "--cluster", mount.ClusterPath, "--cert", mount.CertificatePath, run.t.TempDir()}, refusal)

	run.stopProcess(sim.KindNode, "tokyo-3")
	if err := run.startProcess(sim.KindNode, "tokyo-3", run.oldProgram); !strings.Contains(fmt.Sprint(err), fmt.Sprint("it has format version ", nextFormat)) {
		run.t.Fatalf("the error of an old node is %v, expected one about its data directory", err)
	}
	// On an empty disk it starts, but its peers refuse it. The new program is then rebuilt, and takes the format from its site.
	run.RunSimCommand("node", "wipe", "tokyo-3")
	harness.RequireNoError(run.t, run.startProcess(sim.KindNode, "tokyo-3", run.oldProgram))
	harness.WaitUntil(run.t, "status shows why tokyo-3 is down", func() error {
		if output := run.RunCommand("status", run.GetPath("tokyo-1")); !bytes.Contains(output, []byte(refusal)) {
			return errors.New(string(output))
		}
		return nil
	})
	run.restartNode("tokyo-3", run.newProgram)
	run.stopProcess(sim.KindNode, "tokyo-3")
	if err := run.startProcess(sim.KindNode, "tokyo-3", run.oldProgram); err == nil {
		run.t.Fatal("the old program has opened the rebuilt data directory")
	}
	harness.RequireNoError(run.t, run.startProcess(sim.KindNode, "tokyo-3", run.newProgram))
}
