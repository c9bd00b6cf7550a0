package fusedev

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/simhook/simhooktest"
)

// startSerialRun returns two readers of a server that cannot poll. The first has received minSerialCount requests.
func startSerialRun() (first, second *worker) {
	shared := new(server)
	shared.readerCount.Store(idleReaderCount)
	shared.workerCount.Store(idleReaderCount)
	first, second = &worker{server: shared}, &worker{server: shared}
	for range minSerialCount {
		first.recordRequest()
	}
	return first, second
}

func TestStandbyLastsWhileTheOtherReaderReceivesRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runDuration = 20 * standbyInterval
		first, second := startSerialRun()
		start := time.Now()
		go func() {
			for time.Since(start) < runDuration {
				time.Sleep(standbyInterval / 3)
				if first.recordRequest(); first.waitOnStandby() {
					t.Error("the reader that has received the latest request went on standby")
				}
			}
		}()
		hasWaited := second.waitOnStandby()
		if duration := time.Since(start); !hasWaited || duration < runDuration || duration > runDuration+2*standbyInterval {
			t.Errorf("the standby lasted %v, expected %v and at most two intervals", duration, runDuration)
		}
		if second.waitOnStandby() {
			t.Error("the reader went on standby again without a new request")
		}
	})
}

func TestOverlappingHandlersEndTheStandby(t *testing.T) {
	first, second := startSerialRun()
	first.workerCount.Add(1) // A third worker is in a handler.
	if first.recordRequest(); second.waitOnStandby() {
		t.Error("a reader went on standby after a request that arrived during another one's handler")
	}
}

func TestIdleMachineHasNoStandby(t *testing.T) {
	simhooktest.SetRunnableCount(t, simhooktest.IdleMachine)
	first, second := startSerialRun()
	if first.device, first.hasCoresToPoll = new(Device), true; second.waitOnStandby() {
		t.Error("a reader went on standby although it may poll")
	}
}

// The first handler waits for the second request, which only the reader on standby can receive.
func TestStandbyReaderServesRequestsBehindABlockedHandler(t *testing.T) {
	simhooktest.SetRunnableCount(t, simhooktest.SaturatedMachine)
	var blocks atomic.Bool
	arrivals := make(chan struct{})
	mountPoint := serveStatfs(t, func() {
		if blocks.Load() {
			select {
			case arrivals <- struct{}{}:
			case <-arrivals:
			case <-time.After(20 * time.Second):
				t.Error("no second request has reached a handler")
			}
		}
	})
	sendRequest := func() {
		if err := unix.Statfs(mountPoint, &unix.Statfs_t{}); !errors.Is(err, unix.EDOM) {
			t.Errorf("statfs returned %v, expected the handler's EDOM", err)
		}
	}
	for range 5 {
		for range 4 * minSerialCount {
			sendRequest()
		}
		blocks.Store(true)
		var callers sync.WaitGroup
		callers.Go(sendRequest)
		sendRequest()
		callers.Wait()
		blocks.Store(false)
	}
}
