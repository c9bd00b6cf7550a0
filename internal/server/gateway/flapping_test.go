package gateway

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func TestOutagesAddUpToARefusal(t *testing.T) {
	for name, test := range map[string]struct{ outage, contact, expectedRefusal time.Duration }{
		"short outages":    {time.Second, 200 * time.Millisecond, 3400 * time.Millisecond},
		"separate outages": {2500 * time.Millisecond, 2500 * time.Millisecond, 0},
		"delays":           {400 * time.Millisecond, 100 * time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &Gateway{endpoint: new(transport.Endpoint), site: 1, startTime: time.Now()}
			l := newLink(g, 2)
			l.remainingActiveTicks = activeTicks
			g.names.Store(new(cluster.Config))
			g.links.Store(&map[uint32]*link{2: l})
			var refusal time.Duration
			for ; refusal == 0 && g.getTime() < time.Minute; time.Sleep(tickInterval) {
				if phase := g.getTime() % (test.outage + test.contact); phase == 0 || phase > test.outage {
					l.noteRoundTrip(g.getTime())
				}
				if l.recordOutage() != nil && errors.Is(l.checkReachability(), ErrUnreachable) {
					refusal = g.getTime()
				}
			}
			if refusal != test.expectedRefusal {
				t.Errorf("%s: the first refusal is after %s, expected %s (0s is none)", name, refusal, test.expectedRefusal)
			}
			if l.noteRoundTrip(g.getTime()); l.checkReachability() != nil {
				t.Errorf("%s: a call is refused during a contact", name)
			}
		})
	}
}
