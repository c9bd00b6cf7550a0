package shard

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Bounds of a leader's tables.
const (
	maxLeaseCount   = 1 << 19
	maxHintCount    = 1 << 17
	maxRecentCount  = 1 << 14
	maxRequestCount = 1 << 14
)

// leaderLeasePollInterval applies only while the leader lease has lapsed.
const leaderLeasePollInterval = 5 * time.Millisecond

// Environment is everything outside a Leader. Callbacks must run on the goroutine that drives the
// Leader, after the call that registered them has returned, and be followed by RunTimers.
type Environment interface {
	Now() clock.Instant
	// GetWallTime returns Unix nanoseconds. It sets file times and never decides safety.
	GetWallTime() int64
	// GetReader returns the applied state.
	GetReader() kv.Reader
	HasLeaderLease() bool
	HasFreeSpace() bool
	// GetMoveCapacity returns the bytes of file data that this site can take without its fragment.MoveHeadroomPercent.
	GetMoveCapacity() uint64
	// Send routes message by its To field. It may lose, delay and reorder messages.
	Send(message *pb.Message)
	// Propose appends command to the log in this term. done gets the result of state.Apply, or an
	// error if the term has ended.
	Propose(command []byte, done func(result any, err error))
	// StageExtents makes extents durable at this site. The error wraps syscall.ENOSPC if they do not fit.
	StageExtents(claims []*pb.ExtentClaim, class pb.Class, done func(error))
	// CopySlices makes the concatenated bytes of sources durable at this site as the extent of claim,
	// unless that leaves a node less than headroomPercent of its capacity.
	CopySlices(sources []*pb.Slice, claim *pb.ExtentClaim, headroomPercent uint32, done func(error))
	// SuggestAudit hints that site probably no longer needs its replicas of extents.
	SuggestAudit(site uint32, claims []*pb.ExtentClaim)
	// SaveGrants copies grants, which nobody modifies, to the disk caches of the shard's nodes. It may lose any of them.
	SaveGrants(grants []*pb.Grant)
	// RestoreGrants gives done saved grants of ids, of any age, until they have about maxBytes.
	RestoreGrants(ids []uint64, maxBytes int, done func([]*pb.Grant))
}

// Config identifies a Leader.
type Config struct {
	Site, Shard, ShardCount uint32
	// Sites lists all sites, Site included.
	Sites []uint32
	// RemovedSites is the bit set of the sites that Sites lacks because they were removed.
	RemovedSites uint32
	Term         uint64
	Seed         uint64
	Logger       *slog.Logger
	// GetSiteName names a site in refusals and explanations.
	GetSiteName func(site uint32) string
	// GetSiteSilence returns for how long the node has had no round trip with a site. A new leader
	// continues from there, so that a change of leader during a cut delays no refusal.
	GetSiteSilence func(site uint32) time.Duration
	// ReportRollback reports that site has seen a state that this shard has lost. The site must stop serving.
	ReportRollback func(site uint32)
	// LeaseEnds is that of the replica, after all entries of earlier terms.
	LeaseEnds LeaseEnds
	// GetSendRate returns the estimated bytes per second of the link to a site.
	GetSendRate func(site uint32) int64
	// CacheBudget bounds the metadata and inline content that is cached from other sites.
	CacheBudget *CacheBudget
	// MovesOnAccess hands a fragment to any site that reads or writes it. It exists to measure what
	// the placement policy prevents, and makes shared fragments bounce between sites, so it is never
	// right in production. See journal/placement.md.
	MovesOnAccess bool
}

// Status holds a Leader's gauges, and its counters since the start of the term.
type Status struct {
	SessionCount, LeaseCount, RequestCount int
	// MovesInFlight counts the fragments that are being staged, released or delivered.
	MovesInFlight int
	// These parts of MovesInFlight are not yet staged, wait for a recall, and are released but not yet
	// acknowledged. The rest is staged and waits for the release window.
	MovesStaging, MovesRecalling, MovesInTransfer int
	// HandoffBytes is the size of the Stage and Deliver messages that were sent. It omits extents.
	HandoffBytes uint64

	ReleasedCount, InstalledCount, RecallCount, FenceCount, RefusalCount uint64
	// LocationMessageCount counts the messages that this leader sent to find owners or to repair
	// pointers: forwards, redirects, requests to sites other than the expected owner, and move log pulls.
	LocationMessageCount uint64
	// MoveLogEnd is the end of this shard's move log. PulledMoveCount sums, over the peers, how much
	// of their logs the pointers reflect. Both outlast the term.
	MoveLogEnd, PulledMoveCount uint64
	// RequestsByExtraHops counts the answers of remote owners by the sequential WAN hops that they took
	// beyond the two of a round trip. The last element also has all higher hop counts.
	RequestsByExtraHops [maxCountedHops + 1]uint64
	// UnreachableSites lists the peers that requests are currently refused for.
	UnreachableSites []uint32
}

// Leader serves one shard for one Raft term. It is not safe for concurrent use.
type Leader struct {
	config    Config
	env       Environment
	view      state.View
	scheduler *task.Scheduler
	random    *rand.Rand
	status    Status
	isStopped bool
	// lastRun is the latest start of the tasks. No silence counts before resumptionEnd.
	lastRun, resumptionEnd clock.Instant
	// isReady is false while the leader creates the root directory.
	isReady bool

	// changed is notified for a fragment when it is changed, moved, thawed, recalled or cached.
	changed task.SignalMap[uint64]
	locks   lockSet

	requests   map[requestKey]*pb.Message
	calls      map[uint64]*call
	lastCallID uint64
	// peers is sorted by site.
	peers []*peer
	hints *simplelru.LRU[uint64, *hint]

	grantor
	proxy
	transactions
	pathPins
	removals
	sealing
	demand  *placement.Tracker
	usage   usageBuffer
	orphans orphanTracker
	// moves has the handoffs that this leader has started and not finished.
	moves map[uint64]*move
	// moveFailures has the fragments whose last handoff or gathering of extents has failed.
	moveFailures *simplelru.LRU[uint64, moveFailure]
	// compactionQueue is ordered by dueAt.
	compactionQueue *simplelru.LRU[uint64, *compactionRequest]
	// stagingCounts has the extents that are being stored for a command that will name them.
	stagingCounts extentCounts
	// watches has the mounts that are being probed.
	watches map[watchKey]bool
	// lockTickets has, by file, the waiters for advisory locks in their order of arrival.
	lockTickets *simplelru.LRU[uint64, []*lockTicket]
	// mutators has the recently changed directories.
	mutators *simplelru.LRU[uint64, mutatorRecord]
}

func newLRU[Key comparable, Value any](size int) *simplelru.LRU[Key, Value] {
	cache, _ := simplelru.NewLRU[Key, Value](size, nil) // Fails only for a size below 1.
	return cache
}

// NewLeader starts a leader. All entries of earlier terms must have been applied. Call RunTimers next.
func NewLeader(config Config, env Environment) *Leader {
	leader := &Leader{
		config: config, env: env, view: state.NewView(env.GetReader()), scheduler: task.NewScheduler(env.Now),
		random:  rand.New(rand.NewPCG(config.Seed, config.Term)),
		changed: task.SignalMap[uint64]{}, locks: lockSet{},
		requests: map[requestKey]*pb.Message{}, calls: map[uint64]*call{}, lastCallID: getPushID(config.Term),
		hints:   newLRU[uint64, *hint](maxHintCount),
		grantor: newGrantor(config.Term), proxy: newProxy(config.CacheBudget.MaxBytes), transactions: newTransactions(), pathPins: newPathPins(),
		demand: placement.NewTracker(), usage: newUsageBuffer(), orphans: newOrphanTracker(), sealing: newSealing(),
		moves: map[uint64]*move{}, stagingCounts: extentCounts{}, watches: map[watchKey]bool{},
		moveFailures: newLRU[uint64, moveFailure](maxRecentCount), compactionQueue: newLRU[uint64, *compactionRequest](maxHintCount),
		mutators: newLRU[uint64, mutatorRecord](maxRecentCount), lockTickets: newLRU[uint64, []*lockTicket](maxRecentCount),
	}
	leader.view.ScanHolderRegistry(func(site uint32, mount uint64) {
		holder := lease.Holder{Site: site, Mount: mount}
		leader.holderRegistry[holder], leader.unrecoveredHolders[holder] = true, leader.getEarlierLeaseEnd(holder)
	})
	leader.loadRemovals()
	leader.SetSites(config.Sites)
	leader.scheduler.Go(leader.createRoot)
	leader.scheduler.Go(leader.recoverLeases)
	leader.scheduler.Go(leader.watchSilentPeers)
	leader.scheduler.Go(leader.watchInheritedMounts)
	leader.scheduler.Go(leader.runMaintenance)
	return leader
}

func (leader *Leader) createRoot() {
	isHome := leader.config.Site == fragment.GetHome(fragment.RootID) && leader.config.Shard == fragment.GetShard(fragment.RootID)
	if isHome && !leader.view.IsOwned(fragment.RootID) && leader.view.GetPointer(fragment.RootID) == nil {
		leader.proposeCommand(&pb.Command{Kind: &pb.Command_CreateRoot{CreateRoot: &pb.CreateRoot{TimeNs: leader.env.GetWallTime()}}})
	}
	leader.isReady = true
}

// runMaintenance starts the periodic work. None of it blocks this task.
func (leader *Leader) runMaintenance() {
	leader.scheduler.Sleep(leader.drawDuration(lease.RenewalInterval / 8))
	for {
		leader.reportUsage()
		leader.expireSessions()
		leader.enforceCacheBudget()
		leader.startOnce(lockRecoverTransactions, leader.recoverTransactions)
		leader.startOnce(lockRequestedPins, leader.ensureRequestedPins)
		leader.startOnce(lockCollectPins, leader.collectPins)
		leader.startOnce(lockCollectOrphans, leader.collectOrphans)
		leader.startOnce(lockGatherExtents, leader.gatherExtents)
		leader.startOnce(lockCompactFiles, leader.compactDueFiles)
		leader.startSealingTasks()
		leader.sleepUntilTick(lease.RenewalInterval)
	}
}

// sleepUntilTick sleeps for about duration. All shards of a site wake at the same wall times, one
// lease.RenewalInterval apart, so their periodic work shares wake-ups, system calls and packets.
func (leader *Leader) sleepUntilTick(duration time.Duration) {
	tickTime := clock.GetSiteTickTime(leader.env.GetWallTime(), leader.config.Site)
	leader.scheduler.Sleep((tickTime + duration).Round(lease.RenewalInterval) - tickTime)
}

// RunTimers does a bounded part of the work that is due and returns when to call it again, which may be now.
func (leader *Leader) RunTimers() clock.Instant {
	if leader.isStopped {
		return task.Never
	}
	leader.scheduler.WakeYielded()
	leader.runTasks()
	return leader.scheduler.GetNextDeadline()
}

func (leader *Leader) runTasks() {
	leader.detectPause()
	leader.scheduler.Run()
	leader.table.TakeUnsent(func(holder lease.Holder, recalls *pb.Recalls) {
		leader.sendOneWay(leader.getHolderAddress(holder), &pb.Message{Body: &pb.Message_Recalls{Recalls: recalls}})
	})
}

// Stop abandons all requests. Their senders repeat them at the next leader.
func (leader *Leader) Stop() {
	leader.isStopped = true
	leader.reportCacheUsage(0)
	leader.scheduler.Stop()
}

// GetStatus returns the current gauges and counters.
func (leader *Leader) GetStatus() Status {
	status := leader.status
	status.SessionCount, status.LeaseCount = leader.table.GetCounts()
	status.RequestCount, status.MovesInFlight = len(leader.requests), len(leader.moves)
	status.MoveLogEnd = leader.view.GetMoveLogEnd()
	for _, peer := range leader.peers {
		status.PulledMoveCount += peer.pulledMoves
		if leader.isUnreachable(peer.site) {
			status.UnreachableSites = append(status.UnreachableSites, peer.site)
		}
	}
	return status
}

// awaitCallback calls start and waits until the function that it gets is called. If the term ends first,
// the task is unwound.
func (leader *Leader) awaitCallback(start func(finish func())) {
	leader.awaitCallbackUntil(task.Never, start)
}

// awaitCallbackUntil is awaitCallback that also returns at deadline.
func (leader *Leader) awaitCallbackUntil(deadline clock.Instant, start func(finish func())) {
	var finished task.Signal
	start(func() {
		if !leader.isStopped {
			finished.Notify()
			leader.runTasks()
		}
	})
	leader.scheduler.Wait(&finished, deadline)
}

// proposeCommand returns the result of command once it is applied.
func (leader *Leader) proposeCommand(command *pb.Command) *state.Result {
	var result *state.Result
	leader.awaitCallback(func(finish func()) {
		leader.env.Propose(state.Encode(command), func(applied any, err error) {
			if err == nil {
				result = applied.(*state.Result)
				finish()
			}
		})
	})
	for _, id := range result.Fragments {
		leader.changed.Notify(id)
	}
	leader.suggestAudits(result.Unreferenced)
	return result
}

func (leader *Leader) suggestAudits(claims []*pb.ExtentClaim) {
	if len(claims) == 0 {
		return
	}
	bySite := map[uint32][]*pb.ExtentClaim{}
	for _, claim := range claims {
		bySite[claim.Extent.Site] = append(bySite[claim.Extent.Site], claim)
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		leader.env.SuggestAudit(site, bySite[site])
	}
}

// waitForLeaderLease returns when the applied state is the shard's current state.
func (leader *Leader) waitForLeaderLease() {
	for !leader.isReady || !leader.env.HasLeaderLease() {
		leader.scheduler.Sleep(leaderLeasePollInterval)
	}
}

// waitForChange waits until id changes, or at most for timeout.
func (leader *Leader) waitForChange(id uint64, timeout time.Duration) {
	leader.changed.Wait(leader.scheduler, id, leader.env.Now().Add(timeout))
}

// drawDuration returns a random duration in [0, limit].
func (leader *Leader) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(leader.random.Int64N(int64(limit) + 1))
}
