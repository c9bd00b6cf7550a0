package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A replica that no leader contacts may have missed a membership change, so it asks the whole site.
//   - If it was removed, it deletes itself.
//   - If it stores the change but does not know that it is committed, it still counts the removed
//     replica as a voter, and may never reach that larger majority. The notice commits the change.
//     A tombstone answers too, because the removed replica may be the only survivor that knew.

func (node *Node) buildMembershipQueries() []*pb.RaftMembershipQuery {
	var queries []*pb.RaftMembershipQuery
	for _, group := range node.groups {
		if state := group.state; state.GetMembership() != nil && group.GetLeader() == 0 {
			queries = append(queries, &pb.RaftMembershipQuery{Group: group.number, ReplicaId: state.ReplicaId, LastChangeIndex: state.LastChange.GetIndex()})
		}
	}
	return queries
}

func (node *Node) answerMembershipQuery(remote *peer, query *pb.RaftMembershipQuery) {
	group := node.findGroup(query.Group)
	if !group.hasOwnState() {
		return
	}
	isRemoved := hasRemovedReplica(group.state.GetMembership(), query.ReplicaId)
	if isRemoved || group.state.GetLastChange().GetIndex() > query.LastChangeIndex {
		envelope := node.getEnvelope(remote, LaneControl)
		envelope.MembershipNotices = append(envelope.MembershipNotices, &pb.RaftMembershipNotice{
			Group: query.Group, ReplicaId: query.ReplicaId, LastChange: group.state.LastChange, IsRemoved: isRemoved,
		})
	}
}

func (node *Node) receiveMembershipNotice(notice *pb.RaftMembershipNotice) {
	group := node.findGroup(notice.Group)
	switch {
	case group == nil || group.state == nil || group.state.ReplicaId != notice.ReplicaId:
	case notice.IsRemoved:
		group.destroyReplica(notice.LastChange)
	case group.replica != nil:
		group.replica.learnCommit(notice.LastChange)
	}
}

// learnCommit steps a heartbeat without a sender. Its term makes the replica refuse the leaders that
// preceded the commit.
func (local *replica) learnCommit(entry *pb.RaftCommittedEntry) {
	isLogSettled := !local.write.isQueued && !local.write.isInFlight
	if local.leader == nil && isLogSettled && entry.GetIndex() > local.commitIndex && local.log.hasEntry(entry.Index, entry.Term) {
		local.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(max(local.term, entry.CommitTerm)), Commit: new(entry.Index)})
		local.processOutput()
	}
}

// commitChangeOfPair commits the next membership change during the replacement of a lost disk. Every
// later leader needs this replica's vote, so no entry of the current term that it has stored can be
// overwritten. Without this, the loss of the leader just after it promoted the third voter would
// leave the other two without a majority.
func (local *replica) commitChangeOfPair() {
	state := local.group.state
	if !state.Membership.NeedsBothVoters || local.isLearner() || state.AppliedIndex != local.commitIndex {
		return
	}
	for index := local.commitIndex + 1; index <= local.log.getLastIndex(); index++ {
		if entry := local.log.findEntry(index); isMembershipChange(entry) {
			if entry.GetTerm() == local.term {
				local.learnCommit(&pb.RaftCommittedEntry{Index: index, Term: local.term, CommitTerm: local.term})
			}
			return
		}
	}
}
