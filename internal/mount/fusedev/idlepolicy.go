package fusedev

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A thread under SCHED_IDLE can get no processor for a second, so it must hold nothing that the runtime waits for. The functions
// here enter and leave that policy within what the runtime takes for one system call, and run no other Go code in between.

//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// defaultPriority is the struct sched_param of SCHED_NORMAL and SCHED_IDLE.
var defaultPriority int32

var zeroTimeout unix.Timespec

// setPolicy keeps the nice value of thread, which is 0 for the calling one.
//
//go:nosplit
//go:norace
func setPolicy(thread int, policy uintptr) syscall.Errno {
	_, _, errno := syscall.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(thread), policy, uintptr(unsafe.Pointer(&defaultPriority)))
	return errno
}

// canLeaveIdlePolicy reports whether the threads of this process have SCHED_NORMAL and may return to it from SCHED_IDLE, which needs
// CAP_SYS_NICE or a sufficient RLIMIT_NICE. The kernel has the same condition for a lower nice value, so no thread need risk the trial.
var canLeaveIdlePolicy = sync.OnceValue(func() bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := unix.SchedGetAttr(0, 0)
	if err != nil || original.Policy != unix.SCHED_NORMAL || original.Flags != 0 {
		return false
	}
	const minNice = -20
	trial := unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: original.Nice - 1}
	if original.Nice == minNice || unix.SchedSetAttr(0, &trial, 0) != nil {
		return false
	}
	trial.Nice = original.Nice
	return unix.SchedSetAttr(0, &trial, 0) == nil
})

// writeAsIdleThread is writev(2) under SCHED_IDLE. The goroutine must be locked to its thread.
//
//go:nosplit
//go:norace
func writeAsIdleThread(descriptor int, iovecs []unix.Iovec) syscall.Errno {
	enterSystemCall()
	_ = setPolicy(0, unix.SCHED_IDLE) // After a failure, the kernel only wakes the caller on another processor.
	_, _, errno := syscall.RawSyscall(unix.SYS_WRITEV, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(iovecs))), uintptr(len(iovecs)))
	_ = setPolicy(0, unix.SCHED_NORMAL) // canLeaveIdlePolicy has excluded a failure.
	exitSystemCall()
	return errno
}

// yieldAsIdleThread calls sched_yield(2) under SCHED_IDLE while mailbox is nil, at most maxYieldCount times. The goroutine must be
// locked to its thread.
//
//go:nosplit
//go:norace
func yieldAsIdleThread(mailbox *atomic.Pointer[worker], device *unix.PollFd, maxYieldCount int) bool {
	// The race detector's atomic load needs a processor of the runtime. The caller repeats this load atomically.
	address := (*uintptr)(unsafe.Pointer(mailbox))
	enterSystemCall()
	_ = setPolicy(0, unix.SCHED_IDLE)
	for ; *address == 0 && maxYieldCount > 0; maxYieldCount-- {
		_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		if device.Fd >= 0 {
			if count, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(device)), 1, uintptr(unsafe.Pointer(&zeroTimeout)), 0, 0, 0); count != 0 {
				break
			}
		}
	}
	_ = setPolicy(0, unix.SCHED_NORMAL)
	exitSystemCall()
	return maxYieldCount > 0
}
