// Package rows reads and writes the typed rows of the Pebble indexes of the extent store and the site cache.
package rows

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// MakeKey returns prefix followed by values in big-endian order.
func MakeKey(prefix byte, values ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(values)), prefix)
	for _, value := range values {
		key = binary.BigEndian.AppendUint64(key, value)
	}
	return key
}

// GetKeyValue returns the value at position in a key that MakeKey made.
func GetKeyValue(key []byte, position int) uint64 { return binary.BigEndian.Uint64(key[1+8*position:]) }

type row interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Number is a row that holds one integer.
type Number int64

// MarshalVT encodes the row.
func (number Number) MarshalVT() ([]byte, error) {
	return binary.BigEndian.AppendUint64(nil, uint64(number)), nil
}

// UnmarshalVT decodes the row.
func (number *Number) UnmarshalVT(value []byte) error {
	_, err := binary.Decode(value, binary.BigEndian, (*int64)(number))
	return err
}

// Get decodes the row at key into destination and reports whether it exists.
func Get(reader pebble.Reader, key []byte, destination row) (bool, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = errors.Join(destination.UnmarshalVT(value), closer.Close())
	}
	if err != nil {
		return false, fmt.Errorf("read index row %x: %w", key, err)
	}
	return true, nil
}

// Visit decodes the rows in [start, end) in order and passes them to visit until it returns
// false. The key is valid only during the call.
func Visit[Row any, Pointer interface {
	*Row
	row
}](reader pebble.Reader, start, end []byte, visit func(key []byte, value Pointer) bool) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value := Pointer(new(Row))
		if err = value.UnmarshalVT(iterator.Value()); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

// Batch is an atomic change of an index that reads its own writes. After the first error, it cannot be committed.
type Batch struct {
	batch *pebble.Batch
	Err   error
}

// NewBatch returns an empty Batch, which the caller must close.
func NewBatch(index *pebble.DB) Batch { return Batch{batch: index.NewIndexedBatch()} }

// Close discards the changes that have not been committed.
func (batch *Batch) Close() { batch.RecordError(batch.batch.Close()) }

// IsEmpty reports whether the batch has no change.
func (batch *Batch) IsEmpty() bool { return batch.batch.Empty() }

// Commit makes the changes visible, without syncing them.
func (batch *Batch) Commit() error {
	if batch.Err != nil {
		return batch.Err
	}
	return batch.batch.Commit(pebble.NoSync)
}

// RecordError sets Err, unless it is set.
func (batch *Batch) RecordError(err error) {
	if batch.Err == nil {
		batch.Err = err
	}
}

// GetRow is Get for the index with the batch's changes.
func (batch *Batch) GetRow(key []byte, destination row) bool {
	isFound, err := Get(batch.batch, key, destination)
	batch.RecordError(err)
	return isFound
}

// SetRow adds or replaces the row at key.
func (batch *Batch) SetRow(key []byte, source interface{ MarshalVT() ([]byte, error) }) {
	value, err := source.MarshalVT()
	batch.RecordError(err)
	batch.RecordError(batch.batch.Set(key, value, nil))
}

// DeleteRow removes the row at key, if there is one.
func (batch *Batch) DeleteRow(key []byte) { batch.RecordError(batch.batch.Delete(key, nil)) }

// DeleteRows removes the rows in [start, end).
func (batch *Batch) DeleteRows(start, end []byte) {
	batch.RecordError(batch.batch.DeleteRange(start, end, nil))
}

// AddNumber adds delta to the Number at key, which is 0 if it is absent.
func (batch *Batch) AddNumber(key []byte, delta int) {
	var number Number
	batch.GetRow(key, &number)
	batch.SetRow(key, number+Number(delta))
}
