package shard

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// demandedLeaseDuration is how long writers wait after a read with needs_lease. Its grant then reaches
// the mount's caller before the next recall does, also on a busy machine. A miss costs it another turn.
const demandedLeaseDuration = 40 * time.Millisecond

// maxDemandYield bounds the delay of one writer by a stream of such reads.
const maxDemandYield = 5 * demandedLeaseDuration

// maxTurnDuration bounds the wait of writers for reads that overlap without end, and that of a seal for writers.
// It outlasts the recall of a dead holder's lease.
const maxTurnDuration = lease.Duration + time.Second

// writerQueue orders the writers of each file, and the reads that need a lease on it.
type writerQueue struct {
	*termContext
	peers *peerSet

	pauses    *listingPauses
	turnLocks task.MutexMap[uint64]
	// leaseDemands counts, by file, the reads in progress that have needs_lease. Their task holds demandLocks.
	leaseDemands counterMap
	demandLocks  task.MutexMap[uint64]
	// leaseCrossings has, by file, when its write lease was last taken from one site for another's stream of writes.
	leaseCrossings *simplelru.LRU[uint64, clock.Instant]
	contendedFiles *simplelru.LRU[uint64, writeContention]
	// writeBatches has, by file, the batch that admits further members.
	writeBatches map[uint64]*writeBatch
}

func newWriterQueue(term *termContext, peers *peerSet) *writerQueue {
	return &writerQueue{
		termContext: term, peers: peers, pauses: newListingPauses(term),
		leaseDemands: counterMap{}, leaseCrossings: newLRU[uint64, clock.Instant](maxRecentCount),
		contendedFiles: newLRU[uint64, writeContention](maxRecentCount), writeBatches: map[uint64]*writeBatch{},
	}
}

// demandLease begins a read of file with needs_lease. Such reads share one turn among the file's
// writers, which lasts until demandedLeaseDuration after all of them have called finish. A read with requests_release
// adds no such time: its mount is about to append, and would wait for its own turn to end.
func (queue *writerQueue) demandLease(file uint64, read *pb.Read) (finish func()) {
	unmark := queue.leaseDemands.markFragment(file)
	queue.startDemandTurn(file)
	return func() {
		queue.scheduler.Go(func() {
			if !read.RequestsRelease {
				queue.scheduler.Sleep(demandedLeaseDuration)
			}
			unmark()
			queue.changed.Notify(file)
		})
	}
}

// startDemandTurn queues the turn of the reads of file, unless they have one. After maxTurnDuration, they take another.
func (queue *writerQueue) startDemandTurn(file uint64) {
	queue.demandLocks.TryGo(queue.scheduler, file, func() {
		defer queue.waitForTurn(file)()
		for deadline := queue.env.Now().Add(maxTurnDuration); queue.hasLeaseDemand(file); queue.waitForChange(file, livenessPollInterval) {
			if queue.env.Now() > deadline {
				queue.scheduler.Go(func() { queue.startDemandTurn(file) })
				return
			}
		}
	})
}

// yieldToLeaseDemands delays the writer whose turn it is. A read with needs_lease is answered as soon as the
// previous writer has released, and this one's recall would otherwise overtake that grant.
func (queue *writerQueue) yieldToLeaseDemands(file uint64) {
	for deadline := queue.env.Now().Add(maxDemandYield); queue.hasLeaseDemand(file) && queue.env.Now() < deadline; {
		queue.waitForChange(file, demandedLeaseDuration)
	}
}

func (queue *writerQueue) hasLeaseDemand(file uint64) bool { return queue.leaseDemands[file] > 0 }

// waitForTurn queues the calling task among the writers of file, and returns the function that ends its turn.
func (queue *writerQueue) waitForTurn(file uint64) (finish func()) {
	return queue.turnLocks.Lock(queue.scheduler, file)
}

// waitForEarlierWriters precedes a freeze of ids. A writer must first recall leases, so each of a series of freezes could
// overtake it. It does not wait for those of a frozen fragment, whose draft may be waiting for the caller's.
func (queue *writerQueue) waitForEarlierWriters(ids []uint64) {
	waiting, deadline := map[uint64]bool{}, queue.env.Now().Add(maxTurnDuration)
	for _, id := range ids {
		if queue.turnLocks.IsLocked(id) {
			waiting[id] = true
			queue.scheduler.Go(func() {
				queue.waitForTurn(id)()
				delete(waiting, id)
				queue.changed.Notify(id)
			})
		}
	}
	for _, id := range ids {
		for waiting[id] && queue.env.Now() < deadline && !state.IsFrozen(queue.view.GetHeader(id)) {
			queue.waitForChange(id, livenessPollInterval)
		}
	}
}

// getDemandTurn identifies the turn that the reads of file with needs_lease have or wait for. It returns nil if there is none.
func (queue *writerQueue) getDemandTurn(file uint64) *task.Mutex { return queue.demandLocks.Get(file) }
