package compaction

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

type fakeDatabase struct {
	limit, waitingCount, queryCount atomic.Int32
	started                         chan pebble.CompactionGrantHandle
}

func (database *fakeDatabase) GetAllowedWithoutPermission() int { return int(database.limit.Load()) }

func (database *fakeDatabase) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	database.queryCount.Add(1)
	return database.waitingCount.Load() > 0, pebble.WaitingCompaction{}
}

func (database *fakeDatabase) Schedule(handle pebble.CompactionGrantHandle) bool {
	database.waitingCount.Add(-1)
	database.started <- handle
	return true
}

func TestSchedulerFollowsTheLimitAndDoesNotPollWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, scheduler := &fakeDatabase{started: make(chan pebble.CompactionGrantHandle, 2)}, NewScheduler()
		database.limit.Store(1)
		scheduler.Register(1, database)
		defer scheduler.Unregister()
		expectStartedCount := func(expected int) {
			t.Helper()
			if time.Sleep(time.Second); len(database.started) != expected {
				t.Fatalf("%d waiting compactions have started, expected %d", len(database.started), expected)
			}
		}
		isFirstGranted, first := scheduler.TrySchedule()
		if isSecondGranted, _ := scheduler.TrySchedule(); !isFirstGranted || isSecondGranted {
			t.Fatalf("TrySchedule returned %t and %t at a limit of 1", isFirstGranted, isSecondGranted)
		}
		database.waitingCount.Store(2)
		expectStartedCount(0)
		database.limit.Store(2)
		expectStartedCount(1)
		first.Done()
		expectStartedCount(2)
		(<-database.started).Done()
		(<-database.started).Done()
		expectStartedCount(0)
		database.queryCount.Store(0)
		if time.Sleep(time.Minute); database.queryCount.Load() != 0 {
			t.Errorf("the idle scheduler queried the database %d times, expected 0", database.queryCount.Load())
		}
	})
}
