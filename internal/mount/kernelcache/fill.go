package kernelcache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// fillOrderTimeout is how long a short reply waits for those of higher offsets, so that no thread holds its
// padded page while it waits for them.
const fillOrderTimeout = 5 * time.Millisecond

// ReadFunc is volume.Handle.Read.
type ReadFunc func(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error)

// fill is a READ into the page cache.
type fill struct {
	byteRange
	// isCovered states that it is reading under a lease, so a recall gives it fillTimeout to finish.
	isCovered bool
	// isOutdated states that a drop has left out its pages since it began to read.
	isOutdated bool
	// lacksWriteLease states that its latest attempt has failed for that reason, and isWriteLeaseDenied that the owner grants none.
	lacksWriteLease, isWriteLeaseDenied bool
	// waitingSince is when its first attempt failed, or 0.
	waitingSince instant
	// wakeup ends its wait for a lease.
	wakeup chan struct{}
}

// FillPages is read for a READ of thread into the page cache of file. It returns only bytes that a lease
// covers, because the kernel serves them until they are dropped. It may call read repeatedly. While it waits
// for a lease that is withheld, it calls prefetch once, on another goroutine. After an error for which shouldRepeat, which may be nil, is true,
// it begins again. The READ stays registered meanwhile, so that no drop waits for its locked pages.
func (cache *Cache) FillPages(ctx context.Context, file uint64, thread uint32, read ReadFunc, prefetch func(), shouldRepeat func(error) bool, buffer []byte, offset uint64) (int, error) {
	current := &fill{byteRange: byteRange{offset, offset + uint64(len(buffer))}, wakeup: make(chan struct{}, 1)}
	wait := new(cache.beginLeaseWait(file))
	wait.fill = current
	var refusal error
	hasLease := cache.backend.GetLeaseExpiry(file) != 0
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		if hasLease { // The cause of the refusal has ended.
			pages.refused = nil
		}
		if refusal = pages.refused.takeRepeatedError(current, thread); refusal == nil {
			pages.fills, wait.isWithheld = append(pages.fills, current), pages.demandedAt != 0 && wait.start < pages.demandedAt.addDuration(contentionDuration)
		}
	})
	if refusal != nil {
		return 0, refusal
	}
	cache.evictPages()
	for wait.onDemand = sync.OnceFunc(func() { go prefetch() }); ; {
		length, err := cache.attemptFill(ctx, file, thread, current, func() (int, volume.Attributes, error) { return read(ctx, buffer, offset) }, wait.start)
		if errors.Is(err, errNotCovered) {
			cache.updateNode(file, func(*node) { current.waitingSince = wait.start })
			if err = wait.waitForLease(ctx, current.wakeup); err == nil {
				continue
			}
		}
		if err != nil && shouldRepeat != nil && shouldRepeat(err) {
			wait = &leaseWait{cache: cache, file: file, start: getNow(), onDemand: wait.onDemand, fill: current}
			continue
		}
		if err != nil {
			cache.updateNode(file, func(node *node) {
				if node.pages.removeFill(current); !errors.Is(err, ErrDrained) {
					node.pages.recordRefusal(current, thread, err)
				}
			})
		}
		return length, err
	}
}

func (pages *pageState) removeFill(removed *fill) {
	pages.fills = slices.DeleteFunc(pages.fills, func(other *fill) bool { return other == removed })
}

func (cache *Cache) attemptFill(ctx context.Context, file uint64, thread uint32, current *fill, read func() (int, volume.Attributes, error), receivedAt instant) (int, error) {
	var isCovered, isDrained bool
	var writeNumber uint64
	cache.waitWhile(file, leaseTimeout, (*pageState).areFillsHeld)
	if current.waitingSince != 0 {
		cache.waitWhile(file, fillTimeout, func(pages *pageState) bool { return len(pages.preparedWrites) > 0 && !pages.kernel.IsDraining() })
	}
	invalidationCount := cache.invalidationCount.Load()
	expiry := cache.backend.GetLeaseExpiry(file)
	cache.updateNode(file, func(node *node) {
		cache.adoptWatchdogMarker(file, node)
		announced := node.pages.kernel.GetAnnouncedSize()
		isDrained = node.pages.kernel.IsDraining() && current.start >= announced && node.pages.watchdogSlot.RecordPadding(current.start)
		if isDrained {
			node.pages.commitFill(current, announced, thread)
			return
		}
		isCovered = node.pages.isFinishingLookups || cache.extendCover(file, &node.pages, expiry, invalidationCount)
		current.isCovered, current.isOutdated, writeNumber = isCovered, false, node.pages.writeNumber
	})
	switch {
	case isDrained:
		return 0, nil
	case !cache.checkWriteLease(file, current):
		return 0, cache.getMissingWriteLeaseError(file)
	case !isCovered:
		return 0, errNotCovered
	}
	uncover := func() { cache.updateNode(file, func(*node) { current.isCovered = false }) }
	startedAt := getLeaseTime()
	length, attributes, err := read()
	isShort := uint64(length) < current.end-current.start
	filled := byteRange{current.start, current.start + uint64(length)}
	if err == nil {
		err = cache.waitForConflictingCalls(file, attributes.Size, filled, isShort, uncover)
	}
	// The kernel pads a short reply with zeros. If it ignores the reply's size, they are data up to its own.
	if err == nil && isShort && !cache.checkWriteLease(file, current) { // It can have ended during the read, and the lookups need it.
		err = errNotCovered
	}
	if err == nil && isShort {
		err = cache.lowerSize(ctx, &attributes, receivedAt, uncover)
	}
	if errors.Is(err, errLookupIgnored) && cache.isBlockingRangeChange(file, current.byteRange, uncover) {
		err = errRangeChangeBlocked
	}
	if err == nil && isShort {
		cache.waitWhile(file, fillOrderTimeout, func(pages *pageState) bool { return pages.wakeFills(current.end) })
	}
	cache.updateNode(file, func(*node) {
		if err == nil && current.isOutdated { // The size of a later lookup need not damage the next result.
			err = errNotCovered
		}
	})
	cache.waitForTruncatingLookups(file, filled)
	cache.updateNode(file, func(node *node) {
		pages := &node.pages
		switch {
		case err != nil:
		case pages.isTruncatedByLookup(filled): // The failure lets the lookup finish. The kernel repeats a read-ahead.
			err = fmt.Errorf("the kernel is still storing the size that file %s had under an expired lease: %w", fragment.Format(file), syscall.EINTR)
		case current.isOutdated || !current.isCovered || pages.areFillsHeld() || pages.isBeingWritten(filled) || pages.size.findConflictingCall(attributes.Size, filled, isShort) != nil,
			isShort && (len(pages.preparedWrites) > 0 || pages.writeNumber != writeNumber || !pages.watchdogSlot.RecordPadding(attributes.Size)):
			err = errNotCovered
		}
		if current.isCovered = false; err != nil {
			return
		}
		pages.handleEvent(coherence.ContentRead{Version: getDataVersion(&attributes), IsWriting: pages.writeCount > 0})
		if pages.storerCount > 0 {
			pages.origins.recordFill(filebuffer.PageOrigin{DataVersion: attributes.DataVersion, FilledAt: startedAt}, length)
		}
		cache.budget.recordFill(file, &pages.filled, current.byteRange, pages.storerCount > 0)
		pages.commitFill(current, attributes.Size, thread)
	})
	return length, err
}

// commitFill precedes the reply. From then on a drop includes the pages, and blocks until the reply is written.
func (pages *pageState) commitFill(committed *fill, fileSize uint64, thread uint32) {
	if pages.removeFill(committed); pages.storerCount > 0 {
		pages.watchdogSlot.RecordStores()
	}
	pages.handleEvent(coherence.PagesFilled{Start: committed.start, End: committed.end, FileSize: fileSize})
	if committed.waitingSince != 0 {
		now := getNow()
		pages.priorityUntil = max(pages.priorityUntil, now+min(now-committed.waitingSince, instant(fillTimeout)))
	}
	if fileSize < committed.end {
		pages.size.addReader(thread)
	}
}

// wakeFills reports whether any READ begins at offset or later, and has those try again.
func (pages *pageState) wakeFills(offset uint64) (isFound bool) {
	return pages.wakeMatchingFills(func(current *fill) bool { return current.start >= offset })
}

// wakeFillsWithoutWriteLease is wakeFills for those that lack this lease. Its caller can be another READ, which would spin if it woke itself.
func (pages *pageState) wakeFillsWithoutWriteLease() (isFound bool) {
	return pages.wakeMatchingFills(func(current *fill) bool { return current.lacksWriteLease })
}

func (pages *pageState) wakeMatchingFills(matches func(*fill) bool) (isFound bool) {
	for _, current := range pages.fills {
		if matches(current) {
			isFound = true
			select {
			case current.wakeup <- struct{}{}:
			default:
			}
		}
	}
	return isFound
}

// drainFills answers the READ requests past the end of file while the kernel's size is still exact. They
// began under the marker. A thread that waits for one may hold the padded page before it, and reads the size afterwards.
func (cache *Cache) drainFills(file uint64) {
	var end uint64
	var mustDrain bool
	cache.updateNode(file, func(node *node) {
		mustDrain, end = node.pages.handleEvent(coherence.DrainBegun{}).Has(coherence.DrainReads), node.pages.kernel.GetAnnouncedSize()
		if mustDrain {
			node.pages.wakeFills(end)
		}
	})
	if !mustDrain {
		return
	}
	pageSize, done := uint64(os.Getpagesize()), make(chan struct{}, 1)
	go cache.notifyRanges(file, []byteRange{{(end + pageSize - 1) / pageSize * pageSize, wholeFile.end}}, done)
	select {
	case <-done:
	case <-newTimeout(ReplyMargin):
	}
	cache.reportEvent(file, coherence.DrainFinished{})
}

// waitForFills lets the READ requests that have a lease finish and be consumed, for at most fillTimeout. Otherwise
// a file that is recalled faster than a page can be fetched would never be read.
func (cache *Cache) waitForFills(file uint64) {
	cache.waitWhile(file, fillTimeout, func(pages *pageState) bool {
		isBusy := getNow() < pages.getFillTime().addDuration(minPageLifetime) || slices.ContainsFunc(pages.fills, func(current *fill) bool { return current.isCovered })
		return isBusy && cache.hasGrace(pages)
	})
}
