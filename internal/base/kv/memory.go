package kv

import (
	"bytes"

	"github.com/google/btree"
)

type row struct{ key, value []byte }

// Memory is a Store in memory. It is not safe for concurrent use.
type Memory struct{ rows *btree.BTreeG[row] }

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{btree.NewG(32, func(a, b row) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// Clone returns an independent copy in constant time.
func (memory *Memory) Clone() *Memory { return &Memory{memory.rows.Clone()} }

// Get implements Reader.
func (memory *Memory) Get(key []byte) ([]byte, bool) {
	stored, found := memory.rows.Get(row{key: key})
	return stored.value, found
}

// GetMany implements Reader.
func (memory *Memory) GetMany(keys [][]byte, visit func(index int, value []byte)) {
	for index, key := range keys {
		if value, found := memory.Get(key); found {
			visit(index, value)
		}
	}
}

// Scan implements Reader.
func (memory *Memory) Scan(prefix, start []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(start, prefix) < 0 {
		start = prefix
	}
	memory.rows.AscendGreaterOrEqual(row{key: start}, func(stored row) bool {
		return bytes.HasPrefix(stored.key, prefix) && visit(stored.key, stored.value)
	})
}

// Set implements Store.
func (memory *Memory) Set(key, value []byte) { memory.rows.ReplaceOrInsert(row{key, value}) }

// Delete implements Store.
func (memory *Memory) Delete(key []byte) { memory.rows.Delete(row{key: key}) }

// DeletePrefix implements Store.
func (memory *Memory) DeletePrefix(prefix []byte) {
	memory.Clone().Scan(prefix, nil, func(key, _ []byte) bool {
		memory.Delete(key)
		return true
	})
}
