package task

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

type fixture struct {
	*Scheduler
	time   clock.Instant
	events []string
}

func newFixture(t *testing.T) *fixture {
	created := new(fixture)
	created.Scheduler = NewScheduler(func() clock.Instant { return created.time })
	t.Cleanup(created.Stop)
	return created
}

func (f *fixture) recordEvent(event string) { f.events = append(f.events, event) }

func (f *fixture) runToCompletion() {
	for f.Run(); f.GetNextDeadline() != Never; f.Run() {
		f.time = f.GetNextDeadline()
	}
}

func (f *fixture) expectEvents(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(f.events, expected) {
		t.Fatalf("events = %q, expected %q", f.events, expected)
	}
}

func TestTimersFireByDeadlineThenByWaitOrder(t *testing.T) {
	f := newFixture(t)
	for index, duration := range []time.Duration{3, 1, 3, 2} {
		f.Go(func() {
			f.Sleep(duration)
			f.recordEvent(string(rune('a' + index)))
		})
	}
	f.runToCompletion()
	f.expectEvents(t, "b", "d", "a", "c")
}

func TestNotifyDoesNotWakeALaterWaitOfATimedOutTask(t *testing.T) {
	f := newFixture(t)
	var signal Signal
	f.Go(func() {
		if !f.Wait(&signal, 5) {
			f.recordEvent("timeout")
		}
		f.Sleep(100)
		f.recordEvent("slept")
	})
	f.Go(func() {
		f.Sleep(10)
		signal.Notify()
		f.Sleep(10)
		f.recordEvent("notifier")
	})
	f.runToCompletion()
	f.expectEvents(t, "timeout", "notifier", "slept")
}

func TestSignalMapWakesOnlyItsKeyAndForgetsIt(t *testing.T) {
	f := newFixture(t)
	signals := SignalMap[string]{}
	for _, key := range []string{"a", "b"} {
		f.Go(func() {
			if signals.Wait(f.Scheduler, key, 50) {
				f.recordEvent(key)
			}
		})
	}
	f.Run()
	signals.Notify("b")
	f.runToCompletion()
	f.expectEvents(t, "b")
	if len(signals) != 0 {
		t.Fatalf("%d signals remain", len(signals))
	}
}

func TestRunAllWaitsForMoreTasksThanAreKeptIdle(t *testing.T) {
	f := newFixture(t)
	finishedCount := 0
	f.Go(func() {
		f.RunAll(10*maxIdleCoroutines, func(index int) {
			f.Sleep(time.Duration(index))
			finishedCount++
		})
		if finishedCount == 10*maxIdleCoroutines {
			f.recordEvent("all")
		}
	})
	f.runToCompletion()
	f.expectEvents(t, "all")
	if f.all.Len() > maxIdleCoroutines {
		t.Fatalf("%d coroutines remain", f.all.Len())
	}
}

func TestStopRunsDeferredFunctionsOnly(t *testing.T) {
	f := newFixture(t)
	f.Go(func() {
		defer f.recordEvent("deferred")
		f.Sleep(time.Second)
		f.recordEvent("resumed")
	})
	f.Run()
	f.Stop()
	f.expectEvents(t, "deferred")
}

func TestPanicKeepsTheStackOfTheTask(t *testing.T) {
	f := newFixture(t)
	f.Go(func() { f.events[1] = "" })
	defer func() {
		if err, _ := recover().(error); err == nil || !strings.Contains(err.Error(), "scheduler_test.go") {
			t.Fatalf("panic value = %v", err)
		}
	}()
	f.Run()
}

func TestOneRunTakesABoundedNumberOfTimeouts(t *testing.T) {
	f := newFixture(t)
	for range maxTimeoutCount + 1 {
		f.Go(func() {
			f.Sleep(1)
			f.recordEvent("timeout")
		})
	}
	f.Run()
	f.time = 1
	if f.Run(); len(f.events) != maxTimeoutCount || f.GetNextDeadline() != 1 {
		t.Fatalf("got %d timeouts and the next deadline %d, expected %d and 1", len(f.events), f.GetNextDeadline(), maxTimeoutCount)
	}
	if f.Run(); len(f.events) != maxTimeoutCount+1 {
		t.Fatalf("got %d timeouts after the second run, expected %d", len(f.events), maxTimeoutCount+1)
	}
}
