package core

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// messageLanes lists the message types that cross the network.
var messageLanes = map[raftpb.MessageType]Lane{
	raftpb.MsgApp:         LaneLog,
	raftpb.MsgAppResp:     LaneLog,
	raftpb.MsgPreVote:     LaneControl,
	raftpb.MsgPreVoteResp: LaneControl,
	raftpb.MsgVote:        LaneControl,
	raftpb.MsgVoteResp:    LaneControl,
	raftpb.MsgTimeoutNow:  LaneControl,
}

// validateEnvelope checks what does not depend on the state of the node.
func (node *Node) validateEnvelope(sender uint32, envelope *pb.RaftEnvelope) error {
	if envelope.Version != wireVersion {
		return fmt.Errorf("version is %d, expected %d", envelope.Version, wireVersion)
	}
	if sender == 0 || sender == node.config.Node {
		return errors.New("the sender is not a peer")
	}
	for _, message := range envelope.Messages {
		if _, isKnown := messageLanes[raftpb.MessageType(message.Type)]; !isKnown {
			return fmt.Errorf("message of group %d has type %d", message.Group, message.Type)
		}
		if err := validateOrigin(sender, message.From, message.Term); err != nil {
			return fmt.Errorf("message of group %d: %w", message.Group, err)
		}
	}
	for _, heartbeat := range envelope.Heartbeats {
		if err := validateOrigin(sender, heartbeat.From, heartbeat.Term); err != nil {
			return fmt.Errorf("heartbeat of group %d: %w", heartbeat.Group, err)
		}
	}
	for _, reply := range envelope.HeartbeatReplies {
		if err := validateOrigin(sender, reply.From, reply.Term); err != nil {
			return fmt.Errorf("heartbeat reply of group %d: %w", reply.Group, err)
		}
	}
	return nil
}

func validateOrigin(sender uint32, replicaID, term uint64) error {
	if getNode(replicaID) != sender || term == 0 {
		return fmt.Errorf("replica ID is %#x and term is %d, expected a replica of the sender and a term above 0", replicaID, term)
	}
	return nil
}

// sendMessage adds message to the envelope for its destination.
func (node *Node) sendMessage(group uint32, message *raftpb.Message) {
	remote := node.getPeer(getNode(message.GetTo()))
	lane := messageLanes[message.GetType()]
	envelope := node.getEnvelope(remote, lane)
	envelope.Messages = append(envelope.Messages, &pb.RaftMessage{
		Group:       group,
		Type:        int32(message.GetType()),
		From:        message.GetFrom(),
		To:          message.GetTo(),
		Term:        message.GetTerm(),
		LogTerm:     message.GetLogTerm(),
		Index:       message.GetIndex(),
		CommitIndex: message.GetCommit(),
		Reject:      message.GetReject(),
		RejectHint:  message.GetRejectHint(),
		Context:     message.GetContext(),
		Entries:     encodeEntries(message.GetEntries()),
	})
	if remote.envelopeSize += getDataSize(message.GetEntries()); remote.envelopeSize >= maxMessageSize {
		node.sendEnvelope(remote, LaneLog)
	}
}

func decodeMessage(message *pb.RaftMessage) *raftpb.Message {
	return &raftpb.Message{
		Type:       (*raftpb.MessageType)(&message.Type),
		From:       &message.From,
		To:         &message.To,
		Term:       &message.Term,
		LogTerm:    &message.LogTerm,
		Index:      &message.Index,
		Commit:     &message.CommitIndex,
		Reject:     &message.Reject,
		RejectHint: &message.RejectHint,
		Context:    message.Context,
		Entries:    decodeEntries(message.Index+1, message.Entries),
	}
}

func encodeEntries(entries []*raftpb.Entry) []*pb.RaftEntry {
	encoded := make([]*pb.RaftEntry, len(entries))
	for index, entry := range entries {
		encoded[index] = &pb.RaftEntry{Term: entry.GetTerm(), IsMembershipChange: isMembershipChange(entry), Data: entry.GetData()}
	}
	return encoded
}

func decodeEntries(firstIndex uint64, encoded []*pb.RaftEntry) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(encoded))
	for offset, entry := range encoded {
		entries[offset] = &raftpb.Entry{Index: new(firstIndex + uint64(offset)), Term: new(entry.Term), Data: entry.Data}
		if entry.IsMembershipChange {
			entries[offset].Type = raftpb.EntryConfChange.Enum()
		}
	}
	return entries
}

func isMembershipChange(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }

// isCommand is false for membership changes and for the empty entry that starts a term.
func isCommand(entry *raftpb.Entry) bool {
	return !isMembershipChange(entry) && len(entry.GetData()) > 0
}

func getDataSize(entries []*raftpb.Entry) int {
	size := 0
	for _, entry := range entries {
		size += len(entry.GetData())
	}
	return size
}
