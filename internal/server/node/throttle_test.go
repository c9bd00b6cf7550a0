package node

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestThrottleAppliesOnlyBesideOtherWork(t *testing.T) {
	const loadingMount, otherMount, peerShard = 1, 2, 0
	for _, test := range []struct {
		name                 string
		reader               uint64
		readDelay, workDelay time.Duration
		expectedExhausted    bool
	}{
		{"read of the prefetching mount", loadingMount, 0, 0, false},
		{"read of a peer shard", peerShard, 0, 0, false},
		{"read of another mount", otherMount, 0, 0, true},
		{"old read of another mount", otherMount, 0, protectionDuration, false},
		{"read of a mount that has stopped prefetching", loadingMount, 2 * protectionDuration, 0, true},
	} {
		limit, now := throttle{coreCount: minPrefetchCores}, clock.Instant(time.Hour)
		limit.recordMessage(&pb.Message{From: &pb.Address{Mount: loadingMount}, Body: &pb.Message_Load{Load: new(pb.Load)}}, now)
		now = now.Add(test.readDelay)
		limit.recordMessage(&pb.Message{From: &pb.Address{Mount: test.reader}, Body: &pb.Message_Read{Read: new(pb.Read)}}, now)
		start, end := now.Add(test.workDelay), now.Add(test.workDelay+maxThrottleCharge)
		if limit.chargeWork(start, end); limit.isExhausted(end) != test.expectedExhausted {
			t.Errorf("%s: isExhausted is %t, expected %t", test.name, limit.isExhausted(end), test.expectedExhausted)
		}
	}
}

func TestLoadOfDirectoriesWithTheirFilesIsThrottled(t *testing.T) {
	load := &pb.Load{Fragments: []uint64{1}, ListedFileBytes: 1}
	if queued := getPriority(&pb.Message{Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Load{Load: load}}); queued != priorityPrefetch {
		t.Errorf("got priority %d, expected %d", queued, priorityPrefetch)
	}
}

func TestPrefetchShareGrowsWithTheMountsThatWaitForTheWAN(t *testing.T) {
	const maxCoreCount = 2
	for _, test := range []struct {
		name              string
		mountCount        uint64
		avoidsWAN         bool
		delay             time.Duration
		expectedCoreCount float64
	}{
		{"few mounts", mountsPerShare, false, 0, minPrefetchCores},
		{"more mounts", 4 * mountsPerShare, false, remoteLoadEpoch, 4 * minPrefetchCores},
		{"many mounts", 1000, false, 0, maxCoreCount},
		{"guesses within the site", 1000, true, 0, minPrefetchCores},
		{"old loads", 1000, false, 2 * remoteLoadEpoch, minPrefetchCores},
	} {
		limit, now := throttle{coreCount: minPrefetchCores, maxCoreCount: maxCoreCount}, clock.Instant(time.Hour)
		for index := range 2 * test.mountCount {
			from := &pb.Address{Mount: 1 + index%test.mountCount}
			limit.recordMessage(&pb.Message{From: from, Body: &pb.Message_Load{Load: &pb.Load{AvoidsWan: test.avoidsWAN}}}, now)
		}
		if coreCount := limit.getCoreCount(now.Add(test.delay)); coreCount != test.expectedCoreCount {
			t.Errorf("%s: prefetching may use %g cores, expected %g", test.name, coreCount, test.expectedCoreCount)
		}
	}
}
