package fusedev

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// queueTimeout bounds WaitForEmptyQueue, which would not end once Serve has.
	queueTimeout = time.Second
	// A wait for another worker yields yieldCount times, and then sleeps for retryInterval at a time.
	yieldCount    = 16
	retryInterval = 100 * time.Microsecond
)

// requestKind classifies the requests whose handlers others may wait for.
type requestKind uint32

const (
	kindRelease requestKind = iota
	kindWrite
	kindPageRead
	kindReadPart
)

// orderState tells other goroutines whether a worker may have an unfinished RELEASE, WRITE, READ of pages or part of a direct read.
type orderState struct {
	// phase is odd from before a read of the device until that has failed, has returned another
	// request, the handler of the RELEASE or WRITE has returned, or the READ is answered or has passed OrderRead.
	phase atomic.Uint64
	// nodeID is that of the request, or 0 while it is unknown. It is set after the other fields.
	nodeID       atomic.Uint64
	kind, thread atomic.Uint32
	// value is the handle of a READ of pages, and otherwise the request's unique ID.
	value atomic.Uint64
}

// publishRequest ends the phase of a read that has returned request, unless others may wait for its handler.
func (state *orderState) publishRequest(request *Request) {
	kind, value := kindRelease, request.Unique
	switch request.Opcode {
	case OpRelease:
	case OpWrite:
		kind = kindWrite
	case OpRead:
		input, _ := ParseInput[fuse.ReadIn](request)
		if input.ReadFlags&fuse.READ_LOCKOWNER == 0 {
			kind, value = kindPageRead, input.Fh
		} else if kind = kindReadPart; !request.worker.device.MayBeReadPart(input) {
			state.phase.Add(1)
			return
		}
	default:
		state.phase.Add(1)
		return
	}
	state.kind.Store(uint32(kind))
	state.thread.Store(request.Pid)
	state.value.Store(value)
	state.nodeID.Store(request.NodeId)
}

// finishRequest follows each handler.
func (state *orderState) finishRequest() {
	if state.phase.Load()%2 == 1 {
		state.nodeID.Store(0)
		state.phase.Add(1)
	}
}

// WaitForEmptyQueue returns once the workers have read the requests that the kernel has queued now, or with false after a timeout.
func (device *Device) WaitForEmptyQueue() (isEmpty bool) {
	defer device.relay.takeRequests()
	deadline := time.Now().Add(queueTimeout)
	waitWhile(func() bool {
		isEmpty = true
		_ = device.useDescriptor(func(descriptor int) error { // A closed device has no queue.
			events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
			_, err := unix.Poll(events, 0)
			isEmpty = err == nil && events[0].Revents&unix.POLLIN == 0
			return nil
		})
		return !isEmpty && time.Now().Before(deadline)
	})
	return isEmpty
}

// WaitForPageReads returns once each READ of pages of nodeID that has left the kernel's queue, and whose handle isSelected, is answered.
func (device *Device) WaitForPageReads(nodeID uint64, isSelected func(handle uint64) bool) {
	device.waitForInodeRequests(nodeID, kindPageRead, isSelected)
}

// WaitForReleases returns once each RELEASE of nodeID that has left the kernel's queue is handled.
func (device *Device) WaitForReleases(nodeID uint64) {
	device.waitForInodeRequests(nodeID, kindRelease, func(uint64) bool { return true })
}

// WaitForWrites returns once each WRITE of nodeID is handled that has left the kernel's queue and has a unique ID
// below limit. The parts of one call have increasing IDs.
func (device *Device) WaitForWrites(nodeID, limit uint64) {
	device.waitForInodeRequests(nodeID, kindWrite, func(unique uint64) bool { return unique < limit })
}

// OrderRead calls register after each earlier READ of the same thread for which MayBeReadPart is true has passed its own call, and before the later ones do.
func (request *Request) OrderRead(register func()) {
	if !request.isShortSynchronousRead() {
		request.worker.device.waitForRequests(kindReadPart, func(state *orderState) bool {
			return state.thread.Load() == request.Pid && state.value.Load() < request.Unique
		})
	}
	if register(); request.Opcode == OpRead {
		request.worker.order.finishRequest()
	}
}

// isShortSynchronousRead reports whether request is a READ below GetMinPartLength whose call has had the replies to all earlier parts.
func (request *Request) isShortSynchronousRead() bool {
	if request.Opcode != OpRead {
		return false
	}
	input, _ := ParseInput[fuse.ReadIn](request)
	return input.Flags&unix.O_DIRECT == 0 && int(input.Size) < request.worker.device.GetMinPartLength()
}

func (device *Device) waitForInodeRequests(nodeID uint64, kind requestKind, matchesValue func(uint64) bool) {
	device.waitForRequests(kind, func(state *orderState) bool { return state.nodeID.Load() == nodeID && matchesValue(state.value.Load()) })
}

func (device *Device) waitForRequests(kind requestKind, matches func(*orderState) bool) {
	device.orderStates.Range(func(key, _ any) bool {
		state := key.(*orderState)
		if phase := state.phase.Load(); phase%2 == 1 {
			waitWhile(func() bool {
				return (state.nodeID.Load() == 0 || requestKind(state.kind.Load()) == kind && matches(state)) && state.phase.Load() == phase
			})
		}
		return true
	})
}

func waitWhile(isPending func() bool) {
	for attempt := 0; isPending(); attempt++ {
		if attempt < yieldCount {
			runtime.Gosched()
		} else {
			time.Sleep(retryInterval)
		}
	}
}

// backgroundCounts counts the requests that the kernel may have limited to maxBackgroundCount.
type backgroundCounts struct{ received, answered atomic.Uint64 }

func mayBeBackground(opcode uint32) bool {
	return opcode == OpRead || opcode == OpWrite || opcode == OpRelease || opcode == OpReleasedir
}

// WatchBacklog returns a function that reports whether the kernel may have held back an asynchronous request since this
// call, so that a later synchronous one has overtaken it. It must follow the reply to that one.
func (device *Device) WatchBacklog() (mayHaveBacklog func() bool) {
	answeredCount := device.background.answered.Load()
	return func() bool { return device.background.received.Load()-answeredCount >= maxBackgroundCount }
}
