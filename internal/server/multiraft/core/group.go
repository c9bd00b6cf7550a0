package core

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

// Group is the local end of one Raft group. It outlives the local replicas of the group.
type Group struct {
	node        *Node
	number      uint32
	application Application
	store       GroupStore

	// state is the last state that the store committed. The value is immutable.
	state *pb.RaftReplicaState
	// recovered is what the next replica starts from. nil means an empty log at state.AppliedIndex.
	recovered *recoveredReplica
	replica   *replica // nil unless a replica is running
	// isReplacing is true while a snapshot or a deletion replaces the rows. It implies replica == nil.
	isReplacing bool

	// These fields are read without the node's lock.
	lease         atomic.Pointer[leaderLease]
	announcedTerm atomic.Uint64 // the last term for which SetLeadership(true) has run
	leaderNode    atomic.Uint32
	isCongested   atomic.Bool
}

type leaderLease struct {
	term   uint64
	expiry clock.Instant
	// replyTime is when the replies of a majority had last arrived.
	replyTime clock.Instant
}

// GetNumber returns the number of the group.
func (group *Group) GetNumber() uint32 { return group.number }

// GetReader returns the rows, with exactly the effects of the commands whose Apply has run. It may be
// used only inside Application.Post.
func (group *Group) GetReader() kv.Reader { return group.store }

// HasLeaderLease reports that no other replica is leader now, and that the leadership which the
// application last learned of has not ended. It takes no lock.
func (group *Group) HasLeaderLease() bool {
	lease := group.lease.Load()
	return lease != nil && lease.term == group.announcedTerm.Load() && group.node.environment.Now() < lease.expiry
}

// HasHeardMajorityWithin reports whether the replica leads, and a majority has replied within duration. Replies that take
// longer than LeaseDuration give no lease, but count here. It takes no lock.
func (group *Group) HasHeardMajorityWithin(duration time.Duration) bool {
	lease := group.lease.Load()
	return lease != nil && group.node.environment.Now().Sub(lease.replyTime) < duration
}

// GetLeader returns the node of the leader, or 0 if it is unknown. It takes no lock.
func (group *Group) GetLeader() uint32 { return group.leaderNode.Load() }

// IsCongested reports that proposals are waiting for room in the replication window. The caller
// bounds their memory by admitting no new work until it is false. It takes no lock.
func (group *Group) IsCongested() bool { return group.isCongested.Load() }

// Propose is ProposeAll for one command.
func (group *Group) Propose(term uint64, command []byte, done func(result any, err error)) {
	group.ProposeAll(term, []Proposal{{command, done}})
}

// ProposeAll replicates the commands of proposals if the local replica still leads term. Commands are
// applied in the order in which they were proposed. Those of one call share their messages and log write.
func (group *Group) ProposeAll(term uint64, proposals []Proposal) {
	isLeader := false
	group.node.runStep(func() {
		current := group.getLeader()
		if isLeader = current != nil && current.term == term; isLeader {
			for _, next := range proposals {
				current.enqueueProposal(next)
			}
		}
	})
	if !isLeader {
		for _, next := range proposals {
			group.rejectProposal(next, cmp.Or(next.checkSize(), ErrLeadershipLost))
		}
	}
}

func (group *Group) rejectProposal(rejected Proposal, err error) {
	group.application.Post(func() { rejected.Done(nil, err) })
}

// TransferLeadership tries to move the leadership from the local replica to the voter on node.
func (group *Group) TransferLeadership(node uint32) {
	group.node.runStep(func() {
		if current := group.getLeader(); current != nil {
			current.startTransfer(current.findFollower(node))
		}
	})
}

func (group *Group) getLeader() *leader {
	if group.replica == nil {
		return nil
	}
	return group.replica.leader
}

// hasOwnState is false for the state of an earlier incarnation. That may be from an abandoned history, whose
// serials the group uses again. The tombstones of formats 1 and 2 name no incarnation.
func (group *Group) hasOwnState() bool {
	return group != nil && group.state != nil && (group.state.Incarnation == group.node.identity.GetIncarnation() || group.state.Incarnation == diskidentity.EmptyIncarnation)
}

// startReplica runs the replica in state, unless it belongs to an earlier incarnation.
func (group *Group) startReplica() {
	identity := group.node.identity
	if !identity.HasStartedReplicas() || group.isReplacing || group.state.GetMembership() == nil || group.state.Incarnation != identity.GetIncarnation() {
		return
	}
	if hasRemovedReplica(group.state.Membership, group.state.ReplicaId) {
		group.destroyReplica(group.state.LastChange)
		return
	}
	group.application.Post(group.application.Reload)
	group.replica = newReplica(group, group.recovered)
	group.recovered = nil
}

// destroyReplica deletes a replica that its group has removed in lastChange or earlier.
func (group *Group) destroyReplica(lastChange *pb.RaftCommittedEntry) {
	if group.isReplacing || group.state.Membership == nil {
		return
	}
	group.node.config.Logger.Info("deleting a removed replica", "group", group.number)
	tombstone := &pb.RaftReplicaState{Group: group.number, ReplicaId: group.state.ReplicaId, Incarnation: group.state.Incarnation, LastChange: lastChange}
	group.replaceRows(tombstone, group.store.Destroy, group.application.Reload)
}

// replaceRows stops the replica, runs replace after the applies that are already posted, and starts
// the replica in state, if any. done follows inside Application.Post.
func (group *Group) replaceRows(state *pb.RaftReplicaState, replace func(*pb.RaftReplicaState), done func()) {
	group.recovered = nil
	if old := group.replica; old != nil {
		if old.id == state.ReplicaId {
			group.recovered = &recoveredReplica{term: old.term, vote: old.vote, log: newReplicaLog(state.AppliedIndex, state.AppliedTerm)}
		}
		old.stopReplica()
	}
	group.isReplacing = true
	group.application.Post(func() {
		replace(state)
		group.node.runStep(func() {
			group.state, group.isReplacing = state, false
			group.startReplica()
		})
		done()
	})
}
