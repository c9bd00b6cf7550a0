package fusedev

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A thread that sends one request after another spends most of each in waking its idle processor. A worker
// that serves only that thread therefore moves to its processor, and the two alternate there. The kernel wakes the
// caller on a processor that is in use only if that runs SCHED_IDLE, so the worker has that policy while it
// replies. See journal/warm-loads.md.
const (
	// A worker moves after streakThreshold consecutive requests of one thread.
	streakThreshold = 32
	// It leaves after maxMissCount consecutive requests that were not queued when it resumed.
	maxMissCount = 4
	// It checks the load of the machine every loadCheckPeriod requests.
	loadCheckPeriod = 256
	// maxBackoffShift limits how many times failed moves double streakThreshold.
	maxBackoffShift = 6
)

// colocation is a worker's state of sharing a processor with a caller.
type colocation struct {
	thread       uint32
	streakCount  int
	missCount    int
	backoffShift int
	// isActive states that the worker is locked to its thread, whose affinity was originalCPUs.
	isActive     bool
	originalCPUs unix.CPUSet
}

// canLeaveIdlePolicy reports whether the process has the default policy, and the right to return to it from SCHED_IDLE.
func canLeaveIdlePolicy() bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return false
	}
	raised := *attributes
	raised.Nice-- // This needs the same right, and its failure changes nothing.
	return unix.SchedSetAttr(0, &raised, 0) == nil && unix.SchedSetAttr(0, attributes, 0) == nil
}

// hasIdleProcessors reports whether at most half of them are needed. On a busy machine, any other thread would starve the worker.
func hasIdleProcessors() bool {
	var average float64
	var runnableCount int
	text, _ := os.ReadFile("/proc/loadavg") // Sscanf fails if this does.
	_, err := fmt.Sscanf(string(text), "%f %f %f %d/", &average, &average, &average, &runnableCount)
	return err == nil && runnableCount <= runtime.NumCPU()/2
}

// recordRequest moves the worker to the processor of thread, or away from it. wait is the time that the worker has waited for the request.
func (state *colocation) recordRequest(thread uint32, wait time.Duration) {
	if thread == 0 { // The kernel sends RELEASE and FORGET without a thread, and none waits for them.
		return
	}
	if state.missCount++; wait == 0 {
		state.missCount = 0
	}
	if thread != state.thread || wait >= busyWaitLimit || state.isActive && state.missCount >= maxMissCount {
		state.leaveProcessor()
		state.thread, state.streakCount = thread, 0
	}
	if state.streakCount++; !state.isActive && state.streakCount >= streakThreshold<<state.backoffShift {
		state.joinProcessor()
	} else if state.isActive && state.streakCount%loadCheckPeriod == 0 && !hasIdleProcessors() {
		state.leaveProcessor()
	}
}

func (state *colocation) joinProcessor() {
	if state.streakCount, state.missCount = 0, 0; !hasIdleProcessors() {
		state.backoffShift = min(state.backoffShift+1, maxBackoffShift)
		return
	}
	runtime.LockOSThread()
	var cpus unix.CPUSet
	cpu, err := getLastCPU(state.thread)
	cpus.Set(cpu)
	state.isActive = err == nil && unix.SchedGetaffinity(0, &state.originalCPUs) == nil && state.originalCPUs.IsSet(cpu) && unix.SchedSetaffinity(0, &cpus) == nil
	if !state.isActive {
		state.backoffShift = maxBackoffShift
		runtime.UnlockOSThread()
	}
}

// leaveProcessor must precede each sleep of the worker.
func (state *colocation) leaveProcessor() {
	if !state.isActive {
		return
	}
	if state.backoffShift = min(state.backoffShift+1, maxBackoffShift); state.streakCount >= streakThreshold {
		state.backoffShift = 0
	}
	state.isActive, state.streakCount = false, 0
	if unix.SchedSetaffinity(0, &state.originalCPUs) == nil { // Otherwise the thread ends with the worker.
		runtime.UnlockOSThread()
	}
}

// getLastCPU returns the processor on which thread has last run.
func getLastCPU(thread uint32) (int, error) {
	const fieldIndex = 36 // Counted from the field after the command's name.
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", thread))
	if err != nil {
		return 0, err
	}
	fields := bytes.Fields(status[bytes.LastIndexByte(status, ')')+1:])
	if len(fields) <= fieldIndex {
		return 0, fmt.Errorf("the status of thread %d has only %d fields", thread, len(fields))
	}
	return strconv.Atoi(string(fields[fieldIndex]))
}

//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// defaultPriority is the struct sched_param of both policies.
var defaultPriority int32

// writeAsIdleThread is writev(2) under SCHED_IDLE. The runtime sees the three calls as one, so it never waits
// for this thread while that may be starved.
//
//go:nosplit
//go:norace
func writeAsIdleThread(descriptor int, iovecs []unix.Iovec) syscall.Errno {
	enterSystemCall()
	_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_IDLE, uintptr(unsafe.Pointer(&defaultPriority)))
	_, _, errno := syscall.RawSyscall(unix.SYS_WRITEV, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(iovecs))), uintptr(len(iovecs)))
	_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_NORMAL, uintptr(unsafe.Pointer(&defaultPriority)))
	exitSystemCall()
	return errno
}
