package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const (
	frameRate = 24
	// The player starts to show frames when it has read bufferedFrameCount, and reads at most that many ahead.
	bufferedFrameCount = frameRate
	// The bulk read starts bulkReadLead before the player.
	bulkReadLead = time.Second
)

// PlaybackOptions configures RunPlayback.
type PlaybackOptions struct {
	ShotOptions
	FrameBytes int64
}

// PlaybackResult is one clip, played once.
type PlaybackResult struct {
	Name string `json:"name"`
	// StartSeconds is the time until the player's buffer was full.
	StartSeconds   float64 `json:"start_s"`
	FrameCount     int     `json:"frames"`
	LateFrameCount int     `json:"late_frames"`
	// MinBufferSeconds is the shortest time between the end of a frame's read and its display. It is negative for a late frame.
	MinBufferSeconds float64 `json:"min_buffer_s"`
}

// PlaybackReport is the output of "bench playback --json".
type PlaybackReport struct {
	Scenario string           `json:"scenario"`
	Results  []PlaybackResult `json:"results"`
}

// playbackRun is a scenario in progress.
type playbackRun struct {
	*environment
	PlaybackOptions
}

// RunPlayback plays clips that no site has read, as numbered files and as one file: alone, beside another machine's
// bulk read, and while a node of the player's site is paused.
func (l Launcher) RunPlayback(ctx context.Context, options PlaybackOptions) (*PlaybackReport, error) {
	if err := (SuiteOptions{ShotOptions: options.ShotOptions, Scale: 1}).checkSuite(nil); err != nil {
		return nil, err
	}
	if options.FrameBytes < 1 || options.Duration < time.Second {
		return nil, fmt.Errorf("--frame-bytes must be positive and --duration at least 1s, got %d and %s", options.FrameBytes, options.Duration)
	}
	report := &PlaybackReport{Scenario: "playback"}
	return report, l.runScenario(ctx, options.buildTopology(), func(e *environment) error {
		run := playbackRun{e, options}
		for _, condition := range []struct {
			name  string
			start func(ctx context.Context, name string) (stop func() error, err error)
		}{{"alone", run.startNothing}, {"bulk-read", run.startBulkRead}, {"paused-node", run.pauseNode}} {
			for _, form := range []string{"frames", "movie"} {
				result, err := run.measureClip(ctx, form+"-"+condition.name, form == "movie", condition.start)
				if report.Results = append(report.Results, result); err != nil {
					return fmt.Errorf("%s: %w", result.Name, err)
				}
			}
		}
		return nil
	})
}

func (r playbackRun) writeFiles(ctx context.Context, root string, fileCount int, size int64) ([]shotbench.File, error) {
	built := treeLayout{nil, fileCount, size, size}.buildTree(r.Seed, rand.New(rand.NewPCG(r.Seed, 0)))
	return built.listFiles(), built.writeFiles(ctx, r.getPath(sourceSite, 1, root))
}

func (playbackRun) startNothing(context.Context, string) (func() error, error) {
	return func() error { return nil }, nil
}

// startBulkRead makes the site's other mount read as much as the link carries during a clip.
func (r playbackRun) startBulkRead(ctx context.Context, name string) (func() error, error) {
	const fileLength = 128 * mebibyte
	root := name + "-bulk"
	files, err := r.writeFiles(ctx, root, int((r.Duration+bulkReadLead)/r.Link.GetTransmissionTime(fileLength))+1, fileLength)
	if err != nil {
		return nil, err
	}
	var reader errgroup.Group
	reader.Go(func() error {
		_, err := runThreads(ctx, 2, files, func(file shotbench.File, buffer []byte) (int64, error) {
			return file.Verify(r.getPath(destinationSite, 2, root), buffer)
		})
		return err
	})
	time.Sleep(bulkReadLead)
	return reader.Wait, nil
}

func (r playbackRun) pauseNode(context.Context, string) (func() error, error) {
	node := sim.FormatProcessID(destinationSite, 1+int(r.Seed%3))
	return func() error {
		defer time.Sleep(2 * settleDelay)
		return r.simulation.ControlProcess(sim.KindNode, node, sim.ActionResume)
	}, r.simulation.ControlProcess(sim.KindNode, node, sim.ActionPause)
}

func (r playbackRun) measureClip(
	ctx context.Context, name string, isMovie bool, startCondition func(context.Context, string) (func() error, error),
) (PlaybackResult, error) {
	result := PlaybackResult{Name: name, FrameCount: int(r.Duration * frameRate / time.Second)}
	fileCount, framesPerFile := result.FrameCount, 1
	if isMovie {
		fileCount, framesPerFile = 1, result.FrameCount
	}
	files, err := r.writeFiles(ctx, name, fileCount, int64(framesPerFile)*r.FrameBytes)
	if err != nil {
		return result, err
	}
	contents := make([][]byte, len(files))
	for index, file := range files {
		contents[index] = file.BuildContent()
	}
	time.Sleep(settleDelay)
	stop, err := startCondition(ctx, name)
	if err != nil {
		return result, err
	}
	err = r.playClip(ctx, &result, files, contents)
	r.reportProgress("%s: started after %.2f s, %d late frames", name, result.StartSeconds, result.LateFrameCount)
	return result, errors.Join(err, stop())
}

// playClip reads the frames in order on one thread. A late frame delays all later ones, so it counts once.
func (r playbackRun) playClip(ctx context.Context, result *PlaybackResult, files []shotbench.File, contents [][]byte) error {
	open, buffer := newMountOpener(r.getPath(destinationSite, 1, result.Name)), make([]byte, r.FrameBytes)
	startTime, frameIndex, minBuffer := time.Now(), 0, time.Second
	var firstDisplay time.Time
	getDisplayTime := func(index int) time.Time { return firstDisplay.Add(time.Duration(index) * time.Second / frameRate) }
	for fileIndex, file := range files {
		opened, err := open(file.GetPath(""))
		if err != nil {
			return err
		}
		for offset := int64(0); offset < file.GetSize() && err == nil; offset, frameIndex = offset+r.FrameBytes, frameIndex+1 {
			if frameIndex >= bufferedFrameCount && !sleepUntil(ctx, getDisplayTime(frameIndex-bufferedFrameCount)) {
				return errors.Join(ctx.Err(), opened.Close())
			}
			_, err = io.ReadFull(io.NewSectionReader(opened, offset, r.FrameBytes), buffer)
			if err == nil && !slices.Equal(buffer, contents[fileIndex][offset:][:r.FrameBytes]) {
				err = fmt.Errorf("frame %d has other bytes than were written", frameIndex)
			}
			if frameIndex < bufferedFrameCount {
				firstDisplay, result.StartSeconds = time.Now(), roundValue(time.Since(startTime).Seconds())
				continue
			}
			remaining := time.Until(getDisplayTime(frameIndex))
			if minBuffer = min(minBuffer, remaining); remaining < 0 {
				result.LateFrameCount, firstDisplay = result.LateFrameCount+1, firstDisplay.Add(-remaining)
			}
		}
		if err := errors.Join(err, opened.Close()); err != nil {
			return err
		}
	}
	result.MinBufferSeconds = roundValue(minBuffer.Seconds())
	return nil
}

// PrintTable writes the report as text.
func (r *PlaybackReport) PrintTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CASE\tSTART S\tLATE FRAMES\tLEAST BUFFER S")
	for _, result := range r.Results {
		fmt.Fprintf(table, "%s\t%.2f\t%d of %d\t%.2f\n", result.Name, result.StartSeconds, result.LateFrameCount, result.FrameCount, result.MinBufferSeconds)
	}
	return table.Flush()
}
