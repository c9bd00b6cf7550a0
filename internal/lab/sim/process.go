package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// ProcessKind is the roamfs command that a process runs.
type ProcessKind string

// The kinds of process.
const (
	KindNode  ProcessKind = "node"
	KindMount ProcessKind = "mount"
)

// terminationTimeout is how long a process has between SIGTERM and SIGKILL.
const terminationTimeout = 10 * time.Second

// signalTimeout is how long SIGKILL and SIGSTOP have to take effect. A mount's thread that is inside
// a cache notification takes no signal while the kernel waits for one of the mount's own replies.
const signalTimeout = time.Second

// process is a node or a mount, across its restarts.
type process struct {
	kind      ProcessKind
	id, site  string
	identity  pki.Identity
	directory Directory
	// address is where a node listens.
	address string
	// rack and capacityMiB are those of a node in the topology, or zero.
	rack        string
	capacityMiB uint32
	// diskPaths is empty unless the topology gives a node disks. getPath is then its metadata directory.
	diskPaths []string
	// metricsAddress is "" without Topology.HasMetrics.
	metricsAddress string
	// isolation is closed while the process is cut off from all others.
	isolation wan.Gate
	// clockOffsetNs is the content of the file that the process adds to the wall clock.
	clockOffsetNs *atomic.Int64
	// syncDelayNs, sendDelayNs and endStarvation implement the Slowdown. actionMutex guards endStarvation.
	syncDelayNs   *atomic.Int64
	sendDelayNs   atomic.Int64
	endStarvation func()

	// actionMutex serializes the actions on this process.
	actionMutex sync.Mutex
	// lastRun is nil before the first start.
	lastRun atomic.Pointer[processRun]
}

// processRun is one execution of a process.
type processRun struct {
	command  *exec.Cmd
	isPaused atomic.Bool
	// mountPath is "" for a node.
	mountPath string
	// exited is closed after the process has been reaped and command.ProcessState is set.
	exited chan struct{}
}

func (p *process) String() string { return string(p.kind) + " " + p.id }

func (p *process) getFileStem() string { return string(p.kind) + "-" + p.id }
func (p *process) getLogPath() string  { return p.directory.getLogPath(p.getFileStem()) }
func (p *process) getClusterPath() string {
	return p.directory.getPrivatePath(p.getFileStem() + ".toml")
}

func (p *process) getCertificatePath() string {
	return p.directory.getPrivatePath(p.getFileStem() + ".pem")
}

func (p *process) getClockPath() string {
	return p.directory.getPrivatePath(p.getFileStem() + ".clock")
}

func (p *process) getSyncDelayPath() string {
	return p.directory.getPrivatePath(p.getFileStem() + ".disk")
}

// getPath returns a node's data directory or a mount's mount point.
func (p *process) getPath() string {
	if p.kind == KindNode {
		return p.directory.GetDataDirectory(p.id)
	}
	return p.directory.GetMountPath(p.id)
}

func (p *process) getArguments(topology *Topology) []string {
	arguments := []string{string(p.kind), "--cluster", p.getClusterPath(), "--cert", p.getCertificatePath()}
	if p.metricsAddress != "" {
		arguments = append(arguments, "--metrics-address", p.metricsAddress)
	}
	if p.capacityMiB != 0 {
		arguments = append(arguments, "--capacity-mib", fmt.Sprint(p.capacityMiB))
	}
	for _, path := range p.diskPaths {
		arguments = append(arguments, "--data", path)
	}
	if len(p.diskPaths) > 0 {
		return append(arguments, "--name", p.id, "--metadata-dir", p.getPath())
	}
	if p.kind == KindNode {
		return append(arguments, "--name", p.id, "--data", p.getPath())
	}
	arguments = append(arguments, GetTracingFlags()...)
	if topology.WaitsForHeal {
		arguments = append(arguments, "--on-unreachable=wait")
	}
	if topology.HasCachedReads {
		arguments = append(arguments, "--cached-reads")
	}
	return append(arguments, p.getPath())
}

// getLiveRun returns nil unless the process is running or paused.
func (p *process) getLiveRun() *processRun {
	run := p.lastRun.Load()
	if run == nil {
		return nil
	}
	select {
	case <-run.exited:
		return nil
	default:
		return run
	}
}

// startRun runs command with the process's log, and does not wait until the process is ready.
func (p *process) startRun(command *exec.Cmd) error {
	if err := os.MkdirAll(p.getPath(), 0o755); err != nil && !errors.Is(err, os.ErrExist) { // A dead mount gives EEXIST.
		return err
	}
	if p.kind == KindMount && os.Geteuid() != 0 { // Only root can replace a dead mount.
		if err := DetachMounts(p.getPath()); err != nil {
			return err
		}
	}
	logFile, err := openLog(p.getLogPath())
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}

	run := &processRun{command: command, exited: make(chan struct{})}
	if p.kind == KindMount {
		run.mountPath = p.getPath()
	}
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the thread that started the process ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // ProcessState has the result.
			slog.Info("process exited", "process", p.String(), "state", command.ProcessState.String())
			close(run.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p, err)
	}
	p.lastRun.Store(run)
	return nil
}

// waitUntilReady calls probe until it succeeds. It fails if the process exits or ctx ends first.
func (p *process) waitUntilReady(ctx context.Context, probe func(*process) error) error {
	run := p.lastRun.Load()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var probeErr atomic.Pointer[error]
	probeErr.Store(new(errors.New("no answer")))
	// A probe of a mount can block until the mount's process exits.
	result := make(chan error, 1)
	go func() {
		result <- pollUntil(ctx, func() (bool, error) {
			err := probe(p)
			probeErr.Store(&err)
			return err == nil, nil
		})
	}()
	select {
	case err := <-result:
		if err == nil {
			return nil
		}
	case <-ctx.Done():
	case <-run.exited:
		return fmt.Errorf("%s ended with %s\n%s", p, run.command.ProcessState, DescribeLog(p.getLogPath()))
	}
	return fmt.Errorf("%s is not ready: %w\n%s", p, errors.Join(context.Cause(ctx), *probeErr.Load()), DescribeLog(p.getLogPath()))
}

// sendSignal ignores the only possible error, that the process has already exited.
func (r *processRun) sendSignal(signal syscall.Signal) { _ = r.command.Process.Signal(signal) }

func (r *processRun) killProcess() error {
	r.sendSignal(syscall.SIGKILL)
	select {
	case <-r.exited:
		return nil
	case <-time.After(signalTimeout):
	}
	var abortErr error
	if r.mountPath != "" {
		abortErr = abortConnection(r.mountPath)
	}
	select {
	case <-r.exited:
		return nil
	case <-time.After(terminationTimeout):
		return errors.Join(fmt.Errorf("process %d has not exited %v after SIGKILL", r.command.Process.Pid, terminationTimeout), abortErr)
	}
}

func (r *processRun) terminateProcess() {
	r.sendSignal(syscall.SIGTERM)
	select {
	case <-r.exited:
	case <-time.After(terminationTimeout):
		slog.Warn("killed a process that ignored SIGTERM", "arguments", r.command.Args, "error", r.killProcess())
	}
}

// pauseProcess returns once all threads of the process have stopped, or after signalTimeout.
func (r *processRun) pauseProcess() error {
	r.sendSignal(syscall.SIGSTOP)
	r.isPaused.Store(true)
	deadline := time.Now().Add(signalTimeout)
	return pollUntil(context.Background(), func() (bool, error) {
		var state unix.Siginfo
		err := unix.Waitid(unix.P_PID, r.command.Process.Pid, &state, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT|unix.WNOHANG, nil)
		return state.Signo != 0 || time.Now().After(deadline), err
	})
}

func (r *processRun) resumeProcess() {
	r.sendSignal(syscall.SIGCONT)
	r.isPaused.Store(false)
}
