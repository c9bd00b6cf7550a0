package extent

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/server/extent/cache"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// spaceManager admits writes to the store and the cache, and evicts to make space for them. It treats all disks as one, because
// the store fills them evenly. The cache is beside the index, which may have a file system of its own.
type spaceManager struct {
	directory string
	store     *store.Store
	cache     *cache.Cache

	// maxCapacityBytes and maxCacheBytes are the configured limits, or 0.
	maxCapacityBytes, maxCacheBytes int64
	// pendingBytes counts the admitted writes that have not ended.
	pendingBytes atomic.Int64

	// measureSpace sets the next seven fields.

	// availableBytes is the space for replicas, including evictable bytes.
	availableBytes atomic.Int64
	// usableBytes is the part of the capacity that other files in the file systems leave.
	usableBytes atomic.Int64
	// cacheLimitBytes limits the cached blocks and the demoted replicas, and cacheSpaceBytes is the part of that for which there is space.
	cacheLimitBytes, cacheSpaceBytes atomic.Int64
	// spareBytes is the space for the Raft log and the databases.
	spareBytes atomic.Int64
	// sharesIndexDisk is diskUsage.HasIndex.
	sharesIndexDisk atomic.Bool
	// includesRows is pb.Capacity.IncludesRows.
	includesRows atomic.Bool

	// writeMutex is held for reading by each admitted write. It is locked before evictionMutex.
	writeMutex    sync.RWMutex
	evictionMutex sync.Mutex
}

func newSpaceManager(config ServiceConfig, replicas *store.Store, blocks *cache.Cache) (*spaceManager, error) {
	space := &spaceManager{directory: config.Directory, store: replicas, cache: blocks, maxCapacityBytes: config.CapacityBytes, maxCacheBytes: config.CacheBytes}
	if err := space.measureSpace(); err != nil {
		return nil, err
	}
	return space, space.enforceLimits()
}

// diskUsage is one measurement of the online disks.
type diskUsage struct {
	store.DiskSpace
	// evictableBytes are the demoted replicas, and with HasIndex the cached blocks.
	replicaBytes, evictableBytes int64
	// isLimited states that the configured capacity leaves less space than the file systems.
	isLimited bool
}

// getUsage limits Space by the configured capacity.
func (space *spaceManager) getUsage() (usage diskUsage, err error) {
	usage.DiskSpace, err = space.store.MeasureDisks()
	usage.replicaBytes, usage.evictableBytes = space.store.GetOnlineBytes(), space.store.GetState().DemotedBytes
	if usage.HasIndex {
		usage.evictableBytes = space.cache.GetByteCount()
	}
	return space.limitUsage(usage), err
}

// limitUsage applies the configured capacity. Without one, the replicas limit nothing, since some can be on a disk that takes no new ones.
func (space *spaceManager) limitUsage(usage diskUsage) diskUsage {
	if space.maxCapacityBytes != 0 {
		limitBytes := space.maxCapacityBytes - usage.replicaBytes - usage.evictableBytes
		usage.CapacityBytes, usage.isLimited = min(space.maxCapacityBytes, usage.CapacityBytes), limitBytes < usage.UnusedBytes
		usage.UnusedBytes = min(usage.UnusedBytes, limitBytes)
	}
	return usage
}

// computeUsableBytes returns the value of usableBytes.
func (space *spaceManager) computeUsableBytes(usage diskUsage) int64 {
	usableBytes := usage.replicaBytes + usage.evictableBytes + max(0, usage.UnusedBytes)
	return min(cmp.Or(space.maxCapacityBytes, usableBytes), usableBytes)
}

// getCacheLimit returns the most cached blocks and demoted replicas that there is space for.
func (space *spaceManager) getCacheLimit() int64 { return space.cacheSpaceBytes.Load() }

// getFreeBytes returns the space that is left after the admitted writes without eviction, which is negative above a limit, and with it.
func (space *spaceManager) getFreeBytes() (unusedBytes, availableBytes int64, err error) {
	usage, err := space.getUsage()
	unusedBytes = usage.UnusedBytes - space.pendingBytes.Load()
	return unusedBytes, unusedBytes + usage.evictableBytes, err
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
		unusedBytes, availableBytes, statErr := space.getFreeBytes()
		if statErr == nil && unusedBytes >= 0 && availableBytes >= headroomBytes {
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
		_, availableBytes, err := space.getFreeBytes()
		if err == nil && availableBytes-byteCount < headroomBytes {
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
	_, availableBytes, err := space.getFreeBytes()
	return err == nil && availableBytes < space.usableBytes.Load()/100*percent
}

// makeSpace evicts until byteCount bytes are unused. A write in progress may be counted both as
// pending and as used, so ErrNoSpace is returned only if it also holds without any.
func (space *spaceManager) makeSpace(byteCount int64) error {
	getExcessBytes := func() (int64, error) {
		unusedBytes, _, err := space.getFreeBytes()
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
	if !space.sharesIndexDisk.Load() {
		return write()
	}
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
		usage, err := space.getUsage()
		if err != nil {
			return err
		}
		if usage.evictableBytes == 0 {
			return fmt.Errorf("%w: %q is %d bytes short of its capacity of %d bytes or its reserve of %d free bytes",
				extentrpc.ErrNoSpace, space.directory, excessBytes, usage.CapacityBytes, usage.ReserveBytes)
		}
		evictableBytes := space.cache.GetByteCount()
		// Reclaiming demoted replicas needs fsyncs, so each pass frees more than the excess.
		if err := space.cache.Trim(max(0, evictableBytes-excessBytes-min(evictableBytes/64, 64<<20))); err != nil {
			return err
		}
	}
}

// enforceLimits evicts after demotions, or growth of other files, have exceeded a limit.
func (space *spaceManager) enforceLimits() error {
	if err := errors.Join(space.cache.Trim(space.cacheLimitBytes.Load()), space.reclaimSpace()); err != nil {
		return err
	}
	if err := space.makeSpace(0); err != nil && !errors.Is(err, extentrpc.ErrNoSpace) {
		return err
	}
	return space.measureSpace()
}

func (space *spaceManager) measureSpace() error {
	usage, err := space.getUsage()
	indexSpace, indexErr := space.store.MeasureFileSystem(space.directory)
	if err := errors.Join(err, indexErr); err != nil {
		return err
	}
	availableBytes := max(0, usage.UnusedBytes+usage.evictableBytes)
	indexBytes := indexSpace.UnusedBytes + space.cache.GetByteCount()
	spareBytes, cacheLimitBytes := min(availableBytes, indexBytes), cmp.Or(space.maxCacheBytes, usage.CapacityBytes/10)
	if !usage.HasIndex || usage.FileSystemCount > 1 {
		// Only a lack of space on all disks evicts, so the cache leaves half of this one to the Raft log, the state and the index.
		indexBytes -= space.store.GetState().DemotedBytes
		spareBytes, cacheLimitBytes = indexBytes, min(cacheLimitBytes, max(0, indexBytes/2))
	}
	// Each put needs the index, so the disks are of no use without space for that. A disk that it shares fills up to the whole reserve.
	if indexBytes < -indexSpace.ReserveBytes/2 || !usage.HasIndex && indexBytes < 0 {
		availableBytes = 0
	}
	space.sharesIndexDisk.Store(usage.HasIndex)
	space.availableBytes.Store(availableBytes)
	space.usableBytes.Store(space.computeUsableBytes(usage))
	space.includesRows.Store(usage.HasIndex && !usage.isLimited)
	space.cacheLimitBytes.Store(cacheLimitBytes)
	space.cacheSpaceBytes.Store(min(cacheLimitBytes, max(0, spareBytes)))
	space.spareBytes.Store(indexSpace.ReserveBytes + max(0, spareBytes))
	return nil
}

// spaceLevel is the space of the data disks, or of the file system of the index and the state database.
type spaceLevel struct {
	capacityBytes, availableBytes int64
	hasExtents, hasRows           bool
	// isPartOfDataDisks marks that file system if the other level has it too.
	isPartOfDataDisks bool
}

// measureDataLevel returns no capacity if no disk is online or statfs fails.
func (space *spaceManager) measureDataLevel() spaceLevel {
	usage, err := space.getUsage()
	if err != nil || usage.FileSystemCount == 0 {
		return spaceLevel{}
	}
	return spaceLevel{
		capacityBytes: space.computeUsableBytes(usage), availableBytes: usage.UnusedBytes + usage.evictableBytes - space.pendingBytes.Load(),
		hasExtents: true, hasRows: usage.HasIndex && !usage.isLimited,
	}
}

// measureMetadataLevel returns no capacity if measureDataLevel covers that file system alone, or if statfs fails.
func (space *spaceManager) measureMetadataLevel() spaceLevel {
	usage, err := space.getUsage()
	indexSpace, indexErr := space.store.MeasureFileSystem(space.directory)
	if err != nil || indexErr != nil || usage.HasIndex && usage.FileSystemCount == 1 && !usage.isLimited {
		return spaceLevel{}
	}
	return spaceLevel{
		capacityBytes: indexSpace.CapacityBytes, availableBytes: indexSpace.UnusedBytes + space.cache.GetByteCount() - space.store.GetState().DemotedBytes,
		hasRows: true, isPartOfDataDisks: usage.HasIndex,
	}
}

// MeasureSpace updates HasFreeSpace and GetSpareBytes, which otherwise happens once per Intervals.Maintenance.
func (service *Service) MeasureSpace() error { return service.space.measureSpace() }

// GetSpareBytes returns the space in the file system of the index that replicas have not taken, with its reserve. It does no I/O.
func (service *Service) GetSpareBytes() int64 {
	return service.space.spareBytes.Load()
}

// HasFreeSpace reports whether the node has space for extents. It does no I/O.
func (service *Service) HasFreeSpace() bool {
	return service.space.availableBytes.Load() >= sitemap.MinFreeBytes
}

// HasSpaceForSnapshot reports whether half of the reserve is free. The other half is for the Raft log and the flushes.
func (service *Service) HasSpaceForSnapshot() bool {
	indexSpace, err := service.store.MeasureFileSystem(service.space.directory)
	return err == nil && indexSpace.UnusedBytes >= -indexSpace.ReserveBytes/2
}
