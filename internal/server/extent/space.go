package extent

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/server/extent/cache"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	// The default reserve is a twentieth of the file system within these limits, and at most half of it.
	minDefaultReserveBytes = 512 << 20
	maxDefaultReserveBytes = 2 << 30
)

// spaceManager admits writes to the store and the cache, and evicts to make space for them.
// Evictable bytes are cached blocks and demoted replicas.
type spaceManager struct {
	directory string
	store     *store.Store
	cache     *cache.Cache

	capacityBytes, cacheLimitBytes, reserveBytes int64
	// pendingBytes counts the admitted writes that have not ended.
	pendingBytes atomic.Int64
	// availableBytes is the space for replicas, including evictable bytes, at the last measureSpace.
	availableBytes atomic.Int64
	// usableBytes is the part of capacityBytes that other files in the file system left then.
	usableBytes atomic.Int64
	// writeMutex is held for reading by each admitted write. It is locked before evictionMutex.
	writeMutex    sync.RWMutex
	evictionMutex sync.Mutex
}

func newSpaceManager(config ServiceConfig, replicas *store.Store, blocks *cache.Cache) (*spaceManager, error) {
	totalBytes, _, err := getFileSystemBytes(config.Directory)
	if err != nil {
		return nil, err
	}
	space := &spaceManager{directory: config.Directory, store: replicas, cache: blocks}
	space.reserveBytes = cmp.Or(config.ReserveBytes, min(max(totalBytes/20, minDefaultReserveBytes), maxDefaultReserveBytes, totalBytes/2))
	space.capacityBytes = min(cmp.Or(config.CapacityBytes, totalBytes), max(0, totalBytes-space.reserveBytes))
	space.cacheLimitBytes = cmp.Or(config.CacheBytes, space.capacityBytes/10)
	return space, space.enforceLimits()
}

func getFileSystemBytes(directory string) (totalBytes, freeBytes int64, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return int64(status.Blocks) * status.Frsize, int64(status.Bavail) * status.Frsize, nil
}

func (space *spaceManager) getEvictableBytes() int64 {
	return space.cache.GetByteCount()
}

// getCacheLimit returns the most evictable bytes that the replicas leave space for.
func (space *spaceManager) getCacheLimit() int64 {
	return min(space.cacheLimitBytes, space.availableBytes.Load())
}

// getUnusedBytes returns the space that is left without eviction. It is negative above a limit.
func (space *spaceManager) getUnusedBytes() (int64, error) {
	_, freeBytes, err := getFileSystemBytes(space.directory)
	return space.computeUnusedBytes(freeBytes, space.store.GetState().ReplicaBytes+space.getEvictableBytes()) - space.pendingBytes.Load(), err
}

// computeUnusedBytes limits freeBytes of the file system by the reserve, and by the capacity that storedBytes leave.
func (space *spaceManager) computeUnusedBytes(freeBytes, storedBytes int64) int64 {
	return min(space.capacityBytes-storedBytes, freeBytes-space.reserveBytes)
}

// reserveReplica admits a write of byteCount bytes that leaves headroomPercent of usableBytes unused
// or evictable. The caller must call release after it.
func (space *spaceManager) reserveReplica(byteCount int64, headroomPercent uint32) (release func(), err error) {
	headroomBytes := space.usableBytes.Load() / 100 * int64(min(headroomPercent, 100))
	release = func() {
		space.pendingBytes.Add(-byteCount)
		space.writeMutex.RUnlock()
	}
	for err == nil {
		space.writeMutex.RLock()
		space.pendingBytes.Add(byteCount)
		unusedBytes, statErr := space.getUnusedBytes()
		if statErr == nil && unusedBytes >= 0 && unusedBytes+space.getEvictableBytes() >= headroomBytes {
			return release, nil
		}
		release()
		if err = cmp.Or(statErr, space.checkHeadroom(byteCount, headroomBytes)); err == nil {
			err = space.makeSpace(byteCount)
		}
	}
	return nil, err
}

// checkHeadroom returns ErrNoSpace if byteCount more bytes would leave less than headroomBytes unused or
// evictable. Like makeSpace, it decides that only while no write is in progress.
func (space *spaceManager) checkHeadroom(byteCount, headroomBytes int64) error {
	checkOnce := func() error {
		unusedBytes, err := space.getUnusedBytes()
		if availableBytes := unusedBytes + space.getEvictableBytes(); err == nil && availableBytes-byteCount < headroomBytes {
			return fmt.Errorf("%w: %q has %d bytes available and keeps %d for saves", extentrpc.ErrNoSpace, space.directory, availableBytes, headroomBytes)
		}
		return err
	}
	if headroomBytes == 0 || checkOnce() == nil {
		return nil
	}
	space.writeMutex.Lock()
	defer space.writeMutex.Unlock()
	return checkOnce()
}

// isBelowPercent reports whether less than percent of usableBytes is unused or evictable. It is false if statfs fails.
func (space *spaceManager) isBelowPercent(percent int64) bool {
	unusedBytes, err := space.getUnusedBytes()
	return err == nil && unusedBytes+space.getEvictableBytes() < space.usableBytes.Load()/100*percent
}

// makeSpace evicts until byteCount bytes are unused. A write in progress may be counted both as
// pending and as used, so ErrNoSpace is returned only if it also holds without any.
func (space *spaceManager) makeSpace(byteCount int64) error {
	getExcessBytes := func() (int64, error) {
		unusedBytes, err := space.getUnusedBytes()
		return byteCount - unusedBytes, err
	}
	if err := space.evictWhile(getExcessBytes); !errors.Is(err, extentrpc.ErrNoSpace) {
		return err
	}
	space.writeMutex.Lock()
	defer space.writeMutex.Unlock()
	return space.evictWhile(getExcessBytes)
}

// reserveCache makes space for length more evictable bytes, or returns cache.ErrRefused. Their write needs reserveReplica too.
func (space *spaceManager) reserveCache(length int64, purpose cache.Purpose) (release func(), err error) {
	return space.cache.Reserve(cache.GetDiskBytes(length), purpose, space.getCacheLimit())
}

// writeCache runs write, which adds length bytes that the cache has reserved.
func (space *spaceManager) writeCache(length int, write func() error) error {
	release, err := space.reserveReplica(int64(length), 0)
	if err != nil {
		return err
	}
	defer release()
	return write()
}

func (space *spaceManager) reclaimSpace() error {
	return errors.Join(space.store.Reclaim(), space.cache.Reclaim())
}

// evictWhile evicts until getExcessBytes is not positive, or returns ErrNoSpace.
func (space *spaceManager) evictWhile(getExcessBytes func() (int64, error)) error {
	if excessBytes, err := getExcessBytes(); err != nil || excessBytes <= 0 {
		return err
	}
	space.evictionMutex.Lock()
	defer space.evictionMutex.Unlock()
	for {
		if err := space.reclaimSpace(); err != nil {
			return err
		}
		excessBytes, err := getExcessBytes()
		if err != nil || excessBytes <= 0 {
			return err
		}
		evictableBytes := space.getEvictableBytes()
		if evictableBytes == 0 {
			return fmt.Errorf("%w: %q is %d bytes short of its capacity of %d bytes or its reserve of %d free bytes",
				extentrpc.ErrNoSpace, space.directory, excessBytes, space.capacityBytes, space.reserveBytes)
		}
		// Reclaiming demoted replicas needs fsyncs, so each pass frees more than the excess.
		if err := space.cache.Trim(max(0, evictableBytes-excessBytes-min(evictableBytes/64, 64<<20))); err != nil {
			return err
		}
	}
}

// enforceLimits evicts after demotions, or growth of other files, have exceeded a limit.
func (space *spaceManager) enforceLimits() error {
	if err := errors.Join(space.cache.Trim(space.cacheLimitBytes), space.reclaimSpace()); err != nil {
		return err
	}
	if err := space.makeSpace(0); err != nil && !errors.Is(err, extentrpc.ErrNoSpace) {
		return err
	}
	return space.measureSpace()
}

func (space *spaceManager) measureSpace() error {
	_, freeBytes, err := getFileSystemBytes(space.directory)
	if err != nil {
		return err
	}
	replicaBytes, evictableBytes := space.store.GetState().ReplicaBytes, space.getEvictableBytes()
	availableBytes := max(0, space.computeUnusedBytes(freeBytes, replicaBytes+evictableBytes)+evictableBytes)
	space.availableBytes.Store(availableBytes)
	space.usableBytes.Store(min(space.capacityBytes, replicaBytes+evictableBytes+max(0, freeBytes-space.reserveBytes)))
	return nil
}

// MeasureSpace updates HasFreeSpace and GetSpareBytes, which otherwise happens once per Intervals.Maintenance.
func (service *Service) MeasureSpace() error { return service.space.measureSpace() }

// GetSpareBytes returns the reserve plus the space for more replicas. It does no I/O.
func (service *Service) GetSpareBytes() int64 {
	return service.space.reserveBytes + service.space.availableBytes.Load()
}

// HasFreeSpace reports whether the node has space for extents. It does no I/O.
func (service *Service) HasFreeSpace() bool {
	return service.space.availableBytes.Load() >= sitemap.MinFreeBytes
}

// HasSpaceForSnapshot reports whether half of the reserve is free. The other half is for the Raft log and the flushes.
func (service *Service) HasSpaceForSnapshot() bool {
	_, freeBytes, err := getFileSystemBytes(service.space.directory)
	return err == nil && freeBytes >= service.space.reserveBytes/2
}
