package core

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/health"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

// Node holds the replicas of one node.
type Node struct {
	config      Config
	environment Environment

	// mutex guards the fields below and, unless noted, those of the groups, replicas and peers.
	mutex    sync.Mutex
	now      clock.Instant // read when mutex was acquired
	random   *rand.Rand
	isClosed bool

	identity   *diskidentity.Machine
	health     *health.Detector
	starvation clock.StarvationMeter
	peers      []*peer  // sorted by node
	groups     []*Group // sorted by number; never shrinks
	// placements holds the nodes that should hold each group.
	placements map[uint32][]uint32

	changedReplicas []*replica // may have Raft output; empty while mutex is free
	pendingPeers    []*peer    // have unsent envelopes; empty while mutex is free
	writer          logWriter
	trimmer         logTrimmer
	snapshotCount   int // snapshots being sent

	timerTime     clock.Instant // the last result of RunTimers
	heartbeatTime clock.Instant
	statusTime    clock.Instant
	healthTime    clock.Instant // of the last runHealthTick
	isOddRound    bool          // changes with each round of heartbeats

	loggedDegradation *pb.Degradation // the last argument of handleHealthChange
}

// NewNode returns a node with the state in recovery. The caller must then call RunTimers.
func NewNode(config Config, environment Environment, recovery *Recovery) (*Node, error) {
	node := &Node{
		config:      config.addDefaults(),
		environment: environment,
		now:         environment.Now(),
		random:      rand.New(rand.NewPCG(environment.Seed, uint64(config.Node))),
		placements:  make(map[uint32][]uint32),
	}
	node.timerTime, node.heartbeatTime = node.now, node.now
	node.health = health.NewDetector(node.now, config.Node, node.handleHealthChange)
	if err := recovery.restoreNode(node); err != nil {
		return nil, err
	}
	return node, nil
}

// Close ends all leaderships and makes the node ignore further input.
func (node *Node) Close() {
	node.runStep(func() {
		node.stopReplicas()
		node.isClosed = true
	})
}

// SetPlacement sets the nodes that should hold group; the first should lead it. Whenever the local
// replica is the leader, it adds learners on the missing nodes, promotes them, and only then removes
// the replicas on other nodes. Without a placement it replaces only replicas that lost their disk.
func (node *Node) SetPlacement(group uint32, nodes []uint32) {
	node.runStep(func() { node.placements[group] = slices.Clone(nodes) })
}

// runStep runs step under the lock, then starts the I/O that results from it. It reports whether the
// node was open.
func (node *Node) runStep(step func()) bool {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.isClosed {
		return false
	}
	node.now = node.environment.Now()
	step()
	for len(node.changedReplicas) > 0 {
		changed := takeFirst(&node.changedReplicas)
		changed.isChanged = false
		changed.processOutput()
	}
	node.sendEnvelopes()
	node.startWrite()
	return true
}

// RunTimers runs the timers that are due and returns when it should be called next.
func (node *Node) RunTimers() clock.Instant {
	var next clock.Instant
	if !node.runStep(func() { next = node.runTimers() }) {
		return node.environment.Now().Add(statusInterval)
	}
	return next
}

func (node *Node) runTimers() clock.Instant {
	if delay := node.now.Sub(node.timerTime); delay > heartbeatInterval {
		node.postponeTimeouts(delay)
	}
	if node.now >= node.heartbeatTime {
		node.starvation.RecordLateness(node.now.Sub(node.heartbeatTime))
		node.runHealthTick(node.now.Sub(node.heartbeatTime))
		node.heartbeatTime = node.now.GetNextTick(node.environment.TickOrigin, heartbeatInterval)
		node.runHeartbeatTimer()
	}
	node.timerTime = node.heartbeatTime
	for local := range node.iterateReplicas {
		if local.leader == nil {
			local.runElectionTimer()
			node.timerTime = min(node.timerTime, local.electionTime)
		}
	}
	return node.timerTime
}

// postponeTimeouts discounts a period in which this process did not run. The silence of a peer in
// that period says nothing about the peer.
func (node *Node) postponeTimeouts(delay time.Duration) {
	node.identity.PostponeTimeout(delay)
	for local := range node.iterateReplicas {
		local.electionTime = min(local.electionTime.Add(delay), max(local.electionTime, local.drawElectionTime(voteDelay)))
		if local.leader != nil {
			local.leader.quorumDeadline = min(local.leader.quorumDeadline.Add(delay), node.now.Add(quorumTimeout))
		}
	}
}

// getStarvationAllowance returns how much longer than usual a leader and its followers wait for each other.
func (node *Node) getStarvationAllowance() time.Duration {
	return min(node.starvation.GetAllowance()/starvationDivisor, maxStarvationAllowance)
}

func (node *Node) runHeartbeatTimer() {
	node.isOddRound = !node.isOddRound
	node.identity.RunTimer()
	for local := range node.iterateReplicas {
		if local.leader != nil {
			local.leader.runTimer()
		}
	}
	if node.isDegraded() && !node.isLogStalled() {
		node.spreadLeaderships((*leader).listFitVoters)
	}
	if node.identity.HasStartedReplicas() && node.now >= node.statusTime {
		node.statusTime = node.now.Add(statusInterval - heartbeatInterval/2)
		node.writer.needsBatch = true
		node.sendStatus()
		for local := range node.iterateReplicas {
			local.log.loaded = nil
		}
	}
}

// iterateReplicas yields the running replicas.
func (node *Node) iterateReplicas(yield func(*replica) bool) {
	for _, group := range node.groups {
		if group.replica != nil && !yield(group.replica) {
			return
		}
	}
}

func (node *Node) stopReplicas() {
	for local := range node.iterateReplicas {
		local.stopReplica()
	}
}

func (node *Node) searchGroup(number uint32) (int, bool) {
	return slices.BinarySearchFunc(node.groups, number, func(group *Group, number uint32) int {
		return cmp.Compare(group.number, number)
	})
}

// findGroup returns nil if this node has never stored a replica of the group.
func (node *Node) findGroup(number uint32) *Group {
	if index, found := node.searchGroup(number); found {
		return node.groups[index]
	}
	return nil
}

// findReplica returns nil unless the replica is running on this node.
func (node *Node) findReplica(number uint32, replicaID uint64) *replica {
	if group := node.findGroup(number); group != nil && group.replica != nil && group.replica.id == replicaID {
		return group.replica
	}
	return nil
}

// openGroup returns the group with number, which it creates if necessary.
func (node *Node) openGroup(number uint32) *Group {
	index, found := node.searchGroup(number)
	if !found {
		group := &Group{node: node, number: number, store: node.environment.Store.OpenGroup(number)}
		group.application = node.config.NewApplication(group)
		node.groups = slices.Insert(node.groups, index, group)
	}
	return node.groups[index]
}
