package lease

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// unleasedDuration is how long a grant without a lease predicts that the next one has none.
	unleasedDuration = time.Second
	maxUnleasedCount = 1024
)

// UnleasedSet has the directories whose latest grant was recent and had no lease. A request in flight for
// one of them will probably not answer a later read, so that read should not wait for it. The set is
// only a guess. Its zero value is empty. See journal/unleased-directories.md.
type UnleasedSet struct {
	expiryTimes map[uint64]clock.Instant
}

// RecordGrant adds or removes the fragment of grant, which answered a read.
func (set *UnleasedSet) RecordGrant(grant *pb.Grant, now clock.Instant) {
	id := grant.Inode.Id
	if grant.Serial != 0 || grant.IsPinned || !fragment.IsDirectory(id) {
		delete(set.expiryTimes, id)
		return
	}
	if set.expiryTimes == nil || len(set.expiryTimes) >= maxUnleasedCount {
		set.expiryTimes = map[uint64]clock.Instant{}
	}
	set.expiryTimes[id] = now.Add(unleasedDuration)
}

// Contains reports whether the next grant of id will probably have no lease.
func (set *UnleasedSet) Contains(id uint64, now clock.Instant) bool { return now < set.expiryTimes[id] }
