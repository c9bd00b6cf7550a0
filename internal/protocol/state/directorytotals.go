package state

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Totals is the size of a set of fragments. Sparse files can exceed any int64, so the number of bytes is ByteCount + ByteCarry * 2^64.
type Totals struct{ ByteCount, FileCount, DirectoryCount, ByteCarry int64 }

// Add returns the sum of totals and other.
func (totals Totals) Add(other Totals) Totals {
	sum := Totals{totals.ByteCount + other.ByteCount, totals.FileCount + other.FileCount, totals.DirectoryCount + other.DirectoryCount, totals.ByteCarry + other.ByteCarry}
	if other.ByteCount > 0 && sum.ByteCount < totals.ByteCount {
		sum.ByteCarry++
	} else if other.ByteCount < 0 && sum.ByteCount > totals.ByteCount {
		sum.ByteCarry--
	}
	return sum
}

// Negate returns the value whose sum with totals is zero.
func (totals Totals) Negate() Totals {
	return Totals{^totals.ByteCount, -totals.FileCount, -totals.DirectoryCount, -totals.ByteCarry}.Add(Totals{ByteCount: 1})
}

// GetClampedBytes returns the number of bytes, limited to the range of int64.
func (totals Totals) GetClampedBytes() int64 {
	switch {
	case totals.ByteCarry > 0:
		return math.MaxInt64
	case totals.ByteCarry < 0:
		return math.MinInt64
	}
	return totals.ByteCount
}

// IsZero reports whether totals is that of no fragment.
func (totals Totals) IsZero() bool { return totals == Totals{} }

// Encode returns nil for the zero value.
func (totals Totals) Encode() *pb.TreeTotals {
	if totals.IsZero() {
		return nil
	}
	return &pb.TreeTotals{ByteCount: totals.ByteCount, FileCount: totals.FileCount, DirectoryCount: totals.DirectoryCount, ByteCarry: totals.ByteCarry}
}

// DecodeTotals is the inverse of Totals.Encode.
func DecodeTotals(encoded *pb.TreeTotals) Totals {
	return Totals{encoded.GetByteCount(), encoded.GetFileCount(), encoded.GetDirectoryCount(), encoded.GetByteCarry()}
}

// TotalsMap has no element with the zero value.
type TotalsMap map[uint64]Totals

// AddTotals adds change to the element of directory.
func (sums TotalsMap) AddTotals(directory uint64, change Totals) {
	if sum := sums[directory].Add(change); sum.IsZero() {
		delete(sums, directory)
	} else {
		sums[directory] = sum
	}
}

// DirectTotals sums the fragments that a replica owns by the directory of their first link. It is safe for concurrent use.
type DirectTotals struct {
	mutex sync.Mutex
	sums  TotalsMap
	// isComplete states that all rows of the snapshot are added.
	isComplete bool
	// changed is nil unless a leader watches. It has the directories whose sum, inode or pin has changed.
	changed map[uint64]struct{}
}

func (direct *DirectTotals) reset() {
	direct.mutex.Lock()
	defer direct.mutex.Unlock()
	direct.sums, direct.isComplete = nil, false
}

// addTotals ignores directory 0, which is that of an orphan and of the root.
func (direct *DirectTotals) addTotals(directory uint64, change Totals) {
	if directory == 0 {
		return
	}
	direct.mutex.Lock()
	defer direct.mutex.Unlock()
	if direct.sums == nil {
		direct.sums = TotalsMap{}
	}
	direct.sums.AddTotals(directory, change)
	if direct.changed != nil {
		direct.changed[directory] = struct{}{}
	}
}

func (direct *DirectTotals) markChanged(directory uint64) { direct.addTotals(directory, Totals{}) }

// MarkComplete follows the last Usage.AddInode of a snapshot.
func (direct *DirectTotals) MarkComplete() {
	direct.mutex.Lock()
	defer direct.mutex.Unlock()
	direct.isComplete = true
}

// GetTotals returns the sum of directory.
func (direct *DirectTotals) GetTotals(directory uint64) Totals {
	direct.mutex.Lock()
	defer direct.mutex.Unlock()
	return direct.sums[directory]
}

// TakeChanges returns, sorted, the directories that have changed since its last call. The first call after StopWatching
// returns all that have a sum. isComplete is false, and there are none, while rows of the snapshot are missing.
func (direct *DirectTotals) TakeChanges() (directories []uint64, isComplete bool) {
	direct.mutex.Lock()
	defer direct.mutex.Unlock()
	switch {
	case !direct.isComplete:
		return nil, false
	case direct.changed == nil:
		directories = slices.Sorted(maps.Keys(direct.sums))
	case len(direct.changed) == 0:
		return nil, true
	default:
		directories = slices.Sorted(maps.Keys(direct.changed))
	}
	direct.changed = map[uint64]struct{}{}
	return directories, true
}

// StopWatching ends the recording of changes, which nobody takes from a follower.
func (direct *DirectTotals) StopWatching() {
	direct.mutex.Lock()
	defer direct.mutex.Unlock()
	direct.changed = nil
}
