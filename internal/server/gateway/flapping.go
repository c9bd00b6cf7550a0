package gateway

import (
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
)

// minOutage is the shortest silence that an egress counts as an outage.
const minOutage = idleProbeTicks*tickInterval + outage.MinDelay

// recordOutage runs in each tick, and returns the result of checkOutages. The news of a relay, and all news
// of a node that is no egress, can be older than minOutage without an outage.
func (l *link) recordOutage() error {
	silence := l.getSilence()
	if silence < minOutage || l.gateway.findRelay(l.site) != 0 {
		return nil
	}
	l.mutex.Lock()
	if l.remainingActiveTicks == 0 || l.gateway.endpoint.GetStarvationAllowance() >= outage.MaxAllowance {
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
