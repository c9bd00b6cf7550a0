package gateway

import (
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
)

// minOutage is the shortest silence that an egress counts as an outage.
const minOutage = idleProbeTicks*tickInterval + outage.MinDelay

// recordHostDelay takes the sum of the delays at both ends of a session. A single pause explains no later silence.
func (l *link) recordHostDelay(now, delay time.Duration, hasRemoteRepeatedStalls bool) {
	if hostDelayFactor*delay >= outage.MinDelay && (hasRemoteRepeatedStalls || l.gateway.hostDelay.hasRepeatedStalls(now)) {
		l.overloadEnd.Store(int64(now + outage.Window))
	}
}

func (l *link) hasOverloadedEnd() bool { return int64(l.gateway.getTime()) < l.overloadEnd.Load() }

// IsLinkOverloaded reports whether the egress to site, or the node at the other end, delays the traffic so much that a short silence
// says nothing about the link.
func (g *Gateway) IsLinkOverloaded(site uint32) bool {
	l := g.getLinks()[site]
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.selectEgress().isOverloaded
}

// recordOutage runs in each tick, and returns the result of checkOutages. The news of a relay, and all news
// of a node that is no egress, can be older than minOutage without an outage.
func (l *link) recordOutage() error {
	silence := l.getSilence()
	if silence < minOutage || l.gateway.findRelay(l.site) != 0 {
		return nil
	}
	l.mutex.Lock()
	if l.remainingActiveTicks == 0 || l.gateway.endpoint.GetStarvationAllowance() >= outage.MaxAllowance || l.hasOverloadedEnd() {
		l.outages = nil
	} else {
		l.outages.RecordSilence(clock.Instant(l.gateway.getTime()), silence)
	}
	l.mutex.Unlock()
	return l.checkOutages()
}

// checkOutages fails with ErrUnreachable during an outage that adds up to a cut with the recent ones.
func (l *link) checkOutages() error {
	silence := l.getSilence()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.outages.IsCut(clock.Instant(l.gateway.getTime()), silence) {
		return nil
	}
	names := l.gateway.names.Load()
	return fmt.Errorf("%w: all routes from %s to %s were down for %s of the last %s",
		ErrUnreachable, names.GetSiteName(l.gateway.site), names.GetSiteName(l.site), fragment.CutTimeout, outage.Window)
}

// stableDuration is for how long a link that flaps must work before calls leave the relay.
const stableDuration = 10 * time.Second

// relayUse describes the outages of a direct link in which a third site could relay.
type relayUse struct {
	isInOutage bool
	// outageCount counts those that less than stableDuration separates. stableTime is that long after the latest.
	outageCount int
	stableTime  time.Duration
}

// recordRelayUse runs in each tick.
func (l *link) recordRelayUse() {
	direct, _ := l.getContacts()
	isRelayed := !direct.isUp && direct.time != noContactTime && l.gateway.findRelay(l.site) != 0
	l.mutex.Lock()
	defer l.mutex.Unlock()
	use, now := &l.relayUse, l.gateway.getTime()
	if now >= use.stableTime {
		use.outageCount = 0
	}
	if isRelayed {
		if !use.isInOutage {
			use.outageCount++
		}
		use.stableTime = now + stableDuration
	}
	use.isInOutage = isRelayed || use.isInOutage && !direct.isUp
}

// prefersRelay reports whether the direct link flaps. Each outage would interrupt a call, and its caller would give up.
func (l *link) prefersRelay() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.relayUse.outageCount > 1
}
