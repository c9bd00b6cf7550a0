package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxGatherExtents is the number of extents that one AdoptExtents operation covers, at most 1 GiB.
	maxGatherExtents = 64
	// These parts of one file, and files of one request, are copied at once, so that the link is not idle between them.
	maxGatheredPartCount = 3
	maxGatheredFileCount = 8
)

// extentGatherer makes this site the owner of its files' extents.
type extentGatherer struct {
	*termContext
	stagingCounts extentCounts
	peers         *peerSet
	executor      *executor
	stager        *extentStager
	backoff       *moveBackoff

	fileLocks task.MutexMap[uint64]
}

func newExtentGatherer(
	term *termContext, stagingCounts extentCounts, peers *peerSet, executor *executor, stager *extentStager,
	backoff *moveBackoff,
) *extentGatherer {
	return &extentGatherer{termContext: term, stagingCounts: stagingCounts, peers: peers, executor: executor, stager: stager, backoff: backoff}
}

// gatherFile makes this site the owner of all extents of an owned file.
func (gatherer *extentGatherer) gatherFile(file uint64) (failure *pb.Reply) {
	defer gatherer.fileLocks.Lock(gatherer.scheduler, file)()
	inode := gatherer.view.GetInode(file)
	foreign := state.ListForeignExtents(inode.GetSlices(), gatherer.config.Site)
	if len(foreign) == 0 {
		return nil
	}
	if failure := gatherer.peers.checkSpace(gatherer.config.Site, countForeignBytes(inode.Slices, gatherer.config.Site)); failure != nil {
		gatherer.backoff.recordLackOfSpace(file, failure)
		return failure
	}
	defer gatherer.stagingCounts.markExtents(foreign...)()
	var stagingFailure *pb.Reply
	parts := slices.Collect(slices.Chunk(foreign, maxGatherExtents))
	failure = gatherer.runPipelined(len(parts), maxGatheredPartCount, func(index int) *pb.Reply {
		if waitsForTrash(gatherer.view.GetHeader(file)) { // Its entry keeps the extents where they are, so a copy would only take space.
			return nil
		}
		extents := parts[index]
		if site := extents[0].Site; gatherer.peers.isUnreachable(site) {
			return makeRefusal("%s has extents of %s: %s", gatherer.formatSites(site), fragment.Format(file), gatherer.peers.describeSilence(site))
		}
		if failure := gatherer.stager.stageExtents(makeClaims(file, 0, extents), pb.Class_CLASS_MIGRATION); failure != nil {
			stagingFailure = failure
			return failure
		}
		if waitsForTrash(gatherer.view.GetHeader(file)) {
			gatherer.suggestLocalAudits(makeClaims(file, 0, extents))
			return nil
		}
		return gatherer.adoptExtents(file, &pb.AdoptExtents{Extents: extents, Epoch: inode.Epoch})
	})
	switch {
	case failure == nil:
		gatherer.backoff.clearMoveFailure(file)
	case stagingFailure == nil:
	case gatherer.view.GetHeader(file).GetEpoch() != inode.Epoch:
		return nil // The file has left, and its next owner may have freed the extents.
	default:
		gatherer.backoff.recordMoveFailure(file, stagingFailure)
	}
	return failure
}

// adoptExtents with no extents ends the request to gather those of file.
func (gatherer *extentGatherer) adoptExtents(file uint64, adopt *pb.AdoptExtents) (failure *pb.Reply) {
	_, failure = gatherer.executor.executeOwn(&pb.Operation{Fragment: file, Kind: &pb.Operation_AdoptExtents{AdoptExtents: adopt}})
	return failure
}

// keepFragment copies the extents that the owned fragment id has left behind, and makes its loan permanent.
func (gatherer *extentGatherer) keepFragment(id uint64) (failure *pb.Reply) {
	epoch := gatherer.view.GetInode(id).GetEpoch()
	if failure := gatherer.gatherFile(id); failure != nil {
		return failure
	}
	return gatherer.adoptExtents(id, &pb.AdoptExtents{Epoch: epoch})
}

// keepLoans is keepFragment for those of owned that are on loan.
func (gatherer *extentGatherer) keepLoans(owned []*pb.ReleaseCandidate) (failure *pb.Reply) {
	for _, candidate := range owned {
		if failure == nil && getLender(gatherer.view.GetInode(candidate.Fragment)) != 0 {
			failure = gatherer.keepFragment(candidate.Fragment)
		}
	}
	return failure
}

// salvageExtents adopts each extent of file at a removed site that a remaining site still stores or caches. It fails
// if it cannot tell, or lacks the space.
func (gatherer *extentGatherer) salvageExtents(file uint64) (failure *pb.Reply) {
	defer gatherer.fileLocks.Lock(gatherer.scheduler, file)()
	inode := gatherer.view.GetInode(file)
	missing := state.ListExtentsAt(inode, gatherer.peers.removedSites)
	defer gatherer.stagingCounts.markExtents(missing...)()
	for extents := range slices.Chunk(missing, maxGatherExtents) {
		adopt := &pb.AdoptExtents{Epoch: inode.Epoch}
		gatherer.scheduler.RunAll(len(extents), func(index int) {
			if reply := gatherer.stager.stageExtents(makeClaims(file, 0, extents[index:index+1]), pb.Class_CLASS_DEMAND); reply == nil {
				adopt.Extents = append(adopt.Extents, extents[index])
			} else if !isExtentLost(reply) {
				failure = reply
			}
		})
		if len(adopt.Extents) == 0 {
			continue
		}
		if failure := gatherer.adoptExtents(file, adopt); failure != nil {
			return failure
		}
	}
	return failure
}
