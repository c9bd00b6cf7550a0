package kernelcache

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// A drain leaves the kernel nothing that depends on a lease, so that another process can serve the mount: no timeout, and for each
// file with users no page and the marker as its size. Unlike Disable, it fails no request, and Resume ends it.

// ErrDrained is the result of a request that needs a lease during a drain. It has had no effect, and must be served again later.
var ErrDrained = errors.New("the mount is about to be taken over")

// The values of Cache.drainPhase. Each phase includes the earlier ones.
const (
	// drainTimeouts gives no timeout.
	drainTimeouts = iota + 1
	// drainPages covers no file. A READ into the page cache waits, and stays registered, so that no drop blocks behind it.
	drainPages
	// drainFrozen fails that READ, and starts no revocation, which could follow the successor's lookups.
	drainFrozen
)

// drainPollInterval is the period of each wait of a drain.
const drainPollInterval = time.Millisecond

// isStopping reports whether the mount must start no call on itself.
func (cache *Cache) isStopping() bool {
	return cache.isDisabled.Load() || cache.drainPhase.Load() >= drainPages
}

func (cache *Cache) isFrozen() bool { return cache.drainPhase.Load() == drainFrozen }

// waitForDrain takes the place of a request for a lease from drainPages on.
func (wait *leaseWait) waitForDrain() error {
	for wait.fill != nil && wait.cache.drainPhase.Load() == drainPages {
		sleepFor(drainPollInterval)
		var isNeeded bool // A revocation can need this READ.
		if wait.cache.updateNode(wait.file, func(node *node) { isNeeded = node.pages.isFinishingLookups }); isNeeded {
			return nil
		}
	}
	if wait.cache.drainPhase.Load() < drainPages {
		return nil
	}
	return ErrDrained
}

// visitNodes calls visit under the lock of each node's stripe.
func (cache *Cache) visitNodes(visit func(nodeID uint64, node *node)) {
	for index := range cache.stripes {
		stripe := &cache.stripes[index]
		stripe.mutex.Lock()
		for nodeID, node := range stripe.nodes {
			visit(nodeID, node)
		}
		stripe.mutex.Unlock()
	}
}

func (cache *Cache) selectNodes(isSelected func(*node) bool) (nodeIDs []uint64) {
	cache.visitNodes(func(nodeID uint64, node *node) {
		if isSelected(node) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	})
	return nodeIDs
}

func (directory *node) hasNameTimeouts() bool {
	directory.pruneNames()
	return len(directory.names) > 0 || len(directory.kept.names) > 0 || directory.expiration != nil
}

// DrainTimeouts returns when no timeout is left, or ctx has ended. All requests must be served meanwhile, because the expiration
// of a name needs the lock of its directory. Attributes run out by themselves, which also spares the successor GetChangeDelay.
func (cache *Cache) DrainTimeouts(ctx context.Context) error {
	isRepeated := cache.drainPhase.Swap(drainTimeouts) != 0
	for index := range cache.stripes { // This waits for the grants that have read the earlier phase.
		cache.rejectGrants(&cache.stripes[index])
	}
	attributeEnd := getNow()
	if !isRepeated {
		attributeEnd = attributeEnd.addDuration(maxAttributeValidity)
	}
	for {
		directories := cache.selectNodes((*node).hasNameTimeouts)
		if len(directories) == 0 {
			return clock.SleepFor(ctx, attributeEnd.getRemainingTime())
		}
		for batch := range slices.Chunk(directories, maxWaitCount) {
			var expirations []*expiration
			for _, nodeID := range batch {
				expirations = append(expirations, cache.startExpiration(nodeID))
			}
			for _, running := range slices.DeleteFunc(expirations, func(running *expiration) bool { return running == nil }) {
				select {
				case <-running.done:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
	}
}

// listCalls returns those that may still store a size.
func (size *sizeState) listCalls() (calls []*LockedCall) {
	for _, imposed := range append(slices.Clone(size.outdated), size.imposed) {
		if imposed != nil {
			calls = append(calls, imposed.call)
		}
	}
	for _, replied := range size.replied {
		calls = append(calls, replied.call)
	}
	if size.misplacedAt != 0 {
		calls = append(calls, size.misplacedCall)
	}
	return calls
}

// WaitForSizeStores returns when the threads that were answered about open files have stored their sizes, which the successor could not know of.
func (cache *Cache) WaitForSizeStores(ctx context.Context) error {
	var calls []*LockedCall
	cache.visitNodes(func(_ uint64, node *node) {
		if node.openCount > 0 {
			calls = append(calls, node.pages.size.listCalls()...)
		}
	})
	for _, call := range calls {
		for !call.checkEnd() && call.isStalled() {
			if err := clock.SleepFor(ctx, drainPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

func (pages *pageState) needsRevocation() bool {
	return pages.userCount > 0 && (pages.expiry != 0 || !pages.kernel.IsMarked() || pages.kernel.MayHavePages())
}

// StopCovering follows DrainTimeouts. Only page reads, write-backs, releases and the mount's own calls may be served from then on.
func (cache *Cache) StopCovering() { cache.drainPhase.Store(drainPages) }

// DrainPages follows StopCovering, and revokes all open files.
func (cache *Cache) DrainPages(ctx context.Context) error {
	for ctx.Err() == nil {
		files := cache.selectNodes(func(file *node) bool { return file.pages.needsRevocation() })
		if len(files) == 0 {
			return nil
		}
		var revocations errgroup.Group
		revocations.SetLimit(maxDrainConcurrency)
		for _, file := range files {
			revocations.Go(func() error { cache.recallFile(file, false); return nil })
		}
		_ = revocations.Wait()
	}
	return ctx.Err()
}

// maxDrainConcurrency exceeds maxWaitCount, because all programs wait while each revocation sleeps for settleDuration.
const maxDrainConcurrency = 4096

// Freeze follows DrainPages. The READ requests that wait then fail with ErrDrained.
func (cache *Cache) Freeze() { cache.drainPhase.Store(drainFrozen) }

// CheckDrained follows Freeze and the end of all requests. If isDrained is false, a call of the mount has outlasted DrainPages, and
// the drain must be repeated. Otherwise Export may follow once isIdle is true.
func (cache *Cache) CheckDrained() (isDrained, isIdle bool) {
	isDrained, isIdle = true, true
	cache.visitNodes(func(_ uint64, node *node) {
		isIdle = isIdle && node.pages.revocationCount == 0 && len(node.pages.kernel.ListPendingRaises()) == 0
		isDrained = isDrained && !node.hasNameTimeouts() && (node.pages.revocationCount > 0 || !node.pages.needsRevocation())
	})
	return isDrained, isIdle
}

// ResumePages undoes StopCovering and Freeze. It also follows Import.
func (cache *Cache) ResumePages() {
	cache.drainPhase.Store(drainTimeouts)
	cache.visitNodes(func(file uint64, node *node) {
		pages := &node.pages
		if pages.userCount > 0 { // The thread of an earlier reply may have replaced the marker, and the former sizes need their barrier.
			cache.scheduleMark(file, &pages.size, settleDuration)
		}
		if state := &pages.restoration; state.appenderCount > 0 {
			if cache.outdateSize(file, pages); !state.hasLeaseCheck {
				state.hasLeaseCheck = true
				startTimer(leaseCheckInterval, func() { cache.checkAppenderLease(file) })
			}
		}
	})
}

// ResumeTimeouts follows ResumePages or DrainTimeouts, and ends the drain.
func (cache *Cache) ResumeTimeouts() { cache.drainPhase.Store(0) }
