package kernelcache

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// A file lock excludes other writers, but not recalls: a handoff or this mount's own mutation can end its read lease, and another mount's read
// ends the write lease that a mapping needs. Each recall must set the marker, since a writer may ignore the lock. An append reads
// the size under the inode's lock, so while this mount has an exclusive file lock, the marker exists only under the inode's lock:
//
//   - A recall takes a hold (appendhold.go) before it sets the marker, unless a request has the inode's lock.
//   - Such a request replaces the marker before its reply. A hold that is queued behind it would not suffice, because
//     the kernel lets the caller's next append take the lock before a waiter that it has just woken.
//
// Both fetch the size as SEEK_END does, which has the inode's lock too. So they wait for nothing that needs that lock.
// The kernel ignores each lower size during fallocate(2). So its capability probe takes the write lease and replaces the marker
// in advance, and the call then needs no recall (journal/bugs/310-size-marker.md).

// hasLockedAppender reports whether the marker of file can become the position of an append under an exclusive file lock of this mount.
func (cache *Cache) hasLockedAppender(file uint64) bool {
	var hasAppenders bool
	cache.updateNode(file, func(node *node) { hasAppenders = node.pages.hasMarkableAppender() })
	return hasAppenders && !cache.isStopping() && cache.backend.HasExclusiveLock(file)
}

func (pages *pageState) hasMarkableAppender() bool {
	return pages.restoration.appenderCount > 0 && pages.userCount > 0
}

// mayHaveMarker includes a marker that is about to be set, and one whose replacement the kernel has not been seen to store.
func (pages *pageState) mayHaveMarker() bool {
	return pages.recallingCount+pages.revocationCount > 0 || pages.kernel.MayExceed(SizeMarker-1)
}

// GuardSize precedes a synchronous WRITE, an FSYNC, a LINK or a SETATTR without a size of file. finish must precede the reply, and the
// choice of its size. From then on the call must wait for no recall, since those wait for its end. With mayRestore, it replaces a marker
// that was set meanwhile. That can wait for the release of the write lease, so mayRestore must be false while the request defers it.
func (cache *Cache) GuardSize(ctx context.Context, file uint64) (finish func(mayRestore bool)) {
	if !cache.hasLockedAppender(file) {
		return func(bool) {}
	}
	cache.updateNode(file, func(node *node) { node.pages.restoration.guardCount++ })
	return func(mayRestore bool) {
		for attemptCount := 0; ; attemptCount++ {
			var mustRestore bool
			// The check and the end of the guard are one step, so each recall either precedes it or waits for its own hold.
			cache.updateNode(file, func(node *node) {
				pages := &node.pages
				pages.restoration.unlockExpectedUntil = getNow().addDuration(ReplyMargin)
				// The kernel raises its size after the reply to a misplaced append, which no lookup may precede.
				isMisplaced := pages.size.misplacedAt != 0 && !pages.size.misplacedCall.isReplied.Load()
				if mustRestore = mayRestore && pages.mayHaveMarker() && !isMisplaced && attemptCount < refreshAttemptCount; !mustRestore {
					pages.restoration.guardCount--
				}
			})
			if !mustRestore {
				return
			}
			cache.waitForRecalls(file)
			mayRestore = cache.FetchExactSize(ctx, file) == nil
		}
	}
}

// PrepareChange precedes the change of attributes for a SETATTR of file that has size, which is coherence.NoSize if it has none.
// isResize is false if the file keeps its size all the same. finish must follow the change, with its error.
func (cache *Cache) PrepareChange(ctx context.Context, file, size uint64, isResize bool) (finish func(error)) {
	if isResize {
		return cache.PrepareResize(file, size)
	} else if size != coherence.NoSize { // The kernel ignores each lookup until the reply.
		return func(error) {}
	}
	finishGuard := cache.GuardSize(ctx, file)
	return func(err error) { finishGuard(err == nil) }
}

// PrepareAllocation precedes the reply to the capability probe of a fallocate(2) of file, which holds the inode's lock.
func (cache *Cache) PrepareAllocation(ctx context.Context, file uint64) {
	if cache.hasLockedAppender(file) {
		finishGuard := cache.GuardSize(ctx, file)
		finishGuard(cache.backend.AcquireWriteLease(ctx, file) == nil)
	}
}

// mayWaitForRecall reports whether the holder of the inode's lock may be waiting for a recall, which must then not wait for the lock.
func (pages *pageState) mayWaitForRecall() bool {
	return pages.restoration.guardCount > 0 || pages.hasLockedRequest() && getNow() >= pages.restoration.unlockExpectedUntil
}

// CoverTruncation precedes MarkAfterTruncation. A reply is the only way to lower the kernel's size during a truncation, and has the marker
// unless a lease covers file. The reply has size, so a lease on another size covers nothing.
func (cache *Cache) CoverTruncation(ctx context.Context, file, size uint64) {
	if !cache.hasLockedAppender(file) {
		return
	}
	wait := cache.beginLeaseWait(file)
	for wait.isWithheld = true; wait.attemptCount < refreshAttemptCount; {
		var isCovered, hasFills bool
		cache.updateNode(file, func(node *node) {
			isCovered, hasFills = node.pages.expiry != 0 && node.pages.recallingCount == 0, len(node.pages.fills) > 0
		})
		if isCovered || hasFills { // A recall waits for a READ, and that for this truncation.
			return
		}
		cache.waitForRecalls(file)
		if wait.requestLease(ctx) != nil {
			return
		}
		invalidationCount := cache.invalidationCount.Load()
		attributes, err := cache.backend.GetAttributes(ctx, file)
		if err != nil || attributes.Size != size {
			return
		}
		cache.updateNode(file, func(node *node) {
			cache.extendCover(file, &node.pages, getLeaseExpiry(&attributes), invalidationCount)
		})
	}
}

// demandLockedSize is demandSize under a file lock. A failure leaves the marker.
func (cache *Cache) demandLockedSize(file uint64) {
	cache.waitForRecalls(file)
	// The prefetch fails instead of fencing a silent writer. It also requests the release of this mount's own write lease.
	if cache.backend.GetLeaseExpiry(file) != 0 || cache.backend.PrefetchReadLease(context.Background(), file, volume.RequestRelease) == nil {
		_ = cache.FetchExactSize(context.Background(), file)
	}
}

// waitForRecalls returns when no recall of file is about to set the marker.
func (cache *Cache) waitForRecalls(file uint64) {
	cache.waitWhile(file, leaseTimeout, func(pages *pageState) bool { return pages.recallingCount > 0 })
}

// FetchExactSize gives the kernel the true size of a file that has users, and demands the leases that this needs.
func (cache *Cache) FetchExactSize(ctx context.Context, file uint64) error {
	fetch := func() (volume.Attributes, error) { return cache.backend.GetAttributes(ctx, file) }
	grant, err := cache.FetchAttributes(ctx, fetch, SizeFromKernel, Requester{})
	if grant.sizeReader != nil {
		cache.updateNode(file, func(node *node) { node.pages.finishPendingReply() }) // No thread reads the size after a reply.
	}
	return err
}
