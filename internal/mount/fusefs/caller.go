package fusefs

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxRetryCount limits the threads in a retryTracker.
	maxRetryCount = 4096
	// retryDuration is longer than a system call that the kernel repeats after ESTALE.
	retryDuration = 30 * time.Second
)

func (request request) isRoot() bool { return request.Uid == 0 && !request.hasRootSquash }

// getCaller returns the credentials of the thread that waits for the request. That costs a read of /proc.
func (request request) getCaller() *pb.Credentials {
	return procfs.Thread(request.Pid).ReadCredentials(request.Uid, request.Gid)
}

// GetProcess is the value of volume.Config.GetProcess.
func GetProcess(thread uint32) (process, parent uint32) {
	status := procfs.Thread(thread).ReadStatus()
	if processes, parents := status.ParseNumbers("Tgid"), status.ParseNumbers("PPid"); len(processes) == 1 && len(parents) == 1 {
		return processes[0], parents[0]
	}
	return 0, 0
}

// getReadContext tells the prefetcher which thread reads.
func (request request) getReadContext() context.Context {
	return prefetch.WithThread(uninterruptible, request.Pid)
}

// addCallingThread is volume.WithCallingThread for the thread and the file of request. The result is valid until the reply.
func (fs *fileSystem) addCallingThread(ctx context.Context, request request) context.Context {
	return volume.WithCallingThread(ctx, volume.CallingThread{ID: request.Pid, IsInOpen: request.isInOpen, HasWritableDescriptor: func() bool {
		return fs.hasWritableDescriptor(request)
	}})
}

// isInOpen reports whether the thread of request is known to wait in a call that opens a file.
func (request request) isInOpen() bool {
	// These are open(2) and creat(2) of x86-64, and those two and openat(2) of 32-bit programs on x86 and Arm. None truncates in another ABI.
	otherOpenNumbers := []int{2, 85, 5, 8, 295, 322}
	call, err := procfs.Thread(request.Pid).WaitForSystemCall()
	return err == nil && (call.Number == unix.SYS_OPENAT || call.Number == unix.SYS_OPENAT2 || slices.Contains(otherOpenNumbers, call.Number))
}

// hasWritableDescriptor reports whether the thread of request is known to have a writable descriptor of its file.
func (fs *fileSystem) hasWritableDescriptor(request request) bool {
	thread, file := procfs.Thread(request.Pid), request.id
	return procfs.InspectUnlessExecuting(thread, func() bool { // execve(2) waits for the closes of O_CLOEXEC.
		for descriptor := range thread.IterateDescriptors {
			if fs.isThreadDescriptorOf(thread, descriptor, file) {
				if _, flags, err := thread.ReadDescriptor(descriptor); err == nil && flags&syscall.O_ACCMODE != syscall.O_RDONLY {
					return true
				}
			}
		}
		return false
	}, func(bool) {})
}

// errLookUpAgain is an ESTALE that beginMutation has already recorded.
var errLookUpAgain = fmt.Errorf("a name of the mutation has a timeout: %w", syscall.ESTALE)

// retryTracker knows the threads that may be repeating a system call. After ESTALE, the kernel looks
// up each name of the path again and repeats the call, but only once.
type retryTracker struct {
	mutex   sync.Mutex
	retries map[uint32]retry
	// overflowTime is when retries was last emptied to keep its bound.
	overflowTime time.Time
}

type retry struct {
	staleTime time.Time
	// name is the one that the call mutates, or empty if that is unknown.
	name string
}

// recordRetry records that thread was answered with ESTALE.
func (tracker *retryTracker) recordRetry(thread uint32, name string) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if len(tracker.retries) >= maxRetryCount {
		maps.DeleteFunc(tracker.retries, func(_ uint32, old retry) bool { return time.Since(old.staleTime) > retryDuration })
	}
	if len(tracker.retries) >= maxRetryCount {
		clear(tracker.retries)
		tracker.overflowTime = time.Now()
	}
	tracker.retries[thread] = retry{time.Now(), name}
}

// mayBeRepetition reports whether the call of thread, which is not 0, may be the kernel's repetition after a failed lookup or check.
func (tracker *retryTracker) mayBeRepetition(thread uint32) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	previous := tracker.retries[thread]
	return previous.name == "" && time.Since(previous.staleTime) <= retryDuration || time.Since(tracker.overflowTime) <= retryDuration
}

// takeRetry reports whether the kernel will repeat thread's mutation of name if it is answered with
// ESTALE. Thread 0 stands for all that are in another PID namespace.
func (tracker *retryTracker) takeRetry(thread uint32, name string) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	previous := tracker.retries[thread]
	delete(tracker.retries, thread)
	isNewCall := time.Since(previous.staleTime) > retryDuration || previous.name != "" && previous.name != name
	return thread != 0 && isNewCall && time.Since(tracker.overflowTime) > retryDuration
}
