package kernelcache

import (
	"context"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// From before it sends the SETATTR of a truncation until the reply, the kernel sends no write-back of that file, so a
// dirty page blocks each drop and each recall. It reads the file's capabilities first. That request, the capability
// probe, writes the pages back, and no page is filled from then until the reply. If that hold has ended before the SETATTR, and
// a page has become dirty, the truncation fails before it takes effect.

const (
	// truncationRevokeTimeout ends the wait of a truncation for a revocation.
	truncationRevokeTimeout = lease.Duration
	// cleanDropTimeout is how long a truncation waits for a drop before it takes a page for dirty. ReplyMargin is if a revocation waits too.
	cleanDropTimeout = time.Second
)

var errDirtyPage = fmt.Errorf("a mapped page became dirty before the truncation began, and would block each recall during it: %w", syscall.EINTR)

// RecordCapabilityProbe precedes the reply to a request for the length of file's capabilities, with which
// each truncation begins. isTraceable states that the call of its SETATTR can be read, so it needs no CheckCapabilityProbe.
func (cache *Cache) RecordCapabilityProbe(ctx context.Context, file uint64, mayTruncate, isTraceable bool) {
	var hasStorers bool
	pages := cache.updatePages(file, func(node *node) { hasStorers, node.pages.size.isProbed = node.pages.storerCount > 0, true })
	if pages == nil {
		return
	}
	cache.refreshUnleasedSize(ctx, file)
	var hasOutdatedSizes bool
	if cache.updateNode(file, func(*node) { hasOutdatedSizes = pages.kernel.HasOutdatedReadableSizes() }); hasOutdatedSizes && !isTraceable {
		cache.waitForInodeLock(file)
	}
	if hasStorers && mayTruncate {
		cache.waitForEarlierTruncations(file)
		// A lookup of the old size would discard the stores into an extension.
		cache.waitWhile(file, lookupTimeout, func(pages *pageState) bool { return pages.size.pendingLookupCount > 0 })
		cache.DropPages(file)
		cache.updateNode(file, func(*node) { pages.probedAt, pages.fillsHeldUntil = getNow(), getNow().addDuration(ReplyMargin) })
	}
}

// waitForEarlierTruncations holds the READ requests of file once no earlier truncation needs them. The kernel sends a probe before
// it takes the inode's lock, and waits for those requests under that lock after each reply.
func (cache *Cache) waitForEarlierTruncations(file uint64) {
	var followsTruncation bool
	cache.waitWhile(file, fragment.RefusalTimeout, func(pages *pageState) bool {
		if pages.isProbeWaiting || pages.kernel.HasAttributeChange() || pages.isTruncationExpected() {
			followsTruncation = true
			return true
		}
		pages.isProbeWaiting = true
		followsTruncation = followsTruncation || pages.isTruncatedWithin(contentionDuration)
		return false
	})
	if followsTruncation {
		cache.waitForInodeLock(file)
	}
	cache.updateNode(file, func(node *node) { node.pages.isProbeWaiting, node.pages.fillsHeldUntil = false, math.MaxInt64 })
}

// isTruncatedWithin reports whether a SETATTR is in progress, or one or an extension was answered less than duration ago.
func (pages *pageState) isTruncatedWithin(duration time.Duration) bool {
	return pages.kernel.IsTruncatedSince(coherence.Instant(getNow().addDuration(-duration)))
}

// waitForInodeLock returns when the calls that have the lock of file have ended, or after ReplyMargin. The caller's own call may be one.
func (cache *Cache) waitForInodeLock(file uint64) {
	select {
	case <-cache.startLockWait(file):
	case <-newTimeout(ReplyMargin):
	}
}

// startLockWait runs takeInodeLock on another goroutine, and then closes the result.
func (cache *Cache) startLockWait(file uint64) <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		cache.takeInodeLock(file) // A failure can only delay a recall, or make a truncation fail.
	}()
	return ended
}

// takeInodeLock takes and releases the lock of file, records that the earlier calls have ended, and returns the kernel's size after that.
func (cache *Cache) takeInodeLock(file uint64) (kernelSize uint64, isTaken bool) {
	var ticket coherence.LockTicket
	cache.updateNode(file, func(node *node) { ticket = node.pages.kernel.GetLockTicket() })
	_ = cache.backend.UseInode(file, func() bool { return cache.admitIgnoredLookup(file) }, func(waitForLock func() (uint64, error)) {
		var err error
		kernelSize, err = waitForLock()
		isTaken = err == nil
	})
	if isTaken {
		cache.reportEvent(file, coherence.LockPassed{Ticket: ticket, KernelSize: kernelSize})
	}
	return kernelSize, isTaken
}

// CheckCapabilityProbe reports whether a probe of file precedes a truncation to size, and whether the holder of the inode's lock
// may have read size from the kernel. A probe is not used up, because the kernel sends it before it takes the inode's lock.
func (cache *Cache) CheckCapabilityProbe(file, size uint64) (isProbed, isKernelSize bool) {
	cache.updateNode(file, func(node *node) {
		isProbed, isKernelSize = node.pages.size.isProbed, node.pages.kernel.MayHaveRead(size)
	})
	return isProbed, isKernelSize
}

// areFillsHeld reports whether a READ must wait for a truncation. It must not if a lookup or a recall waits for the READ.
func (pages *pageState) areFillsHeld() bool {
	isHeld := pages.isTruncationExpected() && len(pages.size.lookups) == 0 && !pages.isRecallBlocked() || pages.isWriteBackSuspended && pages.storerCount > 0
	return (isHeld || pages.kernel.IsTruncationSent()) && !pages.kernel.IsDraining()
}

// hasHeldFillAt reports whether a READ that includes offset is waiting for a truncation.
func (pages *pageState) hasHeldFillAt(offset uint64) bool {
	return pages.areFillsHeld() && slices.ContainsFunc(pages.fills, func(current *fill) bool { return current.start <= offset && offset < current.end })
}

// isRecallBlocked reports whether a recall is waiting for a truncation that needs a READ.
func (pages *pageState) isRecallBlocked() bool {
	return pages.isFinishingLookups && pages.isResizeBlocked
}

// isTruncationExpected includes the time for which a probed truncation waits for the inode's lock behind an FSYNC or a WRITE, which need no READ.
func (pages *pageState) isTruncationExpected() bool {
	if pages.fillsHeldUntil == 0 {
		return false
	}
	now := getNow()
	isBehindSync := pages.syncStartedAt != 0 && pages.syncStartedAt < pages.fillsHeldUntil && now < pages.probedAt.addDuration(fragment.RefusalTimeout)
	return now < pages.fillsHeldUntil || isBehindSync
}

// BeginSync precedes an FSYNC of file, for which the kernel holds the inode's lock. finish must follow.
func (cache *Cache) BeginSync(file uint64) (finish func()) {
	cache.updateNode(file, func(node *node) {
		node.pages.beginLockedRequest()
		node.pages.settleExtension()
	})
	return func() { cache.updateNode(file, func(node *node) { node.pages.finishLockedRequest() }) }
}

// beginLockedRequest records the arrival of a request for which the kernel holds the inode's lock.
func (pages *pageState) beginLockedRequest() {
	pages.syncStartedAt = getNow()
	pages.handleEvent(coherence.LockedRequestReceived{})
}

func (pages *pageState) finishLockedRequest() {
	if pages.isTruncationExpected() && getNow() < pages.probedAt.addDuration(fragment.RefusalTimeout) {
		pages.fillsHeldUntil = max(pages.fillsHeldUntil, getNow().addDuration(ReplyMargin))
	}
	pages.syncStartedAt = 0
}

// BeginTruncation precedes a request after which the kernel sets the size of file itself, even if the
// reply is outdated. size is the requested size, or coherence.NoSize. FinishTruncation must follow.
func (cache *Cache) BeginTruncation(file, size uint64) {
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		pages.handleEvent(coherence.TruncationBegun{Size: size})
		if size == coherence.NoSize {
			return
		}
		pages.restoration.unlockExpectedUntil = 0
		if pages.storerCount > 0 {
			pages.fillsHeldUntil = math.MaxInt64
		}
	})
}

// RequireCleanPages follows the BeginTruncation of a request with a size. Unless it fails, no page of file is dirty until FinishTruncation.
func (cache *Cache) RequireCleanPages(file uint64) error {
	var isSuspended, mayBeDirty bool
	var dropped chan struct{}
	cache.waitForEarlierLookups(file)
	for start := getNow(); ; sleepFor(retryInterval) {
		timeout := cleanDropTimeout
		cache.updateNode(file, func(node *node) {
			pages := &node.pages
			// A lookup that was answered before the request may be waiting for a READ. The kernel ignores later ones.
			pages.isWriteBackSuspended = pages.isWriteBackSuspended || len(pages.size.lookups) == 0 || pages.storerCount == 0
			if isSuspended, mayBeDirty = pages.isWriteBackSuspended, pages.mayHaveStores(); pages.revocationCount > 0 {
				timeout = ReplyMargin
			}
		})
		if isSuspended && !mayBeDirty {
			return nil
		} else if isSuspended && dropped == nil {
			dropped = make(chan struct{})
			go func() {
				defer close(dropped)
				cache.dropRange(file, wholeFile)
			}()
		}
		select {
		case <-dropped:
			return nil
		default:
		}
		if getNow() > start.addDuration(timeout) {
			return errDirtyPage
		}
	}
}

// waitForEarlierLookups lets a READ end the lookups of the old size before a truncation takes effect. They would zero an extension,
// and after a reduction that READ waits for the reply.
func (cache *Cache) waitForEarlierLookups(file uint64) {
	var earlier []*sizeLookup
	cache.updateNode(file, func(node *node) { earlier = slices.Clone(node.pages.size.lookups) })
	cache.waitWhile(file, fillTimeout, func(pages *pageState) bool {
		return pages.expiry != 0 && slices.ContainsFunc(pages.size.lookups, func(lookup *sizeLookup) bool { return slices.Contains(earlier, lookup) })
	})
}

// FinishTruncation must be followed by the reply without a wait for the pages of file.
func (cache *Cache) FinishTruncation(file uint64) {
	cache.updateNode(file, func(node *node) {
		if node.pages.kernel.IsTruncating() { // After another change, a probed truncation can still be waiting for the lock.
			node.pages.fillsHeldUntil = 0
		}
		node.pages.isWriteBackSuspended = false
		node.pages.handleEvent(coherence.TruncationFinished{})
	})
}

// MarkAfterTruncation revokes a contended file that call has just truncated to size. The reply must then have marker as
// its size, so that the kernel finds it unchanged. It would otherwise wait for each READ, and ignore all sizes
// meanwhile, so that after a recall no READ could replace the marker.
func (cache *Cache) MarkAfterTruncation(file uint64, call *LockedCall, size uint64) (marker uint64, isMarked bool) {
	var imposed *imposedSize
	cache.updateNode(file, func(node *node) {
		imposed = node.pages.newImposedSize(call, size)
		node.pages.handleEvent(coherence.TruncationApplied{ChangedAt: cache.invalidationCount.Add(1)})
	})
	// A larger size that follows the reply has the effect of such a marker. A notification that waits for a READ has stored its size.
	cache.waitWhile(file, ReplyMargin, func(pages *pageState) bool {
		return slices.ContainsFunc(pages.kernel.ListPendingRaises(), func(raisedSize uint64) bool { return raisedSize > size && !pages.hasHeldFillAt(raisedSize-1) })
	})
	return cache.markIfContended(file, imposed)
}

// markIfContended records imposed, which may be nil, unless the marker replaces it.
func (cache *Cache) markIfContended(file uint64, imposed *imposedSize) (marker uint64, isMarked bool) {
	lacksWriteLease, isLocked := cache.lacksLeaseForStores(file), cache.hasLockedAppender(file)
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		isInUse := len(pages.fills) > 0 || !isLocked && pages.getFillTime() != 0 && getNow() < pages.getFillTime().addDuration(contentionDuration)
		isMarked = pages.userCount > 0 && (pages.expiry == 0 || lacksWriteLease || isInUse && getNow() < node.contendedUntil)
		pages.handleEvent(coherence.ResizeDecided{IsMarked: isMarked})
		if !isMarked {
			cache.setImposedSize(file, pages, imposed)
		}
	})
	if !isMarked {
		return 0, false
	}
	revoked := make(chan struct{})
	go func() {
		defer close(revoked)
		cache.revokeFile(file)
	}()
	select {
	case <-revoked:
	case <-newTimeout(truncationRevokeTimeout):
		isMarked = false
	}
	cache.updateNode(file, func(node *node) {
		marker, _ = node.pages.kernel.GetMarker()
		if isMarked = isMarked && node.pages.userCount > 0 && marker >= SizeMarker; !isMarked {
			cache.setImposedSize(file, &node.pages, imposed)
		}
	})
	return marker, isMarked
}
