package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/history/workload"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

// workerTimeout detects a worker that hangs outside the operations of its record.
const workerTimeout = hangTimeout + 20*time.Second

// worker is a "bench promises run" process.
type worker struct {
	// name is that of the mount in the record.
	name, site, profile string
	clientCount         int
	// targetFlags select a mount point or the Go client.
	targetFlags []string
}

// listWorkers returns the workers of the general profile with the default number of clients.
func (r *promisesRun) listWorkers() []worker {
	return r.listProfileWorkers(workload.ProfileGeneral, r.options.ClientCount)
}

// listProfileWorkers returns one worker per mount and, for some profiles, one per site for the Go clients.
func (r *promisesRun) listProfileWorkers(profile string, clientCount int) (workers []worker) {
	for _, site := range r.status.Sites {
		for _, mount := range site.Mounts {
			workers = append(workers, worker{mount.ID, site.Name, profile, clientCount, []string{"--mount", mount.Path}})
		}
		if files := site.Mounts[0]; slices.Contains([]string{workload.ProfileGeneral, workload.ProfileMethods, workload.ProfileLocks, workload.ProfileSharedLocks, workload.ProfileSealing}, profile) {
			workers = append(workers, worker{
				site.Name + "-go-" + profile, site.Name, profile, clientCount, []string{"--cluster", files.ClusterPath, "--cert", files.CertificatePath},
			})
		}
	}
	return workers
}

// listLoadWorkers returns the workers of the general profile and of all selected ones.
func (r *promisesRun) listLoadWorkers() []worker {
	workers := r.listWorkers()
	clientCounts := map[string]int{
		workload.ProfileLocks: r.options.GroupCount, workload.ProfileSharedLocks: r.options.GroupCount, workload.ProfileAppendFlag: r.options.GroupCount, workload.ProfileSealing: r.options.GroupCount, workload.ProfileMappings: 1,
		workload.ProfileAccess: r.options.GroupCount,
	}
	for _, profile := range workload.ListProfileNames() {
		if profile != workload.ProfileGeneral && slices.Contains(r.options.Profiles, profile) {
			workers = append(workers, r.listProfileWorkers(profile, cmp.Or(clientCounts[profile], r.options.ClientCount))...)
		}
	}
	return workers
}

func (r *promisesRun) getWorkerRecordPath(phase string, w worker) string {
	return r.getRecordPath(strings.Join([]string{phase, w.profile, w.name}, "-"))
}

// runPhase runs the workers until they exit. If during is not nil, it stops them when during returns.
// If a call hangs, it ends the context of during and aborts all processes.
func (r *promisesRun) runPhase(ctx context.Context, phase string, workers []worker, during func(context.Context) error) error {
	r.reportProgress("Running the phase %s with %d processes", phase, len(workers))
	workerContext, stopWorkers := context.WithCancel(ctx)
	defer stopWorkers()
	var group errgroup.Group
	var processes []*os.Process
	var recordPaths []string
	for _, w := range workers {
		process, err := r.startWorker(workerContext, &group, phase, w)
		if err != nil {
			stopWorkers()
			return errors.Join(err, group.Wait())
		}
		processes, recordPaths = append(processes, process), append(recordPaths, r.getWorkerRecordPath(phase, w))
	}
	watchContext, endWatch := context.WithCancelCause(ctx)
	defer endWatch(nil)
	var watchdog errgroup.Group
	watchdog.Go(func() error {
		endWatch(waitForHang(watchContext, recordPaths, hangTimeout))
		err := context.Cause(watchContext)
		if ctx.Err() != nil || errors.Is(err, context.Canceled) {
			return nil
		}
		r.reportProgress("Aborting the run: %v", err)
		r.abortProcesses(processes)
		return fmt.Errorf("%w; the stacks of all goroutines are in the logs of the nodes, mounts and workers", err)
	})
	var err error
	if during != nil {
		err = during(watchContext)
		if watchContext.Err() == nil {
			stopWorkers()
		}
	}
	timer := time.AfterFunc(workerTimeout, func() { endWatch(fmt.Errorf("the workers of the phase %s still run after %s", phase, workerTimeout)) })
	defer timer.Stop()
	err = errors.Join(err, group.Wait())
	endWatch(nil)
	return cmp.Or(watchdog.Wait(), err)
}

// startWorker starts the process of w, and waits for it in group.
func (r *promisesRun) startWorker(ctx context.Context, group *errgroup.Group, phase string, w worker) (*os.Process, error) {
	logPath := strings.TrimSuffix(r.getWorkerRecordPath(phase, w), ".jsonl") + ".log"
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := r.buildWorkerCommand(ctx, phase, w)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return nil, err
	}
	group.Go(func() error {
		// The context's error is no failure of the worker.
		if err := command.Wait(); command.ProcessState == nil || !command.ProcessState.Success() {
			return fmt.Errorf("worker %s in the phase %s: %w\n%s", w.name, phase, err, sim.DescribeLog(logPath))
		}
		return nil
	})
	return command.Process, nil
}

func (r *promisesRun) buildWorkerCommand(ctx context.Context, phase string, w worker) *exec.Cmd {
	command := exec.CommandContext(ctx, string(r.Program), append([]string{
		"bench", "promises", "run", "--phase", phase, "--profile", w.profile, "--record", r.getWorkerRecordPath(phase, w),
		"--name", w.name, "--site", w.site, "--site-names", strings.Join(r.topology.GetSiteNames(), ","),
		"--first-client", strconv.Itoa(r.nextClient), "--clients", strconv.Itoa(w.clientCount),
		"--groups", strconv.Itoa(r.options.GroupCount), "--seed", strconv.FormatUint(r.options.Seed, 10),
		"--think-time", r.options.ThinkTime.String(),
	}, w.targetFlags...)...)
	r.nextClient += w.clientCount
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = workerTimeout + 10*time.Second
	return command
}
