package holder

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (site *fixture) runTick() {
	site.elapsed += pollInterval
	site.session.RunTimers()
	site.scheduler.Run()
}

func TestRequestWaitsWhileTheNodeOfItsLeaderRuns(t *testing.T) {
	for name, test := range map[string]struct{ receiptsStart, receiptsEnd, expectedRefusal time.Duration }{
		"dead node":                  {0, 0, fragment.RefusalTimeout},
		"leader without a majority":  {0, 1500 * time.Millisecond, fragment.RefusalTimeout},
		"failure in an overload":     {0, 20 * time.Second, 20*time.Second + fragment.CutTimeout},
		"blocked leader":             {0, time.Hour, outage.MaxOverloadWait},
		"resumed without a majority": {2500 * time.Millisecond, 3900 * time.Millisecond, fragment.RefusalTimeout},
	} {
		site := newFixture(t)
		for outcome := site.startRead(testFile); outcome.err == nil; site.runTick() {
			if site.elapsed >= test.receiptsStart && site.elapsed <= test.receiptsEnd {
				site.lastReceipt = site.Now()
			}
		}
		if site.elapsed != test.expectedRefusal {
			t.Errorf("%s: the read is refused after %v, expected %v", name, site.elapsed, test.expectedRefusal)
		}
	}
}

func TestRequestWaitsForAnElectedLeaderThatAppliesItsLog(t *testing.T) {
	site := newFixture(t)
	outcome := site.startRead(testFile)
	request := site.takeRequest()
	for ; site.elapsed < 3*fragment.RefusalTimeout; site.runTick() {
		site.sendReply(request, &pb.Reply{Code: pb.Code_CODE_NOT_LEADER, LeaderNode: site.GetNode()})
	}
	site.sendGrants(request, makeGrant(testFile, 1, 0))
	site.requireVersion(outcome, 1)
}

func TestRequestIsRefusedIfItsSlowLeaderLacksAMajority(t *testing.T) {
	site := newFixture(t)
	outcome := site.startRead(testFile)
	for request := site.takeRequest(); outcome.err == nil; site.runTick() {
		if site.lastReceipt = site.Now(); site.elapsed >= 2*time.Second && site.elapsed%time.Second == 0 {
			site.sendReply(request, &pb.Reply{Code: pb.Code_CODE_NOT_LEADER})
		}
	}
	if site.elapsed != fragment.RefusalTimeout {
		t.Errorf("the read is refused after %v, expected %v", site.elapsed, fragment.RefusalTimeout)
	}
}

func TestOwnSitesFragmentsAreNotReloadedRightAfterAnOutage(t *testing.T) {
	for silence, expectsPause := range map[time.Duration]bool{outageSilence / 2: false, 2 * outageSilence: true} {
		site := newFixture(t)
		site.startRead(testFile)
		request := site.takeRequest()
		site.elapsed += silence
		site.sendGrants(request, makeGrant(testFile, 1, 1))
		listLoaded := func() []uint64 {
			site.Go(func() {
				_, _ = site.session.Load(t.Context(), &pb.Load{Fragments: []uint64{testFile, testDirectory}}, pb.Class_CLASS_PREFETCH)
			})
			site.scheduler.Run()
			load := site.takeRequest()
			site.sendGrants(load)
			return load.GetLoad().Fragments
		}
		if loaded := listLoaded(); slices.Contains(loaded, testFile) == expectsPause || !slices.Contains(loaded, testDirectory) {
			t.Errorf("after a silence of %v, the load has %x; the mount had cached only %x", silence, loaded, testFile)
		}
		if site.elapsed += maxReloadPause; !slices.Contains(listLoaded(), testFile) {
			t.Errorf("the file is not loaded %v after a silence of %v", maxReloadPause, silence)
		}
	}
}
