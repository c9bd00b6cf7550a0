package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/sim"
)

// workerTimeout detects a worker whose calls hang.
const workerTimeout = 30 * time.Second

// worker is a "bench promises run" process.
type worker struct {
	name, site string
	// targetFlags select a mount point or the Go client.
	targetFlags []string
}

// listWorkers returns one worker per mount, and one per site for the Go clients.
func (r *promisesRun) listWorkers() (workers []worker) {
	for _, site := range r.status.Sites {
		for _, mount := range site.Mounts {
			workers = append(workers, worker{mount.ID, site.Name, []string{"--mount", mount.Path}})
		}
		files := site.Mounts[0]
		workers = append(workers, worker{site.Name + "-go", site.Name, []string{"--cluster", files.ClusterPath, "--cert", files.CertificatePath}})
	}
	return workers
}

// runPhase runs the workers until they exit. If during is not nil, it stops them when during returns.
func (r *promisesRun) runPhase(ctx context.Context, phase string, workers []worker, clientCount int, during func() error) error {
	r.reportProgress("Running the phase %s with %d clients", phase, len(workers)*clientCount)
	workerContext, stopWorkers := context.WithCancel(ctx)
	defer stopWorkers()
	var group errgroup.Group
	for _, w := range workers {
		command := r.buildWorkerCommand(workerContext, phase, w, clientCount)
		group.Go(func() error {
			output, err := command.CombinedOutput()
			logPath := strings.TrimSuffix(r.getRecordPath(phase+"-"+w.name), ".jsonl") + ".log"
			if command.ProcessState != nil && command.ProcessState.Success() {
				err = nil // The context's error is no failure of the worker.
			}
			if err = errors.Join(err, os.WriteFile(logPath, output, 0o644)); err != nil {
				return fmt.Errorf("worker %s in the phase %s: %w\n%s", w.name, phase, err, sim.DescribeLog(logPath))
			}
			return nil
		})
	}
	var err error
	if during != nil {
		err = during()
		stopWorkers()
	}
	watchdog := time.AfterFunc(workerTimeout, r.abortProcesses)
	defer watchdog.Stop()
	return errors.Join(err, group.Wait())
}

func (r *promisesRun) buildWorkerCommand(ctx context.Context, phase string, w worker, clientCount int) *exec.Cmd {
	command := exec.CommandContext(ctx, string(r.Program), append([]string{
		"bench", "promises", "run", "--phase", phase, "--record", r.getRecordPath(phase + "-" + w.name),
		"--name", w.name, "--site", w.site, "--site-names", strings.Join(r.topology.GetSiteNames(), ","),
		"--first-client", strconv.Itoa(r.nextClient), "--clients", strconv.Itoa(clientCount),
		"--groups", strconv.Itoa(r.options.GroupCount), "--seed", strconv.FormatUint(r.options.Seed, 10),
		"--think-time", r.options.ThinkTime.String(),
	}, w.targetFlags...)...)
	r.nextClient += clientCount
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = workerTimeout + 10*time.Second
	return command
}

// abortProcesses makes every node and mount log its goroutines and exit, which fails the blocked calls.
func (r *promisesRun) abortProcesses() {
	r.reportProgress("The workers are still running after %s", workerTimeout)
	if status, err := r.simulation.GetStatus(); err == nil {
		status.SignalProcesses(syscall.SIGQUIT)
	}
}
