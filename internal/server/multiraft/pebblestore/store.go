// Package pebblestore keeps the rows of all Raft groups of a node in one Pebble database.
//
// Pebble's own write-ahead log is off: after a crash the database is at its last flush, and the Raft
// log replays the rest.
//
// Invariants:
//   - A group's pb.RaftReplicaState changes atomically with its rows.
//   - A replica never skips a command. A read of a damaged row never returns, and any other failed read or write stops
//     the process. Only a failed flush or compaction is repeated; commits block once the memtables are full.
package pebblestore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

// A key is the big-endian group number, one of these kinds, and for a row the application's key.
const (
	kindState = iota
	kindRow
	kindEnd
	keyPrefixLength = 5
)

func buildKey(group uint32, kind byte, suffix []byte) []byte {
	key := binary.BigEndian.AppendUint32(make([]byte, 0, keyPrefixLength+len(suffix)), group)
	return append(append(key, kind), suffix...)
}

const (
	// memtableSize is the period in which overwritten and deleted values cost no disk write.
	memtableSize = 64 << 20
	// cacheSize includes the memtables.
	cacheSize = 320 << 20
	// minSeparatedValueSize is the size from which a value is stored outside the LSM tree.
	minSeparatedValueSize = 4 << 10
)

// Store implements core.Store.
type Store struct {
	database *pebble.DB
	options  *pebble.Options
	// files is the file system of options without the checks of diskio.OpenDatabase.
	files     vfs.FS
	directory string
	// intact ends with the first damage as its cause.
	intact      context.Context
	markDamaged context.CancelCauseFunc
	// incomingDirectory holds the tables of snapshots that are not ingested yet.
	incomingDirectory string
	ingestionCount    atomic.Uint64
	// generation increases when an Ingestion has replaced rows, which bypasses the row caches.
	generation atomic.Uint64
	// isFlushing states that a flush of StartFlush is in progress.
	isFlushing atomic.Bool
	// isReclaiming states that ReclaimSpace is in progress.
	isReclaiming atomic.Bool
	tasks        sync.WaitGroup
}

// Open opens or creates the database in directory, and locks it against other processes.
func Open(directory string, logger *slog.Logger, onFailure diskio.FailureHandler, reads *diskio.ReadMeter) (*Store, error) {
	return openDatabase(directory, buildOptions(reads.WrapFileSystem(onFailure.WrapFileSystem(vfs.Default))), logger)
}

func openDatabase(directory string, options *pebble.Options, logger *slog.Logger) (*Store, error) {
	store := &Store{options: options, files: options.FS, directory: directory, incomingDirectory: filepath.Join(directory, "incoming")}
	store.intact, store.markDamaged = context.WithCancelCause(context.Background())
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { store.recordDamage(diskio.DescribeCorruption(info)) },
	}
	options.Experimental.ValueSeparationPolicy = store.wrapSeparationPolicy(options.Experimental.ValueSeparationPolicy)
	var err error
	if store.database, err = diskio.OpenDatabase(directory, store.options, "state database", logger); err != nil {
		return nil, fmt.Errorf("open state database %q: %w", directory, err)
	}
	if err := errors.Join(options.FS.RemoveAll(store.incomingDirectory), options.FS.MkdirAll(store.incomingDirectory, 0o700)); err != nil {
		return nil, errors.Join(err, store.database.Close())
	}
	return store, nil
}

func buildOptions(files vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion:          pebble.FormatValueSeparation,
		FS:                          files,
		DisableWAL:                  true,
		CacheSize:                   cacheSize,
		MemTableSize:                memtableSize,
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       2, // With more, the last deletions of an idle node stay in level 0 and free nothing.
		L0StopWritesThreshold:       24,
		LBaseMaxBytes:               4 * memtableSize,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	// Without the write-ahead log, an ingestion that is queued as a memtable would not be durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Compactions move references to large values, not the values. See journal/raft-log.md.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: minSeparatedValueSize, MaxBlobReferenceDepth: 10,
			RewriteMinimumAge: minBlobRewriteAge, TargetGarbageRatio: 0.2,
		}
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // The other levels inherit it.
	options.TargetFileSizes[0] = 16 << 20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.EnsureDefaults()
	return options
}

func stopOnError(err error) {
	if err != nil {
		diskio.ExitProcess(slog.Default(), fmt.Errorf("state database: %w", diskio.MarkDamage(err)))
	}
}

// stopOnReadError blocks its goroutine for good if err is damage, and reports that to GetDamage. The log and the
// votes of the node do not depend on rows, and its groups may need them to rebuild another replica.
func (store *Store) stopOnReadError(err error) {
	if err = markDamage(err); errors.Is(err, diskio.ErrDamaged) {
		store.recordDamage(err)
		select {}
	}
	stopOnError(err)
}

// markDamage is diskio.MarkContentDamage with the name of the file, if Pebble knows it.
func markDamage(err error) error {
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return diskio.DescribeCorruption(*info)
	}
	return diskio.MarkContentDamage(err)
}

// Close flushes and closes the database. No view or GroupStore may be in use.
func (store *Store) Close() error {
	store.tasks.Wait()
	return errors.Join(store.database.Flush(), store.database.Close())
}

// LoadStates returns the state of every stored replica and tombstone.
func (store *Store) LoadStates() (states []*pb.RaftReplicaState, err error) {
	iterator, err := store.database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = markDamage(errors.Join(err, iterator.Close())) }()
	for isValid := iterator.First(); isValid; {
		state := &pb.RaftReplicaState{}
		if err := state.UnmarshalVT(iterator.Value()); err != nil || string(iterator.Key()) != string(buildKey(state.Group, kindState, nil)) {
			return nil, errors.Join(fmt.Errorf("key %x of the state database is not a replica state", iterator.Key()), err)
		}
		states = append(states, state)
		isValid = iterator.SeekGE(buildKey(state.Group, kindEnd, nil))
	}
	return states, nil
}

// Create implements core.Store.
func (store *Store) Create(states []*pb.RaftReplicaState, done func()) {
	store.tasks.Go(func() {
		batch := store.database.NewBatch()
		for _, state := range states {
			setState(batch, state)
		}
		commitBatch(batch)
		stopOnError(store.database.Flush())
		done()
	})
}

// Flush implements core.Store.
func (store *Store) Flush(done func()) {
	store.tasks.Go(func() {
		stopOnError(store.database.Flush())
		done()
	})
}

// StartFlush is Flush without a callback. Calls do not accumulate goroutines while the disk fails.
func (store *Store) StartFlush() {
	if !store.isFlushing.Swap(true) {
		store.Flush(func() { store.isFlushing.Store(false) })
	}
}

// OpenGroup implements core.Store.
func (store *Store) OpenGroup(group uint32) core.GroupStore {
	return &groupStore{rowReader: rowReader{group, store.database, store}, database: store.database, cache: rowCache{storeGeneration: &store.generation}}
}

// ViewGroup calls view with a consistent snapshot of a group. state is nil if none is stored.
func (store *Store) ViewGroup(group uint32, view func(state *pb.RaftReplicaState, rows kv.Reader)) {
	rows, state, err := store.OpenView(group)
	store.stopOnReadError(err)
	defer rows.Close()
	view(state, rows)
}

// Scrub verifies all files of the database once. Damage is also reported by GetDamage.
func (store *Store) Scrub(ctx context.Context) error {
	err := diskio.ScrubDatabase(ctx, store.database, store.files, store.directory)
	if errors.Is(err, diskio.ErrDamaged) {
		store.recordDamage(err)
	}
	return err
}

func (store *Store) recordDamage(err error) {
	store.markDamaged(fmt.Errorf("state database: %w", err))
}

// GetDamage returns the first damage that Scrub, a read or a compaction has met, or nil. The caller must end the process.
func (store *Store) GetDamage() error { return context.Cause(store.intact) }

// NotifyDamage calls onDamage on a new goroutine once GetDamage is not nil.
func (store *Store) NotifyDamage(onDamage func(error)) {
	context.AfterFunc(store.intact, func() { onDamage(store.GetDamage()) })
}

func encodeState(state *pb.RaftReplicaState) (key, value []byte) {
	value, err := state.MarshalVT()
	stopOnError(err)
	return buildKey(state.Group, kindState, nil), value
}

func setState(batch *pebble.Batch, state *pb.RaftReplicaState) {
	key, value := encodeState(state)
	stopOnError(batch.Set(key, value, nil))
}

func commitBatch(batch *pebble.Batch) {
	stopOnError(batch.Commit(pebble.NoSync))
	stopOnError(batch.Close())
}
