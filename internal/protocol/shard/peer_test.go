package shard

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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
