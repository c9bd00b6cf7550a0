package core

import (
	"sync"

	"github.com/guhl-pictures/roamfs/internal/pb"
)

type outgoingEnvelope struct {
	node     uint32
	lane     Lane
	envelope *pb.RaftEnvelope
}

// outbox holds the envelopes of finished steps. Encoding and sending one takes longer than most steps,
// so it happens without the node's lock.
type outbox struct {
	// sendMutex keeps the envelopes in order. It is taken before mutex.
	sendMutex sync.Mutex
	mutex     sync.Mutex
	queue     []outgoingEnvelope
}

func (box *outbox) addEnvelope(added outgoingEnvelope) {
	box.mutex.Lock()
	defer box.mutex.Unlock()
	box.queue = append(box.queue, added)
}

// sendQueued sends the envelopes that are queued now.
func (box *outbox) sendQueued(network Network) {
	box.sendMutex.Lock()
	defer box.sendMutex.Unlock()
	box.mutex.Lock()
	queue := box.queue
	box.queue = nil
	box.mutex.Unlock()
	for _, next := range queue {
		network.Send(next.node, next.lane, next.envelope)
	}
}
