package lookahead

import (
	"math/rand/v2"
	"testing"
	"time"
)

// visitDirectories uses ids at intervals from start on, while workers take each region at once. It returns the numbers of requests of both.
func visitDirectories(order *directoryOrder, ids []uint64, start time.Time, interval time.Duration) (ownCount, workerCount int) {
	isFetched := map[uint64]bool{}
	for index, id := range ids {
		if isFetched[id] {
			continue
		}
		ownCount, isFetched[id] = ownCount+1, true
		for _, neighbor := range order.recordUse(id, start.Add(time.Duration(index)*interval)) {
			if !isFetched[neighbor] {
				workerCount, isFetched[neighbor] = workerCount+1, true
			}
		}
	}
	return ownCount, workerCount
}

func TestAVisitOfDirectoriesInAnotherOrderSendsFewRequestsItself(t *testing.T) {
	var order directoryOrder
	ids, start := listIDs(16*regionLength), time.Now()
	if _, workerCount := visitDirectories(&order, ids, start, 0); workerCount != 0 {
		t.Errorf("the first visit made workers fetch %d directories, expected none", workerCount)
	}
	for visit := range 3 {
		rand.New(rand.NewPCG(uint64(visit), 1)).Shuffle(len(ids), func(left, right int) { ids[left], ids[right] = ids[right], ids[left] })
		start = start.Add(2 * sweepInterval)
		if ownCount, _ := visitDirectories(&order, ids, start, 100*time.Microsecond); ownCount != 16*minRegionUseCount {
			t.Errorf("visit %d sent %d requests itself, expected %d", visit, ownCount, 16*minRegionUseCount)
		}
	}
}

func TestRegionIsSweptOnlyForFrequentUsesAndOncePerTimeout(t *testing.T) {
	var order directoryOrder
	ids, start := listIDs(regionLength), time.Now()
	visitDirectories(&order, ids, start, 0)
	if _, workerCount := visitDirectories(&order, ids, start, regionUseInterval/2); workerCount != 0 {
		t.Errorf("a slow visit made workers fetch %d directories, expected none", workerCount)
	}
	start = start.Add(time.Minute)
	for _, step := range []struct {
		delay         time.Duration
		expectedCount int
	}{{0, regionLength - minRegionUseCount}, {sweepInterval / 2, 0}, {sweepInterval, regionLength - minRegionUseCount}} {
		if _, workerCount := visitDirectories(&order, ids, start.Add(step.delay), 0); workerCount != step.expectedCount {
			t.Errorf("a visit after %v made workers fetch %d directories, expected %d", step.delay, workerCount, step.expectedCount)
		}
	}
}

func TestIncompleteRegionIsNotSwept(t *testing.T) {
	var order directoryOrder
	for range 2 {
		if _, workerCount := visitDirectories(&order, listIDs(regionLength-1), time.Now(), 0); workerCount != 0 {
			t.Errorf("workers fetched %d of %d directories, expected none", workerCount, regionLength-1)
		}
	}
}

func TestDirectoryOrderIsBounded(t *testing.T) {
	var order directoryOrder
	ids := listIDs(maxOrderLength + 1)
	visitDirectories(&order, ids[:maxOrderLength], time.Now(), 0)
	visitDirectories(&order, ids, time.Now(), 0)
	if len(order.ids) != 1 || len(order.regions) != 0 {
		t.Errorf("the order has %d directories and %d regions after its overflow, expected 1 and 0", len(order.ids), len(order.regions))
	}
}
