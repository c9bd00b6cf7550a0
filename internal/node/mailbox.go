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
	// priorityBulk has the requests and replies between shards that each cover hundreds of files.
	priorityBulk
	// priorityPrefetch has such messages that no caller waits for. It waits for the node's throttle.
	priorityPrefetch
	// priorityMutation waits while the group's log is congested.
	priorityMutation
	priorityCount
)

const (
	maxQueuedMessages = 16384
	maxQueuedBytes    = 64 << 20
	// minBulkLength is the number of fragments from which a message has priorityBulk.
	minBulkLength = 32
	// A round takes one bulk message, and one more for each bulkShareDivisor of the messages before it.
	// Other messages and applies then wait for one of a burst, and a flood of them does not starve it.
	bulkShareDivisor = 16
	// maxMutationBatchLength makes the backlog of a saturated shard wait here, where reads pass it.
	maxMutationBatchLength = 16
)

func getPriority(message *pb.Message) priority {
	if message.Class == pb.Class_CLASS_PREFETCH || message.GetPush() != nil {
		return priorityPrefetch
	}
	if isBulk(message) {
		return priorityBulk
	}
	switch message.Body.(type) {
	case *pb.Message_Read, *pb.Message_Warm, *pb.Message_Inspect, *pb.Message_AuditExtents, *pb.Message_FindChildren:
		return priorityRead
	case *pb.Message_Mutation, *pb.Message_Move, *pb.Message_ExpectRemoval:
		return priorityMutation
	default:
		return priorityControl
	}
}

func isBulk(message *pb.Message) bool {
	if read := message.GetRead(); read != nil {
		isForDirectory := read.ExtraBytes > 0 && len(read.Extras) == 0
		return message.From.GetMount() == 0 && (isForDirectory || len(read.Extras) >= minBulkLength)
	}
	return len(message.GetReply().GetGrants()) >= minBulkLength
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
	// warmRequests has the queued Warm requests. Their mounts repeat them while they wait here.
	warmRequests map[mountRequest]bool
}

type mountRequest struct{ mount, id uint64 }

func getMountRequest(message *pb.Message) mountRequest {
	return mountRequest{message.From.GetMount(), message.RequestId}
}

// addMessage returns false if the queue is full. It drops the repetition of a queued Warm request.
func (queue *messageQueue) addMessage(message *pb.Message, byteCount int) bool {
	if queue.getLength() >= maxQueuedMessages || queue.byteCount >= maxQueuedBytes {
		return false
	}
	if message.GetWarm() != nil {
		request := getMountRequest(message)
		if queue.warmRequests[request] {
			return true
		}
		if queue.warmRequests == nil {
			queue.warmRequests = map[mountRequest]bool{}
		}
		queue.warmRequests[request] = true
	}
	queue.elements = append(queue.elements, queuedMessage{message, byteCount})
	queue.byteCount += byteCount
	return true
}

func (queue *messageQueue) getLength() int { return len(queue.elements) - queue.head }

func (queue *messageQueue) takeMessages(batch []*pb.Message, limit int) []*pb.Message {
	for range min(limit, queue.getLength()) {
		element := &queue.elements[queue.head]
		batch = append(batch, element.message)
		queue.byteCount -= element.byteCount
		delete(queue.warmRequests, getMountRequest(element.message))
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
	sendWakeup(box.wake)
}

// addMessage queues message, or returns false if its queue is full.
func (box *mailbox) addMessage(message *pb.Message, byteCount int) bool {
	queue := &box.queues[getPriority(message)]
	box.mutex.Lock()
	hasRoom := queue.addMessage(message, byteCount)
	box.mutex.Unlock()
	sendWakeup(box.wake)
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

// takeMessages appends up to limit messages of each priority that is not paused to batch. If any of
// those priorities has more, the mailbox stays awake. hasSkipped reports messages of paused priorities.
func (box *mailbox) takeMessages(batch []*pb.Message, isPaused func(priority) bool, limit int) (_ []*pb.Message, hasSkipped bool) {
	box.mutex.Lock()
	defer box.mutex.Unlock()
	for index := range priorityCount {
		queue, queueLimit := &box.queues[index], limit
		switch index {
		case priorityBulk:
			queueLimit = 1 + len(batch)/bulkShareDivisor
		case priorityPrefetch:
			queueLimit = 1
		case priorityMutation:
			queueLimit = maxMutationBatchLength
		default:
		}
		if queue.getLength() > 0 && isPaused(index) {
			hasSkipped = true
		} else if batch = queue.takeMessages(batch, queueLimit); queue.getLength() > 0 {
			sendWakeup(box.wake)
		}
	}
	return batch, hasSkipped
}

// sendWakeup makes a channel of capacity 1 ready.
func sendWakeup(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
