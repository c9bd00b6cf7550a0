package session

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

var testDirectory = fragment.NewID(testSite, 0, 3, true)

func (site *fakeSite) buildRead(id uint64, query Query, now clock.Instant) *pb.Read {
	shard := site.session.getShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.buildReadLocked(id, query, now)
}

func TestFirstMissOfADirectoryBringsItsFilesOnlyToABusyMount(t *testing.T) {
	site, now := startFakeSite(t), clock.Now()
	requireFiles := func(now clock.Instant, expected bool) {
		t.Helper()
		if read := site.buildRead(testDirectory, Query{}, now); (read.ExtraBytes > 0) != expected || (read.SiteExtraBytes > 0) == expected {
			t.Errorf("got {%v}, expected files for the mount: %t", read, expected)
		}
	}
	for _, gap := range []time.Duration{10 * maxBusyGap, maxBusyGap} {
		requireFiles(now, false)
		for range minBusyMisses {
			now = now.Add(gap)
			site.buildRead(testFile, Query{}, now)
		}
	}
	requireFiles(now, true)
	requireFiles(now.Add(busyDuration), false)
}

func TestRepeatedMissesOfNamesAskForTheListing(t *testing.T) {
	const missCount = 4
	site := startFakeSite(t)
	outcome := site.startRead(testDirectory)
	site.sendReply(site.receiveAfter(receivedMessage{Message: new(pb.Message)}), &pb.Reply{
		Session: testSession,
		Grants:  []*pb.Grant{{Inode: &pb.Inode{Id: testDirectory, Version: 1, EntryCount: missCount * entriesPerLookup}, Stamp: 1, OwnerSite: testSite}},
	})
	site.requireVersion(outcome, 1)
	for miss := 1; miss <= 2*missCount; miss++ {
		read := site.buildRead(testDirectory, Query{Name: "a"}, clock.Now())
		if asksForListing := read.MaxListing >= missCount*entriesPerLookup; asksForListing != (miss%missCount == 0) || read.List {
			t.Errorf("miss %d gave {%v}", miss, read)
		}
	}
}
