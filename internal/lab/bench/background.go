package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

const (
	// librarySiteIndex is the site that writes the shared library. It is neither site of the
	// handover, so the library does not cross the link whose bytes are measured.
	librarySiteIndex = 2
	// backgroundFileDivisor relates the size of the measured shot to that of each background shot.
	backgroundFileDivisor = 5
	// backgroundReadRate is in operations per second, for each site and shot.
	backgroundReadRate = 200
	// backgroundDuration exceeds any run. Cancellation ends the workloads.
	backgroundDuration = 24 * time.Hour
)

// BackgroundResult is the result of one workload that ran beside the measured phases.
type BackgroundResult struct {
	Name string `json:"name"`
	Site string `json:"site"`
	shotbench.Result
}

// startBackground writes a shared library and one shot per site. Every site then reads both at a
// fixed rate and saves on one thread, until stop is called.
func (r shotRun) startBackground(ctx context.Context) (stop func() ([]BackgroundResult, error), err error) {
	sites := r.topology.GetSiteNames()
	fileCount := max(1, r.FileCount/backgroundFileDivisor)
	library := shot{name: "library", seed: r.Seed + 1, fileCount: fileCount}
	preparation := []step{{"library_generate", shotbench.Generate, library, sites[librarySiteIndex], 1}}
	var steps []step
	for index, site := range sites {
		own := shot{name: "shot-" + site, seed: r.Seed + 2 + uint64(index), fileCount: fileCount}
		preparation = append(preparation, step{"own_generate", shotbench.Generate, own, site, 1})
		steps = append(steps,
			step{"library_hot", shotbench.Hot, library, site, 1},
			step{"own_hot", shotbench.Hot, own, site, 1},
			step{"own_save", shotbench.Save, own, site, 1},
		)
	}
	r.reportProgress("Writing the shared library and each site's own shot")
	for _, s := range preparation {
		if _, err := r.measurePhase(ctx, s); err != nil {
			return nil, err
		}
	}

	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	results := make([]BackgroundResult, len(steps))
	for index, s := range steps {
		group.Go(func() (err error) {
			results[index], err = r.runBackgroundStep(ctx, s)
			return err
		})
	}
	return func() ([]BackgroundResult, error) {
		cancel()
		return results, group.Wait()
	}, nil
}

func (r shotRun) runBackgroundStep(ctx context.Context, s step) (BackgroundResult, error) {
	workload := r.getWorkload(s)
	workload.Duration, workload.Rate = backgroundDuration, backgroundReadRate
	if s.command == shotbench.Save {
		workload.ThreadCount = 1
	}
	result, err := shotbench.Run(ctx, workload)
	if err != nil {
		return BackgroundResult{}, fmt.Errorf("%s at %s: %w", s.name, s.site, err)
	}
	result.FractionDone = 1 // The workload ran for as long as it was needed.
	return BackgroundResult{Name: s.name, Site: s.site, Result: result}, nil
}
