package node

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// All mounts of a farm get the same small files, and their replies can wait for seconds in a node's backlog. They
// therefore refer to the inline content, which is immutable, instead of copying it. See journal/registry-batches.md.

const (
	// grantsField is the number of pb.Reply.grants, and inlineContentField that of pb.Grant.inline_content.
	grantsField        = 6
	inlineContentField = 4
	// minSharedContentLength is the length from which a copy costs more than two further parts.
	minSharedContentLength = 512
)

type sizedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// encodeGrantReply returns the encoding of message, which has a reply. No other goroutine may use message or its grants during the call.
func encodeGrantReply(message *pb.Message) transport.Payload {
	body, reply := message.Body, message.GetReply()
	grants, replyLength := reply.Grants, reply.SizeVT()
	message.Body, reply.Grants = nil, nil
	defer func() { message.Body, reply.Grants = body, grants }()

	copiedLength, sharedCount := message.SizeVT()+protowire.SizeTag(replyField)+protowire.SizeBytes(replyLength), 0
	for _, grant := range grants {
		if length := len(grant.InlineContent); length >= minSharedContentLength {
			copiedLength, sharedCount = copiedLength-length, sharedCount+1
		}
	}
	buffer, parts := transport.GetBuffer(copiedLength), make([][]byte, 0, 2*sharedCount+1)
	part := appendMessage(appendFieldHeader(appendMessage(buffer[:0], message), replyField, replyLength), reply)
	for _, grant := range grants {
		part = appendFieldHeader(part, grantsField, grant.SizeVT())
		content := grant.InlineContent
		if len(content) < minSharedContentLength {
			part = appendMessage(part, grant)
			continue
		}
		grant.InlineContent = nil
		part = appendFieldHeader(appendMessage(part, grant), inlineContentField, len(content))
		grant.InlineContent = content
		parts, part = append(parts, part, content), part[len(part):]
	}
	return transport.Payload{Parts: append(parts, part), Release: func() { transport.PutBuffer(buffer) }}
}

func appendFieldHeader(buffer []byte, number protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(length))
}

// appendMessage requires that buffer has the capacity for message.
func appendMessage(buffer []byte, message sizedMessage) []byte {
	extended := buffer[:len(buffer)+message.SizeVT()]
	if _, err := message.MarshalToSizedBufferVT(extended); err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return extended
}
