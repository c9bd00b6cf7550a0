package shard

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
)

func TestOutagesOfFlappingLinkAddUp(t *testing.T) {
	const never = time.Duration(0)
	for name, test := range map[string]struct {
		outage, contact, allowance time.Duration
		// cut precedes the outages.
		cut                                 time.Duration
		isOnlyShardSilent, isLinkOverloaded bool
		expectedRefusal                     time.Duration
	}{
		"short outages":      {outage: 1200 * time.Millisecond, contact: 200 * time.Millisecond, expectedRefusal: 3400 * time.Millisecond},
		"long outages":       {outage: 2500 * time.Millisecond, contact: 200 * time.Millisecond, expectedRefusal: 3200 * time.Millisecond},
		"long contacts":      {outage: 2500 * time.Millisecond, contact: 1500 * time.Millisecond, expectedRefusal: 4500 * time.Millisecond},
		"separate outages":   {outage: 2500 * time.Millisecond, contact: 2500 * time.Millisecond, expectedRefusal: never},
		"after a cut":        {cut: 6 * time.Second, outage: 2500 * time.Millisecond, contact: 200 * time.Millisecond, expectedRefusal: 3200 * time.Millisecond},
		"shorter outages":    {outage: 700 * time.Millisecond, contact: 200 * time.Millisecond, expectedRefusal: 4900 * time.Millisecond},
		"delays":             {outage: 300 * time.Millisecond, contact: 100 * time.Millisecond, expectedRefusal: never},
		"starved node":       {outage: 2500 * time.Millisecond, contact: 200 * time.Millisecond, allowance: outage.MaxAllowance, expectedRefusal: never},
		"overloaded gateway": {outage: 2500 * time.Millisecond, contact: 200 * time.Millisecond, isLinkOverloaded: true, expectedRefusal: never},
		"failing over peer":  {outage: 2500 * time.Millisecond, contact: 200 * time.Millisecond, isOnlyShardSilent: true, expectedRefusal: never},
	} {
		start := clock.Instant(time.Hour)
		env, remote := &clockEnvironment{now: start}, &peer{site: 2, lastContact: start}
		peers := newPeerSet(&termContext{env: env, config: Config{
			Site: 1, GetStarvationAllowance: func() time.Duration { return test.allowance },
			IsLinkOverloaded: func(uint32) bool { return test.isLinkOverloaded },
			GetSiteSilence: func(uint32) time.Duration {
				if test.isOnlyShardSilent {
					return 0
				}
				return env.now.Sub(remote.lastContact)
			},
		}})
		peers.all = []*peer{remote}
		for elapsed := -test.cut; elapsed < 0; elapsed += livenessPollInterval {
			env.now, remote.lastContact = start.Add(elapsed), start.Add(-test.cut)
			peers.recordOutages()
		}
		refusal := never
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += livenessPollInterval {
			env.now = start.Add(elapsed)
			phase := elapsed % (test.outage + test.contact)
			hasContact := phase == 0 || phase > test.outage
			if hasContact {
				remote.lastContact = env.now
			}
			if peers.recordOutages(); peers.isUnreachable(2) || hasContact && peers.isRefused(2) {
				t.Fatalf("%s: the site is unreachable, or refused during a contact, after %s", name, elapsed)
			}
			if refusal == never && peers.isRefused(2) {
				refusal = elapsed
			}
		}
		if refusal != test.expectedRefusal {
			t.Errorf("%s: the first refusal is after %s, expected %s (0s is none)", name, refusal, test.expectedRefusal)
		}
	}
}
