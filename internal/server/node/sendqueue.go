package node

import (
	"sync"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

const (
	// minQueueingBacklog is the number of waiting mutations from which a shard's goroutine is the limit of their rate.
	minQueueingBacklog = maxMutationBatchLength / 2
	// maxUnflushedCount bounds the messages that wait for the end of a round.
	maxUnflushedCount = 16
)

// sendQueue passes the messages of a saturated shard to another goroutine. Each reply to a mount is a system call of its own, and those
// take a third of the time of a shard with a farm's output directory. An idle shard sends by itself, which saves a wake-up.
// The messages to one mount keep their order. See journal/farm-saves.md.
type sendQueue struct {
	// route must not block.
	route func(envelope)
	// isEnabled belongs to the shard's goroutine, which alone calls addEnvelope and flushEnvelopes.
	isEnabled bool

	mutex     sync.Mutex
	envelopes []envelope
	isSending bool
}

func (queue *sendQueue) addEnvelope(message envelope) {
	isToMount := message.to.mount != 0 && message.to.mount <= lease.MaxMountID
	queue.mutex.Lock()
	isQueued := isToMount && !message.isPeriodic && (queue.isEnabled || queue.isSending || len(queue.envelopes) > 0)
	if isQueued {
		queue.envelopes = append(queue.envelopes, message)
	}
	isFull := len(queue.envelopes) >= maxUnflushedCount
	queue.mutex.Unlock()
	if !isQueued {
		queue.route(message)
	} else if isFull {
		queue.flushEnvelopes()
	}
}

// flushEnvelopes starts to send what is queued.
func (queue *sendQueue) flushEnvelopes() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.envelopes) > 0 && !queue.isSending {
		queue.isSending = true
		go queue.sendEnvelopes()
	}
}

func (queue *sendQueue) sendEnvelopes() {
	for {
		queue.mutex.Lock()
		batch := queue.envelopes
		queue.envelopes, queue.isSending = nil, len(batch) > 0
		queue.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		for _, message := range batch {
			queue.route(message)
		}
	}
}
