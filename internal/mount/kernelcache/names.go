package kernelcache

import (
	"maps"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// minPruneCount is the smallest value of directoryState.pruneCount.
const minPruneCount = 64

// directoryState is the part of a node that only a directory uses.
type directoryState struct {
	// names holds the names, existing or not, that were given a timeout.
	names map[string]nameRecord
	// kept has those whose timeout outlasts their element of names. It is empty during an expiration.
	kept keptNames
	// pruneCount is the size at which the expired elements of names are deleted.
	pruneCount int
	// revalidations has, by thread, the latest reply that may still undo the expiration of a name.
	revalidations map[uint32]revalidation
	// expiration is not nil while names is being emptied. No name gets a timeout meanwhile.
	expiration *expiration
}

type nameRecord struct {
	validity
	// child is the fragment that the timeout was given for, or 0 for a missing name.
	child uint64
	// isSuperseded states that a later LOOKUP was answered without a timeout. The kernel may
	// process the two replies in either order, so a recall still invalidates the name.
	isSuperseded bool
	// isReplaced states that the dentry has lost the timeout, and that no reply which could restore it is unprocessed.
	isReplaced bool
	// mutator, unless it is nil, is the request of this mount that has changed the name. Its reply replaces the dentry.
	mutator *Caller
	// isUnknown states that the timeout may belong to another fragment than child.
	isUnknown bool
}

// AddLookup records that the reply to caller's LOOKUP resolves name to child, which is 0 for a
// missing name. It follows AddInode, and returns the name's timeout.
func (grant *Grant) AddLookup(name Name, child uint64, leaseExpiry clock.Instant, caller Caller) time.Duration {
	return grant.addResolvedName(name, child, DirectoryVersion{}, leaseExpiry, caller)
}

// addResolvedName keeps the name if version is known.
func (grant *Grant) addResolvedName(name Name, child uint64, version DirectoryVersion, leaseExpiry clock.Instant, caller Caller) (timeout time.Duration) {
	if grant.cache.isSealedName(name) {
		if child == 0 {
			grant.cache.recordMissingName(name)
		}
		return UnlimitedTimeout
	}
	var detachedRoot uint64
	grant.cache.updateNode(name.DirectoryNodeID, func(directory *node) {
		timeout, detachedRoot = grant.addNameLocked(directory, name, child, leaseExpiry), directory.detachedRoot
		if record, isRecorded := directory.names[name.Name]; timeout == 0 && isRecorded {
			record.isSuperseded = true
			directory.names[name.Name] = record
		} else if timeout > 0 && grant.isInodeKnown {
			grant.cache.addRevalidation(directory, caller, record.grantedAt)
		}
		if timeout > 0 && grant.cache.mayKeepNames(name.DirectoryNodeID, directory) && directory.kept.addName(name.Name, version) {
			timeout = UnlimitedTimeout
		}
	})
	grant.cache.recordDetachedName(detachedRoot, name, child)
	return timeout
}

// AddListedName records that the reply to a READDIRPLUS has name, and returns the name's timeout.
func (grant *Grant) AddListedName(name Name, child uint64, leaseExpiry clock.Instant) (timeout time.Duration) {
	if grant.cache.isSealedName(name) {
		return UnlimitedTimeout
	}
	var detachedRoot uint64
	grant.cache.updateNode(name.DirectoryNodeID, func(directory *node) {
		timeout, detachedRoot = grant.addNameLocked(directory, name, child, leaseExpiry), directory.detachedRoot
	})
	grant.cache.recordDetachedName(detachedRoot, name, child)
	return timeout
}

func (grant *Grant) addNameLocked(directory *node, name Name, child uint64, leaseExpiry clock.Instant) time.Duration {
	record, isRecorded := directory.names[name.Name]
	if getNow() < directory.contendedUntil || directory.expiration != nil || !isRecorded && !directory.reserveName() {
		return 0
	}
	maxValidity := lease.Duration
	if child != 0 && !grant.cache.kernel.CanExpireNames() {
		maxValidity = maxAttributeValidity // A recall waits for this timeout.
	}
	timeout := grant.extendValidity(grant.cache.getStripe(name.DirectoryNodeID), &record.validity, leaseExpiry, maxValidity)
	if timeout > 0 {
		record.isSuperseded, record.isReplaced, record.mutator, record.child = false, false, nil, child
		directory.names[name.Name], grant.names = record, append(grant.names, name)
	}
	return timeout
}

// reserveName reports whether directory.names has room for one more element.
func (directory *node) reserveName() bool {
	if directory.names == nil {
		directory.names = map[string]nameRecord{}
	}
	if len(directory.names) >= maxNameCount {
		directory.contendedUntil = getNow().addDuration(contentionDuration) // This limits the rate of pruning.
	}
	if len(directory.names) >= min(directory.pruneCount, maxNameCount) {
		directory.pruneNames()
		directory.pruneCount = max(2*len(directory.names), minPruneCount)
	}
	return len(directory.names) < maxNameCount
}

func (directory *node) pruneNames() {
	now := getNow()
	maps.DeleteFunc(directory.names, func(_ string, record nameRecord) bool { return record.expiry <= now })
}

// restoreName records a timeout that the kernel has without a Grant's knowledge.
func (cache *Cache) restoreName(directory *node, name string, restored validity) {
	directory.reserveName() // The record is needed even above maxNameCount.
	restored.expiry = max(restored.expiry, directory.names[name].expiry)
	directory.names[name] = nameRecord{validity: restored, isUnknown: true}
	cache.addRevalidation(directory, Caller{}, restored.grantedAt)
}

// AddLocker adjusts the number of requests in progress that may hold the kernel's lock of directory.
func (cache *Cache) AddLocker(directory uint64, delta int32) {
	cache.getStripe(directory).lockerCount.Add(delta)
}

// HasLocker reports whether a request in progress may hold the kernel's lock of the directory nodeID.
func (cache *Cache) HasLocker(nodeID uint64) bool {
	return cache.getStripe(nodeID).lockerCount.Load() > 0
}

// BeginMutation stops timeouts in the directories of names. It reports whether the kernel may hold
// one of names with a timeout, which PrepareMutation can remove only by blocking path walks. A new
// LOOKUP of the name removes it cheaply.
func (cache *Cache) BeginMutation(names ...volume.Name) (isCached bool) {
	return len(cache.markMutated(names)) > 0
}

// markMutated returns the node IDs of the directories in which one of names has a timeout.
func (cache *Cache) markMutated(names []volume.Name) (nodeIDs []uint64) {
	for _, name := range names {
		cache.rejectGrants(cache.getStripe(name.Directory))
		for _, nodeID := range cache.listNodeIDs(name.Directory) {
			cache.updateNode(nodeID, func(directory *node) {
				directory.contendedUntil = getNow().addDuration(contentionDuration)
				record := directory.names[name.Name]
				if record.isSuperseded || cache.isReplaced(&record) {
					record.isReplaced = true
					directory.names[name.Name] = record
				} else if record.expiry > getNow() || directory.kept.hasName(name.Name) {
					nodeIDs = append(nodeIDs, nodeID)
				}
			})
		}
	}
	return nodeIDs
}

// RecordMutation records that the request of caller has changed names. The kernel gives their dentries no timeout when it
// processes the reply, except one that a rename moves there, for which MoveName has made the record unknown.
func (cache *Cache) RecordMutation(caller Caller, names ...Name) {
	for _, name := range names {
		cache.updateNode(name.DirectoryNodeID, func(directory *node) {
			delete(directory.kept.names, name.Name) // The dentry had no timeout any more, or the directory would be blocked.
			record, isRecorded := directory.names[name.Name]
			switch {
			case record.isUnknown: // A probe takes no lock, and so could precede the move of the dentry.
				cache.addRevalidation(directory, caller, getNow())
			case isRecorded:
				record.mutator = new(caller)
				directory.names[name.Name] = record
			}
		})
	}
}

// isReplaced reports whether the kernel is known to have dropped the timeout of record.
func (cache *Cache) isReplaced(record *nameRecord) bool {
	return record.isReplaced || record.mutator != nil && cache.hasLaterRequest(*record.mutator)
}

// MoveName records that a rename may give the dentry of source, with any timeout, the name target.
func (cache *Cache) MoveName(source, target Name) {
	var moved nameRecord
	cache.updateNode(source.DirectoryNodeID, func(directory *node) { moved = directory.names[source.Name] })
	if moved.expiry > getNow() && !moved.isReplaced {
		cache.updateNode(target.DirectoryNodeID, func(directory *node) { cache.restoreName(directory, target.Name, moved.validity) })
	}
}

// revokeNames invalidates the names of a reply that was written late.
func (cache *Cache) revokeNames(names []Name) {
	if len(names) == 0 {
		return
	}
	nodeID, now := names[0].DirectoryNodeID, getNow()
	cache.updateNode(nodeID, func(directory *node) {
		for _, name := range names {
			record, isRecorded := directory.names[name.Name]
			if cache.restoreName(directory, name.Name, validity{now, now.addDuration(lease.Duration)}); isRecorded {
				record.validity = directory.names[name.Name].validity
				directory.names[name.Name] = record
			}
		}
	})
	cache.blockDirectory(nodeID)
}
