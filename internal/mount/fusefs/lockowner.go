package fusefs

import "sync/atomic"

// The kernel names the caller's fcntl(2) lock owner in a write, but only its thread in an fsync, a fallocate, a copy or a page read. All
// descriptors of a thread have one such owner, so an earlier write of that thread tells exactly which locks cover the call.

// writerIdentity is the thread of a write, and its lock owner.
type writerIdentity struct {
	thread uint32
	owner  uint64
}

// lastWriter has the identity of the latest write through a handle.
type lastWriter struct {
	identity atomic.Pointer[writerIdentity]
}

func (writer *lastWriter) recordWrite(current writerIdentity) {
	if previous := writer.identity.Load(); previous == nil || *previous != current {
		writer.identity.Store(new(current))
	}
}

// checkWriterLocks precedes a write of thread, whose lock owner is owner.
func (file *openFile) checkWriterLocks(thread uint32, owner uint64) error {
	file.lastWriter.recordWrite(writerIdentity{thread, owner})
	return file.handle.CheckLockOwner(owner)
}

// recordLockThread precedes a request that names only thread, and that then fails if a lock that covers it is lost.
func (file *openFile) recordLockThread(thread uint32) {
	if last := file.lastWriter.identity.Load(); last != nil && last.thread == thread && thread != 0 {
		_ = file.handle.CheckLockOwner(last.owner) // The handle keeps the failure.
		return
	}
	file.handle.RecordLockThread(thread)
}
