package procfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// CheckTracing returns an error that names what this process lacks to read the system calls of all threads in its PID namespace, and to terminate them.
func CheckTracing() error {
	var sets [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		return os.NewSyscallError("capget", err)
	}
	ptraceScope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope") // A kernel without Yama has no such restriction.
	switch effective := sets[0].Effective; {
	case effective&(1<<unix.CAP_SYS_ADMIN) == 0:
		return errors.New("the process lacks CAP_SYS_ADMIN")
	case effective&(1<<unix.CAP_SYS_PTRACE) == 0:
		return errors.New("the process lacks CAP_SYS_PTRACE")
	case effective&(1<<unix.CAP_KILL) == 0:
		return errors.New("the process lacks CAP_KILL")
	case !isOwnNamespace():
		return errors.New("/proc is not that of the process's PID namespace")
	case string(ptraceScope) == "3\n":
		return errors.New("kernel.yama.ptrace_scope is 3")
	}
	return nil
}
