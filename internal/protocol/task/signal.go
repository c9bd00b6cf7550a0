package task

import (
	"fmt"
	"runtime/debug"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// Signal wakes the tasks that wait on it. It has no state: a waiter checks its condition in a loop.
// The zero value is ready to use.
type Signal struct {
	scheduler *Scheduler
	waiters   []waiter
}

type waiter struct {
	routine    *coroutine
	waitNumber uint64
}

func (entry waiter) hasEnded() bool { return entry.routine.waitNumber != entry.waitNumber }

func (signal *Signal) addWaiter(scheduler *Scheduler, routine *coroutine) {
	if len(signal.waiters) == cap(signal.waiters) {
		signal.waiters = slices.DeleteFunc(signal.waiters, waiter.hasEnded)
	}
	signal.scheduler = scheduler
	signal.waiters = append(signal.waiters, waiter{routine, routine.waitNumber})
}

// Notify makes all waiting tasks runnable.
func (signal *Signal) Notify() {
	for _, entry := range signal.waiters {
		if !entry.hasEnded() {
			signal.scheduler.wakeRoutine(entry.routine, true)
		}
	}
	signal.waiters = signal.waiters[:0]
}

// SignalMap has one Signal per key, and stores only those with waiting tasks.
type SignalMap[Key comparable] map[Key]*countedSignal

type countedSignal struct {
	Signal
	waiterCount int
}

// Wait is Scheduler.Wait on the signal of key.
func (signals SignalMap[Key]) Wait(scheduler *Scheduler, key Key, deadline clock.Instant) bool {
	signal := signals[key]
	if signal == nil {
		signal = &countedSignal{}
		signals[key] = signal
	}
	signal.waiterCount++
	wasWoken := scheduler.Wait(&signal.Signal, deadline)
	if signal.waiterCount--; signal.waiterCount == 0 {
		delete(signals, key)
	}
	return wasWoken
}

// Notify wakes the tasks that wait on key.
func (signals SignalMap[Key]) Notify(key Key) {
	if signal := signals[key]; signal != nil {
		signal.Notify()
	}
}

// describePanic adds the task's stack, which iter.Pull drops when it propagates a panic.
func describePanic(value any) error {
	return fmt.Errorf("task panicked: %v\n%s", value, debug.Stack())
}
