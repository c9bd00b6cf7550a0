package pebblestore

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// rowReader implements kv.Reader for one group.
type rowReader struct {
	group  uint32
	source rowSource
	owner  *Store
}

// rowSource is the part of pebble.Reader that a rowReader needs.
type rowSource interface {
	Get(key []byte) ([]byte, io.Closer, error)
	NewIter(options *pebble.IterOptions) (*pebble.Iterator, error)
}

func (reader *rowReader) Get(key []byte) ([]byte, bool) {
	value, closer, err := reader.source.Get(buildKey(reader.group, kindRow, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	reader.owner.stopOnReadError(err)
	value = bytes.Clone(value)
	reader.owner.stopOnReadError(closer.Close())
	return value, true
}

// GetMany shares one iterator, which steps to a nearby key without searching each level again. The
// comparer's prefix is the whole key, so SeekPrefixGE finds only that key and uses the bloom filters.
func (reader *rowReader) GetMany(keys [][]byte, visit func(index int, value []byte)) {
	iterator, err := reader.source.NewIter(nil)
	reader.owner.stopOnReadError(err)
	defer func() { reader.owner.stopOnReadError(iterator.Close()) }()
	for index, key := range keys {
		if !iterator.SeekPrefixGE(buildKey(reader.group, kindRow, key)) {
			reader.owner.stopOnReadError(iterator.Error()) // The next seek would clear it.
			continue
		}
		value, err := iterator.ValueAndErr()
		reader.owner.stopOnReadError(err)
		visit(index, value)
	}
}

func (reader *rowReader) Scan(prefix, start []byte, visit func(key, value []byte) bool) {
	reader.owner.stopOnReadError(reader.scanRows(prefix, start, visit))
}

func (reader *rowReader) scanRows(prefix, start []byte, visit func(key, value []byte) bool) error {
	return reader.scanSelectedRows(prefix, start, nil, visit)
}

// scanSelectedRows reads no value of a key that isSelected rejects. isSelected may be nil.
func (reader *rowReader) scanSelectedRows(prefix, start []byte, isSelected func(key []byte) bool, visit func(key, value []byte) bool) (err error) {
	if bytes.Compare(start, prefix) < 0 {
		start = prefix
	}
	if !bytes.HasPrefix(start, prefix) {
		return nil
	}
	iterator, err := reader.source.NewIter(&pebble.IterOptions{
		LowerBound: buildKey(reader.group, kindRow, start),
		UpperBound: convertToPrefixEnd(buildKey(reader.group, kindRow, prefix)),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		key := iterator.Key()[keyPrefixLength:]
		if isSelected != nil && !isSelected(key) {
			continue
		}
		if value, err := iterator.ValueAndErr(); err != nil || !visit(key, value) {
			return err
		}
	}
	return nil
}

// findHighestKey returns the last key that starts with firstByte, or "" if there is none.
func (reader *rowReader) findHighestKey(firstByte byte) string {
	start := buildKey(reader.group, kindRow, []byte{firstByte})
	iterator, err := reader.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: convertToPrefixEnd(bytes.Clone(start))})
	reader.owner.stopOnReadError(err)
	defer func() { reader.owner.stopOnReadError(iterator.Close()) }()
	if !iterator.Last() {
		return ""
	}
	return string(iterator.Key()[keyPrefixLength:])
}

// convertToPrefixEnd changes a row key into the lowest key above all that start with it. The kind
// byte ends the carry.
func convertToPrefixEnd(key []byte) []byte {
	for key[len(key)-1] == 0xff {
		key = key[:len(key)-1]
	}
	key[len(key)-1]++
	return key
}

// groupStore implements core.GroupStore. It reads through the open batch, if there is one.
type groupStore struct {
	rowReader
	database *pebble.DB
	batch    *pebble.Batch
	// changes has the writes that are not in batch yet. The commands of one Commit mostly overwrite the
	// same few rows, and their replies need not wait for the batch.
	changes map[string]row
	cache   rowCache
}

func (store *groupStore) Get(key []byte) ([]byte, bool) {
	current, isKnown := store.changes[string(key)]
	if !isKnown {
		current, isKnown = store.cache.getRow(key)
	}
	if !isKnown {
		current.value, current.isFound = store.rowReader.Get(key)
		store.cache.setRow(string(key), current)
		if !current.isFound && len(key) > 0 {
			store.cache.loadHighestKey(key[0], store.findHighestKey)
		}
	}
	return current.value, current.isFound
}

func (store *groupStore) GetMany(keys [][]byte, visit func(index int, value []byte)) {
	store.writeChanges()
	store.rowReader.GetMany(keys, visit)
}

func (store *groupStore) Scan(prefix, start []byte, visit func(key, value []byte) bool) {
	store.writeChanges()
	store.rowReader.Scan(prefix, start, visit)
}

func (store *groupStore) openBatch() *pebble.Batch {
	if store.batch == nil {
		store.batch = store.database.NewIndexedBatch()
		store.source = store.batch
	}
	return store.batch
}

func (store *groupStore) Set(key, value []byte) { store.changeRow(key, row{value, true}) }

func (store *groupStore) Delete(key []byte) { store.changeRow(key, row{}) }

func (store *groupStore) DeletePrefix(prefix []byte) {
	store.writeChanges()
	start := buildKey(store.group, kindRow, prefix)
	stopOnError(store.openBatch().DeleteRange(start, convertToPrefixEnd(bytes.Clone(start)), nil))
	store.cache.dropRows()
}

func (store *groupStore) changeRow(key []byte, changed row) {
	if store.changes == nil {
		store.changes = map[string]row{}
	}
	store.changes[string(key)] = changed
}

// writeChanges moves changes to the batch in key order, in which the memory table inserts fastest.
func (store *groupStore) writeChanges() {
	for _, key := range slices.Sorted(maps.Keys(store.changes)) {
		changed, storedKey := store.changes[key], buildKey(store.group, kindRow, []byte(key))
		if changed.isFound {
			stopOnError(store.openBatch().Set(storedKey, changed.value, nil))
		} else {
			stopOnError(store.openBatch().Delete(storedKey, nil))
		}
		store.cache.setRow(key, changed)
	}
	store.changes = nil
}

func (store *groupStore) Commit(state *pb.RaftReplicaState) {
	if store.batch == nil {
		store.batch = store.database.NewBatch() // Nothing reads this one, so it needs no index.
	}
	store.writeChanges()
	setState(store.openBatch(), state)
	commitBatch(store.batch)
	store.batch, store.source = nil, store.database
}

func (store *groupStore) Destroy(tombstone *pb.RaftReplicaState) {
	stopOnError(store.openBatch().DeleteRange(buildKey(store.group, kindRow, nil), buildKey(store.group, kindEnd, nil), nil))
	store.changes = nil
	store.cache.dropRows()
	store.Commit(tombstone)
	stopOnError(store.database.Flush())
}
