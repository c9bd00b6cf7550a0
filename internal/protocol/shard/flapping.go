package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// minOutage is the shortest silence of both a peer and the gateways that counts as an outage of the link.
	// It exceeds the interval of heartbeats.
	minOutage = 800 * time.Millisecond
	// maxOutageGap is the longest contact between two outages of one series.
	maxOutageGap = time.Second
	// maxFlapAllowance is the starvation allowance from which a short silence says nothing about the link.
	maxFlapAllowance = time.Second
)

// outageSeries adds up the outages of a link that only short contacts separate.
type outageSeries struct {
	// earlier is the sum of the outages before latest, which still lasted at observedAt.
	earlier, latest time.Duration
	observedAt      clock.Instant
}

// recordOutages samples the silence of each peer's link.
func (peers *peerSet) recordOutages() {
	now := peers.env.Now()
	for _, peer := range peers.all {
		if now.Sub(peer.lastContact) < minOutage {
			continue
		}
		silence, series := peers.getCutSilence(peer.site), &peer.outages
		if peers.isResuming() || peers.getStarvationAllowance() >= maxFlapAllowance {
			*series = outageSeries{}
			continue
		} else if silence < minOutage {
			continue
		}
		if gap := now.Add(-silence).Sub(series.observedAt); gap > maxOutageGap {
			series.earlier = 0
		} else if gap > 0 {
			series.earlier += series.latest
		}
		series.latest, series.observedAt = silence, now
	}
}

// isRefused reports whether requests that need site fail: it is unreachable, or in an outage that brings those of its series to
// fragment.CutTimeout. A short contact would otherwise restart the timeout of a call that needs many round trips. Leases and
// fences depend only on isUnreachable.
func (peers *peerSet) isRefused(site uint32) bool {
	peer := peers.getPeer(site)
	return peers.isUnreachable(site) || peer != nil && peer.outages.earlier > 0 && peer.outages.earlier+peer.outages.latest >= fragment.CutTimeout &&
		peers.env.Now().Sub(peer.outages.observedAt) < peers.getCutSilence(site)
}
