package extent

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// idleRebuildConfig makes each group lack as many replicas as its number.
var idleRebuildConfig = RebuildConfig{
	HasThreeRacks:        func() bool { return false },
	IsNodeInactive:       func(uint32) bool { return false },
	CountMissingReplicas: func(group uint32) int { return int(group) }, GetRequestCount: func() uint64 { return 0 },
}

func newTestScheduler(capacityBytes int64) *rebuildScheduler {
	return &rebuildScheduler{config: idleRebuildConfig, getCapacityBytes: func() int64 { return capacityBytes }}
}

func buildClaims(count int, length uint32) []*pb.ExtentClaim {
	return slices.Repeat([]*pb.ExtentClaim{{Extent: &pb.Extent{Length: length}}}, count)
}

func (scheduler *rebuildScheduler) countWaiters() (waiterCount int) {
	scheduler.modifyState(func() { waiterCount = len(scheduler.waiters) })
	return waiterCount
}

func TestLeastRedundantGroupIsCopiedFirst(t *testing.T) {
	t.Parallel()
	scheduler, release, order := newTestScheduler(1<<30), make(chan struct{}), make(chan uint32, 4)
	var copies sync.WaitGroup
	for index, group := range []uint32{0, 0, 1, 2} {
		copies.Go(func() {
			_ = scheduler.copyClaims(t.Context(), group, buildClaims(1, maxRepairBytes), func(context.Context, *pb.ExtentClaim) error {
				order <- group
				<-release
				return nil
			})
		})
		waitUntil(t, "the copy runs or waits", func() bool { return len(order) == 1 && scheduler.countWaiters() == index })
	}
	close(release)
	copies.Wait()
	requireEqual(t, "order of the groups", [4]uint32{<-order, <-order, <-order, <-order}, [4]uint32{0, 2, 1, 0})
}

func TestRebuildYieldsOnlyToDemand(t *testing.T) {
	t.Parallel()
	const copyCount, copyDuration = 4, 20 * time.Millisecond
	scheduler := newTestScheduler(1 << 30)
	defer scheduler.beginGroup(0)()
	// Without demand, no copy ends before all have begun.
	var started sync.WaitGroup
	started.Add(copyCount)
	requireError(t, scheduler.copyClaims(t.Context(), 0, buildClaims(copyCount, busyRebuildBytes), func(context.Context, *pb.ExtentClaim) error {
		started.Done()
		started.Wait()
		return nil
	}), nil)

	startTime := clock.Now()
	scheduler.demandCount.Add(1)
	requireError(t, scheduler.copyClaims(t.Context(), 0, buildClaims(copyCount, busyRebuildBytes), func(ctx context.Context, _ *pb.ExtentClaim) error {
		scheduler.demandCount.Add(1)
		return clock.SleepFor(ctx, copyDuration)
	}), nil)
	if actual, expected := clock.Now().Sub(startTime), (copyCount+(copyCount-1)*rebuildPauseFactor)*copyDuration; actual < expected {
		t.Errorf("the copies beside demand took %v, expected at least %v", actual, expected)
	}
	copiedBytes, _ := scheduler.getProgress()
	requireEqual(t, "copied bytes", copiedBytes, 2*copyCount*busyRebuildBytes)
}

func TestFortyNodesRebuildAFullOneInFourHoursDespitePauses(t *testing.T) {
	const capacityBytes, length, diskBytesPerSecond = 37e12, 3e6, 200e6
	duration := time.Duration(length / diskBytesPerSecond * float64(time.Second))
	cycle := duration + newTestScheduler(capacityBytes).computePause(length, duration)
	if total := time.Duration(capacityBytes / 39 / length * float64(cycle)); cycle == duration || total > 4*time.Hour {
		t.Errorf("a copy of %v takes %v with its pause, and a node's share %v, expected a pause and at most 4 hours", duration, cycle, total)
	}
}

// The ratios are those of the busiest destination to the mean of 39 nodes, as measured with four racks and as planned with three.
func TestBusiestDestinationNeedsUnderFourHoursOnSlowDisks(t *testing.T) {
	const capacityBytes, length = 37e12, 3e6
	for hasThreeRacks, ratio := range map[bool]float64{false: 1.72, true: 3.5} {
		scheduler := newTestScheduler(capacityBytes)
		scheduler.config.HasThreeRacks = func() bool { return hasThreeRacks }
		cycle := slowCopyDuration/time.Duration(max(1, scheduler.getBusyLimit()/length)) + scheduler.computePause(length, slowCopyDuration)
		if total := time.Duration(ratio * capacityBytes / 39 / length * float64(cycle)); total > 4*time.Hour {
			t.Errorf("with hasThreeRacks = %v the busiest destination needs %v, expected at most 4 hours", hasThreeRacks, total)
		}
	}
}
