package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// sliceLoadPeriodFactor is the period of the reads of large files, as a multiple of the time of one load.
	sliceLoadPeriodFactor = 3
	// maxSliceLoadTime keeps a pause of the process out of that period.
	maxSliceLoadTime = 250 * time.Millisecond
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
		server.addReplySlices(grant.Inode)
	case grant.IsPatch: // The holder keeps its slices if it has this version.
		grant.SlicePatch = &pb.SlicePatch{BaseVersion: version, Version: version}
	default:
		grant.Serial = 0
	}
}

// addReplySlices completes and returns header for a reply. Decoding all slices of a large file would stall the shard.
func (term *termContext) addReplySlices(header *pb.Inode) *pb.Inode {
	if header.OmittedSliceCount > maxUnrequestedSliceCount {
		start := term.env.Now()
		defer func() {
			term.nextSliceLoad = start.Add(sliceLoadPeriodFactor * min(term.env.Now().Sub(start), maxSliceLoadTime))
		}()
		return term.view.AddEncodedSlices(header)
	}
	return term.view.AddSlices(header)
}
