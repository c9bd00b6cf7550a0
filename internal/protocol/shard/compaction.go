package shard

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// compactionDelay is the time from a change of a file to its compaction, which covers all changes since.
	// With the time to release a write lease, it must be shorter than the life of an audit hint.
	compactionDelay = 10 * time.Second
	// maxCompactionChecks is the number of files that compactDueFiles examines before it lets requests run.
	maxCompactionChecks = 64
)

// compactionMode is the purpose of a compaction. See journal/compaction.md.
type compactionMode struct {
	// minDeadPercent is the share of an extent that must be dead for its rewrite.
	minDeadPercent uint64
	// headroomPercent is the share of each node's capacity that the copies leave to saves.
	headroomPercent uint32
}

var (
	// compactionForSpace frees at least as much as it writes, so it may use nearly all space.
	compactionForSpace = compactionMode{minDeadPercent: 50, headroomPercent: 1}
	// compactionForMove trades local copies for WAN bytes.
	compactionForMove = compactionMode{minDeadPercent: 10, headroomPercent: fragment.MoveHeadroomPercent}
)

// compactionRequest asks to rewrite the live bytes of a file's mostly dead or tiny extents. It is only a hint:
// the periodic audit of each replica finds a file that a new leader, an overflow or a failure has dropped.
type compactionRequest struct {
	dueAt clock.Instant
	// hasUnreferenced states that a change has ended the use of a whole extent.
	hasUnreferenced bool
}

// compactor rewrites the live bytes of mostly dead or tiny extents.
type compactor struct {
	*termContext
	moves         moveSet
	stagingCounts extentCounts
	rpc           *rpcClient
	executor      *executor

	// compactionQueue is ordered by dueAt.
	compactionQueue *simplelru.LRU[uint64, *compactionRequest]
	compactionLocks task.MutexMap[uint64]
	mappedLeases    *simplelru.LRU[uint64, mappedLease]
}

func newCompactor(term *termContext, moves moveSet, stagingCounts extentCounts, rpc *rpcClient, executor *executor) *compactor {
	return &compactor{
		termContext: term, moves: moves, stagingCounts: stagingCounts, rpc: rpc, executor: executor,
		compactionQueue: newLRU[uint64, *compactionRequest](maxHintCount), mappedLeases: newLRU[uint64, mappedLease](maxHintCount),
	}
}

func (compactor *compactor) queueCompaction(file uint64) *compactionRequest {
	request, isQueued := compactor.compactionQueue.Peek(file)
	if !isQueued {
		request = &compactionRequest{dueAt: compactor.env.Now().Add(compactionDelay)}
		compactor.compactionQueue.Add(file, request)
	}
	return request
}

// recordContentChange queues the file in which the operations of a mutation may have left dead bytes.
func (compactor *compactor) recordContentChange(operations []*pb.Operation, result *state.Result) {
	for _, operation := range operations {
		compactor.recordMappedLease(operation)
		attributes := operation.GetSetAttributes()
		change := operation.GetCommitWrite().GetChange()
		if len(change.GetSlices())+len(change.GetHoles()) > 0 || operation.GetWriteThrough().GetExtent() != nil || attributes.GetSize() > 0 {
			request := compactor.queueCompaction(operation.Fragment)
			request.hasUnreferenced = request.hasUnreferenced || len(result.Unreferenced) > 0
		}
	}
}

// recordAudit queues the file with the header inode, which may be nil, if it may need compaction.
func (compactor *compactor) recordAudit(inode *pb.Inode) {
	if inode != nil && !compactor.compactionQueue.Contains(inode.Id) && (inode.OmittedSliceCount > 0 || len(compactor.selectSlices(inode, compactionForSpace)) > 0) {
		compactor.queueCompaction(inode.Id)
	}
}

// selectSlices returns the slices of inode, which may be nil, that mode rewrites.
func (compactor *compactor) selectSlices(inode *pb.Inode, mode compactionMode) []*pb.Slice {
	if inode.GetFreeze() != nil {
		return nil
	}
	return placement.SelectCompaction(inode.GetSlices(), compactor.config.Site, mode.minDeadPercent)
}

func (compactor *compactor) compactDueFiles() {
	for checkCount := 1; ; checkCount++ {
		file, request, isFound := compactor.compactionQueue.GetOldest()
		if !isFound || compactor.env.Now() < request.dueAt {
			return
		}
		compactor.compactionQueue.Remove(file)
		if compactor.moves[file] != nil || compactor.isDeferredForMapping(file) {
			compactor.queueCompaction(file).hasUnreferenced = request.hasUnreferenced // New extents would undo a move's staging.
		} else if compactor.compactFile(file, compactionForSpace) || request.hasUnreferenced {
			compactor.suggestRelease(file)
		}
		if checkCount%maxCompactionChecks == 0 {
			compactor.scheduler.Yield()
		}
	}
}

// suggestRelease asks the writer of file, if there is one, to release its write lease, because all extents
// that were stored under that lease are kept until it ends. Nobody waits for this, so a silent mount is not fenced.
func (compactor *compactor) suggestRelease(file uint64) {
	if writer := compactor.view.GetHeader(file).GetWriter(); writer != nil {
		compactor.scheduler.Go(func() {
			compactor.rpc.sendProbes(writer.Site, &pb.Probe{Mount: writer.Mount, Fragment: file, ReleaseFence: writer.Fence}, minProbeCount)
		})
	}
}

// compactFile rewrites what mode selects in file, until the first failure, and reports whether it has changed the file.
func (compactor *compactor) compactFile(file uint64, mode compactionMode) (isChanged bool) {
	defer compactor.compactionLocks.Lock(compactor.scheduler, file)()
	inode := compactor.view.GetInode(file)
	for sources := range placement.GroupIntoExtents(compactor.selectSlices(inode, mode)) {
		if !compactor.rewriteSlices(inode, sources, mode) {
			break
		}
		isChanged = true
	}
	return isChanged
}

// newExtentClaim names an extent that this shard stores for file. Mounts have random IDs too, so 128 random bits collide with none.
func (term *termContext) newExtentClaim(file uint64, length uint32) *pb.ExtentClaim {
	return &pb.ExtentClaim{File: file, Extent: &pb.Extent{Mount: term.random.Uint64(), Sequence: term.random.Uint64(), Site: term.config.Site, Length: length}}
}

// rewriteSlices copies sources of inode into one new extent, and reports whether the file has accepted that.
func (compactor *compactor) rewriteSlices(inode *pb.Inode, sources []*pb.Slice, mode compactionMode) (isReplaced bool) {
	var length uint32
	for _, source := range sources {
		length += source.Length
	}
	claim := compactor.newExtentClaim(inode.Id, length)
	target := claim.Extent
	defer compactor.stagingCounts.markExtents(target)()
	var err error
	compactor.awaitCallback(func(finish func()) {
		compactor.env.CopySlices(sources, claim, mode.headroomPercent, func(copyErr error) {
			err = copyErr
			finish()
		})
	})
	if err == nil {
		replace := &pb.ReplaceSlices{Sources: sources, Extent: target, Epoch: inode.Epoch}
		result, failure := compactor.executor.executeOwn(&pb.Operation{Fragment: inode.Id, Kind: &pb.Operation_ReplaceSlices{ReplaceSlices: replace}})
		isReplaced = failure == nil && result.Code == pb.Code_CODE_OK
	} else {
		compactor.config.Logger.Debug("cannot compact a file", "fragment", fragment.Format(inode.Id), "error", err)
	}
	compactor.suggestAudits([]*pb.ExtentClaim{claim}) // All sources may have been overwritten meanwhile.
	return isReplaced
}
