package state

import (
	"bytes"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var inlineLengthField = new(pb.Inode).ProtoReflect().Descriptor().Fields().ByName("inline_length").Number()

// Usage counts the fragments that a replica owns, and the bytes of their inodes and inline content. It is no part of the replicated
// state: a replica adds the Inode rows of one snapshot, and the changes of each later command. It is safe for concurrent use.
type Usage struct{ fragmentCount, byteCount atomic.Int64 }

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
}

// GetCounts returns the totals. They are too low until all rows of the snapshot are added.
func (usage *Usage) GetCounts() (fragmentCount, byteCount uint64) {
	return uint64(max(0, usage.fragmentCount.Load())), uint64(max(0, usage.byteCount.Load()))
}

// AddInode adds the value of an Inode row.
func (usage *Usage) AddInode(encoded []byte) {
	usage.fragmentCount.Add(1)
	usage.byteCount.Add(measureInode(encoded))
}

// measureInode does not decode the inode, which would allocate for each link and slice.
func measureInode(encoded []byte) int64 {
	for rest := encoded; len(rest) > 0; {
		number, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			break
		}
		if number == inlineLengthField {
			inlineLength, _ := protowire.ConsumeVarint(rest[protowire.SizeTag(number):])
			return int64(len(encoded)) + int64(inlineLength)
		}
		rest = rest[length:]
	}
	return int64(len(encoded))
}

// WrapStore returns a store whose changes of Inode rows update usage.
func (usage *Usage) WrapStore(store kv.Store) kv.Store { return usageStore{store, usage} }

type usageStore struct {
	kv.Store
	usage *Usage
}

// subtractRow precedes the replacement or deletion of the row key.
func (store usageStore) subtractRow(key []byte) {
	if !IsInodeKey(key) {
		return
	}
	if encoded, isFound := store.Get(key); isFound {
		store.usage.fragmentCount.Add(-1)
		store.usage.byteCount.Add(-measureInode(encoded))
	}
}

func (store usageStore) Set(key, value []byte) {
	store.subtractRow(key)
	if IsInodeKey(key) {
		store.usage.AddInode(value)
	}
	store.Store.Set(key, value)
}

func (store usageStore) Delete(key []byte) {
	store.subtractRow(key)
	store.Store.Delete(key)
}

// DeletePrefix relies on no command deleting the rows of several fragments by one prefix.
func (store usageStore) DeletePrefix(prefix []byte) {
	if len(prefix) >= rowKindIndex {
		if key := makeInodeKey(getKeyNumber(prefix, 0)); bytes.HasPrefix(key, prefix) {
			store.subtractRow(key)
		}
	}
	store.Store.DeletePrefix(prefix)
}
