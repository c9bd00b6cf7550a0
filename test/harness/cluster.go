package harness

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

// hangTimeout is how long a cluster may run before its test counts as hung.
const hangTimeout = 6 * time.Minute

// Cluster is the simulation of one test. Its methods end the test on an error, so only the test's
// goroutine may call them; other goroutines use Simulation and Program.
type Cluster struct {
	*sim.Simulation
	t        *testing.T
	watchdog *time.Timer
}

// NewCluster prepares a directory for a simulation that the test starts itself.
func NewCluster(t *testing.T) *Cluster {
	t.Helper()
	directory, err := os.MkdirTemp("", "cluster-") //nolint:usetesting // The logs of a failed test must outlive it.
	RequireNoError(t, err)
	simulation, err := sim.Open(directory)
	RequireNoError(t, err)
	c := &Cluster{Simulation: simulation, t: t}
	c.watchdog = time.AfterFunc(hangTimeout, c.abortProcesses)
	t.Cleanup(func() {
		c.watchdog.Stop()
		c.cleanUpDirectory()
	})
	return c
}

// StartCluster returns a new cluster whose mounts work.
func StartCluster(t *testing.T, topology *sim.Topology) *Cluster {
	t.Helper()
	c := NewCluster(t)
	c.StartProcesses(topology)
	return c
}

// StartProcesses starts the cluster, with its data if it has run before.
func (c *Cluster) StartProcesses(topology *sim.Topology) {
	c.t.Helper()
	launch, err := c.Start(c.t.Context(), string(Program), topology)
	RequireNoError(c.t, err)
	c.t.Cleanup(func() {
		if err := launch.Close(); err != nil {
			c.t.Error(err)
		}
	})
}

// ResetHangTimeout lets subtests that share the cluster each have the whole timeout.
func (c *Cluster) ResetHangTimeout() { c.watchdog.Reset(hangTimeout) }

// abortProcesses makes every process log its goroutines and exit, which fails the blocked calls.
func (c *Cluster) abortProcesses() {
	c.t.Errorf("the test is still running after %s", hangTimeout)
	status, err := c.GetStatus()
	if err != nil {
		c.t.Error(err)
		return
	}
	status.SignalProcesses(syscall.SIGQUIT)
}

func (c *Cluster) cleanUpDirectory() {
	if err := c.Stop(); err != nil {
		c.t.Errorf("stop the simulation: %v", err)
		return // A mount may remain, and removal would descend into it.
	}
	logPaths, _ := filepath.Glob(c.Directory.GetLogDirectory() + "/*.log") // The pattern is valid.
	for _, path := range logPaths {
		content, err := os.ReadFile(path)
		for _, marker := range []string{"\npanic: ", "\nfatal error: ", "\nWARNING: DATA RACE"} {
			if index := bytes.Index(append([]byte("\n"), content...), []byte(marker)); err == nil && index >= 0 {
				c.t.Errorf("%s reports:\n%.3000s", path, content[index:])
			}
		}
	}
	removedPath := string(c.Directory)
	if c.t.Failed() {
		removedPath = c.Directory.GetDataDirectory("")
		for _, path := range logPaths {
			c.t.Log(sim.DescribeLog(path))
		}
	}
	RequireNoError(c.t, os.RemoveAll(removedPath))
}

// GetPath returns a path within the mount with the given ID, such as "tokyo-1".
func (c *Cluster) GetPath(mountID string, elements ...string) string {
	return filepath.Join(c.Directory.GetMountPath(mountID), filepath.Join(elements...))
}

// RunCommand runs a roamfs command that must succeed, and returns its standard output.
func (c *Cluster) RunCommand(arguments ...string) []byte {
	c.t.Helper()
	output, err := Program.RunCommand(c.t.Context(), arguments...)
	RequireNoError(c.t, err)
	return output
}

// GetSimArguments returns the arguments of a "sim" subcommand for this cluster.
func (c *Cluster) GetSimArguments(arguments ...string) []string {
	return slices.Concat([]string{"sim"}, arguments, []string{"--dir", string(c.Directory)})
}

// RunSimCommand runs a "sim" subcommand that must succeed, and returns its standard output.
func (c *Cluster) RunSimCommand(arguments ...string) []byte {
	c.t.Helper()
	return c.RunCommand(c.GetSimArguments(arguments...)...)
}

// ReadStatus returns the output of "sim status --json".
func (c *Cluster) ReadStatus() *sim.Status {
	c.t.Helper()
	status, err := operator.RunJSON[*sim.Status](c.t.Context(), Program, c.GetSimArguments("status")...)
	RequireNoError(c.t, err)
	return status
}

// RunWorkload runs a workload that must complete at least one operation, with no error or mismatch.
func (c *Cluster) RunWorkload(workload shotbench.Options) shotbench.Result {
	c.t.Helper()
	result, err := shotbench.Run(c.t.Context(), workload)
	if err != nil || result.Operations == 0 {
		c.t.Fatalf("%s in %v: got %+v and error %v", workload.Command, workload.Directories, result, err)
	}
	return result
}

// CheckOwner returns an error unless site owns the file or directory at path.
func (c *Cluster) CheckOwner(path, site string) error {
	c.t.Helper()
	location, err := Program.LocateFragment(c.t.Context(), path)
	RequireNoError(c.t, err)
	if location.Owner != site {
		return fmt.Errorf("%s is owned by %s, expected %s", path, location.Owner, site)
	}
	return nil
}

// RequireCleanAudit waits until fsck finds no transfer or repair in progress. Any damage that fsck
// reports meanwhile ends the test.
func (c *Cluster) RequireCleanAudit(mountID string) {
	c.t.Helper()
	WaitUntil(c.t, "fsck is clean", func() error {
		audit, err := Program.AuditCluster(c.t.Context(), c.GetPath(mountID))
		if audit.MultipleOwners+audit.NoOwner+audit.DanglingEntries+audit.Corrupt > 0 {
			c.t.Fatalf("fsck found damage: %+v", audit)
		}
		if err == nil && (audit.Fragments == 0 || audit != operator.Audit{Fragments: audit.Fragments}) {
			return fmt.Errorf("fsck reports %+v", audit)
		}
		return err
	})
}
