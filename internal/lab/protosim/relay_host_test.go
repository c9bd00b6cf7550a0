package protosim

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/relay"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// eagerRelayPolicy makes a shard hot with its first read.
var eagerRelayPolicy = relay.Policy{ReadRate: 1}

// relayHost is the relay.Host of one shard on one process.
type relayHost struct {
	*machineClock
	replica *replica
	// running is nil while there is no relay.
	running *relay.Relay
	timer   timer
}

func newRelayHost(replica *replica) *relayHost {
	host := &relayHost{machineClock: &replica.node.machineClock, replica: replica}
	host.timer = timer{clock: host.machineClock, schedule: replica.process.Schedule, run: func() { replica.Post(host.runTimers) }}
	return host
}

func (replica *replica) selectRelayNode(mount uint64) uint32 {
	others := slices.DeleteFunc(listVoters(0), func(node uint32) bool { return node == replica.node.machine.Node })
	return relay.SelectNode(others, replica.group.shard, mount/100)
}

func (host *relayHost) MayRelay() bool { return host.replica.leader == nil }

func (host *relayHost) Send(message *pb.Message) {
	node := host.replica.node
	if node.isIsolated {
		return
	}
	if message.To.Mount == 0 {
		node.site.sim.network.sendMessage(node.site.number, message)
		return
	}
	node.site.sim.counts["relayed grant"] += len(message.GetReply().GetGrants())
	node.site.sim.counts["relayed recall"] += len(message.GetRecalls().GetRecalls())
	node.site.sim.network.sendOverNode(node.site.number, node.machine.Node, message)
}

func (node *node) deliverToRelay(message *pb.Message) {
	for _, replica := range node.replicas {
		if replica.group.shard == relay.GetShard(message) && !node.isIsolated {
			replica.Post(func() { replica.relay.receiveMessage(message) })
		}
	}
}

func (host *relayHost) receiveMessage(message *pb.Message) {
	if sim := host.replica.group.site.sim; host.running == nil && relay.IsStart(message) {
		host.running = relay.New(relay.Config{
			Site: message.To.Site, Shard: message.To.Shard, ShardCount: sim.shardCount, Node: message.To.Node,
			Random: sim.random.Uint32(), CacheBytes: drawElement(sim, []int{4000, largeCacheBytes, largeCacheBytes}), Policy: sim.relayPolicy,
		}, host)
	}
	if host.running != nil {
		host.running.Receive(message)
		host.runTimers()
	}
}

func (host *relayHost) runTimers() {
	if host.running == nil {
		return
	}
	if host.timer.setDeadline(host.running.RunTimers()); host.running.IsStopped() {
		host.stopRelay()
	}
}

func (host *relayHost) stopRelay() {
	if host.running != nil {
		host.running.Stop()
		host.running = nil
	}
}
