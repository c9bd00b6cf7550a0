package protosim

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/raftsim"
)

const nodesPerSite = 3

type site struct {
	sim    *simulation
	number uint32
	raft   *raftsim.Site
	// nodes is indexed by node number minus 1, and groups by shard.
	nodes  []*node
	groups []*group
	isFull bool
	// isRemoved means that the site maps of the other sites have recorded its loss.
	isRemoved bool
	// stageError, if not nil, fails each copy of an extent to the site.
	stageError error
	// savedGrants is the disk cache of all nodes, by fragment.
	savedGrants    map[uint64]*pb.Grant
	savesAllGrants bool
}

type node struct {
	machineClock
	site    *site
	machine *raftsim.Machine
	// replicas belong to the running process.
	replicas   []*replica
	isIsolated bool
	// latestFormat is that of the installed program, or 0 for format.Latest. formats belongs to the running process.
	latestFormat format.Version
	formats      *format.Tracker
	fencedMounts *shard.FencedMounts
}

func newSite(sim *simulation, number uint32) *site {
	created := &site{sim: sim, number: number, savedGrants: map[uint64]*pb.Grant{}}
	config := raftsim.Config{NewApplication: created.newReplica, OnStart: created.setPlacements}
	for index := range uint32(nodesPerSite) {
		config.Nodes = append(config.Nodes, index+1)
	}
	for shardNumber := range sim.shardCount {
		created.groups = append(created.groups, newGroup(created, shardNumber))
		config.InitialGroups = append(config.InitialGroups, core.InitialGroup{Number: shardNumber, Nodes: listVoters(shardNumber)})
	}
	created.raft = raftsim.NewSite(sim.loop, config)
	for _, machine := range created.raft.Machines {
		created.nodes = append(created.nodes, &node{machineClock: sim.newClock(), site: created, machine: machine})
	}
	return created
}

func listVoters(shardNumber uint32) []uint32 {
	var voters []uint32
	for index := range uint32(nodesPerSite) {
		voters = append(voters, (shardNumber+index)%nodesPerSite+1)
	}
	return voters
}

func (site *site) setPlacements(process *raftsim.Process) {
	for _, group := range site.groups {
		process.Raft.SetPlacement(group.shard, listVoters(group.shard))
	}
}

func (site *site) startNodes() {
	for _, node := range site.nodes {
		node.startProcess()
	}
}

func (site *site) hasQuorum() bool {
	runningCount := 0
	for _, node := range site.nodes {
		if node.machine.Process != nil {
			runningCount++
		}
	}
	return runningCount > nodesPerSite/2
}

func (node *node) startProcess() {
	if node.machine.Process == nil {
		node.formats = &format.Tracker{Latest: node.latestFormat}
		node.fencedMounts = shard.NewFencedMounts(node.getMountLink)
	}
	if err := node.machine.Start(); err != nil {
		node.site.sim.reportViolation("start node %d of site %d: %v", node.machine.Node, node.site.number, err)
	}
}

func (node *node) crashProcess() {
	node.machine.Crash()
	for _, replica := range node.replicas {
		replica.stopLeader()
		replica.relay.stopRelay()
	}
	node.replicas = nil
}

func (node *node) setIsolated(isIsolated bool) {
	node.isIsolated = isIsolated
	node.site.raft.HealLinks()
	for _, other := range node.site.nodes {
		if other.isIsolated {
			node.site.raft.IsolateNode(other.machine.Node)
		}
	}
}

// replica is the core.Application of one shard on one process.
type replica struct {
	usage *state.Usage
	*raftsim.Executor
	node      *node
	group     *group
	process   *raftsim.Process
	raftGroup *core.Group
	// leader is nil unless the replica leads.
	leader    *shard.Leader
	timer     timer
	leaseEnds shard.LeaseEnds
	outages   shard.LoggedOutages
	relay     *relayHost
}

func (site *site) newReplica(process *raftsim.Process, raftGroup *core.Group) core.Application {
	host := site.nodes[process.Machine.Node-1]
	created := &replica{Executor: process.NewExecutor(), node: host, group: site.groups[raftGroup.GetNumber()], process: process, raftGroup: raftGroup}
	created.timer = timer{clock: &host.machineClock, schedule: process.Schedule, run: func() { created.Post(created.runTimers) }}
	created.relay = newRelayHost(created)
	host.replicas = append(host.replicas, created)
	return created
}

func (replica *replica) Reload() { replica.leaseEnds = shard.LeaseEnds{} }

func (replica *replica) Apply(store kv.Store, index uint64, command []byte) any {
	group := replica.group
	group.recordCommand(index, command)
	if replica.leader != nil {
		group.publishCommands(index)
	}
	group.site.sim.formats.lastNode = replica.node
	if replica.usage != nil {
		store = replica.usage.WrapStore(store)
	}
	result := state.ApplyInProgram(replica.node.formats.GetLatest(), group.site.number, group.shard, store, index, command)
	replica.node.checkProgram(state.NewView(store).GetFormat())
	replica.leaseEnds.RecordResult(result.(*state.Result), replica.node.Now())
	replica.outages.RecordResult(result.(*state.Result), replica.node.Now())
	return result
}

func (replica *replica) SetLeadership(term uint64, isLeader bool) {
	group, sim := replica.group, replica.group.site.sim
	sim.writeTrace("shard%d.%d node %d term %d is_leader %t", group.site.number, group.shard, replica.node.machine.Node, term, isLeader)
	if replica.stopLeader(); !isLeader {
		return
	}
	config := shard.Config{
		ReportRollback: func(site uint32) {
			panic(fmt.Errorf("site %d reports a rollback of site %d, and none happened", site, group.site.number))
		},
		GetSiteName:    func(site uint32) string { return fmt.Sprint("site ", site) },
		GetSendRate:    func(uint32) int64 { return 1e9 / 8 },
		GetSiteSilence: func(site uint32) time.Duration { return sim.network.getSilence(group.site.number, site) },
		Site:           group.site.number, Shard: group.shard, ShardCount: sim.shardCount, Term: term, Seed: sim.random.Uint64(), LeaseEnds: replica.leaseEnds, LoggedOutages: replica.outages,
		Logger: slog.New(slog.DiscardHandler), MovesOnAccess: sim.movesOnAccess, CacheBudget: &shard.CacheBudget{MaxBytes: 128 << 20},
	}
	config.Paging, config.Formats, sim.formats.lastNode = sim.paging, replica.node.formats, replica.node
	config.GetTrashRetention = func() time.Duration { return sim.trash.retention }
	config.FencedMounts = replica.node.fencedMounts
	config.MinLaunchSize, config.ListConnectedMounts = sim.minLaunchSize, replica.node.listConnectedMounts
	config.GetMountCertificate, config.IsEvicted = getMountCertificate, sim.isEvicted
	if sim.keepsTotals {
		replica.usage = countRows((&environment{replica: replica}).GetReader())
		config.DirectTotals = &replica.usage.Direct
	}
	config.RelayPolicy, config.SelectRelayNode = sim.relayPolicy, replica.selectRelayNode
	config.RemovedSites, config.Sites = sim.getRemovedSiteMask(), fragment.ListSites(sim.getLostSiteMask()&^sim.getRemovedSiteMask())
	for _, site := range sim.sites {
		config.Sites = append(config.Sites, site.number)
	}
	group.announceLeader(replica, term)
	env := &environment{machineClock: &replica.node.machineClock, replica: replica, term: term}
	replica.leader = shard.NewLeader(config, env)
	env.leader = replica.leader
	replica.node.checkProgram(group.view.GetFormat())
	replica.runTimers()
}

func (replica *replica) stopLeader() {
	if leader := replica.leader; leader != nil {
		replica.leader = nil
		leader.Stop()
	}
}

func (replica *replica) runTimers() {
	if replica.leader != nil {
		replica.timer.setDeadline(replica.group.site.sim.delayNextStep(replica.leader.RunTimers(), replica.node.Now()))
	}
}

// environment is the shard.Environment of one term.
type environment struct {
	*machineClock
	replica *replica
	term    uint64
	leader  *shard.Leader
}

func (env *environment) getSite() *site       { return env.replica.group.site }
func (env *environment) GetReader() kv.Reader { return env.replica.raftGroup.GetReader() }
func (env *environment) HasLeaderLease() bool { return env.replica.raftGroup.HasLeaderLease() }
func (env *environment) HasFreeSpace() bool   { return !env.getSite().isFull }

func (env *environment) Send(message *pb.Message) {
	env.getSite().sim.checkMessageFormat(message)
	env.checkEnrollment(message)
	if site := env.getSite(); !env.replica.node.isIsolated {
		site.sim.network.sendOverNode(site.number, env.replica.node.machine.Node, message)
	}
}

// runCallback runs callback unless the term has ended.
func (env *environment) runCallback(callback func()) {
	if env.replica.leader == env.leader {
		callback()
		env.replica.runTimers()
	}
}

func (env *environment) Propose(command []byte, done func(any, error)) {
	env.getSite().sim.noteStep()
	env.replica.raftGroup.Propose(env.term, command, func(result any, err error) {
		env.runCallback(func() { done(result, err) })
	})
}

func (env *environment) StageExtents(claims []*pb.ExtentClaim, _ pb.Class, done func(error)) {
	site := env.getSite()
	site.sim.extents.stageExtents(site, claims, func(err error) {
		env.replica.Post(func() { env.runCallback(func() { done(err) }) })
	})
}

// CountUnderReplicated finds nothing, because the model has one replica per site.
func (env *environment) CountUnderReplicated(_ []*pb.ExtentClaim, done func(uint64, error)) {
	env.replica.Post(func() { env.runCallback(func() { done(0, nil) }) })
}

func (env *environment) GetMoveCapacity() uint64 {
	if env.getSite().isFull {
		return 0
	}
	return fragment.MaxFileSize
}

func (env *environment) CopySlices(sources []*pb.Slice, claim *pb.ExtentClaim, _ uint32, done func(error)) {
	site := env.getSite()
	site.sim.extents.copySlices(site, sources, claim, func(err error) {
		env.replica.Post(func() { env.runCallback(func() { done(err) }) })
	})
}

func (env *environment) SuggestAudit(site uint32, claims []*pb.ExtentClaim) {
	sim := env.getSite().sim
	sim.loop.Schedule(sim.drawDuration(200*time.Millisecond), func() { sim.extents.startAudit(site, claims) })
}
