package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	farmTaskCount = 8
	// largeFarmTaskCount tasks leave the directory no pause of a round trip.
	largeFarmTaskCount = 64
	frameLength        = 256 * kibibyte
	// renderDuration is the pause of a task between its frames.
	renderDuration       = 2 * time.Second
	maxListingDuration   = 400 * time.Millisecond
	maxFarmWriteDuration = 500 * time.Millisecond
)

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}

// renderFarm is taskCount tasks that write into one directory.
type renderFarm struct {
	taskCount  int
	frameCount atomic.Int64
	// frameWrites and logAppends have the latencies.
	frameWrites, logAppends pacedLoad
}

// renderFrames writes frames and log lines into directory until ctx ends.
func (farm *renderFarm) renderFrames(ctx context.Context, directory string, task int) (err error) {
	next := time.Now().Add(renderDuration * time.Duration(task) / time.Duration(farm.taskCount))
	for frame := task; err == nil && sleepUntil(ctx, next); frame += farm.taskCount {
		name, start := fmt.Sprintf("frame%d.exr", frame), time.Now()
		err = os.WriteFile(directory+"/"+name, make([]byte, frameLength), 0o644)
		farm.frameWrites.addSample(start, err)
		start = time.Now()
		err = errors.Join(err, appendLine(fmt.Sprintf("%s/task%d.log", directory, task), name), appendLine(directory+"/render.log", name))
		farm.logAppends.addSample(start, err)
		farm.frameCount.Add(1)
		next = time.Now().Add(renderDuration)
	}
	return err
}

func (r publishRun) measureFarm(ctx context.Context) error {
	return r.measureFarmListing(ctx, "farm", farmTaskCount)
}

func (r publishRun) measureLargeFarm(ctx context.Context) error {
	return r.measureFarmListing(ctx, "large-farm", largeFarmTaskCount)
}

// measureFarmListing runs ls -l at sourceSite, on a directory of that site into which destinationSite renders.
func (r publishRun) measureFarmListing(ctx context.Context, name string, taskCount int) error {
	directory := r.getPath(sourceSite, 1, name+"/render")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	rendering, stopRendering := context.WithCancel(ctx)
	var tasks errgroup.Group
	farm := &renderFarm{taskCount: taskCount}
	for task := range taskCount {
		tasks.Go(func() error {
			return farm.renderFrames(rendering, r.getPath(destinationSite, 1+task%2, name+"/render"), task)
		})
	}
	time.Sleep(renderDuration)
	start := time.Now()
	listings, err := r.repeatTimed(ctx, func(int) error { return nil }, func(int) error {
		minCount := int(farm.frameCount.Load())
		output, err := exec.CommandContext(ctx, "ls", "-l", directory).Output()
		if count := strings.Count(string(output), ".exr\n"); err == nil && count < minCount {
			err = fmt.Errorf("ls -l %q shows %d frames, expected at least %d", directory, count, minCount)
		}
		return err
	})
	stopRendering()
	err = errors.Join(err, tasks.Wait())
	r.addMedianTarget(name+": ls -l", listings, maxListingDuration)
	r.addMedianTarget(name+": writing a frame", summarizeLoads(start, time.Now(), &farm.frameWrites), maxFarmWriteDuration)
	r.addMedianTarget(name+": appending to two logs", summarizeLoads(start, time.Now(), &farm.logAppends), maxFarmWriteDuration)
	return err
}

// measureLogListing runs ls -l at destinationSite on logs that have all grown at sourceSite, in an unchanged directory.
func (r publishRun) measureLogListing(ctx context.Context) error {
	if err := os.Mkdir(r.getPath(sourceSite, 1, "logs"), 0o755); err != nil {
		return err
	}
	listings, err := r.repeatTimed(ctx, func(int) error {
		var tasks errgroup.Group
		for task := range farmTaskCount {
			tasks.Go(func() error { return appendLine(r.getPath(sourceSite, 1, fmt.Sprintf("logs/task%d.log", task)), "") })
		}
		return tasks.Wait()
	}, func(index int) error {
		output, err := exec.CommandContext(ctx, "ls", "-l", "--time-style=+|", r.getPath(destinationSite, 1, "logs")).Output()
		if count := strings.Count(string(output), fmt.Sprintf(" %d | task", index+1)); err == nil && count != farmTaskCount {
			err = fmt.Errorf("ls -l shows %d logs of %d bytes, expected %d:\n%s", count, index+1, farmTaskCount, output)
		}
		return err
	})
	r.addMedianTarget("logs: ls -l", listings, maxListingDuration)
	return err
}

// measureFirstStat changes a path at sourceSite right after destinationSite has used it.
func (r publishRun) measureFirstStat(ctx context.Context) error {
	getMode := func(index int) fs.FileMode { return 0o750 | fs.FileMode(index%2) }
	changeMode := func(path string, index int) error { return os.Chmod(path, getMode(index)) }
	hasMode := func(info fs.FileInfo, index int) bool { return info.Mode().Perm() == getMode(index) }
	createFile := func(path string) error { return os.WriteFile(path, nil, 0o644) }
	r.Duration = max(r.Duration/3, publishPeriod)
	for _, kind := range []struct {
		name      string
		create    func(path string) error
		change    func(path string, index int) error
		isChanged func(info fs.FileInfo, index int) bool
	}{
		{"write", createFile, func(path string, _ int) error { return appendLine(path, "") }, func(info fs.FileInfo, _ int) bool { return info.Size() == 1 }},
		{"chmod of a file", createFile, changeMode, hasMode},
		{"chmod of a directory", func(path string) error { return os.Mkdir(path, 0o755) }, changeMode, hasMode},
	} {
		getPath := func(site string, index int) string { return r.getPath(site, 1, fmt.Sprint(kind.name, index)) }
		stats, err := r.repeatTimed(ctx, func(index int) error {
			createErr := kind.create(getPath(sourceSite, index))
			_, statErr := os.Stat(getPath(destinationSite, index))
			return errors.Join(createErr, statErr, kind.change(getPath(sourceSite, index), index))
		}, func(index int) error {
			info, err := os.Stat(getPath(destinationSite, index))
			if err == nil && !kind.isChanged(info, index) {
				err = fmt.Errorf("stat of %q lacks the %s: mode %s, size %d", info.Name(), kind.name, info.Mode(), info.Size())
			}
			return err
		})
		if err != nil {
			return err
		}
		r.addMedianTarget("stat: the first after a "+kind.name, stats, r.Link.RTT+localAllowance)
	}
	return nil
}
