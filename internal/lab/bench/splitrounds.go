package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// The source's links are slow until the cut, so that the steps last long enough to be observed.
const (
	slowRTT = 400 * time.Millisecond
	// slowRecallRTT is no multiple of the other steps' lengths, so the shards' steps drift apart.
	slowRecallRTT = 300 * time.Millisecond
	// slowMbit, which the routes share, stages 16 extents a second.
	slowMbit = 10.0
)

const (
	// spreadSurplus is the number of handoffs that may finish before all steps are occupied.
	spreadSurplus = 1500
	// minInstalledCount handoffs finish before a cut of all steps, so that the release windows are open.
	minInstalledCount = spreadSurplus / 5
	// backlogFactor is the number of handoffs in flight for each that is held after the staging: a
	// source admits only a thirteenth of its handoffs to the later steps, and some finish early.
	backlogFactor = 17
	// batchMargin allows for the next batch being smaller than the current one.
	batchMargin = 1.15
	// contactExpiry exceeds the age of a round trip after which the source still releases.
	contactExpiry = time.Second
)

// handoffRoute is a link that carries handoffs. One of its ends is destinationSite.
type handoffRoute struct {
	source, destination string
	// leaseHolder is a third site, whose leases the source must recall.
	leaseHolder string
}

var singleRoute = []handoffRoute{{sourceSite, destinationSite, thirdSite}}

// listStarRoutes returns a route between destinationSite and each other site of the default topology.
func listStarRoutes(isInbound bool) (routes []handoffRoute) {
	others := []string{sourceSite, thirdSite, fourthSite, fifthSite, sixthSite}
	for index, site := range others {
		route := handoffRoute{site, destinationSite, others[(index+1)%len(others)]}
		if !isInbound {
			route.source, route.destination = route.destination, route.source
		}
		routes = append(routes, route)
	}
	return routes
}

// splitRound is one way to cut handoffs.
type splitRound struct {
	name string
	// routes share the handoffs equally.
	routes []handoffRoute
	// isRelayed cuts only the direct link of singleRoute, instead of all links of destinationSite.
	isRelayed bool
	// leaseStride, if not 0, gives each lease holder the inline files of one in this many directories.
	leaseStride int
	// getFileCounts returns the numbers of inline files and of files with an extent.
	getFileCounts func(handoffCount int) (inlineCount, extentCount int)
	// holdHandoffs starts the moves and keeps them from finishing.
	holdHandoffs func(*splitRun, context.Context) error
	// countHeld returns the handoffs at the round's step. It is nil if they are spread over all steps.
	countHeld func(StepCounts) int
}

// StepCounts divides the handoffs in flight by their step.
type StepCounts struct {
	Staging   int `json:"staging"`
	Staged    int `json:"staged"`
	Recalling int `json:"recalling"`
	Released  int `json:"released"`
	// Installed counts those that the destination owns, of which the source has no acknowledgement.
	Installed int `json:"installed"`
}

func (s StepCounts) getTotal() int {
	return s.Staging + s.Staged + s.Recalling + s.Released + s.Installed
}

func (s clusterStatus) countSteps() (steps StepCounts) {
	inTransferCount, uninstalledCount := 0, 0
	for _, site := range s.Sites {
		moves := site.Mobility
		steps.Staging += int(moves.MovesStaging)
		steps.Staged += int(moves.MovesStaged)
		steps.Recalling += int(moves.MovesRecalling)
		inTransferCount += int(moves.MovesInTransfer)
		uninstalledCount += int(moves.ReleasedCount) - int(moves.InstalledCount)
	}
	steps.Released = min(max(0, uninstalledCount), inTransferCount) // The sites answer at different instants.
	steps.Installed = inTransferCount - steps.Released
	return steps
}

var splitRounds = []splitRound{
	{name: "link", routes: singleRoute, isRelayed: true, leaseStride: 2, getFileCounts: getSpreadCounts, holdHandoffs: (*splitRun).startMoves},
	{name: "site", routes: singleRoute, leaseStride: 2, getFileCounts: getSpreadCounts, holdHandoffs: (*splitRun).startMoves},
	{name: "sources", routes: listStarRoutes(true), leaseStride: 2, getFileCounts: getSpreadCounts, holdHandoffs: (*splitRun).startMoves},
	{name: "destinations", routes: listStarRoutes(false), leaseStride: 2, getFileCounts: getSpreadCounts, holdHandoffs: (*splitRun).startMoves},
	{
		name: "staging", routes: singleRoute, getFileCounts: func(count int) (int, int) { return 0, count },
		holdHandoffs: (*splitRun).startMoves, countHeld: func(s StepCounts) int { return s.Staging },
	},
	{
		name: "staged", routes: singleRoute, getFileCounts: func(count int) (int, int) { return count, 0 },
		holdHandoffs: (*splitRun).holdBeforeRelease, countHeld: func(s StepCounts) int { return s.Staged },
	},
	{
		name: "recalling", routes: singleRoute, leaseStride: 1, getFileCounts: getBacklogCounts,
		holdHandoffs: holdByOneWayCut(thirdSite, sourceSite), countHeld: func(s StepCounts) int { return s.Recalling },
	},
	{
		name: "released", routes: singleRoute, getFileCounts: getBacklogCounts,
		holdHandoffs: holdByOneWayCut(sourceSite, destinationSite), countHeld: func(s StepCounts) int { return s.Released },
	},
	{
		name: "installed", routes: singleRoute, getFileCounts: getBacklogCounts,
		holdHandoffs: holdByOneWayCut(destinationSite, sourceSite), countHeld: func(s StepCounts) int { return s.Installed },
	},
}

// ListSplitRounds returns the names of the rounds of RunSplitOwnership.
func ListSplitRounds() (names []string) {
	for _, round := range splitRounds {
		names = append(names, round.name)
	}
	return names
}

func getSpreadCounts(count int) (inlineCount, extentCount int) {
	total := count + spreadSurplus
	return total - total/6, total / 6
}

func getBacklogCounts(count int) (inlineCount, extentCount int) {
	return backlogFactor*count + spreadSurplus, 0
}

func drawExtentLength(random *rand.Rand) int { return fragment.MaxInlineLength + random.IntN(16<<10) }

// isReached reports whether handoffCount handoffs are where the round cuts them.
func (round splitRound) isReached(steps StepCounts, installedCount, handoffCount int) bool {
	if round.countHeld != nil {
		return round.countHeld(steps) >= handoffCount
	}
	return installedCount >= minInstalledCount && steps.getTotal() >= handoffCount &&
		min(steps.Staging, steps.Staged, steps.Recalling, steps.Released, steps.Installed) > 0
}

// slowLinks also limits the bandwidth to the destination if there are extents to stage.
func (r *splitRun) slowLinks() error {
	var recallLinks, directLinks []sim.LinkTopology
	for _, route := range r.round.routes {
		direct := sim.LinkTopology{A: route.source, B: route.destination, RTT: &tomlfile.Duration{Duration: slowRTT}}
		if _, extentCount := r.round.getFileCounts(r.options.HandoffCount); extentCount > 0 {
			direct.Mbit = new(slowMbit / float64(len(r.round.routes)))
		}
		directLinks = append(directLinks, direct)
		recallLinks = append(recallLinks, sim.LinkTopology{A: route.source, B: route.leaseHolder, RTT: &tomlfile.Duration{Duration: slowRecallRTT}})
	}
	return r.changeLinks(append(recallLinks, directLinks...)...) // A link that has both roles gets slowRTT.
}

func (r *splitRun) changeLinks(links ...sim.LinkTopology) error {
	for _, link := range links {
		if err := r.simulation.ChangeLink(sim.LinkChange{LinkTopology: link}); err != nil {
			return err
		}
	}
	return nil
}

func (r *splitRun) cutLink(from, to string, isOneWay bool) error {
	return r.simulation.ChangeLink(sim.LinkChange{LinkTopology: sim.LinkTopology{A: from, B: to}, IsDown: new(true), IsOneWay: isOneWay})
}

// cutDirection also removes the route through a relay, which leads over the link of the other two sites.
func (r *splitRun) cutDirection(from, to string) error {
	r.isCut.Store(true)
	if err := r.cutLink(destinationSite, thirdSite, false); err != nil {
		return err
	}
	return r.cutLink(from, to, true)
}

// startMoves requests the handoffs of the inline files first, so that they are not staged in the same
// batches as extents.
func (r *splitRun) startMoves(ctx context.Context) error {
	var startedCount uint64
	for sets := range slices.Chunk(r.sets, len(r.round.routes)) {
		for _, set := range sets {
			mover := r.newClient(set.source)
			r.moves.Go(func() error { return r.checkMoveResult(moveSets(ctx, mover, set.destination, set.fileSet)) })
			startedCount += uint64(len(set.files))
		}
		_, err := r.waitForStatus(ctx, "all handoffs have started", func(status clusterStatus) bool {
			return status.sumMobility(countStarted) >= startedCount
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkMoveResult accepts only a refusal that the cut explains. Any other failure aborts the round, which
// would otherwise cut fewer handoffs than it reports.
func (r *splitRun) checkMoveResult(err error) error {
	if err == nil || r.isCut.Load() && !r.round.isRelayed && errors.Is(err, syscall.EHOSTUNREACH) {
		return nil
	}
	if !r.isCut.Load() {
		err = fmt.Errorf("a move failed before the cut: %w", err)
	}
	r.abort(err)
	return err
}

func countStarted(source admin.Mobility) uint64 {
	return source.MovesStaging + source.MovesStaged + source.MovesRecalling + source.ReleasedCount
}

// holdBeforeRelease silences the destination, so the source sees no round trip that permits a release.
func (r *splitRun) holdBeforeRelease(ctx context.Context) error {
	if err := r.cutDirection(destinationSite, sourceSite); err != nil {
		return err
	}
	sleepUntil(ctx, time.Now().Add(contactExpiry))
	return r.startMoves(ctx)
}

// holdByOneWayCut blocks the message that ends a step. Each shard then advances to that step with
// its next batch, and stays there.
func holdByOneWayCut(from, to string) func(*splitRun, context.Context) error {
	return func(r *splitRun, ctx context.Context) error {
		if err := r.startMoves(ctx); err != nil {
			return err
		}
		_, err := r.waitForStatus(ctx, "the batches have grown with the backlog", func(status clusterStatus) bool {
			source := status.getMobility(sourceSite)
			return float64(source.MovesRecalling+source.MovesInTransfer) >= batchMargin*float64(r.options.HandoffCount)
		})
		if err != nil {
			return err
		}
		return r.cutDirection(from, to)
	}
}
