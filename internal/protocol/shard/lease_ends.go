package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// suspensionTimeout is the silence, of a peer and of its site, after which the leader suspends the renewals of
// that peer. A leader that fails sooner leaves its successor a wait of a whole lease, so the 5 s of a refusal must
// cover this timeout, an election and lease.Duration. See journal/refusal-time.md.
const suspensionTimeout = lease.RenewalInterval + 150*time.Millisecond

// LeaseEnds has, by site, when the leases of a peer whose renewals are suspended end on this machine's
// clock, and 0 if that is unknown. Each replica keeps one, and resets it when it skips log entries.
type LeaseEnds [fragment.MaxSite + 1]clock.Instant

// RecordResult must get the result of each applied command, with the time after its commit.
func (ends *LeaseEnds) RecordResult(result *state.Result, now clock.Instant) {
	if change := result.HolderRegistryChange; change != nil && change.Mount == 0 {
		if ends[change.Site] = 0; change.RemainingLeaseNs != nil {
			ends[change.Site] = now.Add(time.Duration(change.GetRemainingLeaseNs()))
		}
	}
}

// renewalState is what a leader has logged about the renewals of a peer.
type renewalState uint8

const (
	// renewalUnlogged permits no renewal, because another replica may know of a suspension in an earlier term.
	renewalUnlogged renewalState = iota
	renewalActive
	renewalSuspended
)

// isRenewable reports whether the log permits a renewal of the session of holder.
func (registry *holderRegistry) isRenewable(holder lease.Holder) bool {
	return holder.Mount != 0 || holder.Site == registry.config.Site || registry.renewalStates[holder.Site] == renewalActive
}

// isEnrolled is false if holder is not in the registry, or is a peer whose renewals should resume.
func (registry *holderRegistry) isEnrolled(holder lease.Holder) bool {
	return registry.registered[holder] && (registry.isRenewable(holder) || registry.peers.getCutSilence(holder.Site) >= suspensionTimeout)
}

// watchSilentPeers suspends the renewals of each peer that reaches suspensionTimeout.
func (registry *holderRegistry) watchSilentPeers() {
	for {
		delay := suspensionTimeout
		for _, peer := range registry.peers.all {
			if remaining := suspensionTimeout - registry.peers.getCutSilence(peer.site); remaining > 0 {
				delay = min(delay, remaining)
			} else {
				registry.startSuspension(lease.Holder{Site: peer.site})
			}
		}
		registry.scheduler.Sleep(delay)
	}
}

// startSuspension stops the renewals of the peer holder, and logs when its leases end.
func (registry *holderRegistry) startSuspension(holder lease.Holder) {
	if !registry.registered[holder] || registry.renewalStates[holder.Site] == renewalSuspended {
		return
	}
	registry.holderLocks.TryGo(registry.scheduler, holder, func() {
		registry.renewalStates[holder.Site] = renewalSuspended
		now := registry.env.Now()
		remaining := max(registry.table.GetExpiry(holder), registry.unrecoveredHolders[holder], now).Sub(now)
		change := &pb.ChangeHolderRegistry{Site: holder.Site, RemainingLeaseNs: new(int64(remaining))}
		registry.proposeCommand(&pb.Command{Kind: &pb.Command_ChangeHolderRegistry{ChangeHolderRegistry: change}})
	})
}

// getEarlierLeaseEnd returns when the leases that holder has from earlier terms end. Those were granted
// before this term began, so they have expired one lease duration later at the latest.
func (registry *holderRegistry) getEarlierLeaseEnd(holder lease.Holder) clock.Instant {
	if end := registry.config.LeaseEnds[holder.Site]; holder.Mount == 0 && end != 0 {
		return end
	}
	return registry.env.Now().Add(lease.Duration + lease.DriftMargin)
}
