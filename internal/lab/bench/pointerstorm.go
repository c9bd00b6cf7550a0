package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	stormFilesPerDirectory = 200
	// repairLimit is the time after the heal within which all pointers should be repaired. It is also
	// the length of the intervals whose latencies are compared.
	repairLimit       = 5 * time.Second
	maxRepairMessages = 10_000
	// maxExtraHopCount is two round trips.
	maxExtraHopCount  = 4
	maxUnrelatedRatio = 2
	// unrelatedFileDivisor relates the number of moved files to the size of each unrelated set.
	unrelatedFileDivisor = 100
)

// stormRoute lists the owners of the files while destinationSite, their home, is cut off. Half of
// the files move on from each site.
var stormRoute = []string{sourceSite, thirdSite, fourthSite, fifthSite}

// PointerStormOptions configures RunPointerStorm.
type PointerStormOptions struct {
	FileCount int
	// Rate is the reads per second of the files with stale pointers, and UnrelatedRate the operations
	// per second of each site that works on other files.
	Rate, UnrelatedRate float64
	Seed                uint64
}

// PointerStormReport is the output of "bench pointer-storm --json".
type PointerStormReport struct {
	Verdicts
	// StaleByMoveCount counts the stored pointers of the site that was cut off by the moves that they lack.
	StaleByMoveCount map[uint64]int `json:"stale_pointers_by_moves"`
	// RemainingStaleCount counts those that were still stale after RepairSeconds.
	RemainingStaleCount int     `json:"stale_pointers_after_repair"`
	RepairSeconds       float64 `json:"repair_s"`
	// These three cover all sites, from the heal to the end of the load.
	ElectionCount        uint64   `json:"elections"`
	LocationMessageCount uint64   `json:"location_messages"`
	RequestsByExtraHops  []uint64 `json:"requests_by_extra_hops"`
	// StaleReads are the reads of the moved files that arrived after the heal.
	StaleReads LoadSummary `json:"reads_after_heal"`
	// Outcomes covers all loads, also during the cut.
	Outcomes  Outcomes          `json:"operations"`
	Unrelated []UnrelatedResult `json:"unrelated"`
}

// UnrelatedResult compares the reads and saves of a site's own files before and after the heal.
type UnrelatedResult struct {
	Site     string      `json:"site"`
	Before   LoadSummary `json:"before_heal"`
	After    LoadSummary `json:"after_heal"`
	P99Ratio float64     `json:"p99_ratio"`
}

// RunPointerStorm makes the pointers of a site stale behind a partition, and heals it under load.
func (l Launcher) RunPointerStorm(ctx context.Context, options PointerStormOptions) (*PointerStormReport, error) {
	if options.FileCount < unrelatedFileDivisor || min(options.Rate, options.UnrelatedRate) <= 0 {
		return nil, fmt.Errorf("--pointers must be at least %d, and --rate and --unrelated-rate positive, got %d, %g and %g",
			unrelatedFileDivisor, options.FileCount, options.Rate, options.UnrelatedRate)
	}
	report := &PointerStormReport{Verdicts: Verdicts{Scenario: "pointer-storm"}}
	err := l.runWithClients(ctx, "", sim.NewTopology(len(stormRoute)+1), func(c *clientCluster) error {
		run := &pointerStormRun{clientCluster: c, options: options, report: report}
		if err := run.makePointersStale(ctx); err != nil {
			return err
		}
		return run.measureRepair(ctx)
	})
	if err != nil {
		return nil, err
	}
	return report, nil
}

type pointerStormRun struct {
	*clientCluster
	options PointerStormOptions
	report  *PointerStormReport
	// The set with index i ends at stormRoute[i+1].
	movedSets []*fileSet
	// The set with index i belongs to report.Unrelated[i].
	unrelatedSets []*fileSet
}

func (r *pointerStormRun) createStormSets(ctx context.Context) error {
	r.reportProgress("Writing %d files at %s", r.options.FileCount, destinationSite)
	for _, site := range []string{destinationSite, thirdSite} {
		set := newFileSet("own-"+site, r.options.FileCount/unrelatedFileDivisor, contendedFilesPerDirectory, r.options.Seed, drawTinyLength)
		r.unrelatedSets, r.report.Unrelated = append(r.unrelatedSets, set), append(r.report.Unrelated, UnrelatedResult{Site: site})
		if err := r.createSets(ctx, site, set); err != nil {
			return err
		}
	}
	half, quarter := r.options.FileCount/2, r.options.FileCount/4
	for index, fileCount := range []int{half, quarter, r.options.FileCount - half - quarter} {
		r.movedSets = append(r.movedSets, newFileSet("to-"+stormRoute[index+1], fileCount, stormFilesPerDirectory, r.options.Seed, drawTinyLength))
	}
	return r.createSets(ctx, destinationSite, r.movedSets...)
}

func (r *pointerStormRun) makePointersStale(ctx context.Context) error {
	if err := r.createStormSets(ctx); err != nil {
		return err
	}
	owner := destinationSite
	for index, site := range stormRoute {
		start := time.Now()
		if err := moveSets(ctx, r.newClient(owner), site, r.movedSets[max(0, index-1):]...); err != nil {
			return err
		}
		r.reportProgress("Moved files from %s to %s in %.1f s", owner, site, time.Since(start).Seconds())
		if err := r.closeClients(ctx); err != nil {
			return err
		}
		if owner = site; index == 0 {
			r.reportProgress("Cutting off %s", destinationSite)
			if err := r.isolateSite(destinationSite); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *pointerStormRun) startLoads(ctx context.Context) (stale, unrelated []*pacedLoad, err error) {
	var users []*fileUser
	for index, set := range r.unrelatedSets {
		var clients [2]*client.Client // The saves of each make the other's reads miss its cache.
		for clientIndex := range clients {
			if clients[clientIndex], err = r.dialClient(r.report.Unrelated[index].Site); err != nil {
				return nil, nil, err
			}
		}
		users = append(users, set.newUser(0, clients[:]...))
	}
	first, second := r.newClient(destinationSite), r.newClient(destinationSite)
	for _, set := range r.movedSets {
		rate := r.options.Rate * float64(len(set.files)) / float64(r.options.FileCount)
		stale = append(stale, startPacedLoad(ctx, rate, set.newUser(0, first, second).drawRead))
	}
	for _, user := range users {
		unrelated = append(unrelated, startPacedLoad(ctx, r.options.UnrelatedRate, user.drawOperation))
	}
	return stale, unrelated, nil
}

func (r *pointerStormRun) measureRepair(ctx context.Context) error {
	epochs, err := r.scanEpochs(ctx, stormRoute)
	if err != nil {
		return err
	}
	if r.report.StaleByMoveCount, err = r.countStalePointers(ctx, destinationSite, epochs); err != nil {
		return err
	}
	r.reportProgress("Stale pointers by the moves that they lack: %v", r.report.StaleByMoveCount)
	stale, unrelated, err := r.startLoads(ctx)
	if err != nil {
		return err
	}
	loads := slices.Concat(stale, unrelated)
	defer stopLoads(loads...)
	sleepUntil(ctx, time.Now().Add(2*repairLimit)) // The first half fills the caches.
	before, err := r.readCounters(ctx)
	if err != nil {
		return err
	}
	healTime := time.Now()
	if err := r.healUntilRepaired(ctx, before); err != nil {
		return err
	}
	r.report.RepairSeconds = roundValue(time.Since(healTime).Seconds())
	sleepUntil(ctx, healTime.Add(repairLimit))
	stopLoads(loads...)
	r.summarizeStormLoads(healTime, stale, unrelated)
	if err := r.countSearches(ctx, before); err != nil {
		return err
	}
	remaining, err := r.countStalePointers(ctx, destinationSite, epochs)
	r.report.RemainingStaleCount = sumValues(remaining)
	r.report.judgeRepair(r.options.FileCount, summarizeLoads(healTime.Add(healLimit), time.Now(), stale...).Refused)
	return err
}

// healUntilRepaired returns when destinationSite has applied the move logs that the others had in before.
func (r *pointerStormRun) healUntilRepaired(ctx context.Context, before clusterStatus) error {
	r.reportProgress("Healing under load")
	if err := r.simulation.HealNetwork(); err != nil {
		return err
	}
	moveCount := before.sumMobility(func(m admin.Mobility) uint64 { return m.MoveLogEnd }) - before.getMobility(destinationSite).MoveLogEnd
	_, err := r.waitForStatus(ctx, "the pointers are repaired", func(status clusterStatus) bool {
		return status.getMobility(destinationSite).PulledMoveCount >= moveCount
	})
	return err
}

func (r *pointerStormRun) summarizeStormLoads(healTime time.Time, stale, unrelated []*pacedLoad) {
	r.report.StaleReads = summarizeLoads(healTime, time.Now(), stale...)
	r.report.Outcomes = summarizeLoads(time.Time{}, time.Now(), slices.Concat(stale, unrelated)...).Outcomes
	for index, load := range unrelated {
		result := &r.report.Unrelated[index]
		result.Before, result.After = summarizeLoads(healTime.Add(-repairLimit), healTime, load), summarizeLoads(healTime, healTime.Add(repairLimit), load)
		result.P99Ratio = computeRatio(result.After.P99Millis, result.Before.P99Millis)
	}
}

func (r *pointerStormRun) countSearches(ctx context.Context, before clusterStatus) error {
	after, err := r.readCounters(ctx)
	if err != nil {
		return err
	}
	r.report.LocationMessageCount = after.getIncrease(before, func(m admin.Mobility) uint64 { return m.LocationMessageCount })
	for hopCount := range after.getMobility(destinationSite).RequestsByExtraHops {
		requestCount := after.getIncrease(before, func(m admin.Mobility) uint64 { return m.RequestsByExtraHops[hopCount] })
		r.report.RequestsByExtraHops = append(r.report.RequestsByExtraHops, requestCount)
	}
	r.report.ElectionCount = after.getIncrease(before, func(m admin.Mobility) uint64 { return m.TermSum })
	return nil
}

func sumValues(counts map[uint64]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func (r *PointerStormReport) judgeRepair(fileCount, lateRefusalCount int) {
	r.addPromise("no ENOENT and no wrong answer", r.Outcomes.isCorrect() && r.StaleReads.Succeeded > 0, "%s", r.Outcomes.formatCounts())
	r.addPromise("no request takes more than two extra round trips", slices.Max(r.RequestsByExtraHops[maxExtraHopCount+1:]) == 0,
		"requests by extra one-way hops, from 0: %v", r.RequestsByExtraHops)
	staleCount := sumValues(r.StaleByMoveCount)
	r.addPromise("all pointers are repaired", staleCount >= fileCount && r.RemainingStaleCount == 0,
		"%d of %d stale pointers remain", r.RemainingStaleCount, staleCount)
	r.addPromise("the repair takes under 10,000 WAN messages", r.LocationMessageCount < maxRepairMessages, "%d messages", r.LocationMessageCount)
	r.addTarget("the repair takes at most 5 s", r.RepairSeconds <= repairLimit.Seconds(), "%.2f s, with %d elections", r.RepairSeconds, r.ElectionCount)
	r.addTarget("no refusal later than 2 s after the heal", lateRefusalCount == 0, "%d refusals", lateRefusalCount)
	for _, result := range r.Unrelated {
		after := result.After
		r.addTarget("p99 of unrelated traffic at "+result.Site+" stays within 2x", result.P99Ratio <= maxUnrelatedRatio && after.Succeeded == after.getTotal(),
			"%.1f ms before the heal, %.1f ms after it: %.2fx", result.Before.P99Millis, after.P99Millis, result.P99Ratio)
	}
}
