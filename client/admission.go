package client

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxRunQueueDelay is the wait for a processor above which lookups wait.
	maxRunQueueDelay = 20 * time.Millisecond
	// One lookup in lookupsPerProbe measures that wait.
	lookupsPerProbe = 512
)

// admissionGate keeps calls from filling the run queue of the process. Go has no priorities, so behind
// thousands of runnable calls the goroutines that read the connections would wait for seconds, and live
// clients would be refused and fenced. A call that waits here is not runnable.
type admissionGate struct {
	// probe is nil unless a goroutine is on its way through the run queue.
	probe atomic.Pointer[runQueueProbe]
	// mutex lets the waiting calls become runnable one after the other.
	mutex sync.Mutex
}

type runQueueProbe struct {
	startTime time.Time
	done      chan struct{}
}

// processGate is shared by all clients, like the run queue.
var processGate admissionGate

// waitForAdmission waits only for the Go scheduler, never for another call or the network.
func (gate *admissionGate) waitForAdmission() {
	if gate.getLateProbe() != nil {
		gate.mutex.Lock()
		if late := gate.getLateProbe(); late != nil {
			<-late.done
		}
		gate.mutex.Unlock()
	}
	if rand.N(lookupsPerProbe) == 0 {
		gate.startProbe()
	}
}

func (gate *admissionGate) getLateProbe() *runQueueProbe {
	if probe := gate.probe.Load(); probe != nil && time.Since(probe.startTime) > maxRunQueueDelay {
		return probe
	}
	return nil
}

func (gate *admissionGate) startProbe() {
	probe := &runQueueProbe{time.Now(), make(chan struct{})}
	if gate.probe.CompareAndSwap(nil, probe) {
		go func() {
			runtime.Gosched()
			gate.probe.Store(nil)
			close(probe.done)
		}()
	}
}
