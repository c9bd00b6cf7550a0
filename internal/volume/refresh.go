package volume

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/session"
)

type refreshSchedule struct {
	// next is used only by the session's timer goroutine.
	next      clock.Instant
	isRunning atomic.Bool
}

// startRefresh periodically keeps open files that may have been unlinked from being freed, and
// repeats failed unlocks. A failure is covered by the next round.
func (volume *Volume) startRefresh() {
	now := clock.Now()
	if now < volume.refresh.next || volume.refresh.isRunning.Swap(true) {
		return
	}
	volume.refresh.next = now.Add(fragment.OrphanRefreshInterval)
	go func() {
		defer volume.refresh.isRunning.Store(false)
		var group errgroup.Group
		group.SetLimit(maxBackgroundConcurrency)
		for _, state := range volume.states.listStates() {
			if volume.mayBeOpenOrphan(state) {
				group.Go(func() error {
					_, err := volume.session.Read(volume.background, state.id, session.Query{Uncached: true})
					return err
				})
			}
			if state.locks.Load() != nil {
				group.Go(func() error { return volume.releaseLocks(state, func(lockOwner, *Handle) bool { return false }) })
			}
		}
		_ = group.Wait()
	}()
}

func (volume *Volume) mayBeOpenOrphan(state *inodeState) bool {
	if writer := state.fileWriter.Load(); !volume.states.isOpen(state) || writer != nil && writer.isPending() {
		return false
	}
	view, isLeased := volume.session.PeekKept(state.id, false)
	return !isLeased || len(view.Inode.Links) == 0
}
