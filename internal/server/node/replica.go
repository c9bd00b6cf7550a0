package node

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	// pausePollInterval is how often the messages of a paused priority are considered again.
	pausePollInterval = 5 * time.Millisecond
	// maxMajoritySilence and fragment.CutTimeout add up to less than the 5 s of a refusal.
	maxMajoritySilence = 1850 * time.Millisecond
)

// shardReplica runs the local replica of one shard, and its leader, on one goroutine. It is the
// shard's multiraft.Application.
type shardReplica struct {
	*mailbox
	node   *Node
	number uint32
	group  *multiraft.Group
	logger *slog.Logger
	// isLeader is true exactly while leader is not nil. Any goroutine may read it.
	isLeader atomic.Bool
	leader   *shard.Leader
	// renewer is that of leader, or nil. Any goroutine may use it.
	renewer atomic.Pointer[lease.Renewer]
	// lastBacklog is the clock.Instant of the latest round that left messages. Any goroutine may read it.
	lastBacklog atomic.Int64
	// lastPrefetch is when the leader last got a message of priorityPrefetch.
	lastPrefetch clock.Instant
	// term is the latest term that the replica has led. isRaftLeader is true while it does, also if the site is suspended.
	term         uint64
	isRaftLeader bool
	leaseEnds    shard.LeaseEnds
	outages      shard.LoggedOutages
	// proposals has the commands that leader has proposed in this round of runLoop.
	proposals []multiraft.Proposal
	sends     sendQueue
	// endedTerms sums the counters of earlier leaders. status is that of publishStatus, or nil; any goroutine may read it.
	endedTerms shard.Status
	status     atomic.Pointer[shard.Status]
	// trashBytes and trashRowBytes are the latest values of shard.Config.ReportTrashBytes, or 0 unless the replica leads.
	trashBytes, trashRowBytes atomic.Uint64
	// usage lacks the rows from before the last Reload until runUsageCounts has cleared needsCount and added them.
	usage      state.Usage
	needsCount atomic.Bool
}

func (replica *shardReplica) runLoop() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	timerDeadline := task.Never
	replica.serveHeartbeats = func() {
		if replica.runHeartbeats(replica.isPaused, replica.dispatchMessage); replica.leader != nil {
			replica.leader.RunTimers() // The round ends with runTimers, which returns the deadline.
			replica.submitProposals()
		}
		replica.sends.flushEnvelopes()
	}
	replica.sends.route = replica.node.router.routeEnvelope
	for {
		isIdle := len(replica.wake) == 0
		select {
		case <-replica.wake:
		case <-timer.C:
			timerDeadline = task.Never
		case <-replica.node.applicationContext.Done():
			replica.stopLeader()
			return
		}
		if isIdle {
			replica.lastYield = time.Now()
			replica.heartbeatsServedAt = replica.lastYield
		}
		replica.sends.isEnabled = replica.getLengths()[priorityMutation] >= minQueueingBacklog
		replica.runFunctions()
		hasBacklog, hasSkipped := replica.runRound(replica.isPaused, replica.dispatchMessage)
		deadline := replica.runTimers()
		replica.sends.flushEnvelopes()
		replica.submitProposals()
		if hasSkipped {
			deadline = min(deadline, clock.Now().Add(pausePollInterval))
		}
		// A timer that fires early costs one idle round, which is cheaper than a reset per round.
		if deadline < timerDeadline {
			timerDeadline = deadline
			timer.Reset(deadline.Sub(clock.Now()))
		}
		if hasBacklog || hasSkipped {
			replica.lastBacklog.Store(int64(clock.Now()))
		}
	}
}

// runTimers gives the leader's due work one time slice, and returns when more is due.
func (replica *shardReplica) runTimers() clock.Instant {
	if replica.leader == nil {
		return task.Never
	}
	for start := time.Now(); ; replica.yieldProcessor() {
		if deadline := replica.leader.RunTimers(); deadline > clock.Now() || time.Since(start) >= replica.timeSlice {
			return deadline
		}
	}
}

func (replica *shardReplica) isPaused(queued priority) bool {
	if replica.leader == nil || queued == priorityLiveness || queued == priorityControl {
		return false
	}
	if !replica.group.HasLeaderLease() {
		return true // The leader would drop a heartbeat, and poll for the lease in each request.
	}
	if queued == priorityPrefetch {
		now, maxPause := clock.Now(), maxPrefetchPause+min(replica.node.endpoint.GetStarvationAllowance(), maxStarvedPrefetchPause)
		return replica.node.prefetchThrottle.isExhausted(now) && now.Sub(replica.lastPrefetch) < maxPause
	}
	return queued == priorityMutation && replica.group.IsCongested()
}

// hasActiveBacklog reports whether messages wait although the replica's goroutine makes progress.
func (replica *shardReplica) hasActiveBacklog() bool {
	return clock.Now().Sub(clock.Instant(replica.lastBacklog.Load())) < lease.Duration/2
}

func (replica *shardReplica) dispatchMessage(message *pb.Message) {
	if replica.leader == nil {
		replica.node.router.redirectMessage(message)
		return
	}
	queued, start := getPriority(message), clock.Now()
	replica.node.prefetchThrottle.recordMessage(message, start)
	if message.GetLoad() != nil {
		replica.node.loadBursts.recordLoad(start)
	}
	if queued != priorityBulk && queued != priorityPrefetch {
		replica.leader.Receive(message)
		return
	}
	replica.leader.Receive(message)
	replica.node.prefetchThrottle.chargeWork(start, clock.Now())
	if queued == priorityPrefetch {
		replica.lastPrefetch = start
	}
}

// submitProposals passes the commands of one round to Raft together, which costs one message per
// follower instead of one per command.
func (replica *shardReplica) submitProposals() {
	if len(replica.proposals) > 0 {
		replica.group.ProposeAll(replica.term, replica.proposals)
		replica.proposals = nil
	}
}

// Apply implements multiraft.Application.
func (replica *shardReplica) Apply(store kv.Store, index uint64, command []byte) any {
	replica.node.prefetchThrottle.recordOtherWork(clock.Now())
	result := replica.node.program.Apply(replica.node.site, replica.number, replica.usage.WrapStore(store), index, command)
	replica.leaseEnds.RecordResult(result.(*state.Result), clock.Now())
	replica.outages.RecordResult(result.(*state.Result), clock.Now())
	replica.yieldProcessor() // The followers of a node apply their batches at the same heartbeat.
	return result
}

// Reload implements multiraft.Application.
func (replica *shardReplica) Reload() {
	replica.leaseEnds = shard.LeaseEnds{}
	replica.requestUsageCount()
}

// SetLeadership implements multiraft.Application.
func (replica *shardReplica) SetLeadership(term uint64, isLeader bool) {
	replica.term, replica.isRaftLeader = term, isLeader
	replica.restartLeader()
}

// updateLeaders starts or stops the leaders after a change of the site's admission.
func (node *Node) updateLeaders() {
	for shard := range node.replicas {
		if replica := node.replicas[shard].Load(); replica != nil {
			replica.Post(func() {
				if replica.shouldLead() != (replica.leader != nil) {
					replica.restartLeader()
				}
			})
		}
	}
}

func (replica *shardReplica) shouldLead() bool {
	return replica.isRaftLeader && replica.node.admission.isServing()
}

// isStartingToLead is for a replica without a leader, and reports whether it has won the election. Any goroutine may call it.
func (replica *shardReplica) isStartingToLead() bool {
	return replica.hasRecentMajority() && replica.node.admission.isServing()
}

// hasRecentMajority does not depend on the step-down, which each stall of this process postpones. Any goroutine may call it.
func (replica *shardReplica) hasRecentMajority() bool {
	return replica.group.HasHeardMajorityWithin(maxMajoritySilence)
}

func (replica *shardReplica) restartLeader() {
	replica.stopLeader()
	term, isLeader := replica.term, replica.shouldLead()
	if isLeader {
		config := replica.node.getConfig()
		environment := &leaderEnvironment{replica: replica}
		replica.leader = shard.NewLeader(shard.Config{
			Site: replica.node.site, Shard: replica.number, ShardCount: config.ShardCount, Sites: config.GetSiteNumbers(), RemovedSites: config.GetRemovedSiteMask(),
			Term: term, Seed: rand.Uint64(), Logger: replica.logger, MovesOnAccess: config.Placement == cluster.PlacementOnAccess,
			GetSiteName: replica.node.getSiteName, GetSiteSilence: replica.node.gateway.GetSilence, GetSendRate: replica.node.gateway.GetSendRate,
			IsLinkOverloaded:  replica.node.gateway.IsLinkOverloaded,
			GetTrashRetention: replica.node.getTrashRetention, ReportTrashBytes: replica.recordTrashBytes,
			AwaitsDiscard:          func() bool { return replica.node.awaitsDiscard(replica.number) },
			GetStarvationAllowance: replica.node.endpoint.GetStarvationAllowance, DirectTotals: &replica.usage.Direct,
			CacheBudget: &replica.node.cacheBudget, LeaseEnds: replica.leaseEnds, ReportRollback: replica.node.admission.recordLastingObjection,
			Formats: &replica.node.formats, FencedMounts: replica.node.router.fenced, Paging: replica.node.paging, LoggedOutages: replica.outages,
			GetMountCertificate: replica.node.getMountCertificate, IsEvicted: replica.node.isMountEvicted, ListConnectedMounts: replica.node.router.mounts.listMountIDs,
			RecordMutation: replica.node.recordMutation, RecordBatch: replica.node.recordBatch,
			RelayPolicy: replica.node.relayPolicy, SelectRelayNode: func(mount uint64) uint32 { return replica.node.selectRelayNode(replica.number, mount) },
		}, environment)
		environment.leader = replica.leader
		replica.renewer.Store(replica.leader.GetRenewer())
		replica.isLeader.Store(true)
	}
	replica.node.announcer.setLeadership(replica.number, term, isLeader)
}

// postToLeader runs function on the replica's goroutine if the replica then leads.
func (replica *shardReplica) postToLeader(function func()) {
	replica.Post(func() {
		if replica.leader != nil {
			function()
		}
	})
}

func (replica *shardReplica) stopLeader() {
	if leader := replica.leader; leader != nil {
		replica.isLeader.Store(false)
		replica.renewer.Store(nil)
		replica.recordTrashBytes(0, 0)
		replica.leader = nil
		replica.recordEndedTerm(leader)
		leader.Stop()
		replica.proposals = nil
	}
}

// leaderEnvironment is the shard.Environment of one term. It runs no callback after that term.
type leaderEnvironment struct {
	replica *shardReplica
	leader  *shard.Leader
}

func (*leaderEnvironment) Now() clock.Instant { return clock.Now() }

func (*leaderEnvironment) GetWallTime() int64 { return clock.GetWallTime().UnixNano() }

func (environment *leaderEnvironment) GetReader() kv.Reader {
	return environment.replica.group.GetReader()
}

func (environment *leaderEnvironment) HasLeaderLease() bool {
	return environment.replica.group.HasLeaderLease()
}

func (environment *leaderEnvironment) HasFreeSpace() bool {
	return environment.replica.node.hasFreeSpace(environment.replica.number)
}

func (environment *leaderEnvironment) GetMoveCapacity() uint64 {
	return environment.replica.node.getMoveCapacity()
}

func (environment *leaderEnvironment) Send(message *pb.Message) {
	environment.replica.node.router.sendWithRoute(message, environment.replica.sends.addEnvelope)
}

func (environment *leaderEnvironment) Propose(command []byte, done func(result any, err error)) {
	replica := environment.replica
	replica.proposals = append(replica.proposals, multiraft.Proposal{Command: command, Done: func(result any, err error) {
		if environment.isCurrent() {
			done(result, err)
		}
	}})
}

func (environment *leaderEnvironment) StageExtents(claims []*pb.ExtentClaim, class pb.Class, done func(error)) {
	node := environment.replica.node
	environment.startExtentTask(func() error { return node.extents.Stage(node.applicationContext, claims, class) }, done)
}

func (environment *leaderEnvironment) CopySlices(sources []*pb.Slice, claim *pb.ExtentClaim, headroomPercent uint32, done func(error)) {
	node := environment.replica.node
	environment.startExtentTask(func() error { return node.extents.CopySlices(node.applicationContext, sources, claim, headroomPercent) }, done)
}

func (environment *leaderEnvironment) StoreExtent(claim *pb.ExtentClaim, data []byte, done func(error)) {
	node := environment.replica.node
	environment.startExtentTask(func() error { return node.extents.StoreExtent(node.applicationContext, claim, data) }, done)
}

// startExtentTask runs task on its own goroutine, and then done on that of the replica.
func (environment *leaderEnvironment) startExtentTask(task func() error, done func(error)) {
	environment.replica.node.applications.Go(func() {
		err := task()
		if errors.Is(err, extentrpc.ErrNoSpace) {
			err = fmt.Errorf("%w: %w", err, syscall.ENOSPC)
		}
		environment.replica.Post(func() {
			if environment.isCurrent() {
				done(err)
			}
		})
	})
}

func (environment *leaderEnvironment) SuggestAudit(site uint32, claims []*pb.ExtentClaim) {
	environment.replica.node.extents.SuggestAudit(site, claims)
}

func (environment *leaderEnvironment) SaveGrants(grants []*pb.Grant) {
	node := environment.replica.node
	node.extents.SaveGrants(sitemap.ListTargetVoters(node.watcher.GetMap().Shards[environment.replica.number]), grants)
}

func (environment *leaderEnvironment) RestoreGrants(ids []uint64, maxBytes int, done func([]*pb.Grant)) {
	var grants []*pb.Grant
	environment.startExtentTask(func() error {
		grants = environment.replica.node.extents.RestoreGrants(ids, maxBytes)
		return nil
	}, func(error) { done(grants) })
}

func (environment *leaderEnvironment) isCurrent() bool {
	return environment.replica.leader == environment.leader
}
