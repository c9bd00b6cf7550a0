package fusefs

import "sync"

const handleStripeCount = 64

// handleTable maps FUSE file handles to their state. It reuses the states of released handles, so
// its size is the peak number of open handles. The zero value is empty.
type handleTable[State any] [handleStripeCount]struct {
	mutex       sync.Mutex
	states      []*State
	freeIndexes []int
	_           [72]byte // Each stripe has its own cache lines.
}

// addHandle returns a new handle with its zeroed state. unique is that of the request, which is even.
func (table *handleTable[State]) addHandle(unique uint64) (uint64, *State) {
	stripeIndex := unique / 2 % handleStripeCount
	stripe := &table[stripeIndex]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	index := len(stripe.states)
	if last := len(stripe.freeIndexes) - 1; last >= 0 {
		index, stripe.freeIndexes = stripe.freeIndexes[last], stripe.freeIndexes[:last]
	} else {
		stripe.states = append(stripe.states, new(State))
	}
	return uint64(index)*handleStripeCount + stripeIndex, stripe.states[index]
}

func (table *handleTable[State]) getState(handle uint64) *State {
	stripe := &table[handle%handleStripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	return stripe.states[handle/handleStripeCount]
}

func (table *handleTable[State]) removeHandle(handle uint64) {
	stripe, index := &table[handle%handleStripeCount], int(handle/handleStripeCount)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	var zero State
	*stripe.states[index] = zero
	stripe.freeIndexes = append(stripe.freeIndexes, index)
}
