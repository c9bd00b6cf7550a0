// Package compaction schedules the compactions of a Pebble database. It applies the same limit as Pebble's
// default scheduler, which also wakes an idle process ten times a second. See journal/idle-cost.md.
package compaction

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// samplingInterval is how often the database's limit is reread while a compaction runs. A compaction
// waits only then.
const samplingInterval = 100 * time.Millisecond

// Scheduler implements pebble.CompactionScheduler for one database.
type Scheduler struct {
	database   pebble.DBForCompaction
	wake, stop chan struct{}

	mutex        sync.Mutex
	runningCount int
	isStopped    bool
}

// NewScheduler returns a Scheduler for one call of pebble.Open.
func NewScheduler() *Scheduler {
	return &Scheduler{wake: make(chan struct{}, 1), stop: make(chan struct{})}
}

// Register implements pebble.CompactionScheduler.
func (scheduler *Scheduler) Register(_ int, database pebble.DBForCompaction) {
	scheduler.database = database
	go scheduler.runGranter()
}

// Unregister implements pebble.CompactionScheduler.
func (scheduler *Scheduler) Unregister() {
	scheduler.mutex.Lock()
	scheduler.isStopped = true
	scheduler.mutex.Unlock()
	scheduler.stop <- struct{}{}
}

// TrySchedule implements pebble.CompactionScheduler.
func (scheduler *Scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	defer scheduler.wakeGranter()
	return scheduler.reserveSlot(), grant{scheduler}
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler.
func (scheduler *Scheduler) UpdateGetAllowedWithoutPermission() { scheduler.wakeGranter() }

func (scheduler *Scheduler) wakeGranter() {
	select {
	case scheduler.wake <- struct{}{}:
	default:
	}
}

func (scheduler *Scheduler) reserveSlot() bool {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if scheduler.isStopped || scheduler.runningCount >= scheduler.database.GetAllowedWithoutPermission() {
		return false
	}
	scheduler.runningCount++
	return true
}

// addRunningCount returns the new count.
func (scheduler *Scheduler) addRunningCount(delta int) int {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.runningCount += delta
	return scheduler.runningCount
}

func (scheduler *Scheduler) runGranter() {
	var samplingTimer <-chan time.Time
	for {
		select {
		case <-scheduler.wake:
		case <-samplingTimer:
		case <-scheduler.stop:
			return
		}
		scheduler.startWaitingCompactions()
		if samplingTimer = nil; scheduler.addRunningCount(0) > 0 {
			samplingTimer = time.After(samplingInterval)
		}
	}
}

func (scheduler *Scheduler) startWaitingCompactions() {
	for {
		if isWaiting, _ := scheduler.database.GetWaitingCompaction(); !isWaiting || !scheduler.reserveSlot() {
			return
		}
		if !scheduler.database.Schedule(grant{scheduler}) {
			scheduler.addRunningCount(-1)
			return
		}
	}
}

// grant is the pebble.CompactionGrantHandle of one slot.
type grant struct{ scheduler *Scheduler }

func (grant) Started()                                          {}
func (grant) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (grant) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (held grant) Done() {
	held.scheduler.addRunningCount(-1)
	held.scheduler.wakeGranter()
}
