package holder

import (
	"context"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/task"
)

const cancellationPollInterval = 10 * time.Millisecond

// TaskRuntime implements Go, Wait and Notify of a Runtime with the tasks of a scheduler.
type TaskRuntime struct {
	scheduler *task.Scheduler
	signals   task.SignalMap[Event]
}

// NewTaskRuntime returns a runtime whose threads are tasks of scheduler.
func NewTaskRuntime(scheduler *task.Scheduler) TaskRuntime {
	return TaskRuntime{scheduler: scheduler, signals: task.SignalMap[Event]{}}
}

// Go implements Runtime.
func (runtime TaskRuntime) Go(function func()) { runtime.scheduler.Go(function) }

// Wait implements Runtime. A task polls a ctx that can end.
func (runtime TaskRuntime) Wait(ctx context.Context, event Event) error {
	for {
		select {
		case <-event:
			return nil
		default:
		}
		if ctx.Err() != nil {
			return NewInterruptError(ctx)
		}
		deadline := task.Never
		if ctx.Done() != nil {
			deadline = runtime.scheduler.Now().Add(cancellationPollInterval)
		}
		runtime.signals.Wait(runtime.scheduler, event, deadline)
	}
}

// Notify implements Runtime.
func (runtime TaskRuntime) Notify(event Event) {
	close(event)
	runtime.signals.Notify(event)
}

// RunTimerTask runs the timers of session as a task of scheduler. Runtime.ResetTimer must notify reset.
func (session *Session) RunTimerTask(scheduler *task.Scheduler, reset *task.Signal) {
	for {
		if !scheduler.Wait(reset, scheduler.Now().Add(session.GetTimerDelay())) {
			session.RunTimers()
		}
	}
}
