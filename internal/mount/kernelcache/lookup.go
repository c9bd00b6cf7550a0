package kernelcache

import (
	"time"
)

// rename(2) resolves its source and then its target. If another mount renames the same file in between, both resolve to
// one inode. The kernel takes them for hard links, and returns 0 without a request. So a LOOKUP must not give a thread the
// inode that it may still hold under a name that is gone. journal/bug-404-rename-with-two-winners.md has the alternatives.

const (
	// maxLookupStateCount limits the elements of Cache.lookupStates and Cache.anonymousLookups.
	maxLookupStateCount = 16 << 10
	// RetryDuration is longer than a system call that the kernel repeats after ESTALE.
	RetryDuration = 30 * time.Second
)

// lookupState describes the latest lookups of one thread.
type lookupState struct {
	// resolved is the latest name that was found, and child its fragment.
	resolved   Name
	child      uint64
	resolvedAt instant
	// rejected got ESTALE, which the kernel was expected to take only as a reason to drop its dentry.
	rejected Name
	retry    retriedCall
}

// retriedCall is a system call that the kernel repeats after ESTALE. It then looks up each name again, source before
// target, and passes a second ESTALE on to the application. source is zero if the call has one name.
type retriedCall struct {
	source, target Name
	staleAt        instant
	// mayBeReversed states that the call is a rename whose source may be target instead.
	mayBeReversed bool
}

// anonymousLookups describes the latest lookups that found one fragment, among those of thread 0, which stands for all
// threads in another PID namespace. They have no lookupState, so a name counts as held for ReplyMargin.
type anonymousLookups struct {
	resolved  Name
	heldUntil instant
}

// Lookup is one LOOKUP request in progress.
type Lookup struct {
	cache  *Cache
	name   Name
	thread uint32
	state  lookupState
	// sentAfter is the earliest time at which the kernel may have sent the request.
	sentAfter instant
}

// BeginLookup must be called when thread's LOOKUP of name arrives.
func (cache *Cache) BeginLookup(name Name, thread uint32) Lookup {
	state, _ := cache.lookupStates.Peek(thread)
	if getNow() > state.retry.staleAt.addDuration(RetryDuration) {
		state.retry = retriedCall{}
	}
	return Lookup{cache: cache, name: name, thread: thread, state: state, sentAfter: cache.getEarliestSendTime()}
}

// ListHeldNames returns the other names under which the thread's system call may have resolved child.
func (lookup *Lookup) ListHeldNames(child uint64) (held []Name) {
	cache, state := lookup.cache, &lookup.state
	if lookup.thread == 0 && !lookup.mayRejectAnonymous() {
		return nil
	}
	if state.child == child && state.resolved != lookup.name {
		cache.updateNode(state.resolved.DirectoryNodeID, func(directory *node) {
			// A rename holds the directory's lock, so a mutation of this mount proves that the thread's call has ended.
			if directory.lockedAt < state.resolvedAt {
				held = append(held, state.resolved)
			}
		})
	}
	var anonymous anonymousLookups
	if lookup.thread == 0 {
		anonymous, _ = cache.anonymousLookups.Peek(child)
	}
	// A rename of this mount has ended the calls that held the name, and has moved its dentry.
	if anonymous.heldUntil > lookup.sentAfter && anonymous.resolved != lookup.name && cache.GetFragmentID(cache.dentries.getNodeID(anonymous.resolved)) == child {
		held = append(held, anonymous.resolved)
	}
	if lookup.IsRetry() { // A retry uses no timeout.
		return held
	}
	for _, nodeID := range cache.listNodeIDs(child) {
		for _, name := range cache.dentries.listNames(nodeID) {
			if name == lookup.name {
				continue
			}
			cache.updateNode(name.DirectoryNodeID, func(directory *node) {
				if max(directory.names[name.Name].expiry, directory.lapsedExpiry) > lookup.sentAfter {
					held = append(held, name)
				}
			})
		}
	}
	return held
}

// mayRejectAnonymous reports whether ESTALE cannot reach an application of thread 0, whose repetitions are unknown.
// A name gets it only once, and only if the kernel has no dentry for it.
func (lookup *Lookup) mayRejectAnonymous() bool {
	rejectedAt, isRejected := lookup.cache.anonymousRejections.Peek(lookup.name)
	return (!isRejected || getNow() > rejectedAt.addDuration(RetryDuration)) && lookup.cache.dentries.getNodeID(lookup.name) == 0
}

// IsRetry reports whether the kernel would pass ESTALE on to the application.
func (lookup *Lookup) IsRetry() bool {
	return lookup.name == lookup.state.retry.target || lookup.name == lookup.state.retry.source
}

// IsTargetOf reports whether the lookup is that of the target in a repeated rename of source.
func (lookup *Lookup) IsTargetOf(source Name) bool {
	return lookup.name == lookup.state.retry.target && source == lookup.state.retry.source
}

// Reject records that the reply is ESTALE, because the thread may hold source. isRename states that it is known to be in a rename.
func (lookup *Lookup) Reject(source Name, isRename bool) {
	// The kernel takes an error for an existing dentry only as a reason to drop it, and sends the LOOKUP again.
	switch {
	case lookup.thread == 0:
		lookup.cache.anonymousRejections.Add(lookup.name, getNow())
	case lookup.cache.dentries.getNodeID(lookup.name) != 0 && lookup.state.rejected != lookup.name:
		lookup.cache.RecordDentry(lookup.name, 0)
		lookup.state.rejected = lookup.name
		lookup.cache.lookupStates.Add(lookup.thread, lookup.state)
	default:
		lookup.cache.lookupStates.Add(lookup.thread, lookupState{retry: retriedCall{source, lookup.name, getNow(), isRename}})
	}
}

// Finish records that the reply resolves the name to child, which may be 0. It precedes RecordDentry.
func (lookup *Lookup) Finish(child uint64) {
	cache, state := lookup.cache, lookup.state
	known := cache.GetFragmentID(cache.dentries.getNodeID(lookup.name))
	if child == 0 {
		cache.RecordDentry(lookup.name, 0)
	}
	if known != 0 && known != child {
		return // The kernel drops its dentry, and sends the LOOKUP again.
	}
	if lookup.thread == 0 {
		anonymous, _ := cache.anonymousLookups.Peek(child)
		anonymous.resolved, anonymous.heldUntil = lookup.name, getNow().addDuration(ReplyMargin)
		cache.anonymousLookups.Add(child, anonymous)
		return
	}
	switch retry := state.retry; {
	case lookup.name == retry.target && retry.mayBeReversed && state.resolved != retry.source && child != 0:
		state.retry = retriedCall{source: retry.target, target: retry.source, staleAt: retry.staleAt}
	case lookup.name == retry.target, lookup.name == retry.source && child == 0:
		state.retry = retriedCall{}
	}
	state.resolved, state.child, state.resolvedAt, state.rejected = lookup.name, child, getNow(), Name{}
	cache.lookupStates.Add(lookup.thread, state)
}

// RecordRetry records that the kernel repeats thread's system call on source, which may be zero, and target.
func (cache *Cache) RecordRetry(thread uint32, source, target Name) {
	if thread != 0 {
		cache.lookupStates.Add(thread, lookupState{retry: retriedCall{source: source, target: target, staleAt: getNow()}})
	}
}

// EndLookups records that thread has sent the mutation of its system call. It returns the fragment that the kernel has for name, or 0.
func (cache *Cache) EndLookups(thread uint32, name Name) (child uint64) {
	state, _ := cache.lookupStates.Peek(thread)
	if cache.lookupStates.Remove(thread); state.resolved == name {
		return state.child
	}
	return cache.GetFragmentID(cache.dentries.getNodeID(name))
}

// recordTick is called every suspendCheckInterval.
func (cache *Cache) recordTick() {
	var pausedAt instant
	if last := instant(cache.lastTick.Load()); isTickOverdue(last) {
		pausedAt = last
	}
	cache.pausedAt.Store(int64(pausedAt))
	cache.lastTick.Store(int64(getNow()))
}

func isTickOverdue(last instant) bool {
	return last != 0 && getNow() > last.addDuration(suspendCheckInterval+ReplyMargin/2)
}

// getEarliestSendTime returns when the kernel may have sent a request that arrives now. It may have waited out a pause of this process.
func (cache *Cache) getEarliestSendTime() instant {
	if last := instant(cache.lastTick.Load()); isTickOverdue(last) {
		return last
	}
	if pausedAt := instant(cache.pausedAt.Load()); pausedAt != 0 {
		return pausedAt
	}
	return getNow()
}
