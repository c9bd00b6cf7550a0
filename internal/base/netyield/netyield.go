// Package netyield lets background work yield to the goroutines whose sockets are readable.
//
// Go has no priorities, and polls the network only when a processor has no runnable goroutine, or else for 128 sockets every 10 ms.
// runtime.Gosched keeps the run queue filled. In a saturated node with thousands of connections, a heartbeat then stays unread for
// hundreds of milliseconds. See journal/prefetch-lanes.md.
package netyield

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

var (
	mutex sync.Mutex
	// nextRound is closed after a poll that begins later. It is nil while no goroutine waits for one.
	nextRound chan struct{}
	isPolling bool
	// event is an eventfd, or nil if none could be opened yet. It belongs to the goroutine of runPolls.
	event syscall.RawConn
)

// YieldToNetwork returns once the runtime has scheduled the readers of all sockets that are readable now.
func YieldToNetwork() {
	mutex.Lock()
	if nextRound == nil {
		nextRound = make(chan struct{})
	}
	round := nextRound
	if !isPolling {
		isPolling = true
		go runPolls()
	}
	mutex.Unlock()
	<-round
}

func runPolls() {
	for {
		mutex.Lock()
		round := nextRound
		nextRound, isPolling = nil, round != nil
		mutex.Unlock()
		if round == nil {
			return
		}
		_ = waitForPoll() // Without a free descriptor, only the runnable goroutines go first.
		runtime.Gosched()
		close(round)
	}
}

// waitForPoll appends event to the ready list of epoll, which is a FIFO queue, and waits until the runtime takes it from there.
func waitForPoll() error {
	if event == nil {
		descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			return err
		}
		if event, err = os.NewFile(uintptr(descriptor), "eventfd").SyscallConn(); err != nil {
			return err
		}
	}
	isSignalled := false
	return event.Read(func(descriptor uintptr) (isDone bool) {
		if isSignalled {
			return true
		}
		// Each write is an edge, so the counter of 64 bits is never read.
		_, err := unix.Write(int(descriptor), binary.NativeEndian.AppendUint64(nil, 1))
		isSignalled = true
		return err != nil
	})
}
