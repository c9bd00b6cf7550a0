package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// One in changedFileDivisor files changes between two snapshots.
	changedFileDivisor = 100
	maxIncrementRatio  = 1.5
	maxSnapshotStall   = time.Second
	// liveWriterCount threads keep saving the changed files during the second snapshot.
	liveWriterCount = 16
)

// measureLiveSnapshot takes two snapshots with a copy, and removes them.
func (r *sealRun) measureLiveSnapshot(ctx context.Context) error {
	sealer := r.newClient(sourceSite)
	takeSnapshot := func(name string) error {
		_, err := r.measureStep(name, func() error {
			return sealer.Seal(ctx, r.set.root, client.SealOptions{As: "/" + name, CopyAt: []string{destinationSite}, Wait: true})
		})
		return err
	}
	if err := takeSnapshot("first_copy"); err != nil {
		return err
	}
	changed := rand.New(r.set.newGenerator(-2)).Perm(len(r.set.files))[:max(len(r.set.files)/changedFileDivisor, 1)]
	writer, changedBytes := r.newClient(sourceSite), uint64(0)
	for _, index := range changed {
		if err := r.set.writeFile(ctx, writer, index, 0); err != nil {
			return err
		}
		if length := r.set.files[index].length; length <= fragment.MaxInlineLength {
			changedBytes += uint64(length) // Inline content is stored whole.
		} else {
			changedBytes += slotLength
		}
	}
	storedBefore, storedErr := r.countExtentBytes(ctx)
	sentBefore, sentErr := r.countSentBytes()
	if err := errors.Join(storedErr, sentErr, takeSnapshot("incremental_copy")); err != nil {
		return err
	}
	stored, storedErr := r.countExtentBytes(ctx)
	sent, sentErr := r.countSentBytes()
	if err := errors.Join(storedErr, sentErr); err != nil {
		return err
	}
	storedBytes, sentBytes := uint64(max(int64(stored[0]-storedBefore[0]), int64(stored[1]-storedBefore[1]), 0))/3, sent-sentBefore
	r.report.addTarget(fmt.Sprintf("the next snapshot stores and sends at most %g times the change", maxIncrementRatio),
		float64(max(storedBytes, sentBytes)) <= maxIncrementRatio*float64(changedBytes),
		"%s stored and %s sent, for %d files with %s of changes", humanize.IBytes(storedBytes), humanize.IBytes(sentBytes), len(changed), humanize.IBytes(changedBytes))

	saves, err := r.saveDuring(ctx, writer, changed, func() error { return takeSnapshot("copy_beside_writers") })
	if err != nil {
		return err
	}
	r.report.addTarget(fmt.Sprintf("a snapshot stalls no save for over %s", maxSnapshotStall), saves.longestSave <= maxSnapshotStall,
		"the longest save of %d writers took %.3f s", liveWriterCount, saves.longestSave.Seconds())
	return errors.Join(sealer.RemoveSealed(ctx, "/first_copy"), sealer.RemoveSealed(ctx, "/incremental_copy"), sealer.RemoveSealed(ctx, "/copy_beside_writers"))
}

// countSentBytes returns what the link has carried from sourceSite.
func (r *sealRun) countSentBytes() (uint64, error) {
	status, err := r.simulation.GetStatus()
	if err != nil {
		return 0, err
	}
	return uint64(status.Links[0].BytesAToB), nil
}

// saveSummary is the result of saveDuring. rate is in saves per second.
type saveSummary struct {
	longestSave time.Duration
	rate        float64
}

// saveDuring saves the files with indices, without a pause, until run returns.
func (r *sealRun) saveDuring(ctx context.Context, writer *client.Client, indices []int, run func() error) (saves saveSummary, err error) {
	var saveCount atomic.Int64
	startTime := time.Now()
	running, stop := context.WithCancel(ctx)
	var writers errgroup.Group
	longestSaves := make([]time.Duration, liveWriterCount)
	for thread := range liveWriterCount {
		writers.Go(func() error {
			for position := thread; running.Err() == nil; position += liveWriterCount {
				start := time.Now()
				if err := r.set.writeFile(ctx, writer, indices[position%len(indices)], 0); err != nil {
					return err
				}
				longestSaves[thread] = max(longestSaves[thread], time.Since(start))
				saveCount.Add(1)
			}
			return nil
		})
	}
	err = run()
	stop()
	err = errors.Join(err, writers.Wait())
	return saveSummary{slices.Max(longestSaves), float64(saveCount.Load()) / time.Since(startTime).Seconds()}, err
}
