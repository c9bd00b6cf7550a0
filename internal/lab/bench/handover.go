package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"text/tabwriter"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

// rooflineRoundTrips is the allowance for the dependent round trips before a link can be filled.
const rooflineRoundTrips = 4

// HandoverOptions configures RunHandover.
type HandoverOptions struct {
	ShotOptions
	// HasBackground makes every site read a shared library and work on its own shot throughout.
	HasBackground bool
}

// HandoverReport is the output of "bench handover --json".
type HandoverReport struct {
	Scenario  string  `json:"scenario"`
	SiteCount int     `json:"sites"`
	RTTMillis float64 `json:"rtt_ms"`
	Mbit      float64 `json:"mbit_s"`
	FileCount int     `json:"files"`
	Seed      uint64  `json:"seed"`

	ColdReadSeconds float64 `json:"cold_read_s"`
	// LinkLimitSeconds is the shot's size divided by the bandwidth.
	LinkLimitSeconds float64 `json:"link_limit_s"`
	// RooflineSeconds is LinkLimitSeconds plus four round trips.
	RooflineSeconds     float64 `json:"roofline_s"`
	ColdReadToRoofline  float64 `json:"cold_read_to_roofline"`
	WANBytesPerByteRead float64 `json:"wan_bytes_per_byte_read"`
	// OwnershipSeconds runs from the first read until the destination owns all of the shot's bytes.
	OwnershipSeconds float64 `json:"ownership_s"`

	// These ratios compare the shot that moved with a shot born at the destination.
	SecondMountToLocal float64 `json:"second_mount_read_to_local"`
	WarmReadToLocal    float64 `json:"warm_read_to_local"`
	HotP99ToLocal      float64 `json:"hot_p99_to_local"`
	SaveP99ToLocal     float64 `json:"save_p99_to_local"`

	Phases []Phase `json:"phases"`
	// Background has the workloads that ran beside the phases.
	Background []BackgroundResult `json:"background,omitempty"`
}

// RunHandover measures how one site takes over a shot that was written at another.
func (l Launcher) RunHandover(ctx context.Context, options HandoverOptions) (*HandoverReport, error) {
	minSiteCount := 2
	if options.HasBackground {
		minSiteCount = librarySiteIndex + 1
	}
	if err := options.checkValues(minSiteCount); err != nil {
		return nil, err
	}
	report := &HandoverReport{
		Scenario: "handover", SiteCount: options.SiteCount, FileCount: options.FileCount, Seed: options.Seed,
		RTTMillis: float64(options.Link.RTT) / float64(time.Millisecond), Mbit: options.Link.Mbit,
	}
	err := l.runScenario(ctx, options.buildTopology(), func(e *environment) error {
		run := handoverRun{shotRun{e, options.ShotOptions}, report}
		if !options.HasBackground {
			return run.measureHandover(ctx)
		}
		stopBackground, err := run.startBackground(ctx)
		if err != nil {
			return err
		}
		handoverErr := run.measureHandover(ctx)
		report.Background, err = stopBackground()
		return errors.Join(handoverErr, err)
	})
	if err != nil {
		return nil, err
	}
	report.computeRatios(options.ShotOptions)
	return report, nil
}

type handoverRun struct {
	shotRun
	report *HandoverReport
}

func (r handoverRun) measureHandover(ctx context.Context) error {
	moved, local := r.getShot(), shot{name: "local-shot", seed: r.Seed, fileCount: r.FileCount}
	if err := r.recordPhases(ctx, step{"generate", shotbench.Generate, moved, sourceSite, 1}); err != nil {
		return err
	}
	firstUseTime := time.Now()
	err := r.recordPhases(ctx,
		step{"cold_read", shotbench.Read, moved, destinationSite, 1},
		step{"second_mount_read", shotbench.Read, moved, destinationSite, 2},
	)
	if err != nil {
		return err
	}
	r.reportProgress("Using the shot at %s until its ownership follows", destinationSite)
	if err := r.useShotUntilOwned(ctx); err != nil {
		return err
	}
	r.report.OwnershipSeconds = roundValue(time.Since(firstUseTime).Seconds())
	// The first read after the move revalidates the mount's caches, which makes the second one warm.
	return r.recordPhases(ctx,
		step{"read_after_move", shotbench.Read, moved, destinationSite, 1},
		step{"warm_read", shotbench.Read, moved, destinationSite, 1},
		step{"hot", shotbench.Hot, moved, destinationSite, 1},
		step{"save", shotbench.Save, moved, destinationSite, 1},
		step{"local_generate", shotbench.Generate, local, destinationSite, 1},
		step{"local_cold_read", shotbench.Read, local, destinationSite, 2},
		step{"local_warm_read", shotbench.Read, local, destinationSite, 2},
		step{"local_hot", shotbench.Hot, local, destinationSite, 2},
		step{"local_save", shotbench.Save, local, destinationSite, 2},
	)
}

func (r handoverRun) recordPhases(ctx context.Context, steps ...step) error {
	for _, s := range steps {
		phase, err := r.measurePhase(ctx, s)
		if err != nil {
			return err
		}
		r.reportProgress("%s at %s: %.2f s", s.name, s.site, phase.WallSeconds)
		r.report.Phases = append(r.report.Phases, phase)
	}
	return nil
}

func (r *HandoverReport) computeRatios(options ShotOptions) {
	phases := map[string]Phase{}
	for _, phase := range r.Phases {
		phases[phase.Name] = phase
	}
	cold := phases["cold_read"]
	linkLimit := options.Link.GetTransmissionTime(cold.Bytes)
	r.ColdReadSeconds = cold.WallSeconds
	r.LinkLimitSeconds = roundValue(linkLimit.Seconds())
	r.RooflineSeconds = roundValue((linkLimit + rooflineRoundTrips*options.Link.RTT).Seconds())
	r.ColdReadToRoofline = computeRatio(cold.WallSeconds, r.RooflineSeconds)
	r.WANBytesPerByteRead = computeRatio(float64(cold.WANBytes), float64(cold.Bytes))
	r.SecondMountToLocal = computeRatio(phases["second_mount_read"].WallSeconds, phases["local_cold_read"].WallSeconds)
	r.WarmReadToLocal = computeRatio(phases["warm_read"].WallSeconds, phases["local_warm_read"].WallSeconds)
	r.HotP99ToLocal = computeRatio(phases["hot"].P99Millis, phases["local_hot"].P99Millis)
	r.SaveP99ToLocal = computeRatio(phases["save"].P99Millis, phases["local_save"].P99Millis)
}

// computeRatio returns 0 for a zero denominator, because JSON has no infinity.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return roundValue(numerator / denominator)
}

func roundValue(value float64) float64 { return math.Round(value*1e3) / 1e3 }

// PrintTable writes the report as text.
func (r *HandoverReport) PrintTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	const rowFormat = "%s\t%.2f\t%.0f\t%.0f\t%.3f\t%.3f\t%s\n"
	fmt.Fprintln(table, "PHASE\tSECONDS\tOPS/S\tMIB/S\tP50 MS\tP99 MS\tWAN MB")
	for _, p := range r.Phases {
		fmt.Fprintf(table, rowFormat, p.Name, p.WallSeconds, p.OpsPerSecond, p.MiBPerSecond, p.P50Millis, p.P99Millis, formatMegabytes(p.WANBytes))
	}
	for _, b := range r.Background {
		fmt.Fprintf(table, rowFormat, b.Name+" at "+b.Site, b.WallSeconds, b.OpsPerSecond, b.MiBPerSecond, b.P50Millis, b.P99Millis, "")
	}
	fmt.Fprintf(table, "\nCold read: %.2f s, %.2fx the roofline of %.2f s (bytes / bandwidth + %d RTT), %.2f WAN bytes per byte read\n",
		r.ColdReadSeconds, r.ColdReadToRoofline, r.RooflineSeconds, rooflineRoundTrips, r.WANBytesPerByteRead)
	fmt.Fprintf(table, "Ownership followed %.1f s after the first read\n", r.OwnershipSeconds)
	fmt.Fprintf(table, "Against a shot born there: second mount %.2fx, warm read %.2fx, hot p99 %.2fx, save p99 %.2fx\n",
		r.SecondMountToLocal, r.WarmReadToLocal, r.HotP99ToLocal, r.SaveP99ToLocal)
	return table.Flush()
}

func formatMegabytes(byteCount int64) string { return fmt.Sprintf("%.1f", float64(byteCount)/1e6) }
