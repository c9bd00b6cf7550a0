package state

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A batched change has no record in a pb.MountHistory. It requires a version of its fragment and raises that, so a
// repeated or delayed copy does nothing, and neither does one that any other change of the fragment has overtaken.

// PlanBatchedChange returns the operations of change, which are those of the corresponding mutation.
func PlanBatchedChange(change *pb.BatchedChange) []*pb.Operation {
	operation := &pb.Operation{Fragment: change.Fragment, RequiredVersion: change.Version}
	link := change.GetRemoved()
	if link == nil {
		operation.Kind = &pb.Operation_SetAttributes{SetAttributes: change.GetSetAttributes()}
		return []*pb.Operation{operation}
	}
	operation.Kind = &pb.Operation_ChangeLink{ChangeLink: &pb.ChangeLink{Removed: link}}
	removal := &pb.SetEntry{Entry: &pb.Entry{Name: link.Name}, ExpectedChild: change.Fragment, IsRemoval: true}
	return []*pb.Operation{{Fragment: link.Directory, Kind: &pb.Operation_SetEntry{SetEntry: removal}}, operation}
}

// ClaimOwnership returns caller with Credentials.owned set if it has the rights of the user of inode.
func ClaimOwnership(caller *pb.Credentials, inode *pb.Inode) *pb.Credentials {
	claimant := caller.CloneVT()
	if claimant.Owned = nil; permission.HasOwnerRights(caller, inode.Uid, inode.Gid) {
		claimant.Owned = []uint64{inode.Id}
	}
	return claimant
}

// applyChanges applies each change by itself, and skips those that fail. Result.Fragments has the fragments of the others
// and their directories, and Result.AppliedChanges their indices.
func (state *machine) applyChanges(command *pb.ApplyChanges) *Result {
	result := new(Result)
	for index, batched := range command.Changes {
		inode := state.GetHeader(batched.Fragment)
		if inode == nil || inode.Version != batched.Version {
			continue
		}
		origin := &pb.Origin{Credentials: ClaimOwnership(command.Credentials, inode), TrashRetentionNs: command.TrashRetentionNs, SharesTrashContent: command.SharesTrashContent}
		edit := &change{state: state, origin: origin, timeNs: command.TimeNs, allowsPaging: true}
		if edit.applyOperations(PlanBatchedChange(batched)) != nil {
			continue
		}
		applied := edit.commitWrites()
		result.Fragments, result.ChangedEntries = append(result.Fragments, applied.Fragments...), append(result.ChangedEntries, applied.ChangedEntries...)
		result.AppliedChanges = append(result.AppliedChanges, uint32(index))
	}
	slices.Sort(result.Fragments)
	result.Fragments = slices.Compact(result.Fragments)
	return result
}
