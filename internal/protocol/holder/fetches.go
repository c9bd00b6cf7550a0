package holder

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

// FetchNumber orders the fetches of a FetchTable. A fetch is one Read that a holder sends to its grantor.
type FetchNumber uint64

// MayAnswer reports whether the fetch may answer, without a lease, a read at whose start GetLastNumber returned readStart.
// Its grant is the state at one instant after it was sent, which may precede a read that began later.
func (number FetchNumber) MayAnswer(readStart FetchNumber) bool { return number > readStart }

// FetchTable numbers the fetches of one holder in one shard, so that concurrent misses can share them. Its zero value is empty.
type FetchTable struct {
	lastNumber FetchNumber
	// Unleased has the directories whose fetches are not worth joining.
	Unleased lease.UnleasedSet
}

// GetLastNumber returns the number of the latest fetch.
func (table *FetchTable) GetLastNumber() FetchNumber { return table.lastNumber }

// TakeNumber returns the number of a fetch that has not been sent yet.
func (table *FetchTable) TakeNumber() FetchNumber {
	table.lastNumber++
	return table.lastNumber
}

// FetchIndex has the latest fetch in flight for each key.
type FetchIndex[Key, Fetch comparable] map[Key]Fetch

// Remove removes finished, unless a later fetch has replaced it.
func (index FetchIndex[Key, Fetch]) Remove(key Key, finished Fetch) {
	if index[key] == finished {
		delete(index, key)
	}
}
