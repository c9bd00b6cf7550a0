package kernelcache

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// Programs probe the same missing names at each start, so a missing name is kept: it gets no end of its timeout. Its directory's
// attributes guard it instead. Each path walk checks those before it reads a dentry, and their timeout ends with the lease.
//
// The invariant is that the kernel gets a directory's attributes only if its kept names are missing at the version of those
// attributes. It needs no recall, so it holds after a pause, a cut, and a lease that was lost in any other way. A reply with another
// version first turns the kept names into ordinary records, and blocks the directory until those are expired (admission.go).
// journal/kept-missing-names.md has the alternatives.

// maxKeptNameCount limits the kept names of one directory, and so the notifications that a change of it costs.
const maxKeptNameCount = 1 << 14

// DirectoryVersion differs after each change of a directory's entries or mode. The zero value is unknown, and matches no version.
type DirectoryVersion struct {
	dataVersion uint64
	// mode is included because, under root squash, it decides whether names may be cached at all.
	mode uint32
}

// GetDirectoryVersion returns the version of the directory with attributes.
func GetDirectoryVersion(attributes *volume.Attributes) DirectoryVersion {
	if attributes.IsPathOnly || attributes.IsPinned {
		return DirectoryVersion{}
	}
	return DirectoryVersion{attributes.DataVersion, attributes.Mode}
}

// keptNames is the missing names of one directory that the kernel may have with UnlimitedTimeout.
type keptNames struct {
	names map[string]struct{}
	// version was read before each of names was found missing. Versions only increase, so they are missing while it is current.
	version DirectoryVersion
}

func (kept *keptNames) hasName(name string) bool {
	_, isKept := kept.names[name]
	return isKept
}

// isOutdated reports whether a name may exist in the directory with attributes.
func (kept *keptNames) isOutdated(attributes *volume.Attributes) bool {
	return len(kept.names) > 0 && kept.version != GetDirectoryVersion(attributes)
}

// addName reports whether name is now kept.
func (kept *keptNames) addName(name string, version DirectoryVersion) bool {
	if len(kept.names) == 0 {
		kept.version = version
	}
	if version == (DirectoryVersion{}) || version != kept.version || len(kept.names) >= maxKeptNameCount {
		return false
	}
	if kept.names == nil {
		kept.names = map[string]struct{}{}
	}
	kept.names[name] = struct{}{}
	return true
}

// AddMissingName is AddLookup for a name that does not exist. version is that of its directory at some time before the lookup.
func (grant *Grant) AddMissingName(name Name, version DirectoryVersion, leaseExpiry clock.Instant) time.Duration {
	return grant.addResolvedName(name, 0, version, leaseExpiry, Caller{})
}

// mayKeepNames excludes the directories in which an expiration may need the end of the timeouts. The mount's own calls, for which
// recalls wait, walk through the root. Without EXPIRE_ONLY, an expiration waits for each record that may have a child.
func (cache *Cache) mayKeepNames(nodeID uint64, directory *node) bool {
	return nodeID != cache.rootNodeID && !directory.hasStalled && cache.kernel.CanExpireNames()
}

// recordKeptNames moves the kept names to directory.names, where they last until they are notified.
func (directory *node) recordKeptNames() {
	if directory.names == nil && len(directory.kept.names) > 0 {
		directory.names = make(map[string]nameRecord, len(directory.kept.names))
	}
	expiry := getNow().addDuration(UnlimitedTimeout)
	for name := range directory.kept.names {
		record := directory.names[name]
		// The kernel may have processed the reply with a child before the one that has made the name missing.
		record.expiry, record.isUnknown = expiry, record.isUnknown || record.child != 0
		directory.names[name] = record
	}
	directory.kept = keptNames{}
}

// needsExpiration reports whether a recall must expire names. Kept ones can wait for the next reply with the directory's
// attributes, unless the kernel may use an earlier timeout of those again (GetChangeDelay).
func (directory *node) needsExpiration() bool {
	if len(directory.kept.names) == 0 {
		return len(directory.names) > 0
	}
	directory.pruneNames()
	return len(directory.names) > 0 || directory.sent.expiry > getNow()
}

// blockOutdatedNames blocks each node of the directory with attributes whose kept names belong to another version.
func (cache *Cache) blockOutdatedNames(attributes *volume.Attributes) {
	for _, nodeID := range cache.listOutdatedNodeIDs(attributes) {
		cache.blockDirectory(nodeID)
	}
}

func (cache *Cache) listOutdatedNodeIDs(attributes *volume.Attributes) (nodeIDs []uint64) {
	stripe := cache.getStripe(attributes.ID)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	addIfOutdated := func(nodeID uint64) {
		if directory := stripe.nodes[nodeID]; directory != nil && directory.kept.isOutdated(attributes) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	addIfOutdated(attributes.ID)
	for _, alias := range stripe.aliases[attributes.ID] {
		addIfOutdated(alias)
	}
	return nodeIDs
}
