// Package bench holds the scenarios of "roamfs bench" and "roamfs demo".
//
// Each scenario starts its own simulation in a new directory and uses it only as users do: through
// mounts and commands. The workloads verify every byte they read, and a scenario fails on the first
// phase with an error or a mismatch, so it never reports a figure for a wrong result.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

// Launcher holds what every scenario needs to start its simulation.
type Launcher struct {
	Program operator.Program
	// Directory is an empty or missing directory for the simulation, which is kept afterwards. If it
	// is "", a temporary directory is used, of which only the logs of a failed run remain.
	Directory string
	// Progress receives one line for each step.
	Progress io.Writer
}

// environment is a running simulation.
type environment struct {
	Launcher
	simulation *sim.Simulation
	topology   *sim.Topology
}

// runScenario calls scenario between the start and the stop of a new simulation.
func (l Launcher) runScenario(ctx context.Context, topology *sim.Topology, scenario func(*environment) error) error {
	if err := topology.Validate(); err != nil {
		return err
	}
	simulation, err := l.createSimulation()
	if err != nil {
		return err
	}
	e := &environment{Launcher: l, simulation: simulation, topology: topology}
	e.reportProgress("Starting %d sites in %s", len(topology.Sites), simulation.Directory)
	launch, err := simulation.Start(ctx, string(l.Program), topology)
	if err == nil {
		err = errors.Join(scenario(e), launch.Close())
	}
	if ctx.Err() != nil {
		return errors.Join(context.Cause(ctx), e.removeTemporaryFiles(false))
	}
	if err != nil {
		err = fmt.Errorf("%w\nthe logs are in %q", err, simulation.Directory.GetLogDirectory())
	}
	return errors.Join(err, e.removeTemporaryFiles(err != nil))
}

func (l Launcher) createSimulation() (*sim.Simulation, error) {
	if l.Directory == "" {
		path, err := os.MkdirTemp("", "roamfs-")
		if err != nil {
			return nil, err
		}
		return sim.Open(path)
	}
	if entries, _ := os.ReadDir(l.Directory); len(entries) > 0 { // Start reports any other problem.
		return nil, fmt.Errorf("--dir %q is not empty, and a measurement needs a new cluster", l.Directory)
	}
	return sim.Open(l.Directory)
}

func (e *environment) removeTemporaryFiles(keepLogs bool) error {
	if e.Directory != "" {
		return nil
	}
	path := string(e.simulation.Directory)
	if keepLogs {
		path = e.simulation.Directory.GetDataDirectory("")
	}
	return os.RemoveAll(path)
}

// getPath returns relativePath within the site's mount with the given index, counted from 1.
func (e *environment) getPath(site string, mountIndex int, relativePath string) string {
	return filepath.Join(e.simulation.Directory.GetMountPath(sim.FormatProcessID(site, mountIndex)), relativePath)
}

func (e *environment) reportProgress(format string, arguments ...any) {
	fmt.Fprintf(e.Progress, format+"\n", arguments...)
}
