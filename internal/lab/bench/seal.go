package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	sealedFilesPerDirectory = 50
	// maxSealTime applies to sealTargetFileCount files.
	maxSealTime         = 10 * time.Second
	sealTargetFileCount = 100_000
	// maxManifestBytesPerFile allows for a file's name and attributes.
	maxManifestBytesPerFile = 100
	// maxReplicaOverhead is the header and the padding of a stored extent.
	maxReplicaOverhead = 5 * kibibyte
	// reclamationTimeout covers the orphans of three trees, one after the other.
	reclamationTimeout = 10 * time.Minute
	sealReaderCount    = 64
)

// SealOptions configures RunSeal.
type SealOptions struct {
	FileCount int
	Seed      uint64
}

// SealReport is the output of "bench seal --json".
type SealReport struct {
	Verdicts
	// Seconds has the time of each step, by name.
	Seconds map[string]float64 `json:"seconds"`
}

type sealRun struct {
	*clientCluster
	set    *fileSet
	report *SealReport
}

// drawAssetLength returns mostly tiny files, and one with an extent in 20.
func drawAssetLength(random *rand.Rand) int {
	if random.IntN(20) == 0 {
		return fragment.MaxInlineLength + random.IntN(fragment.MaxInlineLength)
	}
	return 64 << random.IntN(7)
}

// RunSeal takes one tree of vancouver through snapshots, a seal, a copy, an unseal and its removal.
func (l Launcher) RunSeal(ctx context.Context, options SealOptions) (*SealReport, error) {
	if options.FileCount < 1 {
		return nil, fmt.Errorf("--files must be positive, got %d", options.FileCount)
	}
	report := &SealReport{Verdicts: Verdicts{Scenario: "seal"}, Seconds: map[string]float64{}}
	err := l.runWithClients(ctx, "", sim.NewTopology(2), func(c *clientCluster) error {
		run := &sealRun{c, newFileSet("/tree", options.FileCount, sealedFilesPerDirectory, options.Seed, drawAssetLength), report}
		for _, phase := range []func(context.Context) error{run.createTree, run.measureLiveSnapshot, run.measureSeals, run.measureCopy, run.measureReclamation} {
			if err := phase(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return report, nil
}

func (r *sealRun) measureStep(name string, run func() error) (seconds float64, err error) {
	r.reportProgress("Measuring %s", name)
	start := time.Now()
	if err := run(); err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	r.report.Seconds[name] = time.Since(start).Seconds()
	return r.report.Seconds[name], nil
}

// countExtentBytes returns the size of all replicas, by site index.
func (r *sealRun) countExtentBytes(ctx context.Context) (byteCounts [2]uint64, err error) {
	status, err := r.getStatus(ctx)
	for index, site := range status.Sites {
		for _, node := range site.Nodes {
			byteCounts[index] += node.ExtentBytes
		}
	}
	return byteCounts, err
}

func (r *sealRun) createTree(ctx context.Context) error {
	r.reportProgress("Writing %d files at %s", len(r.set.files), sourceSite)
	return r.createSets(ctx, sourceSite, r.set)
}

func (r *sealRun) measureSeals(ctx context.Context) error {
	var inlineBytes uint64
	for index := range r.set.files {
		if length := r.set.files[index].length; length <= fragment.MaxInlineLength {
			inlineBytes += uint64(length)
		}
	}
	// A cluster that has just been filled may still be storing third replicas.
	sleepUntil(ctx, time.Now().Add(2*time.Second))
	for _, step := range []struct{ name, site, newPath string }{
		{"snapshot", sourceSite, "/snapshot"}, {"snapshot_from_other_site", destinationSite, "/remote"}, {"seal", sourceSite, ""},
	} {
		bytesBefore, err := r.countExtentBytes(ctx)
		if err != nil {
			return err
		}
		seconds, err := r.measureStep(step.name, func() error {
			return r.newClient(step.site).Seal(ctx, r.set.root, client.SealOptions{As: step.newPath})
		})
		bytesAfter, sumErr := r.countExtentBytes(ctx)
		if err != nil || sumErr != nil {
			return errors.Join(err, sumErr)
		}
		addedBytes := uint64(max(int64(bytesAfter[0]-bytesBefore[0]), int64(bytesAfter[1]-bytesBefore[1]), 0)) / 3
		r.report.addTarget(fmt.Sprintf("%s takes at most %s for %d files", step.name, maxSealTime, sealTargetFileCount),
			seconds <= maxSealTime.Seconds(), "%.2f s for %d files", seconds, len(r.set.files))
		r.report.addPromise(step.name+" copies no extent", addedBytes <= inlineBytes+uint64(r.set.getFragmentCount())*maxManifestBytesPerFile,
			"no site stores over %s more, for %s of inline content", humanize.IBytes(addedBytes), humanize.IBytes(inlineBytes))
	}
	return nil
}

func (r *sealRun) readAllFiles(ctx context.Context, site string) error {
	reader, indices := r.newClient(site), make([]int, len(r.set.files))
	for index := range indices {
		indices[index] = index
	}
	_, err := runThreads(ctx, sealReaderCount, indices, func(index int, _ []byte) (int64, error) { return 0, r.set.readFile(ctx, reader, index) })
	return err
}

// describeAllFiles lists and stats the tree with one thread.
func (r *sealRun) describeAllFiles(ctx context.Context, site string) error {
	describedCount := 0
	err := fs.WalkDir(r.newClient(site).FS(ctx), r.set.root[1:], func(_ string, entry fs.DirEntry, err error) error {
		if describedCount++; err == nil {
			_, err = entry.Info()
		}
		return err
	})
	if err == nil && describedCount != r.set.getFragmentCount() {
		err = fmt.Errorf("the tree has %d files and directories, expected %d", describedCount, r.set.getFragmentCount())
	}
	return err
}

func (r *sealRun) measureCopy(ctx context.Context) error {
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"cold_walk", func() error { return r.describeAllFiles(ctx, destinationSite) }},
		{"copy", func() error {
			return r.newClient(sourceSite).Seal(ctx, r.set.root, client.SealOptions{CopyAt: []string{destinationSite}, Wait: true})
		}},
		{"read_in_partition", func() error {
			return errors.Join(r.isolateSite(destinationSite), r.readAllFiles(ctx, destinationSite), r.simulation.HealNetwork())
		}},
		{"unseal", func() error {
			if _, err := r.waitForStatus(ctx, "all links are up", hasAllLinksUp); err != nil {
				return err
			}
			sleepUntil(ctx, time.Now().Add(healLimit))
			return r.newClient(destinationSite).Unseal(ctx, r.set.root, nil)
		}},
	} {
		seconds, err := r.measureStep(step.name, step.run)
		if err != nil {
			return err
		}
		r.report.addPromise(step.name+" succeeds", true, "%.2f s", seconds)
	}
	return nil
}

// waitForExtentBytes returns the size of all replicas once it is at most limit, or after reclamationTimeout.
func (r *sealRun) waitForExtentBytes(ctx context.Context, limit uint64) (byteCount uint64, err error) {
	for deadline := time.Now().Add(reclamationTimeout); ; {
		bySite, err := r.countExtentBytes(ctx)
		if byteCount = bySite[0] + bySite[1]; err != nil || byteCount <= limit || time.Now().After(deadline) || !sleepUntil(ctx, time.Now().Add(time.Second)) {
			return byteCount, err
		}
	}
}

// measureReclamation deletes all that shares extents with the unsealed tree, and then that tree.
func (r *sealRun) measureReclamation(ctx context.Context) error {
	remover := r.newClient(destinationSite)
	if err := errors.Join(remover.RemoveSealed(ctx, "/snapshot"), remover.RemoveSealed(ctx, "/remote")); err != nil {
		return err
	}
	var extentBytes uint64
	for index := range r.set.files {
		if length := r.set.files[index].length; length > fragment.MaxInlineLength {
			extentBytes += 3 * uint64(length+maxReplicaOverhead)
		}
	}
	for _, step := range []struct {
		name  string
		limit uint64
		next  func() error
	}{
		{"reclaim_sealed_trees", extentBytes, func() error {
			if err := r.readAllFiles(ctx, destinationSite); err != nil {
				return err
			}
			return remover.RemoveAll(ctx, r.set.root)
		}},
		{"reclaim_unsealed_tree", 0, func() error { return nil }},
	} {
		var byteCount uint64
		seconds, err := r.measureStep(step.name, func() (err error) {
			byteCount, err = r.waitForExtentBytes(ctx, step.limit)
			return err
		})
		if err != nil {
			return err
		}
		r.report.addPromise(step.name+" frees what nothing refers to", byteCount <= step.limit,
			"%s of replicas after %.0f s, expected at most %s", humanize.IBytes(byteCount), seconds, humanize.IBytes(step.limit))
		if err := step.next(); err != nil {
			return err
		}
	}
	return nil
}
