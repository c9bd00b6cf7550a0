package kernelcache

import (
	"maps"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/lease"
	"github.com/guhl-pictures/roamfs/internal/volume"
)

// minPruneCount is the smallest value of node.pruneCount.
const minPruneCount = 64

// Grant gives the timeouts of one reply. It must begin before the volume call whose results it is
// given, and must not be used across a wait.
type Grant struct {
	cache             *Cache
	invalidationCount uint64
	// now and leaseNow are read at the first timeout.
	now      instant
	leaseNow clock.Instant
	// inodes and names were given a timeout.
	inodes []uint64
	names  []volume.Name
}

// BeginGrant returns a Grant. A copy that has given no timeout is an independent Grant.
func (cache *Cache) BeginGrant() Grant {
	return Grant{cache: cache, invalidationCount: cache.invalidationCount.Load()}
}

// AddAttributes records that the reply carries attributes, and returns their timeout. isLookup
// states that the reply adds a reference, which the kernel returns with Forget.
func (grant *Grant) AddAttributes(attributes *volume.Attributes, isLookup bool) time.Duration {
	stripe := grant.cache.getStripe(attributes.ID)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	inode := stripe.nodes[attributes.ID]
	if inode == nil {
		if !isLookup {
			return 0
		}
		inode = &node{pages: pageState{size: sizeState{lowerBound: attributes.Size, announced: attributes.Size}}}
		if stripe.nodes == nil {
			stripe.nodes = map[uint64]*node{}
		}
		stripe.nodes[attributes.ID] = inode
	}
	if isLookup {
		inode.lookupCount++
	}
	inode.mode = attributes.Mode
	inode.pages.size.announce(attributes.Size)
	timeout := grant.extendValidity(stripe, &inode.attributes, attributes.Horizon)
	if timeout > 0 {
		grant.inodes = append(grant.inodes, attributes.ID)
	}
	return timeout
}

// AddName records that the reply to a LOOKUP or, if isListed, a READDIRPLUS resolves name to child,
// which is 0 for a missing name. It returns the name's timeout.
func (grant *Grant) AddName(name volume.Name, child uint64, horizon clock.Instant, isListed bool) (timeout time.Duration) {
	grant.cache.updateNode(name.Directory, func(directory *node) {
		record, isRecorded := directory.names[name.Name]
		if getNow() >= directory.contendedUntil && (isRecorded || directory.reserveName()) {
			timeout = grant.extendValidity(grant.cache.getStripe(name.Directory), &record.validity, horizon)
		}
		switch {
		case timeout > 0:
			record.isSuperseded, record.isDirectory = false, fragment.IsDirectory(child)
			grant.names = append(grant.names, name)
			if isListed {
				directory.listedAt = record.grantedAt
			}
		case isRecorded && !isListed:
			record.isSuperseded = true
		default:
			return
		}
		directory.names[name.Name] = record
	})
	return timeout
}

// GetDeadline returns the time by which the reply must be written. If it is written later, Revoke
// must follow. hasTimeouts is false if there is no deadline.
func (grant *Grant) GetDeadline() (deadline time.Time, hasTimeouts bool) {
	return processStart.Add(time.Duration(grant.now) + ReplyMargin/2), len(grant.inodes)+len(grant.names) > 0
}

// Revoke invalidates all that was given a timeout, whatever the record says about it by now.
func (grant *Grant) Revoke() {
	cache := grant.cache
	if len(grant.names) > 0 && cache.kernel.HasEpoch() {
		cache.checkNotification(cache.kernel.IncrementEpoch())
	}
	for _, id := range grant.inodes {
		now := getNow()
		cache.updateNode(id, func(node *node) { node.attributes = validity{now, now.add(lease.Duration)} })
		cache.invalidateAttributes(id)
	}
	for _, name := range grant.names {
		cache.checkNotification(cache.kernel.InvalidateName(GetNodeID(name.Directory), name.Name, false))
	}
}

// extendValidity returns the timeout for horizon, and adds it to current. The caller holds the lock of stripe.
func (grant *Grant) extendValidity(stripe *stripe, current *validity, horizon clock.Instant) time.Duration {
	if horizon == 0 || stripe.lastInvalidation > grant.invalidationCount || grant.cache.isDisabled.Load() {
		return 0
	}
	if grant.leaseNow == 0 {
		grant.now = getNow()
		grant.leaseNow = clock.Now()
	}
	remaining := min(horizon.Sub(grant.leaseNow), lease.Duration)
	if remaining <= ReplyMargin {
		return 0
	}
	*current = validity{grantedAt: getNow(), expiry: max(current.expiry, grant.now.add(remaining))}
	return remaining - ReplyMargin
}

// reserveName reports whether directory.names has room for one more element.
func (directory *node) reserveName() bool {
	if directory.names == nil {
		directory.names = map[string]nameRecord{}
	}
	if len(directory.names) >= maxNameCount {
		directory.contendedUntil = getNow().add(contentionDuration) // This limits the rate of pruning.
	}
	if len(directory.names) >= min(directory.pruneCount, maxNameCount) {
		now := getNow()
		maps.DeleteFunc(directory.names, func(_ string, record nameRecord) bool { return record.expiry <= now })
		directory.pruneCount = max(2*len(directory.names), minPruneCount)
	}
	return len(directory.names) < maxNameCount
}
