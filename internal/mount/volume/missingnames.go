package volume

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The first lookup of a missing name after another site's change of its directory costs a round trip, unless the site
// already leases that name by itself. Directories change in groups, such as the assets of a library. After a failed lookup
// in one that changes, the mount therefore has its site lease the missing names of its siblings. See journal/path-leases.md.

const (
	// changingGroupTimeout is how long the siblings of a changing directory are expected to change too.
	changingGroupTimeout = 5 * time.Minute
	// nameRequestInterval separates the requests for one name, in case the site has lost its lease.
	nameRequestInterval = time.Minute
	// These bound the groups, the remembered requests and those in flight.
	maxChangingGroupCount = 256
	maxRequestedNameCount = 1 << 14
	maxNameRequestCount   = 16
)

// missingNames decides which missing names are leased in advance. It is safe for concurrent use.
type missingNames struct {
	// activeUntil is the clock.Instant at which the last group expires, or 0.
	activeUntil  atomic.Int64
	requestCount atomic.Int32

	mutex sync.Mutex
	// changedAt is indexed by the parent of a group, and requestedAt by fragment.GetNameKey.
	changedAt, requestedAt *simplelru.LRU[uint64, clock.Instant]
}

// recordChange records a failed lookup in a changing directory below parent.
func (names *missingNames) recordChange(parent uint64, now clock.Instant) {
	names.mutex.Lock()
	defer names.mutex.Unlock()
	if names.changedAt == nil {
		names.changedAt, _ = simplelru.NewLRU[uint64, clock.Instant](maxChangingGroupCount, nil) // It fails only for a size below 1.
		names.requestedAt, _ = simplelru.NewLRU[uint64, clock.Instant](maxRequestedNameCount, nil)
	}
	names.changedAt.Add(parent, now)
	names.activeUntil.Store(int64(now.Add(changingGroupTimeout)))
}

// startRequest reports whether name, whose directory is below parent, should be requested. The caller
// must then decrement requestCount when it has the reply.
func (names *missingNames) startRequest(parent uint64, name Name, now clock.Instant) bool {
	names.mutex.Lock()
	defer names.mutex.Unlock()
	if now >= clock.Instant(names.activeUntil.Load()) {
		names.activeUntil.Store(0)
		return false
	}
	changedAt, isChanging := names.changedAt.Peek(parent)
	if !isChanging || now.Sub(changedAt) >= changingGroupTimeout || names.requestCount.Load() >= maxNameRequestCount {
		return false
	}
	key := fragment.GetNameKey(name.Directory, []byte(name.Name))
	if requestedAt, isRequested := names.requestedAt.Get(key); isRequested && now.Sub(requestedAt) < nameRequestInterval {
		return false
	}
	names.requestedAt.Add(key, now)
	names.requestCount.Add(1)
	return true
}

// observeMissingName follows a failed lookup of name, which found answered.
func (volume *Volume) observeMissingName(name Name, found session.View) {
	names, isLeased := &volume.missingNames, found.Expiry != 0
	if isLeased && names.activeUntil.Load() == 0 || !fragment.HasParts(name.Directory) {
		return
	}
	directory, ownerSite := volume.session.GetRetained(name.Directory)
	if ownerSite == volume.GetSite() || len(directory.GetLinks()) == 0 || directory.Links[0].Directory == fragment.RootID {
		return // The subtrees of the root belong to unrelated users.
	}
	if parent := directory.Links[0].Directory; !isLeased {
		names.recordChange(parent, clock.Now())
	} else if names.startRequest(parent, name, clock.Now()) {
		go func() {
			defer names.requestCount.Add(-1)
			read := &pb.Read{Name: []byte(name.Name), IsWalk: true, LeasesName: true}
			_, _ = volume.session.Call(volume.background, &pb.Message{Fragment: name.Directory, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Read{Read: read}}) // A lookup would ask again.
		}()
	}
}
