package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/extent/cache"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// Auditor returns one linearizable verdict per claim, from the current owner of the claim's file.
// The claims may belong to different files and shards. A claim without an answer gets UNKNOWN.
type Auditor func(ctx context.Context, claims []*pb.ExtentClaim) ([]pb.ExtentVerdict, error)

// ServiceConfig configures a Service.
type ServiceConfig struct {
	// Directory has the index and the cache. Disks and Owner are those of store.Config.
	Directory  string
	Disks      []string
	Owner      string
	Site       uint32
	Node       uint32
	ShardCount uint32
	// Sites returns the numbers of all sites of the cluster.
	Sites func() []uint32
	// IsSiteRemoved, if not nil, reports whether a site was declared lost.
	IsSiteRemoved func(site uint32) bool
	// Shards must not return a map that is older than one it returned before a restart.
	Shards  extentclient.ShardMap
	LAN     extentclient.LAN
	Gateway Gateway
	Auditor Auditor
	// Trash may be nil.
	Trash Trash
	// ReplacementTimeout is how long the copies of the replicas of an offline disk cause no discard of the trash.
	ReplacementTimeout time.Duration
	// IsCaughtUp reports whether this node is a voter of the extent group that has kept its disk since it was
	// founded or since CatchUp.
	IsCaughtUp func(group uint32) bool
	Rebuild    RebuildConfig
	// CapacityBytes limits replicas plus cache. 0 means the size of the disks' file systems.
	CapacityBytes int64
	// CacheBytes limits cached and demoted extents. 0 means a tenth of the capacity.
	CacheBytes int64
	// ReserveBytes is that of store.Config. It is for the Raft log and the indexes.
	ReserveBytes int64
	Intervals    Intervals
	Logger       *slog.Logger
	// OnFatalError is called when an fsync fails. The node must stop. It must not call Close itself.
	OnFatalError   func(error)
	OnWriteFailure diskio.FailureHandler
	// OnDamage is that of store.Config.
	OnDamage  func(error)
	ReadMeter *diskio.ReadMeter
}

// Intervals paces the background work of a Service. A zero field selects its default.
type Intervals struct {
	// Maintenance separates index checkpoints, space reclamation and deliveries of audit hints.
	Maintenance time.Duration
	// AntiEntropy separates polls of the sibling replicas, and is the age at which they list a put.
	AntiEntropy time.Duration
	// AuditDelay is the time from an audit hint to its audit, and to each retry.
	AuditDelay time.Duration
	// Sweep and Scrub are the pauses between two passes over all replicas.
	Sweep, Scrub time.Duration
}

func (intervals Intervals) fillDefaults() Intervals {
	return Intervals{
		Maintenance: cmp.Or(intervals.Maintenance, time.Second),
		AntiEntropy: cmp.Or(intervals.AntiEntropy, 2*time.Second),
		AuditDelay:  cmp.Or(intervals.AuditDelay, 10*time.Second),
		Sweep:       cmp.Or(intervals.Sweep, 5*time.Minute),
		Scrub:       cmp.Or(intervals.Scrub, 10*time.Minute),
	}
}

var (
	errClosed          = errors.New("extent service is closed")
	errUnverifiedIndex = errors.New("the node has not yet verified its extent index")
)

// Service is the extent server of one node. It is safe for concurrent use.
type Service struct {
	config      ServiceConfig
	store       *store.Store
	cache       *cache.Cache
	space       *spaceManager
	client      *extentclient.Client
	fetcher     *fetcher
	popular     *popularBlocks
	sharedReads *sharedReads
	hints       hintQueues
	lag         lagTracker
	counters    counters
	// polls is used only by pollSiblings.
	polls map[uint32]*siblingPoll
	// nextSpaceSweep is the clock.Instant from which a lack of space starts another sweep.
	nextSpaceSweep atomic.Int64
	// recordBudgets has a *recordBudget per node, so that a slow node does not cost the others their records.
	recordBudgets sync.Map

	// These bound the whole extents in memory, during their WAN reads and fsyncs. A save never waits for the budget of a move or a compaction.
	saveBytes, moveBytes *linkWindow
	repairBytes          *semaphore.Weighted

	// detachedBytes has the size maxDetachedBytes.
	detachedBytes *semaphore.Weighted

	trash    trashState
	restores singleflight.Group
	drops    dropTracker
	rebuilds rebuildScheduler

	ctx    context.Context
	cancel context.CancelFunc
	// closeMutex is held for reading by each call in progress. Close never releases it.
	closeMutex sync.RWMutex
	// workers counts the background goroutines.
	workers sync.WaitGroup
}

// OpenService opens or creates the store in config.Directory and starts repair, scrub and collection.
// It registers its handler with config.Gateway. The caller registers HandleCall with its endpoint.
func OpenService(config ServiceConfig) (*Service, error) {
	config.Intervals = config.Intervals.fillDefaults()
	service := &Service{
		config:        config,
		lag:           lagTracker{copiedVersions: map[siblingLog]uint64{}},
		drops:         dropTracker{dropCounts: map[uint32]uint64{}, shardDrops: map[uint32]*shardDrop{}},
		polls:         map[uint32]*siblingPoll{},
		saveBytes:     newLinkWindow(),
		moveBytes:     newLinkWindow(),
		repairBytes:   semaphore.NewWeighted(maxRepairBytes),
		detachedBytes: semaphore.NewWeighted(maxDetachedBytes),
	}
	if err := service.openStorage(); err != nil {
		return nil, err
	}
	service.ctx, service.cancel = context.WithCancel(context.Background())
	service.client = extentclient.NewClient(extentclient.ClientConfig{Site: config.Site, ShardCount: config.ShardCount, Shards: config.Shards, LAN: loopbackLAN{service}})
	service.rebuilds.config, service.rebuilds.getCapacityBytes = config.Rebuild, service.space.usableBytes.Load
	service.fetcher, service.popular, service.sharedReads = newFetcher(service), newPopularBlocks(), newSharedReads()
	config.Gateway.HandleCalls(transport.ServiceExtent, service.handleWANCall)
	service.startTask("maintenance", config.Intervals.Maintenance, service.maintainStorage)
	service.startTask("hint delivery", config.Intervals.Maintenance, service.deliverHints)
	service.startTask("hinted audit", config.Intervals.Maintenance, service.auditHints)
	service.startTask("anti-entropy", config.Intervals.AntiEntropy, service.pollSiblings)
	service.startTask("repair", config.Intervals.AntiEntropy, service.repairQueuedReplicas)
	service.startTask("drop of left extent groups", config.Intervals.AntiEntropy, service.dropLeftGroups)
	service.startTask("sweep", config.Intervals.Sweep, service.sweepReplicas)
	service.startTask("sweep for space", config.Intervals.Maintenance, service.sweepForSpace)
	service.startTask("discard of trash", config.Intervals.Maintenance, service.discardTrashInAdvance)
	service.startTask("scrub", config.Intervals.Scrub, service.scrubReplicas)
	service.startTask("scrub of the extent index", config.Intervals.Scrub, service.store.ScrubIndex)
	service.startTask("scrub of the cache index", config.Intervals.Scrub, service.cache.ScrubIndex)
	if service.store.HasExternalDisks() {
		service.startDiskTasks()
	}
	return service, nil
}

func (service *Service) startDiskTasks() {
	pause := service.config.Intervals.Maintenance
	service.startTask("detection of stalled disks", store.StallCheckInterval, service.store.DetectStalls)
	service.startTask("queueing of offline replicas", pause, service.store.QueueOfflineReplicas)
	for index, directory := range service.config.Disks {
		service.startTask("maintenance of "+directory, pause, func(ctx context.Context) error { return service.store.MaintainDisk(ctx, index) })
	}
}

func (service *Service) openStorage() (err error) {
	config := service.config
	fileSystem := store.NewLocalFileSystem(config.OnWriteFailure)
	service.store, err = store.Open(store.Config{
		FileSystem: fileSystem, Directory: config.Directory, ShardCount: config.ShardCount,
		DiskFileSystem: store.NewLocalFileSystem(nil), Disks: config.Disks, Owner: config.Owner, ReserveBytes: config.ReserveBytes,
		Logger: config.Logger, OnFatalError: config.OnFatalError, OnDamage: config.OnDamage,
	})
	if err != nil {
		return err
	}
	service.cache, err = cache.Open(cache.Config{
		IndexFileSystem: fileSystem, Directory: filepath.Join(config.Directory, "cache"), Demoted: service.store,
		Logger: config.Logger, OnFatalError: config.OnFatalError,
	})
	if err != nil {
		return errors.Join(fmt.Errorf("open site cache in %q: %w", config.Directory, err), service.store.Close())
	}
	if service.space, err = newSpaceManager(config, service.store, service.cache); err != nil {
		return errors.Join(err, service.cache.Close(), service.store.Close())
	}
	return nil
}

// Close cancels and waits for all calls and background work, and closes the store. It may be called once.
func (service *Service) Close() error {
	service.cancel()
	service.closeMutex.Lock()
	service.workers.Wait()
	return errors.Join(service.cache.Close(), service.store.Close())
}

// runUnlessClosed runs operation with a context that Close cancels.
func (service *Service) runUnlessClosed(ctx context.Context, operation func(context.Context) error) error {
	if !service.closeMutex.TryRLock() {
		return errClosed
	}
	defer service.closeMutex.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(service.ctx, cancel)()
	return operation(ctx)
}

// startTask runs task after each pause until Close. It logs the first error of a series.
func (service *Service) startTask(name string, pause time.Duration, task func(context.Context) error) {
	service.workers.Go(func() {
		for wasFailing := false; clock.SleepFor(service.ctx, clock.AlignDelay(pause)) == nil; {
			wasFailing = service.logTaskError(name, task(service.ctx), wasFailing)
		}
	})
}

func (service *Service) logTaskError(name string, err error, wasFailing bool) (isFailing bool) {
	if err != nil && !wasFailing && service.ctx.Err() == nil {
		service.config.Logger.Warn("extent task failed and will be retried", "task", name, "error", err)
	}
	return err != nil
}

func (service *Service) maintainStorage(context.Context) error {
	service.popular.dropIfIdle()
	service.sharedReads.dropExpired()
	return errors.Join(service.store.Checkpoint(), service.cache.Checkpoint(), service.space.enforceLimits())
}

// getGroup returns the number of the current extent group of extent.
func (service *Service) getGroup(extent *pb.Extent) uint32 {
	return extentrpc.GetGroup(extent, service.config.ShardCount, service.client.GetSplitCount())
}

// listGroups yields the numbers of the site's current extent groups.
func (service *Service) listGroups() iter.Seq[uint32] {
	return block.ListGroupNumbers(service.config.ShardCount<<service.client.GetSplitCount(), service.config.ShardCount)
}

// isCaughtUpVoter reports whether this node has, or will be repaired to have, each durable extent of group.
func (service *Service) isCaughtUpVoter(group uint32) bool {
	return extentrpc.IsMember(service.config.Shards.GetReplicas(group), service.config.Node) && service.config.IsCaughtUp(group) && service.store.IsVerified() &&
		!service.mayLackLogEntries(group)
}
