package shard

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxCopyBytes is the size at which one step of a copy takes no further extent.
	maxCopyBytes = 256 << 20
	// copyRetryInterval is the pause after a failed step of a copy, and between the checks of an incomplete one.
	copyRetryInterval = 2 * time.Second
)

// copyManager stores the references of sealed trees to extents, and completes their copies.
type copyManager struct {
	*termContext
	peers    *peerSet
	rpc      *rpcClient
	resolver *intentResolver
	pins     *pinHolder
	executor *executor
	stager   *extentStager
	auditor  *extentAuditor

	// copyFailures has the last failure of each holder that has pending references.
	copyFailures map[uint64]*pb.Reply
	copyLock     task.Mutex
}

func newCopyManager(
	term *termContext, peers *peerSet, rpc *rpcClient, resolver *intentResolver, pins *pinHolder, executor *executor,
	stager *extentStager, auditor *extentAuditor,
) *copyManager {
	return &copyManager{
		termContext: term, peers: peers, rpc: rpc, resolver: resolver, pins: pins, executor: executor, stager: stager, auditor: auditor,
	}
}

// copyPendingExtents makes the extents of the pending references durable at this site. The holders take turns.
func (copies *copyManager) copyPendingExtents() {
	defer func() { copies.copyFailures = nil }()
	for holders := copies.view.ListPendingHolders(0, math.MaxInt); len(holders) > 0; holders = copies.view.ListPendingHolders(0, math.MaxInt) {
		failures := map[uint64]*pb.Reply{}
		for _, holder := range holders {
			if failure := copies.copyNextExtents(holder); failure != nil {
				failures[holder] = failure
			}
		}
		if copies.copyFailures = failures; len(failures) == len(holders) {
			copies.scheduler.Sleep(copyRetryInterval)
		}
	}
}

func (copies *copyManager) copyNextExtents(holder uint64) (failure *pb.Reply) {
	references, byteCount := copies.view.ListPendingReferences(holder, nil, maxTreeBatchLength), 0
	if end := slices.IndexFunc(references, func(reference *pb.Reference) bool {
		byteCount += int(reference.Extent.Length)
		return byteCount > maxCopyBytes
	}); end > 0 {
		references = references[:end]
	}
	if len(references) == 0 {
		return nil
	}
	if failure = copies.stager.stageClaims(makeReferenceClaims(references), pb.Class_CLASS_MIGRATION); failure == nil {
		copies.stager.changeReferences(&pb.ChangeReferences{Settled: references})
	} else {
		// No audit of a replica would remove a reference of a deleted holder that has none.
		copies.auditor.auditReferences(copies.view.ListHeldReferences(holder, maxTreeBatchLength))
	}
	return failure
}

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
	if failure := copies.copyFailures[holder]; count.PendingBytes > 0 && failure.GetErrno() == uint32(syscall.ENOSPC) {
		return failure.CloneVT()
	}
	return &pb.Reply{Tree: count}
}

func (copies *copyManager) serveEnsureCopy(root uint64) *pb.Reply {
	if !copies.isValidID(root) {
		return makeErrno(syscall.EINVAL)
	}
	failure, sum := copies.pins.ensureCopyPinned(root), new(pb.TreeReply)
	count := makeTreeMessage(0, &pb.TreeRequest{Kind: &pb.TreeRequest_CountPending{CountPending: root}})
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
	var failure *pb.Reply
	sites, sum, change := fragment.ListSites(seal.CopySites&^seal.CompleteSites), new(pb.TreeReply), new(pb.SetCopies)
	copies.scheduler.RunAll(len(sites), func(index int) {
		reply := copies.rpc.callShard(copies.getPeerAddress(sites[index]), makeTreeMessage(0, &pb.TreeRequest{Kind: &pb.TreeRequest_EnsureCopy{EnsureCopy: root}}))
		if sum.PendingBytes += reply.Tree.GetPendingBytes(); reply.Code != pb.Code_CODE_OK {
			failure = reply
		} else if reply.Tree.GetPendingBytes() == 0 {
			change.CompleteSites |= 1 << sites[index]
		}
	})
	if change.CompleteSites != 0 {
		// The owner's pins are the second record of the path, since a site with a copy may own the ancestors.
		if failure := copies.pins.ensurePathPinned(root); failure != nil {
			return failure
		}
		if _, failure := copies.executor.executeOwn(&pb.Operation{Fragment: root, Kind: &pb.Operation_SetCopies{SetCopies: change}}); failure != nil {
			return failure
		}
	}
	if failure != nil {
		return failure
	}
	return &pb.Reply{Tree: sum}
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

func (copies *copyManager) startPendingCopies() {
	copies.copyLock.TryGo(copies.scheduler, copies.copyPendingExtents)
}
