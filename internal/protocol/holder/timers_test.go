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

// startPrefetch returns the request of a Load, and where its result will be.
func (site *fixture) startPrefetch() (request *pb.Message, outcome *readOutcome) {
	outcome = new(readOutcome)
	site.Go(func() {
		_, outcome.err = site.session.Load(site.t.Context(), &pb.Load{Fragments: []uint64{testFile}}, pb.Class_CLASS_PREFETCH)
	})
	site.scheduler.Run()
	return site.takeRequest(), outcome
}

// runNodeTick answers the heartbeats of a tick, those to the leader only with isLeaderRunning. It returns the messages to the leader.
func (site *fixture) runNodeTick(isLeaderRunning bool) (leaderMessages []*pb.Message) {
	site.runTick()
	sent := site.sent
	site.sent, site.lastReceipt = nil, site.Now()
	for _, message := range sent {
		if message.GetNodeHeartbeat() != nil {
			renewal := &pb.NodeRenewal{Shards: []uint32{0}, Sessions: []uint64{0}, PeerSiteMasks: []uint32{0}}
			site.deliverMessage(&pb.Message{From: &pb.Address{Site: testSite}, SentAtNs: message.SentAtNs, Body: &pb.Message_NodeRenewal{NodeRenewal: renewal}})
			continue
		}
		if leaderMessages = append(leaderMessages, message); isLeaderRunning && message.GetHeartbeat() != nil {
			site.deliverMessage(&pb.Message{RequestId: message.RequestId, IsPeriodic: message.IsPeriodic, Body: &pb.Message_Reply{Reply: new(pb.Reply)}})
		}
	}
	return leaderMessages
}

func TestPendingPrefetchCostsItsLeaderFewMessages(t *testing.T) {
	site := newFixture(t)
	_, outcome := site.startPrefetch()
	var messages []*pb.Message
	for site.elapsed < 30*time.Second {
		messages = append(messages, site.runNodeTick(true)...)
	}
	isRepeated := slices.ContainsFunc(messages, func(message *pb.Message) bool { return message.GetLoad() != nil })
	if len(messages) > 10 || !isRepeated || outcome.err != nil {
		t.Errorf("the leader got %d messages in 30 s (with a repetition: %t), and the load has the error %v; expected at most 10 with one, and none",
			len(messages), isRepeated, outcome.err)
	}
}

func TestPrefetchIsRefusedByABlockedLeader(t *testing.T) {
	site := newFixture(t)
	_, outcome := site.startPrefetch()
	for limit := maxPrefetchResendInterval + outage.MaxOverloadWait + time.Second; outcome.err == nil; site.runNodeTick(false) {
		if site.elapsed > limit {
			t.Fatalf("the load is still pending after %v", limit)
		}
	}
}

func TestPrefetchThatIsAnsweredSoonCostsItsLeaderNoHeartbeat(t *testing.T) {
	site := newFixture(t)
	site.startPrefetch()
	for site.elapsed < firstHeartbeatDelay-pollInterval {
		if site.runTick(); len(site.sent) > 0 {
			t.Fatalf("after %v without a session, the mount sent %v; expected nothing", site.elapsed, site.sent)
		}
	}
	for site.elapsed < 2500*time.Millisecond {
		if messages := site.runNodeTick(true); len(messages) > 0 {
			t.Fatalf("after %v, the leader got %v; expected nothing", site.elapsed, messages)
		}
	}
}
