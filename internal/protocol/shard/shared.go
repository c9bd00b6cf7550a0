package shard

import (
	"time"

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

// recordMutator is called when a mutation that id coordinates arrives, and when it ends. The second
// call keeps a backlog from looking like a pause.
func (leader *Leader) recordMutator(id, mount uint64) {
	if !fragment.IsDirectory(id) {
		return
	}
	record, _ := leader.mutators.Get(id)
	if record.lastMount == mount {
		return
	}
	now := leader.env.Now()
	if now.Sub(record.lastSwitch) > maxSwitchGap {
		record.switchCount = 0
	}
	leader.mutators.Add(id, mutatorRecord{mount, now, record.switchCount + 1})
}

// isShared reports whether several mounts are changing the directory id.
func (leader *Leader) isShared(id uint64) bool {
	record, _ := leader.mutators.Peek(id)
	return record.switchCount >= minSwitchCount && leader.env.Now().Sub(record.lastSwitch) <= maxSwitchGap
}
