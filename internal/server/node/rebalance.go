package node

import (
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

const (
	// A node is in a burst from the second in which it serves minBurstLoadCount Loads, until burstDuration after the last such second.
	minBurstLoadCount = 256
	burstDuration     = 20 * time.Second
	// maxRebalancePostponement is the part of a longer burst in which the node keeps its leaderships.
	maxRebalancePostponement = 2 * time.Minute
)

// loadBurstMeter detects that many leases are being prefetched, by a farm of this site or of another. It is safe for concurrent use.
type loadBurstMeter struct {
	mutex sync.Mutex
	// loadCount is the number of Loads since countStart.
	loadCount            int
	countStart           clock.Instant
	burstStart, burstEnd clock.Instant
}

func (meter *loadBurstMeter) recordLoad(now clock.Instant) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if now.Sub(meter.countStart) >= time.Second {
		meter.loadCount, meter.countStart = 0, now
	}
	if meter.loadCount++; meter.loadCount < minBurstLoadCount {
		return
	}
	if now >= meter.burstEnd {
		meter.burstStart = now
	}
	meter.burstEnd = now.Add(burstDuration)
}

func (meter *loadBurstMeter) postponesRebalancing(now clock.Instant) bool {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	return now < meter.burstEnd && now.Sub(meter.burstStart) < maxRebalancePostponement
}

// mayRebalance is false in a burst of Loads, whose leases a new leader would end before their use. It is also false early in a cut:
// until the silent site's sessions have been closed, a new leader would delay every change by another lease duration.
func (node *Node) mayRebalance() bool {
	return !node.loadBursts.postponesRebalancing(clock.Now()) && !slices.ContainsFunc(node.getConfig().GetSiteNumbers(), func(site uint32) bool {
		silence := node.gateway.GetSilence(site)
		return silence > lease.RenewalInterval && silence < 3*lease.Duration
	})
}
