package shard

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxCopyBytes is the size at which one step of a copy takes no further extent.
	maxCopyBytes = 256 << 20
	// copyRetryInterval is the pause after a failed step of a copy, and between the checks of an incomplete one.
	copyRetryInterval = 2 * time.Second
)

// copyPendingExtents makes the extents of the pending references durable at this site. The holders take turns.
func (leader *Leader) copyPendingExtents() {
	defer func() { leader.copyFailures = nil }()
	for holders := leader.view.ListPendingHolders(0, math.MaxInt); len(holders) > 0; holders = leader.view.ListPendingHolders(0, math.MaxInt) {
		failures := map[uint64]*pb.Reply{}
		for _, holder := range holders {
			if failure := leader.copyNextExtents(holder); failure != nil {
				failures[holder] = failure
			}
		}
		if leader.copyFailures = failures; len(failures) == len(holders) {
			leader.scheduler.Sleep(copyRetryInterval)
		}
	}
}

func (leader *Leader) copyNextExtents(holder uint64) (failure *pb.Reply) {
	references, byteCount := leader.view.ListPendingReferences(holder, maxTreeBatchLength), 0
	if end := slices.IndexFunc(references, func(reference *pb.Reference) bool {
		byteCount += int(reference.Extent.Length)
		return byteCount > maxCopyBytes
	}); end > 0 {
		references = references[:end]
	}
	if len(references) == 0 {
		return nil
	}
	if failure = leader.stageClaims(makeReferenceClaims(references), pb.Class_CLASS_MIGRATION); failure == nil {
		leader.changeReferences(&pb.ChangeReferences{Settled: references})
	} else {
		// No audit of a replica would remove a reference of a deleted holder that has none.
		leader.auditReferences(leader.view.ListHeldReferences(holder, maxTreeBatchLength))
	}
	return failure
}

func (leader *Leader) serveCountPending(holder uint64) *pb.Reply {
	count := new(pb.TreeReply)
	for _, reference := range leader.view.ListPendingReferences(holder, math.MaxInt) {
		count.PendingBytes += uint64(reference.Extent.Length)
	}
	if failure := leader.copyFailures[holder]; count.PendingBytes > 0 && failure.GetErrno() == uint32(syscall.ENOSPC) {
		return failure.CloneVT()
	}
	return &pb.Reply{Tree: count}
}

// isPinOfCopy reports whether directory is a sealed root whose pin is valid or being renewed. That succeeds while it has a name.
func (leader *Leader) isPinOfCopy(directory uint64) bool {
	return fragment.IsSealed(directory) && (leader.view.GetPin(directory).GetInode() != nil || leader.view.GetPinRequestIndex(directory) != 0)
}

func (leader *Leader) serveEnsureCopy(root uint64) *pb.Reply {
	if !leader.isValidID(root) {
		return makeErrno(syscall.EINVAL)
	}
	failure, sum := leader.ensurePathPinned(root), new(pb.TreeReply)
	count := makeTreeMessage(0, &pb.TreeRequest{Kind: &pb.TreeRequest_CountPending{CountPending: root}})
	leader.scheduler.RunAll(int(leader.config.ShardCount), func(shard int) {
		reply := leader.callShard(&pb.Address{Site: leader.config.Site, Shard: uint32(shard)}, count)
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
func (leader *Leader) advanceCopies(root uint64) *pb.Reply {
	for _, intent := range leader.view.GetIntents(root) {
		if failure := leader.waitForIntent(root, intent); failure != nil {
			return failure
		}
	}
	seal := leader.view.GetInode(root).GetSeal()
	if seal == nil {
		return makeErrno(syscall.EINVAL)
	}
	var failure *pb.Reply
	sites, sum, change := fragment.ListSites(seal.CopySites&^seal.CompleteSites), new(pb.TreeReply), new(pb.SetCopies)
	leader.scheduler.RunAll(len(sites), func(index int) {
		reply := leader.callShard(leader.getPeerAddress(sites[index]), makeTreeMessage(0, &pb.TreeRequest{Kind: &pb.TreeRequest_EnsureCopy{EnsureCopy: root}}))
		if sum.PendingBytes += reply.Tree.GetPendingBytes(); reply.Code != pb.Code_CODE_OK {
			failure = reply
		} else if reply.Tree.GetPendingBytes() == 0 {
			change.CompleteSites |= 1 << sites[index]
		}
	})
	if change.CompleteSites != 0 {
		if _, failure := leader.executeOwn(&pb.Operation{Fragment: root, Kind: &pb.Operation_SetCopies{SetCopies: change}}); failure != nil {
			return failure
		}
	}
	if failure != nil {
		return failure
	}
	return &pb.Reply{Tree: sum}
}

// completeCopies finishes the copies that no command waits for.
func (leader *Leader) completeCopies() {
	scanBatches(leader.view.ListIncompleteCopies, func(roots []uint64) {
		for _, root := range roots {
			leader.advanceCopies(root)
		}
		leader.scheduler.Sleep(copyRetryInterval)
	})
}
