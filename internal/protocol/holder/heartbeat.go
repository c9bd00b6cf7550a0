package holder

import (
	"cmp"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// idleTimeout is the time without use after which a shard gets too few heartbeats to keep its leases.
	idleTimeout = 2 * time.Minute
	// presenceInterval is the period of the heartbeats to an idle shard. They register the mount again if the shard has
	// taken it for dead. An orphan is first examined later than that after its last name has gone.
	presenceInterval = 10 * time.Second
	// firstHeartbeatDelay is how long a mount without a session at a shard waits for the replies to its prefetches, which bring one.
	// Only the leader itself can answer an earlier heartbeat, and a replay would send one to each.
	firstHeartbeatDelay = time.Second
)

// heartbeatRound collects the periodic heartbeats of one tick by node.
type heartbeatRound struct {
	nodes []nodeHeartbeat
	// isBusy is pb.NodeHeartbeat.is_busy.
	isBusy bool
}

type nodeHeartbeat struct {
	*pb.NodeHeartbeat
	node uint32
}

func (round *heartbeatRound) addShard(node, shard uint32, usage []*pb.Usage) {
	index, isFound := slices.BinarySearchFunc(round.nodes, node, func(heartbeat nodeHeartbeat, node uint32) int { return cmp.Compare(heartbeat.node, node) })
	if !isFound {
		round.nodes = slices.Insert(round.nodes, index, nodeHeartbeat{new(pb.NodeHeartbeat), node})
	}
	heartbeat := round.nodes[index]
	heartbeat.Shards = append(heartbeat.Shards, shard)
	if len(usage) > 0 {
		heartbeat.Usage = append(heartbeat.Usage, &pb.ShardUsage{Shard: shard, Usage: usage})
	}
}

// isUnused reports whether the mount has used no lease for lease.Duration. Nothing below it then relies on one, so it skips every
// second round of heartbeats. Its next call still finds at least half of each lease left.
func (session *Session) isUnused(now clock.Instant) bool {
	for shard := range session.iterateShards {
		shard.mutex.Lock()
		isUsed := now.Sub(shard.lastUse) < lease.Duration || len(shard.requests) > 0 || shard.silentSince != 0
		shard.mutex.Unlock()
		if isUsed {
			return false
		}
	}
	return true
}

// isRelay is true for a session that has no connections of its own, and therefore sends no pb.NodeHeartbeat.
func (session *Session) isRelay() bool { return session.address.Mount > lease.MaxMountID }

func (session *Session) sendNodeHeartbeats(current tick, round *heartbeatRound) {
	for _, heartbeat := range round.nodes {
		heartbeat.IsBusy, heartbeat.IsUnused = round.isBusy, current.isUnused
		session.env.Send(heartbeat.node, &pb.Message{
			From: session.address, To: &pb.Address{Site: session.address.Site}, RequestId: session.lastRequestID.Add(1),
			SentAtNs: int64(session.env.Now()), IsPeriodic: true, Body: &pb.Message_NodeHeartbeat{NodeHeartbeat: heartbeat.NodeHeartbeat},
		})
	}
}

func (session *Session) newHeartbeat(usage []*pb.Usage) *pb.Message {
	return &pb.Message{
		RequestId: session.lastRequestID.Add(1),
		Body:      &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{Usage: usage, HasExited: session.hasExited}},
	}
}

// newPeriodicHeartbeat returns a heartbeat whose answer waits for no other reply, and so proves the loss of none.
func (session *Session) newPeriodicHeartbeat(usage []*pb.Usage) *pb.Message {
	heartbeat := session.newHeartbeat(usage)
	heartbeat.IsPeriodic = true
	return heartbeat
}

// AddUsage queues usage for the next heartbeat to a shard. Call it from Handler.RunMaintenance.
func (session *Session) AddUsage(shardNumber uint32, usage *pb.Usage) {
	shard := session.getShardByNumber(shardNumber)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.usage = append(shard.usage, usage)
}

// isFirstPrefetchRecentLocked reports whether the shard has never answered, and only prefetches wait for it, for less than firstHeartbeatDelay.
func (shard *shard) isFirstPrefetchRecentLocked(now clock.Instant) bool {
	return shard.lastAnswer == 0 && shard.awaitedCount == 0 && len(shard.requests) > 0 && now.Sub(shard.silentSince) < firstHeartbeatDelay
}

// scheduleHeartbeatLocked adds the periodic heartbeat that is due to round, or returns it if it must go to the leader itself.
func (shard *shard) scheduleHeartbeatLocked(current tick, round *heartbeatRound) *pb.Message {
	round.isBusy = round.isBusy || current.now.Sub(shard.lastRequest) < lease.RenewalInterval
	switch {
	case !current.isRenewalDue || current.isRoundSkipped:
		return nil
	case shard.isFirstPrefetchRecentLocked(current.now):
		return nil
	case shard.isActiveLocked(current.now) || len(shard.usage) > 0:
		shard.expectAnswerLocked(current.now)
	case shard.lastUse != 0 && current.now.Sub(max(shard.lastUse, shard.lastHeartbeat)) >= presenceInterval:
		shard.leader = cmp.Or(shard.env.GetLeader(shard.number), shard.leader)
	default:
		return nil
	}
	usage := shard.usage
	shard.usage, shard.lastHeartbeat = nil, current.now
	if shard.needsLeaderAnswerLocked(current.now) || shard.session.isRelay() {
		return shard.session.newPeriodicHeartbeat(usage)
	}
	round.addShard(shard.leader, shard.number, usage)
	return nil
}

func (session *Session) receiveNodeRenewal(node uint32, message *pb.Message) {
	now := session.env.Now()
	lease.SplitNodeRenewal(message, func(number uint32, reply *pb.Reply) {
		shard := session.getShardByNumber(number)
		shard.mutex.Lock()
		isNewLeader := !shard.needsLeaderAnswerLocked(now) && shard.recordAnswerLocked(node, reply.Session)
		shard.acceptReplyLocked(node, reply)
		shard.mutex.Unlock()
		if isNewLeader {
			shard.switchLeader(node)
		}
	})
}
