package kernelcache

import (
	"errors"
	"maps"
	"syscall"
)

// The kernel revalidates a dentry without the lock of its directory, so the reply can undo an
// expiration. It reports nothing when it has processed the reply. That is certain once the calling thread
// has sent another synchronous request or has exited, and is assumed after ReplyMargin.

// threadSlotCount is the size of Cache.lastCallers. A collision only makes an expiration wait longer.
const threadSlotCount = 4096

// Caller identifies a synchronous request. Thread is 0 if it is unknown.
type Caller struct{ Thread, Request uint32 }

type revalidation struct {
	request    uint32
	settleTime instant
}

// RecordCaller must be called for each LOOKUP, and may be for any other request that its thread waits for.
func (cache *Cache) RecordCaller(caller Caller) {
	cache.lastCallers[caller.Thread%threadSlotCount].Store(uint64(caller.Thread)<<32 | uint64(caller.Request))
}

func (cache *Cache) addRevalidation(directory *node, caller Caller, grantedAt instant) {
	if directory.revalidations == nil {
		directory.revalidations = map[uint32]revalidation{}
	}
	if len(directory.revalidations) >= minPruneCount {
		maps.DeleteFunc(directory.revalidations, cache.isProcessed)
	}
	settleTime := max(grantedAt.addDuration(ReplyMargin), directory.revalidations[caller.Thread].settleTime)
	directory.revalidations[caller.Thread] = revalidation{caller.Request, settleTime}
}

func (cache *Cache) isProcessed(thread uint32, reply revalidation) bool {
	return reply.settleTime <= getNow() || cache.hasLaterRequest(Caller{thread, reply.request})
}

// hasLaterRequest reports whether the thread of caller is known to have sent another synchronous request.
func (cache *Cache) hasLaterRequest(caller Caller) bool {
	last := cache.lastCallers[caller.Thread%threadSlotCount].Load()
	return caller.Thread != 0 && uint32(last>>32) == caller.Thread && uint32(last) != caller.Request
}

// isAnyUnprocessed reports whether the kernel may still apply one of replies. It deletes the others.
func (cache *Cache) isAnyUnprocessed(replies map[uint32]revalidation) bool {
	maps.DeleteFunc(replies, func(thread uint32, reply revalidation) bool {
		return cache.isProcessed(thread, reply) || thread != 0 && errors.Is(syscall.Kill(int(thread), 0), syscall.ESRCH)
	})
	return len(replies) > 0
}
