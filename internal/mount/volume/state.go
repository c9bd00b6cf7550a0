package volume

import (
	"sync"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	stripeBits  = 6
	stripeCount = 1 << stripeBits
	// hashMultiplier is 2^64 divided by the golden ratio. The high bits of a product with it are well mixed.
	hashMultiplier = 0x9e3779b97f4a7c15
	cacheLineBytes = 64
)

func getStripeIndex(id uint64) uint64 { return id * hashMultiplier >> (64 - stripeBits) }

// inodeState is what this mount does with one inode. It is in the stateTable while it has a handle,
// a write lease, a lock or a call in progress. A state that has left the table has none of these.
type inodeState struct {
	id uint64
	// The stripe's mutex guards referenceCount and openCount.
	referenceCount, openCount int
	// writableCount counts the handles that are open for writing.
	writableCount atomic.Int32
	// lastWritableHandle is the latest of those that Open has returned, or nil if that is released or its thread has opened the file again.
	lastWritableHandle atomic.Pointer[Handle]
	// storerCount counts those that are also open for reading, and so can back a writable mapping. storers has each such *Handle as a key.
	storerCount atomic.Int32
	storers     sync.Map
	// hasRefusedStores states that no Sync has told the outcome of the stores for which a close was refused.
	hasRefusedStores atomic.Bool

	// allocatedEnd is the highest size that Handle.Extend has been given.
	allocatedEnd atomic.Uint64

	// handleCount counts all handles that have been created, and so numbers them from 1.
	handleCount atomic.Uint64
	// storeLoss is the loss of stores into a mapping that fails the most handles, or nil.
	storeLoss atomic.Pointer[storeLoss]
	// reportedLoss is the latest loss that a Sync has reported, or nil.
	reportedLoss *writeLoss
	// lossTime is the clock.Instant of the latest loss of writes, stores or locks, or 0.
	lossTime atomic.Int64
	// mappedDirectory is the directory of the file once the kernel has had pages of it, or 0.
	mappedDirectory atomic.Uint64
	// pageReaders has as a key each open *Handle through which the kernel has filled pages.
	pageReaders sync.Map

	// Each of these is set at most once.
	fileWriter      atomic.Pointer[fileWriter]
	directoryWriter atomic.Pointer[directoryWriter]
	locks           atomic.Pointer[lockTable]
	// delegationSuspensionCount counts the calls during which this mount grants no lock by itself.
	delegationSuspensionCount atomic.Int32
}

func (file *inodeState) recordLossTime() { file.lossTime.Store(int64(clock.Now())) }

// GetLossTime returns when this mount last learned of a loss of its writes, stores or locks on file, or 0. It forgets that when the file is closed.
func (volume *Volume) GetLossTime(file uint64) clock.Instant {
	return clock.Instant(volume.states.findState(file).lossTime.Load())
}

// loadOrCreate returns the value of slot, which it first sets to the result of create if it is nil.
func loadOrCreate[T any](slot *atomic.Pointer[T], create func() *T) *T {
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, create())
	}
	return slot.Load()
}

type stateTable struct{ stripes [stripeCount]stateStripe }

type stateStripe struct {
	mutex  sync.Mutex
	states map[uint64]*inodeState
	// size is len(states). A lookup in an empty stripe takes no lock.
	size atomic.Int64
	_    [cacheLineBytes - 24]byte
}

func (table *stateTable) lockStripe(id uint64) *stateStripe {
	stripe := &table.stripes[getStripeIndex(id)]
	stripe.mutex.Lock()
	return stripe
}

func (stripe *stateStripe) retainLocked(id uint64) *inodeState {
	state := stripe.states[id]
	if state == nil {
		if stripe.states == nil {
			stripe.states = map[uint64]*inodeState{}
		}
		state = &inodeState{id: id}
		stripe.states[id] = state
		stripe.size.Add(1)
	}
	state.referenceCount++
	return state
}

func (stripe *stateStripe) releaseLocked(state *inodeState) {
	if state.referenceCount--; state.referenceCount == 0 {
		delete(stripe.states, state.id)
		stripe.size.Add(-1)
	}
}

// retainState returns the state of id, which stays in the table until releaseState.
func (table *stateTable) retainState(id uint64) *inodeState {
	stripe := table.lockStripe(id)
	defer stripe.mutex.Unlock()
	return stripe.retainLocked(id)
}

func (table *stateTable) releaseState(state *inodeState) {
	stripe := table.lockStripe(state.id)
	defer stripe.mutex.Unlock()
	stripe.releaseLocked(state)
}

// emptyState is the state of every inode that is not in the table. It is never modified.
var emptyState inodeState

// findState returns the state of id for reading, without a reference.
func (table *stateTable) findState(id uint64) *inodeState {
	if table.stripes[getStripeIndex(id)].size.Load() == 0 {
		return &emptyState
	}
	stripe := table.lockStripe(id)
	defer stripe.mutex.Unlock()
	if state := stripe.states[id]; state != nil {
		return state
	}
	return &emptyState
}

// openState is retainState for a handle.
func (table *stateTable) openState(file uint64) *inodeState {
	stripe := table.lockStripe(file)
	defer stripe.mutex.Unlock()
	state := stripe.retainLocked(file)
	state.openCount++
	return state
}

func (table *stateTable) closeState(state *inodeState) {
	stripe := table.lockStripe(state.id)
	defer stripe.mutex.Unlock()
	state.openCount--
	stripe.releaseLocked(state)
}

func (table *stateTable) listStates() []*inodeState {
	var states []*inodeState
	for index := range table.stripes {
		stripe := &table.stripes[index]
		stripe.mutex.Lock()
		for _, state := range stripe.states {
			states = append(states, state)
		}
		stripe.mutex.Unlock()
	}
	return states
}

func (table *stateTable) isOpen(state *inodeState) bool {
	stripe := table.lockStripe(state.id)
	defer stripe.mutex.Unlock()
	return state.openCount > 0
}
