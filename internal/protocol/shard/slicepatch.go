package shard

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// addSlices completes grant, which has a header and answers a mutation with result. A holder that has kept
// its lease gets only the change of the slices, if that leads to the current version.
func (server *mutationServer) addSlices(grant *pb.Grant, result *state.Result) {
	if patch := result.SlicePatches[grant.Inode.Id]; grant.IsPatch && grant.Inode.OmittedSliceCount > 0 && patch.GetVersion() == grant.Inode.Version {
		grant.SlicePatch = patch
	} else {
		server.view.AddSlices(grant.Inode)
	}
}
