package prefetch

import (
	"fmt"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

// startSmallFileReplays starts replayCount replays of nearly the same fileCount files.
func (sim *model) startSmallFileReplays(replayCount, fileCount, fileLength int) {
	for index := range fileCount {
		sim.addFile(fmt.Sprint("shot/", index), fileLength)
	}
	sim.plan.now, sim.isChanged = sim.now, true
	sim.plan.getAccount(ownerSite)
	for head := range replayCount {
		set := new(workingset.Set)
		for index := head; index < fileCount; index++ {
			set.AddMember(workingset.Member{ID: sim.ids[fmt.Sprint("shot/", index)], Parent: sim.ids["shot"], Name: fmt.Sprint(index), InlineLength: uint32(fileLength)})
		}
		sim.plan.startReplay(setKey{sim.ids["shot"], fmt.Sprint(head)}, set)
	}
}

func TestReplaysOfTheSameFilesShareTheirLoads(t *testing.T) {
	t.Parallel()
	const fileCount = 200
	sim := newModel(newFileSystem())
	sim.startSmallFileReplays(maxStoredHeadCount, fileCount, 60_000)
	sim.runFor(3 * roundTrip)
	if count := sim.plan.counters.Replayed.FragmentCount.Load(); count != fileCount || len(sim.hasData) != fileCount {
		t.Errorf("%d fragments were requested and %d have arrived, expected %d", count, len(sim.hasData), fileCount)
	}
	for _, running := range sim.plan.replays {
		if running.loadCount != 0 || len(sim.plan.memberLoads) != 0 {
			t.Errorf("replay %v waits for %d members, and %d are in flight", running.key, running.loadCount, len(sim.plan.memberLoads))
		}
	}
}

func TestReplayRequestsItsMembersInTwoRounds(t *testing.T) {
	t.Parallel()
	const fileCount = 3000
	sim := newModel(newFileSystem())
	sim.startSmallFileReplays(1, fileCount, 3000)
	for round, expectedCount := range []int64{firstRoundAccessCount, fileCount} {
		sim.plan.planRequests(sim.now.Add(time.Duration(round) * rampInterval))
		if count := sim.plan.counters.Replayed.FragmentCount.Load(); count != expectedCount {
			t.Errorf("%d members were requested up to round %d, expected %d", count, round, expectedCount)
		}
	}
}

func TestLostMemberRepeatsNoPages(t *testing.T) {
	t.Parallel()
	const fileCount = 8
	sim := newModel(newFileSystem())
	files := sim.startWholeFileReplay(fileCount)
	sim.runFor(3 * roundTrip)
	clear(sim.hasData)
	sim.plan.observeAccess(&Access{Kind: KindLookup, Inode: files[1], Site: ownerSite, MissedSite: ownerSite, MissedAt: sim.now.Add(-tick), time: sim.now})
	sim.isChanged = true
	sim.runFor(3 * roundTrip)
	if byteCount := sim.plan.counters.Replayed.RangeBytes.Load(); byteCount != fileCount<<20 || len(sim.hasData) != fileCount {
		t.Errorf("%d bytes of pages were requested and %d members are cached, expected %d MiB and as many members", byteCount, len(sim.hasData), fileCount)
	}
}

func TestPagesOfAMemberWhoseLoadsFailAreRequestedOnceItIsFound(t *testing.T) {
	t.Parallel()
	for _, failureCount := range []int{1, maxRetryCount, maxRetryCount + 1} {
		sim := newModel(newFileSystem())
		file := sim.startWholeFileReplay(1)[0]
		sim.plan.replays[0].members[file.Id].Slices = nil
		loadCount := 0
		for now := sim.now; now.Sub(sim.now) < replayPause-roundTrip; now = now.Add(tick) {
			for _, next := range sim.plan.planRequests(now) {
				if next.load != nil {
					if loadCount++; loadCount > failureCount {
						sim.hasData[file.Id] = true
					}
				}
				sim.plan.finishRequest(next)
			}
		}
		if failureCount > maxRetryCount { // A listing has brought it, so the lookup is no miss.
			sim.plan.observeAccess(&Access{Kind: KindLookup, Inode: file, Site: ownerSite, time: sim.plan.now})
			sim.plan.planRequests(sim.plan.now)
		}
		if byteCount := sim.plan.counters.Replayed.RangeBytes.Load(); byteCount != 1<<20 || loadCount != min(failureCount, maxRetryCount)+1 {
			t.Errorf("after %d failures, there were %d Loads and requests for %d bytes, expected the file once", failureCount, loadCount, byteCount)
		}
	}
}

func TestPagesOfALateMemberKeepTheirPositionInTheQueue(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	files := sim.startWholeFileReplay(2)
	sim.plan.replays[0].members[files[0].Id].Slices = nil
	var requested []*request
	for range 2 {
		for _, next := range sim.plan.planRequests(sim.now) {
			if next.file != nil {
				requested = append(requested, next)
			} else {
				sim.hasData[next.load.Fragments[0]] = true
			}
			sim.plan.finishRequest(next)
		}
	}
	if len(requested) != 2 || requested[1].file.Id != files[0].Id || requested[1].queuePosition >= requested[0].queuePosition {
		t.Errorf("got the requests %v, expected that of the first file last, with the lower position", requested)
	}
}
