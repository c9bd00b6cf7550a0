package gateway

import (
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func TestQueueHoldsOneCopyOfARepeatedMessage(t *testing.T) {
	t.Parallel()
	const messageCount, copyCount, messageLength = 40, 10, 64 << 10
	c := startCluster(t, 2, 1, wan.Shape{RTT: 20 * time.Millisecond, Mbit: 20})
	sender, receiver := c.nodes[11], c.nodes[21]
	c.expectDelivery(sender, 2, pb.Class_CLASS_DEMAND, testData[:messageLength])
	var mutex sync.Mutex
	receivedCounts, isDrained := map[uint64]int{}, make(chan struct{})
	receiver.HandleMessages(serviceCustom, func(_ uint32, payload []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		if key := binary.LittleEndian.Uint64(payload); key == 0 {
			close(isDrained)
		} else {
			receivedCounts[key]++
		}
	})
	var payloads [messageCount + 1][]byte // The queue would drain while an allocation waits for the garbage collector.
	for key := range payloads {
		payloads[key] = append(binary.LittleEndian.AppendUint64(nil, uint64(key)), testData[:messageLength]...)
	}
	sendMessage := func(key uint64) { sender.SendRepeated(2, pb.Class_CLASS_DEMAND, serviceCustom, payloads[key], 0, key) }
	for range copyCount {
		for index := range uint64(messageCount) {
			sendMessage(index + 1)
		}
	}
	sendMessage(0)
	select {
	case <-isDrained:
	case <-time.After(time.Minute):
		t.Fatal("the last message did not arrive")
	}
	mutex.Lock()
	defer mutex.Unlock()
	totalCount := 0
	for _, count := range receivedCounts {
		totalCount += count
	}
	// The lanes may reorder the last messages, and the first ones leave the queue before their next copy.
	if len(receivedCounts) < messageCount/2 || totalCount > 2*messageCount {
		t.Errorf("%d copies of %d messages crossed the link, expected about one each of %d", totalCount, len(receivedCounts), messageCount)
	}
}

func TestStreamOfShortTransfersDoesNotStarveALongOne(t *testing.T) {
	var s scheduler
	addTransfer := func(length int) *transfer {
		added := newTransfer(envelope{kind: kindMessage, class: pb.Class_CLASS_DEMAND}, transport.NewPayload(testData[:length]))
		s.addTransfer(added)
		return added
	}
	const chunkCount = 1000
	long, longCount := addTransfer(maxShortLength+1), 0
	for range chunkCount {
		addTransfer(1)
		if next := s.selectNext(); next == long {
			longCount++
		} else {
			s.removeTransfer(next)
		}
	}
	if longCount < chunkCount*2/5 || longCount > chunkCount*3/5 {
		t.Errorf("the long transfer had %d of %d chunks, expected about half", longCount, chunkCount)
	}
}
