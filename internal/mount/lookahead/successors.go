package lookahead

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// The attributes of an inode last 500 ms, so a thread that visits thousands of them waits for one request each, at each start. It
// visits them in the same order as before. Workers therefore stat the successors of its latest inode, in a window that grows as
// that of a read-ahead does. See journal/attribute-lookahead.md.

const (
	// maxOrderLength bounds useOrder, which then starts anew.
	maxOrderLength = 1 << 16
	// A request continues a run if it skips at most maxSkippedCount inodes. minStepCount such requests start a window,
	// and as many others in a row end the run.
	maxSkippedCount = 16
	minStepCount    = 4
	// A thread must reach the end of the longest window before the attributes there expire.
	minWindowLength = 16
	maxWindowLength = 256
)

// useOrder has inodes in the order of their first use. The zero value is empty.
type useOrder struct {
	mutex sync.Mutex
	// ids only grows, so a slice of it can be read without mutex.
	ids     []uint64
	indexes map[uint64]int
	runs    [historyCount]run
}

// run is the progress of one thread through useOrder.ids.
type run struct {
	thread uint32
	// index is that of its latest step. The workers have been given the inodes below windowEnd.
	index, windowEnd, windowLength int
	// stepCount counts its steps, and strayCount the other requests since the latest one.
	stepCount, strayCount int
}

// addID returns the index of id, and whether it had one before. It requires mutex.
func (order *useOrder) addID(id uint64) (index int, isKnown bool) {
	if index, isKnown = order.indexes[id]; isKnown {
		return index, true
	}
	if order.indexes == nil || len(order.ids) == maxOrderLength {
		order.ids, order.indexes, order.runs = nil, map[uint64]int{}, [historyCount]run{}
	}
	order.indexes[id], order.ids = len(order.ids), append(order.ids, id)
	return len(order.ids) - 1, false
}

// recordUse returns the inodes that thread is expected to use after id, except those of earlier results.
func (order *useOrder) recordUse(thread uint32, id uint64) []uint64 {
	order.mutex.Lock()
	defer order.mutex.Unlock()
	index, isKnown := order.addID(id)
	current := &order.runs[thread%historyCount]
	if !isKnown {
		return nil
	}
	isStep := current.thread == thread && index > current.index && index <= max(current.index, current.windowEnd)+maxSkippedCount
	if !isStep { // Ancestors expire, and are requested out of order.
		if current.strayCount++; current.thread != thread || current.strayCount >= minStepCount || current.windowLength == 0 {
			*current = run{thread: thread, index: index}
		}
		return nil
	}
	current.index, current.stepCount, current.strayCount = index, current.stepCount+1, 0
	if current.stepCount < minStepCount || index+current.windowLength/2 < current.windowEnd {
		return nil
	}
	current.windowLength = min(max(2*current.windowLength, minWindowLength), maxWindowLength)
	start := max(index+2, current.windowEnd) // The thread is about to request the next inode itself.
	current.windowEnd = index + current.windowLength
	return order.ids[min(start, len(order.ids)):min(current.windowEnd, len(order.ids))]
}

// ExpectUses adds the inodes of a working set, in its order, to those that the mount has seen in use.
func (workers *Workers) ExpectUses(ids []uint64) {
	workers.order.mutex.Lock()
	defer workers.order.mutex.Unlock()
	for _, id := range ids[:min(len(ids), maxOrderLength/2)] {
		workers.order.addID(id)
	}
}

// RecordUse takes each reply that gives thread the attributes of the fragment id. isCached states that the kernel keeps them.
func (workers *Workers) RecordUse(thread uint32, id uint64, isCached bool) {
	if !isCached || workers.windows == nil || workers.IsWorker(thread) {
		return
	}
	ids := workers.order.recordUse(thread, id)
	if len(ids) == 0 {
		return
	}
	added := &window{ids: ids}
	for range min(cap(workers.windows), len(ids)) {
		select {
		case workers.windows <- added:
		default:
		}
		workers.startWorker()
	}
}

// window is inodes that several workers take in order.
type window struct {
	ids        []uint64
	takenCount atomic.Int64
}

// statWindow leaves out each inode for which the mount would have to ask its site.
func (workers *Workers) statWindow(mountPoint string, taken *window) {
	for index := taken.takenCount.Add(1) - 1; index < int64(len(taken.ids)); index = taken.takenCount.Add(1) - 1 {
		if path, isCached := workers.mount.GetCachedPath(taken.ids[index]); isCached {
			usePath(mountPoint, path, func(descriptor int) {
				_ = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, new(unix.Statx_t)) // Only its request matters.
			})
		}
	}
}
