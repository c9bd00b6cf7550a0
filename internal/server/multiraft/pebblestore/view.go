package pebblestore

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// View is a consistent snapshot of one group. It implements kv.Reader.
type View struct {
	rowReader
	pinned *pinnedSource
}

// OpenView returns the current rows of group and their state, which is nil if none is stored. Without an error,
// the caller must close the view.
func (store *Store) OpenView(group uint32) (*View, *pb.RaftReplicaState, error) {
	iterator, err := store.database.NewIter(nil)
	if err != nil {
		return nil, nil, err
	}
	pinned := &pinnedSource{iterator: iterator}
	view := &View{rowReader{group, pinned, store}, pinned}
	encoded, closer, err := pinned.Get(buildKey(group, kindState, nil))
	if errors.Is(err, pebble.ErrNotFound) {
		return view, nil, nil
	}
	state := &pb.RaftReplicaState{}
	if err == nil {
		err = errors.Join(state.UnmarshalVT(encoded), closer.Close())
	}
	if err != nil {
		view.Close()
		return nil, nil, err
	}
	return view, state, nil
}

// ScanRows is Scan from start on, but returns the error of a damaged block, which Store.GetDamage then
// reports too, instead of blocking.
func (view *View) ScanRows(start []byte, visit func(key, value []byte) bool) error {
	err := markDamage(view.scanRows(nil, start, visit))
	if errors.Is(err, diskio.ErrDamaged) {
		view.owner.recordDamage(err) // Pebble reports no damaged value block of a blob file by itself.
	}
	return err
}

// ScanValues visits the values of the keys that have prefix and are selected. It returns the error of a damaged block instead of blocking.
func (view *View) ScanValues(prefix []byte, isSelected func(key []byte) bool, visit func(value []byte) bool) error {
	return view.scanSelectedRows(prefix, nil, isSelected, func(_, value []byte) bool { return visit(value) })
}

// Close releases the files and memory tables of the view.
func (view *View) Close() { view.owner.stopOnReadError(view.pinned.iterator.Close()) }

// pinnedSource reads from clones of one iterator. A pebble.Snapshot would not do: an Ingestion removes
// the rows that it replaces from open snapshots too.
type pinnedSource struct {
	mutex    sync.Mutex
	iterator *pebble.Iterator
}

func (source *pinnedSource) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	return source.iterator.Clone(pebble.CloneOptions{IterOptions: options})
}

func (source *pinnedSource) Get(key []byte) (value []byte, closer io.Closer, err error) {
	iterator, err := source.NewIter(nil)
	if err != nil {
		return nil, nil, err
	}
	if iterator.SeekPrefixGE(key) && bytes.Equal(iterator.Key(), key) {
		if value, err = iterator.ValueAndErr(); err == nil {
			return value, iterator, nil
		}
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, nil, err
	}
	return nil, nil, pebble.ErrNotFound
}
