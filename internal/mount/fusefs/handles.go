package fusefs

import "sync"

const handleStripeCount = 64

// handleTable maps FUSE file handles to their state. It reuses the states of released handles, so
// its size is the peak number of open handles. The zero value is empty.
type handleTable[State any] [handleStripeCount]struct {
	mutex  sync.Mutex
	states []*State
	// nodeIDs has the inode of each element of states, or 0 if that is free.
	nodeIDs     []uint64
	freeIndexes []int
	_           [48]byte // Each stripe has its own cache lines.
}

// addHandle returns a new handle of nodeID with its zeroed state. unique is that of the request, which is even.
func (table *handleTable[State]) addHandle(unique, nodeID uint64) (uint64, *State) {
	stripeIndex := unique / 2 % handleStripeCount
	stripe := &table[stripeIndex]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	index := len(stripe.states)
	if last := len(stripe.freeIndexes) - 1; last >= 0 {
		index, stripe.freeIndexes = stripe.freeIndexes[last], stripe.freeIndexes[:last]
	} else {
		stripe.states, stripe.nodeIDs = append(stripe.states, new(State)), append(stripe.nodeIDs, 0)
	}
	stripe.nodeIDs[index] = nodeID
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
	*stripe.states[index], stripe.nodeIDs[index] = zero, 0
	stripe.freeIndexes = append(stripe.freeIndexes, index)
}

func (table *handleTable[State]) hasHandle() bool {
	for index := range table {
		stripe := &table[index]
		stripe.mutex.Lock()
		usedCount := len(stripe.states) - len(stripe.freeIndexes)
		stripe.mutex.Unlock()
		if usedCount > 0 {
			return true
		}
	}
	return false
}

// addNodeIDs adds the inodes of all handles to isOpen.
func (table *handleTable[State]) addNodeIDs(isOpen map[uint64]bool) {
	for index := range table {
		stripe := &table[index]
		stripe.mutex.Lock()
		for _, nodeID := range stripe.nodeIDs {
			if nodeID != 0 {
				isOpen[nodeID] = true
			}
		}
		stripe.mutex.Unlock()
	}
}

// iterateHandles yields each handle with its node ID and its state. No other method may overlap it.
func (table *handleTable[State]) iterateHandles(yield func(handle, nodeID uint64, state *State)) {
	for stripeIndex := range table {
		for index, nodeID := range table[stripeIndex].nodeIDs {
			if nodeID != 0 {
				yield(uint64(index*handleStripeCount+stripeIndex), nodeID, table[stripeIndex].states[index])
			}
		}
	}
}

// importHandle is addHandle for a given handle. No other method may overlap it, and finishImport must follow the last one.
func (table *handleTable[State]) importHandle(handle, nodeID uint64) *State {
	stripe, index := &table[handle%handleStripeCount], int(handle/handleStripeCount)
	for len(stripe.states) <= index {
		stripe.states, stripe.nodeIDs = append(stripe.states, new(State)), append(stripe.nodeIDs, 0)
	}
	stripe.nodeIDs[index] = nodeID
	return stripe.states[index]
}

func (table *handleTable[State]) finishImport() {
	for stripeIndex := range table {
		stripe := &table[stripeIndex]
		for index, nodeID := range stripe.nodeIDs {
			if nodeID == 0 {
				stripe.freeIndexes = append(stripe.freeIndexes, index)
			}
		}
	}
}
