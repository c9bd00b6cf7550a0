package core

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Snapshots bypass the library. They hold only committed state, so they are valid whoever sends
// them and however late they arrive.

func (current *leader) sendSnapshot(remote *follower) {
	node, group := current.node, current.replica.group.number
	replicaID := remote.member.ReplicaId
	receiver := node.getPeer(getNode(replicaID))
	if remote.isSendingSnapshot || node.snapshotCount >= maxSnapshotCount || receiver.snapshotCount >= maxPeerSnapshotCount || node.now < remote.retryTime {
		return
	}
	remote.isSendingSnapshot = true
	node.snapshotCount++
	receiver.snapshotCount++
	node.environment.Network.SendSnapshot(getNode(replicaID), group, replicaID, func(index uint64, err error) {
		node.runStep(func() {
			remote.isSendingSnapshot = false
			node.snapshotCount--
			receiver.snapshotCount--
			if err != nil {
				node.config.Logger.Info("snapshot failed", "group", group, "peer", getNode(replicaID), "error", err)
				remote.retryTime = node.now.Add(snapshotRetryDelay)
			} else if current.replica.leader == current {
				current.stepFromFollower(remote, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: &index})
			}
		})
	})
}

var errClosed = errors.New("the node is closed")

// CheckSnapshot reports whether the local replica replicaID needs the rows of a snapshot with the
// state offer. Without an error, false means that the replica already holds that state durably.
func (node *Node) CheckSnapshot(replicaID uint64, offer *pb.RaftReplicaState) (isNeeded bool, err error) {
	err = errClosed
	node.runStep(func() { isNeeded, err = node.checkSnapshot(replicaID, offer) })
	return isNeeded, err
}

func (node *Node) checkSnapshot(replicaID uint64, offer *pb.RaftReplicaState) (bool, error) {
	member := findMember(offer.Membership, replicaID)
	if !node.identity.HasStartedReplicas() || getNode(replicaID) != node.config.Node || member.GetIncarnation() != node.identity.GetIncarnation() {
		return false, fmt.Errorf("replica %#x of group %d is not for incarnation %d of node %d", replicaID, offer.Group, node.identity.GetIncarnation(), node.config.Node)
	}
	group := node.findGroup(offer.Group)
	if group != nil && group.isReplacing {
		return false, fmt.Errorf("the rows of group %d are being replaced", offer.Group)
	}
	local := node.findReplica(offer.Group, replicaID)
	switch {
	case local == nil && group.hasOwnState() && getSerial(replicaID) <= getSerial(group.state.GetReplicaId()):
		return false, fmt.Errorf("replica %#x of group %d has been removed", replicaID, offer.Group)
	case local == nil:
		return true, nil
	case offer.AppliedIndex <= local.log.truncatedIndex || local.log.hasEntry(offer.AppliedIndex, offer.AppliedTerm):
		return false, nil
	case offer.AppliedIndex <= local.commitIndex:
		return false, fmt.Errorf("entry %d of group %d is being written", offer.AppliedIndex, offer.Group)
	default:
		return true, nil
	}
}

// InstallSnapshot creates or advances the local replica replicaID. If the snapshot is still needed,
// ingest runs inside Application.Post and must durably and atomically replace the rows of the group
// and its state. done must not block or call the node.
func (node *Node) InstallSnapshot(replicaID uint64, offer *pb.RaftReplicaState, ingest func(*pb.RaftReplicaState), done func(error)) {
	isOpen := node.runStep(func() {
		if isNeeded, err := node.checkSnapshot(replicaID, offer); !isNeeded {
			done(err)
			return
		}
		state := offer.CloneVT()
		state.ReplicaId, state.Incarnation = replicaID, node.identity.GetIncarnation()
		node.config.Logger.Info("installing a snapshot", "group", state.Group, "index", state.AppliedIndex)
		node.openGroup(state.Group).replaceRows(state, ingest, func() { done(nil) })
	})
	if !isOpen {
		done(errClosed)
	}
}
