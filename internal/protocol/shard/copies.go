package shard

import (
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxCopyBytes is the size at which one step of a copy takes no further extent.
	maxCopyBytes = 256 << 20
	// copyRetryInterval is the pause after a failed step of a copy, and between the checks of an incomplete one.
	copyRetryInterval = 2 * time.Second
	// unrecordedAuditInterval is the pause between the checks whether the holder of an unrecorded copy still exists.
	unrecordedAuditInterval = 10 * time.Second
)

type copyFailure struct {
	reply *pb.Reply
	// last ends the batch that has failed. The next one follows it, so a lost extent holds back no other.
	last *pb.Reference
}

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
	copyFailures map[uint64]copyFailure
	// recordedHolders has the holders with pending references whose owner has asked for the copy in this term.
	recordedHolders     map[uint64]bool
	backoff             *moveBackoff
	copyLock, auditLock task.Mutex
}

func newCopyManager(
	term *termContext, peers *peerSet, rpc *rpcClient, resolver *intentResolver, pins *pinHolder, executor *executor,
	stager *extentStager, auditor *extentAuditor,
) *copyManager {
	return &copyManager{
		termContext: term, peers: peers, rpc: rpc, resolver: resolver, pins: pins, executor: executor, stager: stager, auditor: auditor,
		copyFailures: map[uint64]copyFailure{}, recordedHolders: map[uint64]bool{}, backoff: newMoveBackoff(term),
	}
}

// listActiveHolders returns the holders whose pending references are to be copied. A command adds its references before
// it records the copy, and may fail in between. So they take no space until the owner asks, unless a recovery has added them.
func (copies *copyManager) listActiveHolders() []uint64 {
	holders := copies.view.ListPendingHolders(0, math.MaxInt)
	maps.DeleteFunc(copies.recordedHolders, func(holder uint64, _ bool) bool { return !slices.Contains(holders, holder) })
	return slices.DeleteFunc(holders, func(holder uint64) bool {
		if !copies.recordedHolders[holder] && copies.hasRemovedSource(holder) {
			copies.recordedHolders[holder] = true
		}
		return !copies.recordedHolders[holder]
	})
}

func (copies *copyManager) hasRemovedSource(holder uint64) bool {
	return copies.peers.removedSites != 0 && slices.ContainsFunc(copies.view.ListPendingReferences(holder, nil, math.MaxInt),
		func(reference *pb.Reference) bool { return copies.peers.isRemoved(reference.Extent.Site) })
}

// auditUnrecordedCopies drops the references of deleted holders, which no audit of a replica would find.
func (copies *copyManager) auditUnrecordedCopies() {
	for len(copies.view.ListPendingHolders(0, 1)) > 0 {
		copies.scheduler.Sleep(unrecordedAuditInterval)
		for _, holder := range copies.view.ListPendingHolders(0, math.MaxInt) {
			if !copies.recordedHolders[holder] && slices.ContainsFunc(copies.auditor.auditReferences(copies.view.ListPendingReferences(holder, nil, 1)), isReleased) {
				copies.serveDropReferences(holder)
			}
		}
	}
}

// copyPendingExtents makes the extents of the pending references durable at this site. The holders take turns.
func (copies *copyManager) copyPendingExtents() {
	defer clear(copies.copyFailures)
	for holders := copies.listActiveHolders(); len(holders) > 0; holders = copies.listActiveHolders() {
		maps.DeleteFunc(copies.copyFailures, func(holder uint64, _ copyFailure) bool { return !slices.Contains(holders, holder) })
		hasCopied := false
		for _, holder := range holders {
			hasCopied = !copies.backoff.isBackingOff(holder) && copies.copyNextExtents(holder) || hasCopied
		}
		if !hasCopied {
			copies.scheduler.Sleep(copyRetryInterval)
		}
	}
}

func (copies *copyManager) listNextReferences(holder uint64) []*pb.Reference {
	references, byteCount := copies.view.ListPendingReferences(holder, copies.copyFailures[holder].last, maxTreeBatchLength), 0
	if len(references) == 0 {
		references = copies.view.ListPendingReferences(holder, nil, maxTreeBatchLength)
	}
	if end := slices.IndexFunc(references, func(reference *pb.Reference) bool {
		byteCount += int(reference.Extent.Length)
		return byteCount > maxCopyBytes
	}); end > 0 {
		return references[:end]
	}
	return references
}

// copyNextExtents reports whether it has copied any extent.
func (copies *copyManager) copyNextExtents(holder uint64) (hasCopied bool) {
	references := copies.listNextReferences(holder)
	if len(references) == 0 {
		return true
	}
	copied, failure := copies.stageReferences(holder, references)
	if len(copied) > 0 {
		copies.stager.changeReferences(&pb.ChangeReferences{Settled: copied})
		copies.backoff.clearMoveFailure(holder)
	}
	if delete(copies.copyFailures, holder); failure != nil {
		copies.copyFailures[holder] = copyFailure{failure, references[len(references)-1]}
		// No audit of a replica would remove a reference of a deleted holder that has none.
		copies.auditor.auditReferences(copies.view.ListHeldReferences(holder, nil, maxTreeBatchLength))
	}
	return len(copied) > 0
}

// stageReferences returns those of references that it has made durable. It delays the next attempt after a
// failure that lasts: a repetition would transfer the same bytes, or search all sites for a lost extent.
func (copies *copyManager) stageReferences(holder uint64, references []*pb.Reference) (copied []*pb.Reference, failure *pb.Reply) {
	if isNoSpace(copies.copyFailures[holder].reply) {
		if failure := copies.peers.checkSpace(copies.config.Site, countReferencedBytes(references)); failure != nil {
			copies.backoff.recordLackOfSpace(holder, failure)
			return nil, failure
		}
	}
	if failure = copies.stager.stageClaims(makeReferenceClaims(references), pb.Class_CLASS_MIGRATION); failure == nil {
		return references, nil
	}
	if isExtentLost(failure) {
		copied, _, _ = copies.stageSeparately(references, pb.Class_CLASS_MIGRATION)
	}
	if isExtentLost(failure) || isNoSpace(failure) {
		copies.backoff.recordMoveFailure(holder, failure)
	}
	return copied, failure
}

// stageSeparately returns those of references whose extents it has made durable, and for each whether it is among
// them. A lost extent is no failure.
func (copies *copyManager) stageSeparately(references []*pb.Reference, class pb.Class) (staged []*pb.Reference, areStaged []bool, failure *pb.Reply) {
	areStaged = make([]bool, len(references))
	copies.scheduler.RunAll(len(references), func(index int) {
		if reply := copies.stager.stageClaims(makeReferenceClaims(references[index:index+1]), class); reply == nil {
			staged, areStaged[index] = append(staged, references[index]), true
		} else if !isExtentLost(reply) {
			failure = reply
		}
	})
	return staged, areStaged, failure
}

func isNoSpace(failure *pb.Reply) bool { return failure.GetErrno() == uint32(syscall.ENOSPC) }

func countReferencedBytes(references []*pb.Reference) (byteCount uint64) {
	for _, reference := range references {
		byteCount += uint64(reference.Extent.Length)
	}
	return byteCount
}

func (copies *copyManager) startPendingCopies() {
	copies.copyLock.TryGo(copies.scheduler, copies.copyPendingExtents)
	copies.auditLock.TryGo(copies.scheduler, copies.auditUnrecordedCopies)
}
