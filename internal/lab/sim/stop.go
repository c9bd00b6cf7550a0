package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"
)

const (
	// shutdownTimeout covers the termination of the mounts and then of the nodes.
	shutdownTimeout = 3 * terminationTimeout
	killTimeout     = 30 * time.Second
)

// Stop stops the simulation, whichever process started it and whatever state its supervisor is in,
// and returns once no process and no mount of it remains. The data stays.
func (s *Simulation) Stop() error {
	var supervisor *os.Process
	startTime := time.Now()
	ctx, cancel := context.WithTimeoutCause(context.Background(), shutdownTimeout+killTimeout,
		fmt.Errorf("processes that hold %q have not exited after %s", s.Directory.getLockPath(), shutdownTimeout+killTimeout))
	defer cancel()
	// A signal fails only if the supervisor has exited, which the lock then shows.
	lock, err := s.Directory.acquireLock(ctx, func() {
		if supervisor == nil {
			if supervisor = s.findSupervisor(); supervisor != nil {
				_ = supervisor.Signal(syscall.SIGTERM)
				_ = supervisor.Signal(syscall.SIGCONT)
			}
		} else if time.Since(startTime) > shutdownTimeout {
			_ = supervisor.Kill()
		}
		if time.Since(startTime) > shutdownTimeout {
			abortConnections(s.Directory.GetMountPath(""))
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%q holds no simulation: select one with --dir", s.Directory)
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	return DetachMounts(s.Directory.GetMountPath(""))
}

// findSupervisor returns the process that listens on the control socket, or nil. The kernel names
// it, so it need not answer, and there is no PID file that could be stale.
func (s *Simulation) findSupervisor() *os.Process {
	connection, err := s.Directory.dialSupervisor()
	if err != nil {
		return nil
	}
	defer connection.Close()
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil
	}
	var supervisor *os.Process
	_ = raw.Control(func(descriptor uintptr) { // After any error supervisor is nil.
		credentials, err := syscall.GetsockoptUcred(int(descriptor), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
		if err == nil && credentials.Pid > 0 {
			supervisor, _ = os.FindProcess(int(credentials.Pid))
		}
	})
	return supervisor
}
