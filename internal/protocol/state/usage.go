package state

import (
	"bytes"
	"math"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var (
	inodeFields       = new(pb.Inode).ProtoReflect().Descriptor().Fields()
	idField           = inodeFields.ByName("id").Number()
	sizeField         = inodeFields.ByName("size").Number()
	linksField        = inodeFields.ByName("links").Number()
	inlineLengthField = inodeFields.ByName("inline_length").Number()
)

// Usage counts the fragments that a replica owns, and the bytes of their inodes and inline content. It is no part of the replicated
// state: a replica adds the Inode rows of one snapshot, and the changes of each later command. It is safe for concurrent use.
type Usage struct {
	fragmentCount, byteCount atomic.Int64
	// Direct has the sizes of the same fragments.
	Direct DirectTotals
}

// GetInodePrefix returns a prefix of the keys for which IsInodeKey is true.
func GetInodePrefix() []byte { return makeKey(tableFragment) }

// IsInodeKey reports whether key is that of the Inode row of an owned fragment.
func IsInodeKey(key []byte) bool {
	return len(key) == rowKindIndex+1 && key[0] == tableFragment && key[rowKindIndex] == rowInode
}

// Reset empties usage.
func (usage *Usage) Reset() {
	usage.fragmentCount.Store(0)
	usage.byteCount.Store(0)
	usage.Direct.reset()
}

// GetCounts returns the totals. They are too low until all rows of the snapshot are added.
func (usage *Usage) GetCounts() (fragmentCount, byteCount uint64) {
	return uint64(max(0, usage.fragmentCount.Load())), uint64(max(0, usage.byteCount.Load()))
}

// AddInode adds the value of an Inode row.
func (usage *Usage) AddInode(encoded []byte) {
	usage.replaceInode(inodeMeasure{}, measureInode(encoded))
}

func (usage *Usage) replaceInode(previous, current inodeMeasure) {
	usage.fragmentCount.Add(current.fragmentCount - previous.fragmentCount)
	usage.byteCount.Add(current.storedBytes - previous.storedBytes)
	if previous.parent != current.parent || previous.totals != current.totals {
		usage.Direct.addTotals(previous.parent, previous.totals.Negate())
		usage.Direct.addTotals(current.parent, current.totals)
	}
}

// inodeMeasure is the share of one Inode row in a Usage. That of a missing row is zero.
type inodeMeasure struct {
	fragmentCount, storedBytes int64
	// parent is the directory of the first link, or 0.
	parent uint64
	totals Totals
}

// measureInode does not decode the inode, which would allocate for each link and slice. Encode writes the fields in the order of their numbers.
func measureInode(encoded []byte) inodeMeasure {
	measure := inodeMeasure{fragmentCount: 1, storedBytes: int64(len(encoded))}
	var id, size uint64
	for rest := encoded; len(rest) > 0; {
		number, _, length := protowire.ConsumeField(rest)
		if length < 0 || number > inlineLengthField {
			break
		}
		content := rest[protowire.SizeTag(number):length]
		switch {
		case number == idField:
			id, _ = protowire.ConsumeFixed64(content)
		case number == sizeField:
			size, _ = protowire.ConsumeVarint(content)
		case number == linksField && measure.parent == 0:
			link, _ := protowire.ConsumeBytes(content)
			_, _, tagLength := protowire.ConsumeTag(link) // ParentLink.directory is the first field.
			measure.parent, _ = protowire.ConsumeFixed64(link[max(tagLength, 0):])
		case number == inlineLengthField:
			inlineLength, _ := protowire.ConsumeVarint(content)
			measure.storedBytes += int64(inlineLength)
		}
		rest = rest[length:]
	}
	switch {
	case fragment.IsSealed(id):
		measure.totals = measureSealedRoot(decodeRow[pb.Inode](encoded)).Add(Totals{DirectoryCount: 1})
	case fragment.IsDirectory(id):
		measure.totals = Totals{DirectoryCount: 1}
	default:
		measure.totals = Totals{ByteCount: int64(size), FileCount: 1}
	}
	return measure
}

// GetSealedTotals returns what is below the root of a sealed tree. A seal does not tell its directories from its files.
func GetSealedTotals(seal *pb.Seal) Totals {
	return Totals{ByteCount: int64(min(seal.GetSize(), math.MaxInt64)), FileCount: int64(max(seal.GetNodeCount(), 1) - 1)}
}

// WrapStore returns a store whose changes of Inode rows update usage.
func (usage *Usage) WrapStore(store kv.Store) kv.Store { return usageStore{store, usage} }

type usageStore struct {
	kv.Store
	usage *Usage
}

// recordChange precedes the replacement of the row key by value, or its deletion if value is nil.
func (store usageStore) recordChange(key, value []byte) {
	if key[0] == tablePin {
		store.usage.Direct.markChanged(getKeyNumber(key, 0))
	}
	if !IsInodeKey(key) {
		return
	}
	var previous, current inodeMeasure
	if encoded, isFound := store.Get(key); isFound {
		previous = measureInode(encoded)
	}
	if value != nil {
		current = measureInode(value)
	}
	store.usage.replaceInode(previous, current)
	if id := getKeyNumber(key, 0); fragment.IsDirectory(id) {
		store.usage.Direct.markChanged(id) // Its parent or its quota may be new.
	}
}

func (store usageStore) Set(key, value []byte) {
	store.recordChange(key, value)
	store.Store.Set(key, value)
}

func (store usageStore) Delete(key []byte) {
	store.recordChange(key, nil)
	store.Store.Delete(key)
}

// DeletePrefix relies on no command deleting the rows of several fragments by one prefix.
func (store usageStore) DeletePrefix(prefix []byte) {
	if len(prefix) >= rowKindIndex {
		if key := makeInodeKey(getKeyNumber(prefix, 0)); bytes.HasPrefix(key, prefix) {
			store.recordChange(key, nil)
		}
	}
	store.Store.DeletePrefix(prefix)
}
