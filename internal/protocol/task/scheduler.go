// Package task runs coroutines one at a time, in an order that depends only on the sequence of
// calls and on the clock. Protocol code can therefore wait in straight-line form, needs no locks,
// and replays exactly under a simulated clock.
//
// A task runs until it waits. Nothing else changes state in between, so a check and the action
// that depends on it are atomic unless there is a wait between them.
package task

import (
	"container/heap"
	"container/list"
	"iter"
	"math"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// Never is a deadline that does not pass.
const Never = clock.Instant(math.MaxInt64)

// maxIdleCoroutines bounds the coroutines that are kept, with their grown stacks, for later tasks.
const maxIdleCoroutines = 64

// Scheduler owns a set of tasks. It is not safe for concurrent use.
type Scheduler struct {
	now      func() clock.Instant
	runnable []*coroutine
	current  *coroutine
	idle     []*coroutine
	all      list.List
	timers   timerHeap
	// yielded has the tasks that wait for WakeYielded, the oldest first.
	yielded []*coroutine
	// waitCount numbers the waits, to order timers that have the same deadline.
	waitCount uint64
}

type coroutine struct {
	function func()
	resume   func() (struct{}, bool)
	stop     func()
	yield    func(struct{}) bool
	element  *list.Element

	// waitNumber is 0 unless the coroutine is waiting.
	waitNumber uint64
	deadline   clock.Instant
	// timerIndex is the position in the timer heap, or -1.
	timerIndex int
	wasWoken   bool
}

// stopped is the panic value that unwinds a task when its Scheduler stops.
type stopped struct{}

// NewScheduler returns a scheduler that reads the time from now.
func NewScheduler(now func() clock.Instant) *Scheduler { return &Scheduler{now: now} }

// Now returns the time of the scheduler's clock.
func (scheduler *Scheduler) Now() clock.Instant { return scheduler.now() }

// GetTaskCount returns the number of tasks that have not ended.
func (scheduler *Scheduler) GetTaskCount() int { return scheduler.all.Len() - len(scheduler.idle) }

// Go starts function as a task after the tasks that are already runnable.
func (scheduler *Scheduler) Go(function func()) {
	var routine *coroutine
	if last := len(scheduler.idle) - 1; last >= 0 {
		routine, scheduler.idle = scheduler.idle[last], scheduler.idle[:last]
	} else {
		routine = scheduler.newCoroutine()
	}
	routine.function = function
	scheduler.runnable = append(scheduler.runnable, routine)
}

func (scheduler *Scheduler) newCoroutine() *coroutine {
	routine := &coroutine{timerIndex: -1}
	routine.element = scheduler.all.PushBack(routine)
	routine.resume, routine.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if value := recover(); value != nil && value != (stopped{}) {
				panic(describePanic(value))
			}
		}()
		routine.yield = yield
		for {
			routine.function()
			routine.function = nil
			if len(scheduler.idle) == maxIdleCoroutines {
				scheduler.all.Remove(routine.element)
				return
			}
			scheduler.idle = append(scheduler.idle, routine)
			if !yield(struct{}{}) {
				return
			}
		}
	})
	return routine
}

// maxTimeoutCount bounds the timeouts of one Run. Without it, tasks that take longer to poll than
// their poll interval would all run again for each event, and the event queue would never drain.
const maxTimeoutCount = 16

// Run wakes the first tasks whose deadline has passed and runs tasks until all of them wait.
// GetNextDeadline may then still be in the past. A task must not call it.
func (scheduler *Scheduler) Run() {
	now := scheduler.now()
	for count := 0; count < maxTimeoutCount && len(scheduler.timers) > 0 && scheduler.timers[0].deadline <= now; count++ {
		scheduler.wakeRoutine(scheduler.timers[0], false)
	}
	for index := 0; index < len(scheduler.runnable); index++ { //nolint:intrange // Tasks append to runnable.
		scheduler.current = scheduler.runnable[index]
		scheduler.current.resume()
	}
	clear(scheduler.runnable)
	scheduler.runnable, scheduler.current = scheduler.runnable[:0], nil
}

// Yield suspends the calling task until WakeYielded reaches it. When one event wakes many tasks with
// expensive work, it lets other events come between them.
func (scheduler *Scheduler) Yield() {
	scheduler.yielded = append(scheduler.yielded, scheduler.current)
	scheduler.Wait(new(Signal), Never)
}

// WakeYielded makes the task that has been in Yield longest runnable, if there is one.
func (scheduler *Scheduler) WakeYielded() {
	if len(scheduler.yielded) > 0 {
		scheduler.wakeRoutine(scheduler.yielded[0], true)
		scheduler.yielded[0], scheduler.yielded = nil, scheduler.yielded[1:]
	}
}

// GetNextDeadline returns when WakeYielded or Run has work to do even if no task is woken.
func (scheduler *Scheduler) GetNextDeadline() clock.Instant {
	if len(scheduler.yielded) > 0 {
		return scheduler.now()
	}
	if len(scheduler.timers) == 0 {
		return Never
	}
	return scheduler.timers[0].deadline
}

// Stop unwinds all tasks. Their deferred functions run, and must not wait.
func (scheduler *Scheduler) Stop() {
	for scheduler.all.Len() > 0 {
		scheduler.all.Remove(scheduler.all.Front()).(*coroutine).stop()
	}
	scheduler.runnable, scheduler.idle, scheduler.timers, scheduler.yielded = nil, nil, nil, nil
}

// Sleep suspends the calling task for duration.
func (scheduler *Scheduler) Sleep(duration time.Duration) {
	scheduler.Wait(new(Signal), scheduler.now().Add(duration))
}

// Wait suspends the calling task until signal is notified or deadline passes. It returns false in
// the second case.
func (scheduler *Scheduler) Wait(signal *Signal, deadline clock.Instant) bool {
	routine := scheduler.current
	scheduler.waitCount++
	routine.waitNumber, routine.deadline = scheduler.waitCount, deadline
	signal.addWaiter(scheduler, routine)
	if deadline != Never {
		heap.Push(&scheduler.timers, routine)
	}
	if !routine.yield(struct{}{}) {
		routine.waitNumber = 0
		panic(stopped{})
	}
	return routine.wasWoken
}

func (scheduler *Scheduler) wakeRoutine(routine *coroutine, wasWoken bool) {
	if routine.timerIndex >= 0 {
		heap.Remove(&scheduler.timers, routine.timerIndex)
	}
	routine.waitNumber, routine.wasWoken = 0, wasWoken
	scheduler.runnable = append(scheduler.runnable, routine)
}

// RunAll runs function for each index in [0, count) as concurrent tasks and waits for all of them.
func (scheduler *Scheduler) RunAll(count int, function func(index int)) {
	var finished Signal
	remaining := count
	for index := range count {
		scheduler.Go(func() {
			function(index)
			remaining--
			finished.Notify()
		})
	}
	for remaining > 0 {
		scheduler.Wait(&finished, Never)
	}
}
