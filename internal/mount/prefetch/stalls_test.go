package prefetch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestBusySiteCausesFewGuesses(t *testing.T) {
	t.Parallel()
	fs, assets := buildLibrary(1000), rand.New(rand.NewPCG(2, 0)).Perm(1000)
	first := newModel(fs)
	first.loadScene(1, "show/shots/a/scene", assets[:100])
	first.runFor(2 * recordingPause)
	for name, test := range map[string]struct {
		scene         string
		assets        []int
		hasWANFetch   bool
		maxGuessCount int
	}{
		"recorded scene":                   {"show/shots/a/scene", assets[:100], false, 0},
		"changed scene":                    {"show/shots/a/scene", assets[10:110], false, 0},
		"unseen scene":                     {"show/shots/b/scene", assets[200:230], false, 0},
		"unseen scene after one WAN fetch": {"show/shots/b/scene", assets[200:230], true, 8 * maxSiteHitCount}, // Those of the last round are in flight.
	} {
		sim := newModel(fs)
		if sim.isAtBusySite = true; test.hasWANFetch {
			sim.firstWANFetch = sim.now
		}
		sim.loadScene(1, test.scene, test.assets)
		requireAtMost(t, name+": the number of guessed Loads", int(sim.plan.counters.Guessed.LoadCount.Load()), test.maxGuessCount)
	}
}

func TestShortMissesEarnNoCreditBeforeASetOrWhileItIsAccurate(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	hasCreditAfter := func(missCount int) bool {
		for range missCount {
			file := sim.inodes[sim.addFile("other/file", 1)]
			sim.plan.observeAccess(&Access{Kind: KindLookup, Inode: file, MissedSite: ownSite, MissedAt: sim.now.Add(-tick), time: sim.now})
		}
		return sim.plan.accounts[ownSite].hasCredit()
	}
	if sim.plan.awaitedAsk = new(request); hasCreditAfter(1) {
		t.Error("a miss has earned credit while the request for a set was in flight")
	}
	sim.plan.awaitedAsk = nil
	if sim.startWholeFileReplay(1); hasCreditAfter(forgivenMissCount) {
		t.Errorf("the first %d misses beside a replay have earned credit", forgivenMissCount)
	}
	if !hasCreditAfter(1) {
		t.Errorf("miss %d beside a replay has earned no credit", forgivenMissCount+1)
	}
}

func TestQueuesOfABusySiteDoNotRaiseTheRoundTrip(t *testing.T) {
	t.Parallel()
	var budget account
	now := clock.Instant(time.Hour)
	for index, step := range []struct{ delay, estimate, expected time.Duration }{
		{0, 0, lanRoundTrip}, {0, 2 * roundTrip, 2 * roundTrip}, {tick, roundTrip, roundTrip}, {minRoundTripLifetime, 6 * roundTrip, roundTrip}, {tick, 2 * roundTrip, 2 * roundTrip},
	} {
		now = now.Add(step.delay)
		if budget.setLink(&pb.LinkEstimate{RoundTripNs: int64(step.estimate)}, now); budget.roundTrip != step.expected {
			t.Errorf("step %d: the round trip is %v, expected %v", index, budget.roundTrip, step.expected)
		}
	}
}

func TestRepeatedMissesOfADirectoryEarnNoCredit(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	directory := sim.addFile("renders", -1)
	for index := range 2 * maxDirectoryMissCount {
		sim.plan.clearCredit()
		sim.plan.observeAccess(&Access{Kind: KindLookup, Directory: directory, MissedSite: ownSite, MissedAt: sim.now.Add(-tick), time: sim.now})
		if hasCredit := sim.plan.accounts[ownSite].hasCredit(); hasCredit != (index < maxDirectoryMissCount) {
			t.Errorf("after miss %d, hasCredit returned %t", index, hasCredit)
		}
	}
}
