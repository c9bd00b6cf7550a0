package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/server/fsck"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	minSplitSiteCount = 3
	// splitDirectoryCount is the number of directories of a set, so that every shard has some.
	splitDirectoryCount = 64
	// probesPerCore bounds the files that are probed at once, each from both sides. The nodes need the same cores.
	probesPerCore    = 32
	refusalLimit     = 5 * time.Second
	minUsablePercent = 90
	// refusalRetryInterval is the pause before a refused file is tried again after the heal.
	refusalRetryInterval = 50 * time.Millisecond
)

// SplitOwnershipOptions configures RunSplitOwnership.
type SplitOwnershipOptions struct {
	HandoffCount int
	// Rounds has names of ListSplitRounds. Each round gets its own simulation.
	Rounds []string
	Seed   uint64
}

// SplitOwnershipReport is the output of "bench split-ownership --json".
type SplitOwnershipReport struct {
	Verdicts
	Rounds []*SplitResult `json:"rounds"`
}

// SplitResult is the result of one cut.
type SplitResult struct {
	Name string `json:"name"`
	// FragmentCount counts all files and directories of the cluster.
	FragmentCount int        `json:"fragments"`
	Steps         StepCounts `json:"steps_at_cut"`

	// During counts one write and read of each file from each side of the cut.
	During Outcomes `json:"operations_during_cut"`
	// FilesBySideCount counts the files by the number of sides at which both calls succeeded.
	FilesBySideCount  [slotCount + 1]int `json:"files_by_usable_sides"`
	MaxRefusalSeconds float64            `json:"max_refusal_s"`
	AuditDuring       *fsck.Report       `json:"fsck_during_cut"`

	// RecoverySeconds runs from the heal until both sides have got the attributes of every file. Of a
	// backlog, it covers the files that neither side could use, and every 17th.
	RecoverySeconds float64 `json:"recovery_s"`
	// After counts one read of each file at each side, once the moves have finished.
	After      Outcomes     `json:"operations_after_heal"`
	AuditAfter *fsck.Report `json:"fsck_after_heal"`
}

// RunSplitOwnership cuts handoffs in flight, and audits and uses their fragments from both sides.
func (l Launcher) RunSplitOwnership(ctx context.Context, options SplitOwnershipOptions) (*SplitOwnershipReport, error) {
	if options.HandoffCount < splitDirectoryCount {
		return nil, fmt.Errorf("--handoffs must be at least %d, got %d", splitDirectoryCount, options.HandoffCount)
	}
	for _, name := range options.Rounds {
		if !slices.Contains(ListSplitRounds(), name) {
			return nil, fmt.Errorf("--rounds has %q, which is not one of %v", name, ListSplitRounds())
		}
	}
	report := &SplitOwnershipReport{Verdicts: Verdicts{Scenario: "split-ownership"}}
	for _, round := range splitRounds {
		if !slices.Contains(options.Rounds, round.name) {
			continue
		}
		result := &SplitResult{Name: round.name}
		err := l.runWithClients(ctx, round.name, sim.NewTopology(max(minSplitSiteCount, len(round.routes)+1)), func(c *clientCluster) error {
			return (&splitRun{clientCluster: c, options: options, round: round, result: result}).measureCut(ctx)
		})
		if err != nil {
			return nil, fmt.Errorf("round %q: %w", round.name, err)
		}
		report.Rounds = append(report.Rounds, result)
		report.judgeRound(round, result)
	}
	return report, nil
}

type splitRun struct {
	*clientCluster
	options SplitOwnershipOptions
	round   splitRound
	result  *SplitResult
	// sets has the inline files of each route, and then the files with an extent of each route.
	sets []movingSet
	// files has the files of all sets.
	files []setFile
	// moves has the Move calls that the cut interrupts.
	moves errgroup.Group
	// isCut is set before the first link is cut. abort ends the round after a move has failed without that cause.
	isCut atomic.Bool
	abort context.CancelCauseFunc
	// mutex guards result while files are probed.
	mutex sync.Mutex
}

type movingSet struct {
	*fileSet
	handoffRoute
}

type setFile struct {
	set   movingSet
	index int
}

func (r *splitRun) measureCut(ctx context.Context) error {
	if err := r.prepareFiles(ctx); err != nil {
		return err
	}
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	if err := r.cutHandoffs(ctx); err != nil || ctx.Err() != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	r.reportProgress("Round %s: cut at %+v", r.round.name, r.result.Steps)
	unusable := r.probeDuringCut(ctx)
	err := r.moves.Wait()
	if err != nil {
		return err
	}
	if r.result.AuditDuring, err = fsck.Run(ctx, r.admin, fsck.Options{}); err != nil {
		return err
	}
	if err := r.measureRecovery(ctx, r.selectRecoveryFiles(unusable)); err != nil {
		return err
	}
	return r.finishMoves(ctx)
}

func (r *splitRun) prepareFiles(ctx context.Context) error {
	r.result.FragmentCount = 1 // The root.
	inlineCount, extentCount := r.round.getFileCounts(r.options.HandoffCount)
	r.addSets("inline", inlineCount, drawTinyLength)
	r.addSets("extents", extentCount, drawExtentLength)
	for _, set := range r.sets {
		if err := r.createSets(ctx, set.source, set.fileSet); err != nil {
			return err
		}
	}
	if r.round.leaseStride == 0 {
		return nil
	}
	var group errgroup.Group
	for _, inline := range r.sets[:len(r.round.routes)] {
		holder := r.newClient(inline.leaseHolder)
		for directory := 0; directory < inline.getDirectoryCount(); directory += r.round.leaseStride {
			group.Go(func() error { return holder.Prefetch(ctx, inline.getDirectoryPath(directory), nil) })
		}
	}
	return group.Wait()
}

// addSets divides totalCount files among the routes.
func (r *splitRun) addSets(prefix string, totalCount int, drawLength func(*rand.Rand) int) {
	if totalCount == 0 {
		return
	}
	fileCount := (totalCount + len(r.round.routes) - 1) / len(r.round.routes)
	for _, route := range r.round.routes {
		root := fmt.Sprintf("%s-%s-%s", prefix, route.source, route.destination)
		set := movingSet{newFileSet(root, fileCount, max(1, fileCount/splitDirectoryCount), r.options.Seed, drawLength), route}
		r.sets, r.result.FragmentCount = append(r.sets, set), r.result.FragmentCount+set.getFragmentCount()
		for index := range fileCount {
			r.files = append(r.files, setFile{set, index})
		}
	}
}

// cutHandoffs cuts as soon as the handoffs are at the round's steps, and restores the links' shapes.
func (r *splitRun) cutHandoffs(ctx context.Context) error {
	network, err := r.simulation.GetStatus()
	if err != nil {
		return err
	}
	if err := r.slowLinks(); err != nil {
		return err
	}
	if err := r.round.holdHandoffs(r, ctx); err != nil {
		return err
	}
	_, err = r.waitForStatus(ctx, "the handoffs are at the steps to cut", func(status clusterStatus) bool {
		r.result.Steps = status.countSteps()
		installedCount := status.sumMobility(func(m admin.Mobility) uint64 { return m.InstalledCount })
		return r.round.isReached(r.result.Steps, int(installedCount), r.options.HandoffCount)
	})
	if err != nil {
		return err
	}
	if r.isCut.Store(true); r.round.isRelayed {
		err = r.cutLink(sourceSite, destinationSite, false)
	} else {
		err = r.isolateSite(destinationSite)
	}
	for _, link := range network.Links {
		rtt := &tomlfile.Duration{Duration: time.Duration(link.RTTMillis * float64(time.Millisecond))}
		err = errors.Join(err, r.changeLinks(sim.LinkTopology{A: link.A, B: link.B, RTT: rtt, Mbit: &link.Mbit}))
	}
	return err
}

// probeFiles calls probe for each file with a new client at each end of its route, and then finish under the mutex.
func (r *splitRun) probeFiles(files []setFile, concurrency int, probe func(file setFile, side *client.Client, slot int) error, finish func(setFile, []error)) {
	clients := map[string]*client.Client{}
	for _, site := range r.topology.GetSiteNames() {
		clients[site] = r.newClient(site)
	}
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, file := range files {
		group.Go(func() error {
			var results [slotCount]error
			var calls sync.WaitGroup
			for slot, site := range [slotCount]string{file.set.source, file.set.destination} {
				calls.Go(func() { results[slot] = probe(file, clients[site], slot) })
			}
			calls.Wait()
			r.mutex.Lock()
			defer r.mutex.Unlock()
			finish(file, results[:])
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

// probeDuringCut writes and reads each file by its path, and returns those that neither side could use.
func (r *splitRun) probeDuringCut(ctx context.Context) (unusable []setFile) {
	timeRefusal := func(call func() error) error {
		start := time.Now()
		err := call()
		if err != nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.result.MaxRefusalSeconds = max(r.result.MaxRefusalSeconds, roundValue(time.Since(start).Seconds()))
		}
		return err
	}
	r.probeFiles(r.files, probesPerCore*runtime.GOMAXPROCS(0), func(file setFile, side *client.Client, slot int) error {
		if err := timeRefusal(func() error { return file.set.writeFile(ctx, side, file.index, slot) }); err != nil {
			return err
		}
		return timeRefusal(func() error { return file.set.readFile(ctx, side, file.index) })
	}, func(file setFile, results []error) {
		previousCount := r.result.During.Succeeded
		for _, err := range results {
			r.result.During.addResult(err)
		}
		sideCount := r.result.During.Succeeded - previousCount
		if r.result.FilesBySideCount[sideCount]++; sideCount == 0 {
			unusable = append(unusable, file)
		}
	})
	return unusable
}

// selectRecoveryFiles samples a backlog, whose size would make the recovery a test of throughput.
func (r *splitRun) selectRecoveryFiles(unusable []setFile) []setFile {
	if len(r.files) < backlogFactor*r.options.HandoffCount+spreadSurplus {
		return r.files
	}
	for index := 0; index < len(r.files); index += backlogFactor {
		unusable = append(unusable, r.files[index])
	}
	return unusable
}

func (r *splitRun) measureRecovery(ctx context.Context, files []setFile) (err error) {
	healTime := time.Now()
	if err := r.simulation.HealNetwork(); err != nil {
		return err
	}
	r.probeFiles(files, len(files)+1, func(file setFile, side *client.Client, _ int) error {
		for {
			_, err := side.Stat(ctx, file.set.getFilePath(file.index))
			if !errors.Is(err, syscall.EHOSTUNREACH) || time.Since(healTime) > statusTimeout || !sleepUntil(ctx, time.Now().Add(refusalRetryInterval)) {
				return err
			}
		}
	}, func(_ setFile, results []error) { err = cmp.Or(err, errors.Join(results...)) })
	r.result.RecoverySeconds = roundValue(time.Since(healTime).Seconds())
	return err
}

// finishMoves repeats the moves, and verifies every file and the stored state.
func (r *splitRun) finishMoves(ctx context.Context) error {
	if _, err := r.waitForStatus(ctx, "all links are up", hasAllLinksUp); err != nil {
		return err
	}
	var moves errgroup.Group
	for _, set := range r.sets {
		mover := r.newClient(set.source)
		moves.Go(func() error { return moveSets(ctx, mover, set.destination, set.fileSet) })
	}
	if err := moves.Wait(); err != nil {
		return err
	}
	r.probeFiles(r.files, probesPerCore*runtime.GOMAXPROCS(0), func(file setFile, side *client.Client, _ int) error {
		return file.set.readFile(ctx, side, file.index)
	}, func(_ setFile, results []error) {
		for _, err := range results {
			r.result.After.addResult(err)
		}
	})
	var err error
	r.result.AuditAfter, err = fsck.Run(ctx, r.admin, fsck.Options{})
	return err
}

func (r *SplitOwnershipReport) judgeAudit(name string, audit *fsck.Report, fragmentCount int) {
	r.addPromise(name, audit.GetError() == nil && audit.Fragments == fragmentCount,
		"%d of %d fragments stored, %d in transfer, %d with several owners, %d with none",
		audit.Fragments, fragmentCount, audit.InTransfer, audit.MultipleOwners, audit.NoOwner)
}

func (r *SplitOwnershipReport) judgeRound(round splitRound, result *SplitResult) {
	prefix, sides := round.name+": ", result.FilesBySideCount
	r.judgeAudit(prefix+"one owner each during the cut", result.AuditDuring, result.FragmentCount)
	r.judgeAudit(prefix+"one owner each after the heal", result.AuditAfter, result.FragmentCount)
	if round.isRelayed {
		r.addPromise(prefix+"all stay usable through the relay", sides[0]+sides[1] == 0, "%s", result.During.formatCounts())
	} else {
		r.addPromise(prefix+"no wrong answer, and no file usable on both sides", result.During.isCorrect() && sides[2] == 0,
			"%s; %d usable on both sides", result.During.formatCounts(), sides[2])
		r.addPromise(prefix+"refusals take at most 5 s", result.MaxRefusalSeconds <= refusalLimit.Seconds(), "%.2f s", result.MaxRefusalSeconds)
	}
	if round.countHeld == nil && !round.isRelayed {
		percent := 100 - computeRatio(100*float64(sides[0]), float64(result.Steps.getTotal()))
		r.addTarget(prefix+"at least 90% stay usable on one side", percent >= minUsablePercent,
			"%.1f%%: %d unusable with %d handoffs in flight", percent, sides[0], result.Steps.getTotal())
	}
	if !round.isRelayed {
		r.addTarget(prefix+"all serve within 2 s of the heal", result.RecoverySeconds <= healLimit.Seconds(), "%.2f s", result.RecoverySeconds)
	}
	r.addPromise(prefix+"no write is lost", result.After.Succeeded == result.After.getTotal(), "%s", result.After.formatCounts())
}
