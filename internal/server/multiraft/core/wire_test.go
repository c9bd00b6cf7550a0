package core

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const peerReplicaID = 1<<serialShift | 2

func buildEnvelope(message *pb.RaftMessage) *pb.RaftEnvelope {
	return &pb.RaftEnvelope{Version: wireVersion, Messages: []*pb.RaftMessage{message}}
}

func TestMalformedEnvelopeIsRefused(t *testing.T) {
	node := &Node{config: Config{Node: 1}}
	for name, envelope := range map[string]*pb.RaftEnvelope{
		"other version":      {Version: wireVersion + 1},
		"local message type": buildEnvelope(&pb.RaftMessage{Type: int32(raftpb.MsgCheckQuorum), From: peerReplicaID, Term: 1}),
		"forwarded proposal": buildEnvelope(&pb.RaftMessage{Type: int32(raftpb.MsgProp), From: peerReplicaID, Term: 1}),
		"no term":            buildEnvelope(&pb.RaftMessage{Type: int32(raftpb.MsgVote), From: peerReplicaID}),
		"other node's vote":  buildEnvelope(&pb.RaftMessage{Type: int32(raftpb.MsgVoteResp), From: peerReplicaID + 1, Term: 1}),
		"other node's reply": {Version: wireVersion, HeartbeatReplies: []*pb.RaftHeartbeatReply{{From: peerReplicaID + 1, Term: 1}}},
		"empty heartbeat":    {Version: wireVersion, Heartbeats: []*pb.RaftHeartbeat{{}}},
	} {
		if err := node.Receive(2, envelope); err == nil {
			t.Errorf("%s: Receive returned no error", name)
		}
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	entries := []*pb.RaftEntry{{Term: 1, Data: []byte("a")}, {Term: 1, IsMembershipChange: true}}
	f.Add(mustMarshal(buildEnvelope(&pb.RaftMessage{Type: int32(raftpb.MsgApp), From: peerReplicaID, Term: 1, Entries: entries})))
	f.Fuzz(func(t *testing.T, payload []byte) {
		node, envelope := &Node{config: Config{Node: 1}}, &pb.RaftEnvelope{}
		if envelope.UnmarshalVTUnsafe(payload) != nil || node.validateEnvelope(2, envelope) != nil {
			return
		}
		for _, encoded := range envelope.Messages {
			for index, entry := range encodeEntries(decodeMessage(encoded).GetEntries()) {
				if original := encoded.Entries[index]; entry.Term != original.Term || entry.IsMembershipChange != original.IsMembershipChange ||
					string(entry.Data) != string(original.Data) {
					t.Fatalf("entry %d is %v after a round trip, expected %v", index, entry, original)
				}
			}
		}
	})
}
