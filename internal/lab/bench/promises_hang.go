package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/history/check"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const (
	// hangTimeout is when a pending operation ends the run. A slower one than check.StallLimit is
	// already a violation, but the run continues to find others.
	hangTimeout      = 4 * check.StallLimit
	hangPollInterval = time.Second
	// stackDumpDelay lets a process write its goroutines' stacks before the next step disturbs it.
	stackDumpDelay = 2 * time.Second
)

// waitForHang returns an error that names the oldest operation once one is pending for timeout in
// the records at paths. It returns nil when ctx ends.
func waitForHang(ctx context.Context, paths []string, timeout time.Duration) error {
	var followers []*history.Follower
	for _, path := range paths {
		followers = append(followers, history.NewFollower(path))
	}
	for clock.SleepFor(ctx, min(hangPollInterval, timeout)) == nil {
		var oldest *history.Operation
		beforeNs := history.GetTimeNs() - int64(timeout)
		for _, follower := range followers {
			operation, err := follower.FindOldestPending(beforeNs)
			if err != nil {
				return err
			}
			if operation != nil && (oldest == nil || operation.CallNs < oldest.CallNs) {
				oldest = operation
			}
		}
		if oldest != nil {
			return fmt.Errorf("a call on %s has not returned after %s: %s", oldest.Path, timeout, oldest)
		}
	}
	return nil
}

// readKernelStacks returns the kernel's stacks of the threads of pids that are inside FUSE, which
// the goroutines' stacks do not show. Only root can read them.
func readKernelStacks(pids []int) (text []byte) {
	for _, pid := range pids {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stack", pid)) // The pattern is valid.
		for _, path := range paths {
			if stack, err := os.ReadFile(path); err == nil && (bytes.Contains(stack, []byte("fuse")) || bytes.Contains(stack, []byte("folio"))) {
				text = fmt.Appendf(text, "%s\n%s\n", path, stack)
			}
		}
	}
	return text
}

// abortProcesses makes the workers, and then every node and mount, log its goroutines and exit.
// The workers are first, so that their blocked calls stay pending in the records.
func (r *promisesRun) abortProcesses(workers []*os.Process) {
	var pids []int
	if status, err := r.simulation.GetStatus(); err == nil {
		pids = status.ListPIDs()
	}
	for _, process := range workers {
		pids = append(pids, process.Pid)
	}
	if err := os.WriteFile(filepath.Join(r.simulation.Directory.GetLogDirectory(), "kernel-stacks.txt"), readKernelStacks(pids), 0o644); err != nil {
		r.reportProgress("Cannot keep the kernel's stacks: %v", err)
	}
	for _, process := range workers {
		_ = process.Signal(syscall.SIGQUIT) // The worker may have exited.
	}
	time.Sleep(stackDumpDelay)
	for _, process := range workers {
		_ = process.Kill() // A thread in a page fault takes no other signal.
	}
	if status, err := r.simulation.GetStatus(); err == nil {
		status.SignalProcesses(syscall.SIGQUIT)
	}
	time.Sleep(stackDumpDelay)
	// A mount cannot exit while one of its threads waits in the kernel for the mount's own reply.
	// The simulator's kill aborts the connection, which ends that wait and those of the workers.
	for _, site := range r.status.Sites {
		for _, mount := range site.Mounts {
			_ = r.simulation.ControlProcess(sim.KindMount, mount.ID, sim.ActionKill) // The mount may have exited.
		}
	}
}
