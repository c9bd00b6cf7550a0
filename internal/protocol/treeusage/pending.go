package treeusage

import "github.com/guhl-pictures/roamfs/internal/base/clock"

// pendingQueue is a set of directories in the order of their arrival. Each has the time of its oldest unprocessed change.
type pendingQueue struct {
	order   []uint64
	origins map[uint64]clock.Instant
}

func (queue *pendingQueue) addDirectory(directory uint64, origin clock.Instant) {
	if earlier, isQueued := queue.origins[directory]; isQueued {
		queue.origins[directory] = min(earlier, origin)
		return
	}
	if queue.origins == nil {
		queue.origins = map[uint64]clock.Instant{}
	}
	queue.order, queue.origins[directory] = append(queue.order, directory), origin
}

func (queue *pendingQueue) isEmpty() bool { return len(queue.order) == 0 }

// takeFirst requires that the queue is not empty.
func (queue *pendingQueue) takeFirst() (directory uint64, origin clock.Instant) {
	directory, queue.order = queue.order[0], queue.order[1:]
	origin = queue.origins[directory]
	delete(queue.origins, directory)
	if queue.isEmpty() {
		*queue = pendingQueue{} // A map keeps the memory of its largest size.
	}
	return directory, origin
}

// findOldest returns the earliest of limit and the elements of origins.
func findOldest(origins map[uint64]clock.Instant, limit clock.Instant) clock.Instant {
	for _, origin := range origins {
		limit = min(limit, origin)
	}
	return limit
}
