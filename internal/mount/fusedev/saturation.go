package fusedev

import (
	"runtime"
	"sync/atomic"
	"time"
)

// On a machine without an idle processor, each thread that runs in vain takes one from the callers. So no reader polls there, and while
// no two handlers overlap, one reader serves all requests. The other is on standby: it sleeps on a timer, where no request wakes it, and
// returns to the device once the first has received nothing for a whole interval. See journal/saturated-mounts.md.

const (
	// standbyInterval is that interval. A request waits for at most two of them behind a handler that blocks.
	standbyInterval = 2 * time.Millisecond
	// minSerialCount is the smallest value of serialRequests.count at which a reader goes on standby.
	minSerialCount = 64
	// A worker calls runtime.Gosched after each yieldPeriod requests. The runtime preempts a goroutine that it has not scheduled for
	// 10 ms, also in a system call, and then wakes its monitor thread 50 times in a row.
	yieldPeriod = 128
)

// serialRequests has the requests since the latest one that arrived while another was in its handler. The zero value has none.
type serialRequests struct {
	count atomic.Uint64
	// hasStandby states that a reader is on standby.
	hasStandby atomic.Bool
}

// CountIdleProcessors is that of procfs.LoadMonitor.
func (device *Device) CountIdleProcessors() int { return device.load.CountIdleProcessors() }

func (server *server) mayPoll() bool {
	return server.hasCoresToPoll && server.device.CountIdleProcessors() > 0
}

// recordRequest follows each request that the worker has received, while it still counts as a reader.
func (worker *worker) recordRequest() {
	if worker.readerCount.Load() < worker.countActiveWorkers() {
		worker.serial.count.Store(0)
		worker.lastSerialCount = 0
	} else {
		worker.lastSerialCount = worker.serial.count.Add(1)
	}
}

// yieldPeriodically precedes each wait for a request.
func (worker *worker) yieldPeriodically() {
	if worker.requestCount++; worker.requestCount%yieldPeriod == 0 {
		runtime.Gosched()
	}
}

// isSerial reports whether one reader is enough.
func (server *server) isSerial() bool {
	return server.serial.count.Load() >= minSerialCount && !server.mayPoll()
}

// waitOnStandby returns at once unless another reader has received the latest request. It reports whether it has waited.
func (worker *worker) waitOnStandby() (hasWaited bool) {
	serial := &worker.serial
	for count := serial.count.Load(); count != worker.lastSerialCount && worker.isSerial(); count = serial.count.Load() {
		if !hasWaited && !serial.hasStandby.CompareAndSwap(false, true) {
			return false
		}
		worker.lastSerialCount, hasWaited = count, true
		time.Sleep(standbyInterval)
	}
	if hasWaited {
		serial.hasStandby.Store(false)
	}
	return hasWaited
}
