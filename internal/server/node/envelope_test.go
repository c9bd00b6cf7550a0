package node

import (
	"testing"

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
