package kernelcache

// rename(2) takes the exclusive locks of both directories, and resolves its source and then its target. If another mount
// renames the same file in between, both resolve to one inode. The kernel takes them for hard links, and returns 0 without
// a request. So a LOOKUP must not give a rename an inode that it may hold under a name that is gone. Only a request that
// was sent under the directory's lock proves that no such rename is in progress.
// journal/bugs/404-rename-with-two-winners.md has the alternatives.

// maxLookupStateCount limits the elements of Cache.lookupStates.
const maxLookupStateCount = 16 << 10

// lookupState is the latest name that one thread has looked up, and the fragment that the kernel got for it.
type lookupState struct {
	resolved Name
	child    uint64
	// isRemoved states that the name was missing, and that the kernel had an inode for it until then.
	isRemoved bool
	// placeholder, unless it is 0, is the node ID that the kernel got instead of the fragment replaced.
	placeholder, replaced uint64
}

// Lookup is one LOOKUP request in progress.
type Lookup struct {
	cache     *Cache
	name      Name
	thread    uint32
	startedAt instant
	// finishedAt is the time of Finish.
	finishedAt instant
}

// BeginLookup must be called when thread's LOOKUP of name arrives.
func (cache *Cache) BeginLookup(name Name, thread uint32) Lookup {
	return Lookup{cache: cache, name: name, thread: thread, startedAt: getNow()}
}

// findNodeID returns the node ID that the reply would give child, or 0 for a new alias.
func (lookup *Lookup) findNodeID(child uint64) uint64 {
	stripe := lookup.cache.getStripe(child)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	return stripe.findNodeID(child, lookup.name.DirectoryNodeID)
}

// ListOtherNames returns the other names under which the kernel has child, unless they are known to be outdated.
func (lookup *Lookup) ListOtherNames(child uint64) (others []Name) {
	for _, name := range lookup.cache.dentries.listNames(lookup.findNodeID(child)) {
		if name != lookup.name && !lookup.cache.dentries.isOutdated(name) {
			others = append(others, name)
		}
	}
	return others
}

// RecordOutdatedName records that former, a result of ListOtherNames, is no link of child beside the name of the lookup.
func (lookup *Lookup) RecordOutdatedName(child uint64, former Name) {
	var hasTimeout bool // A call that starts later can then resolve it too.
	lookup.cache.updateNode(former.DirectoryNodeID, func(directory *node) {
		record := directory.names[former.Name]
		hasTimeout = record.expiry > getNow() && !record.isReplaced
	})
	lookup.cache.dentries.markOutdated(former, lookup.findNodeID(child), hasTimeout)
}

// MayHoldOutdatedName reports whether the request may be that of a rename which has resolved its source to child.
func (lookup *Lookup) MayHoldOutdatedName(child uint64) bool {
	outdatedAt := lookup.cache.dentries.getOutdatedTime(lookup.findNodeID(child))
	if outdatedAt == 0 {
		return false
	}
	var lockedAt instant
	lookup.cache.updateNode(lookup.name.DirectoryNodeID, func(directory *node) { lockedAt = directory.lockedAt })
	return lockedAt < min(outdatedAt, lookup.startedAt)
}

// Finish records that the reply resolves the name to child, or to no fragment if that is 0. It precedes RecordDentry.
func (lookup *Lookup) Finish(child uint64) {
	isRemoved := child == 0 && lookup.cache.dentries.getNodeID(lookup.name) != 0
	if child == 0 {
		lookup.cache.RecordDentry(lookup.name, 0)
	}
	if lookup.finishedAt = getNow(); lookup.thread != 0 { // Thread 0 stands for all that are in another PID namespace.
		lookup.cache.lookupStates.Add(lookup.thread, lookupState{resolved: lookup.name, child: child, isRemoved: isRemoved})
	}
}

// FollowsRemoval reports whether the thread's previous LOOKUP had the same name, and told the kernel of its removal. It precedes Finish.
func (lookup *Lookup) FollowsRemoval() bool {
	state, _ := lookup.cache.lookupStates.Peek(lookup.thread)
	return state.isRemoved && state.resolved == lookup.name
}

// RecordPlaceholder follows Finish if the reply has the node ID placeholder instead of child.
func (lookup *Lookup) RecordPlaceholder(child, placeholder uint64) {
	if lookup.thread != 0 {
		lookup.cache.lookupStates.Add(lookup.thread, lookupState{resolved: lookup.name, placeholder: placeholder, replaced: child})
	}
}

// FindPlaceholder returns the placeholder of the thread's previous LOOKUP if that had the same name and child, and otherwise 0.
func (lookup *Lookup) FindPlaceholder(child uint64) uint64 {
	if state, _ := lookup.cache.lookupStates.Peek(lookup.thread); state.resolved == lookup.name && state.replaced == child {
		return state.placeholder
	}
	return 0
}

// RecordLocked records that the kernel has held the directory's lock for this lookup, whose reply had no fragment.
func (lookup *Lookup) RecordLocked() {
	lookup.cache.recordLockAt(lookup.name.DirectoryNodeID, lookup.finishedAt)
}

// RecordLock records that the kernel holds the lock of the directory nodeID for a request in progress which is no
// LOOKUP of a rename. Each rename into that directory has therefore ended its lookups, or has not begun them.
func (cache *Cache) RecordLock(nodeID uint64) { cache.recordLockAt(nodeID, getNow()) }

func (cache *Cache) recordLockAt(nodeID uint64, lockedAt instant) {
	cache.updateNode(nodeID, func(directory *node) { directory.lockedAt = max(directory.lockedAt, lockedAt) })
}

// EndLookups records that thread has sent the mutation of its system call. It returns the fragment that the kernel has for name, or 0.
func (cache *Cache) EndLookups(thread uint32, name Name) (child uint64) {
	state, _ := cache.lookupStates.Peek(thread)
	if cache.lookupStates.Remove(thread); state.resolved == name {
		return state.child
	}
	return cache.GetFragmentID(cache.dentries.getNodeID(name))
}
