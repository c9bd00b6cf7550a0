package gateway

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func TestOutagesAddUpToARefusal(t *testing.T) {
	for name, test := range map[string]struct{ outage, contact, hostDelay, expectedRefusal time.Duration }{
		"short outages":    {time.Second, 200 * time.Millisecond, 0, 3400 * time.Millisecond},
		"overloaded end":   {time.Second, 200 * time.Millisecond, time.Second, 0},
		"separate outages": {2500 * time.Millisecond, 2500 * time.Millisecond, 0, 0},
		"delays":           {400 * time.Millisecond, 100 * time.Millisecond, 0, 0},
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
					l.recordHostDelay(g.getTime(), test.hostDelay, true)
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

func TestOnlyRepeatedStallsOverloadALink(t *testing.T) {
	for name, test := range map[string]struct {
		stall, gap         time.Duration
		stallCount         int
		isOverloadExpected bool
	}{
		"short pause":     {350 * time.Millisecond, 0, 1, false},
		"long pause":      {time.Minute, 0, 1, false},
		"separate pauses": {350 * time.Millisecond, 3 * time.Second, 10, false},
		"overload":        {200 * time.Millisecond, tickInterval, 3, true},
		"long stalls":     {2 * time.Second, time.Second, 3, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &Gateway{site: 1, startTime: time.Now()}
			l := newLink(g, 2)
			measureAfter := func(delay time.Duration) {
				time.Sleep(tickInterval + delay)
				g.hostDelay.startMeasurement(g.getTime)
				synctest.Wait()
				l.recordHostDelay(g.getTime(), g.hostDelay.getDelay(g.getTime()), false)
			}
			for range test.stallCount {
				measureAfter(test.stall)
				for range max(test.gap/tickInterval, 1) {
					measureAfter(0)
				}
			}
			if l.hasOverloadedEnd() != test.isOverloadExpected {
				t.Errorf("%s: hasOverloadedEnd is %t, expected %t", name, l.hasOverloadedEnd(), test.isOverloadExpected)
			}
		})
	}
}

func TestRepeatedStallsOfTheRemoteEndOverloadALink(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, testShape)
	c.waitUntil("site 1 takes the link for overloaded", func() bool {
		c.nodes[21].RecordInterfaceDelay(200 * time.Millisecond)
		return c.nodes[11].IsLinkOverloaded(2)
	})
}

func TestCallsKeepTheRelayWhileALinkFlaps(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, testShape)
	caller := c.nodes[11]
	for range 2 {
		c.getLink(1, 2).SetDown(true)
		c.waitUntil("site 3 relays", func() bool { return caller.GetLinkStatuses()[0].RelaySite == 3 })
		time.Sleep(5 * tickInterval)
		c.getLink(1, 2).SetDown(false)
		c.waitUntilConnected()
	}
	c.getLink(1, 2).SetDown(true)
	if _, err := caller.CallWithPriority(t.Context(), 2, NewPriority(pb.Class_CLASS_DEMAND), serviceRead, encodeRead(0, 1)); err != nil {
		t.Errorf("a call at the start of the third outage failed: %v", err)
	}
}
