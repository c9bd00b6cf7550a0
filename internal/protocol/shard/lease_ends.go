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

// maxRecentExitCount bounds LeaseEnds.exits.
const maxRecentExitCount = 64

// LeaseEnds has when the leases that nobody renews end on this machine's clock. Each replica keeps one, and
// resets it when it skips log entries.
type LeaseEnds struct {
	// peers is indexed by site, and is 0 unless its renewals are known to be suspended.
	peers [fragment.MaxSite + 1]clock.Instant
	// exits has the latest mounts that have exited.
	exits []mountExit
	// summaries is indexed by mount.
	summaries map[uint64]lease.Summary
}

type mountExit struct {
	mount    uint64
	leaseEnd clock.Instant
}

// RecordResult must get the result of each applied command, with the time after its commit.
func (ends *LeaseEnds) RecordResult(result *state.Result, now clock.Instant) {
	for _, change := range result.RegistryChanges {
		ends.recordChange(change, now)
	}
	if command := result.LeaseSummaries; command != nil {
		if command.EndsEarlier || ends.summaries == nil {
			ends.summaries = map[uint64]lease.Summary{}
		}
		for _, summary := range command.Summaries {
			ends.summaries[summary.Mount] = summary.Hashes
		}
	}
}

func (ends *LeaseEnds) recordChange(change *pb.ChangeHolderRegistry, now clock.Instant) {
	switch {
	case change.Mount == 0:
		if ends.peers[change.Site] = 0; change.RemainingLeaseNs != nil {
			ends.peers[change.Site] = now.Add(time.Duration(change.GetRemainingLeaseNs()))
		}
	case change.HasExited:
		ends.exits = ends.exits[max(len(ends.exits)+1-maxRecentExitCount, 0):]
		ends.exits = append(ends.exits, mountExit{change.Mount, now.Add(lease.Duration + lease.DriftMargin)})
	default:
		delete(ends.summaries, change.Mount)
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

// isEnrolled is false if holder is not in the registry, is a mount that may have a summary, or is a peer whose renewals should resume.
func (registry *holderRegistry) isEnrolled(holder lease.Holder) bool {
	if holder.Mount != 0 && (!registry.areEarlierSummariesEnded || registry.table.IsSummarized(holder)) {
		return false
	}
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
		registry.commitChange(&pb.ChangeHolderRegistry{Site: holder.Site, RemainingLeaseNs: new(int64(remaining))})
	})
}

// getEarlierLeaseEnd returns when the leases that holder has from earlier terms end. Those were granted
// before this term began, so they have expired one lease duration later at the latest.
func (registry *holderRegistry) getEarlierLeaseEnd(holder lease.Holder) clock.Instant {
	if end := registry.config.LeaseEnds.peers[holder.Site]; holder.Mount == 0 && end != 0 {
		return end
	}
	for _, exit := range registry.config.LeaseEnds.exits {
		if exit.mount == holder.Mount {
			return exit.leaseEnd
		}
	}
	return registry.env.Now().Add(lease.Duration + lease.DriftMargin)
}
