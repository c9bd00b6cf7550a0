package lookahead

import (
	"math/rand/v2"
	"testing"
)

// visitInodes makes thread use ids, while workers take each window at once. It returns the numbers of requests of both.
func visitInodes(order *useOrder, thread uint32, ids []uint64) (ownCount, workerCount int) {
	isFetched := map[uint64]bool{}
	for _, id := range ids {
		if isFetched[id] {
			continue
		}
		ownCount++
		for _, successor := range order.recordUse(thread, id) {
			isFetched[successor] = true
			workerCount++
		}
	}
	return ownCount, workerCount
}

func listIDs(count int) (ids []uint64) {
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(count) {
		ids = append(ids, uint64(index)+2)
	}
	return ids
}

func TestARepeatedVisitSendsFewRequestsItself(t *testing.T) {
	var order useOrder
	ids := listIDs(5000)
	if _, workerCount := visitInodes(&order, 1, ids); workerCount != 0 {
		t.Errorf("the first visit made workers fetch %d inodes, expected none", workerCount)
	}
	for _, thread := range []uint32{1, 2} {
		if ownCount, workerCount := visitInodes(&order, thread, ids); ownCount > len(ids)/20 || ownCount+workerCount != len(ids) {
			t.Errorf("thread %d sent %d requests and the workers %d, expected at most %d of %d in all", thread, ownCount, workerCount, len(ids)/20, len(ids))
		}
	}
}

func TestOtherOrdersWasteFewRequests(t *testing.T) {
	var order useOrder
	ids := listIDs(5000)
	visitInodes(&order, 1, ids)
	if _, workerCount := visitInodes(&order, 2, ids[:40]); workerCount > 3*40 {
		t.Errorf("a visit of 40 inodes made workers fetch %d, expected at most %d", workerCount, 3*40)
	}
	rand.New(rand.NewPCG(2, 0)).Shuffle(len(ids), func(left, right int) { ids[left], ids[right] = ids[right], ids[left] })
	if _, workerCount := visitInodes(&order, 3, ids); workerCount != 0 {
		t.Errorf("a random order made workers fetch %d inodes, expected none", workerCount)
	}
}

func TestUseOrderIsBounded(t *testing.T) {
	var order useOrder
	if visitInodes(&order, 1, listIDs(2*maxOrderLength+1)); len(order.ids) > maxOrderLength || len(order.indexes) != len(order.ids) {
		t.Errorf("the order has %d inodes and %d indexes, expected equal numbers up to %d", len(order.ids), len(order.indexes), maxOrderLength)
	}
}
