package workload

import (
	"context"
	"os"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	// lockPauseFactor times the think time is the mean pause between two calls under a lock.
	lockPauseFactor = 10
	// unlockPercent is the chance that a holder releases its lock after a successful step.
	unlockPercent = 20
	// lossProbeCount is how many times a holder gets EIO before it closes its descriptor.
	lossProbeCount = 6
	// sharedUnlockPercent is unlockPercent for a shared lock.
	sharedUnlockPercent = 50
	// A counter of ProfileSharedLocks is locked exclusively for updateDuration of each updatePeriod.
	updatePeriod, updateDuration = 9 * time.Second, time.Second
)

// runLockLoad competes for the locks of counters until ctx ends.
func (c *client) runLockLoad(ctx context.Context) {
	for ctx.Err() == nil {
		counters := c.chooseArea().counters
		o := counters[c.random.IntN(len(counters))]
		if !c.canLock(o) {
			continue
		}
		// The descriptor stays open, so that the lock can be requested while its directory is cut off.
		if h := c.openHandle(o, os.O_RDWR); h != nil {
			if lock := c.lockHandle(h); lock.IsSuccessful() {
				c.updateCounter(ctx, h)
				c.closeHandle(h)
			} else if !lock.HasResult() {
				c.closeHandle(h)
			}
		}
		c.pauseUnderLock()
	}
}

func (c *client) pauseUnderLock() { time.Sleep(c.drawPause(lockPauseFactor * c.options.ThinkTime)) }

func (c *client) lockHandle(h *handle) *history.Operation {
	lock := &history.Operation{Kind: history.KindLock}
	c.runOnHandle(h, lock, func() error { return h.TryLock(h.object.lockKind, true) })
	return lock
}

// updateCounter reads and replaces the counter through h, which is locked. It behaves like an
// application that ignores errors: it waits out refusals, locks again and continues after EIO.
func (c *client) updateCounter(ctx context.Context, h *handle) {
	// value is what the counter must contain if h still has its lock, once isKnown is set.
	var value history.ID
	isKnown := false
	for failureCount := 0; ctx.Err() == nil && failureCount < lossProbeCount; c.pauseUnderLock() {
		operation := &history.Operation{}
		switch percentile := c.random.IntN(100); {
		case percentile < 15:
			operation = c.lockHandle(h)
		case percentile < 30:
			operation.Kind = history.KindSync
			c.runOnHandle(h, operation, h.Sync)
		case percentile < 50 || !isKnown:
			operation.Kind, operation.Count = history.KindRead, 1
			if c.runOnHandle(h, operation, func() (err error) { operation.Runs, err = readRuns(h, 0, 1); return err }) {
				value, isKnown = operation.Runs.GetFirstStamp(), true
			}
		case percentile < 60:
			operation.Kind, operation.Size = history.KindTruncate, 1
			c.runOnHandle(h, operation, func() error { return h.Truncate(history.BlockSize) })
		default:
			operation.Kind, operation.Count, operation.Predecessor = history.KindWrite, 1, value
			if c.runOnHandle(h, operation, func() error { return writeStampedBlocks(h, operation) }) {
				value = operation.ID
			}
		}
		switch {
		case operation.Errno == syscall.EHOSTUNREACH:
		case !operation.IsSuccessful():
			failureCount++
		case operation.Kind != history.KindSync && c.drawChance(unlockPercent):
			return
		}
	}
}

// runSharedLockLoad reads counters under shared locks until ctx ends. All clients update a counter in the same short part of
// each updatePeriod, so its shared locks are delegated in between, and some are held when the exclusive ones begin.
func (c *client) runSharedLockLoad(ctx context.Context) {
	for ; ctx.Err() == nil; c.pauseUnderLock() {
		counters := c.chooseArea().readCounters
		index := c.random.IntN(len(counters))
		o := counters[index]
		if !c.canLock(o) {
			continue
		}
		h := c.openHandle(o, os.O_RDWR)
		if h == nil {
			continue
		}
		phase := (time.Duration(time.Now().UnixNano()) + time.Duration(index)*updatePeriod/time.Duration(len(counters))) % updatePeriod
		if phase >= updateDuration {
			c.readCounter(ctx, h)
		} else if c.lockHandle(h).IsSuccessful() {
			c.updateCounter(ctx, h)
		}
		c.closeHandle(h)
	}
}

// readCounter takes a shared lock through h, and reads under it like updateCounter.
func (c *client) readCounter(ctx context.Context, h *handle) {
	if !c.runOnHandle(h, &history.Operation{Kind: history.KindLockShared}, func() error { return h.TryLock(h.object.lockKind, false) }) {
		return
	}
	for failureCount := 0; ctx.Err() == nil && failureCount < lossProbeCount; c.pauseUnderLock() {
		read := &history.Operation{Kind: history.KindRead, Count: 1}
		isSuccessful := c.runOnHandle(h, read, func() (err error) { read.Runs, err = readRuns(h, 0, 1); return err })
		if isSuccessful && c.drawChance(sharedUnlockPercent) {
			return
		}
		if !isSuccessful && read.Errno != syscall.EHOSTUNREACH {
			failureCount++
		}
	}
}
