package node

import (
	"testing"
)

func TestSendQueueKeepsTheOrderOfAMountsMessages(t *testing.T) {
	const messageCount = 10_000
	routed := make(chan int, messageCount)
	queue := sendQueue{route: func(message envelope) { routed <- message.hopCount }}
	queue.isEnabled = true
	queue.addEnvelope(envelope{to: destination{mount: 1}})
	if len(routed) > 0 {
		t.Fatal("the shard's goroutine has sent a message although the queue is enabled")
	}
	for index := 1; index < messageCount; index++ {
		queue.isEnabled = index%100 < 50
		if queue.addEnvelope(envelope{to: destination{mount: 1}, hopCount: index}); index%7 == 0 {
			queue.flushEnvelopes()
		}
	}
	queue.flushEnvelopes()
	for expected := range messageCount {
		if index := <-routed; index != expected {
			t.Fatalf("got message %d, expected message %d", index, expected)
		}
	}
}
