package fusefs

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// The mount cannot read the signals of thread 0, and an INTERRUPT does not tell whether its signal is fatal. So the waiting request gets
// ESTALE, and the kernel decides: it repeats the call, but withdraws each request of a killed thread that the mount has not read yet.
// Any other thread waits again. Its signal is still pending, so that request is interrupted at once, which must not end it a second time.

// immediateInterruptLimit is longer than the time from a request to its INTERRUPT if the signal was pending before.
const immediateInterruptLimit = time.Second

var (
	errWaitInterrupted = fmt.Errorf("a signal has interrupted the wait of an untraceable caller: %w", syscall.ESTALE)
	errReadInterrupted = fmt.Errorf("a signal has interrupted the read of an untraceable caller: %w", syscall.EINTR)
)

// watchInterrupt returns the time of the first interrupt of request, which is 0 before it. stop must follow.
func (request request) watchInterrupt() (interruptTime *atomic.Int64, stop func()) {
	interruptTime = new(atomic.Int64)
	return interruptTime, request.OnInterrupt(func() { interruptTime.CompareAndSwap(0, int64(clock.Now())) })
}

// makeInterruptible returns attempt, with errWaitInterrupted instead of a refusal after an interrupt. It must be called when
// request, which is one of thread 0, arrives. stop must follow.
func (waits *healWaits) makeInterruptible(request request, attempt func() error) (_ func() error, stop func()) {
	// The kernel does not repeat these, and programs take a failed one for the end of the directory.
	if request.Opcode == fusedev.OpReaddir || request.Opcode == fusedev.OpReaddirplus {
		return attempt, func() {}
	}
	arrivalTime, latestEnd := clock.Now(), clock.Instant(waits.latestInterruptedEnd.Load())
	mayBeRepetition := latestEnd != 0 && arrivalTime.Sub(latestEnd) < retryDuration
	interruptTime, stop := request.watchInterrupt()
	return func() error {
		err := attempt()
		interruptedAt := clock.Instant(interruptTime.Load())
		if !isRefusal(err) || interruptedAt == 0 || mayBeRepetition && interruptedAt.Sub(arrivalTime) < immediateInterruptLimit {
			return err
		}
		waits.latestInterruptedEnd.Store(int64(clock.Now()))
		return errWaitInterrupted
	}, stop
}
