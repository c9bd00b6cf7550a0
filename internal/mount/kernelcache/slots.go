package kernelcache

// Each call of the mount on itself occupies a thread, and the Go runtime ends the process at 10,000. Such a call can wait for a request
// that needs another one, so a common limit would deadlock. Instead, only work that no request and no revocation waits for needs a slot.
// The other calls last only as long as a call of an application, or a step of a revocation (journal/own-call-threads.md).

// slotCount is the capacity of each of optionalSlots. The work in one slot has at most four threads.
const slotCount = 128

// optionalSlots has semaphores, which a send acquires. They are separate, so that queued restorations do not exclude holds.
type optionalSlots struct{ holds, restorations chan struct{} }

func newOptionalSlots() optionalSlots {
	return optionalSlots{holds: make(chan struct{}, slotCount), restorations: make(chan struct{}, slotCount)}
}

// tryAcquireHold does not wait, because its caller is a recall. Unless it returns false, releaseHold must follow.
func (slots optionalSlots) tryAcquireHold() bool {
	select {
	case slots.holds <- struct{}{}:
		return true
	default:
		return false
	}
}

// releaseHold frees the slot of a hold once lockWait is closed, which ends the call that takes the inode's lock.
func (slots optionalSlots) releaseHold(lockWait <-chan struct{}) {
	<-lockWait
	<-slots.holds
}

// restoreSizeInSlot is restoreSize for a caller that nothing waits for.
func (cache *Cache) restoreSizeInSlot(file uint64) {
	cache.slots.restorations <- struct{}{}
	defer func() { <-cache.slots.restorations }()
	cache.restoreSize(file)
}
