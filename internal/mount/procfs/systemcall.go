package procfs

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxSleepRunTime is more processor time than a thread takes from sending a request to waiting for its reply.
	maxSleepRunTime = time.Millisecond
	// sleepTimeout replaces maxSleepRunTime if the kernel reports no processor time.
	sleepTimeout = 250 * time.Millisecond
	// schedulingTimeout ends the wait for a thread that gets no processor at all.
	schedulingTimeout = time.Minute
)

// ErrNoSystemCall is the result of ReadSystemCall for a thread that waits in none.
var ErrNoSystemCall = errors.New("the thread waits in no system call")

// ErrRingWorker is the result of ReadSystemCall for a worker of io_uring, which shows the call during which it was created.
var ErrRingWorker = errors.New("the thread is a worker of io_uring")

// SystemCall is the call in which a thread waits. Number is that of the thread's architecture.
type SystemCall struct {
	Number    int
	Arguments [6]uint64
	// MayBe32Bit states that the stack pointer and the program counter have 32 bits.
	MayBe32Bit bool
}

// ReadSystemCall waits for a preempted thread, until that sleeps or has shown that it waits for nothing.
func (thread Thread) ReadSystemCall() (call SystemCall, err error) {
	var startTime time.Duration
	for deadline := time.Now().Add(sleepTimeout); ; time.Sleep(pollInterval) {
		line, err := thread.ReadFile("syscall")
		if err != nil {
			return call, err
		} else if line != "running\n" {
			return parseSystemCall(line)
		}
		runTime, isRunnable := thread.ReadRunTime()
		if startTime == 0 {
			startTime = runTime
		}
		if runTime-startTime > maxSleepRunTime || !isRunnable && time.Now().After(deadline) {
			return call, ErrNoSystemCall
		}
	}
}

// WaitForSystemCall is ReadSystemCall for a thread that is known to wait for a reply of this mount. It has
// sent its request, so it will sleep in that call however long the scheduler delays it.
func (thread Thread) WaitForSystemCall() (SystemCall, error) {
	line, err := thread.ReadWhenAsleep("syscall", schedulingTimeout)
	if err != nil {
		return SystemCall{}, err
	}
	return parseSystemCall(line)
}

// ReadSystemCallOfSubmitter is ReadSystemCall for a thread that may have gone on after an asynchronous request. In execve(2) it
// waits for that request while it holds the lock that the read needs. So the read is left behind if the thread is found there.
func (thread Thread) ReadSystemCallOfSubmitter() (SystemCall, error) {
	type result struct {
		call SystemCall
		err  error
	}
	read := InspectUnlessExecuting(thread, func() *result {
		call, err := thread.ReadSystemCall()
		return &result{call, err}
	}, func(*result) {})
	if read == nil {
		return SystemCall{}, ErrNoSystemCall
	}
	return read.call, read.err
}

func parseSystemCall(line string) (call SystemCall, err error) {
	fields := strings.Fields(line)
	if len(fields) > 0 && fields[len(fields)-1] == "0x0" { // This is the program counter.
		return call, ErrRingWorker
	} else if len(fields) <= len(call.Arguments) {
		return call, ErrNoSystemCall
	}
	isWide := func(register string) bool { return len(register) > len("0xffffffff") }
	call.MayBe32Bit = !slices.ContainsFunc(fields[1+len(call.Arguments):], isWide)
	call.Number, err = strconv.Atoi(fields[0])
	for index := 0; err == nil && index < len(call.Arguments); index++ {
		call.Arguments[index], err = strconv.ParseUint(fields[1+index], 0, 64)
	}
	return call, err
}

// StatDescriptor returns the device and the inode number of a descriptor of thread. It sends no request to a file system.
func (thread Thread) StatDescriptor(descriptor uint32) (status unix.Statx_t, err error) {
	if thread == 0 || !isOwnNamespace() {
		return status, errOtherNamespace
	}
	err = unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/fd/%d", thread, descriptor), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	return status, err
}

func (thread Thread) listDescriptors() ([]uint32, error) {
	directory, err := thread.OpenFile("fd")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	return parseNumbers(strings.Join(names, " ")), err
}

// IterateDescriptors yields each descriptor of thread with its path.
func (thread Thread) IterateDescriptors(yield func(descriptor uint32, path string) bool) {
	descriptors, _ := thread.listDescriptors() // It fails only if thread has ended or is untraceable.
	for _, descriptor := range descriptors {
		if target, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", thread, descriptor)); err == nil && !yield(descriptor, target) {
			return
		}
	}
}

// LacksDescriptor reports whether thread is known to have no descriptor with the inode number inode, on any device.
func (thread Thread) LacksDescriptor(inode uint64) bool {
	descriptors, err := thread.listDescriptors()
	return err == nil && !slices.ContainsFunc(descriptors, func(descriptor uint32) bool {
		status, err := thread.StatDescriptor(descriptor)
		return err != nil || status.Ino == inode
	})
}

// ReadDescriptor returns the open(2) flags of a descriptor of thread, and its position, which a read in progress has not advanced yet.
func (thread Thread) ReadDescriptor(descriptor uint32) (position uint64, flags uint32, err error) {
	content, err := thread.ReadFile("fdinfo/" + strconv.FormatUint(uint64(descriptor), 10))
	if err == nil {
		_, err = fmt.Sscanf(content, "pos:%d\nflags:%o", &position, &flags)
	}
	return position, flags, err
}

// OwnThread is a thread of the mount process, by its ID in the PID namespace of /proc, which may be another one.
type OwnThread uint32

// GetOwnThread returns the calling thread, to which the goroutine must be locked.
func GetOwnThread() (OwnThread, error) {
	directory, err := os.Readlink("/proc/thread-self")
	if err != nil {
		return 0, err
	}
	id, err := strconv.ParseUint(path.Base(directory), 10, 32)
	return OwnThread(id), err
}

func (thread OwnThread) readStatus() Status {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread)) // An empty status has no state.
	return Status(content)
}

// IsBlocked reports whether thread is in an uninterruptible sleep.
func (thread OwnThread) IsBlocked() bool {
	return strings.HasPrefix(thread.readStatus().getField("State"), "D")
}

// IsRunnable reports whether thread has or waits for a processor.
func (thread OwnThread) IsRunnable() bool { return thread.readStatus().IsRunnable() }

// HasExited reports whether thread has ended. It may be that of a child process.
func (thread OwnThread) HasExited() bool {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	return errors.Is(err, os.ErrNotExist) || strings.HasPrefix(Status(content).getField("State"), "Z")
}
