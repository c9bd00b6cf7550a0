package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

const (
	maxInterferenceRatio = 1.5
	// maxRemoteReadExcess is the time that a small remote read may take beyond one round trip.
	maxRemoteReadExcess = 20 * time.Millisecond
	remoteReaderCount   = 8
	// remoteReadPause lets the owner grant leases on a file again, so that each read is a plain miss.
	remoteReadPause = 50 * time.Millisecond
	artistFileCount = 200
)

// InterferenceReport is the output of "bench move-interference --json".
type InterferenceReport struct {
	Verdicts
	Idle   InterferencePhase `json:"idle"`
	Moving InterferencePhase `json:"moving"`
}

// InterferencePhase is what the artists at both ends of the link see in one interval.
type InterferencePhase struct {
	Seconds     float64            `json:"wall_s"`
	LinkMbit    float64            `json:"link_mbit_per_s"`
	Workloads   []BackgroundResult `json:"workloads"`
	RemoteReads LoadSummary        `json:"remote_reads"`
}

type interferenceRun struct {
	shotRun
	artistSteps []step
	// remoteFiles is held at the source, where owner writes it. reader reads it at the destination.
	remoteFiles   *fileSet
	owner, reader *client.Client
}

// RunInterference compares the work of artists on other files before and during the move of a shot.
func (l Launcher) RunInterference(ctx context.Context, options ShotOptions) (*InterferenceReport, error) {
	if err := options.checkValues(2); err != nil {
		return nil, err
	}
	report := &InterferenceReport{Verdicts: Verdicts{Scenario: "move-interference"}}
	err := l.runWithClients(ctx, "", options.buildTopology(), func(c *clientCluster) (err error) {
		run := &interferenceRun{shotRun: shotRun{c.environment, options}, owner: c.newClient(sourceSite), reader: c.newClient(destinationSite)}
		if err := run.writeFiles(ctx); err != nil {
			return err
		}
		// The first interval fills the caches.
		for _, duration := range []time.Duration{options.Duration / 2, options.Duration} {
			report.Idle, err = run.measureDuring(ctx, func() error { sleepUntil(ctx, time.Now().Add(duration)); return nil })
			if err != nil {
				return err
			}
		}
		c.reportProgress("Moving the shot to %s", destinationSite)
		mover := c.newClient(sourceSite)
		report.Moving, err = run.measureDuring(ctx, func() error { return mover.Move(ctx, options.getShot().name, destinationSite, nil) })
		if err == nil {
			_, err = run.measurePhase(ctx, step{"read", shotbench.Read, options.getShot(), destinationSite, 2})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	report.addVerdicts(options.Link.RTT)
	return report, nil
}

func (report *InterferenceReport) addVerdicts(rtt time.Duration) {
	for index, moving := range report.Moving.Workloads {
		idle := report.Idle.Workloads[index]
		report.addTarget(fmt.Sprintf("p99 of %s at %s is within %gx of idle", moving.Name, moving.Site, maxInterferenceRatio),
			moving.P99Millis <= maxInterferenceRatio*idle.P99Millis, "%.2fx: %.2f ms, idle %.2f ms", moving.P99Millis/idle.P99Millis, moving.P99Millis, idle.P99Millis)
	}
	reads, limit := report.Moving.RemoteReads, rtt+maxRemoteReadExcess
	report.addTarget(fmt.Sprintf("p99 of a small remote read is within %s", limit), reads.P99Millis <= limit.Seconds()*1e3,
		"%.1f ms, idle %.1f ms; the link carried %.0f Mbit/s", reads.P99Millis, report.Idle.RemoteReads.P99Millis, report.Moving.LinkMbit)
}

func (r *interferenceRun) writeFiles(ctx context.Context) error {
	r.reportProgress("Writing the shot and the artists' files")
	preparation := []step{{"generate", shotbench.Generate, r.getShot(), sourceSite, 1}}
	for index, site := range []string{sourceSite, destinationSite} {
		own := shot{name: "shot-" + site, seed: r.Seed + 1 + uint64(index), fileCount: artistFileCount}
		preparation = append(preparation, step{"generate", shotbench.Generate, own, site, 1}, step{"read", shotbench.Read, own, site, 1})
		r.artistSteps = append(r.artistSteps, step{"reads", shotbench.Hot, own, site, 1}, step{"saves", shotbench.Save, own, site, 1})
	}
	for _, s := range preparation {
		if _, err := r.measurePhase(ctx, s); err != nil {
			return err
		}
	}
	r.remoteFiles = newFileSet("remote", remoteReaderCount, 1, r.Seed, drawTinyLength)
	if err := r.remoteFiles.createFiles(ctx, r.owner); err != nil {
		return err
	}
	return r.owner.Hold(ctx, r.remoteFiles.root, sourceSite, nil)
}

// measureDuring runs the artists' workloads until action returns.
func (r *interferenceRun) measureDuring(ctx context.Context, action func() error) (phase InterferencePhase, err error) {
	startBytes, err := r.getLinkBytes()
	if err != nil {
		return phase, err
	}
	running, stop := context.WithCancel(ctx)
	var group errgroup.Group
	phase.Workloads = make([]BackgroundResult, len(r.artistSteps))
	for index, s := range r.artistSteps {
		group.Go(func() (err error) {
			phase.Workloads[index], err = r.runBackgroundStep(running, s)
			return err
		})
	}
	start, remoteReads := time.Now(), new(pacedLoad)
	for index := range r.remoteFiles.files {
		group.Go(func() (err error) {
			for err == nil && running.Err() == nil {
				err = r.measureRemoteRead(ctx, index, remoteReads)
			}
			return err
		})
	}
	err = action()
	phase.Seconds = roundValue(time.Since(start).Seconds())
	stop()
	endBytes, statusErr := r.getLinkBytes()
	err = errors.Join(err, statusErr, group.Wait())
	phase.LinkMbit, phase.RemoteReads = roundValue(float64(endBytes-startBytes)*8/1e6/phase.Seconds), summarizeLoads(start, time.Now(), remoteReads)
	return phase, err
}

// measureRemoteRead changes a file first, so that no cache can answer the read.
func (r *interferenceRun) measureRemoteRead(ctx context.Context, index int, samples *pacedLoad) error {
	if err := r.remoteFiles.writeFile(ctx, r.owner, index, 0); err != nil {
		return err
	}
	sleepUntil(ctx, time.Now().Add(remoteReadPause))
	start := time.Now()
	err := r.remoteFiles.readFile(ctx, r.reader, index)
	samples.addSample(start, err)
	return err
}
