package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// defaultVerificationTimeout covers about a million replicas.
const defaultVerificationTimeout = time.Second

// verification is the comparison of all replica rows with the counters and the segment files, which follows each Open.
//
// Until it has passed, the index may lack rows, or name records that do not exist. Puts and reads are safe all the same: a put uses
// a new segment, and a read verifies its checksums. What relies on the rows alone must check Store.IsVerified.
type verification struct {
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	hasPassed atomic.Bool
	// isCounted is closed once the other fields are set.
	isCounted   chan struct{}
	sequenceSum uint64
	// segmentLengths has the length that the rows require of each segment.
	segmentLengths map[uint64]int64
	err            error
}

// IsVerified reports whether the index has been found complete, and each replica that its segment lacks has been marked as damaged.
func (store *Store) IsVerified() bool { return store.verification.hasPassed.Load() }

// startVerification counts the rows that the index has now, and reports whether that has ended in time. The state of
// an older format gets its SequenceSum from that count, so it waits for the end.
func (store *Store) startVerification(state *pb.ExtentStoreState) (isCounted bool, err error) {
	check, snapshot, expected := &store.verification, store.index.NewSnapshot(), state.CloneVT()
	var ctx context.Context
	ctx, check.cancel = context.WithCancel(context.Background())
	check.isCounted = make(chan struct{})
	check.workers.Go(func() {
		defer close(check.isCounted)
		check.err = errors.Join(store.verifyCounters(ctx, snapshot, expected), snapshot.Close())
	})
	var timeout <-chan time.Time
	if state.SequenceSum != nil {
		if store.config.VerificationTimeout < 0 {
			return false, nil
		}
		timeout = time.After(cmp.Or(store.config.VerificationTimeout, defaultVerificationTimeout))
	}
	select {
	case <-check.isCounted:
		state.SequenceSum = new(check.sequenceSum)
		return true, check.err
	case <-timeout:
		return false, nil
	}
}

// verifyCounters compares the rows of snapshot with state. Pebble takes a damaged record of its MANIFEST for the end of
// that file, drops the table that it names, and replays later updates on the rest.
func (store *Store) verifyCounters(ctx context.Context, snapshot pebble.Reader, state *pb.ExtentStoreState) error {
	counted, segmentLengths := &pb.ExtentStoreState{}, map[uint64]int64{}
	err := rows.Visit(snapshot, rows.MakeKey(prefixReplica), rows.MakeKey(prefixReplica+1), func(_ []byte, replica *pb.ExtentReplica) bool {
		countReplica(counted, replica, +1)
		segmentLengths[replica.Segment] = max(segmentLengths[replica.Segment], getDataEnd(replica))
		return ctx.Err() == nil
	})
	if err := errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	store.verification.sequenceSum, store.verification.segmentLengths = counted.GetSequenceSum(), segmentLengths
	hasOtherSum := state.SequenceSum != nil && counted.GetSequenceSum() != *state.SequenceSum
	if counted.ReplicaCount != state.ReplicaCount || counted.DemotedBytes != state.DemotedBytes || hasOtherSum {
		return fmt.Errorf("the MANIFEST in %q has lost updates: the index has %d replicas with sequence sum %d, expected %d with %d: %w",
			store.getIndexDirectory(), counted.ReplicaCount, counted.GetSequenceSum(), state.ReplicaCount, state.GetSequenceSum(), diskio.ErrDamaged)
	}
	return nil
}

// finishVerification waits for the count, and marks the missing records.
func (store *Store) finishVerification() error {
	check := &store.verification
	<-check.isCounted
	if check.err != nil {
		return check.err
	}
	// A disk that is attached later is verified then.
	maps.DeleteFunc(check.segmentLengths, func(segment uint64, _ int64) bool { return !store.isDiskOnline(getDiskNumber(segment)) })
	if err := errors.Join(store.markMissingRecords(store.findShortSegments(check.segmentLengths)), store.SyncIndex()); err != nil {
		return err
	}
	check.segmentLengths = nil
	check.hasPassed.Store(true)
	return nil
}

// finishVerificationLater reports as damage what would have failed Open.
func (store *Store) finishVerificationLater() {
	store.verification.workers.Go(func() {
		if err := store.finishVerification(); err == nil {
			store.config.Logger.Info("the extent index is verified")
		} else if !errors.Is(err, context.Canceled) {
			store.reportDamage(diskio.MarkDamage(err))
		}
	})
}

// stopVerification returns when nothing of it uses the index any more.
func (store *Store) stopVerification() {
	if store.verification.cancel != nil {
		store.verification.cancel()
	}
	store.verification.workers.Wait()
}

// findShortSegments returns the lengths of the segments that are absent or below expectedLengths, as after an interrupted copy of the directory.
func (store *Store) findShortSegments(expectedLengths map[uint64]int64) map[uint64]int64 {
	shortLengths := map[uint64]int64{}
	for segment, expectedLength := range expectedLengths {
		if disk := store.getDisk(getDiskNumber(segment)); disk == nil || disk.getFailure() != nil {
			continue
		}
		// Any other error is no proof of a loss.
		if info, err := store.config.FileSystem.Stat(store.getSegmentPath(segment)); errors.Is(err, fs.ErrNotExist) {
			shortLengths[segment] = 0
		} else if err == nil && info.Size() < expectedLength {
			shortLengths[segment] = info.Size()
		}
	}
	return shortLengths
}

// markMissingRecords marks the replicas as damaged that end beyond shortLengths. Otherwise they would count as durable until a
// read or the scrubber reaches them.
func (store *Store) markMissingRecords(shortLengths map[uint64]int64) error {
	if len(shortLengths) == 0 {
		return nil
	}
	var markErr error
	err := rows.Visit(store.index, rows.MakeKey(prefixReplica), rows.MakeKey(prefixReplica+1), func(_ []byte, replica *pb.ExtentReplica) bool {
		if length, isShort := shortLengths[replica.Segment]; isShort && getDataEnd(replica) > length {
			_, markErr = store.markDamaged(replica)
		}
		return markErr == nil
	})
	return errors.Join(err, markErr)
}
