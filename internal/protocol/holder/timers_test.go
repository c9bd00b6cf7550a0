package holder

import (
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
	for name, test := range map[string]struct{ receiptsEnd, expectedRefusal time.Duration }{
		"dead node":                 {0, fragment.RefusalTimeout},
		"leader without a majority": {1500 * time.Millisecond, fragment.RefusalTimeout},
		"failure in an overload":    {20 * time.Second, 20*time.Second + fragment.CutTimeout},
		"blocked leader":            {time.Hour, outage.MaxOverloadWait},
	} {
		site := newFixture(t)
		for outcome := site.startRead(testFile); outcome.err == nil; site.runTick() {
			if site.elapsed <= test.receiptsEnd {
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
