package node

import (
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Invariant: nothing that the holder of a read-only certificate sends changes a name, the content, the attributes or the hold of
// a fragment, orders a move, or stores an extent or a working set. Only a fence raises a file's change time.
// The lists below name what is permitted, so a new kind of request is refused until it is added.

// isPermittedReadOnly reports whether the holder of a read-only certificate may send message, which authorizeMessage has accepted.
func isPermittedReadOnly(message *pb.Message) bool {
	switch body := message.Body.(type) {
	case *pb.Message_Read, *pb.Message_ReadPage, *pb.Message_Load, *pb.Message_Inspect, *pb.Message_FindChildren, *pb.Message_Totals,
		*pb.Message_Heartbeat, *pb.Message_NodeHeartbeat, *pb.Message_RecallAck, *pb.Message_Reply:
		return true
	case *pb.Message_WorkingSet: // One without content asks for a set.
		return len(body.WorkingSet.GetContent()) == 0
	case *pb.Message_TreeRequest:
		_, isCount := body.TreeRequest.GetKind().(*pb.TreeRequest_CountPending)
		return isCount
	case *pb.Message_Trash:
		switch body.Trash.GetKind().(type) {
		case *pb.TrashRequest_ListDirectories, *pb.TrashRequest_ListEntries:
			return true
		}
	case *pb.Message_Mutation:
		return isReaderOperation(body.Mutation.GetUpdate())
	}
	return false
}

// isReaderOperation reports whether a program that only reads can need operation. SQLite's readers need locks and the fence.
func isReaderOperation(operation *pb.Operation) bool {
	switch operation.GetKind().(type) {
	case *pb.Operation_SetLock, *pb.Operation_CommitLocks, *pb.Operation_Settle:
		return true
	}
	return state.IsFence(operation)
}

// refuseChange answers a message that is not permitted. An error would close the connection, and so fail the mount's reads too.
func (router *router) refuseChange(message *pb.Message) {
	if message.RequestId != 0 {
		router.sendReply(message, &pb.Reply{Code: pb.Code_CODE_ERRNO, Errno: uint32(syscall.EROFS)})
	}
}
