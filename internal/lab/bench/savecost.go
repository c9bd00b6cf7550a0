package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const (
	// The targets apply from minLoadThreadCount threads on. Fewer leave nothing to batch.
	minLoadThreadCount    = 16
	maxNodeMillisPerSave  = 0.6
	maxMountMillisPerSave = 0.4
	// saveWarmUpDuration lets the Raft logs reach their full segment size.
	saveWarmUpDuration = 3 * time.Second
)

// SaveCostOptions configures RunSaveCost.
type SaveCostOptions struct {
	// ThreadCounts has one element per phase, of length Duration.
	ThreadCounts []int
	Duration     time.Duration
	FileBytes    int64
	Seed         uint64
}

// SaveCostReport is the output of "bench save-cost --json".
type SaveCostReport struct {
	Verdicts
	Phases []SaveCostPhase `json:"phases"`
}

// SaveCostPhase describes the saves of one number of threads.
type SaveCostPhase struct {
	shotbench.Result
	ThreadCount int `json:"threads"`
	// NodeCPUMillis is the sum of the three nodes, and like MountCPUMillis for one save.
	NodeCPUMillis  float64 `json:"node_cpu_ms"`
	MountCPUMillis float64 `json:"mount_cpu_ms"`
}

// RunSaveCost measures the CPU time that a site's nodes and a mount need for one save.
func (l Launcher) RunSaveCost(ctx context.Context, options SaveCostOptions) (*SaveCostReport, error) {
	if len(options.ThreadCounts) == 0 || slices.Min(options.ThreadCounts) < 1 || options.Duration <= 0 || options.FileBytes < 1 {
		return nil, fmt.Errorf("--threads, --duration and --file-bytes must be positive, got %v, %s and %d", options.ThreadCounts, options.Duration, options.FileBytes)
	}
	report := &SaveCostReport{Verdicts: Verdicts{Scenario: "save-cost"}}
	err := l.runScenario(ctx, sim.NewTopology(1), func(e *environment) error {
		warmUp := options
		warmUp.Duration = min(options.Duration, saveWarmUpDuration)
		if _, err := e.measureSaveCost(ctx, warmUp, "warm-up", minLoadThreadCount); err != nil {
			return err
		}
		for index, threadCount := range options.ThreadCounts {
			phase, err := e.measureSaveCost(ctx, options, fmt.Sprint("phase-", index), threadCount)
			if err != nil {
				return err
			}
			report.addPhase(phase)
		}
		return nil
	})
	return report, err
}

func (report *SaveCostReport) addPhase(phase SaveCostPhase) {
	report.Phases = append(report.Phases, phase)
	report.addPromise(fmt.Sprintf("%d threads: every save is stored", phase.ThreadCount), phase.Errors+phase.Mismatches == 0,
		"%.0f/s, p50 %.2f ms, p99 %.2f ms; CPU: nodes %.2f ms, mount %.2f ms", phase.OpsPerSecond, phase.P50Millis, phase.P99Millis, phase.NodeCPUMillis, phase.MountCPUMillis)
	if phase.ThreadCount >= minLoadThreadCount {
		report.addTarget(fmt.Sprintf("%d threads: at most %g ms of node CPU", phase.ThreadCount, maxNodeMillisPerSave),
			phase.NodeCPUMillis <= maxNodeMillisPerSave, "%.2f ms", phase.NodeCPUMillis)
		report.addTarget(fmt.Sprintf("%d threads: at most %g ms of mount CPU", phase.ThreadCount, maxMountMillisPerSave),
			phase.MountCPUMillis <= maxMountMillisPerSave, "%.2f ms", phase.MountCPUMillis)
	}
}

func (e *environment) measureSaveCost(ctx context.Context, options SaveCostOptions, directory string, threadCount int) (SaveCostPhase, error) {
	workload := shotbench.NewOptions(shotbench.Save, e.getPath(e.topology.Sites[0].Name, 1, directory))
	workload.ThreadCount, workload.Duration, workload.Size, workload.Seed = threadCount, options.Duration, options.FileBytes, options.Seed
	phase, start := SaveCostPhase{ThreadCount: threadCount}, time.Now()
	usage, err := e.measureUsage(func() (err error) {
		phase.Result, err = shotbench.Run(ctx, workload)
		return err
	})
	if err != nil {
		return phase, fmt.Errorf("saves of %d threads: %w", threadCount, err)
	}
	millisPerSave := 1000 * time.Since(start).Seconds() / float64(max(1, phase.Operations))
	phase.NodeCPUMillis, phase.MountCPUMillis = usage.Nodes.getCoreCount()*millisPerSave, usage.Mounts.getCoreCount()*millisPerSave
	return phase, nil
}
