package watchdog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

const (
	// startArgument is the first argument of the watchdog. A program that lacks RunIfRequested rejects it.
	startArgument = "--mount-watchdog"
	// The watchdog inherits these descriptors.
	deviceDescriptor, tableDescriptor, firstRelayDescriptor = 3, 4, 5
	// stopSignal tells it that the mount process has stopped serving. Unlike SIGTERM, nothing else sends it.
	stopSignal = syscall.Signal(50)
	// readyLine is its output once it handles stopSignal.
	readyLine = "ready\n"

	restartDelay = 200 * time.Millisecond
	// exitTimeout is how long Stop waits for the watchdog.
	exitTimeout = 5 * time.Second
)

// Supervisor keeps one watchdog process running.
type Supervisor struct {
	// Table is shared with the watchdog.
	Table *Table

	device     *fusedev.Device
	mountPoint string
	logger     *slog.Logger
	process    atomic.Pointer[os.Process]
	// stopping is closed by Stop, and stopped after the last watchdog has exited.
	stopping, stopped chan struct{}
}

// Start returns once the watchdog of a mount is ready. sizeMarker is the size that a file gets without a lease. mountPoint only labels the process.
// isStandby is the initial value of SetStandby.
func Start(device *fusedev.Device, mountPoint string, sizeMarker uint64, isStandby bool, logger *slog.Logger) (_ *Supervisor, err error) {
	supervisor := &Supervisor{device: device, mountPoint: mountPoint, logger: logger, stopping: make(chan struct{}), stopped: make(chan struct{})}
	device.GetRelay().KillProcess = supervisor.killProcess
	if supervisor.Table, err = newTable(sizeMarker, supervisor.killProcess); err == nil {
		supervisor.SetStandby(isStandby)
		started := make(chan error)
		go supervisor.superviseProcess(started)
		err = <-started
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchdog process: %w", err)
	}
	return supervisor, nil
}

func (supervisor *Supervisor) killProcess() {
	_ = supervisor.process.Load().Kill() // It fails only if the process has exited.
}

// superviseProcess sends the result of the first start to started.
func (supervisor *Supervisor) superviseProcess(started chan<- error) {
	// The kernel sends stopSignal when this thread ends. Unlike the end of a pipe, that does not wait for the
	// threads of a killed process that are blocked behind its own unanswered requests.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer blockStopSignal()()
	defer close(supervisor.stopped)
	defer supervisor.Table.file.Close()
	for isReported := false; ; {
		err := supervisor.runProcess(func() {
			if !isReported {
				isReported = true
				started <- nil
			}
		})
		if !isReported {
			started <- err
			return
		}
		select {
		case <-supervisor.stopping:
			return
		case <-time.After(restartDelay):
			supervisor.logger.Warn("restarting the watchdog process", "error", err)
		}
	}
}

// blockStopSignal changes the signal mask of the calling thread, which the watchdog inherits. An early stopSignal then stays
// pending until the watchdog's signal.Notify unblocks it. The Go runtime would discard it otherwise.
func blockStopSignal() (restoreMask func()) {
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = 1 << (stopSignal - 1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous) // It fails only for invalid arguments.
	return func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) }
}

// runProcess returns why the watchdog has exited.
func (supervisor *Supervisor) runProcess(onReady func()) error {
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{os.Args[0], startArgument, supervisor.mountPoint}, Dir: "/", Env: append(os.Environ(), "GOMAXPROCS=2"),
		ExtraFiles: append([]*os.File{supervisor.device.GetFile(), supervisor.Table.file}, supervisor.device.ListRelayFiles()...),
		// A terminal's Ctrl-Z and a signal to the process group must not pause it.
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Pdeathsig: stopSignal},
	}
	pipe, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		return err
	}
	supervisor.process.Store(command.Process)
	supervisor.isolateProcess(command.Process.Pid)
	defer supervisor.device.GetRelay().RecordExit()
	output := bufio.NewReader(pipe)
	firstLine, _ := output.ReadString('\n') // Wait reports why a line is incomplete.
	if firstLine == readyLine {
		exited := make(chan struct{})
		defer close(exited)
		go supervisor.forwardStop(command.Process, exited)
		firstLine = ""
		onReady()
	}
	rest, err := io.ReadAll(output)
	return errors.Join(command.Wait(), err, fmt.Errorf("its output is %.1000q", firstLine+string(rest)))
}

func (supervisor *Supervisor) forwardStop(process *os.Process, exited <-chan struct{}) {
	select {
	case <-supervisor.stopping:
		_ = process.Signal(stopSignal) // It fails only if the process has exited.
	case <-exited:
	}
}

// SetStandby makes the watchdog exit with its mount process, and leave the requests to another one that shares the connection.
// No slot may be armed meanwhile.
func (supervisor *Supervisor) SetStandby(isStandby bool) {
	supervisor.Table.memory.isStandby.Store(isStandby)
}

// Stop follows the closing of the device. The connection ends with the watchdog, for which Stop waits.
func (supervisor *Supervisor) Stop() error {
	supervisor.Table.memory.isDeviceClosed.Store(true)
	close(supervisor.stopping)
	select {
	case <-supervisor.stopped:
		return nil
	case <-time.After(exitTimeout):
		supervisor.killProcess()
		return fmt.Errorf("the watchdog process %d has not exited within %v", supervisor.process.Load().Pid, exitTimeout)
	}
}
