package kernelcache

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// dropTimeout bounds the wait of ListReferenced for the locks of directories.
	dropTimeout = 300 * time.Millisecond
	// forgetDelay is the time that the kernel gets to send FORGET for the inodes of dropped dentries.
	forgetDelay = 50 * time.Millisecond
)

// dentryTable records which inode the kernel was last given for each name. It forgets an inode with the kernel.
type dentryTable struct {
	mutex   sync.RWMutex
	nodeIDs map[Name]uint64
	names   map[uint64][]Name
	// outdatedNames has those of nodeIDs that are no link of their inode any more, and that no new call resolves.
	outdatedNames map[Name]struct{}
	// outdatedAt has, by node ID, the latest time at which a name of that inode was found to be gone.
	outdatedAt map[uint64]instant
}

// RecordDentry records that a reply resolves name to nodeID, a result of AddInode, or to nothing if that is 0.
func (cache *Cache) RecordDentry(name Name, nodeID uint64) {
	table := &cache.dentries
	if table.getNodeID(name) == nodeID && !table.isOutdated(name) {
		return
	}
	previous := table.replaceDentry(name, nodeID, fragment.IsDirectory(cache.GetFragmentID(nodeID)))
	if id := cache.GetFragmentID(previous); fragment.IsSealedRoot(cache.GetFragmentID(nodeID)) && fragment.IsDirectory(id) && !fragment.IsSealed(id) {
		cache.trackDetachedTrees(previous)
	}
}

// replaceDentry returns the node ID that name had. A call in progress can still hold the dentries that it removes.
func (table *dentryTable) replaceDentry(name Name, nodeID uint64, isDirectory bool) (previous uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if previous = table.nodeIDs[name]; previous != 0 && previous != nodeID {
		table.outdatedAt[previous] = getNow()
	}
	if isDirectory { // The kernel moves the only dentry of a directory, unless the reply is that of a revalidation.
		for _, former := range slices.Clone(table.names[nodeID]) {
			if former != name && !table.isOutdatedLocked(former) {
				table.outdatedAt[nodeID] = getNow()
			}
			table.setLocked(former, 0)
		}
	}
	table.setLocked(name, nodeID)
	return previous
}

// markOutdated records that name is no link of nodeID. With hasTimeout, it stays in the results of ListOtherNames.
func (table *dentryTable) markOutdated(name Name, nodeID uint64, hasTimeout bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.nodeIDs[name] != nodeID || nodeID == 0 {
		return // replaceDentry has recorded it.
	}
	if table.outdatedAt[nodeID] = getNow(); !hasTimeout {
		table.outdatedNames[name] = struct{}{}
	}
}

func (table *dentryTable) isOutdated(name Name) bool {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.isOutdatedLocked(name)
}

func (table *dentryTable) isOutdatedLocked(name Name) bool {
	_, isOutdated := table.outdatedNames[name]
	return isOutdated
}

func (table *dentryTable) getOutdatedTime(nodeID uint64) instant {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.outdatedAt[nodeID]
}

// GetDentryNodeID returns the node ID that the kernel was last given for name, or 0.
func (cache *Cache) GetDentryNodeID(name Name) uint64 { return cache.dentries.getNodeID(name) }

// ListDentries returns the names under which the kernel has nodeID, the latest one last.
func (cache *Cache) ListDentries(nodeID uint64) []Name { return cache.dentries.listNames(nodeID) }

// HasDentry reports whether the kernel was last given the fragment child for name.
func (cache *Cache) HasDentry(name Name, child uint64) bool {
	return cache.GetFragmentID(cache.dentries.getNodeID(name)) == child
}

// MoveDentry records a rename. With isExchange, the dentry of target gets the name source.
func (cache *Cache) MoveDentry(source, target Name, isExchange bool) {
	table := &cache.dentries
	table.mutex.Lock()
	defer table.mutex.Unlock()
	moved, replaced := table.nodeIDs[source], table.nodeIDs[target]
	if !isExchange {
		replaced = 0
	}
	table.setLocked(source, replaced)
	table.setLocked(target, moved)
}

func (table *dentryTable) getNodeID(name Name) uint64 {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.nodeIDs[name]
}

func (table *dentryTable) listNames(nodeID uint64) []Name {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return slices.Clone(table.names[nodeID])
}

// setLocked deletes name if nodeID is 0.
func (table *dentryTable) setLocked(name Name, nodeID uint64) {
	if previous, isKnown := table.nodeIDs[name]; isKnown {
		table.names[previous] = slices.DeleteFunc(table.names[previous], func(other Name) bool { return other == name })
		delete(table.nodeIDs, name)
		delete(table.outdatedNames, name)
	}
	if nodeID == 0 {
		return
	}
	if table.nodeIDs == nil {
		table.nodeIDs, table.names = map[Name]uint64{}, map[uint64][]Name{}
		table.outdatedNames, table.outdatedAt = map[Name]struct{}{}, map[uint64]instant{}
	}
	if names := table.names[nodeID]; len(names) >= fragment.MaxLinkCount {
		table.setLocked(names[0], 0)
	}
	table.nodeIDs[name], table.names[nodeID] = nodeID, append(table.names[nodeID], name)
}

func (table *dentryTable) deleteNode(nodeID uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, name := range table.names[nodeID] {
		delete(table.nodeIDs, name)
		delete(table.outdatedNames, name)
	}
	delete(table.names, nodeID)
	delete(table.outdatedAt, nodeID)
}

// ListReferenced returns those of orphans, which have no name any more, that a process still refers to.
// It drops their outdated dentries first, because the kernel keeps an inode for an unused dentry too.
func (cache *Cache) ListReferenced(orphans []uint64) []uint64 {
	ctx, cancel := context.WithTimeout(context.Background(), dropTimeout)
	defer cancel()
	known := slices.DeleteFunc(slices.Clone(orphans), cache.isForgotten)
	for _, id := range known {
		for _, nodeID := range cache.listNodeIDs(id) {
			cache.dropDentries(ctx, nodeID)
		}
	}
	if len(known) > 0 {
		time.Sleep(forgetDelay)
	}
	referenced := slices.DeleteFunc(known, cache.isForgotten)
	directories := slices.DeleteFunc(slices.Clone(referenced), func(id uint64) bool { return !fragment.IsDirectory(id) })
	var roots []uint64
	for _, id := range slices.DeleteFunc(slices.Clone(directories), fragment.IsSealed) {
		roots = append(roots, cache.listNodeIDs(id)...)
	}
	cache.trackDetachedTrees(roots...)
	for _, id := range directories {
		cache.dropTreeNames(ctx, id)
	}
	return referenced
}

// DropDirectoryDentry drops the outdated dentry of the directory nodeID, which then lasts only while a process refers to it.
// It reports false if the parent's lock prevents that.
func (cache *Cache) DropDirectoryDentry(nodeID uint64) bool {
	ctx, cancel := context.WithTimeout(context.Background(), dropTimeout)
	defer cancel()
	go func() { // The holder of that lock may wait for the caller's request.
		defer cancel()
		cache.dropDentries(ctx, nodeID)
	}()
	<-ctx.Done()
	return len(cache.dentries.listNames(nodeID)) == 0
}

func (cache *Cache) dropDentries(ctx context.Context, nodeID uint64) {
	for _, name := range cache.dentries.listNames(nodeID) {
		cache.dropDentry(ctx, name, nodeID)
	}
}

// dropDentry reports whether name resolved to nodeID, which is 0 for a missing name, and was dropped.
func (cache *Cache) dropDentry(ctx context.Context, name Name, nodeID uint64) bool {
	table := &cache.dentries
	isUnlocked := !cache.HasLocker(name.DirectoryNodeID) || cache.waitForUnlock(ctx, name.DirectoryNodeID, func() {})
	if !isUnlocked || table.getNodeID(name) != nodeID || !cache.checkNotification(cache.kernel.InvalidateName(name.DirectoryNodeID, name.Name, false)) {
		return false
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.nodeIDs[name] == nodeID {
		table.setLocked(name, 0)
	}
	return true
}

func (cache *Cache) isForgotten(id uint64) bool {
	stripe := cache.getStripe(id)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	return stripe.nodes[id] == nil && len(stripe.aliases[id]) == 0
}

// GetKernelPath returns the path from the root that the kernel was last given for the directory nodeID. It may be outdated.
func (cache *Cache) GetKernelPath(nodeID uint64) (path string, isKnown bool) {
	table := &cache.dentries
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	for path = "."; nodeID != cache.rootNodeID; {
		names := table.names[nodeID]
		if len(names) == 0 || len(path) > unix.PathMax { // Outdated dentries can form a cycle.
			return "", false
		}
		name := names[len(names)-1]
		path, nodeID = name.Name+"/"+path, name.DirectoryNodeID
	}
	return path, true
}

// FindKernelInode returns the fragment that the kernel was last given for path, which starts at the root, or 0.
func (cache *Cache) FindKernelInode(path string) uint64 {
	nodeID := cache.rootNodeID
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		nodeID = cache.dentries.getNodeID(Name{DirectoryNodeID: nodeID, Name: name})
	}
	if nodeID == cache.rootNodeID {
		return cache.GetRoot()
	}
	return cache.GetFragmentID(nodeID)
}
