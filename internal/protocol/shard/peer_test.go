package shard

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// clockEnvironment implements only Now.
type clockEnvironment struct {
	Environment
	now clock.Instant
}

func (env *clockEnvironment) Now() clock.Instant { return env.now }

func TestStarvedLeaderWaitsLongerAfterItsOwnStall(t *testing.T) {
	for name, test := range map[string]struct{ allowance, siteSilence, expectedWait time.Duration }{
		"not starved":      {0, 0, electionAllowance},
		"starved":          {time.Minute, 0, electionAllowance + maxCatchUpTime},
		"starved in a cut": {time.Minute, fragment.CutTimeout, electionAllowance},
	} {
		env := &clockEnvironment{now: clock.Instant(time.Hour)}
		peers := newPeerSet(&termContext{env: env, config: Config{
			Site: 1, GetStarvationAllowance: func() time.Duration { return test.allowance }, GetSiteSilence: func(uint32) time.Duration { return test.siteSilence },
		}})
		peers.all = []*peer{{site: 2, lastContact: env.now}}
		peers.detectPause()
		env.now = env.now.Add(fragment.RefusalTimeout)
		resumeTime := env.now
		for peers.detectPause(); !peers.isUnreachable(2); peers.detectPause() {
			env.now = env.now.Add(livenessPollInterval)
		}
		if wait := env.now.Sub(resumeTime); wait != test.expectedWait {
			t.Errorf("%s: the peer is unreachable %s after the stall, expected %s", name, wait, test.expectedWait)
		}
	}
}

func TestPeerIsReachableWhileHeartbeatsWaitInItsQueue(t *testing.T) {
	for name, test := range map[string]struct{ backlogDuration, expectedWait time.Duration }{
		"leader without a majority": {2 * time.Second, fragment.RefusalTimeout},
		"overloaded leader":         {20 * time.Second, 20*time.Second + fragment.CutTimeout},
	} {
		start := clock.Instant(time.Hour)
		env := &clockEnvironment{now: start}
		peers := newPeerSet(&termContext{env: env, config: Config{Site: 1, GetSiteSilence: func(uint32) time.Duration { return 0 }}})
		peers.all = []*peer{{site: 2, lastContact: start}}
		heartbeats := &heartbeatManager{termContext: peers.termContext, peers: peers}
		for ; !peers.isUnreachable(2); env.now = env.now.Add(suspectProbeInterval) {
			if env.now.Sub(start) <= test.backlogDuration {
				heartbeats.receiveHeartbeatReply(&pb.Message{From: &pb.Address{Site: 2}, Body: &pb.Message_Reply{Reply: makeCode(pb.Code_CODE_PENDING)}})
			}
		}
		if wait := env.now.Sub(start); wait != test.expectedWait {
			t.Errorf("%s: the peer is unreachable after %s, expected %s", name, wait, test.expectedWait)
		}
	}
}
