package node

import (
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	// holdTimeout covers one election. By its end the sender has repeated the request.
	holdTimeout  = time.Second
	maxHeldBytes = 32 << 20
	// heldOverheadBytes is charged per message, so that maxHeldBytes also bounds their number.
	heldOverheadBytes = 128
)

type heldMessage struct {
	envelope
	deadline clock.Instant
}

// heldMessages keeps the messages for shards whose leader is unknown or disconnected.
type heldMessages struct {
	mutex sync.Mutex
	// byShard is sorted by deadline.
	byShard   map[uint32][]heldMessage
	byteCount int
}

// addMessage returns false if there is no room.
func (held *heldMessages) addMessage(message envelope, now clock.Instant) bool {
	held.mutex.Lock()
	defer held.mutex.Unlock()
	if held.byteCount >= maxHeldBytes {
		return false
	}
	held.byShard[message.to.shard] = append(held.byShard[message.to.shard], heldMessage{message, now.Add(holdTimeout)})
	held.byteCount += len(message.payload) + heldOverheadBytes
	return true
}

// takeMessages removes and returns the messages for shard.
func (held *heldMessages) takeMessages(shard uint32) []heldMessage {
	held.mutex.Lock()
	defer held.mutex.Unlock()
	return held.removeLocked(shard, len(held.byShard[shard]))
}

// dropExpired returns the number of messages that it dropped.
func (held *heldMessages) dropExpired(now clock.Instant) (droppedCount int) {
	held.mutex.Lock()
	defer held.mutex.Unlock()
	for shard, messages := range held.byShard {
		count := 0
		for count < len(messages) && messages[count].deadline <= now {
			count++
		}
		droppedCount += len(held.removeLocked(shard, count))
	}
	return droppedCount
}

func (held *heldMessages) removeLocked(shard uint32, count int) []heldMessage {
	messages := held.byShard[shard]
	for _, message := range messages[:count] {
		held.byteCount -= len(message.payload) + heldOverheadBytes
	}
	if count == len(messages) {
		delete(held.byShard, shard)
	} else {
		held.byShard[shard] = messages[count:]
	}
	return messages[:count]
}
