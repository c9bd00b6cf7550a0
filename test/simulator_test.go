package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/moby/sys/mountinfo"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// readProcessState returns the state letter of a process, or "" if it has exited.
func readProcessState(pid int) string {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, fields, _ := strings.Cut(string(content), ") ")
	if err != nil || strings.ContainsAny(fields[:1], "ZX") {
		return ""
	}
	return fields[:1]
}

func requireNothingRemains(t *testing.T, cluster *harness.Cluster, status *sim.Status) {
	t.Helper()
	if mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(string(cluster.Directory))); err != nil || len(mounts) > 0 {
		t.Errorf("%d mounts remain, with error %v", len(mounts), err)
	}
	// A process releases the simulation's lock an instant before the kernel marks it as exited.
	harness.WaitUntil(t, "all processes have exited", func() error {
		for _, pid := range append(status.ListPIDs(), status.PID) {
			if state := readProcessState(pid); state != "" {
				return fmt.Errorf("process %d has state %s", pid, state)
			}
		}
		return nil
	})
}

func requireSimError(t *testing.T, cluster *harness.Cluster, expected string, arguments ...string) {
	t.Helper()
	if _, err := harness.Program.RunCommand(t.Context(), cluster.GetSimArguments(arguments...)...); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("sim %v: got error %v, expected %q", arguments, err, expected)
	}
}

func TestSimDownLeavesNothing(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{
		"running supervisor": syscall.SIGCONT, "paused supervisor": syscall.SIGSTOP, "killed supervisor": syscall.SIGKILL,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.NewCluster(t)
			cluster.RunSimCommand("up", "--detach", "--sites", "1", "--mounts-per-site", "3")
			status := cluster.ReadStatus()
			busyMount, err := os.Open(cluster.GetPath("vancouver-1"))
			harness.RequireNoError(t, err)
			defer busyMount.Close()
			cluster.RunSimCommand("node", "pause", "vancouver-1")
			cluster.RunSimCommand("mount", "pause", "vancouver-2")
			cluster.RunSimCommand("mount", "kill", "vancouver-3")
			harness.RequireNoError(t, syscall.Kill(status.PID, signal))
			cluster.RunSimCommand("down")
			requireNothingRemains(t, cluster, status)
			cluster.RunSimCommand("down")
			requireSimError(t, cluster, "no simulation is running", "status")
		})
	}
}

func TestForegroundSimulationEndsWithItsCommand(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			cluster := harness.NewCluster(t)
			command := exec.CommandContext(t.Context(), string(harness.Program), cluster.GetSimArguments("up", "--sites", "1")...)
			command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			harness.RequireNoError(t, command.Start())
			harness.WaitUntil(t, "the simulation runs", func() error { _, err := cluster.GetStatus(); return err })
			status := cluster.ReadStatus()
			harness.RequireNoError(t, syscall.Kill(-command.Process.Pid, signal)) // Ctrl-C signals the group.
			if err := command.Wait(); signal == syscall.SIGINT {
				harness.RequireNoError(t, err)
			} else {
				harness.WaitUntil(t, "the supervisor exits", func() error {
					if readProcessState(status.PID) != "" {
						return errors.New("it is running")
					}
					return nil
				})
			}
			requireNothingRemains(t, cluster, status)
		})
	}
}

func TestSimulationsAreIndependent(t *testing.T) {
	first, second := harness.StartCluster(t, sim.NewTopology(1)), harness.StartCluster(t, sim.NewTopology(1))
	requireSimError(t, first, "already running", "up", "--detach")
	harness.RequireNoError(t, saveFile(first.GetPath("vancouver-1", "file"), []byte("first")))
	harness.RequireNoError(t, saveFile(second.GetPath("vancouver-1", "file"), []byte("second")))
	second.RunSimCommand("down")
	requireSimError(t, second, "holds a cluster with 16 shards", "up", "--detach", "--shards", "4")
	harness.RequireNoError(t, harness.CheckContent(first.GetPath("vancouver-1", "file"), []byte("first")))
}

func TestLinkCommands(t *testing.T) {
	cluster := harness.NewCluster(t)
	cluster.RunSimCommand("up", "--detach", "--sites", "3", "--nodes-per-site", "1", "--mounts-per-site", "0")
	for _, test := range []struct{ command, expected string }{
		{"heal", "vancouver-tokyo 150 1000 true, vancouver-london 130 1000 true, tokyo-london 150 1000 true"},
		{"link tokyo vancouver --rtt 20ms", "vancouver-tokyo 20 1000 true, vancouver-london 130 1000 true, tokyo-london 150 1000 true"},
		{"link london tokyo --mbit 2.5 --down", "vancouver-tokyo 20 1000 true, vancouver-london 130 1000 true, tokyo-london 150 2.5 false"},
		{"link tokyo london --up", "vancouver-tokyo 20 1000 true, vancouver-london 130 1000 true, tokyo-london 150 2.5 true"},
		{"partition vancouver tokyo,london", "vancouver-tokyo 20 1000 false, vancouver-london 130 1000 false, tokyo-london 150 2.5 true"},
		{"heal", "vancouver-tokyo 20 1000 true, vancouver-london 130 1000 true, tokyo-london 150 2.5 true"},
	} {
		cluster.RunSimCommand(strings.Fields(test.command)...)
		status, err := operator.RunJSON[struct{ Links []map[string]any }](t.Context(), harness.Program, cluster.GetSimArguments("status")...)
		harness.RequireNoError(t, err)
		var links []string
		for _, link := range status.Links {
			links = append(links, fmt.Sprint(link["a"], "-", link["b"], " ", link["rtt_ms"], link["mbit_s"], link["up"]))
		}
		if difference := cmp.Diff(test.expected, strings.Join(links, ", ")); difference != "" {
			t.Fatalf("after %q: %s", test.command, difference)
		}
	}
	cluster.RunSimCommand("link", "tokyo", "vancouver", "--down", "--one-way")
	if link := cluster.ReadStatus().Links[0]; link.IsUp || !link.IsUpAToB || link.IsUpBToA {
		t.Errorf("got %+v, expected only tokyo to vancouver to be down", link)
	}
	requireSimError(t, cluster, `unknown site "perth"`, "link", "tokyo", "perth", "--down")
	requireSimError(t, cluster, "listed twice", "partition", "tokyo", "tokyo,london")
	requireSimError(t, cluster, "--lan-faults", "node", "isolate", "tokyo-1")
}

func TestProcessCommands(t *testing.T) {
	cluster := harness.NewCluster(t)
	cluster.RunSimCommand("up", "--detach", "--sites", "1", "--lan-faults")
	getNode := func() sim.ProcessStatus { return cluster.ReadStatus().Sites[0].Nodes[0] }
	requireSave := func(text string) {
		t.Helper()
		harness.RequireNoError(t, saveFile(cluster.GetPath("vancouver-1", "file"), []byte(text)))
	}

	cluster.RunSimCommand("node", "pause", "vancouver-1")
	if node := getNode(); node.State != sim.StatePaused || readProcessState(node.PID) != "T" {
		t.Errorf("got %+v with kernel state %q, expected a stopped process", node, readProcessState(node.PID))
	}
	requireSave("one node is paused")
	cluster.RunSimCommand("node", "resume", "vancouver-1")
	cluster.RunSimCommand("node", "isolate", "vancouver-1")
	requireSave("one node is isolated")

	requireSimError(t, cluster, "it is up", "node", "wipe", "vancouver-1")
	cluster.RunSimCommand("node", "kill", "vancouver-1")
	cluster.RunSimCommand("node", "wipe", "vancouver-1")
	if entries, err := os.ReadDir(getNode().DataDirectory); err != nil || len(entries) > 0 || getNode().State != sim.StateDown {
		t.Errorf("got %+v with %d entries and error %v, expected an empty disk", getNode(), len(entries), err)
	}
	cluster.RunSimCommand("heal")
	cluster.RunSimCommand("node", "start", "vancouver-1")
	cluster.RunSimCommand("mount", "kill", "vancouver-1")
	cluster.RunSimCommand("mount", "start", "vancouver-1")
	harness.RequireNoError(t, harness.CheckContent(cluster.GetPath("vancouver-1", "file"), []byte("one node is isolated")))
	cluster.RequireCleanAudit("vancouver-1")

	cluster.RunSimCommand("node", "isolate", "vancouver-2")
	cluster.RunSimCommand("node", "isolate", "vancouver-3")
	if err := saveFile(cluster.GetPath("vancouver-1", "minority"), nil); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("a save without a majority returned %v, expected EHOSTUNREACH", err)
	}
}
