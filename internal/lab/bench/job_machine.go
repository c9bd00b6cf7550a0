package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

// jobMachine is the host's end of one machine: a mount, and a worker process that uses it.
type jobMachine struct {
	host      *jobHost
	number    int
	mountPath string
	// mountPID is 0 and worker is nil until each has started.
	mountPID int
	worker   *exec.Cmd
	input    io.WriteCloser
	events   *json.Decoder
	// ended is closed when the worker has finished its tasks.
	ended chan struct{}

	hasVanished bool
	// finishedFrameCount counts the frames of the machine's own task, the failed ones included.
	finishedFrameCount int
}

func (h *jobHost) newMachine(index int) *jobMachine {
	number := h.options.FirstMachine + index
	return &jobMachine{host: h, number: number, mountPath: filepath.Join(h.options.WorkDirectory, strconv.Itoa(number)), ended: make(chan struct{})}
}

func (m *jobMachine) startMachine(ctx context.Context) error {
	start := m.host.options.getSeconds(time.Now())
	if err := m.startMount(ctx); err != nil {
		return fmt.Errorf("mount machine %d: %w", m.number, err)
	}
	m.recordEvent(jobEvent{Kind: eventMount, Machine: m.number, Start: start, End: m.host.options.getSeconds(time.Now())})
	return m.startWorker()
}

func (m *jobMachine) startMount(ctx context.Context) error {
	options := &m.host.options
	if err := os.MkdirAll(m.mountPath, 0o755); err != nil {
		return err
	}
	arguments := []string{
		"mount", "--background", "--cluster", options.ClusterFile, "--cert", options.CertificateFile,
		"--log-file", m.mountPath + ".log", "--pid-file", m.mountPath + ".pid", m.mountPath,
	}
	if options.FirstMetricsPort != 0 {
		arguments = append(arguments, "--metrics-address", fmt.Sprintf("127.0.0.1:%d", options.FirstMetricsPort+m.number-options.FirstMachine))
	}
	if _, err := operator.Program(options.Program).RunCommand(ctx, arguments...); err != nil {
		return err
	}
	content, err := os.ReadFile(m.mountPath + ".pid")
	if err == nil {
		m.mountPID, err = strconv.Atoi(strings.TrimSpace(string(content)))
	}
	return err
}

func (m *jobMachine) startWorker() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	worker := exec.Command(executable, "bench", "launch", "job", "worker")
	worker.Stderr, worker.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if m.input, err = worker.StdinPipe(); err != nil {
		return err
	}
	output, err := worker.StdoutPipe()
	if err != nil {
		return err
	}
	if err := worker.Start(); err != nil {
		return err
	}
	m.worker, m.events = worker, json.NewDecoder(output)
	return json.NewEncoder(m.input).Encode(jobWorkerConfig{m.host.options, m.number, m.mountPath})
}

// recordEvent adds the mount's CPU time to the event of a phase.
func (m *jobMachine) recordEvent(event jobEvent) {
	if event.Kind == eventMount || event.Kind == eventLoad || event.Kind == eventFrames {
		process, err := procfs.NewProc(m.mountPID)
		if err == nil {
			stat, _ := process.Stat() // A mount that has ended has no figure.
			event.MountCPUSeconds = stat.CPUTime()
		}
	}
	m.host.recordEvent(event)
}

// readEvents fails if the worker ends early without having vanished.
func (m *jobMachine) readEvents() error {
	for {
		var event jobEvent
		err := m.events.Decode(&event)
		m.host.mutex.Lock()
		hasVanished := m.hasVanished
		m.host.mutex.Unlock()
		switch {
		case err != nil && hasVanished:
			return nil
		case err != nil:
			return fmt.Errorf("read the events of machine %d: %w", m.number, err)
		case event.Kind == eventEnd:
			close(m.ended)
			return nil
		case !hasVanished || event.Error == "": // The harness has caused the failures of a vanished machine.
			m.recordEvent(event)
		}
	}
}

// signalMount sends signal to the mount's process and its watchdog.
func (m *jobMachine) signalMount(signal syscall.Signal) error {
	processes, err := procfs.AllProcs()
	if err != nil {
		return err
	}
	for _, process := range processes {
		stat, err := process.Stat()
		if err == nil && stat.PPID == m.mountPID {
			_ = syscall.Kill(process.PID, signal) // Fails only if it has ended.
		}
	}
	_ = syscall.Kill(m.mountPID, signal) // Fails only if it has ended.
	return nil
}

// vanishMachine pauses the mount first, so that neither it nor its watchdog tells the site.
func (m *jobMachine) vanishMachine(kind vanishKind) error {
	err := errors.Join(syscall.Kill(m.mountPID, syscall.SIGSTOP), m.signalMount(syscall.SIGSTOP))
	if kind == vanishDisconnected {
		err = errors.Join(err, dropIncomingPackets(m.mountPID))
	}
	m.killWorker()
	if kind == vanishKilled {
		err = errors.Join(err, m.signalMount(syscall.SIGKILL))
		m.mountPID = 0
	}
	return err
}

func (m *jobMachine) killWorker() {
	_ = syscall.Kill(-m.worker.Process.Pid, syscall.SIGKILL) // Fails only if its process group is empty.
}

// stopMachine kills the mount, which ends the worker's calls. A vanished mount must not save anything.
func (m *jobMachine) stopMachine() (err error) {
	if m.worker != nil {
		m.killWorker()
	}
	if m.mountPID != 0 {
		err = m.signalMount(syscall.SIGKILL)
	}
	if m.worker != nil {
		_ = m.worker.Wait() // readEvents has reported an early end.
	}
	return err
}
