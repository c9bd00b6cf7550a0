package shard

import (
	"slices"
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

// A farm writes in bursts, and a busy shard or disk leaves gaps too. Hundreds of mounts would get the lease and the listing in each,
// and one that then dies would stop all writers for lease.Duration. So mounts get no lease on a directory that
// minWriterCount of them have changed within writerWindow. See journal/farm-saves.md.
const (
	minWriterCount = 8
	writerWindow   = 5 * time.Second
)

// directoryChange is the latest change of a directory by one mount.
type directoryChange struct {
	mount uint64
	time  clock.Instant
}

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
	// changes has, by directory, those of the latest minWriterCount mounts, the oldest first.
	changes *simplelru.LRU[uint64, []directoryChange]
}

func newMutatorTracker(term *termContext) *mutatorTracker {
	return &mutatorTracker{
		termContext: term, mutators: newLRU[uint64, mutatorRecord](maxRecentCount), changes: newLRU[uint64, []directoryChange](maxRecentCount),
	}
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

// recordChange is called when a mutation that id coordinates has succeeded.
func (tracker *mutatorTracker) recordChange(id, mount uint64) {
	if !fragment.IsDirectory(id) {
		return
	}
	changes, _ := tracker.changes.Get(id)
	changes = slices.DeleteFunc(changes, func(change directoryChange) bool { return change.mount == mount })
	if len(changes) == minWriterCount {
		changes = slices.Delete(changes, 0, 1)
	}
	tracker.changes.Add(id, append(changes, directoryChange{mount, tracker.env.Now()}))
}

// hasManyWriters reports whether minWriterCount mounts have changed the directory id within writerWindow.
func (tracker *mutatorTracker) hasManyWriters(id uint64) bool {
	changes, _ := tracker.changes.Peek(id)
	return len(changes) == minWriterCount && tracker.env.Now().Sub(changes[0].time) < writerWindow
}

// hasNewMutator reports whether another mount than reader has begun to change the directory id within duration.
func (tracker *mutatorTracker) hasNewMutator(id, reader uint64, duration time.Duration) bool {
	record, isFound := tracker.mutators.Peek(id)
	return isFound && record.lastMount != reader && tracker.env.Now().Sub(record.lastSwitch) < duration
}
