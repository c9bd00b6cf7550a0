package shard

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// addSlices completes grant, which has a header and answers a mutation with result. A holder that has kept
// its lease gets only the change of the slices, if that leads to the current version.
// For a large file, a mutation that writes no data otherwise gets no slices, and therefore no lease.
func (server *mutationServer) addSlices(grant *pb.Grant, mutation *pb.Mutation, result *state.Result) {
	update, version := mutation.GetUpdate(), grant.Inode.Version
	switch patch := result.SlicePatches[grant.Inode.Id]; {
	case grant.IsPatch && grant.Inode.OmittedSliceCount > 0 && patch.GetVersion() == version:
		grant.SlicePatch = patch
	case grant.Inode.OmittedSliceCount <= maxUnrequestedSliceCount, mutation.GetCreate() != nil, update.GetAcquireWrite() != nil, update.GetCommitWrite() != nil:
		server.view.AddSlices(grant.Inode)
	case grant.IsPatch: // The holder keeps its slices if it has this version.
		grant.SlicePatch = &pb.SlicePatch{BaseVersion: version, Version: version}
	default:
		grant.Serial = 0
	}
}
