package shard

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/relay"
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
	// StageExtents makes extents durable at this site. The error wraps syscall.ENOSPC if they do not fit, and
	// block.ErrNotFound if no site that answers has one of them.
	StageExtents(claims []*pb.ExtentClaim, class pb.Class, done func(error))
	// CopySlices makes the concatenated bytes of sources durable at this site as the extent of claim,
	// unless that leaves a node less than headroomPercent of its capacity.
	CopySlices(sources []*pb.Slice, claim *pb.ExtentClaim, headroomPercent uint32, done func(error))
	// StoreExtent makes data, which nobody modifies, durable at this site as the extent of claim. Its error is that of StageExtents.
	StoreExtent(claim *pb.ExtentClaim, data []byte, done func(error))
	// CountUnderReplicated gives done the bytes of those extents that one of their nodes at this site lacks, or does not confirm.
	CountUnderReplicated(claims []*pb.ExtentClaim, done func(byteCount uint64, err error))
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
	// Formats is shared by the leaders of a process. If it is nil, the leader has its own.
	Formats *format.Tracker
	// FencedMounts is shared by the leaders of a process. If it is nil, each fence needs its own probes.
	FencedMounts *FencedMounts
	// GetMountCertificate returns the certificate of a mount that is connected to the node, or nil. IsEvicted takes such a result.
	GetMountCertificate func(mount uint64) *pb.MountCertificate
	IsEvicted           func(certificate *pb.MountCertificate) bool
	// ListConnectedMounts, if not nil, returns a new list of the mounts that are connected to the node.
	ListConnectedMounts func() []uint64
	// MinLaunchSize is 0 for defaultMinLaunchSize. A simulation uses a small one.
	MinLaunchSize int
	// GetSiteName names a site in refusals and explanations.
	GetSiteName func(site uint32) string
	// GetSiteSilence returns for how long the node has had no round trip with a site. A new leader
	// continues from there, so that a change of leader during a cut delays no refusal.
	GetSiteSilence func(site uint32) time.Duration
	// ReportRollback reports that site has seen a state that this shard has lost. The site must stop serving.
	ReportRollback func(site uint32)
	// DirectTotals is that of the replica. If it is nil, the leader has no totals and enforces no quota.
	DirectTotals *state.DirectTotals
	// LeaseEnds and LoggedOutages are those of the replica, after all entries of earlier terms.
	LeaseEnds     LeaseEnds
	LoggedOutages LoggedOutages
	// GetStarvationAllowance, if not nil, returns that of the process's clock.StarvationMeter.
	GetStarvationAllowance func() time.Duration
	// IsLinkOverloaded, if not nil, reports whether a gateway of the link to a site is so busy that it may cause short silences.
	IsLinkOverloaded func(site uint32) bool
	// GetSendRate returns the estimated bytes per second of the link to a site.
	GetSendRate func(site uint32) int64
	// GetTrashRetention, if not nil, returns for how long a new trash entry lasts. With 0, none is added.
	GetTrashRetention func() time.Duration
	// ReportTrashBytes, if not nil, periodically gets the file data that the shard's trash keeps at this site, and the size of its rows.
	ReportTrashBytes func(extentBytes, rowBytes uint64)
	// AwaitsDiscard, if not nil, reports whether the trash will give the shard's full nodes enough space for HasFreeSpace.
	AwaitsDiscard func() bool
	// CacheBudget bounds the metadata and inline content that is cached from other sites.
	CacheBudget *CacheBudget
	// Paging is the zero value for the default limits. A simulation uses small ones.
	Paging PagingLimits
	// RelayPolicy says when mounts are directed to the node that SelectRelayNode returns for them, which may be 0.
	RelayPolicy     relay.Policy
	SelectRelayNode func(mount uint64) uint32
	// MovesOnAccess hands a fragment to any site that reads or writes it. It exists to measure what
	// the placement policy prevents, and makes shared fragments bounce between sites, so it is never
	// right in production. See journal/placement.md.
	MovesOnAccess bool
	// RecordMutation gets each committed mutation for which fragment.IsAudited, also a repeated one. RecordBatch gets each
	// pb.ChangeBatch with the indices of its committed changes. Both may be nil, and must not block.
	RecordMutation func(mutation *pb.Mutation)
	RecordBatch    func(request *pb.Message, appliedIndices []uint32)
}

// Status holds a Leader's gauges, and its counters since the start of the term.
type Status struct {
	SessionCount, LeaseCount, RequestCount, TaskCount int
	// MovesInFlight counts the fragments that are being staged, released or delivered.
	MovesInFlight int
	// These parts of MovesInFlight are not yet staged, wait for a recall, and are released but not yet
	// acknowledged. The rest is staged and waits for the release window.
	MovesStaging, MovesRecalling, MovesInTransfer int
	// HandoffBytes is the size of the Stage, CopyEntries and Deliver messages that were sent. It omits extents.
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

// NewLeader starts a leader. All entries of earlier terms must have been applied. Call RunTimers next.
func NewLeader(config Config, env Environment) *Leader {
	config.Formats = cmp.Or(config.Formats, new(format.Tracker))
	if config.FencedMounts == nil {
		config.FencedMounts = NewFencedMounts(func(uint64) MountLink { return LinkUnread })
	}
	config.DirectTotals = cmp.Or(config.DirectTotals, new(state.DirectTotals))
	config.MinLaunchSize = cmp.Or(config.MinLaunchSize, defaultMinLaunchSize)
	leader := newLeader(config, env)
	leader.recordActiveFormat(leader.view.GetFormat())
	leader.registry.loadHolders()
	leader.peers.loadRemovals()
	leader.SetSites(config.Sites)
	leader.peers.inheritOutages()
	leader.scheduler.Go(leader.createRoot)
	leader.scheduler.Go(leader.registry.recoverLeases)
	leader.scheduler.Go(leader.registry.runSummaries)
	leader.scheduler.Go(leader.registry.watchSilentPeers)
	leader.scheduler.Go(leader.registry.watchInheritedMounts)
	leader.scheduler.Go(leader.runMaintenance)
	return leader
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
	leader.peers.detectPause()
	leader.peers.recordOutages()
	leader.scheduler.Run()
	leader.grantor.publishPeerExpiries()
	leader.table.TakeUnsent(func(holder lease.Holder, recalls *pb.Recalls) {
		leader.sendOneWay(leader.getHolderAddress(holder), &pb.Message{Body: &pb.Message_Recalls{Recalls: recalls}})
	})
}

// GetRenewer returns what answers the leader's share of a pb.NodeHeartbeat. It must not be used after Stop.
func (leader *Leader) GetRenewer() *lease.Renewer { return leader.table.GetRenewer() }

// Stop abandons all requests. Their senders repeat them at the next leader.
func (leader *Leader) Stop() {
	leader.isStopped = true
	leader.siteCache.reportCacheUsage(0)
	leader.config.DirectTotals.StopWatching()
	leader.scheduler.Stop()
}

// GetStatus returns the current gauges and counters.
func (leader *Leader) GetStatus() Status {
	status := leader.status
	status.SessionCount, status.LeaseCount = leader.table.GetCounts()
	status.RequestCount, status.TaskCount, status.MovesInFlight = len(leader.requests), leader.scheduler.GetTaskCount(), len(leader.moves)
	status.MoveLogEnd = leader.view.GetMoveLogEnd()
	for _, peer := range leader.peers.all {
		status.PulledMoveCount += peer.pulledMoves
		if leader.peers.isUnreachable(peer.site) {
			status.UnreachableSites = append(status.UnreachableSites, peer.site)
		}
	}
	return status
}

// SetSites adds the sites that the leader does not know yet.
func (leader *Leader) SetSites(sites []uint32) {
	for _, site := range sites {
		if added := leader.peers.addPeer(site); added != nil {
			leader.heartbeats.sendHeartbeat(added, nil)
		}
	}
}

// runMaintenance starts the periodic work. None of it blocks this task.
func (leader *Leader) runMaintenance() {
	var transactionLock, pinLock, orphanLock, gatherLock, loanLock, returnLock, compactionLock, copyLock, entryCopyLock, orderLock task.Mutex
	leader.scheduler.Sleep(leader.drawDuration(lease.RenewalInterval / 8))
	for isFirst := true; ; isFirst = false {
		leader.heartbeats.sendHeartbeats()
		leader.grantor.expireSessions()
		leader.lister.dropListings()
		leader.totals.startPeriodicWork()
		leader.siteCache.enforceCacheBudget()
		transactionLock.TryGo(leader.scheduler, leader.coordinator.recoverTransactions)
		leader.pins.startRequestedPins()
		pinLock.TryGo(leader.scheduler, leader.pins.collectPins)
		orphanLock.TryGo(leader.scheduler, leader.collector.collectOrphans)
		leader.holdAuditor.startAudit()
		leader.trash.startExpiry()
		gatherLock.TryGo(leader.scheduler, leader.placer.gatherExtents)
		loanLock.TryGo(leader.scheduler, leader.loans.auditLoans)
		returnLock.TryGo(leader.scheduler, leader.placer.returnLoans)
		compactionLock.TryGo(leader.scheduler, leader.compactor.compactDueFiles)
		copyLock.TryGo(leader.scheduler, leader.copies.completeCopies)
		entryCopyLock.TryGo(leader.scheduler, leader.copier.collectCopies)
		orderLock.TryGo(leader.scheduler, leader.handoffs.resumeOrders)
		if isFirst { // The freezes and pending references of this term start their own tasks.
			leader.drafts.resumeWatches()
			leader.copies.startPendingCopies()
		}
		leader.sleepUntilTick(lease.RenewalInterval)
	}
}
