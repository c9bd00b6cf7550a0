package shard

import (
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func makeCode(code pb.Code) *pb.Reply { return &pb.Reply{Code: code} }

func makeErrno(errno syscall.Errno) *pb.Reply {
	return &pb.Reply{Code: pb.Code_CODE_ERRNO, Errno: uint32(errno)}
}

func makeRefusal(format string, arguments ...any) *pb.Reply {
	return &pb.Reply{Code: pb.Code_CODE_UNREACHABLE, Detail: fmt.Sprintf(format, arguments...)}
}

func replyOrSuccess(failure *pb.Reply) *pb.Reply {
	if failure == nil {
		return new(pb.Reply)
	}
	return failure
}

// getFailure returns reply unless it is a success.
func getFailure(reply *pb.Reply) *pb.Reply {
	if reply.Code == pb.Code_CODE_OK {
		return nil
	}
	return reply
}

// makeTreeMessage returns a request for the owner of id or, if that is 0, for the shard that it is sent to.
func makeTreeMessage(id uint64, request *pb.TreeRequest) *pb.Message {
	return &pb.Message{Class: pb.Class_CLASS_DEMAND, Fragment: id, Body: &pb.Message_TreeRequest{TreeRequest: request}}
}
