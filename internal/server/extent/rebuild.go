package extent

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// busyRebuildBytes replaces maxRepairBytes while the node serves users, unless its minimum rate needs more at a latency of
	// slowCopyDuration. That is the time in which loaded hard disks read and write an extent.
	busyRebuildBytes = 2 << 20
	slowCopyDuration = 100 * time.Millisecond
	// rebuildPauseFactor times the time for which copies have filled that limit is then left to the users.
	rebuildPauseFactor = 7
	// maxRebuildPause limits the pause after a copy that has waited for a silent source.
	maxRebuildPause = time.Second
	// demandTimeout is how long after its last request a node counts as serving users.
	demandTimeout = 2 * time.Second
	// fillPeriod limits the pauses: a node may always copy fast enough to receive its capacity in that time.
	// The 39 other nodes of a site of 40 then rebuild a full one in 2 hours, and the busiest of them needs up to three quarters more.
	fillPeriod = 80 * time.Hour
	// threeRackFillPeriod replaces it where only the failed node's rack can receive. Its 12 other nodes then need 3.2 hours.
	threeRackFillPeriod = 38 * time.Hour
)

// RebuildConfig tells a Service how urgent its copies of whole extent groups are. Each function must be cheap.
type RebuildConfig struct {
	// CountMissingReplicas returns how many voters of an extent group are dead or have not caught up.
	CountMissingReplicas func(group uint32) int
	// IsNodeInactive reports whether the site map has a node as dead or draining.
	IsNodeInactive func(node uint32) bool
	// HasThreeRacks reports whether each rack of the site has one replica of everything.
	HasThreeRacks func() bool
	// GetRequestCount returns a counter of the metadata requests that the node has received from users.
	GetRequestCount func() uint64
}

// rebuildScheduler admits the extent copies of CatchUp: those of the least redundant groups first, and the others in their order of arrival.
//
// An idle node copies at full speed. One that serves users keeps little in flight, which bounds the wait of a save behind a copy,
// and pauses in proportion to the time that the copies take, so slow or loaded disks and sources slow it down. See journal/rebuilds.md.
type rebuildScheduler struct {
	config RebuildConfig
	// getCapacityBytes returns the node's capacity.
	getCapacityBytes func() int64
	// demandCount counts the puts and reads for which a user waits.
	demandCount atomic.Uint64

	mutex sync.Mutex
	// groups has an element for each group whose CatchUp runs.
	groups  map[uint32]*groupProgress
	waiters []*rebuildWaiter
	// runningBytes is the weight of the admitted copies that have not ended.
	runningBytes int64
	// pauseEnd delays the next admission, and pauseTimer makes it.
	pauseEnd   clock.Instant
	pauseTimer *time.Timer
	// seenDemandCount is the last sum of demandCount and GetRequestCount, whose last change has set busyEnd.
	seenDemandCount uint64
	busyEnd         clock.Instant
	// totalBytes were copied since startTime, at which groups was last empty.
	totalBytes int64
	startTime  clock.Instant
}

type groupProgress struct {
	byteCount int64
	// catchUpCount is above 1 while a cancelled CatchUp overlaps its successor.
	catchUpCount int
}

type rebuildWaiter struct {
	missingReplicaCount int
	weight              int64
	admitted            chan struct{}
}

// beginGroup makes the scheduler responsible for the copies of group until endGroup is called.
func (scheduler *rebuildScheduler) beginGroup(group uint32) (endGroup func()) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if len(scheduler.groups) == 0 {
		scheduler.groups, scheduler.totalBytes, scheduler.startTime = map[uint32]*groupProgress{}, 0, clock.Now()
	}
	progress := cmp.Or(scheduler.groups[group], &groupProgress{})
	progress.catchUpCount++
	scheduler.groups[group] = progress
	return func() {
		scheduler.mutex.Lock()
		defer scheduler.mutex.Unlock()
		if progress.catchUpCount--; progress.catchUpCount == 0 {
			delete(scheduler.groups, group)
		}
	}
}

func (scheduler *rebuildScheduler) hasGroup(group uint32) bool {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return scheduler.groups[group] != nil
}

// getProgress returns the bytes that the running CatchUp calls have copied, and the mean rate since the node has begun to copy.
func (scheduler *rebuildScheduler) getProgress() (copiedBytes, bytesPerSecond int64) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	for _, progress := range scheduler.groups {
		copiedBytes += progress.byteCount
		bytesPerSecond = int64(float64(scheduler.totalBytes) / max(clock.Now().Sub(scheduler.startTime), time.Millisecond).Seconds())
	}
	return copiedBytes, bytesPerSecond
}

// copyClaims runs copyClaim concurrently for the claims of group as they are admitted, until the first error.
func (scheduler *rebuildScheduler) copyClaims(ctx context.Context, group uint32, claims []*pb.ExtentClaim, copyClaim func(context.Context, *pb.ExtentClaim) error) error {
	copies, ctx := errgroup.WithContext(ctx)
	for _, claim := range claims {
		length := int64(claim.Extent.Length)
		waiter := &rebuildWaiter{missingReplicaCount: scheduler.config.CountMissingReplicas(group), weight: max(length, block.Size), admitted: make(chan struct{})}
		if err := scheduler.waitForAdmission(ctx, waiter); err != nil {
			return cmp.Or(copies.Wait(), err)
		}
		copies.Go(func() error {
			startTime := clock.Now()
			err := copyClaim(ctx, claim)
			if err != nil {
				scheduler.finishCopy(group, waiter.weight, 0, 0)
			} else {
				scheduler.finishCopy(group, waiter.weight, length, clock.Now().Sub(startTime))
			}
			return err
		})
	}
	return copies.Wait()
}

func (scheduler *rebuildScheduler) waitForAdmission(ctx context.Context, waiter *rebuildWaiter) error {
	scheduler.modifyState(func() { scheduler.waiters = append(scheduler.waiters, waiter) })
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
	}
	scheduler.modifyState(func() {
		if index := slices.Index(scheduler.waiters, waiter); index >= 0 {
			scheduler.waiters = slices.Delete(scheduler.waiters, index, index+1)
		} else {
			scheduler.runningBytes -= waiter.weight
		}
	})
	return ctx.Err()
}

// finishCopy ends an admitted copy, which has stored copiedBytes in duration.
func (scheduler *rebuildScheduler) finishCopy(group uint32, weight, copiedBytes int64, duration time.Duration) {
	scheduler.modifyState(func() {
		scheduler.runningBytes -= weight
		scheduler.totalBytes += copiedBytes
		if progress := scheduler.groups[group]; progress != nil {
			progress.byteCount += copiedBytes
		}
		if scheduler.isBusyLocked() {
			scheduler.pauseEnd = max(scheduler.pauseEnd, clock.Now()).Add(scheduler.computePause(weight, duration))
		}
	})
}

// getMinRate returns the bytes per second that the pauses must allow.
func (scheduler *rebuildScheduler) getMinRate() float64 {
	period := fillPeriod
	if scheduler.config.HasThreeRacks() {
		period = threeRackFillPeriod
	}
	return float64(max(1, scheduler.getCapacityBytes())) / period.Seconds()
}

// getBusyLimit returns the bytes in flight while the node serves users.
func (scheduler *rebuildScheduler) getBusyLimit() int64 {
	return min(max(busyRebuildBytes, int64(scheduler.getMinRate()*slowCopyDuration.Seconds())), maxRepairBytes)
}

// computePause returns the pause for a copy of weight bytes. Concurrent copies share their duration.
func (scheduler *rebuildScheduler) computePause(weight int64, duration time.Duration) time.Duration {
	ownSeconds := duration.Seconds() * min(1, float64(weight)/float64(scheduler.getBusyLimit()))
	allowedSeconds := float64(weight) / scheduler.getMinRate()
	return time.Duration(max(0, min(rebuildPauseFactor*ownSeconds, allowedSeconds-ownSeconds, maxRebuildPause.Seconds())) * float64(time.Second))
}

func (scheduler *rebuildScheduler) isBusyLocked() bool {
	if count := scheduler.demandCount.Load() + scheduler.config.GetRequestCount(); count != scheduler.seenDemandCount {
		scheduler.seenDemandCount, scheduler.busyEnd = count, clock.Now().Add(demandTimeout)
	}
	return clock.Now() < scheduler.busyEnd
}

// modifyState runs change under the mutex, and then admits the waiters whose turn it is.
func (scheduler *rebuildScheduler) modifyState(change func()) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	change()
	for len(scheduler.waiters) > 0 {
		if pause := scheduler.pauseEnd.Sub(clock.Now()); pause > 0 {
			if scheduler.pauseTimer == nil {
				scheduler.pauseTimer = time.AfterFunc(pause, func() { scheduler.modifyState(func() { scheduler.pauseTimer = nil }) })
			}
			return
		}
		next := slices.MaxFunc(scheduler.waiters, func(left, right *rebuildWaiter) int { return left.missingReplicaCount - right.missingReplicaCount })
		maxBytes := int64(maxRepairBytes)
		if scheduler.isBusyLocked() {
			maxBytes = scheduler.getBusyLimit()
		}
		if scheduler.runningBytes > 0 && scheduler.runningBytes+next.weight > maxBytes {
			return
		}
		scheduler.runningBytes += next.weight
		scheduler.waiters = slices.DeleteFunc(scheduler.waiters, func(waiter *rebuildWaiter) bool { return waiter == next })
		close(next.admitted)
	}
}
