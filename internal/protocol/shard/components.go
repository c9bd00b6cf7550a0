package shard

import (
	"cmp"
	"math/rand/v2"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/relay"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Leader serves one shard for one Raft term: it passes each message to the component for it, and starts the
// periodic work. It is not safe for concurrent use.
type Leader struct {
	*termContext
	table         *lease.Table
	moves         moveSet
	requests      requestSet
	readMeter     relay.Meter
	peers         *peerSet
	rpc           *rpcClient
	locator       *locator
	pointerRepair *pointerRepairer
	resolver      *intentResolver
	coordinator   *coordinator
	registry      *holderRegistry
	grantor       *grantor
	children      *childFinder
	pins          *pinHolder
	pinGrantor    *pinGrantor
	totals        *totalsKeeper
	drafts        *draftWatcher
	executor      *executor
	prefetch      *prefetchServer
	siteCache     *siteCache
	lister        *lister
	reads         *readServer
	stager        *extentStager
	compactor     *compactor
	auditor       *extentAuditor
	copies        *copyManager
	sealer        *sealer
	capturer      *capturer
	collector     *orphanCollector
	holdAuditor   *holdAuditor
	trash         *trashManager
	copier        *entryCopier
	handoffs      *handoffManager
	placer        *placer
	loans         *loanAuditor
	mutations     *mutationServer
	inspector     *inspector
	recovery      *siteRecovery
	heartbeats    *heartbeatManager
}

// newLeader creates the components. Each depends only on earlier ones, except through executeOwn.
func newLeader(config Config, env Environment) (leader *Leader) {
	config.Paging = cmp.Or(config.Paging, defaultPagingLimits)
	term := &termContext{
		config: config, env: env, view: state.NewView(env.GetReader()), scheduler: task.NewScheduler(env.Now),
		random: rand.New(rand.NewPCG(config.Seed, config.Term)), changed: task.SignalMap[uint64]{}, resumeTasks: func() { leader.runTasks() },
		entryWatches: entryWatchSet{},
	}
	executeOwn := func(operations ...*pb.Operation) (*state.Result, *pb.Reply) {
		return leader.executor.executeOwn(operations...)
	}
	// cache has no lease on a fragment that this site owns.
	table, cache := lease.NewTable(config.Term, maxLeaseCount), lease.NewCache(config.CacheBudget.MaxBytes)
	demand, writes := placement.NewTracker(), placement.NewWriteTracker()
	// stagingCounts has the extents that are being stored for a command that will name them.
	requests, moves, stagingCounts := requestSet{}, moveSet{}, extentCounts{}

	peers := newPeerSet(term)
	rpc := newRPCClient(term, peers, table.GetRenewer())
	locator := newLocator(term, peers, rpc)
	pointerRepair := newPointerRepairer(term, peers, rpc, locator)
	resolver := newIntentResolver(term, peers, rpc)
	coordinator := newCoordinator(term, peers, rpc, resolver)
	registry := newHolderRegistry(term, table, peers, rpc, requests)
	writers := newWriterQueue(term, peers)
	sharing := newMutatorTracker(term)
	grantor := newGrantor(term, table, cache, peers, registry, writers, sharing)
	recaller := newSpeculativeRecaller(term, table, demand, peers)
	fencer := newFencer(term, executeOwn, peers, rpc)
	children := newChildFinder(term, rpc, resolver)
	pins := newPinHolder(term, peers, rpc, locator, resolver, grantor, children)
	pinGrantor := newPinGrantor(term, executeOwn, peers, rpc, resolver, grantor)
	drafts := newDraftWatcher(term, peers, rpc)
	executor := newExecutor(term, peers, resolver, coordinator, grantor, recaller, fencer, pinGrantor, drafts)
	locks := newLockQueue(term, peers, rpc, fencer, newLockDelegator(term, executor))
	orphans := newOrphanTracker(term)
	prefetch := newPrefetchServer(term, table, cache, peers, sharing, grantor, orphans)
	siteCache := newSiteCache(term, table, cache, peers, rpc, locator, registry, writers, grantor, children, prefetch)
	lister := newLister(term)
	reads := newReadServer(term, lister, peers, locator, resolver, registry, writers, grantor, fencer, orphans, prefetch, siteCache)
	stager := newExtentStager(term, peers, rpc)
	compactor := newCompactor(term, moves, stagingCounts, rpc, executor)
	trash := &trashManager{termContext: term, peers: peers, rpc: rpc, resolver: resolver}
	term.onTrashAdded = trash.startAnnouncements
	auditor := newExtentAuditor(term, moves, stagingCounts, peers, rpc, locator, stager, compactor, trash)
	backoff := newMoveBackoff(term)
	gatherer := newExtentGatherer(term, stagingCounts, peers, executor, stager, backoff)
	copies := newCopyManager(term, peers, rpc, resolver, pins, executor, stager, auditor)
	sealer := newSealer(term, lister, peers, rpc, locator, resolver, registry, fencer, drafts, writers)
	capturer := &capturer{term, lister, peers, rpc, locator, resolver, drafts}
	collector := newOrphanCollector(term, moves, peers, rpc, resolver, registry, executor, orphans, copies, trash)
	copier := newEntryCopier(term, peers, rpc)
	handoffs := newHandoffManager(term, copier, resolver, table, cache, moves, peers, rpc, locator, grantor, fencer, pins, orphans, compactor, backoff)
	placer := newPlacer(term, demand, writes, moves, peers, resolver, children, pins, backoff, gatherer, handoffs)
	mutations := newMutationServer(term, stagingCounts, peers, rpc, resolver, registry, writers, sharing, grantor, locks, pinGrantor, executor, orphans, stager, compactor, placer)
	mutations.totals = newTotalsKeeper(term, peers, rpc, pins)
	inspector := newInspector(term, rpc, resolver, locks, executor, placer)
	recovery := newSiteRecovery(term, cache, peers, locator, resolver, registry, executor, gatherer, copies)
	refusals := newRefusalChecker(term, requests, peers, rpc)
	heartbeats := newHeartbeatManager(term, table, peers, rpc, pointerRepair, registry, grantor, siteCache, handoffs, placer, recovery, refusals)
	return &Leader{
		termContext: term, table: table, moves: moves, requests: requests, peers: peers, rpc: rpc, locator: locator,
		totals: mutations.totals, pointerRepair: pointerRepair, resolver: resolver, coordinator: coordinator, registry: registry, grantor: grantor,
		children: children, pins: pins, pinGrantor: pinGrantor, drafts: drafts, executor: executor, prefetch: prefetch,
		siteCache: siteCache, reads: reads, stager: stager, compactor: compactor, auditor: auditor, copies: copies, sealer: sealer,
		collector: collector, trash: trash, handoffs: handoffs, placer: placer, mutations: mutations, inspector: inspector, recovery: recovery,
		heartbeats: heartbeats, loans: &loanAuditor{term, peers, rpc}, lister: lister, copier: copier, capturer: capturer,
		holdAuditor: &holdAuditor{termContext: term, locator: locator, registry: registry},
	}
}
