package kernelcache

import (
	"maps"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/lease"
	"github.com/guhl-pictures/roamfs/internal/volume"
)

const (
	// minPruneCount is the smallest value of directoryState.pruneCount.
	minPruneCount = 64
	// maxEagerNameCount is the most names that a mutation expires ahead of a recall.
	maxEagerNameCount = 256
)

// directoryState is the part of a node that only a directory uses.
type directoryState struct {
	// names holds the names, existing or not, that were given a timeout.
	names map[string]nameRecord
	// pruneCount is the size at which the expired elements of names are deleted.
	pruneCount int
	// revalidations has, by thread, the latest reply that may still undo the expiration of a name.
	revalidations map[uint32]revalidation
	// expiration is not nil while names is being emptied. No name gets a timeout meanwhile.
	expiration *expiration
}

type nameRecord struct {
	validity
	isMissing bool
	// isSuperseded states that a later LOOKUP was answered without a timeout. The kernel may
	// process the two replies in either order, so a recall still invalidates the name.
	isSuperseded bool
}

// AddLookup records that the reply to caller's LOOKUP resolves name to the inode of AddInode, or to
// none if isMissing. It returns the name's timeout.
func (grant *Grant) AddLookup(name Name, isMissing bool, horizon clock.Instant, caller Caller) (timeout time.Duration) {
	grant.cache.updateNode(name.DirectoryNodeID, func(directory *node) {
		timeout = grant.addNameLocked(directory, name, isMissing, horizon)
		if record, isRecorded := directory.names[name.Name]; timeout == 0 && isRecorded {
			record.isSuperseded = true
			directory.names[name.Name] = record
		} else if timeout > 0 && grant.isInodeKnown {
			grant.cache.addRevalidation(directory, caller, record.grantedAt)
		}
	})
	return timeout
}

// AddListedName records that the reply to a READDIRPLUS has name, and returns the name's timeout.
func (grant *Grant) AddListedName(name Name, horizon clock.Instant) (timeout time.Duration) {
	grant.cache.updateNode(name.DirectoryNodeID, func(directory *node) { timeout = grant.addNameLocked(directory, name, false, horizon) })
	return timeout
}

func (grant *Grant) addNameLocked(directory *node, name Name, isMissing bool, horizon clock.Instant) time.Duration {
	record, isRecorded := directory.names[name.Name]
	if getNow() < directory.contendedUntil || directory.expiration != nil || !isRecorded && !directory.reserveName() {
		return 0
	}
	maxValidity := lease.Duration
	if !isMissing && !grant.cache.kernel.CanExpireNames() {
		maxValidity = maxAttributeValidity // A recall waits for this timeout.
	}
	timeout := grant.extendValidity(grant.cache.getStripe(name.DirectoryNodeID), &record.validity, horizon, maxValidity)
	if timeout > 0 {
		// A name that was recorded as existing may still have its inode.
		record.isSuperseded, record.isMissing = false, isMissing && (!isRecorded || record.isMissing)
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
	directory.names[name] = nameRecord{validity: restored}
	cache.addRevalidation(directory, Caller{}, restored.grantedAt)
}

// AddLocker adjusts the number of requests in progress that may hold the kernel's lock of directory.
func (cache *Cache) AddLocker(directory uint64, delta int32) {
	cache.getStripe(directory).lockerCount.Add(delta)
}

// BeginMutation stops timeouts in the directories of names. It reports whether the kernel may hold
// one of names with a timeout, which PrepareMutation can remove only by blocking path walks. A new
// LOOKUP of the name removes it cheaply.
func (cache *Cache) BeginMutation(names ...volume.Name) (isCached bool) {
	return len(cache.markMutated(names)) > 0
}

// BeginRetry starts to expire the names in the directories of names, between a mutation that was answered
// with ESTALE and its repetition. A recall during that mutation then needs no lock of the directory.
func (cache *Cache) BeginRetry(names ...volume.Name) {
	for _, name := range names {
		for _, nodeID := range cache.listNodeIDs(name.Directory) {
			if cache.startExpiration(nodeID, maxEagerNameCount) != nil {
				cache.invalidateAttributes(nodeID)
			}
		}
	}
}

// markMutated returns the node IDs of the directories in which one of names has a timeout.
func (cache *Cache) markMutated(names []volume.Name) (nodeIDs []uint64) {
	for _, name := range names {
		cache.rejectGrants(cache.getStripe(name.Directory))
		for _, nodeID := range cache.listNodeIDs(name.Directory) {
			cache.updateNode(nodeID, func(directory *node) {
				directory.contendedUntil = getNow().addDuration(contentionDuration)
				if record := directory.names[name.Name]; !record.isSuperseded && record.expiry > getNow() {
					nodeIDs = append(nodeIDs, nodeID)
				}
			})
		}
	}
	return nodeIDs
}

// MoveName records that a rename may give the dentry of source, with any timeout, the name target.
func (cache *Cache) MoveName(source, target Name) {
	var moved nameRecord
	cache.updateNode(source.DirectoryNodeID, func(directory *node) { moved = directory.names[source.Name] })
	if moved.expiry > getNow() {
		cache.updateNode(target.DirectoryNodeID, func(directory *node) { cache.restoreName(directory, target.Name, moved.validity) })
	}
}

// revokeNames invalidates the names of a reply that was written late.
func (cache *Cache) revokeNames(names []Name) {
	if len(names) == 0 {
		return
	}
	nodeID, now, isLeased := names[0].DirectoryNodeID, getNow(), true
	cache.updateNode(nodeID, func(directory *node) {
		for _, name := range names {
			isLeased = isLeased && directory.names[name.Name].expiry > now.addDuration(expirationTimeout+ReplyMargin)
			cache.restoreName(directory, name.Name, validity{now, now.addDuration(lease.Duration)})
		}
	})
	if isLeased {
		cache.invalidateDirectory(nodeID)
	} else {
		cache.blockDirectory(nodeID)
	}
}
