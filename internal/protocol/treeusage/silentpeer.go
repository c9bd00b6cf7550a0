package treeusage

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
)

// The last answer of a site that falls silent can still have files that have arrived elsewhere. It would count them twice for the
// whole silence. So what the other sites gain within a window of that answer is taken to have come from that site.

// peerAnswer is the last answer of another site about one quota.
type peerAnswer struct {
	totals state.Totals
	// earlierSum is the site's highest total in the window before the answer, plus the lowest of all others.
	earlierSum  state.Totals
	sampleCount int
}

// combineTotals applies combine to each count of first and second.
func combineTotals(first, second state.Totals, combine func(first, second int64) int64) state.Totals {
	return state.Totals{
		ByteCount: combine(first.GetClampedBytes(), second.GetClampedBytes()),
		FileCount: combine(first.FileCount, second.FileCount), DirectoryCount: combine(first.DirectoryCount, second.DirectoryCount),
	}
}

func getLowerTotals(first, second state.Totals) state.Totals {
	return combineTotals(first, second, func(first, second int64) int64 { return min(first, second) })
}

func getHigherTotals(first, second state.Totals) state.Totals {
	return combineTotals(first, second, func(first, second int64) int64 { return max(first, second) })
}

func sumOtherSites(bySite map[uint32]state.Totals, site uint32) state.Totals {
	return sumTotals(bySite[site].Negate(), bySite)
}

func (quota *quotaState) recordAnswer(site uint32, totals state.Totals) {
	highest, lowestOthers := totals, sumOtherSites(quota.latest, site)
	for _, sample := range quota.window {
		if sample != nil {
			highest, lowestOthers = getHigherTotals(highest, sample[site]), getLowerTotals(lowestOthers, sumOtherSites(sample, site))
		}
	}
	quota.answers[site] = &peerAnswer{totals: totals, earlierSum: highest.Add(lowestOthers)}
}

// discountSilentSites precedes each sample. A site is silent once it has missed the poll between two samples.
func (quota *quotaState) discountSilentSites() {
	for _, site := range slices.Sorted(maps.Keys(quota.answers)) {
		answer := quota.answers[site]
		if answer.sampleCount++; answer.sampleCount > 1 {
			remainder := answer.earlierSum.Add(sumOtherSites(quota.latest, site).Negate())
			quota.latest[site] = getLowerTotals(answer.totals, getHigherTotals(remainder, state.Totals{}))
		}
		if answer.sampleCount == windowLength {
			delete(quota.answers, site)
		}
	}
}
