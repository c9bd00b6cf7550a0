package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/blockcache"
	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// Defaults of Config.
const (
	DefaultMetadataCacheBytes = 512 << 20
	DefaultBlockCacheBytes    = 256 << 20
	DefaultDirtyBytes         = 256 << 20
)

const (
	// maxBackgroundConcurrency bounds the concurrent requests of one sweep over many inodes.
	maxBackgroundConcurrency = 64
	minRetryDelay            = time.Millisecond
	maxRetryDelay            = 200 * time.Millisecond
)

// Config configures a Volume. Only Connection is required.
type Config struct {
	// Connection may be shared by many volumes. The caller closes it after them.
	Connection  *session.Connection
	Invalidator Invalidator
	// NameCache, unless it is nil, gets the missing names of each working set that is replayed.
	NameCache NameCache
	// MountPoint names the mount in "roamfs status --traffic". Without it, the process does.
	MountPoint string
	// MountRoot is the directory that the mount point shows, by default the root.
	MountRoot uint64
	// WaitForCloses returns once Release has returned for each handle of file that the application has closed.
	WaitForCloses func(file uint64)
	// WriteBackPages drops the pages of file, and returns once their stores are applied or lost. It calls stopFills before the
	// last drop. Only callers of RetainWriteLease and AcquireWriteLease need it.
	WriteBackPages func(file uint64, stopFills func()) error
	// Mappings is nil if no file can be mapped.
	Mappings Mappings
	// ListReferenced returns those of orphans that the application refers to without a handle.
	ListReferenced func(orphans []uint64) []uint64
	// HasCachedReads states that the kernel serves read-only handles from the pages of their file.
	HasCachedReads bool
	// FindPath is that of holder.Session.
	FindPath func(id uint64) (path string, isKnown bool)
	// GetProcess returns the process of a thread of prefetch.WithThread and its parent, or zeros.
	GetProcess func(thread uint32) (process, parent uint32)
	// MetadataCacheBytes bounds the cached inodes, entries and inline content.
	MetadataCacheBytes int
	// BlockCacheBytes bounds the cached and read-ahead bytes of extents.
	BlockCacheBytes int
	// DirtyBytes is the amount of written, not yet stored data above which writes wait. Each open
	// file can exceed it by one write and its inline content.
	DirtyBytes int
}

// Larger limits count as these, because New allocates tables in proportion to them.
const maxMetadataCacheBytes, maxBlockCacheBytes = 256 << 30, 16 << 40

// Volume is one mount's view of the file system. It is safe for concurrent use.
type Volume struct {
	config     Config
	logger     *slog.Logger
	session    *session.Session
	blocks     *blockcache.Cache
	prefetcher *prefetch.Prefetcher
	// background is the context of commits and other work that no caller may abandon. Close ends it.
	background     context.Context
	stopBackground context.CancelCauseFunc

	// isClosing is set at the start of Close. Nothing enters a buffer afterwards.
	isClosing atomic.Bool
	// closing is closed at that time.
	closing chan struct{}
	// cleanupSlots counts what may still have to give something up at an owner, so that Close waits for it: the calls
	// of Create, which can get a write lease, and the lock waiters.
	cleanupSlots *semaphore.Weighted
	// mutationSlots counts the calls of sendMutation in progress. Close sets refusesMutations once they have ended.
	mutationSlots    *semaphore.Weighted
	refusesMutations atomic.Bool
	// unreportedLosses maps each *Handle whose writes were discarded to the error, until a Sync or a close of it has returned that.
	unreportedLosses sync.Map

	states      stateTable
	names       nameLocks
	usage       usageCounter
	takeovers   takeoverSet
	traffic     trafficCounter
	creates     createHistory
	lostCreates lostCreates
	// lostWrites has the files whose writes were discarded after a refused close.
	lostWrites  lostCreates
	writeLosses writeLossTable
	// lockedFiles has as a key each *inodeState that has had an exclusive lock since it last had no lock.
	lockedFiles    sync.Map
	lockedMappings lockedMappings
	// missingNames is used by failed lookups.
	missingNames missingNames
	// releases has the key of each write lease that is being released on request.
	releases      sync.Map
	trees         treeCache
	recentListing atomic.Pointer[recentListing]
	entryGuesses  entryGuesses
	// drafts has the ID of each draft that a call is working on.
	drafts sync.Map
	// contendedFiles has those whose owner has advised a WriteThrough for the next write.
	contendedFiles *lru.Cache[uint64, struct{}]

	dirtyBytes         atomic.Int64
	lastExtentSequence atomic.Uint64
	// nextLinkRefresh is the clock.Instant from which refreshLinks sends another request.
	nextLinkRefresh atomic.Int64
	refresh         refreshSchedule
}

// New returns a Volume with a new mount ID. It sends nothing until its first use.
func New(config Config) *Volume {
	volume := newVolume(config, nil)
	volume.Start()
	return volume
}

// newVolume continues the session inherited, unless that is nil.
func newVolume(config Config, inherited *pb.SessionState) *Volume {
	config.MetadataCacheBytes = min(cmp.Or(config.MetadataCacheBytes, DefaultMetadataCacheBytes), maxMetadataCacheBytes)
	config.BlockCacheBytes = min(cmp.Or(config.BlockCacheBytes, DefaultBlockCacheBytes), maxBlockCacheBytes)
	config.DirtyBytes = cmp.Or(config.DirtyBytes, DefaultDirtyBytes)
	if config.Invalidator == nil {
		config.Invalidator = nullInvalidator{}
	}
	volume := &Volume{config: config, logger: config.Connection.GetLogger()}
	volume.closing = make(chan struct{})
	volume.cleanupSlots, volume.mutationSlots = semaphore.NewWeighted(math.MaxInt64), semaphore.NewWeighted(math.MaxInt64)
	volume.contendedFiles, _ = lru.New[uint64, struct{}](maxContendedFileCount) // It fails only for a size below 1.
	volume.background, volume.stopBackground = context.WithCancelCause(context.Background())
	volume.usage.recentFiles = make([]atomic.Uint64, max(config.MetadataCacheBytes/cacheBytesPerRecentFile, 1))
	volume.blocks = blockcache.New(volume.background, extentSource{volume}, config.BlockCacheBytes)
	if handler := (sessionHandler{config.Invalidator, volume}); inherited == nil {
		volume.session = config.Connection.NewSession(handler, config.MetadataCacheBytes)
	} else {
		volume.session = config.Connection.InheritSession(inherited, handler, config.MetadataCacheBytes)
	}
	volume.session.FindPath = config.FindPath
	volume.prefetcher = prefetch.New(prefetchSource{volume}, prefetch.Config{
		Site: volume.GetSite(), MetadataCacheBytes: config.MetadataCacheBytes, BlockCacheBytes: config.BlockCacheBytes,
		NameReplayer: volume.newNameReplayer(),
	})
	return volume
}

// sessionHandler implements session.Handler.
type sessionHandler struct {
	Invalidator
	volume *Volume
}

func (handler sessionHandler) RequestRelease(id, fence uint64) (refusalCount uint64) {
	if writer := handler.volume.states.findState(id).fileWriter.Load(); writer != nil {
		refusalCount = writer.refusalCount.Load()
	}
	handler.volume.startRelease(id, fence)
	return refusalCount
}

func (handler sessionHandler) WaitForCloses(file uint64) {
	state := handler.volume.states.retainState(file)
	defer handler.volume.states.releaseState(state)
	_ = handler.volume.releaseClosedLocks(state) // After a refusal, the request that waits for this has ended too.
}

func (handler sessionHandler) RunMaintenance() {
	handler.volume.reportUsage()
	handler.volume.startRefresh()
}

type nullInvalidator struct{}

func (nullInvalidator) InvalidateFragments([]uint64)     {}
func (nullInvalidator) GetRecallWait(uint64) func()      { return nil }
func (nullInvalidator) InvalidateShard(uint32)           {}
func (nullInvalidator) PrepareMutation([]uint64, []Name) {}

// GetSite returns the number of the mount's site.
func (volume *Volume) GetSite() uint32 { return volume.config.Connection.GetIdentity().Site }

// GetMountID returns the random ID of the mount.
func (volume *Volume) GetMountID() uint64 { return volume.session.GetMountID() }

// GetConnection returns Config.Connection, which has the cluster file and the admin client.
func (volume *Volume) GetConnection() *session.Connection { return volume.config.Connection }

// GetStatistics returns the capacity of the mount's site.
func (volume *Volume) GetStatistics(ctx context.Context) (Statistics, error) {
	capacity, err := volume.config.Connection.GetAdminClient().GetCapacity(ctx, volume.GetSite())
	if err != nil {
		return Statistics{}, fmt.Errorf("query the site's capacity: %w: %w", syscall.EHOSTUNREACH, err)
	}
	// Inodes and small files have already lowered the free space of the disks, and with it the space for extents.
	return Statistics{
		CapacityBytes: capacity.GetTotalBytes() + capacity.GetFragmentBytes(), FragmentCount: capacity.GetFragmentCount(),
		AvailableBytes: min(capacity.GetAvailableBytes()+capacity.GetTrashBytes(), capacity.GetTotalBytes()), // The site discards trash to make space.
	}, nil
}

// CacheCounts has the hits and misses of a Volume's caches.
type CacheCounts struct{ MetadataHits, MetadataMisses, BlockHits, BlockMisses uint64 }

// GetCacheCounts returns the totals since New.
func (volume *Volume) GetCacheCounts() (counts CacheCounts) {
	counts.MetadataHits, counts.MetadataMisses = volume.session.GetCacheCounts()
	counts.BlockHits, counts.BlockMisses = volume.blocks.GetCounts()
	return counts
}

// GetErrno returns the errno that err wraps, 0 for nil, and EIO for any other error.
func GetErrno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return errno
	}
	return syscall.EIO
}

// convertExtentError adds the errno to an error of the extent client about file.
func (volume *Volume) convertExtentError(ctx context.Context, file uint64, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return session.NewInterruptError(ctx)
	case volume.background.Err() != nil:
		return session.ErrClosed
	case errors.Is(err, extentrpc.ErrNoSpace):
		return fmt.Errorf("%w: %w", syscall.ENOSPC, err)
	case errors.Is(err, extentrpc.ErrUnreachable), errors.Is(err, extentrpc.ErrIncompleteSearch):
		_, ownerSite := volume.session.GetRetained(file)
		volume.session.LogRefusal(file, ownerSite, err.Error())
		return fmt.Errorf("%w: %w", syscall.EHOSTUNREACH, err)
	default:
		volume.logger.Error("extent request failed", "path", volume.session.FormatPath(file), "error", err)
		return fmt.Errorf("%w: %w", syscall.EIO, err)
	}
}

// sendMutation sends mutation after it has removed what that changes from the caches below.
func (volume *Volume) sendMutation(ctx context.Context, mutation *pb.Mutation) (*pb.Reply, error) {
	if err := checkUnsealed(mutation); err != nil {
		return nil, err
	}
	if err := volume.commitEarlierCreates(mutation); err != nil {
		return nil, err
	}
	if mutation.GetUpdate().GetCommitWrite() == nil { // A mutation in progress can wait for the release of a write lease.
		if volume.mutationSlots.Acquire(ctx, 1) != nil {
			return nil, session.NewInterruptError(ctx)
		}
		defer volume.mutationSlots.Release(1)
		if volume.refusesMutations.Load() {
			return nil, session.ErrClosed
		}
	}
	volume.addAuditPaths(mutation)
	volume.addExposureSum(mutation)
	changes, sentAt := volume.describeChanges(mutation), clock.Now()
	reply, err := volume.callSession(ctx, mutation)
	if err == nil {
		volume.recordChanges(changes, reply, clock.Now().Sub(sentAt))
	}
	return reply, err
}

func (volume *Volume) callSession(ctx context.Context, mutation *pb.Mutation) (*pb.Reply, error) {
	if mutation.GetUpdate().GetWriteThrough() != nil { // Other mounts can read it before its reply has arrived.
		return volume.session.MutateWithRecall(ctx, mutation)
	}
	return volume.session.Mutate(ctx, mutation, func(affected []uint64) {
		var names []Name
		// The name of a buffered create has been visible since that create returned.
		if mutation.GetCreate().GetFile() == 0 {
			for _, id := range affected {
				for _, name := range fragment.ListChangedNames(mutation, id) {
					names = append(names, Name{id, name})
				}
			}
		}
		volume.config.Invalidator.PrepareMutation(affected, names)
	})
}

func newUpdate(caller *pb.Credentials, operation *pb.Operation) *pb.Mutation {
	return &pb.Mutation{Credentials: caller, Kind: &pb.Mutation_Update{Update: operation}}
}

// waitBeforeRetry sleeps for a random time that grows with attempt, which starts at 0.
func waitBeforeRetry(ctx context.Context, attempt int) error {
	limit := min(minRetryDelay<<min(attempt, 16), maxRetryDelay)
	if clock.SleepFor(ctx, limit/2+rand.N(limit/2)) != nil {
		return session.NewInterruptError(ctx)
	}
	return nil
}
