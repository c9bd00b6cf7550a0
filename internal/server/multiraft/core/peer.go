package core

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// peer is another node of the site.
type peer struct {
	node          uint32
	snapshotCount int // the snapshots that are being sent to it

	lastSend  clock.Instant
	needsEcho bool // applies to the next health report

	envelopes    [laneCount]*pb.RaftEnvelope // being filled
	envelopeSize int                         // entry bytes in envelopes[LaneLog]
	isPending    bool                        // is in Node.pendingPeers
}

// SetPeers replaces the nodes of the site.
func (node *Node) SetPeers(nodes []uint32) {
	node.runStep(func() { node.identity.SetPeers(nodes) })
}

// SetRemovedPeers replaces the nodes that the site map lists as removed.
func (node *Node) SetRemovedPeers(nodes []uint32) {
	node.runStep(func() { node.identity.SetRemovedPeers(nodes) })
}

// getPeer returns the peer with number, which it creates if necessary.
func (node *Node) getPeer(number uint32) *peer {
	index, found := slices.BinarySearchFunc(node.peers, number, func(remote *peer, number uint32) int {
		return cmp.Compare(remote.node, number)
	})
	if !found {
		node.peers = slices.Insert(node.peers, index, &peer{node: number})
		node.identity.AddPeer(number)
	}
	return node.peers[index]
}

// getEnvelope returns the envelope that goes to remote at the end of the current step.
func (node *Node) getEnvelope(remote *peer, lane Lane) *pb.RaftEnvelope {
	if !remote.isPending {
		remote.isPending = true
		node.pendingPeers = append(node.pendingPeers, remote)
	}
	if remote.envelopes[lane] == nil {
		remote.envelopes[lane] = &pb.RaftEnvelope{Version: wireVersion}
	}
	return remote.envelopes[lane]
}

func (node *Node) sendEnvelopes() {
	for _, remote := range node.pendingPeers {
		remote.isPending = false
		for lane := range laneCount {
			node.sendEnvelope(remote, lane)
		}
	}
	node.pendingPeers = node.pendingPeers[:0]
}

func (node *Node) sendEnvelope(remote *peer, lane Lane) {
	envelope := remote.envelopes[lane]
	if envelope == nil {
		return
	}
	remote.envelopes[lane] = nil
	if lane == LaneLog {
		remote.envelopeSize = 0
	} else {
		node.addHealthReport(remote, envelope)
	}
	remote.lastSend = node.now
	node.identity.AddIdentity(remote.node, envelope)
	node.environment.Network.Send(remote.node, lane, envelope)
}

// iterateGroupPeers yields the nodes that share a group with this one, once for each such group.
func (node *Node) iterateGroupPeers(yield func(*peer) bool) {
	for local := range node.iterateReplicas {
		for _, member := range local.group.state.Membership.Members {
			if member.ReplicaId != local.id && !yield(node.getPeer(getNode(member.ReplicaId))) {
				return
			}
		}
	}
}

// sendStatus reports the disk generation to the nodes that share a group with this one, which are
// the witnesses that matter. Other peers are contacted only if there is something to ask, or if there
// is no such witness: a node without replicas may still store extents.
func (node *Node) sendStatus() {
	hasWitness := false
	for remote := range node.iterateGroupPeers {
		hasWitness = true
		if node.now.Sub(remote.lastSend) >= statusInterval/2 {
			node.getEnvelope(remote, LaneControl)
		}
	}
	queries := node.buildMembershipQueries()
	for number := range node.identity.IterateListedPeers {
		// A learner can be added only on a node whose incarnation is known. The verdict carries it.
		if node.identity.NeedsVerdict(number) {
			node.identity.RequestVerdict(number)
		}
		if len(queries) > 0 || !hasWitness {
			node.getEnvelope(node.getPeer(number), LaneControl).MembershipQueries = queries
		}
	}
}

// Receive handles an envelope from the authenticated node sender. It keeps the entries' data.
func (node *Node) Receive(sender uint32, envelope *pb.RaftEnvelope) error {
	if err := node.validateEnvelope(sender, envelope); err != nil {
		return fmt.Errorf("invalid Raft envelope from node %d: %w", sender, err)
	}
	node.runStep(func() {
		if node.identity.ReceiveEnvelope(sender, envelope) {
			node.dispatchEnvelope(node.getPeer(sender), envelope)
		}
	})
	return nil
}

func (node *Node) dispatchEnvelope(remote *peer, envelope *pb.RaftEnvelope) {
	if envelope.Health != nil {
		node.receiveHealthReport(remote, envelope.Health)
	}
	for _, heartbeat := range envelope.Heartbeats {
		node.receiveHeartbeat(remote, heartbeat)
	}
	for _, reply := range envelope.HeartbeatReplies {
		if local := node.findReplica(reply.Group, reply.To); local != nil && local.leader != nil {
			local.leader.receiveHeartbeatReply(reply)
		}
	}
	for _, message := range envelope.Messages {
		if local := node.findReplica(message.Group, message.To); local != nil && node.mayParticipate(message.Group) {
			node.identity.AdoptSiteHistory(remote.node)
			local.receiveMessage(message)
		}
	}
	for _, query := range envelope.MembershipQueries {
		node.answerMembershipQuery(remote, query)
	}
	for _, notice := range envelope.MembershipNotices {
		node.receiveMembershipNotice(notice)
	}
}
