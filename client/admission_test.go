package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLookupWaitsOnlyForALateProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate admissionGate
		probe := &runQueueProbe{time.Now(), make(chan struct{})}
		gate.probe.Store(probe)
		gate.waitForAdmission()
		time.Sleep(2 * maxRunQueueDelay)
		time.AfterFunc(time.Second, func() { close(probe.done) })
		if gate.waitForAdmission(); time.Since(probe.startTime) < time.Second {
			t.Error("a lookup was admitted while the probe was late")
		}

		gate.probe.Store(nil)
		gate.startProbe()
		if synctest.Wait(); gate.probe.Load() != nil {
			t.Error("a probe remains although the run queue is empty")
		}
	})
}
