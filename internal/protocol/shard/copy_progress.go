package shard

import (
	"cmp"
	"errors"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (copies *copyManager) serveCountPending(holder uint64) *pb.Reply {
	count := new(pb.TreeReply)
	for last := (*pb.Reference)(nil); ; copies.scheduler.Yield() {
		references := copies.view.ListPendingReferences(holder, last, maxTreeBatchLength)
		for _, last = range references {
			count.PendingBytes += uint64(last.Extent.Length)
		}
		if len(references) < maxTreeBatchLength {
			break
		}
	}
	if count.PendingBytes > 0 && !copies.recordedHolders[holder] {
		copies.recordedHolders[holder] = true
		copies.startPendingCopies()
	}
	if failure := copies.copyFailures[holder].reply; count.PendingBytes > 0 && isNoSpace(failure) {
		return failure.CloneVT()
	}
	return &pb.Reply{Tree: count}
}

func (copies *copyManager) serveCountUnderReplicated(holder uint64) (reply *pb.Reply) {
	reply = &pb.Reply{Tree: new(pb.TreeReply)}
	for references := copies.view.ListHeldReferences(holder, nil, maxTreeBatchLength); len(references) > 0 && reply.Code == pb.Code_CODE_OK; {
		copies.awaitCallback(func(finish func()) {
			copies.env.CountUnderReplicated(makeReferenceClaims(references), func(byteCount uint64, err error) {
				if reply.Tree.PendingBytes += byteCount; errors.Is(err, syscall.ENOSPC) {
					reply = copies.peers.makeNoSpace(copies.config.Site, strings.TrimSuffix(err.Error(), ": "+syscall.ENOSPC.Error()))
				} else if err != nil {
					reply = makeRefusal("the copy at %s may lack a replica: %v", copies.formatSites(copies.config.Site), err)
				}
				finish()
			})
		})
		references = copies.view.ListHeldReferences(holder, references[len(references)-1], maxTreeBatchLength)
	}
	return reply
}

func (copies *copyManager) serveEnsureCopy(root uint64, countsReplicas bool) *pb.Reply {
	if !copies.isValidID(root) {
		return makeErrno(syscall.EINVAL)
	}
	failure, sum := copies.pins.ensureCopyPinned(root), new(pb.TreeReply)
	count := makeTreeMessage(0, &pb.TreeRequest{Kind: &pb.TreeRequest_CountPending{CountPending: root}, CountsReplicas: countsReplicas})
	copies.scheduler.RunAll(int(copies.config.ShardCount), func(shard int) {
		reply := copies.rpc.callShard(&pb.Address{Site: copies.config.Site, Shard: uint32(shard)}, count)
		if sum.PendingBytes += reply.Tree.GetPendingBytes(); reply.Code != pb.Code_CODE_OK {
			failure = reply
		}
	})
	if failure != nil {
		return failure
	}
	return &pb.Reply{Tree: sum}
}

// advanceCopies records which copies of the owned sealed root are complete, and returns what the others lack.
func (copies *copyManager) advanceCopies(root uint64) *pb.Reply {
	for _, intent := range copies.view.GetIntents(root) {
		if failure := copies.resolver.waitForIntent(root, intent); failure != nil {
			return failure
		}
	}
	seal := copies.view.GetInode(root).GetSeal()
	if seal == nil {
		return makeErrno(syscall.EINVAL)
	}
	sum, completeSites := copies.askCopySites(root, seal.CopySites&^seal.CompleteSites, false)
	if change := (&pb.SetCopies{CompleteSites: completeSites}); completeSites != 0 {
		// The owner's pins are the second record of the path, since a site with a copy may own the ancestors.
		if failure := copies.pins.ensurePathPinned(root); failure != nil {
			return failure
		}
		if _, failure := copies.executor.executeOwn(&pb.Operation{Fragment: root, Kind: &pb.Operation_SetCopies{SetCopies: change}}); failure != nil {
			return failure
		}
	}
	return sum
}

// askCopySites returns the sum of what the copies of root at the sites in the bit set siteMask lack, or a failure, and the sites that lack nothing.
func (copies *copyManager) askCopySites(root uint64, siteMask uint32, countsReplicas bool) (sum *pb.Reply, completeSites uint32) {
	var failure *pb.Reply
	sites, count := fragment.ListSites(siteMask), new(pb.TreeReply)
	request := makeTreeMessage(0, &pb.TreeRequest{Kind: &pb.TreeRequest_EnsureCopy{EnsureCopy: root}, CountsReplicas: countsReplicas})
	copies.scheduler.RunAll(len(sites), func(index int) {
		reply := copies.rpc.callShard(copies.getPeerAddress(sites[index]), request)
		if count.PendingBytes += reply.Tree.GetPendingBytes(); reply.Code != pb.Code_CODE_OK {
			failure = reply
		} else if reply.Tree.GetPendingBytes() == 0 {
			completeSites |= 1 << sites[index]
		}
	})
	return cmp.Or(failure, &pb.Reply{Tree: count}), completeSites
}

// serveAdvanceCopies is advanceCopies for a command that waits. A complete copy is on a majority of its nodes, and the
// command waits for all of them.
func (copies *copyManager) serveAdvanceCopies(root uint64) *pb.Reply {
	reply := copies.advanceCopies(root)
	switch seal := copies.view.GetInode(root).GetSeal(); {
	case reply.Code != pb.Code_CODE_OK:
	case reply.Tree.PendingBytes == 0:
		reply, _ = copies.askCopySites(root, seal.GetCopySites(), true)
	case state.LacksExtents(seal, copies.peers.repairedSites):
		reply = makeErrno(syscall.EIO)
		reply.Detail = "the tree lacks bytes of a removed site, so no copy can be complete"
	}
	return reply
}

// completeCopies finishes the copies that no command waits for.
func (copies *copyManager) completeCopies() {
	scanBatches(copies.view.ListIncompleteCopies, func(roots []uint64) {
		for _, root := range roots {
			copies.advanceCopies(root)
		}
		copies.scheduler.Sleep(copyRetryInterval)
	})
}

// countMissingBytes sums the extents of references that this site keeps neither for a holder nor for the file that has claimed them.
func (copies *copyManager) countMissingBytes(references []*pb.Reference) (byteCount uint64) {
	isRead, isStored := map[uint64]bool{}, map[fragment.ExtentID]bool{}
	for _, reference := range references {
		if file := reference.Extent.ClaimFile; !isRead[file] {
			isRead[file] = true
			for _, slice := range copies.view.GetInode(file).GetSlices() {
				isStored[fragment.GetExtentID(slice.Extent)] = slice.Extent.Site == copies.config.Site
			}
		}
		if !isStored[fragment.GetExtentID(reference.Extent)] && !copies.view.HasSettledReference(reference.Extent) {
			byteCount += uint64(reference.Extent.Length)
		}
	}
	return byteCount
}
