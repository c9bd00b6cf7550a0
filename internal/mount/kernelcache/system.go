package kernelcache

import (
	"runtime"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// System is all that this package reads of its machine: two clocks, timers, and the scheduler's state of threads.
type System interface {
	// GetUptime reads CLOCK_MONOTONIC, less a constant. The result is positive.
	GetUptime() time.Duration
	// GetLeaseTime is clock.Now.
	GetLeaseTime() clock.Instant
	// GetTimerDuration returns duration, or slightly more. A simulation gives no two timers the same end, so that their order is fixed.
	GetTimerDuration(duration time.Duration) time.Duration
	// These are the methods of procfs.Thread.
	ReadStatus(procfs.Thread) procfs.Status
	ReadRunTime(procfs.Thread) (runTime time.Duration, isRunnable bool)
	HasExited(procfs.Thread) bool
	ListSiblings(procfs.Thread) []procfs.Thread
	IsTruncatingPages(procfs.Thread) (isTruncating, isKnown bool)
	// RaiseSizeUntilBlocked calls kernel.RaiseSize and then finish with its result, both on another thread. It
	// returns after that, or once that thread is in an uninterruptible sleep.
	RaiseSizeUntilBlocked(kernel Notifier, nodeID, size uint64, finish func(error))
}

var system System = linuxSystem{}

// ReplaceSystem lets a simulation run this package on virtual time. No Cache of the process may be in use.
func ReplaceSystem(replacement System) { system = replacement }

func getLeaseTime() clock.Instant { return system.GetLeaseTime() }

func sleepFor(duration time.Duration) { time.Sleep(system.GetTimerDuration(duration)) }

func newTimeout(duration time.Duration) <-chan time.Time {
	return time.After(system.GetTimerDuration(duration))
}

func startTimer(duration time.Duration, run func()) *time.Timer {
	return time.AfterFunc(system.GetTimerDuration(duration), run)
}

type linuxSystem struct{}

func (linuxSystem) GetTimerDuration(duration time.Duration) time.Duration { return duration }

func (linuxSystem) GetUptime() time.Duration                          { return time.Since(processStart) }
func (linuxSystem) GetLeaseTime() clock.Instant                       { return clock.Now() }
func (linuxSystem) ReadStatus(thread procfs.Thread) procfs.Status     { return thread.ReadStatus() }
func (linuxSystem) HasExited(thread procfs.Thread) bool               { return thread.HasExited() }
func (linuxSystem) ListSiblings(thread procfs.Thread) []procfs.Thread { return thread.ListSiblings() }

func (linuxSystem) ReadRunTime(thread procfs.Thread) (time.Duration, bool) {
	return thread.ReadRunTime()
}

func (linuxSystem) IsTruncatingPages(thread procfs.Thread) (isTruncating, isKnown bool) {
	return thread.IsTruncatingPages()
}

func (linuxSystem) RaiseSizeUntilBlocked(kernel Notifier, nodeID, size uint64, finish func(error)) {
	senders, done := make(chan procfs.OwnThread, 1), make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		sender, _ := procfs.GetOwnThread() // The mount cannot start without /proc.
		senders <- sender
		finish(kernel.RaiseSize(nodeID, size))
	}()
	for sender := <-senders; ; {
		select {
		case <-done:
			return
		case <-time.After(retryInterval):
		}
		if sender.IsBlocked() {
			return
		}
	}
}

// sleepingMutex is a mutex whose holder may sleep. Its waiters block on a channel, because the virtual time of
// testing/synctest stands still while a goroutine waits for a sync.Mutex. The zero value is unlocked.
type sleepingMutex struct {
	mutex    sync.Mutex
	isLocked bool
	// waiters get the lock in order, when their channel is closed.
	waiters []chan struct{}
}

func (lock *sleepingMutex) Lock() {
	lock.mutex.Lock()
	if !lock.isLocked {
		lock.isLocked = true
		lock.mutex.Unlock()
		return
	}
	granted := make(chan struct{})
	lock.waiters = append(lock.waiters, granted)
	lock.mutex.Unlock()
	<-granted
}

func (lock *sleepingMutex) TryLock() bool {
	lock.mutex.Lock()
	defer lock.mutex.Unlock()
	wasLocked := lock.isLocked
	lock.isLocked = true
	return !wasLocked
}

func (lock *sleepingMutex) Unlock() {
	lock.mutex.Lock()
	defer lock.mutex.Unlock()
	if len(lock.waiters) == 0 {
		lock.isLocked, lock.waiters = false, nil
		return
	}
	close(lock.waiters[0])
	lock.waiters = lock.waiters[1:]
}
