package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// lateHeartbeatSilence starts the frequent heartbeats that make outages below lease.RenewalInterval visible.
const lateHeartbeatSilence = lease.RenewalInterval + suspectProbeInterval

// LoggedOutages has, by site, the outages that the suspensions and resumptions of renewals in the log show. Each replica
// keeps one, so that a new leader continues the sum of its predecessor.
type LoggedOutages [fragment.MaxSite + 1]loggedOutages

type loggedOutages struct {
	ended outage.History
	// currentStart is the start of the outage whose end is not logged, or 0.
	currentStart clock.Instant
}

// RecordResult must get the result of each applied command, with the time after its commit.
func (outages *LoggedOutages) RecordResult(result *state.Result, now clock.Instant) {
	for _, change := range result.RegistryChanges {
		if change.Mount == 0 && !change.Remove {
			outages.recordChange(change, now)
		}
	}
}

func (outages *LoggedOutages) recordChange(change *pb.ChangeHolderRegistry, now clock.Instant) {
	if logged := &outages[change.Site]; change.RemainingLeaseNs == nil {
		*logged = loggedOutages{ended: logged.getHistory(now)}
	} else if logged.currentStart == 0 {
		logged.currentStart = now.Add(-suspensionTimeout)
	}
}

// getHistory returns a copy, in which the current outage lasts until end.
func (logged *loggedOutages) getHistory(end clock.Instant) outage.History {
	history := slices.Clone(logged.ended)
	if logged.currentStart != 0 {
		silence := max(end.Sub(logged.currentStart), suspensionTimeout)
		history.RecordSilence(logged.currentStart.Add(silence), silence)
	}
	return history
}

// inheritOutages starts a term with Config.LoggedOutages. The predecessor would have logged an end before the election.
func (peers *peerSet) inheritOutages() {
	now := peers.env.Now()
	for _, peer := range peers.all {
		history := peers.config.LoggedOutages[peer.site].getHistory(now.Add(-electionAllowance))
		if end := history.GetEnd().Add(outage.Window); len(history) > 0 && now < end {
			peer.outages, peer.probingStart, peer.probingEnd = history, now, end
		}
	}
}

// recordOutages samples the silence of each peer's link.
func (peers *peerSet) recordOutages() {
	now := peers.env.Now()
	for _, peer := range peers.all {
		if now.Sub(peer.lastContact) < suspectProbeInterval+outage.MinDelay {
			continue
		}
		silence := peers.getCutSilence(peer.site)
		if silence >= fragment.CutTimeout || peers.isResuming() || peers.mayOverloadCauseSilence(peer.site) {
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

// mayOverloadCauseSilence reports whether this node or a gateway of the link to site is short of CPU.
func (peers *peerSet) mayOverloadCauseSilence(site uint32) bool {
	return peers.getStarvationAllowance() >= outage.MaxAllowance || peers.config.IsLinkOverloaded != nil && peers.config.IsLinkOverloaded(site)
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
