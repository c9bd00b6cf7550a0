package node

import (
	"fmt"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// maxHopCount lets a node that has just lost a leadership pass a message on, and rules out cycles.
	maxHopCount = 2
	// maxControlLaneBytes keeps large messages off the connection that carries Raft heartbeats.
	maxControlLaneBytes = 32 << 10
)

// router moves pb.Message values between mounts, local shard leaders, the site's other nodes and the
// gateway. It runs on its callers' goroutines and never blocks. Delivery is unreliable.
type router struct {
	node    *Node
	mounts  *mountTable
	clients clientTable
	fenced  *shard.FencedMounts
	held    heldMessages
	relays  relayTable
	// requestCount is pb.NodeStatus.request_count.
	requestCount atomic.Uint64
	// mountBytes is the total length of the messages to mounts, which contain the bytes of small files.
	mountBytes atomic.Int64
}

func newRouter(node *Node) *router {
	mounts := newMountTable()
	return &router{node: node, mounts: mounts, fenced: shard.NewFencedMounts(mounts.getLink), held: heldMessages{byShard: map[uint32][]heldMessage{}}, relays: relayTable{hosts: map[uint32]*relayHost{}}}
}

// receiveFromMount delivers a request only to a local leader: a mount is told where the leader is.
func (router *router) receiveFromMount(conn *transport.Conn, payload []byte) error {
	message, err := decodeMountMessage(payload)
	if err != nil {
		return err
	}
	if err := authorizeMessage(conn.GetPeerIdentity(), message); err != nil {
		return err
	}
	router.clients.recordInfo(conn, message.Client)
	router.stampChange(conn, message)
	if !message.GetHeartbeat().GetHasExited() {
		router.fenced.RecordMessage(message.From.Mount)
	}
	if err := router.mounts.bindSender(message, conn); err != nil || message.Body == nil {
		return err
	}
	if err := router.checkShard(message.To.Shard); err != nil {
		return err
	}
	if !router.node.isMountFormatKnown(message) || !router.node.mayServeData(conn) {
		return nil
	}
	router.node.metrics.mountMessages.Inc()
	if conn.GetPeerIdentity().IsReadOnly && !isPermittedReadOnly(message) {
		router.refuseChange(message)
		return nil
	}
	if message.GetNodeHeartbeat() != nil {
		return router.serveNodeHeartbeat(conn, message)
	}
	if isRequest(message) && message.GetHeartbeat() == nil {
		router.requestCount.Add(1)
	}
	router.deliverFromMount(message, len(payload))
	return nil
}

func (router *router) deliverFromMount(message *pb.Message, byteCount int) {
	if message.To.Node != 0 {
		router.deliverToRelay(message, byteCount)
	} else if replica := router.getLeadingReplica(message.To.Shard); replica != nil {
		router.deliverMessage(replica, message, byteCount)
	} else {
		router.redirectMessage(message)
	}
}

// receiveFromNode routes a message that has crossed the site's LAN hopCount times.
func (router *router) receiveFromNode(payload []byte, hopCount int) error {
	message, err := parseEnvelope(payload, hopCount)
	if err != nil {
		return err
	}
	if message.to.site != router.node.site {
		return fmt.Errorf("a message for site %d arrived at site %d", message.to.site, router.node.site)
	}
	if err := router.checkShard(message.to.shard); err != nil {
		return err
	}
	router.node.metrics.nodeMessages.Inc()
	router.routeEnvelope(message)
	return nil
}

// sendMessage routes a message of this node. It keeps no reference to message.
func (router *router) sendMessage(message *pb.Message) {
	router.sendWithRoute(message, router.routeEnvelope)
}

// sendWithRoute is sendMessage that calls route instead of routeEnvelope.
func (router *router) sendWithRoute(message *pb.Message, route func(envelope)) {
	if !router.node.mayExchangeMessages(message.To.GetSite()) {
		return
	}
	if to := message.To; to.GetSite() == router.node.site && to.GetMount() != 0 && to.GetMount() <= lease.MaxMountID && len(message.GetReply().GetGrants()) > 0 {
		route(newGrantEnvelope(message))
		return
	}
	encoded := newEnvelope(message, 0)
	if encoded.to.site != router.node.site {
		payload := compressPayload(message, encoded.payload)
		router.node.gateway.SendRepeated(encoded.to.site, message.Class, transport.ServiceShard, payload, encoded.getMaxDelay(), getRepetitionKey(message))
		return
	}
	route(encoded)
	// That copy of a probe follows the reply that granted the write lease. This one overtakes a backlog.
	if message.GetProbe() != nil && encoded.to.mount != 0 {
		encoded.isPeriodic = true
		route(encoded)
	}
}

// redirectMessage handles a message for a shard that this node does not lead.
func (router *router) redirectMessage(message *pb.Message) {
	if mount := message.From.GetMount(); mount == 0 || mount > lease.MaxMountID || message.From.Site != router.node.site {
		router.routeEnvelope(newEnvelope(message, maxHopCount-1))
		return
	}
	if message.RequestId == 0 || message.GetReply() != nil {
		return
	}
	leader, term := router.node.watcher.GetLeaderAndTerm(message.To.Shard)
	if leader == router.node.number {
		leader = 0
	}
	if replica := router.node.replicas[message.To.Shard].Load(); replica != nil && replica.isStartingToLead() {
		leader = router.node.number
	}
	router.sendReply(message, &pb.Reply{Code: pb.Code_CODE_NOT_LEADER, LeaderNode: leader, Term: term})
}

func (router *router) sendReply(request *pb.Message, reply *pb.Reply) {
	router.sendMessage(&pb.Message{From: request.To, To: request.From, RequestId: request.RequestId, IsPeriodic: request.IsPeriodic, Body: &pb.Message_Reply{Reply: reply}})
}

func (router *router) routeEnvelope(message envelope) {
	to := message.to
	if relayNode := lease.GetRelayNode(to.mount); relayNode != 0 {
		to.node = relayNode
	}
	switch {
	case to.mount != 0 && to.mount <= lease.MaxMountID:
		router.mountBytes.Add(int64(message.getLength()))
		conn := router.mounts.getConn(mountRoute{to.mount, message.isPeriodic})
		if conn == nil || !message.sendToMount(conn) {
			router.node.metrics.undeliverableMessages.Inc()
		}
	case to.node == router.node.number:
		if decoded := router.decodeEnvelope(message); decoded != nil && to.mount != 0 {
			router.deliverToRelay(decoded, len(message.payload))
		} else if decoded != nil {
			router.node.auditor.receiveReply(decoded)
		}
	case to.node != 0:
		if !router.forwardEnvelope(to.node, message) {
			router.node.metrics.undeliverableMessages.Inc()
		}
	default:
		router.routeToLeader(message)
	}
}

func (router *router) routeToLeader(message envelope) {
	shard := message.to.shard
	leader := router.node.watcher.GetLeader(shard)
	if router.trySendToLeader(leader, message) {
		return
	}
	if !router.held.addMessage(message, clock.Now()) {
		router.node.metrics.leaderlessMessages.Inc()
	}
	// An announcement between the attempt and add has missed this message.
	if newLeader := router.node.watcher.GetLeader(shard); newLeader != leader {
		router.releaseHeld(shard, newLeader)
	}
}

func (router *router) trySendToLeader(leader uint32, message envelope) bool {
	if replica := router.getLeadingReplica(message.to.shard); replica != nil {
		if decoded := router.decodeEnvelope(message); decoded != nil {
			router.deliverMessage(replica, decoded, len(message.payload))
		}
		return true
	}
	return leader != 0 && leader != router.node.number && router.forwardEnvelope(leader, message)
}

// releaseHeld makes one attempt to send the held messages of shard to its new leader.
func (router *router) releaseHeld(shard, leader uint32) {
	for _, message := range router.held.takeMessages(shard) {
		if !router.trySendToLeader(leader, message.envelope) {
			router.node.metrics.leaderlessMessages.Inc()
		}
	}
}

func (router *router) dropExpired() {
	router.node.metrics.leaderlessMessages.Add(float64(router.held.dropExpired(clock.Now())))
}

func (router *router) forwardEnvelope(node uint32, message envelope) bool {
	if message.hopCount >= maxHopCount {
		return false
	}
	service, lane := transport.ServiceShard, transport.LaneControl
	if message.hopCount == maxHopCount-1 {
		service = transport.ServiceLastHop
	}
	if len(message.payload) > maxControlLaneBytes {
		lane = transport.LaneBulk
	}
	if conn := router.node.gateway.GetPollConn(node); conn != nil && message.isPeriodic && lane == transport.LaneControl {
		return conn.SendDeferred(service, transport.NewPayload(message.payload), message.getMaxDelay())
	}
	peer := router.node.lan.getPeer(node, lane)
	return peer != nil && peer.SendDeferred(service, transport.NewPayload(message.payload), message.getMaxDelay())
}

func (router *router) decodeEnvelope(message envelope) *pb.Message {
	decoded, err := decodeMessage(message.payload)
	if err != nil {
		router.node.logger.Error("dropped an invalid message from a node", "shard", message.to.shard, "error", err)
	}
	if !router.node.acceptFormat(decoded.GetFormat()) {
		return nil
	}
	return decoded
}

func (router *router) deliverMessage(replica *shardReplica, message *pb.Message, byteCount int) {
	if !router.node.mayExchangeMessages(message.From.GetSite()) {
		return
	}
	isShardRequest := message.From.GetSite() != 0 && message.From.Mount == 0 && message.From.Node == 0 && isRequest(message)
	result := replica.addMessage(message, byteCount)
	if result == admissionDropped {
		router.node.metrics.overloadMessages.Inc()
	}
	// The sender of a heartbeat waits for as long as this node seems to lead.
	if message.GetHeartbeat() != nil && !replica.hasRecentMajority() {
		router.sendReply(message, &pb.Reply{Code: pb.Code_CODE_NOT_LEADER})
		return
	}
	// Without an answer, the sender would refuse its callers after fragment.RefusalTimeout.
	if result != admissionQueued && isShardRequest && replica.hasActiveBacklog() {
		router.sendReply(message, &pb.Reply{Code: pb.Code_CODE_PENDING})
	}
}

func (router *router) getLeadingReplica(shard uint32) *shardReplica {
	if replica := router.node.replicas[shard].Load(); replica != nil && replica.isLeader.Load() && !replica.hasSuccessor() {
		return replica
	}
	return nil
}

func (router *router) checkShard(shard uint32) error {
	if shardCount := uint32(len(router.node.replicas)); shard >= shardCount {
		return fmt.Errorf("shard %d does not exist: the cluster has %d shards", shard, shardCount)
	}
	return nil
}
