package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const (
	// Each reader starts readerRate operations a second, of which listingShare list the directory.
	readerRate   = 20
	listingShare = 0.005
	// One reader in remoteReaderDivisor is at another site.
	remoteReaderDivisor = 4
	maxCreateSlowdown   = 2
	// smallCacheBytes bounds each cache of each of the hundreds of clients.
	smallCacheBytes = 16 * mebibyte
)

// SharedDirectoryOptions configures RunSharedDirectory.
type SharedDirectoryOptions struct {
	WriterCount, ReaderCount int
	// Duration is the length of each phase.
	Duration time.Duration
	Seed     uint64
}

// SharedDirectoryReport is the output of "bench shared-directory --json".
type SharedDirectoryReport struct {
	Verdicts
	CreateRateAlone       float64     `json:"creates_per_s_alone"`
	CreateRateWithReaders float64     `json:"creates_per_s_with_readers"`
	LocalReads            LoadSummary `json:"local_reads"`
	RemoteReads           LoadSummary `json:"remote_reads"`
}

// sharedDirectory is a directory in which each writer creates consecutively numbered files.
type sharedDirectory struct {
	path string
	seed uint64
	// savedCounts has each writer's number of closed files.
	savedCounts []atomic.Int64
}

// RunSharedDirectory measures the creates of many clients in one directory, without and with readers.
func (l Launcher) RunSharedDirectory(ctx context.Context, options SharedDirectoryOptions) (*SharedDirectoryReport, error) {
	if options.WriterCount < 1 || options.ReaderCount < remoteReaderDivisor || options.Duration <= 0 {
		return nil, fmt.Errorf("--writers must be at least 1, --readers at least %d and --duration positive, got %d, %d and %s",
			remoteReaderDivisor, options.WriterCount, options.ReaderCount, options.Duration)
	}
	report := &SharedDirectoryReport{Verdicts: Verdicts{Scenario: "shared-directory"}}
	err := l.runWithClients(ctx, "", sim.NewTopology(2), func(c *clientCluster) error {
		return c.measureSharedDirectory(ctx, options, report)
	})
	if err != nil {
		return nil, err
	}
	for _, reads := range []LoadSummary{report.LocalReads, report.RemoteReads} {
		report.addPromise("readers see every saved file, and no other", reads.isCorrect() && reads.Refused == 0,
			"%s; p99 %g ms", reads.formatCounts(), reads.P99Millis)
	}
	report.addTarget("creates are within 2x of the rate without readers", maxCreateSlowdown*report.CreateRateWithReaders >= report.CreateRateAlone,
		"%.0f/s with readers, %.0f/s without", report.CreateRateWithReaders, report.CreateRateAlone)
	return report, nil
}

func (c *clientCluster) newSmallClients(site string, count int) []*client.Client {
	for range count {
		c.clients = append(c.clients, c.connections[site].NewClient(client.Options{MetadataCacheBytes: smallCacheBytes, BlockCacheBytes: smallCacheBytes}))
	}
	return c.clients[len(c.clients)-count:]
}

func (c *clientCluster) measureSharedDirectory(ctx context.Context, options SharedDirectoryOptions, report *SharedDirectoryReport) (err error) {
	writers := c.newSmallClients(sourceSite, options.WriterCount)
	var alone, shared sharedDirectory
	for path, directory := range map[string]*sharedDirectory{"alone": &alone, "shared": &shared} {
		*directory = sharedDirectory{path, options.Seed, make([]atomic.Int64, len(writers))}
		if err := writers[0].Mkdir(ctx, path, 0o755); err != nil {
			return err
		}
	}
	c.reportProgress("Creating files with %d writers", len(writers))
	if report.CreateRateAlone, err = alone.measureCreates(ctx, writers, options.Duration); err != nil {
		return err
	}
	c.reportProgress("The same with %d readers", options.ReaderCount)
	remoteCount, start := options.ReaderCount/remoteReaderDivisor, time.Now()
	local := shared.startReaders(ctx, c.newSmallClients(sourceSite, options.ReaderCount-remoteCount))
	remote := shared.startReaders(ctx, c.newSmallClients(destinationSite, remoteCount))
	report.CreateRateWithReaders, err = shared.measureCreates(ctx, writers, options.Duration)
	stopLoads(local, remote)
	report.LocalReads, report.RemoteReads = summarizeLoads(start, time.Now(), local), summarizeLoads(start, time.Now(), remote)
	return errors.Join(err, alone.checkListing(ctx, writers[0]), shared.checkListing(ctx, writers[0]))
}

func formatSharedName(writer int, number int64) string { return fmt.Sprintf("%d.%d", writer, number) }

func (d *sharedDirectory) buildFile(writer int, number int64) (path string, content []byte) {
	path = d.path + "/" + formatSharedName(writer, number)
	return path, bytes.Repeat(fmt.Append(nil, d.seed, path), 64)
}

// measureCreates returns the files per second that writers save in a closed loop.
func (d *sharedDirectory) measureCreates(ctx context.Context, writers []*client.Client, duration time.Duration) (float64, error) {
	var totalCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for index, writer := range writers {
		group.Go(func() error {
			for time.Since(start) < duration {
				path, content := d.buildFile(index, d.savedCounts[index].Load())
				if err := writer.WriteFile(ctx, path, content, 0o644); err != nil {
					return err
				}
				d.savedCounts[index].Add(1)
				totalCount.Add(1)
			}
			return nil
		})
	}
	err := group.Wait()
	return roundValue(float64(totalCount.Load()) / time.Since(start).Seconds()), err
}

func (d *sharedDirectory) startReaders(ctx context.Context, readers []*client.Client) *pacedLoad {
	random := rand.New(rand.NewPCG(d.seed, uint64(len(readers))))
	// A client is one process, which lists once at a time.
	listingMutexes := make([]sync.Mutex, len(readers))
	return startPacedLoad(ctx, readerRate*float64(len(readers)), func() loadOperation {
		index, writer, isListing := random.IntN(len(readers)), random.IntN(len(d.savedCounts)), random.Float64() < listingShare
		if isListing && listingMutexes[index].TryLock() {
			return func(ctx context.Context) error {
				defer listingMutexes[index].Unlock()
				return d.checkListing(ctx, readers[index])
			}
		}
		return func(ctx context.Context) error { return d.checkNewestFile(ctx, readers[index], writer) }
	})
}

// checkNewestFile looks up a missing name, and reads the file that writer saved last.
func (d *sharedDirectory) checkNewestFile(ctx context.Context, reader *client.Client, writer int) error {
	savedCount := d.savedCounts[writer].Load()
	path, expected := d.buildFile(writer, savedCount-1)
	if _, err := reader.Stat(ctx, path+".lock"); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%q is not reported as missing", path+".lock"), err)
	}
	if savedCount == 0 {
		return nil
	}
	content, err := reader.ReadFile(ctx, path)
	if err == nil && !bytes.Equal(content, expected) {
		err = fmt.Errorf("%q at %s has %d bytes that differ from the %d written", path, reader.GetSite(), len(content), len(expected))
	}
	return err
}

// checkListing fails unless a listing has every file that was saved before it.
func (d *sharedDirectory) checkListing(ctx context.Context, reader *client.Client) error {
	savedCounts := make([]int64, len(d.savedCounts))
	for writer := range savedCounts {
		savedCounts[writer] = d.savedCounts[writer].Load()
	}
	entries, err := reader.ReadDir(ctx, d.path)
	if err != nil {
		return err
	}
	isListed := make(map[string]bool, len(entries))
	for _, entry := range entries {
		isListed[entry.Name()] = true
	}
	for writer, savedCount := range savedCounts {
		for number := range savedCount {
			if name := formatSharedName(writer, number); !isListed[name] {
				return fmt.Errorf("the listing of %q at %s lacks %q", d.path, reader.GetSite(), name)
			}
		}
	}
	return nil
}
