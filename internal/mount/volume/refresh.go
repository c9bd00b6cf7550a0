package volume

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const refreshInterval = 2 * time.Second

type refreshSchedule struct {
	// next is used only by the session's timer goroutine.
	next      clock.Instant
	isRunning atomic.Bool
}

// startRefresh periodically repeats failed unlocks and commits of locks. A failure is covered by the next round.
func (volume *Volume) startRefresh() {
	now := clock.Now()
	if now < volume.refresh.next || volume.refresh.isRunning.Swap(true) {
		return
	}
	volume.refresh.next = now.Add(refreshInterval)
	go func() {
		defer volume.refresh.isRunning.Store(false)
		var group errgroup.Group
		group.SetLimit(maxBackgroundConcurrency)
		for _, state := range volume.states.listStates() {
			if state.locks.Load() != nil {
				group.Go(func() error {
					return errors.Join(volume.commitDelegatedLocks(state), volume.releaseLocks(state, func(lockOwner, *Handle) bool { return false }), volume.restoreConfirmedLocks(state))
				})
			}
		}
		_ = group.Wait()
	}()
}
