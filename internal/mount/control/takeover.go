package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// Takeover asks a mount to connect to the socket of a new process (package remount), which it checks itself.
const Takeover Method[TakeoverParameters, struct{}] = "takeover"

// TakeoverParameters are those of Takeover.
type TakeoverParameters struct {
	SocketName string `json:"socket_name"`
}

const (
	// errnoRepeat answers a call that has not begun, because the mount is being taken over. The command repeats it after repetitionDelay.
	errnoRepeat     = syscall.ERESTART
	repetitionDelay = 50 * time.Millisecond
	// maxResetCount allows for several takeovers in a row.
	maxResetCount = 3
)

// callTable counts the calls in progress by method.
type callTable struct {
	mutex       sync.Mutex
	counts      map[string]int
	isSuspended bool
}

// beginCall reports false during a suspension. Otherwise finishCall must follow.
func (table *callTable) beginCall(method string) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.counts == nil {
		table.counts = map[string]int{}
	}
	if !table.isSuspended {
		table.counts[method]++
	}
	return !table.isSuspended
}

func (table *callTable) finishCall(method string) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.counts[method]--; table.counts[method] == 0 {
		delete(table.counts, method)
	}
}

func (table *callTable) getSuspended() bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.isSuspended
}

// exchangeAcrossTakeover is exchangeMessages that repeats a call which has not begun. A reset or a broken pipe means that the request was not read, as in
// the backlog of a socket that is closed.
func exchangeAcrossTakeover(ctx context.Context, start *openedPath, message request, report func(volume.Progress)) (final response, err error) {
	for resetCount := 0; ; {
		final, err = exchangeMessages(ctx, start, message, report)
		isReset := errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
		if isReset {
			resetCount++
		}
		if !isReset && final.Errno != errnoRepeat || resetCount > maxResetCount || clock.SleepFor(ctx, repetitionDelay) != nil {
			return final, err
		}
	}
}

// setSuspended returns the methods in progress.
func (table *callTable) setSuspended(isSuspended bool) []string {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.isSuspended = isSuspended
	return slices.Sorted(maps.Keys(table.counts))
}

// SuspendCalls makes new commands wait until ResumeCalls, or until another process serves the mount. It returns when no call
// is in progress, or fails when ctx ends.
func (server *Server) SuspendCalls(ctx context.Context) error {
	for {
		methods := server.calls.setSuspended(true)
		if len(methods) == 0 {
			return nil
		}
		if clock.SleepFor(ctx, time.Millisecond) != nil {
			return fmt.Errorf("roamfs commands are running on the mount (%s): wait for them, or interrupt them", strings.Join(methods, ", "))
		}
	}
}

// ResumeCalls is the inverse of SuspendCalls.
func (server *Server) ResumeCalls() { server.calls.setSuspended(false) }
