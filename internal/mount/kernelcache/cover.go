package kernelcache

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// Mappings, sendfile, splice, copy_file_range, asynchronous reads and RWF_APPEND use the pages and the size
// of an open file without a request. An open file is therefore in one of two states:
//
//	covered: a lease precedes each change by another mount with a recall
//	revoked: the kernel has no pages, and its size is the marker, so each of those calls sends a request
const (
	// expiryMargin is how long before the end of its lease a file is revoked.
	expiryMargin = 2 * ReplyMargin
	// fillTimeout is how long a recall waits for the READ requests that began under the lease.
	fillTimeout = 500 * time.Millisecond
	// lookupTimeout is how long a recall or a write waits for the lookups of lowerSize.
	lookupTimeout = 2 * time.Second
	// minPageLifetime is the time that a thread gets to use a page before a recall drops it.
	minPageLifetime = 2 * time.Millisecond
	// leaseTimeout ends the wait of a request for a lease that a reachable owner does not grant.
	leaseTimeout = time.Minute
)

var errNotCovered = errors.New("no lease covers the result")

// Backend is what a Cache needs of its volume and of its mount.
type Backend interface {
	Leases
	// LookUpFile makes the kernel send a LOOKUP that is answered with file, and returns the kernel's size
	// after it. It calls onReply before a reply that the kernel may store, with the thread of the lookup. That blocks behind each READ
	// of the file if the attributes differ from the kernel's.
	LookUpFile(file uint64, onReply func(size uint64, thread uint32)) (kernelSize uint64, err error)
	// UseInode makes the kernel send a LOOKUP that is answered with file if admitReply returns true, and then
	// calls use. waitForLock takes and releases the lock of the inode, and returns the kernel's size after that.
	UseInode(file uint64, admitReply func() bool, use func(waitForLock func() (kernelSize uint64, err error))) error
	// WriteBackUntil has the kernel write back the dirty pages of all files, many per request, until finished is closed. It drops none.
	WriteBackUntil(finished <-chan struct{})
	// WatchBacklog is that of *fusedev.Device.
	WatchBacklog() (mayHaveBacklog func() bool)
}

// Leases is the part of volume.Volume that keeps open files covered.
type Leases interface {
	GetAttributes(ctx context.Context, id uint64) (volume.Attributes, error)
	AcquireReadLease(ctx context.Context, file uint64) error
	PrefetchReadLease(ctx context.Context, file uint64, urgency volume.LeaseUrgency) error
	GetLeaseExpiry(file uint64) clock.Instant
	AcquireWriteLease(ctx context.Context, file uint64) error
	RetainWriteLease(file uint64) bool
	HasExclusiveLock(file uint64) bool
}

// SetBackend must precede the first request.
func (cache *Cache) SetBackend(backend Backend) { cache.backend = backend }

func getLeaseExpiry(attributes *volume.Attributes) clock.Instant {
	return max(attributes.Expiry, attributes.BufferExpiry)
}

// extendCover reports whether a lease that was read at invalidationCount covers file now, and if so has it
// checked before expiry. The caller holds the stripe's lock.
func (cache *Cache) extendCover(file uint64, pages *pageState, expiry clock.Instant, invalidationCount uint64) bool {
	now := getLeaseTime()
	if expiry.Sub(now) <= expiryMargin || pages.revocationCount > 0 || pages.recallCount > invalidationCount || cache.drainPhase.Load() >= drainPages {
		return false
	}
	usableExpiry := cache.getUsableExpiry(pages, max(pages.expiry, expiry))
	if usableExpiry.Sub(now) <= expiryMargin || pages.userCount > 0 && !cache.armWatchdog(file, pages, usableExpiry) {
		return false
	}
	pages.expiry = max(pages.expiry, expiry)
	if checkAt := usableExpiry.Add(-expiryMargin); pages.checkAt == 0 || checkAt < pages.checkAt {
		pages.checkAt = checkAt
		cache.scheduleLeaseCheck(file, pages, now)
	}
	return true
}

// checkLease reports whether file must be revoked, because its lease was not renewed in time.
func (cache *Cache) checkLease(file uint64, checkAt clock.Instant) (mustRevoke bool) {
	var isDue bool
	cache.updateNode(file, func(node *node) {
		if pages := &node.pages; pages.checkAt == checkAt {
			pages.checkAt, isDue = 0, pages.userCount > 0 && pages.expiry != 0
		}
	})
	if !isDue {
		return false
	}
	invalidationCount := cache.invalidationCount.Load()
	expiry := cache.backend.GetLeaseExpiry(file)
	cache.updateNode(file, func(node *node) {
		if pages := &node.pages; pages.expiry != 0 {
			// After a pause of this process, the present lease may be a later one.
			mustRevoke = pages.expiry <= getLeaseTime() || !cache.extendCover(file, pages, max(expiry, pages.expiry), invalidationCount)
		}
	})
	return mustRevoke
}

// revokeFile returns once the kernel uses none of the attributes, pages or size of file that it has now.
// Once IsDropUrgent, it waits for no lease and for no request to another machine.
func (cache *Cache) revokeFile(file uint64) {
	var isFrozen bool
	pages := cache.updatePages(file, func(node *node) {
		isFrozen = cache.isFrozen()
		if pages := &node.pages; node.openCount > 0 && !isFrozen {
			pages.recalledExpiry, pages.expiry = max(pages.recalledExpiry, pages.expiry), 0
			pages.revocationCount++
			pages.waitingCount++
			pages.recallCount = cache.invalidationCount.Add(1)
			node.openCount++ // The state must outlive a concurrent close.
		}
	})
	if pages == nil || isFrozen {
		cache.invalidateAttributes(file)
		return
	}
	defer cache.updateNode(file, func(node *node) {
		cache.disarmWatchdog(file, node)
		pages.revocationCount--
		pages.recalledExpiry = 0
		pages.recallCount = cache.invalidationCount.Add(1)
		node.openCount--
	})
	cache.rejectGrants(cache.getStripe(file))
	cache.waitForFills(file)
	cache.updateNode(file, func(*node) { pages.waitingCount-- })
	pages.changeMutex.Lock()
	defer pages.changeMutex.Unlock()
	cache.invalidateAttributes(file)
	cache.finishLookups(file)
	cache.stopFills(file)
	cache.drainFills(file)
	cache.dropPages(file)
	cache.markSize(file)
	cache.startLockBarrier(file)
}

// hasGrace reports whether the revoked lease lasts long enough for a revocation to wait.
func (cache *Cache) hasGrace(pages *pageState) bool {
	return pages.recalledExpiry.Sub(getLeaseTime()) > expiryMargin+cache.getDropDuration(pages)
}

// revokeIfUncovered revokes a file that has users and no lease.
func (cache *Cache) revokeIfUncovered(file uint64) {
	var isUncovered bool
	if cache.updateNode(file, func(node *node) { isUncovered = node.pages.userCount > 0 && node.pages.expiry == 0 }); isUncovered {
		cache.recallFile(file, false)
	}
}

// leaseWait is the state of a request that cannot be answered without a lease on file.
type leaseWait struct {
	cache        *Cache
	file         uint64
	start        instant
	attemptCount int
	// isWithheld states that an ordinary read is unlikely to get a lease.
	isWithheld bool
	// onDemand, if not nil, precedes each call of AcquireReadLease.
	onDemand func()
	// fill is nil unless the request is a READ into the page cache.
	fill *fill
	// result is not nil while a requestLease of waitForLease is running.
	result chan error
}

func (cache *Cache) beginLeaseWait(file uint64) leaseWait {
	return leaseWait{cache: cache, file: file, start: getNow()}
}

// waitForLease is requestLease, which wakeup interrupts and the next call resumes.
func (wait *leaseWait) waitForLease(ctx context.Context, wakeup <-chan struct{}) error {
	if wait.result == nil {
		result := make(chan error, 1)
		wait.result = result
		go func() { result <- wait.requestLease(ctx) }()
	}
	select {
	case err := <-wait.result:
		wait.result = nil
		return err
	case <-wakeup:
		return nil
	}
}

// requestLease returns when the request should be tried again.
func (wait *leaseWait) requestLease(ctx context.Context) error {
	cache := wait.cache
	if cache.drainPhase.Load() >= drainPages {
		return wait.waitForDrain()
	}
	if cache.isDisabled.Load() {
		return fmt.Errorf("the mount has stopped while a request waited for a lease on file %s: %w", fragment.Format(wait.file), syscall.ENOTCONN)
	}
	if getNow() > wait.start.addDuration(leaseTimeout) {
		return fmt.Errorf("file %s had no usable lease for %v: %w", fragment.Format(wait.file), leaseTimeout, syscall.EIO)
	}
	if wait.attemptCount++; wait.attemptCount > 2 {
		sleepFor(min(time.Duration(wait.attemptCount)*retryInterval, settleDuration))
	}
	cache.waitWhile(wait.file, leaseTimeout, func(pages *pageState) bool { return pages.revocationCount > 0 })
	if err := cache.acquireWriteLease(ctx, wait.file, wait.fill); err != nil {
		return err
	}
	switch expiry := cache.backend.GetLeaseExpiry(wait.file); {
	case expiry.Sub(getLeaseTime()) > expiryMargin:
		return nil
	case expiry == 0 && wait.attemptCount == 1 && !wait.isWithheld: // An ordinary read is shared with other mounts, and delays no writer.
		_, err := cache.backend.GetAttributes(ctx, wait.file)
		return err
	default:
		if wait.onDemand != nil {
			wait.onDemand()
		}
		defer cache.updateNode(wait.file, func(node *node) { node.pages.demandedAt = getNow() })
		return cache.backend.AcquireReadLease(ctx, wait.file)
	}
}

// waitWhile polls the state of file for at most timeout.
func (cache *Cache) waitWhile(file uint64, timeout time.Duration, condition func(*pageState) bool) {
	for deadline := getNow().addDuration(timeout); getNow() < deadline; sleepFor(retryInterval) {
		var isTrue bool
		if cache.updateNode(file, func(node *node) { isTrue = condition(&node.pages) }); !isTrue {
			return
		}
	}
}
