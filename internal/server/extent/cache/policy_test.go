package cache

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
)

// openSmallCache returns a cache for 100 blocks.
func openSmallCache(t *testing.T) *testCache {
	t.Helper()
	t.Parallel()
	return openTestCache(t, t.TempDir(), 100*block.Size)
}

func TestUnreadBlocksOutlastFurtherRequests(t *testing.T) {
	tested := openSmallCache(t)
	tested.requireFetchCount(ReadAhead, 0, 300, 100)
	tested.requireFetchCount(Guess, 300, 310, 0)
	tested.requireFetchCount(Read, 310, 320, 10)
	tested.requireFetchCount(Read, 0, 100, 0)
	tested.requireFetchCount(ReadAhead, 100, 300, aheadPercent)
}

func TestUnreadBlocksExpire(t *testing.T) {
	tested := openSmallCache(t)
	tested.requireFetchCount(ReadAhead, 0, 100, 100)
	tested.advanceTime(unreadTimeout)
	tested.requireFetchCount(Guess, 100, 300, 100)
	tested.requireFetchCount(ReadAhead, 300, 310, 0)
	tested.requireFetchCount(Read, 300, 310, 10)
	tested.requireFetchCount(Read, 300, 310, 0)
}

func TestGuessesTakeOnlyTheirShareFromUsedData(t *testing.T) {
	tested := openSmallCache(t)
	tested.request(Read, 0, 100)
	tested.requireFetchCount(Guess, 100, 300, speculativePercent)
	tested.advanceTime(unreadTimeout)
	tested.requireFetchCount(Guess, 300, 400, speculativePercent)
	tested.requireFetchCount(Read, speculativePercent, 100, 0)
}

func TestGuessesEvictReusedDataOnlyWhenIdle(t *testing.T) {
	tested := openSmallCache(t)
	tested.request(Explicit, 0, 100)
	tested.requireFetchCount(Guess, 100, 200, 0)
	tested.advanceTime(reusedTimeout)
	tested.requireFetchCount(Guess, 100, 200, speculativePercent)
}

func TestScanKeepsReusedData(t *testing.T) {
	tested := openSmallCache(t)
	tested.demoted[true] = []time.Duration{time.Hour}
	tested.request(Read, 0, 60)
	tested.request(Read, 0, 60)
	for first := 100; first < 500; first += 20 {
		tested.requireFetchCount(ReadAhead, first, first+20, 20)
		tested.requireFetchCount(Read, first, first+20, 0)
	}
	tested.requireFetchCount(Read, 0, 60, 0)
	if len(tested.demoted[true]) != 1 {
		t.Error("the scan evicted a reused replica")
	}
}

func TestNewWorkingSetReplacesReusedData(t *testing.T) {
	tested := openSmallCache(t)
	tested.request(Explicit, 0, 100)
	for range 3 {
		tested.request(Read, 100, 160)
	}
	tested.requireFetchCount(Read, 100, 160, 0)
}

func TestExplicitRequestMayUseWholeCache(t *testing.T) {
	tested := openSmallCache(t)
	tested.request(Explicit, 0, 50)
	tested.request(Read, 50, 70)
	tested.request(ReadAhead, 70, 100)
	tested.requireFetchCount(Explicit, 100, 200, 100)
	tested.requireFetchCount(Explicit, 100, 200, 0)
}

func TestDemotedReplicasShareBudgetAndOrder(t *testing.T) {
	tested := openSmallCache(t)
	tested.request(Read, 0, 98)
	tested.advanceTime(time.Minute)
	tested.demoted[false] = []time.Duration{time.Hour, time.Second}
	tested.requireFetchCount(Read, 100, 103, 3)
	tested.requireFetchCount(Read, 2, 98, 0)
	if remaining := tested.demoted[false]; len(remaining) != 1 || tested.GetByteCount() != tested.limitBytes {
		t.Errorf("the replicas %v and %d bytes are left, expected only the newer replica in a full cache", remaining, tested.GetByteCount())
	}
}
