package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	contendedFilesPerDirectory = 100
	// maxMigrationPercent is the share of the link that migration may use once placement has settled.
	maxMigrationPercent = 1
	// minProgressShare is the part of its offered operations that a site completes if it makes progress.
	minProgressShare = 0.9
	// takeoverTimeout exceeds the dwell time after three moves, which is 320 s.
	takeoverTimeout      = 10 * time.Minute
	takeoverPollInterval = 2 * time.Second
)

// contendingSites are indexed by the version slot that they write. The first has the first turn.
var contendingSites = [slotCount]string{destinationSite, sourceSite}

// PingPongOptions configures RunPingPong.
type PingPongOptions struct {
	// FileCount and Rate, the operations per second of a site in its turn, are divided among Turns.
	FileCount int
	Rate      float64
	// Turns has the length of a turn for each set of files. With 0, both sites work at once.
	Turns []time.Duration
	// Policies lists the placement policies. Each gets its own simulation.
	Policies []string
	Seed     uint64
}

// PingPongReport is the output of "bench ping-pong --json".
type PingPongReport struct {
	Verdicts
	FileCount int             `json:"files"`
	Policies  []*PolicyResult `json:"policies"`
}

// PolicyResult is the run with one placement policy.
type PolicyResult struct {
	Policy string `json:"policy"`
	// Settling is absent for on-access, which has no state that could settle.
	Settling *LinkUse `json:"settling,omitempty"`
	Settled  LinkUse  `json:"settled"`
	// Outcomes covers the whole run.
	Outcomes Outcomes      `json:"operations"`
	Turns    []*TurnResult `json:"turns"`
}

// LinkUse is the traffic of one interval. Percentages compare the sum of both directions with the
// capacity of one.
type LinkUse struct {
	Seconds          float64 `json:"seconds"`
	HandoffCount     uint64  `json:"handoffs"`
	MigrationBytes   uint64  `json:"migration_bytes"`
	MigrationPercent float64 `json:"migration_percent"`
	WANBytes         uint64  `json:"wan_bytes"`
	WANPercent       float64 `json:"wan_percent"`
}

// TurnResult is the result of one set of files.
type TurnResult struct {
	TurnSeconds float64 `json:"turn_s"`
	FileCount   int     `json:"files"`
	// SharedFileCount counts the files that both sites used.
	SharedFileCount int `json:"files_used_by_both"`
	// Sites has the operations of each site in the settled interval.
	Sites map[string]LoadSummary `json:"sites"`
	// After the site that owns most of the set has stopped, the other comes to own
	// TakenFragmentCount fragments, and lacks RemainingFragmentCount after TakeoverSeconds.
	TakenFragmentCount     int     `json:"taken_fragments"`
	RemainingFragmentCount int     `json:"remaining_fragments"`
	TakeoverSeconds        float64 `json:"takeover_s"`
}

// RunPingPong lets two sites contend for the same files.
func (l Launcher) RunPingPong(ctx context.Context, options PingPongOptions) (*PingPongReport, error) {
	if len(options.Turns) == 0 || slices.Min(options.Turns) < 0 || slices.Max(options.Turns) < time.Second {
		return nil, fmt.Errorf("--turns needs one length of at least 1s and no negative one, got %v", options.Turns)
	}
	if options.FileCount < len(options.Turns) || options.Rate <= 0 {
		return nil, fmt.Errorf("--files must be at least %d and --rate positive, got %d and %g", len(options.Turns), options.FileCount, options.Rate)
	}
	topologies := make([]*sim.Topology, len(options.Policies))
	for index, policy := range options.Policies {
		topologies[index] = sim.NewTopology(len(contendingSites))
		topologies[index].Placement = policy
		if err := topologies[index].Validate(); err != nil {
			return nil, fmt.Errorf("--policies: %w", err)
		}
	}
	report := &PingPongReport{Verdicts: Verdicts{Scenario: "ping-pong"}, FileCount: options.FileCount}
	for _, topology := range topologies {
		result := &PolicyResult{Policy: topology.Placement}
		err := l.runWithClients(ctx, result.Policy, topology, func(c *clientCluster) error {
			return (&pingPongRun{clientCluster: c, options: options, result: result}).measureContention(ctx)
		})
		if err != nil {
			return nil, err
		}
		report.Policies = append(report.Policies, result)
		report.judgePolicy(result)
	}
	return report, nil
}

type pingPongRun struct {
	*clientCluster
	options PingPongOptions
	result  *PolicyResult
	sets    []*contendedSet
}

// contendedSet is the files and the loads of one turn length.
type contendedSet struct {
	*fileSet
	turn   time.Duration
	result *TurnResult
	users  [slotCount]*fileUser
	loads  [slotCount]*pacedLoad
	// soleSlot is nil until one site has stopped. It then selects the other.
	soleSlot atomic.Pointer[int]
}

// drawMixedLength gives 70% tiny files, 28% other inline ones and 2% with an extent: 15 KiB on average.
func drawMixedLength(random *rand.Rand) int {
	switch percent := random.IntN(100); {
	case percent < 70:
		return 256 + random.IntN(4<<10)
	case percent < 98:
		return 4<<10 + random.IntN(44<<10)
	default:
		return 128<<10 + random.IntN(384<<10)
	}
}

func (s *contendedSet) isActive(slot int, elapsed time.Duration) bool {
	if sole := s.soleSlot.Load(); sole != nil {
		return slot == *sole
	}
	return s.turn == 0 || int(elapsed/s.turn)%slotCount == slot
}

func (r *pingPongRun) createContendedSets(ctx context.Context) error {
	r.reportProgress("Writing %d files at %s", r.options.FileCount, sourceSite)
	var fileSets []*fileSet
	for index, turn := range r.options.Turns {
		fileCount := (r.options.FileCount + index) / len(r.options.Turns)
		set := &contendedSet{
			fileSet: newFileSet(fmt.Sprint("set", index), fileCount, contendedFilesPerDirectory, r.options.Seed, drawMixedLength),
			turn:    turn, result: &TurnResult{TurnSeconds: turn.Seconds(), FileCount: fileCount, Sites: map[string]LoadSummary{}},
		}
		r.sets, r.result.Turns, fileSets = append(r.sets, set), append(r.result.Turns, set.result), append(fileSets, set.fileSet)
	}
	return r.createSets(ctx, sourceSite, fileSets...)
}

func (r *pingPongRun) startLoads(ctx context.Context) (loads []*pacedLoad) {
	start := time.Now()
	for slot, site := range contendingSites {
		clients := []*client.Client{r.newClient(site), r.newClient(site)}
		for _, set := range r.sets {
			set.users[slot] = set.newUser(slot, clients...)
			set.loads[slot] = startPacedLoad(ctx, r.options.Rate/float64(len(r.sets)), func() loadOperation {
				if !set.isActive(slot, time.Since(start)) {
					return nil
				}
				return set.users[slot].drawOperation()
			})
			loads = append(loads, set.loads[slot])
		}
	}
	return loads
}

// measureContention gives each site one longest turn to settle, and measures one more of each.
func (r *pingPongRun) measureContention(ctx context.Context) error {
	if err := r.createContendedSets(ctx); err != nil {
		return err
	}
	loads := r.startLoads(ctx)
	defer stopLoads(loads...)
	period, isDemand := slotCount*slices.Max(r.options.Turns), r.result.Policy == cluster.PlacementByDemand
	if isDemand {
		r.reportProgress("Settling for %s", period)
		r.result.Settling = new(LinkUse)
		if err := r.measureLinkUse(ctx, period, r.result.Settling); err != nil {
			return err
		}
	}
	r.reportProgress("Measuring %s placement for %s", r.result.Policy, period)
	start := time.Now()
	err := r.measureLinkUse(ctx, period, &r.result.Settled)
	end := time.Now()
	if err == nil && isDemand {
		r.reportProgress("Stopping the site that owns each set")
		err = r.measureTakeovers(ctx)
	}
	stopLoads(loads...)
	r.result.Outcomes = summarizeLoads(time.Time{}, time.Now(), loads...).Outcomes
	for _, set := range r.sets {
		set.summarizeUse(start, end)
	}
	return err
}

func (s *contendedSet) summarizeUse(start, end time.Time) {
	for slot, site := range contendingSites {
		s.result.Sites[site] = summarizeLoads(start, end, s.loads[slot])
	}
	for index, isUsed := range s.users[0].isUsed {
		if isUsed && s.users[1].isUsed[index] {
			s.result.SharedFileCount++
		}
	}
}

func (r *pingPongRun) measureLinkUse(ctx context.Context, duration time.Duration, use *LinkUse) error {
	var statuses [2]clusterStatus
	var migrationBytes, wanBytes [2]uint64
	start := time.Now()
	for index := range statuses {
		sleepUntil(ctx, start.Add(time.Duration(index)*duration))
		linkBytes, err := r.getLinkBytes()
		if err != nil {
			return err
		}
		if statuses[index], err = r.readCounters(ctx); err != nil {
			return err
		}
		wanBytes[index], migrationBytes[index] = uint64(linkBytes), statuses[index].sumMobility(func(m admin.Mobility) uint64 { return m.HandoffBytes })
		for _, link := range statuses[index].Links {
			migrationBytes[index] += link.MigrationBytes
		}
	}
	use.Seconds = roundValue(time.Since(start).Seconds())
	use.HandoffCount = statuses[1].getIncrease(statuses[0], func(m admin.Mobility) uint64 { return m.ReleasedCount })
	use.MigrationBytes, use.WANBytes = migrationBytes[1]-migrationBytes[0], wanBytes[1]-wanBytes[0]
	onePercent := use.Seconds * sim.DefaultMbit * 1e6 / 8 / 100
	use.MigrationPercent, use.WANPercent = computeRatio(float64(use.MigrationBytes), onePercent), computeRatio(float64(use.WANBytes), onePercent)
	r.reportProgress("%d handoffs used %.2f%% of the link, and all traffic %.2f%%", use.HandoffCount, use.MigrationPercent, use.WANPercent)
	return nil
}

func (r *pingPongRun) measureTakeovers(ctx context.Context) error {
	observer := r.newClient(sourceSite)
	group, ctx := errgroup.WithContext(ctx)
	for _, set := range r.sets {
		group.Go(func() error {
			err := set.measureTakeover(ctx, observer)
			r.reportProgress("Turns of %s: %d fragments followed in %.0f s", set.turn, set.result.TakenFragmentCount, set.result.TakeoverSeconds)
			return err
		})
	}
	return group.Wait()
}

func (s *contendedSet) measureTakeover(ctx context.Context, observer *client.Client) error {
	owners, err := observer.LocateTree(ctx, s.root)
	if err != nil {
		return err
	}
	slot := 0
	if owners.FragmentsBySite[contendingSites[1]] < owners.FragmentsBySite[contendingSites[0]] {
		slot = 1
	}
	s.soleSlot.Store(&slot)
	start, initialCount := time.Now(), int(owners.FragmentsBySite[contendingSites[slot]])
	for err == nil {
		ownedCount := int(owners.FragmentsBySite[contendingSites[slot]])
		s.result.TakenFragmentCount, s.result.RemainingFragmentCount = ownedCount-initialCount, s.getFragmentCount()-ownedCount
		s.result.TakeoverSeconds = roundValue(time.Since(start).Seconds())
		if s.result.RemainingFragmentCount == 0 || time.Since(start) > takeoverTimeout {
			break
		}
		sleepUntil(ctx, time.Now().Add(takeoverPollInterval))
		owners, err = observer.LocateTree(ctx, s.root)
	}
	return err
}

func (r *PingPongReport) judgePolicy(result *PolicyResult) {
	minShare, remainingCount, maxSeconds := 1.0, 0, 0.0
	for _, turn := range result.Turns {
		for _, site := range turn.Sites {
			minShare = min(minShare, computeRatio(float64(site.Succeeded), float64(site.getTotal())))
		}
		remainingCount, maxSeconds = remainingCount+turn.RemainingFragmentCount, max(maxSeconds, turn.TakeoverSeconds)
	}
	use := result.Settled
	traffic := fmt.Sprintf("%d handoffs used %.3f%% of the link, and all traffic %.1f%%", use.HandoffCount, use.MigrationPercent, use.WANPercent)
	if result.Policy != cluster.PlacementByDemand {
		r.addPromise("every answer is right with "+result.Policy, result.Outcomes.isCorrect(), "%s; %s", result.Outcomes.formatCounts(), traffic)
		return
	}
	r.addPromise("every operation succeeds and is right", result.Outcomes.isCorrect() && result.Outcomes.Refused == 0, "%s", result.Outcomes.formatCounts())
	// All migration may belong to one set, which would then have moved this much with all the files.
	worstPercent := use.MigrationPercent * float64(len(result.Turns))
	r.addPromise("settled migration uses under 1% of the link", worstPercent < maxMigrationPercent,
		"%s; at most %.3f%% for one turn length on all files", traffic, worstPercent)
	r.addTarget("both sites make progress", minShare >= minProgressShare, "each site completed at least %.1f%% of its operations on each set", 100*minShare)
	r.addPromise("the remaining site comes to own all fragments", remainingCount == 0, "%d fragments are missing after %.0f s", remainingCount, maxSeconds)
}
