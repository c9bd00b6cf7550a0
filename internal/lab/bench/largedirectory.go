package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
)

const (
	largeDirectoryName   = "large"
	largeDirectoryLength = 1_000_000
	largeCreatorCount    = 128
	// stallProbeInterval is the pause between two calls on a probed file, and between two changes of the directory.
	stallProbeInterval = 2 * time.Millisecond
)

// LargeDirectoryCases are the cases of RunLargeDirectory.
var LargeDirectoryCases = []string{"list", "move"}

type largeDirectoryRun struct {
	*clientCluster
	report *SuiteReport
	// names is the sorted listing.
	names []string
	// probes each write and sync a file of one site.
	probes []func() error
}

// RunLargeDirectory lists and moves one large directory, and measures how long that delays other files of its shard.
func (l Launcher) RunLargeDirectory(ctx context.Context, options SuiteOptions) (*SuiteReport, error) {
	if err := options.checkSuite(LargeDirectoryCases); err != nil {
		return nil, err
	}
	run := &largeDirectoryRun{report: &SuiteReport{Scenario: "large-directory", Seed: options.Seed}}
	for index := range max(int(largeDirectoryLength*options.Scale), 1) {
		run.names = append(run.names, fmt.Sprintf("frame.%09d.exr", index))
	}
	topology := options.buildTopology()
	topology.ShardCount = 1
	return run.report, l.runWithClients(ctx, "", topology, func(c *clientCluster) error {
		run.clientCluster = c
		if err := run.createFiles(ctx); err != nil {
			return err
		}
		cases := []struct {
			group, name string
			run         func() error
		}{
			{"list", "idle", func() error { sleepUntil(ctx, time.Now().Add(settleDelay)); return nil }},
			{"list", "list at " + sourceSite, func() error { return run.checkListing(sourceSite, 1) }},
			{"list", "list at " + destinationSite, func() error { return run.checkListing(destinationSite, 1) }},
			{"list", "list at " + destinationSite + " during changes", func() error { return run.listDuringChanges(ctx) }},
			{"move", "move to " + destinationSite, func() error {
				_, err := runProgram(ctx, string(c.Program), "move", c.getPath(sourceSite, 1, largeDirectoryName), "--to", destinationSite, "--wait")
				return err
			}},
			{"move", "list after the move", func() error { return run.checkListing(destinationSite, 2) }},
		}
		for _, next := range cases {
			if !options.isSelected(next.group) {
				continue
			}
			if err := run.measureStalls(ctx, next.name, next.run); err != nil {
				return err
			}
		}
		return nil
	})
}

// addProbe keeps its file open, because a path would depend on the root at another site.
func (r *largeDirectoryRun) addProbe(ctx context.Context, site string) error {
	prober, err := r.dialClient(site)
	if err != nil {
		return err
	}
	if err := errors.Join(prober.WriteFile(ctx, site, nil, 0o644), prober.Hold(ctx, site, site, nil)); err != nil {
		return err
	}
	file, err := prober.OpenFile(ctx, site, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	probe := func() error {
		_, err := file.WriteAt([]byte(site), 0)
		return errors.Join(err, file.Sync())
	}
	r.probes = append(r.probes, probe)
	return probe()
}

func (r *largeDirectoryRun) createFiles(ctx context.Context) error {
	for _, site := range []string{sourceSite, destinationSite} {
		if err := r.addProbe(ctx, site); err != nil {
			return err
		}
	}
	r.reportProgress("Creating %d files", len(r.names))
	creator := r.connections[sourceSite].NewClient(client.Options{})
	err := creator.Mkdir(ctx, largeDirectoryName, 0o755)
	if err == nil {
		_, err = runThreads(ctx, largeCreatorCount, r.names, func(name string, _ []byte) (int64, error) {
			return 0, creator.WriteFile(ctx, largeDirectoryName+"/"+name, nil, 0o644)
		})
	}
	return errors.Join(err, creator.Close(ctx))
}

// checkListing ignores the names of listDuringChanges.
func (r *largeDirectoryRun) checkListing(site string, mountIndex int) error {
	directory, err := os.Open(r.getPath(site, mountIndex, largeDirectoryName))
	if err != nil {
		return err
	}
	names, err := directory.Readdirnames(0)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "added") })
	if slices.Sort(names); err == nil && !slices.Equal(names, r.names) {
		err = fmt.Errorf("the listing at %s has %d names, which differ from the expected %d", site, len(names), len(r.names))
	}
	return errors.Join(err, directory.Close())
}

func (r *largeDirectoryRun) listDuringChanges(ctx context.Context) error {
	writer, addedCount := r.newClient(sourceSite), 0
	addLink := func() error {
		addedCount++
		return writer.Symlink(ctx, "target", fmt.Sprintf("%s/added%d", largeDirectoryName, addedCount))
	}
	if err := addLink(); err != nil {
		return err
	}
	_, err := repeatDuring(ctx, func() error { return r.checkListing(destinationSite, 1) }, addLink)
	return err
}

// measureStalls records a case with the longest probe meanwhile.
func (r *largeDirectoryRun) measureStalls(ctx context.Context, name string, run func() error) error {
	var longest time.Duration
	result, err := r.measureCase(name, func() (_ int64, err error) {
		longest, err = repeatDuring(ctx, run, r.probes...)
		return 0, err
	})
	result.LongestStallMillis = roundValue(longest.Seconds() * 1e3)
	r.reportProgress("The longest stall was %s", longest.Round(time.Millisecond))
	r.report.Results = append(r.report.Results, result)
	return err
}

// repeatDuring repeats each of calls until action has returned, and returns the duration of the longest call.
func repeatDuring(ctx context.Context, action func() error, calls ...func() error) (time.Duration, error) {
	running, stop := context.WithCancel(ctx)
	var group errgroup.Group
	longest := make([]time.Duration, len(calls))
	for index, call := range calls {
		group.Go(func() (err error) {
			for err == nil && sleepUntil(running, time.Now().Add(stallProbeInterval)) {
				start := time.Now()
				err = call()
				longest[index] = max(longest[index], time.Since(start))
			}
			return err
		})
	}
	err := action()
	stop()
	err = errors.Join(err, group.Wait())
	return slices.Max(longest), err
}
