package node

import (
	"sync"

	"github.com/guhl-pictures/roamfs/internal/pb"
)

// priority selects a queue of a mailbox. Each has its own bounds, so that a flood of requests
// cannot displace the messages that keep leases alive or that finish work already admitted.
type priority int

const (
	priorityControl priority = iota
	priorityRead
	// priorityPrefetch has requests and replies that each cover hundreds of files, and that no caller waits for.
	priorityPrefetch
	// priorityMutation waits while the group's log is congested.
	priorityMutation
	priorityCount
)

const (
	maxQueuedMessages = 16384
	maxQueuedBytes    = 64 << 20
	// maxPrefetchBatchLength bounds how long other messages and applies wait for a burst of prefetching.
	maxPrefetchBatchLength = 1
)

func getPriority(message *pb.Message) priority {
	if message.Class == pb.Class_CLASS_PREFETCH {
		return priorityPrefetch
	}
	switch message.Body.(type) {
	case *pb.Message_Read, *pb.Message_Warm, *pb.Message_Inspect, *pb.Message_AuditExtents, *pb.Message_FindChildren:
		return priorityRead
	case *pb.Message_Mutation, *pb.Message_Move:
		return priorityMutation
	default:
		return priorityControl
	}
}

type queuedMessage struct {
	message   *pb.Message
	byteCount int
}

type messageQueue struct {
	// The elements before head have been taken.
	elements  []queuedMessage
	head      int
	byteCount int
}

func (queue *messageQueue) getLength() int { return len(queue.elements) - queue.head }

func (queue *messageQueue) take(batch []*pb.Message, limit int) []*pb.Message {
	for range min(limit, queue.getLength()) {
		element := &queue.elements[queue.head]
		batch = append(batch, element.message)
		queue.byteCount -= element.byteCount
		*element = queuedMessage{}
		queue.head++
	}
	if queue.head >= queue.getLength() {
		length := copy(queue.elements, queue.elements[queue.head:])
		clear(queue.elements[length:])
		queue.elements, queue.head = queue.elements[:length], 0
	}
	return batch
}

// mailbox is the input of one goroutine. Any goroutine may add to it without blocking.
type mailbox struct {
	// wake has an element whenever something was added since the consumer last received from it.
	wake chan struct{}

	mutex sync.Mutex
	// functions are never dropped. Their producers bound them: Raft by its flow control, and the
	// shard's leader by the operations that it has in flight.
	functions []func()
	queues    [priorityCount]messageQueue
}

func newMailbox() *mailbox { return &mailbox{wake: make(chan struct{}, 1)} }

// Post queues function.
func (box *mailbox) Post(function func()) {
	box.mutex.Lock()
	box.functions = append(box.functions, function)
	box.mutex.Unlock()
	signal(box.wake)
}

// addMessage queues message, or returns false if its queue is full.
func (box *mailbox) addMessage(message *pb.Message, byteCount int) bool {
	queue := &box.queues[getPriority(message)]
	box.mutex.Lock()
	hasRoom := queue.getLength() < maxQueuedMessages && queue.byteCount < maxQueuedBytes
	if hasRoom {
		queue.elements = append(queue.elements, queuedMessage{message, byteCount})
		queue.byteCount += byteCount
	}
	box.mutex.Unlock()
	signal(box.wake)
	return hasRoom
}

// runFunctions runs the functions that are queued now.
func (box *mailbox) runFunctions() {
	box.mutex.Lock()
	functions := box.functions
	box.functions = nil
	box.mutex.Unlock()
	for _, function := range functions {
		function()
	}
}

// takeMessages appends up to limit messages of each priority below end to batch. If any of those
// priorities has more, the mailbox stays awake. hasSkipped reports messages of other priorities.
func (box *mailbox) takeMessages(batch []*pb.Message, end priority, limit int) (_ []*pb.Message, hasSkipped bool) {
	box.mutex.Lock()
	defer box.mutex.Unlock()
	for index := range priorityCount {
		queue, queueLimit := &box.queues[index], limit
		if index == priorityPrefetch {
			queueLimit = maxPrefetchBatchLength
		}
		if index >= end {
			hasSkipped = hasSkipped || queue.getLength() > 0
		} else if batch = queue.take(batch, queueLimit); queue.getLength() > 0 {
			signal(box.wake)
		}
	}
	return batch, hasSkipped
}

// signal makes a channel of capacity 1 ready.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
