// Package kv defines the ordered key-value view that a replicated state machine has of its own
// rows, and an in-memory implementation.
//
// No method returns an error: a replica that cannot read or write its state stops the process.
package kv

// Reader reads the rows of one Raft group.
type Reader interface {
	// Get returns the value of key. The caller may keep the value but must not change it.
	Get(key []byte) (value []byte, found bool)
	// GetMany is Get for each key. It calls visit, in the order of keys, for those that have a row, and
	// is several times faster than Get if the keys ascend in small steps. value is valid only during
	// the call, and visit must not write to the store.
	GetMany(keys [][]byte, visit func(index int, value []byte))
	// Scan calls visit for each row whose key has prefix and is not below start, in key order, until
	// visit returns false. start may be nil. key and value are valid only during the call, and visit
	// must not write to the store.
	Scan(prefix, start []byte, visit func(key, value []byte) bool)
}

// Store reads and writes the rows of one Raft group. Reads observe earlier writes. The caller must
// not change a key or value after passing it.
type Store interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	// DeletePrefix deletes all rows whose key has prefix. Its cost does not depend on their number, but it slows
	// later reads a little, so it is for long ranges only.
	DeletePrefix(prefix []byte)
}
