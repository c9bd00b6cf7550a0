package shard

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// A directory is shared after its mutations have changed from one mount to another minSwitchCount
// times, and until they have not done so for maxSwitchGap. It gets no read leases, without which no
// mount asks for its write lease, and no read-ahead. Each would be recalled at once, and stop all
// writers meanwhile. See journal/write-path.md.
const (
	minSwitchCount = 8
	maxSwitchGap   = 250 * time.Millisecond
)

// mutatorRecord describes the latest mutations of one directory.
type mutatorRecord struct {
	lastMount   uint64
	lastSwitch  clock.Instant
	switchCount int
}

// mutatorTracker detects the directories that several mounts are changing.
type mutatorTracker struct {
	*termContext

	// mutators has the recently changed directories.
	mutators *simplelru.LRU[uint64, mutatorRecord]
}

func newMutatorTracker(term *termContext) *mutatorTracker {
	return &mutatorTracker{termContext: term, mutators: newLRU[uint64, mutatorRecord](maxRecentCount)}
}

// recordMutator is called when a mutation that id coordinates arrives, and when it ends. The second
// call keeps a backlog from looking like a pause.
func (tracker *mutatorTracker) recordMutator(id, mount uint64) {
	if !fragment.IsDirectory(id) {
		return
	}
	record, _ := tracker.mutators.Get(id)
	if record.lastMount == mount {
		return
	}
	now := tracker.env.Now()
	if now.Sub(record.lastSwitch) > maxSwitchGap {
		record.switchCount = 0
	}
	tracker.mutators.Add(id, mutatorRecord{mount, now, record.switchCount + 1})
}

// isShared reports whether several mounts are changing the directory id.
func (tracker *mutatorTracker) isShared(id uint64) bool {
	record, _ := tracker.mutators.Peek(id)
	return record.switchCount >= minSwitchCount && tracker.env.Now().Sub(record.lastSwitch) <= maxSwitchGap
}

// hasNewMutator reports whether another mount than reader has begun to change the directory id within duration.
func (tracker *mutatorTracker) hasNewMutator(id, reader uint64, duration time.Duration) bool {
	record, isFound := tracker.mutators.Peek(id)
	return isFound && record.lastMount != reader && tracker.env.Now().Sub(record.lastSwitch) < duration
}
