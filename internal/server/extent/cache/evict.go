package cache

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Garbage is reclaimed at 1/garbageDivisor of the limit or at maxGarbageBytes, so that adjacent holes are punched together.
const (
	garbageDivisor  = 32
	maxGarbageBytes = 32 << 20
)

// ErrRefused means that the cache is full of data that a request may not evict.
var ErrRefused = errors.New("the site cache has no space")

// victim is the first entry of a queue.
type victim struct {
	queue pb.CacheQueue
	// isDemoted selects the queue of demoted replicas that ranks like queue. key is then nil.
	isDemoted bool
	key       chunkKey
	age       time.Duration
	rank      rank
}

var evictionQueues = []victim{
	{queue: queueSpeculative}, {queue: queueAhead}, {queue: queueReadOnce}, {queue: queueReused}, {queue: queueRecord},
	{queue: queueReadOnce, isDemoted: true}, {queue: queueReused, isDemoted: true},
}

func (cache *Cache) getStoredBytes(head victim) int64 {
	if head.isDemoted {
		return cache.config.Demoted.GetDemotedBytes(head.queue == queueReused)
	}
	return cache.state.Load().QueueBytes[head.queue]
}

// GetByteCount returns the disk space of the cached blocks and the demoted replicas.
func (cache *Cache) GetByteCount() (byteCount int64) {
	for _, head := range evictionQueues {
		byteCount += cache.getStoredBytes(head)
	}
	return byteCount
}

// Reserve evicts until byteCount more bytes fit within limitBytes, or returns ErrRefused. The caller
// must call release after it has written them.
func (cache *Cache) Reserve(byteCount int64, purpose Purpose, limitBytes int64) (release func(), err error) {
	if byteCount > limitBytes {
		return nil, ErrRefused
	}
	err = cache.evictUntil(purpose, byteCount, limitBytes, func() bool {
		totalBytes := cache.GetByteCount() + byteCount
		for _, reservedBytes := range cache.reservedBytes {
			totalBytes += reservedBytes
		}
		if totalBytes <= limitBytes {
			cache.reservedBytes[purpose] += byteCount
		}
		return totalBytes <= limitBytes
	})
	if err != nil {
		return nil, err
	}
	return func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.reservedBytes[purpose] -= byteCount
	}, nil
}

// Trim evicts until GetByteCount is at most limitBytes, which is not negative.
func (cache *Cache) Trim(limitBytes int64) error {
	return cache.evictUntil(Explicit, 0, limitBytes, func() bool { return cache.GetByteCount() <= limitBytes })
}

// evictUntil calls isDone with the mutex, which it releases after each victim.
func (cache *Cache) evictUntil(purpose Purpose, byteCount, limitBytes int64, isDone func() bool) error {
	for {
		cache.mutex.Lock()
		if isDone() {
			cache.mutex.Unlock()
			return nil
		}
		err := cache.evictOneLocked(cache.newAdmissionLocked(purpose, byteCount, limitBytes))
		isReclaimDue := cache.garbageBytes > min(limitBytes/garbageDivisor, maxGarbageBytes)
		cache.mutex.Unlock()
		if err == nil && isReclaimDue && cache.reclaimMutex.TryLock() {
			err = cache.reclaimLocked()
			cache.reclaimMutex.Unlock()
		}
		if err != nil {
			return err
		}
	}
}

func (cache *Cache) newAdmissionLocked(purpose Purpose, byteCount, limitBytes int64) *admission {
	request := &admission{purpose: purpose, limitBytes: limitBytes}
	for _, head := range evictionQueues {
		request.queueBytes[head.queue] += cache.getStoredBytes(head)
	}
	reservedBytes := cache.reservedBytes
	reservedBytes[purpose] += byteCount
	request.queueBytes[queueSpeculative] += reservedBytes[Guess]
	request.queueBytes[queueAhead] += reservedBytes[ReadAhead]
	return request
}

func (cache *Cache) evictOneLocked(request *admission) error {
	var best victim
	nowNs := cache.getTimeNs() // With one reading per queue, a delay of this goroutine would make the later queues look older.
	for _, head := range evictionQueues {
		if cache.getStoredBytes(head) == 0 || request.rankVictim(head.queue, math.MaxInt64) < max(best.rank, rankLastResort) {
			continue
		}
		isFound, err := cache.loadVictimLocked(&head, nowNs)
		if err != nil {
			return err
		}
		if head.rank = request.rankVictim(head.queue, head.age); isFound && (head.rank > best.rank || head.rank == best.rank && head.age > best.age) {
			best = head
		}
	}
	switch {
	case best.rank == rankNever:
		return ErrRefused
	case best.isDemoted:
		return cache.config.Demoted.EvictOldestDemoted(best.queue == queueReused)
	}
	err := cache.evictChunkLocked(best.key)
	for err == nil && cache.state.Load().QueueBytes[queueGhost] > request.limitBytes && best.key != nil {
		if best.key, _, err = cache.findOldestLocked(queueGhost); best.key != nil {
			err = cache.evictChunkLocked(best.key)
		}
	}
	return err
}

// loadVictimLocked sets the key and the age of head.
func (cache *Cache) loadVictimLocked(head *victim, nowNs uint64) (isFound bool, err error) {
	if head.isDemoted {
		head.age, isFound, err = cache.config.Demoted.GetOldestDemoted(head.queue == queueReused)
		return isFound, err
	}
	var timeNs uint64
	head.key, timeNs, err = cache.findOldestLocked(head.queue)
	head.age = time.Duration(nowNs - timeNs)
	return head.key != nil, err
}

// evictChunkLocked leaves a ghost of a chunk that has been read, so that the next read counts as reuse.
// Otherwise a working set that is larger than the space beside the reused data could never replace that.
func (cache *Cache) evictChunkLocked(key chunkKey) error {
	return cache.updateIndexLocked(func(update *indexUpdate) {
		chunk := update.getChunk(key)
		if chunk == nil {
			update.RecordError(fmt.Errorf("an eviction queue has chunk %x, but the index has not", []byte(key)))
			return
		}
		if update.removeChunk(key, chunk); chunk.Queue != queueGhost && chunk.ReadBlocks != 0 {
			update.enqueueChunk(key, &pb.CacheChunk{Queue: queueGhost, Length: chunk.Length, ReadBlocks: chunk.ReadBlocks})
		}
	})
}
