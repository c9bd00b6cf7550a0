// Package cache keeps other sites' data on a node's disk, and decides what the node evicts.
//
// The unit of the index and of eviction is a chunk: the cached blocks of one aligned MiB of an extent,
// or the record with the listing or the inline content of a fragment.
// Chunks are appended to sparse segment files, and a Pebble index has their rows and the eviction queues. A short record is in its row.
// So neither memory nor the time of Open follows the size of the cache.
//
// Invariants:
//   - Every read is verified against checksums that cover the extent's ID and the block's index. The
//     segments are therefore never fsynced: a row whose bytes were lost is a miss, and is removed.
//   - Each row has one entry in one queue, whose key is the time of its last use.
//   - Each byte of a segment belongs to a row or to a garbage row, or lies beyond CacheState.end_position.
//   - An index that is damaged is discarded with its segments.
//
// journal/site-cache.md explains the design.
package cache

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

const (
	// formatName is the subdirectory of this format. Open deletes all others.
	formatName = "format-2"
	// damageMarkerName is a file whose presence makes Open discard the cache.
	damageMarkerName = "damaged"
	indexCacheBytes  = 32 << 20
	// checkpointSpacing separates the index syncs during a fill, and so bounds what a crash loses.
	checkpointSpacing = 50 * time.Millisecond
)

// DemotedReplicas is the two eviction queues of the replicas that moves have left behind.
type DemotedReplicas interface {
	GetDemotedBytes(isReused bool) int64
	GetOldestDemoted(isReused bool) (age time.Duration, isFound bool, err error)
	EvictOldestDemoted(isReused bool) error
}

// Config configures a Cache.
type Config struct {
	Directory string
	// IndexFileSystem reaches the same files as package os.
	IndexFileSystem vfs.FS
	Demoted         DemotedReplicas
	Logger          *slog.Logger
	// OnFatalError is called when the index is corrupt. The next Open discards it.
	OnFatalError func(error)
}

// Cache is safe for concurrent use. No method may be called during or after Close.
type Cache struct {
	config Config
	// directory is the subdirectory formatName.
	directory string
	index     *pebble.DB
	isOpen    atomic.Bool
	// A time in the index is startTimeNs plus the monotonic time since startedAt.
	startTimeNs uint64
	startedAt   clock.Instant
	// state is immutable. It is replaced after the batch that stores it is visible.
	state atomic.Pointer[pb.CacheState]

	// mutex serialises index updates, and guards the next four fields. It is never held during I/O on a segment.
	mutex sync.Mutex
	// queueStarts has, by queue, a time below which it has only deleted entries.
	queueStarts   [queueCount]uint64
	reservedBytes [purposeCount]int64
	// garbage mirrors the garbage rows that no Reclaim has taken.
	garbage      []segmentRange
	garbageBytes int64

	// writeMutex serialises the writes to segments. Nearly all go to the last one, whose inode the kernel locks, and threads spin while they wait for that.
	writeMutex sync.Mutex

	// reclaimMutex serialises Reclaim. It is locked before mutex.
	reclaimMutex       sync.Mutex
	hasUnsyncedUpdates atomic.Bool
	// fills wakes the goroutine that syncs the index.
	fills   chan struct{}
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// Open opens the cache in config.Directory, or starts an empty one if that fails.
func Open(config Config) (*Cache, error) {
	cache, err := openIndex(config)
	if err != nil {
		config.Logger.Warn("discarding the site cache", "directory", config.Directory, "error", err)
		if renameErr := os.Rename(filepath.Join(config.Directory, formatName), filepath.Join(config.Directory, rand.Text())); renameErr != nil {
			return nil, errors.Join(err, renameErr)
		}
		if cache, err = openIndex(config); err != nil {
			return nil, err
		}
	}
	var ctx context.Context
	ctx, cache.cancel = context.WithCancel(context.Background())
	cache.workers.Go(cache.deleteOtherFormats)
	cache.workers.Go(func() { cache.checkpointFills(ctx) })
	return cache, nil
}

func openIndex(config Config) (cache *Cache, err error) {
	cache = &Cache{config: config, directory: filepath.Join(config.Directory, formatName), fills: make(chan struct{}, 1)}
	if err := os.MkdirAll(cache.getSegmentDirectory(), 0o700); err != nil {
		return nil, err
	}
	if cause, err := os.ReadFile(filepath.Join(cache.directory, damageMarkerName)); err == nil {
		return nil, fmt.Errorf("the index was corrupt: %s", cause)
	}
	options := &pebble.Options{FS: config.IndexFileSystem, CacheSize: indexCacheBytes, FormatMajorVersion: pebble.FormatValueSeparation}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EventListener = &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) { cache.reportDamage(info.Details) }}
	if cache.index, err = diskio.OpenDatabase(filepath.Join(cache.directory, "index"), options, "site cache index", config.Logger); err != nil {
		return nil, err
	}
	if err := cache.recoverState(); err != nil {
		return nil, errors.Join(err, cache.index.Close())
	}
	cache.isOpen.Store(true)
	return cache, nil
}

func (cache *Cache) reportDamage(cause error) {
	if err := errors.Join(cause, os.WriteFile(filepath.Join(cache.directory, damageMarkerName), []byte(cause.Error()), 0o600)); cache.isOpen.Load() {
		cache.config.OnFatalError(fmt.Errorf("the index of the site cache is corrupt, and the next start discards it: %w", err))
	}
}

// ScrubIndex verifies the files of the index once, and calls OnFatalError if one is damaged.
func (cache *Cache) ScrubIndex(ctx context.Context) error {
	directory := filepath.Join(cache.directory, "index")
	err := diskio.ScrubDatabase(ctx, cache.index, cache.config.IndexFileSystem, directory)
	if !errors.Is(err, diskio.ErrDamaged) {
		return err
	}
	cache.reportDamage(fmt.Errorf("a file in %q fails its verification", directory)) // The remedy in err does not apply.
	return nil
}

func (cache *Cache) recoverState() error {
	state := &pb.CacheState{}
	if _, err := rows.Get(cache.index, rows.MakeKey(prefixState), state); err != nil {
		return err
	}
	state.QueueBytes = append(state.QueueBytes, make([]int64, max(0, queueCount-len(state.QueueBytes)))...)
	cache.state.Store(state)
	cache.startTimeNs, cache.startedAt = max(state.LastTimeNs, uint64(clock.GetWallTime().UnixNano())), clock.Now()
	return errors.Join(cache.loadGarbage(), cache.truncateSegments(state.EndPosition))
}

func (cache *Cache) getTimeNs() uint64 {
	return cache.startTimeNs + uint64(clock.Now().Sub(cache.startedAt))
}

func (cache *Cache) deleteOtherFormats() {
	entries, err := os.ReadDir(cache.config.Directory)
	for _, entry := range entries {
		if entry.Name() != formatName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(cache.config.Directory, entry.Name())))
		}
	}
	if err != nil {
		cache.config.Logger.Warn("cannot delete a previous site cache", "error", err)
	}
}

func (cache *Cache) requestCheckpoint() {
	select {
	case cache.fills <- struct{}{}:
	default:
	}
}

func (cache *Cache) checkpointFills(ctx context.Context) {
	for {
		select {
		case <-cache.fills:
		case <-ctx.Done():
			return
		}
		if err := cache.Checkpoint(); err != nil {
			cache.config.Logger.Warn("cannot sync the index of the site cache", "error", err)
		}
		_ = clock.SleepFor(ctx, checkpointSpacing) // The select notices a cancellation.
	}
}

// Checkpoint syncs the index if it has changed. Writes start one by themselves, but reads do not.
func (cache *Cache) Checkpoint() error {
	if !cache.hasUnsyncedUpdates.Swap(false) {
		return nil
	}
	return cache.index.LogData(nil, pebble.Sync)
}

// Close waits for the background work and closes the index.
func (cache *Cache) Close() error {
	cache.cancel()
	cache.workers.Wait()
	return errors.Join(cache.Checkpoint(), cache.index.Close())
}
