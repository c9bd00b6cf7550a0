package mount

import (
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// retryDuration is longer than a system call that the kernel repeats after ESTALE.
	retryDuration = 30 * time.Second
	// maxRetryCount limits the threads in a retryTracker.
	maxRetryCount = 4096
)

// getCaller returns the user and the primary group of the request.
func (request request) getCaller() *pb.Credentials {
	return &pb.Credentials{Uid: request.Uid, Gid: request.Gid}
}

// getCallerWithGroups also reads the supplementary groups. A thread in another PID namespace has none.
func (request request) getCallerWithGroups() *pb.Credentials {
	caller := request.getCaller()
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", request.Pid))
	_, groups, _ := strings.Cut(string(status), "\nGroups:")
	groups, _, _ = strings.Cut(groups, "\n")
	for field := range strings.FieldsSeq(groups) {
		if group, err := strconv.ParseUint(field, 10, 32); err == nil {
			caller.Groups = append(caller.Groups, uint32(group))
		}
	}
	return caller
}

// retryTracker knows the threads that may be repeating a system call. After ESTALE, the kernel looks
// up each name of the path again and repeats the call, but only once.
type retryTracker struct {
	mutex      sync.Mutex
	staleTimes map[uint32]time.Time
	// overflowTime is when a thread last went unrecorded.
	overflowTime time.Time
}

// recordRetry records that thread was answered with ESTALE.
func (tracker *retryTracker) recordRetry(thread uint32) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.staleTimes == nil {
		tracker.staleTimes = map[uint32]time.Time{}
	}
	if len(tracker.staleTimes) >= maxRetryCount {
		maps.DeleteFunc(tracker.staleTimes, func(_ uint32, staleTime time.Time) bool { return time.Since(staleTime) > retryDuration })
	}
	if len(tracker.staleTimes) >= maxRetryCount {
		clear(tracker.staleTimes)
		tracker.overflowTime = time.Now()
	}
	tracker.staleTimes[thread] = time.Now()
}

// takeRetry reports whether the kernel will repeat the mutation that thread is making if it is
// answered with ESTALE. Thread 0 stands for all that are in another PID namespace.
func (tracker *retryTracker) takeRetry(thread uint32) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	staleTime := tracker.staleTimes[thread]
	delete(tracker.staleTimes, thread)
	return thread != 0 && time.Since(staleTime) > retryDuration && time.Since(tracker.overflowTime) > retryDuration
}
