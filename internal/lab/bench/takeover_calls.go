package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

const (
	// Calls that start settlingTime into the work may take settledFactor times as long as in a local shot.
	settlingTime  = 10 * time.Second
	settledFactor = 2
	workDuration  = settlingTime + 10*time.Second

	// A single save may take maxSaveRoundTrips. The limit adds half of one for the local work.
	maxSaveRoundTrips = 3
	artistSaveCount   = 3
	artistPause       = 6 * time.Second

	farmMountCount      = 4
	farmProcessCount    = 24
	renderedFrameLength = mebibyte
	renderTime          = 2 * time.Second
	maxFrameP95         = 350 * time.Millisecond
	sharedLogName       = "render.log"
)

func getLinkCount(info fs.FileInfo) uint64 { return uint64(info.Sys().(*syscall.Stat_t).Nlink) } //nolint:unconvert // Its type depends on the architecture.

// callTimes has the durations of the calls of one workload. It is safe for concurrent use.
type callTimes struct {
	start        time.Time
	mutex        sync.Mutex
	all, settled []time.Duration
}

func (times *callTimes) measureCall(call func() error) error {
	start := time.Now()
	err := call()
	duration := time.Since(start)
	times.mutex.Lock()
	defer times.mutex.Unlock()
	if times.all = append(times.all, duration); start.Sub(times.start) >= settlingTime {
		times.settled = append(times.settled, duration)
	}
	return err
}

// getPercentile returns 0 if durations is empty.
func getPercentile(durations []time.Duration, percent int) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(durations))[(len(durations)-1)*percent/100].Round(100 * time.Microsecond)
}

// judgeSettledCalls compares a percentile of the calls after settlingTime at the two sites.
func (r *takeoverRun) judgeSettledCalls(name string, percent int, local, remote *callTimes) {
	localTime, remoteTime := getPercentile(local.settled, percent), getPercentile(remote.settled, percent)
	limit := settledFactor * localTime
	r.report.addTarget(fmt.Sprintf("%s have a p%d of at most %s after %s", name, percent, limit, settlingTime), len(remote.settled) > 0 && remoteTime <= limit,
		"%s in %d calls; %s in %d calls at the first site", remoteTime, len(remote.settled), localTime, len(local.settled))
}

// measureArtist saves one file of an idle directory repeatedly.
func (r *takeoverRun) measureArtist(ctx context.Context) error {
	files := sceneLayout.buildTree(r.Seed, rand.New(rand.NewPCG(r.Seed, 0)))
	sourceRoot, root := r.getShotPath(sourceSite, 2, "artist", destinationSite), r.getShotPath(destinationSite, 1, "artist", destinationSite)
	if err := files.writeFiles(ctx, sourceRoot); err != nil {
		return err
	}
	sleepUntil(ctx, time.Now().Add(handoverPause))
	if err := files.verifyFiles(ctx, root); err != nil {
		return err
	}
	var times callTimes
	var movedCount int64
	for index := range artistSaveCount {
		files[0][0] = shotbench.NewFile(r.Seed+uint64(index)+1, files[0][0].GetPath(""), files[0][0].GetSize())
		if err := times.measureCall(func() error { return saveByRename(files[0][0], root) }); err != nil {
			return err
		}
		if index < artistSaveCount-1 {
			sleepUntil(ctx, time.Now().Add(artistPause))
		}
		if index == 0 {
			location, err := r.Program.LocateSubtree(ctx, root)
			if movedCount = location.FragmentsBySite[destinationSite]; err != nil {
				return err
			}
		}
	}
	first, last, limit := times.all[0], times.all[artistSaveCount-1], r.Link.RTT*maxSaveRoundTrips+r.Link.RTT/2
	r.report.addTarget("a single save moves only its file", movedCount <= 1, "%d of %d fragments", movedCount, len(files[0])+1)
	r.report.addTarget(fmt.Sprintf("a single save takes %d round trips, at most %s", maxSaveRoundTrips, limit), first <= limit, "%s", first.Round(time.Millisecond))
	r.report.addTarget(fmt.Sprintf("the third save takes less than %s", r.Link.RTT), last < r.Link.RTT, "%s", last.Round(time.Millisecond))
	return files.verifyFiles(ctx, sourceRoot)
}

// measureScatteredSaves saves random files of a shot, one after another. A few are saved far more often than the rest.
func (r *takeoverRun) measureScatteredSaves(ctx context.Context) error {
	if err := r.writeShots(ctx, "saves"); err != nil {
		return err
	}
	var times [2]callTimes
	for siteIndex, site := range []string{sourceSite, destinationSite} {
		r.reportProgress("Saving at %s for %s", site, workDuration)
		random := rand.New(rand.NewPCG(r.Seed, 1))
		files, root := shuffleItems(random, r.shot.listFiles()), r.getShotPath(site, 1, "saves", site)
		zipf := rand.NewZipf(random, zipfExponent, zipfOffset, uint64(len(files)-1))
		for times[siteIndex].start = time.Now(); time.Since(times[siteIndex].start) < workDuration && ctx.Err() == nil; {
			file := &files[zipf.Uint64()]
			*file = shotbench.NewFile(random.Uint64(), file.GetPath(""), file.GetSize())
			if err := times[siteIndex].measureCall(func() error { return saveByRename(*file, root) }); err != nil {
				return err
			}
		}
		if err := (tree{files}).verifyFiles(ctx, r.getShotPath(site, 3, "saves", site)); err != nil {
			return err
		}
	}
	r.judgeSettledCalls("scattered saves", 99, &times[0], &times[1])
	return nil
}

// farmJob renders into a directory that the supervisor's site has made.
type farmJob struct {
	frames, appends callTimes
	// written has the frames of each process.
	written tree
}

// measureFarm runs one job in a directory of the farm's own site, and one in the source site's. The source site follows both.
func (r *takeoverRun) measureFarm(ctx context.Context) error {
	var jobs [2]farmJob
	creatorSites := []string{destinationSite, sourceSite}
	for _, site := range creatorSites {
		directory := r.getShotPath(site, 2, "frames", site)
		if err := errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, sharedLogName), nil, 0o644)); err != nil {
			return err
		}
	}
	for index, site := range creatorSites {
		r.reportProgress("Rendering into a directory of %s for %s", site, workDuration)
		if err := r.runFarmJob(ctx, &jobs[index], site); err != nil {
			return err
		}
	}
	local, remote := &jobs[0], &jobs[1]
	frameTime := getPercentile(remote.frames.all, 95)
	r.report.addTarget(fmt.Sprintf("frames have a p95 of at most %s", maxFrameP95), frameTime <= maxFrameP95,
		"%s in %d calls; %s in a local directory", frameTime, len(remote.frames.all), getPercentile(local.frames.all, 95))
	r.judgeSettledCalls("frames", 95, &local.frames, &remote.frames)
	r.judgeSettledCalls("log appends", 95, &local.appends, &remote.appends)
	return nil
}

func (r *takeoverRun) runFarmJob(ctx context.Context, job *farmJob, creatorSite string) error {
	reviewed := r.getShotPath(sourceSite, 1, "frames", creatorSite)
	reviewCtx, stopReview := context.WithCancel(ctx)
	defer stopReview()
	var reviewers, renderers errgroup.Group
	reviewers.Go(func() error { return followJob(reviewCtx, reviewed) })
	job.frames.start, job.appends.start, job.written = time.Now(), time.Now(), make(tree, farmProcessCount)
	for process := range farmProcessCount {
		renderers.Go(func() error {
			return r.renderFrames(ctx, job, process, r.getShotPath(destinationSite, 1+process%farmMountCount, "frames", creatorSite))
		})
	}
	err := renderers.Wait()
	stopReview()
	if err := errors.Join(err, reviewers.Wait()); err != nil {
		return err
	}
	content, err := os.ReadFile(filepath.Join(reviewed, sharedLogName))
	var expected []string
	for _, frame := range job.written.listFiles() {
		expected = append(expected, frame.GetPath(""))
	}
	if lines := strings.Fields(string(content)); err == nil && !slices.Equal(slices.Sorted(slices.Values(lines)), slices.Sorted(slices.Values(expected))) {
		err = fmt.Errorf("%s has %d lines, expected one for each of %d frames", sharedLogName, len(lines), len(expected))
	}
	return errors.Join(err, job.written.verifyFiles(ctx, reviewed))
}

// followJob runs "tail -f" on the log in directory, and "ls -l" every second, until ctx ends.
func followJob(ctx context.Context, directory string) error {
	tail := exec.CommandContext(ctx, "tail", "-f", filepath.Join(directory, sharedLogName))
	tail.Stdout = new(bytes.Buffer)
	if err := tail.Start(); err != nil {
		return err
	}
	defer tail.Wait() //nolint:errcheck // The end of ctx kills it.
	for ctx.Err() == nil {
		if _, err := runProgram(ctx, "ls", "-l", directory); err != nil && ctx.Err() == nil {
			<-ctx.Done()
			return err
		}
		sleepUntil(ctx, time.Now().Add(time.Second))
	}
	return nil
}

// renderFrames writes a frame about every renderTime, and then a line to its own log and to the shared one.
func (r *takeoverRun) renderFrames(ctx context.Context, job *farmJob, process int, directory string) error {
	random := rand.New(rand.NewPCG(r.Seed, uint64(process)))
	for number := process; time.Since(job.frames.start) < workDuration && ctx.Err() == nil; number += farmProcessCount {
		frame := shotbench.NewFile(r.Seed, fmt.Sprintf("beauty.%04d.exr", number), renderedFrameLength)
		content := frame.BuildContent()
		sleepUntil(ctx, time.Now().Add(renderTime*3/4+time.Duration(random.Int64N(int64(renderTime/2)))))
		if err := job.frames.measureCall(func() error { return os.WriteFile(frame.GetPath(directory), content, 0o644) }); err != nil {
			return err
		}
		job.written[process] = append(job.written[process], frame)
		err := job.appends.measureCall(func() error {
			line := frame.GetPath("") + "\n"
			return errors.Join(appendLogLine(filepath.Join(directory, fmt.Sprintf("task.%d.log", process)), line), appendLogLine(filepath.Join(directory, sharedLogName), line))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func appendLogLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(line)
	return errors.Join(err, file.Close())
}
