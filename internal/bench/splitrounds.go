package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/guhl-pictures/roamfs/internal/admin"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/sim"
	"github.com/guhl-pictures/roamfs/internal/tomlfile"
)

// The source's links are slow until the cut, so that the steps last long enough to be observed.
const (
	slowRTT = 400 * time.Millisecond
	// slowRecallRTT is no multiple of the other steps' lengths, so the shards' steps drift apart.
	slowRecallRTT = 300 * time.Millisecond
	// slowMbit stages 16 extents a second.
	slowMbit = 10.0
)

const (
	// spreadSurplus is the number of handoffs that may finish before all steps are occupied.
	spreadSurplus = 1500
	// backlogFactor is the number of handoffs in flight for each that is held after the staging: a
	// source admits only a thirteenth of its handoffs to the later steps, and some finish early.
	backlogFactor = 17
	// batchMargin allows for the next batch being smaller than the current one.
	batchMargin = 1.15
	// contactExpiry exceeds the age of a round trip after which the source still releases.
	contactExpiry = time.Second
)

// splitRound is one way to cut handoffs from sourceSite to destinationSite.
type splitRound struct {
	name string
	// isRelayed cuts only the direct link, instead of all links of the destination.
	isRelayed bool
	// leaseStride, if not 0, gives thirdSite leases on the inline files of one in this many directories.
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

func (s clusterStatus) countSteps() StepCounts {
	source, destination := s.getMobility(sourceSite), s.getMobility(destinationSite)
	// The two sites answer at different instants.
	released := min(max(0, int(source.ReleasedCount)-int(destination.InstalledCount)), int(source.MovesInTransfer))
	return StepCounts{int(source.MovesStaging), int(source.MovesStaged), int(source.MovesRecalling), released, int(source.MovesInTransfer) - released}
}

var splitRounds = []splitRound{
	{name: "link", isRelayed: true, leaseStride: 2, getFileCounts: getSpreadCounts, holdHandoffs: (*splitRun).startMoves},
	{name: "site", leaseStride: 2, getFileCounts: getSpreadCounts, holdHandoffs: (*splitRun).startMoves},
	{
		name: "staging", getFileCounts: func(count int) (int, int) { return 0, count },
		holdHandoffs: (*splitRun).startMoves, countHeld: func(s StepCounts) int { return s.Staging },
	},
	{
		name: "staged", getFileCounts: func(count int) (int, int) { return count, 0 },
		holdHandoffs: (*splitRun).holdBeforeRelease, countHeld: func(s StepCounts) int { return s.Staged },
	},
	{
		name: "recalling", leaseStride: 1, getFileCounts: getBacklogCounts,
		holdHandoffs: holdByOneWayCut(thirdSite, sourceSite), countHeld: func(s StepCounts) int { return s.Recalling },
	},
	{
		name: "released", getFileCounts: getBacklogCounts,
		holdHandoffs: holdByOneWayCut(sourceSite, destinationSite), countHeld: func(s StepCounts) int { return s.Released },
	},
	{
		name: "installed", getFileCounts: getBacklogCounts,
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
func (round splitRound) isReached(steps StepCounts, handoffCount int) bool {
	if round.countHeld != nil {
		return round.countHeld(steps) >= handoffCount
	}
	return steps.getTotal() >= handoffCount && min(steps.Staging, steps.Staged, steps.Recalling, steps.Released, steps.Installed) > 0
}

// slowLinks also limits the bandwidth to the destination if there are extents to stage.
func (r *splitRun) slowLinks() error {
	direct := sim.LinkTopology{A: sourceSite, B: destinationSite, RTT: &tomlfile.Duration{Duration: slowRTT}}
	if _, extentCount := r.round.getFileCounts(r.options.HandoffCount); extentCount > 0 {
		direct.Mbit = new(slowMbit)
	}
	return r.changeLinks(direct, sim.LinkTopology{A: sourceSite, B: thirdSite, RTT: &tomlfile.Duration{Duration: slowRecallRTT}})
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
	if err := r.cutLink(destinationSite, thirdSite, false); err != nil {
		return err
	}
	return r.cutLink(from, to, true)
}

// startMoves requests the handoffs of one set after the other, so that the inline files are not
// staged in the same batches as extents.
func (r *splitRun) startMoves(ctx context.Context) error {
	mover, startedCount := r.newClient(sourceSite), 0
	for _, set := range r.sets {
		r.moves.Go(func() error { return moveSets(ctx, mover, destinationSite, set) })
		startedCount += len(set.files)
		_, err := r.waitForStatus(ctx, "all handoffs have started", func(status clusterStatus) bool {
			return countStarted(status.getMobility(sourceSite)) >= startedCount
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func countStarted(source admin.Mobility) int {
	return int(source.MovesStaging + source.MovesStaged + source.MovesRecalling + source.ReleasedCount)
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
