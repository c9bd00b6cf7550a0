package volume

import (
	"math/rand/v2"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// runLoans records where the loans of one run arrive. changeRun.mutex guards it.
type runLoans struct {
	id uint64
	// fragmentByShard has one requested fragment of each shard, by which a message is addressed to that shard.
	fragmentByShard map[uint32]uint64
}

// recordLoans precedes a request to borrow ids for the run that began at start. It returns nil if that run has
// ended. isFirst states that the caller must arrange for the end of loans.
func (run *changeRun) recordLoans(start clock.Instant, ids []uint64, now clock.Instant) (loans *runLoans, isFirst bool) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.start != start || !run.isActiveLocked(now) {
		return nil, false
	}
	if isFirst = run.loans == nil; isFirst {
		run.loans = &runLoans{id: rand.Uint64(), fragmentByShard: map[uint32]uint64{}}
	}
	for _, id := range ids {
		run.loans.fragmentByShard[fragment.GetShard(id)] = id
	}
	return run.loans, isFirst
}

// getRemainingTime returns for how long the run that began at start lasts without a further change. If that
// is 0, it has ended, and its runLoans no longer changes.
func (run *changeRun) getRemainingTime(start, now clock.Instant) time.Duration {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.start == start && run.isActiveLocked(now) {
		return max(run.last.Add(maxChangeGap).Sub(now), time.Millisecond)
	}
	if run.start == start {
		run.last = 0 // A caller with an earlier now must not continue it.
	}
	return 0
}

// endLoansAfterRun has the site return loans when the run that began at start has ended.
func (volume *Volume) endLoansAfterRun(start clock.Instant, loans *runLoans) {
	for remaining := maxChangeGap; remaining > 0; remaining = volume.changes.getRemainingTime(start, clock.Now()) {
		if clock.SleepFor(volume.background, remaining) != nil {
			return
		}
	}
	for _, id := range loans.fragmentByShard {
		go func() {
			// After a failure, the loans end by their timeout.
			_, _ = volume.session.Call(volume.background, &pb.Message{Fragment: id, Body: &pb.Message_Move{Move: &pb.Move{LoanId: loans.id, EndsLoans: true}}})
		}()
	}
}
