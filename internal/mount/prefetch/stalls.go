package prefetch

import (
	"cmp"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// The duration of a miss does not tell the WAN from a busy node. Only the first requester of a transfer learns that it crossed
// the WAN, so one mount of a site guesses for all that read the same files. See journal/false-stalls.md.
const (
	// A slow miss is a WAN stall only if a request of this mount has crossed the WAN during it, or up to maxWANFetchAge before it.
	// The site may have joined it to an earlier request, or to what that has made the owner push.
	maxWANFetchAge = time.Second
	// Any other miss that takes overloadedMissDuration shows an overload, or that another mount is ahead, unless it is a read of the site's
	// own extents, whose disks may be slow. Guesses and the credit of the own site then pause for overloadPauseFactor times that miss, up to evidenceTimeout.
	overloadedMissDuration = 100 * time.Millisecond
	overloadPauseFactor    = 4
	// A guess that the site answers costs no WAN credit, but the time of its nodes. The credit ends after maxSiteHitCount such Loads in a row.
	maxSiteHitCount = 64
	// A directory can miss once for its attributes and once for its names.
	maxDirectoryMissCount = 2
)

// isWANStall takes an access that has missed.
func (plan *planner) isWANStall(missed *Access) bool {
	budget, fetchedAt := plan.getAccount(missed.MissedSite), plan.view.GetLastWANFetch()
	return budget.isWAN && missed.time.Sub(missed.MissedAt) >= budget.roundTrip/2 && fetchedAt != 0 && missed.MissedAt.Sub(fetchedAt) <= maxWANFetchAge
}

func (plan *planner) detectOverload(missed *Access) {
	duration := missed.time.Sub(missed.MissedAt)
	isLocalExtent := missed.Kind == KindRead && missed.MissedSite == plan.site && len(missed.Inode.Slices) > 0
	if !isLocalExtent && !missed.isWANStall && duration >= overloadedMissDuration {
		plan.overloadedUntil = max(plan.overloadedUntil, missed.time.Add(min(overloadPauseFactor*duration, evidenceTimeout)))
	}
}

// creditMiss takes a miss that no replay has predicted, and returns the account of the link that it has waited for.
func (plan *planner) creditMiss(missed *Access) *account {
	if !missed.isWANStall {
		// A set that is on its way probably has what the guesses would name.
		if !plan.isRepeatedMiss(missed) && !plan.forgiveMiss(missed.MissedAt) && plan.awaitedAsk == nil && plan.now >= plan.overloadedUntil {
			plan.accounts[plan.site].recordStall(missed.MissedAt, missed.time)
		}
		return plan.accounts[plan.site]
	}
	stalled := plan.getAccount(missed.MissedSite)
	plan.lastStalledSite = missed.MissedSite
	if plan.checkEvidence(missed, stalled.roundTrip); !plan.forgiveStall() {
		stalled.recordStall(missed.MissedAt, missed.time)
	}
	return stalled
}

// isRepeatedMiss records a miss of a directory, and reports whether that has had maxDirectoryMissCount. It then changes or has no lease,
// as a farm's output directory, so no guess would have helped.
func (plan *planner) isRepeatedMiss(missed *Access) bool {
	id := cmp.Or(missed.Inode.GetId(), missed.Directory)
	if !fragment.IsDirectory(id) {
		return false
	}
	dir := plan.getDirectory(id, 0)
	dir.missCount++
	return dir.missCount > maxDirectoryMissCount
}

// observeGuessedLoad takes the end of a Load on WAN credit.
func (plan *planner) observeGuessedLoad(wanShare float64) {
	if wanShare > 0 {
		return
	}
	if fetchedAt := plan.view.GetLastWANFetch(); fetchedAt != plan.countedWANFetch {
		plan.siteHitCount, plan.countedWANFetch = 0, fetchedAt
	}
	if plan.siteHitCount++; plan.siteHitCount >= maxSiteHitCount {
		plan.wanCredit = credit{}
	}
}
