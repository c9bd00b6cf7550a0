package cache

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Purpose is why blocks are requested. It decides what they may evict.
type Purpose int

// The purposes, weakest first.
const (
	// Guess is for blocks that may never be read.
	Guess Purpose = iota
	// ReadAhead is for blocks that a reader is expected to need soon.
	ReadAhead
	// Read is for blocks that a reader is waiting for.
	Read
	// Explicit is for blocks that a user has asked for, and for the space of replicas. It may evict anything.
	Explicit
	purposeCount
)

const (
	// unreadTimeout is how long blocks that were fetched ahead wait for their read before they are evictable.
	unreadTimeout = time.Minute
	// A guess evicts reused data only if that has been idle for reusedTimeout.
	reusedTimeout = time.Hour

	// Guesses and read-ahead evict used data only while their unread blocks are within these shares of the
	// cache. Without a share, a full cache would refuse them for ever.
	speculativePercent = 12
	aheadPercent       = 50
	// Reused data within reusedPercent of the cache outlasts any scan.
	reusedPercent = 75
	// So do records within recordPercent. The leaders serve them from memory, which hides their reuse.
	recordPercent = 10
)

// markUnread records that the blocks in mask were fetched or requested ahead of their read.
func markUnread(chunk *pb.CacheChunk, mask uint32, purpose Purpose) {
	chunk.UnreadBlocks |= mask
	switch {
	case chunk.Queue == queueReused || purpose == Explicit:
		chunk.Queue = queueReused
	case purpose == Guess && (chunk.Queue == queueGhost || chunk.Queue == queueSpeculative):
		chunk.Queue = queueSpeculative
	default:
		chunk.Queue = queueAhead
	}
}

// markUse records a request for the present blocks in mask. Only a second read of one block is reuse, so
// that the small reads of one scan are not.
func markUse(chunk *pb.CacheChunk, mask uint32, purpose Purpose) {
	if purpose != Read {
		markUnread(chunk, mask, purpose)
		return
	}
	switch chunk.UnreadBlocks &^= mask; {
	case chunk.Queue == queueReused || chunk.ReadBlocks&mask != 0:
		chunk.Queue = queueReused
	case chunk.UnreadBlocks != 0:
		chunk.Queue = queueAhead
	default:
		chunk.Queue = queueReadOnce
	}
	chunk.ReadBlocks |= mask
}

// admission is a request for space in a cache of limitBytes.
type admission struct {
	purpose    Purpose
	limitBytes int64
	// queueBytes includes the demoted replicas and the reservations.
	queueBytes [queueCount]int64
}

// rank orders the first entries of the queues as victims. Among equal ranks, the oldest is evicted.
type rank int

const (
	rankNever rank = iota
	rankLastResort
	rankEvictable
)

func (request *admission) exceedsShare(queue pb.CacheQueue, percent int64) bool {
	return request.queueBytes[queue] > request.limitBytes*percent/100
}

// rankVictim returns the rank of an entry of queue that was last used age ago. It never falls as age grows.
func (request *admission) rankVictim(queue pb.CacheQueue, age time.Duration) rank {
	purpose, isUnread := request.purpose, queue == queueSpeculative || queue == queueAhead
	switch {
	case isUnread && (age >= unreadTimeout || purpose == Explicit):
		return rankEvictable
	case queue == queueSpeculative && purpose == Read:
		if request.exceedsShare(queueSpeculative, speculativePercent) {
			return rankEvictable
		}
		return rankLastResort
	case isUnread:
		return rankNever
	case purpose == Guess && request.exceedsShare(queueSpeculative, speculativePercent),
		purpose == ReadAhead && request.exceedsShare(queueAhead, aheadPercent):
		return rankNever
	case queue == queueReadOnce,
		queue == queueRecord && request.exceedsShare(queueRecord, recordPercent),
		queue == queueReused && request.exceedsShare(queueReused, reusedPercent) && (purpose != Guess || age >= reusedTimeout):
		return rankEvictable
	case purpose == Explicit:
		return rankLastResort
	default:
		return rankNever
	}
}
