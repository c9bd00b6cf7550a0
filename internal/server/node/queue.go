package node

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	maxQueuedMessages = 16384
	maxQueuedBytes    = 64 << 20
	// indexDelay is below every resend interval. A faster queue has no copies, and saves the cost of its index.
	indexDelay = 50 * time.Millisecond
)

// admission is the result of adding a message to a queue.
type admission int

const (
	admissionQueued admission = iota
	// admissionMerged means that the message has replaced an earlier copy.
	admissionMerged
	admissionDropped
)

// requestKey is equal for the copies of a request, and for the periodic heartbeats of a mount. It is the
// zero value for a message that is no request.
type requestKey struct {
	sender destination
	id     uint64
}

func isRequest(message *pb.Message) bool { return message.RequestId != 0 && message.GetReply() == nil }

func getRequestKey(message *pb.Message) requestKey {
	switch {
	case !isRequest(message):
		return requestKey{}
	case message.IsPeriodic && message.From.GetMount() != 0:
		return requestKey{sender: convertAddress(message.From)}
	default:
		return requestKey{convertAddress(message.From), message.RequestId}
	}
}

type queuedMessage struct {
	message   *pb.Message
	byteCount int
	// arrivalTime is that of the first copy.
	arrivalTime time.Time
}

// messageQueue is a bounded FIFO queue in which a request replaces its earlier copy. Senders repeat
// requests while they wait here, so serving every copy would multiply the work by the waiting time.
type messageQueue struct {
	// The elements before head have been taken.
	elements  []queuedMessage
	head      int
	byteCount int
	// sequences has the number of messages that were added before each request among the first indexedCount.
	sequences                map[requestKey]int
	takenCount, indexedCount int
}

func (queue *messageQueue) addMessage(message *pb.Message, byteCount int) admission {
	if queue.byteCount >= maxQueuedBytes {
		return admissionDropped
	}
	now := time.Now()
	if queue.getLength() > 0 && (message.GetLoad() != nil || now.Sub(queue.elements[queue.head].arrivalTime) >= indexDelay) {
		queue.indexRequests()
	}
	if sequence, isQueued := queue.sequences[getRequestKey(message)]; isQueued {
		earlier := &queue.elements[queue.head+sequence-queue.takenCount]
		queue.byteCount += byteCount - earlier.byteCount
		earlier.message, earlier.byteCount = message, byteCount
		return admissionMerged
	}
	if queue.getLength() >= maxQueuedMessages {
		return admissionDropped
	}
	queue.elements = append(queue.elements, queuedMessage{message, byteCount, now})
	queue.byteCount += byteCount
	return admissionQueued
}

func (queue *messageQueue) indexRequests() {
	if queue.sequences == nil {
		queue.sequences = map[requestKey]int{}
	}
	for ; queue.indexedCount < queue.getLength(); queue.indexedCount++ {
		if message := queue.elements[queue.head+queue.indexedCount].message; isRequest(message) {
			queue.sequences[getRequestKey(message)] = queue.takenCount + queue.indexedCount
		}
	}
}

func (queue *messageQueue) getLength() int { return len(queue.elements) - queue.head }

// takeMessage requires that the queue is not empty.
func (queue *messageQueue) takeMessage() *pb.Message {
	element := queue.elements[queue.head]
	queue.elements[queue.head] = queuedMessage{}
	queue.head++
	queue.takenCount++
	queue.byteCount -= element.byteCount
	if queue.indexedCount > 0 {
		queue.indexedCount--
		delete(queue.sequences, getRequestKey(element.message))
	}
	if queue.head >= queue.getLength() {
		length := copy(queue.elements, queue.elements[queue.head:])
		clear(queue.elements[length:])
		queue.elements, queue.head = queue.elements[:length], 0
	}
	return element.message
}
