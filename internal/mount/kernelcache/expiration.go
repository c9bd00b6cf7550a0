package kernelcache

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// A name is only ever expired, which makes the kernel revalidate its dentry. Dropping the dentry, as the
// kernel's epoch does for all of them, would detach its mount points, working directories and programs.
//
// Expiring a name needs the kernel's lock of its directory. Without that lock, the directory's attributes can
// still be invalidated. Each path walk then sends a GETATTR for its permission check before it
// reads a dentry of the directory, so withholding that reply keeps all names out of use (admission.go).

const (
	// expirationTimeout is how long a recall waits for an expiration before it blocks the directory.
	expirationTimeout = 20 * time.Millisecond
	// maxYieldDuration bounds YieldToExpiration. It covers the WAN round trips of a request that holds the lock.
	maxYieldDuration = 400 * time.Millisecond
	// progressTimeout is the time after which a notification counts as waiting for a thread whose GETATTR is delayed.
	progressTimeout = 5 * time.Millisecond
	// settleInterval is the period of the wait for revalidations.
	settleInterval = time.Millisecond
)

// expiration empties the names of one directory.
type expiration struct {
	// done is closed when no name has a timeout.
	done      chan struct{}
	startedAt instant
	// hasKeptNames states that no timeout ends it.
	hasKeptNames bool
	// isBlocking states that the kernel gets the directory's attributes before done only through AdmitWalk.
	isBlocking atomic.Bool
	// lastProgress is the latest instant at which the directory's lock was needed and not blocked on.
	lastProgress atomic.Int64
	// notifiedAt is the latest instant at which a name was expired.
	notifiedAt atomic.Int64
	// probeMutex is held during probeNames.
	probeMutex sync.Mutex
}

// invalidateDirectory returns once the kernel uses no name of nodeID that has a timeout now.
func (cache *Cache) invalidateDirectory(nodeID uint64) {
	if running := cache.startExpiration(nodeID); running != nil && !running.isBlocking.Load() && running.waitFor(expirationTimeout) {
		return
	}
	cache.blockDirectory(nodeID)
}

// blockDirectory is invalidateDirectory without a wait. Path walks through nodeID wait instead.
func (cache *Cache) blockDirectory(nodeID uint64) {
	if running := cache.startExpiration(nodeID); running != nil {
		running.isBlocking.Store(true)
		cache.rejectGrants(cache.getStripe(nodeID))
		cache.invalidateAttributes(nodeID)
	}
}

// waitFor reports whether the expiration ended within timeout.
func (running *expiration) waitFor(timeout time.Duration) bool {
	select {
	case <-running.done:
		return true
	case <-time.After(timeout):
		return false
	}
}

func (cache *Cache) getExpiration(nodeID uint64) (running *expiration) {
	if cache.mayBeExpiring(cache.GetFragmentID(nodeID)) {
		cache.updateNode(nodeID, func(directory *node) { running = directory.expiration })
	}
	return running
}

// IsBlocked reports whether a reply with the attributes of the fragment id needs AdmitWalk.
func (cache *Cache) IsBlocked(id uint64) bool {
	return cache.mayBeExpiring(id) && slices.ContainsFunc(cache.listNodeIDs(id), func(nodeID uint64) bool { return cache.getExpiration(nodeID).blocksWalks() })
}

func (cache *Cache) mayBeExpiring(id uint64) bool {
	return cache.expirationCount.Load() > 0 && fragment.IsDirectory(id)
}

func (running *expiration) blocksWalks() bool { return running != nil && running.isBlocking.Load() }

// YieldToExpiration delays a GETATTR of nodeID, so that new path walks do not keep the lock from an expiration.
func (cache *Cache) YieldToExpiration(nodeID uint64) {
	running := cache.getExpiration(nodeID)
	if running == nil {
		return
	}
	for deadline := getNow().addDuration(maxYieldDuration); ; {
		remaining := min(instant(running.lastProgress.Load()).addDuration(progressTimeout), deadline).getRemainingTime()
		if remaining <= 0 || running.waitFor(remaining) {
			return
		}
	}
}

// startExpiration returns the expiration of nodeID. That is nil if no name has a timeout.
func (cache *Cache) startExpiration(nodeID uint64) (running *expiration) {
	cache.updateNode(nodeID, func(directory *node) {
		if running = directory.expiration; running != nil {
			return
		}
		hasKeptNames := len(directory.kept.names) > 0
		directory.pruneNames()
		if directory.recordKeptNames(); len(directory.names) > 0 {
			running = &expiration{done: make(chan struct{}), startedAt: getNow(), hasKeptNames: hasKeptNames}
			running.lastProgress.Store(int64(getNow()))
			directory.expiration = running
			cache.expirationCount.Add(1)
			go cache.runExpiration(nodeID, running)
		}
	})
	return running
}

func (cache *Cache) runExpiration(nodeID uint64, running *expiration) {
	defer cache.expirationCount.Add(-1)
	defer close(running.done)
	// A rename or a revocation can add names meanwhile.
	for expired := map[string]nameRecord(nil); ; {
		var remaining directoryState
		cache.updateNode(nodeID, func(directory *node) {
			if directory.expiration != running {
				return // The kernel has forgotten the directory since.
			}
			directory.pruneNames()
			maps.DeleteFunc(directory.names, func(name string, record nameRecord) bool { return record.validity == expired[name].validity })
			if len(directory.names) == 0 {
				directory.directoryState = directoryState{}
			}
			remaining.names, remaining.revalidations = maps.Clone(directory.names), maps.Clone(directory.revalidations)
		})
		if expired = remaining.names; len(expired) == 0 {
			return
		}
		cache.expireNames(nodeID, remaining, running)
	}
}

// expireNames returns when the names of state are notified, or their timeouts have ended.
func (cache *Cache) expireNames(nodeID uint64, state directoryState, running *expiration) {
	var expiry instant
	for _, record := range state.names {
		expiry = max(expiry, record.expiry)
	}
	ctx, finish := context.WithTimeout(context.Background(), expiry.getRemainingTime())
	defer finish()
	go func() {
		for !cache.notifyNames(ctx, nodeID, state, running) && clock.SleepFor(ctx, lease.Duration) == nil {
			continue // The kernel has rejected a notification, and a kept name has no timeout to wait for.
		}
		finish()
	}()
	<-ctx.Done()
}

// notifyNames reports whether no name of state has a timeout any more.
func (cache *Cache) notifyNames(ctx context.Context, nodeID uint64, state directoryState, running *expiration) bool {
	for cache.isAnyUnprocessed(state.revalidations) {
		if clock.SleepFor(ctx, settleInterval) != nil {
			return false
		}
	}
	markProgress := func() { running.lastProgress.Store(int64(getNow())) }
	markProgress()
	cache.invalidateAttributes(nodeID)
	var lastExpiry instant
	for name, record := range state.names {
		if (record.child != 0 || record.isUnknown) && !cache.kernel.CanExpireNames() {
			lastExpiry = max(lastExpiry, record.expiry)
		} else if !cache.waitForUnlock(ctx, nodeID, markProgress) || !cache.checkNotification(cache.kernel.InvalidateName(nodeID, name, true)) {
			return false
		}
		running.notifiedAt.Store(int64(getNow()))
	}
	return lastExpiry == 0 || clock.SleepFor(ctx, lastExpiry.getRemainingTime()) == nil
}

// waitForUnlock reports whether the requests that hold the lock of nodeID ended before ctx. A thread that
// blocks on that lock cannot be killed, and would keep the process from exiting.
func (cache *Cache) waitForUnlock(ctx context.Context, nodeID uint64, onPoll func()) bool {
	for onPoll(); cache.HasLocker(nodeID); onPoll() {
		if clock.SleepFor(ctx, retryInterval) != nil {
			return false
		}
	}
	return ctx.Err() == nil
}
