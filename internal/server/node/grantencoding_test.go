package node

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// newGrantReply has a grant for each of contentLengths. A negative one has no content.
func newGrantReply(contentLengths []int) *pb.Message {
	reply := &pb.Reply{Session: 7, Renewal: &pb.Renewal{SentAtNs: 9}, WanBytes: 11}
	for index, length := range contentLengths {
		grant := &pb.Grant{Inode: &pb.Inode{Id: uint64(index)}, Serial: uint64(index), Entries: []*pb.Entry{{Name: []byte("name")}}}
		if length >= 0 {
			grant.InlineContent = bytes.Repeat([]byte{byte(index)}, length)
		}
		reply.Grants = append(reply.Grants, grant)
	}
	return &pb.Message{To: &pb.Address{Mount: 3}, RequestId: 5, Format: 5, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Reply{Reply: reply}}
}

func TestGrantReplyDecodesToItsMessageAndSharesLongContent(t *testing.T) {
	lengths := rapid.SampledFrom([]int{-1, 0, 1, minSharedContentLength - 1, minSharedContentLength, 1<<14 - 20, 1 << 14, fragment.MaxInlineLength})
	rapid.Check(t, func(t *rapid.T) {
		message := newGrantReply(rapid.SliceOfN(lengths, 1, 40).Draw(t, "contentLengths"))
		expected, payload, decoded := message.CloneVT(), encodeGrantReply(message), new(pb.Message)
		defer payload.Discard()
		if err := decoded.UnmarshalVT(slices.Concat(payload.Parts...)); err != nil || !proto.Equal(decoded, expected) || !proto.Equal(message, expected) {
			t.Fatalf("the decoded or the original message differs from the expected one, with error %v", err)
		}
		for index, grant := range message.GetReply().Grants {
			isShared := func(part []byte) bool { return len(part) > 0 && &part[0] == &grant.InlineContent[0] }
			if len(grant.InlineContent) >= minSharedContentLength && !slices.ContainsFunc(payload.Parts, isShared) {
				t.Fatalf("the %d bytes of grant %d were copied", len(grant.InlineContent), index)
			}
		}
	})
}
