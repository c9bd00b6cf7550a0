package core

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

// GetIdentityStatus calls diskidentity.Machine.GetStatus. It is cheaper than GetStatus.
func (node *Node) GetIdentityStatus() (status diskidentity.Status) {
	node.runStep(func() { status = node.identity.GetStatus() })
	return status
}

// AcceptDisk calls diskidentity.Machine.AcceptDisk.
func (node *Node) AcceptDisk() { node.runStep(node.identity.AcceptDisk) }

// AgreesWith calls diskidentity.Machine.AgreesWith.
func (node *Node) AgreesWith(number uint32, runID uint64) (isAgreed bool) {
	node.runStep(func() { isAgreed = node.identity.AgreesWith(number, runID) })
	return isAgreed
}

// RequestVerdict calls diskidentity.Machine.RequestVerdict.
func (node *Node) RequestVerdict(number uint32) {
	node.runStep(func() { node.identity.RequestVerdict(number) })
}

// RecordSiteHistory calls diskidentity.Machine.RecordSiteHistory.
func (node *Node) RecordSiteHistory(incarnation uint64, history *pb.SiteHistory) {
	node.runStep(func() { node.identity.RecordSiteHistory(incarnation, history) })
}

// ObeysRemoval calls diskidentity.Machine.ObeysRemoval.
func (node *Node) ObeysRemoval(history *pb.SiteHistory) (isObeyed bool) {
	node.runStep(func() { isObeyed = node.identity.ObeysRemoval(history) })
	return isObeyed
}

// SharesSiteHistory calls diskidentity.Machine.SharesSiteHistory.
func (node *Node) SharesSiteHistory(history *pb.SiteHistory) (isShared bool) {
	node.runStep(func() { isShared = node.identity.SharesSiteHistory(history) })
	return isShared
}

func (node *Node) buildIdentityConfig() diskidentity.Config {
	config := &node.config
	return diskidentity.Config{
		Node: config.Node, SiteFingerprint: computeSiteFingerprint(config.InitialGroups), AssessDisk: config.AssessDisk,
		IsSiteAdmitted: config.IsSiteAdmitted, HasCurrentPlacements: config.HasCurrentPlacements, OnChange: config.OnIdentityChange,
		Random: node.random, Logger: config.Logger,
	}
}

func computeSiteFingerprint(groups []InitialGroup) uint64 {
	var encoded []byte
	for _, group := range groups {
		encoded = binary.BigEndian.AppendUint32(encoded, group.Number)
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(group.Nodes)))
		for _, number := range group.Nodes {
			encoded = binary.BigEndian.AppendUint32(encoded, number)
		}
	}
	return xxh3.Hash(encoded)
}

// identityHost implements diskidentity.Host. Its methods run under the node's lock.
type identityHost struct{ node *Node }

func (host identityHost) GetTime() clock.Instant { return host.node.now }

func (host identityHost) GetEnvelope(number uint32) *pb.RaftEnvelope {
	return host.node.getEnvelope(host.node.getPeer(number), LaneControl)
}

func (host identityHost) RequestBatch() { host.node.writer.needsBatch = true }

func (host identityHost) HasLeader() bool {
	return slices.ContainsFunc(host.node.groups, func(group *Group) bool { return group.GetLeader() != 0 })
}

func (host identityHost) ListStoredGroups(incarnation uint64) (stored []diskidentity.StoredGroup) {
	for _, group := range host.node.groups {
		membership := group.state.GetMembership()
		if membership != nil && group.state.Incarnation == incarnation {
			stored = append(stored, diskidentity.StoredGroup{
				Number: group.number, Voters: listVoterNodes(membership),
				HasQuorum: func(isCounted func(uint32) bool) bool { return hasQuorum(membership, isCounted) },
			})
		}
	}
	return stored
}

func (host identityHost) ListOwnGroups(usesInitialNodes bool) (numbers []uint32) {
	node := host.node
	for _, group := range node.groups {
		if group.state.GetMembership() != nil {
			numbers = append(numbers, group.number)
		}
	}
	for _, group := range node.config.InitialGroups {
		placement := node.placements[group.Number]
		if len(placement) == 0 && usesInitialNodes {
			placement = group.Nodes
		}
		if slices.Contains(placement, node.config.Node) {
			numbers = append(numbers, group.Number)
		}
	}
	return numbers
}

// buildInitialStates returns the states of this node's replicas of Config.InitialGroups.
func (node *Node) buildInitialStates() []*pb.RaftReplicaState {
	var states []*pb.RaftReplicaState
	for _, group := range node.config.InitialGroups {
		index := slices.Index(group.Nodes, node.config.Node)
		if index < 0 {
			continue
		}
		membership := &pb.RaftMembership{NextSerial: firstSerial}
		for _, number := range group.Nodes {
			addMember(membership, number, diskidentity.FounderIncarnation).IsLearner = false
		}
		states = append(states, &pb.RaftReplicaState{
			Group: group.Number, ReplicaId: membership.Members[index].ReplicaId, Incarnation: diskidentity.FounderIncarnation,
			AppliedIndex: initialIndex, AppliedTerm: initialTerm, Membership: membership,
		})
	}
	return states
}

func (host identityHost) IterateMembers(yield func(node uint32, incarnation uint64) bool) {
	for local := range host.node.iterateReplicas {
		for _, member := range local.group.state.Membership.GetMembers() {
			number := getNode(member.ReplicaId)
			if number != host.node.config.Node && !yield(number, member.Incarnation) {
				return
			}
		}
	}
}

func (host identityHost) DescribeGroups(number uint32, since clock.Instant) (voterGroups, ledGroups []uint32) {
	for local := range host.node.iterateReplicas {
		if slices.Contains(listVoterNodes(local.group.state.Membership), number) {
			voterGroups = append(voterGroups, local.group.number)
		}
		if local.leader != nil && local.leader.hasMajorityWithout(number, since) {
			ledGroups = append(ledGroups, local.group.number)
		}
	}
	return voterGroups, ledGroups
}

// hasMajorityWithout counts only heartbeats after since, when the current run of excludedNode first asked. Two voters that
// stopped together would otherwise each be told that the other is there.
func (current *leader) hasMajorityWithout(excludedNode uint32, since clock.Instant) bool {
	return current.hasQuorumWith(current.replica.group.state.Membership, func(remote *follower) bool {
		return getNode(remote.member.ReplicaId) != excludedNode && current.isActive(remote) && remote.confirmedTime > since
	})
}

func (host identityHost) HasInitialReplicas() bool { return len(host.node.buildInitialStates()) > 0 }

func (host identityHost) CreateInitialReplicas(done func()) {
	node, states := host.node, host.node.buildInitialStates()
	node.environment.Store.Create(states, func() {
		node.runStep(func() {
			for _, state := range states {
				node.openGroup(state.Group).state = state
			}
			done()
		})
	})
}

func (host identityHost) StartReplicas() {
	for _, group := range host.node.groups {
		group.startReplica()
	}
}

func (host identityHost) DiscardReplicas() {
	host.node.stopReplicas()
	for _, group := range host.node.groups {
		group.recovered = nil
	}
}
