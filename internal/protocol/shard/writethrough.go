package shard

import (
	"errors"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A file is contended from when a mount wants to write while another has its write lease. That lease is then not
// granted for small writes. The owner executes them in batches, each of which costs one turn and one recall.
// See journal/contended-writes.md.

// contentionTimeout is how long a file stays contended after its writer has last changed.
const contentionTimeout = 5 * time.Second

type writeContention struct {
	lastWriter uint64
	expiry     clock.Instant
}

// writeBatch is the WriteThrough operations of one file that share a turn among its writers.
type writeBatch struct {
	hasTurn     bool
	memberCount int
}

// recordWriter records that mount wants to write file, and reports whether that is contended.
func (queue *writerQueue) recordWriter(file, mount uint64) (isContended bool) {
	recent, _ := queue.contendedFiles.Peek(file)
	now, holder := queue.env.Now(), queue.view.GetHeader(file).GetWriter().GetMount()
	if holder != 0 && holder != mount || now < recent.expiry && recent.lastWriter != mount {
		recent = writeContention{mount, now.Add(contentionTimeout)}
		queue.contendedFiles.Add(file, recent)
	}
	return now < recent.expiry
}

// declinesWriteLease reports whether mutation asks for a write lease that a WriteThrough should replace.
func (queue *writerQueue) declinesWriteLease(mutation *pb.Mutation) bool {
	update := mutation.GetUpdate()
	return update.GetAcquireWrite().GetIsOptional() && queue.recordWriter(update.Fragment, mutation.Mount)
}

// joinWriteBatch returns when a batch of file has its turn and has run prepare. The batch admits further
// members until the first calls finish, and keeps the turn until all have.
func (queue *writerQueue) joinWriteBatch(file uint64, prepare func()) (finish func()) {
	batch := queue.writeBatches[file]
	if batch == nil {
		batch = new(writeBatch)
		queue.writeBatches[file] = batch
		queue.scheduler.Go(func() {
			defer queue.waitForTurn(file)()
			prepare()
			queue.yieldToLeaseDemands(file)
			batch.hasTurn = true
			queue.changed.Notify(file)
			for batch.memberCount > 0 {
				queue.waitForChange(file, livenessPollInterval)
			}
		})
	}
	for batch.memberCount++; !batch.hasTurn; {
		queue.waitForChange(file, livenessPollInterval)
	}
	return func() {
		if batch.memberCount--; queue.writeBatches[file] == batch {
			delete(queue.writeBatches, file)
		}
		queue.changed.Notify(file)
	}
}

func checkWriteThrough(write *pb.WriteThrough) syscall.Errno {
	switch length := len(write.GetData()); {
	case length == 0 || length > fragment.MaxInlineLength || write.Extent != nil:
		return syscall.EINVAL
	case write.GetOffset() > fragment.MaxFileSize:
		return syscall.EFBIG
	}
	return 0
}

// executeWriteThrough is executeOperations for a WriteThrough. It first stores data that cannot be inline as an extent.
func (server *mutationServer) executeWriteThrough(run *execution) (*state.Result, *pb.Reply) {
	operation := run.operations[0]
	file, write := operation.Fragment, operation.GetWriteThrough()
	server.writers.recordWriter(file, run.origin.Mount)
	if inode := server.view.GetHeader(file); inode != nil && !state.FitsInline(inode, write) {
		claim := server.newExtentClaim(file, uint32(len(write.Data)))
		defer server.stagingCounts.markExtents(claim.Extent)()
		if failure := server.storeExtent(claim, write.Data); failure.GetCode() == pb.Code_CODE_ERRNO {
			return server.recordFailure(run, failure)
		} else if failure != nil {
			return nil, failure
		}
		operation.Kind = &pb.Operation_WriteThrough{WriteThrough: &pb.WriteThrough{
			Offset: write.Offset, IsAtEnd: write.IsAtEnd, Cleared: write.Cleared, Extent: claim.Extent, Epoch: inode.Epoch,
		}}
	}
	defer server.writers.joinWriteBatch(file, func() {
		if writer := server.view.GetHeader(file).GetWriter(); writer != nil {
			server.executor.fencer.recallWriter(file, writer)
		}
	})()
	return server.executor.executeOperations(run)
}

func (server *mutationServer) storeExtent(claim *pb.ExtentClaim, data []byte) (failure *pb.Reply) {
	server.awaitCallback(func(finish func()) {
		server.env.StoreExtent(claim, data, func(err error) {
			if errors.Is(err, syscall.ENOSPC) {
				failure = makeErrno(syscall.ENOSPC)
			} else if err != nil {
				failure = makeRefusal("store %d bytes of %s: %v", len(data), fragment.Format(claim.File), err)
			}
			finish()
		})
	})
	return failure
}
