// Package kernelmodel is a model of what Linux keeps for one regular file of a FUSE mount: its size, attributes, pages and locks.
// Each system call is a sequence of atomic steps, in the order of fs/fuse and mm/filemap.c, and a thread can stall between any two.
//
// It must run in a bubble of testing/synctest. It leaves out names, asynchronous I/O, background write-back and the eviction of
// pages. The tests of package fusefs check the same behaviour on a real kernel. See journal/coherence-model.md.
package kernelmodel

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// maxStepDuration is the processor time of one step.
	maxStepDuration = 20 * time.Microsecond
	// maxComputeStep is the scheduler's tick, at which the run time of a thread increases.
	maxComputeStep = time.Millisecond
	// maxWakeupDelay is the wait for a processor of a thread that does not stall.
	maxWakeupDelay = 300 * time.Microsecond
)

// ThreadState is the letter of /proc/TID/status.
type ThreadState byte

// A thread sleeps interruptibly while it waits for a reply, and uninterruptibly while it waits for a lock.
const (
	StateRunnable        ThreadState = 'R'
	StateInterruptible   ThreadState = 'S'
	StateUninterruptible ThreadState = 'D'
)

// StallPolicy says when threads lose their processor. The zero value means never.
type StallPolicy struct {
	// WakeupProbability applies at the end of each sleep, as on any busy machine.
	WakeupProbability float64
	// StepProbability applies between any two steps, as on a preemptible kernel or a virtual processor.
	StepProbability float64
	MaxDuration     time.Duration
}

// Scheduler runs the threads of one machine.
type Scheduler struct {
	// Mutex guards the scheduler and all that its threads share. A running thread holds it, except in Step, WaitUntil and RunUnlocked.
	Mutex  sync.Mutex
	Stalls StallPolicy
	// Trace, if not nil, gets a line for each request and each change of the size or of a page.
	Trace   func(format string, arguments ...any)
	seed    uint64
	changed *sync.Cond
	// threads is indexed by Thread.ID, less 1.
	threads []*Thread
}

// NewScheduler returns a scheduler whose threads derive their delays from seed.
func NewScheduler(seed uint64, stalls StallPolicy) *Scheduler {
	scheduler := &Scheduler{Stalls: stalls, seed: seed}
	scheduler.changed = sync.NewCond(&scheduler.Mutex)
	return scheduler
}

// Thread is a thread of an application or of the mount. Its methods require Scheduler.Mutex.
type Thread struct {
	ID      uint32
	State   ThreadState
	RunTime time.Duration
	Random  *rand.Rand
	// IsTruncating states that truncate_pagecache is on the thread's stack.
	IsTruncating bool
	// IsHidden states that the thread is outside the mount's PID namespace.
	IsHidden bool

	scheduler *Scheduler
}

// NewThread requires Mutex.
func (scheduler *Scheduler) NewThread() *Thread {
	id := uint32(len(scheduler.threads) + 1)
	thread := &Thread{ID: id, State: StateRunnable, RunTime: maxStepDuration, Random: rand.New(rand.NewPCG(scheduler.seed, uint64(id))), scheduler: scheduler}
	scheduler.threads = append(scheduler.threads, thread)
	return thread
}

// FindThread returns nil if no thread has id. It requires Mutex.
func (scheduler *Scheduler) FindThread(id uint32) *Thread {
	if id == 0 || int(id) > len(scheduler.threads) {
		return nil
	}
	return scheduler.threads[id-1]
}

// Run calls run on a new thread, with Mutex held, and returns after it.
func (scheduler *Scheduler) Run(run func(*Thread)) {
	scheduler.Mutex.Lock()
	defer scheduler.Mutex.Unlock()
	thread := scheduler.NewThread()
	run(thread)
	thread.State = StateInterruptible
	scheduler.changed.Broadcast()
}

// Tracef calls Trace, unless that is nil.
func (scheduler *Scheduler) Tracef(format string, arguments ...any) {
	if scheduler.Trace != nil {
		scheduler.Trace(format, arguments...)
	}
}

// RunUnlocked calls run without Mutex.
func (scheduler *Scheduler) RunUnlocked(run func()) {
	scheduler.changed.Broadcast()
	scheduler.Mutex.Unlock()
	defer scheduler.Mutex.Lock()
	run()
}

// GetVisibleID returns the ID in the thread's requests.
func (thread *Thread) GetVisibleID() uint32 {
	if thread.IsHidden {
		return 0
	}
	return thread.ID
}

// DrawDuration returns a positive duration of at most limit.
func (thread *Thread) DrawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(thread.Random.Int64N(int64(limit)))
}

func (thread *Thread) passTime(duration time.Duration, stallProbability float64) {
	if thread.Random.Float64() < stallProbability {
		duration += thread.DrawDuration(thread.scheduler.Stalls.MaxDuration)
	}
	thread.scheduler.RunUnlocked(func() { time.Sleep(duration) })
}

// Step separates two atomic steps.
func (thread *Thread) Step() {
	duration := thread.DrawDuration(maxStepDuration)
	thread.passTime(duration, thread.scheduler.Stalls.StepProbability)
	thread.RunTime += duration
}

// Compute keeps the thread on a processor for duration, outside the kernel.
func (thread *Thread) Compute(duration time.Duration) {
	for ; duration > 0; duration -= maxComputeStep {
		thread.passTime(min(duration, maxComputeStep)+thread.DrawDuration(maxStepDuration), 0)
		thread.RunTime += min(duration, maxComputeStep)
	}
}

// Sleep is an interruptible sleep, after which the thread does not stall.
func (thread *Thread) Sleep(duration time.Duration) {
	thread.State = StateInterruptible
	thread.passTime(duration, 0)
	thread.State = StateRunnable
}

// Wake makes a sleeping thread runnable, and returns once it has a processor.
func (thread *Thread) Wake() {
	thread.State = StateRunnable
	thread.passTime(thread.DrawDuration(maxWakeupDelay), thread.scheduler.Stalls.WakeupProbability)
}

// WaitUntil returns in the step in which isReady is true. A running thread can take a lock before a waiter that was just woken.
func (thread *Thread) WaitUntil(isReady func() bool) {
	for !isReady() {
		thread.State = StateUninterruptible
		thread.scheduler.changed.Broadcast()
		for !isReady() {
			thread.scheduler.changed.Wait()
		}
		thread.Wake()
	}
}
