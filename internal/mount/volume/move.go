package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxQueuedMoves bounds the fragments of one MoveTree that are queued or moving.
	maxQueuedMoves = 1 << 17
	// batchDelay is how long a batch collects fragments.
	batchDelay = 10 * time.Millisecond
)

// A move that waits fails after this many rounds in a row without progress, if they also took moveStallTimeout.
const (
	maxStalledRounds = 10
	moveStallTimeout = time.Minute
)

// MoveTree hands subtree to site. With wait, it returns once site owns it and has pinned its paths. Without, it
// returns once the owners have stored the move, which they then finish by themselves.
// It moves nothing unless subtree.Permit accepts all of it.
// It fails with ENOSPC if site lacks the space and, with wait, with EBUSY if renames may have hidden a fragment.
func (volume *Volume) MoveTree(ctx context.Context, subtree Subtree, site uint32, wait bool) error {
	if err := cmp.Or(volume.validateSite(site), checkMovable(subtree)); err != nil {
		return err
	}
	if err := volume.checkTreePermission(ctx, subtree); err != nil {
		return err
	}
	return volume.movePermittedTree(ctx, subtree, site, wait)
}

func (volume *Volume) movePermittedTree(ctx context.Context, subtree Subtree, site uint32, wait bool) error {
	walk := &walk{volume: volume, subtree: subtree, listingQuery: session.Query{IsExact: true}, destinationSite: site, descent: pb.Descent_DESCENT_ALL}
	spaceCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	space := volume.startSpaceCheck(spaceCtx, subtree, site)
	err := walk.repeatPasses(func() error { return walk.runMovePass(ctx, space, site, wait) })
	if !wait && errors.Is(err, errUnstableSubtree) {
		return nil // It promises no result.
	}
	return err
}

// runMovePass moves the fragments that no earlier pass has visited.
func (walk *walk) runMovePass(ctx context.Context, space *spaceCheck, site uint32, wait bool) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := &moveQueue{
		group: group, capacity: semaphore.NewWeighted(maxQueuedMoves), open: map[batchKey]*[]*pb.Grant{},
		move: func(grants []*pb.Grant) error { return walk.moveBatch(ctx, grants, site, wait) },
	}
	walk.visit = func(ctx context.Context, grants []*pb.Grant) error {
		if err := space.admitGrants(grants); err != nil {
			return err
		}
		return queue.addGrants(ctx, grants)
	}
	group.Go(func() error { return walk.visitAll(ctx) })
	return group.Wait()
}

// moveQueue merges the fragments of many directories into few requests, and lets the walk continue
// while they move. The release window is a share of the handoffs in flight, so a move is only as fast
// as its walk is far ahead.
type moveQueue struct {
	group    *errgroup.Group
	capacity *semaphore.Weighted
	move     func(grants []*pb.Grant) error

	mutex sync.Mutex
	// open has the batches that still take fragments.
	open map[batchKey]*[]*pb.Grant
}

type batchKey struct{ shard, ownerSite uint32 }

// addGrants takes the grants of one call of walk.visit.
func (queue *moveQueue) addGrants(ctx context.Context, grants []*pb.Grant) error {
	if len(grants) == 0 {
		return nil
	}
	if queue.capacity.Acquire(ctx, int64(len(grants))) != nil {
		return session.NewInterruptError(ctx)
	}
	key := batchKey{fragment.GetShard(grants[0].Inode.Id), grants[0].OwnerSite}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	batch := queue.open[key]
	if batch == nil || len(*batch)+len(grants) > maxBatchSize {
		batch = new([]*pb.Grant)
		queue.open[key] = batch
		queue.group.Go(func() error { return queue.runBatch(key, batch) })
	}
	*batch = append(*batch, grants...)
	return nil
}

func (queue *moveQueue) runBatch(key batchKey, batch *[]*pb.Grant) error {
	time.Sleep(batchDelay)
	queue.mutex.Lock()
	if queue.open[key] == batch {
		delete(queue.open, key)
	}
	queue.mutex.Unlock()
	defer queue.capacity.Release(int64(len(*batch)))
	return queue.move(*batch)
}

// moveBatch repeats a Move for the fragments that its reply lists.
func (walk *walk) moveBatch(ctx context.Context, remaining []*pb.Grant, site uint32, wait bool) error {
	lastProgress := clock.Now()
	for stalledCount := 0; len(remaining) > 0; {
		unfinished, err := walk.volume.sendMove(ctx, remaining, site, wait)
		if err != nil {
			return err
		}
		// The first fragment selects the owner, so it must not always be the same one.
		previousCount := len(remaining)
		remaining = slices.DeleteFunc(slices.Concat(remaining[1:], remaining[:1]), func(grant *pb.Grant) bool {
			if !unfinished[grant.Inode.Id] {
				walk.markDone(1, grant.Inode.Size)
			}
			return !unfinished[grant.Inode.Id]
		})
		if len(remaining) < previousCount {
			stalledCount, lastProgress = 0, clock.Now()
			continue
		}
		if stalledCount++; stalledCount >= maxStalledRounds && clock.Now().Sub(lastProgress) > moveStallTimeout {
			return fmt.Errorf("%q and %d more did not move, which a lock or a writer at another site prevents: %w",
				walk.formatInodePath(remaining[0].Inode), len(remaining)-1, syscall.EBUSY)
		}
		if err := waitBeforeRetry(ctx, stalledCount); err != nil {
			return err
		}
	}
	return nil
}

func (volume *Volume) sendMove(ctx context.Context, grants []*pb.Grant, site uint32, wait bool) (unfinished map[uint64]bool, err error) {
	move := &pb.Move{DestinationSite: site, Wait: wait}
	for _, grant := range grants {
		move.Fragments = append(move.Fragments, grant.Inode.Id)
	}
	reply, err := volume.session.Call(ctx, &pb.Message{Fragment: move.Fragments[0], Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Move{Move: move}})
	listed := reply.GetFragments()
	if errors.Is(err, syscall.ESTALE) {
		listed, err = move.Fragments[1:], nil
	}
	unfinished = map[uint64]bool{}
	for _, id := range listed {
		unfinished[id] = true
	}
	return unfinished, err
}
