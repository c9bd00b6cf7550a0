// Package procfs reads the state of the thread that has made a FUSE request. Each read fails if the thread has
// ended or is in another PID namespace, or if the process lacks the permission.
//
// Any handler may read "status". Most other files need the process's mmap_lock or exec_update_lock, which a page fault,
// munmap(2) or execve(2) holds until its request is answered. journal/proc-locks.md lists the locks of each file.
package procfs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// pollInterval is the period of the wait for a thread to sleep.
const pollInterval = 50 * time.Microsecond

// expectedFileLength lets one read return all of "status", which has about 1,500 bytes.
const expectedFileLength = 2560

var errOtherNamespace = errors.New("the thread and /proc belong to different PID namespaces")

// Thread is a thread ID in the PID namespace of this process, or 0 for a thread of another one.
type Thread uint32

var isOwnNamespace = sync.OnceValue(func() bool {
	self, _ := os.Readlink("/proc/self")
	return self == strconv.Itoa(os.Getpid())
})

// CanReadStacks reports whether this process may read the file "stack", which needs CAP_SYS_ADMIN.
var CanReadStacks = sync.OnceValue(func() bool {
	_, err := Thread(os.Getpid()).ReadFile("stack")
	return err == nil
})

// OpenFile opens the file name in the directory of thread.
func (thread Thread) OpenFile(name string) (*os.File, error) {
	if thread == 0 || !isOwnNamespace() {
		return nil, errOtherNamespace
	}
	path := fmt.Sprintf("/proc/%d/%s", thread, name)
	// os.Open would offer the file to the runtime's poller, which costs five more system calls.
	descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	for errors.Is(err, syscall.EINTR) {
		descriptor, err = syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	}
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// ReadFile returns the content of the file name in the directory of thread.
func (thread Thread) ReadFile(name string) (string, error) {
	file, err := thread.OpenFile(name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content := bytes.NewBuffer(make([]byte, 0, expectedFileLength))
	_, err = content.ReadFrom(file)
	return content.String(), err
}

// ReadWhenAsleep is ReadFile of "stack", "syscall" or "wchan", which say nothing while thread runs. It waits
// for at most timeout, and then returns what it has read.
func (thread Thread) ReadWhenAsleep(name string, timeout time.Duration) (string, error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		content, err := thread.ReadFile(name)
		if isRunning := content == "" || content == "running\n" || content == "0"; !isRunning || err != nil || time.Now().After(deadline) {
			return content, err
		}
	}
}

// ReadStartTime returns the start of thread, in clock ticks since the boot.
func (thread Thread) ReadStartTime() (uint64, error) {
	const startTimeIndex = 19 // Among the fields after the name, which may contain any character.
	content, err := thread.ReadFile("stat")
	if fields := strings.Fields(content[strings.LastIndexByte(content, ')')+1:]); len(fields) > startTimeIndex {
		return strconv.ParseUint(fields[startTimeIndex], 10, 64)
	}
	return 0, cmp.Or(err, io.ErrUnexpectedEOF)
}

// ReadExecutableName returns the base name of the program that thread runs, or "". Unlike argv[0], the process does not choose it.
func (thread Thread) ReadExecutableName() string {
	if thread == 0 || !isOwnNamespace() {
		return ""
	}
	target, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", thread)) // An empty target names no program.
	target = strings.TrimSuffix(target, " (deleted)")
	return target[strings.LastIndexByte(target, '/')+1:]
}

// Status is the content of the file "status". It is empty if that cannot be read.
type Status string

// ReadStatus returns the status of thread.
func (thread Thread) ReadStatus() Status {
	content, _ := thread.ReadFile("status")
	return Status(content)
}

func (status Status) getField(name string) string {
	_, line, _ := strings.Cut(string(status), "\n"+name+":\t")
	line, _, _ = strings.Cut(line, "\n")
	return line
}

// IsRunnable reports whether the thread has or waits for a processor.
func (status Status) IsRunnable() bool { return strings.HasPrefix(status.getField("State"), "R") }

// IsStopped reports whether a signal or a debugger has stopped the thread.
func (status Status) IsStopped() bool {
	return strings.HasPrefix(strings.ToUpper(status.getField("State")), "T")
}

// coreSignals has the signals whose default action dumps core. complete_signal turns each other fatal signal into SIGKILL
// when it is sent, but leaves these pending until a thread returns from its system call.
const coreSignals = 1<<(syscall.SIGQUIT-1) | 1<<(syscall.SIGILL-1) | 1<<(syscall.SIGTRAP-1) | 1<<(syscall.SIGABRT-1) | 1<<(syscall.SIGBUS-1) |
	1<<(syscall.SIGFPE-1) | 1<<(syscall.SIGSEGV-1) | 1<<(syscall.SIGXCPU-1) | 1<<(syscall.SIGXFSZ-1) | 1<<(syscall.SIGSYS-1)

// IsEnding reports whether thread is known to have ended, or to have a fatal signal.
func (thread Thread) IsEnding() bool {
	status := thread.ReadStatus()
	if status == "" {
		return thread != 0 && thread.HasExited()
	}
	return status.hasFatalSignal() || strings.HasPrefix(status.getField("State"), "Z")
}

func (status Status) hasFatalSignal() bool {
	fatalSignals := uint64(1 << (syscall.SIGKILL - 1))
	if status.getField("TracerPid") == "0" { // A debugger can discard any other signal.
		fatalSignals |= coreSignals &^ (status.parseSignals("SigBlk") | status.parseSignals("SigIgn") | status.parseSignals("SigCgt"))
	}
	// A thread that is exiting has taken its own SIGKILL, but not that of its process.
	return (status.parseSignals("SigPnd")|status.parseSignals("ShdPnd"))&fatalSignals != 0
}

// Terminate sends thread SIGTERM, whose handler can remove lock files, or SIGKILL if it blocks or ignores that, as the first process of a PID namespace does. The thread must be
// waiting for a reply, since its ID could otherwise be reused.
func (thread Thread) Terminate() error {
	status, signal := thread.ReadStatus(), syscall.SIGTERM
	processes := status.ParseNumbers("Tgid")
	if len(processes) != 1 {
		return syscall.ESRCH
	}
	isInit := slices.Contains(status.ParseNumbers("NStgid"), 1)
	if isInit || (status.parseSignals("SigBlk")|status.parseSignals("SigIgn"))&(1<<(signal-1)) != 0 {
		signal = syscall.SIGKILL
	}
	return os.NewSyscallError("tgkill", syscall.Tgkill(int(processes[0]), int(thread), signal))
}

// parseSignals returns the bit set in the field name.
func (status Status) parseSignals(name string) uint64 {
	signals, _ := strconv.ParseUint(status.getField(name), 16, 64) // A missing field has no signal.
	return signals
}

// ParseNumbers returns the numbers in the field name.
func (status Status) ParseNumbers(name string) []uint32 { return parseNumbers(status.getField(name)) }

func parseNumbers(text string) (numbers []uint32) {
	for field := range strings.FieldsSeq(text) {
		if number, err := strconv.ParseUint(field, 10, 32); err == nil {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers
}
