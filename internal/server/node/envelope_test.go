package node

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestDecodedReplyDoesNotRetainItsPayload(t *testing.T) {
	grant := &pb.Grant{Inode: &pb.Inode{Id: 2}, InlineContent: []byte("content")}
	payload := state.Encode(&pb.Message{RequestId: 1, Body: &pb.Message_Reply{Reply: &pb.Reply{Grants: []*pb.Grant{grant}}}})
	message, err := decodeMessage(payload)
	if err != nil {
		t.Fatal(err)
	}
	clear(payload)
	if content := string(message.GetReply().Grants[0].InlineContent); content != "content" {
		t.Errorf("the content changed to %q with the payload", content)
	}
}

// Each level was a stack frame of the decoder while MoveRecord.before_loan had a message type.
func TestDeeplyNestedMoveRecordsAreNotDecoded(t *testing.T) {
	const depth, beforeLoanField = 4 << 20, 6
	var reversed []byte
	for range depth {
		prefix := protowire.AppendVarint(protowire.AppendTag(nil, beforeLoanField, protowire.BytesType), uint64(len(reversed)))
		slices.Reverse(prefix)
		reversed = append(reversed, prefix...)
	}
	slices.Reverse(reversed)
	record := new(pb.MoveRecord)
	record.ProtoReflect().SetUnknown(reversed)
	payload := state.Encode(&pb.Message{Body: &pb.Message_Reply{Reply: &pb.Reply{Grants: []*pb.Grant{{Inode: &pb.Inode{LastMove: record}}}}}})
	for _, decode := range []func([]byte) (*pb.Message, error){decodeMessage, decodeMountMessage} {
		if _, err := decode(payload); err != nil {
			t.Error(err)
		}
	}
}

func TestMountCannotSendMillionsOfEmptyElements(t *testing.T) {
	payload := state.Encode(&pb.Message{Body: &pb.Message_Reply{Reply: &pb.Reply{Grants: slices.Repeat([]*pb.Grant{{Inode: new(pb.Inode)}}, 1<<20)}}})
	if _, err := decodeMountMessage(payload); err == nil || !strings.Contains(err.Error(), "bytes of memory") {
		t.Errorf("error is %v, expected one about memory", err)
	}
}

func TestMountCanSendItsLargestCommit(t *testing.T) {
	slice := &pb.Slice{Length: 1, Extent: &pb.Extent{Mount: 1, Length: 1, Site: 1}}
	commit := &pb.CommitWrite{Change: &pb.ContentChange{Slices: slices.Repeat([]*pb.Slice{slice}, fragment.MaxSliceCount)}}
	mutation := &pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{Kind: &pb.Operation_CommitWrite{CommitWrite: commit}}}}
	if _, err := decodeMountMessage(state.Encode(&pb.Message{Body: &pb.Message_Mutation{Mutation: mutation}})); err != nil {
		t.Error(err)
	}
}
