package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// captureWatch has the fragments that one snapshot has read from this leader.
//
// Invariant: after each read of a fragment, its next change, intent or departure is appended to changeLog before anyone can
// know of it. A snapshot's consistency depends only on that. The pause and the keeping of extents only let it finish.
type captureWatch struct {
	draft, number uint64
	// versions has the version of each fragment at its latest read, or 0 once a later change is in changeLog.
	versions  map[uint64]uint64
	changeLog []uint64

	pauseNumber uint32
	pauseEnd    clock.Instant
	resumed     task.Signal
	// keptClaims has the extents that only this watch has kept.
	keptClaims []*pb.ExtentClaim
}

// captureWatchSet is empty unless a snapshot is being taken.
type captureWatchSet struct {
	watches    []*captureWatch
	lastNumber uint64
}

func (watch *captureWatch) hasFragment(id uint64) bool {
	_, isWatched := watch.versions[id]
	return isWatched
}

func (set *captureWatchSet) findWatch(matches func(*captureWatch) bool) *captureWatch {
	if index := slices.IndexFunc(set.watches, matches); index >= 0 {
		return set.watches[index]
	}
	return nil
}

func (set *captureWatchSet) countFragments() (fragmentCount int) {
	for _, watch := range set.watches {
		fragmentCount += len(watch.versions)
	}
	return fragmentCount
}

// recordCapturedChanges follows each command that may have changed ids. Locks and path pins leave the version as it is.
func (term *termContext) recordCapturedChanges(ids []uint64) {
	for _, watch := range term.captureWatches.watches {
		for _, id := range ids {
			version := watch.versions[id]
			if version != 0 && (term.view.GetHeader(id).GetVersion() != version || len(term.view.GetIntents(id)) > 0) {
				watch.versions[id], watch.changeLog = 0, append(watch.changeLog, id)
			}
		}
	}
}

// findPausingWatch returns a watch that holds back the changes of one of ids, or nil.
func (term *termContext) findPausingWatch(ids []uint64) *captureWatch {
	return term.captureWatches.findWatch(func(watch *captureWatch) bool {
		return term.env.Now() < watch.pauseEnd && slices.ContainsFunc(ids, watch.hasFragment)
	})
}

// waitForCaptures precedes a change or a move of ids. It waits for the end of one pause only, so that overlapping
// snapshots cannot starve the caller.
func (term *termContext) waitForCaptures(ids []uint64) {
	if watch := term.findPausingWatch(ids); watch != nil {
		term.scheduler.Wait(&watch.resumed, watch.pauseEnd)
	}
}

// keepCapturedExtents overrules the verdicts that release an extent of a watched file. The snapshot adds its references only at its end.
func (term *termContext) keepCapturedExtents(claims []*pb.ExtentClaim, verdicts []pb.ExtentVerdict) {
	for index, claim := range claims {
		watch := term.captureWatches.findWatch(func(watch *captureWatch) bool { return watch.hasFragment(claim.GetFile()) })
		if watch == nil || !isReleased(verdicts[index]) {
			continue
		}
		kept := claim.CloneVT()
		kept.Extent.Site = term.config.Site
		verdicts[index], watch.keptClaims = pb.ExtentVerdict_EXTENT_VERDICT_KEEP, append(watch.keptClaims, kept)
	}
}
