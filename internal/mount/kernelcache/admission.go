package kernelcache

import (
	"context"
	"fmt"
	"maps"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A blocked directory withholds its attributes until its names are expired, which needs its lock. But a create, a removal
// and a rename ask for those attributes while they hold that lock, with the same request as a path walk. To wait for the
// expiration would be a deadlock. So a reply is sent as soon as it is right for both: when no name that has a timeout differs
// from a listing that began after the request. The names that do differ lose their timeouts without the lock (NameProber).
//
// If the listing or the probes fail, the names' timeouts end the wait. Kept names have none, so the request then fails with
// ErrAdmissionStalled. Its call releases the lock, and the repetition waits in its path walk, which holds none.
// journal/directory-lock-deadlock.md has the alternatives.

const (
	// stallDuration outlasts the wait for unprocessed replies. A longer wait, while no request holds the lock, is a deadlock.
	stallDuration = 2 * ReplyMargin
	// maxProbeDelay is the limit of the delay between two rounds of probes, which doubles.
	maxProbeDelay = 100 * time.Millisecond
	// maxProbeConcurrency limits the names of one directory that are probed at once.
	maxProbeConcurrency = 16
	// lastAdmissionTimeout is the wait of a call that the kernel may not repeat. It outlasts the failures of many that hold the lock in turn.
	lastAdmissionTimeout = 10 * lease.Duration
)

// ErrAdmissionStalled is the result of AdmitWalk for a request that may hold the lock which the expiration of kept names needs.
var ErrAdmissionStalled = fmt.Errorf("the directory's outdated names were not expired in time: %w", syscall.ESTALE)

// NameProber examines and changes the kernel's dentries without the lock of their directory. Its methods wait for no lease.
type NameProber interface {
	// RevalidateName tries to make the kernel end the timeout of name.
	RevalidateName(name Name)
	// IsUncached reports whether the kernel was proved to have no dentry of name with a timeout, at some time during the call.
	IsUncached(name Name) bool
}

// SetNameProber must precede the first request.
func (cache *Cache) SetNameProber(prober NameProber) { cache.prober = prober }

// AdmitWalk must precede a reply with attributes, and follow the start of its Grant. For a blocked directory, it
// returns when the names are expired, or when those that are left agree with the result of listDirectory.
// mayRepeat reports whether the kernel would repeat the call after ESTALE, and only chooses how soon that may be the result.
func (cache *Cache) AdmitWalk(attributes *volume.Attributes, listDirectory func(context.Context, uint64) (volume.Listing, error), mayRepeat func() bool) error {
	if !fragment.IsDirectory(attributes.ID) {
		return nil
	}
	cache.blockOutdatedNames(attributes)
	if !cache.mayBeExpiring(attributes.ID) {
		return nil
	}
	for _, nodeID := range cache.listNodeIDs(attributes.ID) {
		for running := cache.getExpiration(nodeID); running.blocksWalks(); running = cache.getExpiration(nodeID) {
			if running.waitFor(progressTimeout) {
				continue
			}
			current, err := running.listUntilDone(attributes.ID, listDirectory)
			deadline := running.getAdmissionDeadline(err == nil, mayRepeat)
			if err == nil && cache.waitUntilCurrent(nodeID, running, current.Entries, deadline) && cache.keepAttributesInvalid(nodeID, running, attributes) {
				attributes.Expiry = 0
				break
			}
			if !running.waitUnlessStalled(deadline) {
				cache.updateNode(nodeID, func(directory *node) { directory.hasStalled = true })
				attributes.Expiry = 0
				return ErrAdmissionStalled
			}
		}
	}
	return nil
}

// getAdmissionDeadline returns when a request that has just tried to list the directory stops waiting for running.
func (running *expiration) getAdmissionDeadline(isListed bool, mayRepeat func() bool) instant {
	switch now := getNow(); {
	case !running.hasKeptNames:
		return now.addDuration(UnlimitedTimeout)
	case !isListed && mayRepeat(): // The owner is unreachable. Calls that hold the lock in turn share one timeout.
		return max(running.startedAt.addDuration(maxAttributeValidity), now)
	case !isListed: // The call outlasts those, because it may lead to this site's files. Otherwise it must be refused in time.
		return now.addDuration(2 * maxAttributeValidity)
	case mayRepeat():
		return max(running.startedAt.addDuration(lease.Duration), now.addDuration(ReplyMargin))
	default:
		return now.addDuration(lastAdmissionTimeout)
	}
}

// waitUnlessStalled reports whether running has ended. After deadline, it waits only while the kernel accepts notifications.
func (running *expiration) waitUnlessStalled(deadline instant) bool {
	for timeout := max(deadline.getRemainingTime(), settleInterval); timeout > 0; {
		if running.waitFor(timeout) {
			return true
		}
		timeout = instant(running.notifiedAt.Load()).addDuration(stallDuration).getRemainingTime()
	}
	return false
}

// listUntilDone cancels the listing at the end of running, because it may need another site and take longer.
func (running *expiration) listUntilDone(directory uint64, listDirectory func(context.Context, uint64) (volume.Listing, error)) (volume.Listing, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-running.done:
			cancel()
		case <-ctx.Done():
		}
	}()
	return listDirectory(ctx, directory)
}

// keepAttributesInvalid reports whether the next path walk will send a request too, after a reply with attributes and no timeout.
// While the kernel stores a reply, the previous timeout counts again (GetChangeDelay). So it is made to ignore the reply or, if it
// needs the permissions in that, gets it after that timeout.
func (cache *Cache) keepAttributesInvalid(nodeID uint64, running *expiration, attributes *volume.Attributes) bool {
	var hasPermissions bool
	var expiry instant
	cache.updateNode(nodeID, func(directory *node) {
		hasPermissions, expiry = directory.sent.hasPermissions(attributes), directory.sent.expiry
	})
	if hasPermissions {
		return cache.checkNotification(cache.kernel.InvalidateAttributes(nodeID))
	}
	return !running.waitFor(expiry.getRemainingTime())
}

// waitUntilCurrent reports whether, before deadline and the end of running, no name that differs from entries has a timeout.
func (cache *Cache) waitUntilCurrent(nodeID uint64, running *expiration, entries []*pb.Entry, deadline instant) bool {
	cache.updateNode(nodeID, (*node).pruneNames)
	idleSince, probeTime, probeDelay := getNow(), getNow(), settleInterval
	var kernelExpiry instant // The kernel ends the timeouts of all outdated names by itself then.
	defer func() {
		if now := getNow(); now >= min(kernelExpiry, deadline) && now > idleSince.addDuration(stallDuration) {
			cache.RecordWaitTimeout()
		}
	}()
	for {
		outdated := cache.findOutdatedNames(nodeID, entries)
		if len(outdated) == 0 {
			return true
		}
		for _, record := range outdated {
			kernelExpiry = max(kernelExpiry, record.expiry.addDuration(-ReplyMargin))
		}
		if getNow() >= probeTime && getNow() < deadline && cache.probeNames(nodeID, running, outdated) {
			probeTime, probeDelay = getNow().addDuration(probeDelay), min(2*probeDelay, maxProbeDelay)
			continue
		}
		if cache.HasLocker(nodeID) {
			idleSince = getNow()
		}
		if running.waitFor(settleInterval) || getNow() >= deadline {
			return false
		}
	}
}

// findOutdatedNames returns the records of nodeID whose dentry may have a timeout and differ from entries.
func (cache *Cache) findOutdatedNames(nodeID uint64, entries []*pb.Entry) map[string]nameRecord {
	outdated := map[string]nameRecord{}
	cache.updateNode(nodeID, func(directory *node) {
		for name, record := range directory.names {
			var child uint64
			index, exists := listing.SearchEntries(entries, name)
			if exists {
				child = entries[index].Child
			}
			if (record.isUnknown || record.child != child) && !cache.isReplaced(&record) {
				outdated[name] = record
			}
		}
	})
	return outdated
}

// probeNames tries to end the timeouts of outdated, a result of findOutdatedNames. It reports whether it has probed any.
//
// A probe proves something only if no reply can give the name a timeout afterwards, so it waits for those that the kernel has yet to
// process. It also waits while a mutation holds the lock: nothing is deadlocked then, and that request needs its dentries.
func (cache *Cache) probeNames(nodeID uint64, running *expiration, outdated map[string]nameRecord) bool {
	if cache.prober == nil || !running.probeMutex.TryLock() {
		return false
	}
	defer running.probeMutex.Unlock()
	var lock exclusiveLock
	var revalidations map[uint32]revalidation
	cache.updateNode(nodeID, func(directory *node) {
		lock, revalidations = directory.exclusiveLock, maps.Clone(directory.revalidations)
		maps.DeleteFunc(outdated, func(name string, record nameRecord) bool {
			// A first LOOKUP and a READDIRPLUS hold the shared lock until the kernel has processed their reply.
			isProcessed := record.grantedAt < lock.requestedAt || getNow() > record.grantedAt.addDuration(ReplyMargin)
			return !isProcessed || directory.names[name] != record
		})
	})
	if len(outdated) == 0 || lock.requestCount > 0 || cache.isAnyUnprocessed(revalidations) {
		return false
	}
	var probes errgroup.Group
	probes.SetLimit(maxProbeConcurrency)
	for name, record := range outdated {
		probes.Go(func() error {
			cache.probeName(Name{nodeID, name}, record, lock)
			return nil
		})
	}
	_ = probes.Wait() // No probe returns an error.
	return true
}

// probeName marks record as replaced if name loses its timeout. lock is the state of its directory before the call.
func (cache *Cache) probeName(name Name, record nameRecord, lock exclusiveLock) {
	// The reply to this mount's own mutation ends the timeout. To revalidate the name earlier would detach the new file's dentry.
	if record.mutator == nil {
		cache.prober.RevalidateName(name)
	}
	if !cache.prober.IsUncached(name) {
		return
	}
	cache.updateNode(name.DirectoryNodeID, func(directory *node) {
		mayBeMovedAgain := record.isUnknown && directory.exclusiveLock != lock // MoveName can make an equal record.
		if directory.names[name.Name] == record && !mayBeMovedAgain {
			record.isReplaced = true
			directory.names[name.Name] = record
		}
	})
}

// exclusiveLock describes the requests that change the entries of a directory, for which the kernel holds its exclusive lock.
type exclusiveLock struct {
	// requestCount counts those in progress. A rename within one directory counts twice.
	requestCount int
	// requestedAt is the start of the latest one.
	requestedAt instant
}

// BeginEntryChange records a request that holds the exclusive lock of the directory nodeID. finish must precede its reply.
func (cache *Cache) BeginEntryChange(nodeID uint64) (finish func()) {
	cache.updateNode(nodeID, func(directory *node) {
		directory.exclusiveLock = exclusiveLock{directory.exclusiveLock.requestCount + 1, getNow()}
	})
	return func() { cache.updateNode(nodeID, func(directory *node) { directory.exclusiveLock.requestCount-- }) }
}

// AddIgnoredEntry prepares a reply that resolves name to the inode which the kernel was last given for it, and whose attributes
// the kernel ignores. The node ID is 0 if the kernel has no such inode.
func (cache *Cache) AddIgnoredEntry(name Name) (nodeID uint64, attributes volume.Attributes) {
	nodeID = cache.dentries.getNodeID(name)
	if nodeID == 0 || cache.kernel.InvalidateAttributes(nodeID) != nil {
		return 0, attributes
	}
	cache.updateNode(nodeID, func(node *node) {
		if sent := &node.sent; sent.permissions.mode != 0 {
			node.lookupCount++
			attributes = volume.Attributes{
				ID: cache.GetFragmentID(nodeID), Mode: sent.permissions.mode, UID: sent.permissions.uid, GID: sent.permissions.gid,
				Size: sent.content.size, LinkCount: sent.repliedLinkCount,
			}
		}
	})
	if attributes.ID == 0 {
		return 0, attributes
	}
	grant := cache.BeginGrant()
	grant.isIgnored = true
	grant.AddAttributes(nodeID, &attributes)
	return nodeID, attributes
}
