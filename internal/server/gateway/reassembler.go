package gateway

import (
	"fmt"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// maxReassemblyBytes bounds the incomplete payloads of one session. It exceeds one payload of the
// greatest length per scheduler queue.
const maxReassemblyBytes = 4 << 30

// reassembler joins the chunks of payloads, which arrive on several connections in any order.
type reassembler struct {
	mutex     sync.Mutex
	partials  map[partialKey]*partial
	heldBytes int64
}

type partialKey struct {
	kind frameKind
	id   uint64
}

type partial struct {
	buffer       []byte
	missingBytes int
}

// addChunk takes ownership of data, and returns the payload if data completes it.
func (r *reassembler) addChunk(head envelope, data []byte) (payload []byte, isComplete bool, err error) {
	if len(data) == int(head.totalLength) {
		return data, true, nil
	}
	defer transport.PutBuffer(data)
	key := partialKey{head.kind, head.id}
	p, err := r.openPartial(key, int(head.totalLength))
	if err != nil {
		return nil, false, err
	}
	copy(p.buffer[head.offset:], data)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if p.missingBytes -= len(data); p.missingBytes > 0 {
		return nil, false, nil
	}
	if p.missingBytes < 0 {
		return nil, false, fmt.Errorf("chunks of payload %x overlap", head.id)
	}
	delete(r.partials, key)
	r.heldBytes -= int64(len(p.buffer) + transferOverhead)
	return p.buffer, true, nil
}

func (r *reassembler) openPartial(key partialKey, totalLength int) (*partial, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if p := r.partials[key]; p != nil {
		if len(p.buffer) != totalLength {
			return nil, fmt.Errorf("chunks of payload %x state lengths %d and %d", key.id, len(p.buffer), totalLength)
		}
		return p, nil
	}
	if r.heldBytes += int64(totalLength + transferOverhead); r.heldBytes > maxReassemblyBytes {
		return nil, fmt.Errorf("incomplete payloads exceed the limit of %d bytes", int64(maxReassemblyBytes))
	}
	if r.partials == nil {
		r.partials = map[partialKey]*partial{}
	}
	r.partials[key] = &partial{buffer: transport.GetBuffer(totalLength), missingBytes: totalLength}
	return r.partials[key], nil
}
