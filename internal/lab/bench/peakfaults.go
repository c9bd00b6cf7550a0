package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/history/check"
	"github.com/guhl-pictures/roamfs/internal/lab/history/nemesis"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// faultDelay is the time from the start of a stage to its fault.
	faultDelay = 2 * time.Second
	// minPeakStageDuration keeps every refusal that the cut explains within its stage.
	minPeakStageDuration = faultDelay + nemesis.PartitionLength + check.RecoveryLimit
	// maxGroupSize is the number of recording clients above which the search for a linearization gets slow.
	maxGroupSize       = 20
	partitionStageName = "partition"
)

// PeakFaultsReport is the result of RunPeakFaults.
type PeakFaultsReport struct {
	Verdicts
	// StageNames has an element for each stage of Load.
	StageNames []string        `json:"stage_names"`
	Load       *OpensReport    `json:"load"`
	History    *PromisesReport `json:"history"`
}

// PrintTable writes the report as text.
func (r *PeakFaultsReport) PrintTable(output io.Writer) error {
	fmt.Fprintf(output, "Stages: %s\n", strings.Join(r.StageNames, ", "))
	err := r.Load.PrintTable(output)
	fmt.Fprintln(output)
	for _, fault := range slices.Sorted(maps.Keys(r.History.LongestCalls)) {
		fmt.Fprintf(output, "Slowest recorded call with the fault %s: %.2f s\n", fault, r.History.LongestCalls[fault])
	}
	fmt.Fprintln(output)
	return errors.Join(err, r.Verdicts.PrintTable(output))
}

// peakRun is one run of the scenario.
type peakRun struct {
	*clientCluster
	loads  []*opensRun
	report *PeakFaultsReport
}

// RunPeakFaults records and checks a history while nodes are killed and a site is cut off under the load of scenario.
func (l Launcher) RunPeakFaults(ctx context.Context, scenario OpensScenario) (*PeakFaultsReport, error) {
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	if scenario.SiteCount < 2 || scenario.NodeCount < sim.DefaultNodeCount || scenario.Duration < minPeakStageDuration {
		return nil, fmt.Errorf("--sites must be at least 2, --nodes-per-site at least %d and --duration at least %s", sim.DefaultNodeCount, minPeakStageDuration)
	}
	report := &PeakFaultsReport{Verdicts: Verdicts{Scenario: "peak-faults"}, History: &PromisesReport{Seed: scenario.Seed}}
	err := l.runWithClients(ctx, "", scenario.buildTopology(), func(c *clientCluster) error {
		run := &peakRun{clientCluster: c, report: report}
		if err := run.runLoads(ctx, scenario); err != nil {
			return err
		}
		report.addVerdicts()
		return report.GetError() // An error keeps the records.
	})
	if report.GetError() != nil {
		fmt.Fprintln(l.Progress, err)
		return report, nil
	}
	return report, err
}

func (r *peakRun) runLoads(ctx context.Context, scenario OpensScenario) error {
	generators, err := r.createGenerators(ctx, scenario)
	if err != nil {
		return err
	}
	for _, generator := range generators {
		load, err := generator.startRun()
		if err != nil {
			return err
		}
		r.loads = append(r.loads, load)
	}
	for range scenario.Rates {
		if err := r.runStage(ctx, "warm-up", ctx.Err); err != nil {
			return err
		}
	}
	if err := r.recordHistory(ctx, scenario.Seed); err != nil {
		return err
	}
	var reports []*OpensReport
	for _, load := range r.loads {
		reports = append(reports, load.report)
	}
	r.report.Load, err = MergeOpensReports(reports...)
	return err
}

// recordHistory leaves the violations in the report.
func (r *peakRun) recordHistory(ctx context.Context, seed uint64) (err error) {
	recording := &promisesRun{environment: r.environment, report: r.report.History}
	if recording.status, err = r.simulation.GetStatus(); err != nil {
		return err
	}
	for index := range recording.status.Sites {
		recording.status.Sites[index].Mounts = recording.status.Sites[index].Mounts[:1]
	}
	recording.options = PromisesOptions{
		Seed: seed, ClientCount: DefaultPromisesClientCount, GroupCount: 1 + len(recording.listWorkers())*DefaultPromisesClientCount/maxGroupSize,
		ThinkTime: DefaultThinkTime, SearchTimeout: DefaultSearchTimeout,
	}
	err = recording.recordHistory(ctx, func(ctx context.Context, faults *nemesis.Nemesis) error {
		err := r.injectFaults(ctx, faults)
		var closing errgroup.Group
		for _, load := range r.loads {
			closing.Go(func() error { return load.closeClients(ctx) })
		}
		return errors.Join(err, closing.Wait())
	})
	if checkErr := recording.checkHistory(); err != nil || r.report.History.Verdict == nil {
		return errors.Join(err, checkErr)
	}
	return nil
}

func (r *peakRun) injectFaults(ctx context.Context, faults *nemesis.Nemesis) error {
	status, err := r.getStatus(ctx)
	if err != nil {
		return err
	}
	// The first voter of a shard leads it while it is healthy.
	var nodes []string
	for _, site := range status.Sites {
		nodes = append(nodes, r.admin.GetNodeName(site.Map.Shards[fragment.GetShard(fragment.RootID)].Voters[0]))
	}
	for _, stage := range []struct {
		name        string
		injectFault func() error
	}{
		{"none", ctx.Err},
		{"node-kill", func() error { return faults.ControlNodes(nodes, sim.ActionKill) }},
		{partitionStageName, func() error { return faults.PartitionAndHeal(destinationSite) }},
		{"node-start", func() error { return faults.ControlNodes(nodes, sim.ActionStart) }},
	} {
		if err := r.runStage(ctx, stage.name, stage.injectFault); err != nil {
			return fmt.Errorf("stage %s: %w", stage.name, err)
		}
	}
	return nil
}

// runStage runs the next stage of all generators, and calls injectFault after faultDelay.
func (r *peakRun) runStage(ctx context.Context, name string, injectFault func() error) error {
	r.reportProgress("%s Running the stage %s", history.FormatTime(time.Now().UnixNano()), name)
	r.report.StageNames = append(r.report.StageNames, name)
	var group errgroup.Group
	for _, load := range r.loads {
		group.Go(func() error {
			load.runNextStage(ctx)
			return ctx.Err()
		})
	}
	if sleepUntil(ctx, time.Now().Add(faultDelay)) {
		group.Go(injectFault)
	}
	return group.Wait()
}

func (r *PeakFaultsReport) addVerdicts() {
	var all, available Outcomes
	for index, stage := range r.Load.Stages {
		all.addOutcomes(stage.Moves)
		for name, record := range stage.Classes {
			all.addOutcomes(record.Outcomes)
			if r.StageNames[index] != partitionStageName || strings.HasSuffix(name, "_shot") {
				available.addOutcomes(record.Outcomes)
			}
		}
	}
	r.addPromise("the history passes all checks", r.History.IsValid, "%d operations, violations by rule %v, slowest refusal %.2f s",
		r.History.OperationCount, r.History.ViolationCounts, r.History.LongestRefusal)
	r.addPromise("the load gets no wrong result", all.isCorrect(), "%s", all.formatCounts())
	r.addPromise("only the cut refuses, and no site's own shot", available.Refused == 0, "%s", available.formatCounts())
	r.addTarget("the machine carries 99% of the load", all.Skipped <= all.getTotal()/100, "%d of %d arrivals skipped", all.Skipped, all.getTotal())
}
