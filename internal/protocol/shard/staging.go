package shard

import (
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// extentCounts counts the tasks that have marked an extent.
type extentCounts map[fragment.ExtentID]int

// markExtents increments the counts of extents and returns the function that decrements them.
func (counts extentCounts) markExtents(extents ...*pb.Extent) (unmark func()) {
	for _, extent := range extents {
		counts[fragment.GetExtentID(extent)]++
	}
	return func() {
		for _, extent := range extents {
			id := fragment.GetExtentID(extent)
			if counts[id]--; counts[id] == 0 {
				delete(counts, id)
			}
		}
	}
}

// extentStager makes the extents of other sites durable at this one.
type extentStager struct {
	*termContext
	peers *peerSet
	rpc   *rpcClient
}

func newExtentStager(term *termContext, peers *peerSet, rpc *rpcClient) *extentStager {
	return &extentStager{termContext: term, peers: peers, rpc: rpc}
}

// stageClaims makes extents durable at this site. Each claim must name the file that its extent was stored for.
func (stager *extentStager) stageClaims(claims []*pb.ExtentClaim, class pb.Class) (failure *pb.Reply) {
	stager.awaitCallback(func(finish func()) {
		stager.env.StageExtents(claims, class, func(err error) {
			if errors.Is(err, syscall.ENOSPC) {
				failure = stager.peers.makeNoSpace(stager.config.Site, "its nodes have refused an extent")
			} else if err != nil {
				failure = makeRefusal("copy extents to %s: %v", stager.formatSites(stager.config.Site), err)
				if (errors.Is(err, block.ErrNotFound) || errors.Is(err, block.ErrCorrupt)) && !stager.peers.hasPeer(stager.peers.isSuspect) {
					failure.Errno = uint32(syscall.ENODATA)
				}
			}
			finish()
		})
	})
	if failure != nil {
		stager.env.SuggestAudit(stager.config.Site, claims) // Those that were copied must not keep their space.
	}
	return failure
}

// isExtentLost reports whether staging has failed because no site has an intact replica of an extent.
func isExtentLost(failure *pb.Reply) bool { return failure.GetErrno() == uint32(syscall.ENODATA) }

func (stager *extentStager) serveStage(stage *pb.Stage) *pb.Reply {
	if failure := stager.peers.checkSpace(stager.config.Site, 0); failure != nil {
		return failure
	}
	return replyOrSuccess(stager.stageExtents(stage.Claims, pb.Class_CLASS_MIGRATION))
}

func (stager *extentStager) changeReferences(change *pb.ChangeReferences) {
	stager.proposeCommand(&pb.Command{Kind: &pb.Command_ChangeReferences{ChangeReferences: change}})
}

// stageExtents makes extents durable at this site, for the files of claims.
func (stager *extentStager) stageExtents(claims []*pb.ExtentClaim, class pb.Class) (failure *pb.Reply) {
	var own []*pb.ExtentClaim
	sharedByShard := map[uint32][]*pb.Reference{}
	for _, claim := range claims {
		if file := fragment.GetClaimFile(claim.GetExtent(), claim.GetFile()); file == claim.GetFile() {
			own = append(own, claim)
		} else {
			shard := fragment.GetShard(file)
			sharedByShard[shard] = append(sharedByShard[shard], &pb.Reference{Extent: claim.Extent, Holder: claim.File})
		}
	}
	if len(sharedByShard) == 0 {
		return stager.stageClaims(own, class)
	}
	shards := slices.Sorted(maps.Keys(sharedByShard))
	stager.scheduler.RunAll(len(shards), func(index int) {
		for references := range slices.Chunk(sharedByShard[shards[index]], maxTreeBatchLength) {
			add := &pb.TreeRequest_AddReferences{AddReferences: &pb.AddReferences{Site: stager.config.Site, References: references}}
			reply := stager.rpc.callShard(&pb.Address{Site: stager.config.Site, Shard: shards[index]}, makeTreeMessage(0, &pb.TreeRequest{Kind: add}))
			if reply.Code != pb.Code_CODE_OK {
				failure = reply
			}
		}
	})
	if failure != nil || len(own) == 0 {
		return failure
	}
	return stager.stageClaims(own, class)
}
