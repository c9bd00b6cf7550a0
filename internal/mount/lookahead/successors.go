package lookahead

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// The attributes of an inode last 500 ms, so a thread that visits thousands of them waits for one request each, at each start. It
// visits them in the same order as before. Workers therefore stat the successors of its latest inode, in a window that grows as
// that of a read-ahead does. See journal/attribute-lookahead.md.

const (
	// maxOrderLength bounds an idList, which then starts anew.
	maxOrderLength = 1 << 16
	// A request continues a run if it skips at most maxSkippedCount inodes. minStepCount such requests start a window,
	// and as many others in a row end the run.
	maxSkippedCount = 16
	minStepCount    = 4
	// A thread must reach the end of the longest window before the attributes there expire.
	minWindowLength = 16
	maxWindowLength = 256
)

// idList has inodes in the order of their first use. The zero value is empty.
type idList struct {
	// ids only grows, so a slice of it can be read without a lock.
	ids     []uint64
	indexes map[uint64]int
}

// addID returns the index of id, and whether it had one before. A new id with the index 0 has started the list anew.
func (list *idList) addID(id uint64) (index int, isKnown bool) {
	if index, isKnown = list.indexes[id]; isKnown {
		return index, true
	}
	if list.indexes == nil || len(list.ids) == maxOrderLength {
		list.ids, list.indexes = nil, map[uint64]int{}
	}
	list.indexes[id], list.ids = len(list.ids), append(list.ids, id)
	return len(list.ids) - 1, false
}

// useOrder has all inodes in the order of their first use, and the threads that follow it. The zero value is empty.
type useOrder struct {
	mutex sync.Mutex
	idList
	runs [historyCount]run
}

// run is the progress of one thread through useOrder.ids.
type run struct {
	thread uint32
	// index is that of its latest step. The workers have been given the inodes below windowEnd.
	index, windowEnd, windowLength int
	// stepCount counts its steps, and strayCount the other requests since the latest one.
	stepCount, strayCount int
}

// addID is that of idList. It requires mutex.
func (order *useOrder) addID(id uint64) (index int, isKnown bool) {
	if index, isKnown = order.idList.addID(id); index == 0 && !isKnown {
		order.runs = [historyCount]run{}
	}
	return index, isKnown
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
	workers.directories.mutex.Lock()
	defer workers.directories.mutex.Unlock()
	for _, id := range ids[:min(len(ids), maxOrderLength/2)] {
		if workers.order.addID(id); mayExpireAsDirectory(id) {
			workers.directories.addID(id)
		}
	}
}

// RecordUse takes each reply that gives thread the attributes of the fragment id. isCached states that the kernel keeps them.
func (workers *Workers) RecordUse(thread uint32, id uint64, isCached bool) {
	if !isCached || workers.windows == nil || workers.IsWorker(thread) {
		return
	}
	workers.startWindow(workers.order.recordUse(thread, id))
	if mayExpireAsDirectory(id) {
		workers.startWindow(workers.directories.recordUse(id, time.Now()))
	}
}

// mayExpireAsDirectory reports whether id is a directory whose attributes have a timeout.
func mayExpireAsDirectory(id uint64) bool {
	return fragment.IsDirectory(id) && (!fragment.IsSealed(id) || fragment.IsSealedRoot(id))
}

func (workers *Workers) startWindow(ids []uint64) {
	if len(ids) == 0 || workers.isSaturated() {
		return
	}
	added := &window{ids: ids}
	for range min(cap(workers.predictions), len(ids)) {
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
