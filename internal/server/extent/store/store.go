// Package store keeps the extent replicas of one node on disk.
//
// Extents are appended as self-describing records to segment files, and a Pebble index maps each ID
// to its record. The segments may be on several disks. Memory use is bounded, and Open waits only for the records since the last checkpoint.
//
// Invariants:
//   - A record is fsynced before the index names it. A put therefore needs one fsync, which it
//     shares with concurrent puts; the index is not synced for it.
//   - Each open segment has an index row with the length that has been indexed. Open replays the
//     records after that length, and then seals the segment. A sealed segment is never appended to.
//   - A segment that Open has sealed keeps that length in another row. Each later Open replays it from there, before any Reclaim.
//   - The bytes of a record are deallocated only after the removal of its row is durable.
//   - An import deallocates only the records that it has parsed, and resumes after a crash. Damage costs only the records that it touches.
//   - Nothing is deallocated, and no replica is touched, until the index has been verified after Open.
//   - Each replica has one entry in the log of its shard, or in an eviction queue if it is demoted.
//     Each put and touch moves the entry to the end of the log.
//   - A replica counts as durable only while its disk is online. That of an offline disk is damaged, never absent.
//   - A verdict never applies to a replica that was put, touched or confirmed after its Audit began.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	formatVersion = 1
	// maxAncestorCount is the number of restarts that a log cursor stays valid for.
	maxAncestorCount    = 32
	defaultSegmentBytes = 1 << 30
	indexCacheBytes     = 32 << 20
	lockFileName        = "lock"
)

// ErrNotFound means that the store has no replica of an extent.
var ErrNotFound = extentrpc.ErrNotFound

// ErrConflict means that a request describes an extent differently than its stored replica.
var ErrConflict = errors.New("extent ID is in use for other content")

// Config configures a Store.
type Config struct {
	FileSystem FileSystem
	// Directory has the index.
	Directory string
	// Disks are the directories for segments, of which one may be Directory. nil means Directory alone.
	Disks []string
	// DiskFileSystem reaches the Disks other than Directory, whose failures are not the node's. nil means FileSystem.
	DiskFileSystem FileSystem
	// FstabPath lists the mount points that are no new disks while they are not mounted. So do the units in systemd/system beside it. "" means /etc/fstab.
	FstabPath string
	// Owner describes the node. A disk that has been labelled by another is not used.
	Owner string
	// ReserveBytes is the space that replicas leave free in each file system. 0 means 5% of it, from 512 MiB to 2 GiB, but at most half.
	ReserveBytes int64
	ShardCount   uint32
	// SegmentBytes is the length at which a segment is sealed. 0 means 1 GiB.
	SegmentBytes int64
	// VerificationTimeout is how long Open waits for IsVerified. 0 means 1 s, and a negative value not at all.
	VerificationTimeout time.Duration
	// AttachTimeout is how long Open waits for each disk, which otherwise comes online later. 0 means 3 s.
	AttachTimeout time.Duration
	Logger        *slog.Logger
	// OnFatalError is called when an fsync in Directory fails, after which the lane refuses every put.
	OnFatalError func(error)
	// OnDamage is called when the index turns out to be damaged. A call that needs a damaged row fails.
	OnDamage func(error)
}

// Store is safe for concurrent use. No method may be called during or after Close.
type Store struct {
	config   Config
	index    *pebble.DB
	identity *pb.ExtentStoreIdentity

	slots       []*diskSlot
	indexDevice uint64
	// diskWorkers counts the goroutines that may be blocked in a disk while their callers continue.
	diskWorkers sync.WaitGroup
	// attachingDisks has the number of each disk whose attachment is in progress.
	attachingDisks sync.Map
	// attachMutex serialises the changes of disks and diskRows, whose values are immutable. It is locked before updateMutex, and
	// never during I/O on a disk.
	attachMutex sync.Mutex
	disks       atomic.Pointer[map[uint32]*disk]
	diskRows    atomic.Pointer[pb.ExtentDisks]
	// unreplayedDisks has the number of each disk that had an open segment at Open that the index may describe incompletely, until its replay.
	unreplayedDisks sync.Map
	// offlineCount counts the failures of disks, and queuedOfflineCount those whose replicas are in the repair queue.
	offlineCount, queuedOfflineCount atomic.Uint64

	// updateMutex serialises index updates. It is never held during an fsync.
	updateMutex sync.Mutex
	// state is immutable. It is replaced after the batch that stores it is visible.
	state atomic.Pointer[pb.ExtentStoreState]
	// audits is guarded by updateMutex.
	audits map[*Audit]struct{}

	// evictionStarts has, by the prefix of an eviction queue, a sequence below which it has only deleted rows.
	// It is guarded by updateMutex.
	evictionStarts map[byte]uint64

	rebuiltLogs  rebuiltLogs
	verification verification

	// reclaimMutex serialises Reclaim.
	reclaimMutex sync.Mutex
	// hasUnsyncedUpdates and hasGarbage keep an idle store from doing I/O.
	hasUnsyncedUpdates atomic.Bool
	hasGarbage         atomic.Bool
}

// Open opens or creates the store in config.Directory.
func Open(config Config) (*Store, error) {
	if config.SegmentBytes == 0 {
		config.SegmentBytes = defaultSegmentBytes
	}
	if len(config.Disks) == 0 {
		config.Disks = []string{config.Directory}
	}
	config.DiskFileSystem = cmp.Or(config.DiskFileSystem, config.FileSystem)
	store := &Store{config: config, audits: map[*Audit]struct{}{}, evictionStarts: map[byte]uint64{}}
	store.disks.Store(&map[uint32]*disk{})
	directory := config.Directory
	if slices.Contains(config.Disks, directory) {
		directory = store.getSegmentDirectory(directory)
	}
	if err := createDirectories(config.FileSystem, directory); err != nil {
		return nil, fmt.Errorf("create extent store %q: %w", config.Directory, err)
	}
	store.indexDevice = store.getDevice(config.Directory)
	options := &pebble.Options{
		FS:                 config.FileSystem,
		CacheSize:          indexCacheBytes,
		FormatMajorVersion: pebble.FormatValueSeparation,
	}
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { store.reportDamage(diskio.DescribeCorruption(info)) },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	var err error
	if store.index, err = diskio.OpenDatabase(store.getIndexDirectory(), options, "extent index", config.Logger); err != nil {
		return nil, fmt.Errorf("open index of extent store %q: %w", config.Directory, err)
	}
	if err := store.recoverState(); err != nil {
		store.stopVerification()
		return nil, errors.Join(fmt.Errorf("recover extent store %q: %w", config.Directory, diskio.MarkDamage(err)), store.closeDisks(), store.index.Close())
	}
	return store, nil
}

// Close seals the open segments and closes the index.
func (store *Store) Close() error {
	store.stopVerification()
	return errors.Join(store.closeDisks(), store.SyncIndex(), store.index.Close())
}

func (store *Store) closeDisks() (err error) {
	store.diskWorkers.Wait()
	for _, slot := range store.slots {
		if disk := slot.disk.Load(); disk != nil {
			err = errors.Join(err, store.closeDisk(disk))
		}
	}
	return err
}

// GetState returns the store's counters. The caller must not modify them.
func (store *Store) GetState() *pb.ExtentStoreState { return store.state.Load() }

func (store *Store) recoverState() error {
	state := &pb.ExtentStoreState{}
	if _, err := rows.Get(store.index, []byte{prefixState}, state); err != nil {
		return err
	}
	isCounted, err := store.startVerification(state)
	if err != nil {
		return err
	}
	store.state.Store(state)
	store.hasGarbage.Store(true)
	if err := store.startIncarnation(); err != nil {
		return err
	}
	diskRows := &pb.ExtentDisks{}
	if _, err := rows.Get(store.index, []byte{prefixDisks}, diskRows); err != nil {
		return err
	}
	store.diskRows.Store(diskRows)
	if err := store.findUnreplayedDisks(); err != nil {
		return err
	}
	if err := store.attachDisks(); err != nil {
		return err
	}
	if isCounted {
		return store.finishVerification()
	}
	if err := store.SyncIndex(); err != nil {
		return err
	}
	store.finishVerificationLater()
	return nil
}

func (store *Store) getIndexDirectory() string {
	return store.config.FileSystem.PathJoin(store.config.Directory, "index")
}

// ScrubIndex verifies the files of the index once, and calls OnDamage if one is damaged.
func (store *Store) ScrubIndex(ctx context.Context) error {
	err := diskio.ScrubDatabase(ctx, store.index, store.config.FileSystem, store.getIndexDirectory())
	if errors.Is(err, diskio.ErrDamaged) {
		store.reportDamage(err)
	}
	return err
}

func (store *Store) reportDamage(err error) {
	store.config.OnDamage(fmt.Errorf("extent index: %w", err))
}

// startIncarnation records where the previous incarnation's logs end. Later sequence numbers may
// have been seen by other nodes, but were lost in a crash or with a newer disk, and are used again.
func (store *Store) startIncarnation() error {
	identity := &pb.ExtentStoreIdentity{}
	isFound, err := rows.Get(store.index, []byte{prefixIdentity}, identity)
	switch {
	case err != nil:
		return err
	case !isFound:
		identity.FormatVersion, identity.ShardCount = formatVersion, store.config.ShardCount
	case identity.FormatVersion != formatVersion:
		return fmt.Errorf("disk format version is %d, but this program supports %d", identity.FormatVersion, formatVersion)
	case identity.ShardCount != store.config.ShardCount:
		return fmt.Errorf("stored shard count is %d, but the configured one is %d", identity.ShardCount, store.config.ShardCount)
	default:
		end := &pb.ExtentLogCursor{Incarnation: identity.Incarnation, Sequence: store.GetState().LastSequence}
		identity.Ancestors = append(identity.Ancestors[max(0, len(identity.Ancestors)+1-maxAncestorCount):], end)
	}
	identity.Incarnation = rand.Uint64()
	store.identity = identity
	return store.updateIndex(func(update *indexUpdate) { update.SetRow([]byte{prefixIdentity}, identity) })
}
