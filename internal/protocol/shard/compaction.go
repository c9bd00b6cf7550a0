package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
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

func (leader *Leader) queueCompaction(file uint64) *compactionRequest {
	request, isQueued := leader.compactionQueue.Peek(file)
	if !isQueued {
		request = &compactionRequest{dueAt: leader.env.Now().Add(compactionDelay)}
		leader.compactionQueue.Add(file, request)
	}
	return request
}

// recordContentChange queues the file in which the operations of a mutation may have left dead bytes.
func (leader *Leader) recordContentChange(operations []*pb.Operation, result *state.Result) {
	for _, operation := range operations {
		attributes := operation.GetSetAttributes()
		if len(operation.GetCommitWrite().GetChange().GetSlices()) > 0 || attributes.GetSize() > 0 {
			request := leader.queueCompaction(operation.Fragment)
			request.hasUnreferenced = request.hasUnreferenced || len(result.Unreferenced) > 0
		}
	}
}

// recordAudit queues the file with the header inode, which may be nil, if it may need compaction.
func (leader *Leader) recordAudit(inode *pb.Inode) {
	if inode != nil && !leader.compactionQueue.Contains(inode.Id) && (inode.OmittedSliceCount > 0 || len(leader.selectSlices(inode, compactionForSpace)) > 0) {
		leader.queueCompaction(inode.Id)
	}
}

// selectSlices returns the slices of inode, which may be nil, that mode rewrites.
func (leader *Leader) selectSlices(inode *pb.Inode, mode compactionMode) []*pb.Slice {
	if inode.GetFreeze() != nil {
		return nil
	}
	return placement.SelectCompaction(inode.GetSlices(), leader.config.Site, mode.minDeadPercent)
}

func (leader *Leader) compactDueFiles() {
	for checkCount := 1; ; checkCount++ {
		file, request, isFound := leader.compactionQueue.GetOldest()
		if !isFound || leader.env.Now() < request.dueAt {
			return
		}
		leader.compactionQueue.Remove(file)
		if leader.moves[file] != nil {
			leader.queueCompaction(file).hasUnreferenced = request.hasUnreferenced // New extents would undo its staging.
		} else if leader.compactFile(file, compactionForSpace) || request.hasUnreferenced {
			leader.suggestRelease(file)
		}
		if checkCount%maxCompactionChecks == 0 {
			leader.scheduler.Yield()
		}
	}
}

// suggestRelease asks the writer of file, if there is one, to release its write lease, because all extents
// that were stored under that lease are kept until it ends. Nobody waits for this, so a silent mount is not fenced.
func (leader *Leader) suggestRelease(file uint64) {
	if writer := leader.view.GetHeader(file).GetWriter(); writer != nil {
		leader.scheduler.Go(func() {
			leader.sendProbes(writer.Site, &pb.Probe{Mount: writer.Mount, Fragment: file, ReleaseFence: writer.Fence}, minProbeCount)
		})
	}
}

// compactFile rewrites what mode selects in file, until the first failure, and reports whether it has changed the file.
func (leader *Leader) compactFile(file uint64, mode compactionMode) (isChanged bool) {
	defer leader.acquireLock(lockKey{lockCompactFile, file, 0})()
	inode := leader.view.GetInode(file)
	for sources := range placement.GroupIntoExtents(leader.selectSlices(inode, mode)) {
		if !leader.rewriteSlices(inode, sources, mode) {
			break
		}
		isChanged = true
	}
	return isChanged
}

// rewriteSlices copies sources of inode into one new extent, and reports whether the file has accepted that.
func (leader *Leader) rewriteSlices(inode *pb.Inode, sources []*pb.Slice, mode compactionMode) (isReplaced bool) {
	// Mounts have random IDs too, so 128 random bits collide with no extent.
	target := &pb.Extent{Mount: leader.random.Uint64(), Sequence: leader.random.Uint64(), Site: leader.config.Site}
	for _, source := range sources {
		target.Length += source.Length
	}
	claim := &pb.ExtentClaim{Extent: target, File: inode.Id}
	defer leader.stagingCounts.markExtents(target)()
	var err error
	leader.awaitCallback(func(finish func()) {
		leader.env.CopySlices(sources, claim, mode.headroomPercent, func(copyErr error) {
			err = copyErr
			finish()
		})
	})
	if err == nil {
		replace := &pb.ReplaceSlices{Sources: sources, Extent: target, Epoch: inode.Epoch}
		result, failure := leader.executeOwn(&pb.Operation{Fragment: inode.Id, Kind: &pb.Operation_ReplaceSlices{ReplaceSlices: replace}})
		isReplaced = failure == nil && result.Code == pb.Code_CODE_OK
	} else {
		leader.config.Logger.Debug("cannot compact a file", "fragment", fragment.Format(inode.Id), "error", err)
	}
	leader.suggestAudits([]*pb.ExtentClaim{claim}) // All sources may have been overwritten meanwhile.
	return isReplaced
}
