package kernelcache

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// SizeUse says how the caller of a request uses the file size in the reply.
type SizeUse int

const (
	// SizeUnused is for LOOKUP.
	SizeUnused SizeUse = iota
	// SizeFromReply is for stat(2), whose GETATTR looks like that of a permission check. While a call
	// on this mount extends the file, recent kernels limit the reply's size to their own.
	SizeFromReply
	// SizeFromKernel is for read(2) and SEEK_END, which use the kernel's size even if it ignores the reply.
	SizeFromKernel
	// SizeToKernel is for Backend.LookUpFile, whose purpose is that the kernel stores the size.
	SizeToKernel
)

var (
	errChangeDelayed   = errors.New("the attributes were withheld, and must be fetched again")
	errLacksWriteLease = errors.New("the size of a file with stores must be lowered under its write lease")
)

// maxAcquisitionCount limits the write leases that one reply asks for. It then lowers the size without one, at the risk of a failed READ.
const maxAcquisitionCount = 8

// FetchAttributes calls fetch, perhaps repeatedly, and prepares the kernel's pages and file size for its
// last result, which requester waits for. It returns the Grant of that result.
func (cache *Cache) FetchAttributes(ctx context.Context, fetch func() (volume.Attributes, error), use SizeUse, requester Requester) (Grant, error) {
	finishAcquisition := func() {}
	defer func() { finishAcquisition() }()
	for wait, acquisitionCount := cache.beginLeaseWait(0), 0; ; {
		grant := cache.BeginGrant()
		grant.mayAcquire, grant.isSizeLookup = acquisitionCount < maxAcquisitionCount, use == SizeToKernel
		grant.showsLinkCount, grant.readCallKind = use == SizeFromReply, requester.ReadCallKind
		attributes, err := fetch()
		if err != nil || attributes.IsSealed || attributes.ID == 0 {
			return grant, err
		}
		switch err = grant.admitAttributes(ctx, &attributes, use, requester, wait.start); {
		case errors.Is(err, errChangeDelayed):
			continue
		case errors.Is(err, errLacksWriteLease):
			finishAcquisition()
			if finishAcquisition, err = cache.acquireLeaseForSize(ctx, attributes.ID); errors.Is(err, syscall.EHOSTUNREACH) {
				return grant, err
			}
			if acquisitionCount++; err != nil {
				acquisitionCount = maxAcquisitionCount
			}
			continue
		case errors.Is(err, errNotCovered):
			if wait.file = attributes.ID; use == SizeToKernel {
				grant.ignoreReply(attributes.ID)
				return grant, nil
			}
			if err = wait.requestLease(ctx); err == nil {
				continue
			}
		}
		return grant, err
	}
}

// ignoreReply keeps the kernel from storing the attributes in the reply. stat(2) still returns them.
func (grant *Grant) ignoreReply(file uint64) {
	grant.isIgnored = true
	grant.cache.checkNotification(grant.cache.kernel.InvalidateAttributes(file))
}

// KeepSize prepares the result of FetchAttributes for thread's LOOKUP. If the kernel must store its permissions, and has a higher size
// for the open file, the reply repeats that size. Nothing would tell when the kernel has finished lowering it (see keepKernelSize).
func (grant *Grant) KeepSize(attributes *volume.Attributes, thread uint32) {
	if grant.mustKeepSize {
		call := &LockedCall{thread: procfs.Thread(thread)}
		call.isReplied.Store(true)
		call.hasEnded.Store(true) // The kernel ignores this reply after any later size.
		attributes.Size, attributes.Expiry = grant.cache.keepKernelSize(attributes.ID, call, attributes.Size), 0
	}
}

// IsIgnored reports whether the kernel will not store the attributes in the reply.
func (grant *Grant) IsIgnored() bool { return grant.isIgnored }

// recordSize records the size in a reply, and reports whether the kernel may store its attributes. The
// caller holds the stripe's lock.
func (grant *Grant) recordSize(file uint64, pages *pageState, size uint64) (mayBeStored bool) {
	isRevocable := grant.isAdmitted && (pages.userCount == 0 || pages.expiry != 0 || pages.waitingCount > 0)
	reply := coherence.ReplyPrepared{Size: size, ReadAt: grant.invalidationCount, IsIgnored: grant.isIgnored, IsRevocable: isRevocable}
	grant.cache.followReply(file, pages, pages.handleEvent(reply))
	return !grant.isIgnored
}

func (grant *Grant) admitAttributes(ctx context.Context, attributes *volume.Attributes, use SizeUse, requester Requester, receivedAt instant) error {
	cache, file := grant.cache, attributes.ID
	delay := cache.GetChangeDelay(attributes)
	if requester.Refresh != nil && requester.Refresh(attributes, delay) {
		return errChangeDelayed
	}
	if use != SizeToKernel && !fragment.IsDirectory(file) {
		cache.PublishSize(file, requester.Thread)
	}
	var hasUsers, hasStorers, isCovered, mayIgnore, mayLower, isContended, isUncertain, areLookupsLeased, mayBeRaised bool
	var pages *pageState
	if attributes.Mode&syscall.S_IFMT == syscall.S_IFREG {
		cache.updateNode(file, func(node *node) {
			pages, hasUsers, areLookupsLeased = &node.pages, node.pages.userCount > 0, node.pages.size.areLookupsLeased
			hasStorers = pages.storerCount > 0
			isCovered = hasUsers && cache.extendCover(file, pages, getLeaseExpiry(attributes), grant.invalidationCount)
			if use == SizeToKernel && pages.revocationCount == 1 && pages.waitingCount == 1 && cache.hasGrace(pages) {
				isCovered = true // The recall waits for the READ that needs this lookup.
			}
			needsSize := use == SizeToKernel || use == SizeFromKernel && (hasUsers && !isCovered || pages.kernel.MayExceed(attributes.Size))
			mayIgnore = !needsSize && node.sent.hasPermissions(attributes)
			mayLower, isContended = isCovered && pages.kernel.MayExceed(attributes.Size), getNow() < node.contendedUntil
			isUncertain, mayBeRaised = pages.kernel.IsUncertain() && pages.hasHadFills(), pages.size.misplacedAt != 0
		})
	}
	mayIgnore = mayIgnore || delay > 0 && cache.skipPermissions(attributes, use, requester)
	// Without a lease the size would replace the marker, and no recall would restore that.
	mustWithhold := delay > 0 || hasUsers && !isCovered
	switch {
	case mustWithhold && !mayIgnore && delay > 0:
		sleepFor(delay)
		return errChangeDelayed
	case mustWithhold && !mayIgnore:
		return errNotCovered
	}
	// A recall would leave the lookups of lowerSize behind a READ that lacks the write lease, which must then fail.
	lacksWriteLease := mayLower && (use == SizeFromReply || use == SizeFromKernel) && cache.lacksLeaseForStores(file)
	if lacksWriteLease && !mayIgnore && grant.mayAcquire {
		return errLacksWriteLease
	}
	if use == SizeToKernel && (mayBeRaised || areLookupsLeased && cache.lacksLeaseForStores(file)) {
		return errNotCovered
	}
	if grant.isAdmitted = true; isCovered && use != SizeToKernel {
		cache.prepareGrowth(attributes, pages)
	}
	if use == SizeToKernel {
		return nil
	}
	if !hasUsers || isCovered {
		// Raising could undo a truncation, whose size is no older than this request.
		var isOvertaken bool
		cache.raiseSize(attributes, use, func(kernel *coherence.File) bool {
			isOvertaken = hasUsers && use == SizeFromReply && kernel.MayUndoTruncation(attributes.Size, grant.invalidationCount)
			return isOvertaken || hasUsers && use == SizeFromKernel && kernel.IsTruncatedSince(coherence.Instant(receivedAt))
		})
		if isOvertaken {
			return errChangeDelayed
		}
	}
	// If the lookups fail, this reply must not lower the size instead: it could zero a later page. That fails no stat of a file that has had none.
	if mayLower && (hasStorers && (use == SizeFromKernel || mayIgnore) || cache.MayHaveStores(file)) {
		receivedAt = 0
	}
	switch {
	case use == SizeFromKernel:
		if mustWithhold {
			grant.ignoreReply(file)
		}
		return grant.addSizeReader(ctx, attributes, requester.Thread, receivedAt)
	case mustWithhold, mayLower && mayIgnore && (isContended || lacksWriteLease || use == SizeUnused):
		grant.ignoreReply(file)
	case mayLower && use == SizeUnused && !isUncertain:
		grant.mustKeepSize = true
	case mayLower:
		if err := cache.lowerSize(ctx, attributes, receivedAt, func() {}); err != nil && !mayIgnore {
			return err
		} else if err != nil {
			grant.ignoreReply(file)
		}
	}
	return nil
}

// addSizeReader makes the kernel's size exact, and keeps the marker away until thread has read it.
func (grant *Grant) addSizeReader(ctx context.Context, attributes *volume.Attributes, thread uint32, receivedAt instant) error {
	if err := grant.cache.lowerSize(ctx, attributes, receivedAt, func() {}); err != nil {
		return err
	}
	grant.cache.updateNode(attributes.ID, func(node *node) {
		isOutdated := node.pages.recallCount > grant.invalidationCount || node.pages.kernel.IsRaisedAheadSince(grant.invalidationCount)
		if !isOutdated && !node.pages.watchdogSlot.IsClaimed() {
			node.pages.size.pendingReplyCount++
			grant.sizeReader = &sizeReader{attributes.ID, thread}
		}
	})
	if grant.sizeReader == nil {
		return errNotCovered
	}
	return nil
}

// sizeReader is a thread that reads the kernel's size of file after the reply.
type sizeReader struct {
	file   uint64
	thread uint32
}

func (pages *pageState) finishPendingReply() { pages.size.pendingReplyCount-- }

// NeedsFinish reports whether Finish must follow the reply. It then replaces Revoke.
func (grant *Grant) NeedsFinish() bool { return grant.sizeReader != nil || grant.sizeStore != nil }

// HasSizeReader reports whether the caller reads the kernel's size after the reply.
func (grant *Grant) HasSizeReader() bool { return grant.sizeReader != nil }

// Finish records that the reply is written.
func (grant *Grant) Finish() {
	if grant.sizeStore != nil {
		grant.sizeStore.RecordReply()
	}
	if reader := grant.sizeReader; reader != nil {
		grant.cache.updateNode(reader.file, func(node *node) {
			node.pages.finishPendingReply()
			node.pages.size.addReader(reader.thread)
		})
	}
	if deadline, hasTimeouts := grant.GetDeadline(); hasTimeouts && time.Until(deadline) < 0 {
		grant.Revoke()
	}
}
