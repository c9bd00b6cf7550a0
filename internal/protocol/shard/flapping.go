package shard

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
)

// lateHeartbeatSilence starts the frequent heartbeats that make outages below lease.RenewalInterval visible.
const lateHeartbeatSilence = lease.RenewalInterval + suspectProbeInterval

// recordOutages samples the silence of each peer's link.
func (peers *peerSet) recordOutages() {
	now := peers.env.Now()
	for _, peer := range peers.all {
		if now.Sub(peer.lastContact) < suspectProbeInterval+outage.MinDelay {
			continue
		}
		silence := peers.getCutSilence(peer.site)
		if silence >= fragment.CutTimeout || peers.isResuming() || peers.getStarvationAllowance() >= outage.MaxAllowance {
			peer.outages, peer.probingEnd = nil, 0
			continue
		}
		interval := lease.RenewalInterval
		if now >= peer.probingEnd {
			peer.probingStart = now
		} else if peer.lastContact.Sub(peer.probingStart) >= peer.roundTripTime {
			interval = suspectProbeInterval
		}
		if silence >= interval+outage.MinDelay {
			peer.outages.RecordSilence(now, silence)
		}
		if silence >= min(interval+outage.MinDelay, lateHeartbeatSilence) {
			peer.probingEnd = now.Add(outage.Window)
		}
	}
}

// mayBeFlapping reports whether site needs a heartbeat in each suspectProbeInterval.
func (peers *peerSet) mayBeFlapping(site uint32) bool {
	return peers.env.Now() < peers.getPeer(site).probingEnd
}

// hasRecentOutage reports whether outages can have refused a request of site, which may be this one.
func (peers *peerSet) hasRecentOutage(site uint32) bool {
	peer := peers.getPeer(site)
	return peer != nil && len(peer.outages) > 0 && peers.mayBeFlapping(site)
}

// mayBeInOutage reports whether site has missed a heartbeat recently, so that recordOutages must run often.
func (peers *peerSet) mayBeInOutage(site uint32) bool {
	return peers.mayBeFlapping(site) || peers.getCutSilence(site) >= outage.MinDelay && peers.getSilence(site) > lease.RenewalInterval
}

// isRefused reports whether requests that need site fail: it is unreachable, or its outages add up to a cut.
// Leases depend only on isUnreachable.
func (peers *peerSet) isRefused(site uint32) bool {
	peer := peers.getPeer(site)
	return peers.isUnreachable(site) || peer != nil && len(peer.outages) > 1 && peer.outages.IsCut(peers.env.Now(), peers.getCutSilence(site))
}
