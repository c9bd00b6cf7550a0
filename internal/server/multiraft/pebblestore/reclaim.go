package pebblestore

import (
	"context"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	// minBlobRewriteAge is short because the database reads it only when it opens, and ReclaimSpace must reach new files too.
	minBlobRewriteAge = time.Second
	// reclaimGarbageRatio is the share of deleted values that ReclaimSpace leaves in the files of large values.
	reclaimGarbageRatio = 0.02
	reclaimPollInterval = 50 * time.Millisecond
	// reclaimIdleTimeout ends the wait for rewrites that do not start.
	reclaimIdleTimeout = 3 * minBlobRewriteAge
)

func (store *Store) wrapSeparationPolicy(getPolicy func() pebble.ValueSeparationPolicy) func() pebble.ValueSeparationPolicy {
	return func() pebble.ValueSeparationPolicy {
		policy := getPolicy()
		if store.isReclaiming.Load() {
			policy.TargetGarbageRatio = reclaimGarbageRatio
		}
		return policy
	}
}

// ReclaimSpace returns the space of the deleted rows to the file system. It rewrites all keys, so it is only for a disk that needs
// that space. Calls must not overlap.
func (store *Store) ReclaimSpace(ctx context.Context) error {
	store.isReclaiming.Store(true)
	defer store.isReclaiming.Store(false)
	if err := store.database.Compact(ctx, buildKey(0, kindState, nil), buildKey(math.MaxUint32, kindEnd, nil), false); err != nil {
		return err
	}
	for idleSince := clock.Now(); clock.Now().Sub(idleSince) < reclaimIdleTimeout; {
		metrics := store.database.Metrics()
		blobs := metrics.BlobFiles
		hasGarbage := float64(blobs.ValueSize-blobs.ReferencedValueSize) > reclaimGarbageRatio*float64(blobs.ValueSize)
		switch {
		case !hasGarbage && blobs.ObsoleteSize+metrics.Table.ObsoleteSize == 0:
			return nil
		case hasGarbage && metrics.Compact.NumInProgress > 0:
			idleSince = clock.Now()
		case hasGarbage:
			store.StartFlush() // The database looks for a compaction only after an event such as this.
		}
		if err := clock.SleepFor(ctx, reclaimPollInterval); err != nil {
			return err
		}
	}
	return nil
}
