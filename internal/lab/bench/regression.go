package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

const (
	// A case that exceeds maxRegressionRatio runs until it has extendedRoundFactor times the rounds. All of them count.
	extendedRoundFactor = 3
	// trialTimeout ends a trial that hangs. At scale 1, the longest takes about 5 s.
	trialTimeout = time.Minute
)

// RegressionOptions configures RunRegression.
type RegressionOptions struct {
	// OldProgram is compared with Launcher.Program.
	OldProgram operator.Program
	// Names selects cases by their full name, their interface or their last element. It is empty for all of them.
	Names []string
	// OldFeatures and NewFeatures apply to the cluster of each program.
	OldFeatures, NewFeatures Features

	RoundCount int
	RTT        time.Duration
	Seed       uint64
	Scale      float64
}

// regressionRun has one running simulation for each program.
type regressionRun struct {
	RegressionOptions
	oldCluster, newCluster *environment
}

func (o RegressionOptions) selectCases() ([]string, error) {
	isSelected := func(caseName, name string) bool {
		return name == caseName || name == path.Dir(caseName) || name == path.Base(caseName)
	}
	for _, name := range o.Names {
		if !slices.ContainsFunc(ListRegressionCases(), func(caseName string) bool { return isSelected(caseName, name) }) {
			return nil, fmt.Errorf("unknown case %q, expected one of %q or a part of one", name, ListRegressionCases())
		}
	}
	return slices.DeleteFunc(ListRegressionCases(), func(caseName string) bool {
		return len(o.Names) > 0 && !slices.ContainsFunc(o.Names, func(name string) bool { return isSelected(caseName, name) })
	}), nil
}

// RunRegression runs each case alternately on a cluster of OldProgram and on one of this program. The other cluster is idle meanwhile.
func (l Launcher) RunRegression(ctx context.Context, options RegressionOptions) (*RegressionReport, error) {
	caseNames, err := options.selectCases()
	if err := errors.Join(err, checkScale(options.Scale), options.OldFeatures.checkNames(), options.NewFeatures.checkNames()); err != nil {
		return nil, err
	}
	if options.RoundCount < 1 {
		return nil, fmt.Errorf("--rounds must be at least 1, got %d", options.RoundCount)
	}
	oldLauncher, newLauncher := l, l
	oldLauncher.Program = options.OldProgram
	if l.Directory != "" {
		oldLauncher.Directory, newLauncher.Directory = filepath.Join(l.Directory, "old"), filepath.Join(l.Directory, "new")
	}
	report := &RegressionReport{Scenario: "regression"}
	return report, oldLauncher.runScenario(ctx, options.OldFeatures.buildTopology(options.RTT), func(oldCluster *environment) error {
		return newLauncher.runScenario(ctx, options.NewFeatures.buildTopology(options.RTT), func(newCluster *environment) error {
			return regressionRun{options, oldCluster, newCluster}.compareCases(ctx, caseNames, report)
		})
	})
}

func (r regressionRun) compareCases(ctx context.Context, caseNames []string, report *RegressionReport) error {
	err := errors.Join(r.oldCluster.enableFeatures(ctx, r.OldFeatures), r.newCluster.enableFeatures(ctx, r.NewFeatures), r.makeTrialDirectories(caseNames))
	if err != nil {
		return err
	}
	for _, caseName := range caseNames {
		start := time.Now()
		samples, err := r.sampleCase(ctx, caseName)
		if err != nil {
			return err
		}
		r.newCluster.reportProgress("%s: %d rounds in %.0f s", caseName, len(samples.newTrials), time.Since(start).Seconds())
		if samples.oldError != nil {
			r.newCluster.reportProgress("%s is not compared, because the old program fails it: %.300v", caseName, samples.oldError)
		}
		report.Results = append(report.Results, samples.compareMeasurements(caseName)...)
	}
	return nil
}

// makeTrialDirectories creates them in advance, because the mounts lack the root's lease for seconds after a change of it.
func (r regressionRun) makeTrialDirectories(caseNames []string) error {
	for _, cluster := range []*environment{r.oldCluster, r.newCluster} {
		for _, caseName := range caseNames {
			for round := range uint64(extendedRoundFactor * r.RoundCount) {
				if err := os.Mkdir(cluster.getPath(sourceSite, 1, GetTrialDirectory(caseName, r.Seed+round)), 0o755); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// sampleCase fails only if the new program does. The old one may lack the case, or have a bug that it shows.
func (r regressionRun) sampleCase(ctx context.Context, caseName string) (*caseSamples, error) {
	samples := &caseSamples{}
	for round := range extendedRoundFactor * r.RoundCount {
		if round == r.RoundCount && !slices.ContainsFunc(samples.compareMeasurements(caseName), RegressionResult.isSlower) {
			break
		}
		clusters := []*environment{r.oldCluster, r.newCluster}
		if round%2 == 1 { // The second trial of a round runs beside the background work that the first has left.
			slices.Reverse(clusters)
		}
		for _, cluster := range clusters {
			if cluster == r.oldCluster && samples.oldError != nil {
				continue
			}
			measurements, err := r.runTrialProcess(ctx, cluster, caseName, r.Seed+uint64(round))
			switch {
			case cluster == r.oldCluster:
				samples.oldTrials, samples.oldError = append(samples.oldTrials, measurements), err
			case err != nil:
				return nil, fmt.Errorf("%s: %w", caseName, err)
			default:
				samples.newTrials = append(samples.newTrials, measurements)
			}
		}
	}
	return samples, nil
}

// runTrialProcess runs a mount case with this program's workload on either cluster. Only a cluster's own program has its Go client.
func (r regressionRun) runTrialProcess(ctx context.Context, cluster *environment, caseName string, seed uint64) ([]Measurement, error) {
	program := r.newCluster.Program
	if path.Dir(caseName) == clientInterface {
		program = cluster.Program
	}
	timeout := time.Duration(max(1, r.Scale) * float64(trialTimeout))
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the trial has not ended after %s", timeout))
	defer cancel()
	measurements, err := operator.RunJSON[[]Measurement](ctx, program, "bench", TrialCommand, caseName, "--program", string(cluster.Program),
		"--dir", string(cluster.simulation.Directory), "--seed", fmt.Sprint(seed), "--scale", fmt.Sprint(r.Scale))
	if err != nil {
		return nil, errors.Join(context.Cause(ctx), err)
	}
	return measurements, nil
}
