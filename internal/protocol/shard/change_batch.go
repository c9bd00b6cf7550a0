package shard

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// serveChangeBatch applies those changes that need nothing but the recall of read leases, with one recall and one log entry
// for all. Their sender repeats the others as mutations, which wait for their conflicts and report their errors. No
// change counts as demand. See journal/tree-commands.md.
func (executor *executor) serveChangeBatch(request *pb.Message) *pb.Reply {
	caller, changes := request.GetTreeRequest().Credentials, request.GetTreeRequest().GetChangeBatch().GetChanges()
	if caller == nil || len(changes) > fragment.MaxBatchedChangeCount || slices.ContainsFunc(changes, isInvalidChange) {
		return makeErrno(syscall.EINVAL)
	}
	command := &pb.ApplyChanges{Credentials: caller, TrashRetentionNs: executor.getTrashRetentionNs()}
	command.SharesTrashContent = command.TrashRetentionNs != 0
	var operations []*pb.Operation
	var indices []uint32
	for index, change := range changes {
		planned := state.PlanBatchedChange(change)
		if executor.view.GetHeader(change.Fragment).GetVersion() == change.Version && !slices.ContainsFunc(planned, executor.isBlocked) {
			command.Changes, operations, indices = append(command.Changes, change), append(operations, planned...), append(indices, uint32(index))
		}
	}
	reply := &pb.Reply{Tree: new(pb.TreeReply)}
	if len(operations) == 0 {
		return reply
	}
	executor.waitForCaptures(listLeasedFragments(operations))
	frozen := executor.grantor.freezeOperations(operations, exemptNobody)
	defer frozen.thawFragments()
	if frozen.waitForAllHolders(); executor.peers.isSuspect(request.From.Site) {
		return reply // The command may have reported a failure by now. If not, it repeats the changes as mutations.
	}
	command.TimeNs = executor.env.GetWallTime()
	for _, index := range executor.proposeCommand(&pb.Command{Kind: &pb.Command_ApplyChanges{ApplyChanges: command}}).AppliedChanges {
		reply.Tree.AppliedChanges = append(reply.Tree.AppliedChanges, indices[index])
	}
	if record := executor.config.RecordBatch; record != nil {
		record(request, reply.Tree.AppliedChanges)
	}
	return reply
}

// isBlocked reports whether operation, of no mount, would have to wait or is on a fragment of another owner.
func (executor *executor) isBlocked(operation *pb.Operation) bool {
	inode := executor.view.GetHeader(operation.Fragment)
	return inode == nil || state.FindConflict(inode, executor.view.GetIntents(inode.Id), operation, nil) != state.NoConflict
}

// isInvalidChange admits the removal of a file's name, and a change of the mode or the owners.
func isInvalidChange(change *pb.BatchedChange) bool {
	if change.GetVersion() == 0 || fragment.IsSealed(change.Fragment) {
		return true
	}
	if link := change.GetRemoved(); link != nil {
		return fragment.IsDirectory(change.Fragment) || fragment.IsSealed(link.Directory) || fragment.CheckName(link.Directory, string(link.Name)) != 0
	}
	attributes := change.GetSetAttributes()
	return attributes == nil || attributes.Size != nil
}
