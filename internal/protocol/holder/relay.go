package holder

import (
	"context"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// relayHintDuration is how long one Reply.relay_node directs requests to that relay.
	relayHintDuration = 3 * time.Second
	// A request goes to the leader instead when the relay has answered nothing for relaySilenceTimeout, or
	// not this request for relayRequestTimeout. The first also suspends its use for relayBackoff.
	relaySilenceTimeout = 150 * time.Millisecond
	relayRequestTimeout = time.Second
	relayBackoff        = 5 * time.Second
)

// relayClient is a session's use of the relay of one shard. Requests to it are not repeated: the leader answers instead.
type relayClient struct {
	// node is 0 until the first hint.
	node                   uint32
	hintExpiry, backoffEnd clock.Instant
	lastAnswer             clock.Instant
	// requests is ordered by sentAt.
	requests []*relayRequest
}

type relayRequest struct {
	id     uint64
	sentAt clock.Instant
	// mayCrossWAN states that a healthy relay can take longer than relaySilenceTimeout.
	mayCrossWAN bool
	// reply stays nil after a timeout.
	reply *pb.Reply
	done  Event
}

// recordHintLocked follows Reply.relay_node. It stays with a relay that it has leases from.
func (shard *shard) recordHintLocked(reply *pb.Reply) {
	if reply.RelayNode == 0 || !shard.env.HasNode(reply.RelayNode) {
		return
	}
	relay, now := &shard.relay, shard.env.Now()
	if relay.node != reply.RelayNode && len(relay.requests) == 0 && shard.cache.GetRelayUse(shard.address.Site) == 0 {
		relay.node, relay.backoffEnd = reply.RelayNode, 0
	}
	relay.hintExpiry = now.Add(relayHintDuration)
}

// callRelay returns the relay's reply to a Read or a Load, or nil if the leader must answer it.
func (shard *shard) callRelay(ctx context.Context, message *pb.Message) *pb.Reply {
	pending, node := shard.admitRelayRequest(message.GetLoad() != nil && !message.GetLoad().AvoidsWan)
	if pending == nil {
		return nil
	}
	shard.sendToRelay(node, &pb.Message{RequestId: pending.id, Class: message.Class, Fragment: message.Fragment, Body: message.Body})
	shard.session.startPolling()
	if shard.env.Wait(ctx, pending.done) != nil || pending.reply.GetCode() != pb.Code_CODE_OK {
		return nil
	}
	return pending.reply
}

func (shard *shard) admitRelayRequest(mayCrossWAN bool) (pending *relayRequest, node uint32) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	relay, site := &shard.relay, shard.address.Site
	if relay.node == 0 {
		return nil, 0
	}
	// The leader asks only its own holders whether they still refer to an orphan.
	now := shard.env.Now()
	if now >= relay.hintExpiry || now < relay.backoffEnd || shard.cache.GetExpiry(site, site) <= now || shard.session.isClosed.Load() || !shard.env.IsConnected(relay.node) {
		return nil, 0
	}
	pending = &relayRequest{id: shard.session.lastRequestID.Add(1), sentAt: now, mayCrossWAN: mayCrossWAN, done: make(Event)}
	relay.requests, shard.lastUse = append(relay.requests, pending), now
	return pending, relay.node
}

func (shard *shard) sendToRelay(node uint32, message *pb.Message) {
	shard.sendTo(node, &pb.Address{Site: shard.address.Site, Shard: shard.number, Node: node}, message)
}

func (shard *shard) receiveRelayReply(node uint32, message *pb.Message) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	relay, reply := &shard.relay, message.GetReply()
	relay.lastAnswer = shard.env.Now()
	if reply.Code == pb.Code_CODE_NOT_LEADER {
		relay.backoffEnd = relay.lastAnswer.Add(relayBackoff)
	}
	shard.acceptReplyLocked(node, reply)
	if index := slices.IndexFunc(relay.requests, func(pending *relayRequest) bool { return pending.id == message.RequestId }); index >= 0 {
		relay.requests[index].reply = reply
		shard.env.Notify(relay.requests[index].done)
		relay.requests = slices.Delete(relay.requests, index, index+1)
	}
}

// endExpiredRelaysLocked must precede the use of a newer grant than one that an expired relay gave.
func (shard *shard) endExpiredRelaysLocked() {
	if shard.relay.node != 0 && shard.cache.EndExpiredRelays(shard.address.Site, shard.env.Now()) {
		shard.startInvalidationLocked(0, 0, lease.Invalidation{IsTotal: true}, false)
	}
}

// runRelayTickLocked ends the overdue requests to the relay, and returns the node that needs a heartbeat, or 0.
func (shard *shard) runRelayTickLocked(current tick) (node uint32) {
	relay := &shard.relay
	if relay.node == 0 {
		return 0
	}
	shard.endExpiredRelaysLocked()
	oldest := slices.IndexFunc(relay.requests, func(pending *relayRequest) bool { return !pending.mayCrossWAN })
	if oldest >= 0 && current.now.Sub(max(relay.lastAnswer, relay.requests[oldest].sentAt)) >= relaySilenceTimeout {
		relay.backoffEnd = current.now.Add(relayBackoff)
	}
	shard.abandonRelayRequestsLocked(func(pending *relayRequest) bool {
		return current.now < relay.backoffEnd || current.now.Sub(pending.sentAt) >= relayRequestTimeout
	})
	if len(relay.requests) > 0 {
		shard.session.isPolling.Store(true)
	}
	if lastUse := shard.cache.GetRelayUse(shard.address.Site); current.isRenewalDue && lastUse != 0 && current.now.Sub(lastUse) < idleTimeout && !shard.session.isClosed.Load() {
		return relay.node
	}
	return 0
}

func (shard *shard) abandonRelayRequestsLocked(isOverdue func(*relayRequest) bool) {
	relay := &shard.relay
	for len(relay.requests) > 0 && isOverdue(relay.requests[0]) {
		shard.env.Notify(relay.requests[0].done)
		relay.requests = relay.requests[1:]
	}
}

// closeRelay gives up the relay's leases. If its message is lost, they expire.
func (shard *shard) closeRelay() {
	shard.mutex.Lock()
	shard.abandonRelayRequestsLocked(func(*relayRequest) bool { return true })
	node := shard.relay.node
	shard.mutex.Unlock()
	if node != 0 {
		shard.sendToRelay(node, &pb.Message{Body: &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{Close: true}}})
	}
}

// BuildGrant is lease.Cache.BuildGrant, for a relay.
func (session *Session) BuildGrant(id uint64, read *pb.Read, maxListing uint64) *pb.Grant {
	shard, now := session.getShard(id), session.env.Now()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.lastUse = now
	return shard.cache.BuildGrant(id, read, maxListing, now)
}

// ListExpiries returns what remains of the session at the leader of a shard, for a relay's renewal. It keeps that session alive.
func (session *Session) ListExpiries(shardNumber uint32) []*pb.Expiry {
	shard, now := session.getShardByNumber(shardNumber), session.env.Now()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.lastUse = now
	return shard.cache.ListExpiries(session.address.Site, now)
}
