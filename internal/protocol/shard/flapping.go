package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

const (
	// minOutage is the shortest silence of both a peer and the gateways that counts as an outage of the link.
	// It exceeds the interval of heartbeats.
	minOutage = 800 * time.Millisecond
	// outageWindow is the time in which outages add up. It leaves a refusal 200 ms to reach its system call within 5 s.
	outageWindow = 4800 * time.Millisecond
	// maxFlapAllowance is the starvation allowance from which a short silence says nothing about the link.
	maxFlapAllowance = time.Second
)

// outage is a silence of a link. end is its latest observation.
type outage struct{ start, end clock.Instant }

// recordOutages samples the silence of each peer's link.
func (peers *peerSet) recordOutages() {
	now := peers.env.Now()
	for _, peer := range peers.all {
		if now.Sub(peer.lastContact) < minOutage {
			continue
		}
		silence := peers.getCutSilence(peer.site)
		// No call outlasts a cut, so the calls that follow it get their whole timeout.
		if silence >= fragment.CutTimeout || peers.isResuming() || peers.getStarvationAllowance() >= maxFlapAllowance {
			peer.outages = nil
		} else if silence >= minOutage {
			latest := outage{now.Add(-silence), now}
			peer.outages = append(slices.DeleteFunc(peer.outages, func(earlier outage) bool {
				return earlier.end > latest.start || now.Sub(earlier.end) > outageWindow
			}), latest)
		}
	}
}

// mayBeInOutage reports whether site has missed a heartbeat, so that recordOutages must run often.
func (peers *peerSet) mayBeInOutage(site uint32) bool {
	return peers.getCutSilence(site) >= minOutage-lease.RenewalInterval && peers.getSilence(site) > lease.RenewalInterval
}

// isRefused reports whether requests that need site fail: it is unreachable, or in an outage that brings those within outageWindow
// to fragment.CutTimeout. A short contact would otherwise restart the timeout of a call that needs many round trips. Leases and
// fences depend only on isUnreachable.
func (peers *peerSet) isRefused(site uint32) bool {
	peer := peers.getPeer(site)
	if isUnreachable := peers.isUnreachable(site); isUnreachable || peer == nil || len(peer.outages) < 2 {
		return isUnreachable
	}
	now, sum := peers.env.Now(), time.Duration(0)
	for _, recent := range peer.outages {
		sum += max(recent.end.Sub(max(recent.start, now.Add(-outageWindow))), 0)
	}
	return sum >= fragment.CutTimeout && now.Sub(peer.outages[len(peer.outages)-1].end) < peers.getCutSilence(site)
}
