package node

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/relay"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxRelayCount bounds the shards that one node relays. Their mounts use the leaders of further ones.
	maxRelayCount     = 16
	relayCacheBytes   = 32 << 20
	relayCloseTimeout = time.Second
)

// relayTable has the running relays of a node, by shard.
type relayTable struct {
	mutex sync.RWMutex
	hosts map[uint32]*relayHost
	// isClosing makes the relays give up their leases.
	isClosing atomic.Bool
}

// waitForClose waits, at most for relayCloseTimeout, until no change has to wait for the expiry of a relay's leases.
func (table *relayTable) waitForClose() {
	for deadline := clock.Now().Add(relayCloseTimeout); clock.Now() < deadline; time.Sleep(leadershipPollInterval) {
		table.mutex.RLock()
		hostCount := len(table.hosts)
		table.mutex.RUnlock()
		if hostCount == 0 {
			return
		}
	}
}

// relayHost runs one relay.Relay on its own goroutine.
type relayHost struct {
	*mailbox
	node  *Node
	shard uint32
}

// selectRelayNode returns the node that relays shard, which this node leads, to mount, or 0.
func (node *Node) selectRelayNode(shard uint32, mount uint64) uint32 {
	isUnfit := func(number uint32) bool { return number == node.number || node.isDegraded(number) }
	return relay.SelectNode(slices.DeleteFunc(node.listSiteNodes(), isUnfit), shard, mount)
}

// deliverToRelay queues a message of a mount or of a leader. The first request of a mount starts the relay.
func (router *router) deliverToRelay(message *pb.Message, byteCount int) {
	table, shard := &router.relays, relay.GetShard(message)
	table.mutex.RLock()
	host := table.hosts[shard]
	table.mutex.RUnlock()
	if host == nil && relay.IsStart(message) {
		if host = router.startRelay(shard); host == nil {
			router.sendReply(message, &pb.Reply{Code: pb.Code_CODE_NOT_LEADER})
		}
	}
	if host != nil && host.addMessage(message, byteCount) == admissionDropped {
		router.node.metrics.overloadMessages.Inc()
	}
}

// startRelay returns nil if the node cannot relay shard.
func (router *router) startRelay(shard uint32) *relayHost {
	table := &router.relays
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if host := (&relayHost{node: router.node, shard: shard}); table.hosts[shard] == nil && len(table.hosts) < maxRelayCount && host.MayRelay() {
		host.mailbox, table.hosts[shard] = newMailbox(), host
		go host.runLoop()
	}
	return table.hosts[shard]
}

func (host *relayHost) runLoop() {
	node := host.node
	running := relay.New(relay.Config{
		Site: node.site, Shard: host.shard, ShardCount: node.getConfig().ShardCount, Node: node.number,
		Random: rand.Uint32(), CacheBytes: relayCacheBytes, Policy: node.relayPolicy,
	}, host)
	defer running.Stop()
	timer, timerDeadline := time.NewTimer(0), task.Never
	defer timer.Stop()
	for !running.IsStopped() {
		select {
		case <-host.wake:
		case <-timer.C:
			timerDeadline = task.Never
		case <-node.applicationContext.Done():
			return
		}
		host.runRound(func(priority) bool { return false }, running.Receive)
		if deadline := running.RunTimers(); deadline < timerDeadline {
			timerDeadline = deadline
			timer.Reset(deadline.Sub(clock.Now()))
		}
	}
	table := &node.router.relays
	table.mutex.Lock()
	defer table.mutex.Unlock()
	delete(table.hosts, host.shard)
}

func (*relayHost) Now() clock.Instant { return clock.Now() }

func (host *relayHost) Send(message *pb.Message) {
	if len(message.GetReply().GetGrants()) > 0 {
		host.node.metrics.relayedReplies.Inc()
	}
	message.Format = host.node.formats.GetActive().Encode()
	host.node.router.sendMessage(message)
}

func (host *relayHost) MayRelay() bool {
	node := host.node
	return !node.router.relays.isClosing.Load() && node.admission.isServing() && !node.isDegraded(node.number) && node.watcher.GetLeader(host.shard) != node.number
}
