package volume

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxCountedRoundTrips bounds the wait that one change counts. A longer one had another cause than distance.
	maxCountedRoundTrips = 8
	maxCreatedFileCount  = 1024
	// maxTakeoverCount bounds the trees that a mount takes over at once.
	maxTakeoverCount = 16
)

// takeoverSet turns the waits of a mount's changes into takeovers. It is safe for concurrent use. See journal/takeover.md.
type takeoverSet struct {
	// workEnd is the clock.Instant until which a local change may continue work that has waited.
	workEnd atomic.Int64

	mutex sync.Mutex
	work  *placement.WorkTracker
	// createdFiles has the files that the latest work has created. Their changes need no other file.
	createdFiles *simplelru.LRU[uint64, struct{}]
	active       []*takeover
}

// lockSet also completes the zero value.
func (set *takeoverSet) lockSet() {
	if set.mutex.Lock(); set.work == nil {
		set.work = placement.NewWorkTracker()
		set.createdFiles, _ = simplelru.NewLRU[uint64, struct{}](maxCreatedFileCount, nil) // It fails only for a size below 1.
	}
}

func (set *takeoverSet) recordListing(directory uint64, thread uint32, entries []*pb.Entry) {
	listing := placement.NewListing(thread, entries, clock.Now())
	set.lockSet()
	defer set.mutex.Unlock()
	set.work.RecordListing(directory, listing)
}

// changedFragment is one fragment of a mutation, as the mount knew it before.
type changedFragment struct {
	id, directory uint64
	// link leads to its owner. It is nil for this site.
	link *pb.LinkEstimate
}

// describeChanges returns nil unless mutation may wait for another site, or continue work that has.
func (volume *Volume) describeChanges(mutation *pb.Mutation) (changes []changedFragment) {
	if !placement.IsDemand(mutation) {
		return nil
	}
	isRelevant := clock.Now() < clock.Instant(volume.takeovers.workEnd.Load())
	for _, id := range fragment.ListAffected(mutation) {
		inode, ownerSite := volume.session.GetRetained(id)
		change := changedFragment{id: id, directory: id}
		if !fragment.IsDirectory(id) {
			if len(inode.GetLinks()) == 0 {
				continue
			}
			change.directory = inode.Links[0].Directory
		}
		if ownerSite != volume.GetSite() && inode.GetHoldSite() == 0 {
			change.link = volume.session.GetLink(ownerSite)
		}
		changes, isRelevant = append(changes, change), isRelevant || change.link != nil
	}
	if !isRelevant {
		return nil
	}
	return changes
}

// recordChanges is called after a mutation has succeeded in duration. The cached owner of a fragment that has moved here
// is outdated, so only the reply and the duration show that a change has crossed the WAN.
func (volume *Volume) recordChanges(changes []changedFragment, reply *pb.Reply, duration time.Duration) {
	hasWaited := func(change changedFragment) bool {
		isRemote := change.link != nil && session.FindGrant(reply, change.id).GetOwnerSite() != volume.GetSite()
		return isRemote && duration >= time.Duration(change.link.RoundTripNs)*3/4
	}
	waitedCount := 0
	for _, change := range changes {
		if hasWaited(change) {
			waitedCount++
		}
	}
	for _, change := range changes {
		var wait time.Duration
		if hasWaited(change) {
			wait = min(duration, maxCountedRoundTrips*time.Duration(change.link.RoundTripNs)) / time.Duration(waitedCount)
		}
		volume.recordChange(change, reply.Created, wait)
	}
}

func (volume *Volume) recordChange(changed changedFragment, created uint64, wait time.Duration) {
	change, set, now := placement.Change{Wait: wait}, &volume.takeovers, clock.Now()
	for _, ancestor := range slices.Backward(volume.listPath(changed.directory)) {
		change.Path = append(change.Path, ancestor.directory)
	}
	set.lockSet()
	defer set.mutex.Unlock()
	if created != 0 {
		set.createdFiles.Add(created, struct{}{})
	}
	if !fragment.IsDirectory(changed.id) && !set.createdFiles.Contains(changed.id) {
		change.File = changed.id
	}
	isInTakeover := false
	for _, current := range set.active {
		if slices.Contains(change.Path, current.scope.Top) {
			isInTakeover = true
			current.recordUse(changed.id, wait == 0, now)
		}
	}
	if wait > 0 || isInTakeover {
		set.workEnd.Store(int64(now.Add(placement.MaxWorkGap)))
	}
	if scope, isSustained := set.work.RecordChange(change, now); isSustained {
		volume.advanceTakeoverLocked(scope, change.Path, changed.link)
	}
}

// advanceTakeoverLocked starts or extends the takeover of scope, after a change in the last directory of path has waited for link.
func (volume *Volume) advanceTakeoverLocked(scope placement.Scope, path []uint64, link *pb.LinkEstimate) {
	set := &volume.takeovers
	index := slices.IndexFunc(set.active, func(current *takeover) bool { return current.scope.Top == scope.Top })
	if index < 0 {
		if len(set.active) == maxTakeoverCount {
			return
		}
		index, set.active = len(set.active), append(set.active, newTakeover(volume))
		go set.active[index].runPasses()
	}
	set.active[index].recordWait(scope, path, link)
}
