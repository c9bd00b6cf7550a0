package cache

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// testDemoted has the ages of demoted replicas of one block, by isReused, oldest first.
type testDemoted map[bool][]time.Duration

func (demoted testDemoted) GetDemotedBytes(isReused bool) int64 {
	return int64(len(demoted[isReused])) * block.Size
}

func (demoted testDemoted) GetOldestDemoted(isReused bool) (time.Duration, bool, error) {
	return demoted[isReused][0], true, nil
}

func (demoted testDemoted) EvictOldestDemoted(isReused bool) error {
	demoted[isReused] = demoted[isReused][1:]
	return nil
}

type testCache struct {
	*Cache
	test       testing.TB
	limitBytes int64
	demoted    testDemoted
	fatalErrs  chan error
}

func requireNoError(test testing.TB, err error) {
	test.Helper()
	if err != nil {
		test.Fatal(err)
	}
}

func openTestCache(test testing.TB, directory string, limitBytes int64) *testCache {
	test.Helper()
	tested := &testCache{test: test, limitBytes: limitBytes, demoted: testDemoted{}, fatalErrs: make(chan error, 1000)}
	var err error
	tested.Cache, err = Open(Config{
		Directory: directory, IndexFileSystem: vfs.Default, Demoted: tested.demoted,
		Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { tested.fatalErrs <- err },
	})
	requireNoError(test, err)
	test.Cleanup(func() { requireNoError(test, tested.Close()) })
	return tested
}

// restart closes the cache, calls change and opens the cache again.
func (tested *testCache) restart(change func()) {
	tested.test.Helper()
	requireNoError(tested.test, tested.Close())
	change()
	var err error
	tested.Cache, err = Open(tested.config)
	requireNoError(tested.test, err)
}

func (tested *testCache) advanceTime(duration time.Duration) { tested.startTimeNs += uint64(duration) }

// newExtent returns an extent whose content depends only on the arguments.
func newExtent(sequence, length int) (*pb.Extent, block.Run) {
	extent, data := &pb.Extent{Mount: 1, Sequence: uint64(sequence), Length: uint32(length)}, make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(sequence), byte(sequence >> 8)}).Read(data) // It never fails.
	return extent, block.NewRun(block.GetID(extent), data)
}

func (tested *testCache) addRun(extent *pb.Extent, run block.Run, purpose Purpose) error {
	release, err := tested.Reserve(GetDiskBytes(int64(len(run.Data))), purpose, tested.limitBytes)
	if err != nil {
		return err
	}
	defer release()
	return tested.Write(extent, run, purpose)
}

// hasRun fails the test if the cache returns other bytes than expected.
func (tested *testCache) hasRun(extent *pb.Extent, expected block.Run) bool {
	actual := block.NewEmptyRun(expected.GetRange(), make([]byte, len(expected.Data)))
	isHit := tested.Read(extent, actual)
	if isHit && (!bytes.Equal(actual.Data, expected.Data) || !slices.Equal(actual.Checksums, expected.Checksums)) {
		tested.test.Errorf("blocks %v of extent %d have wrong content", expected.GetRange(), extent.Sequence)
	}
	return isHit
}

// request acts as a node does for the extents [first, end) of one block, and returns how many it fetched.
func (tested *testCache) request(purpose Purpose, first, end int) (fetchCount int) {
	tested.test.Helper()
	for sequence := first; sequence < end; sequence++ {
		extent, run := newExtent(sequence, block.Size)
		if !tested.hasRun(extent, run) {
			err := tested.addRun(extent, run, purpose)
			if err == nil || purpose == Read {
				fetchCount++
			}
			if !errors.Is(err, ErrRefused) {
				requireNoError(tested.test, err)
			}
		}
		tested.RecordUse(extent, run.GetRange(), purpose)
	}
	return fetchCount
}

func (tested *testCache) requireFetchCount(purpose Purpose, first, end, expectedCount int) {
	tested.test.Helper()
	if fetchCount := tested.request(purpose, first, end); fetchCount != expectedCount {
		tested.test.Fatalf("requests of [%d, %d) with purpose %d fetched %d blocks, expected %d", first, end, purpose, fetchCount, expectedCount)
	}
}

func (tested *testCache) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(tested.directory, pattern))
	requireNoError(tested.test, err)
	return paths
}

// requireExactSpace compares GetByteCount with the blocks that the segments have on the disk.
func (tested *testCache) requireExactSpace() {
	tested.test.Helper()
	requireNoError(tested.test, tested.Reclaim())
	var diskBytes int64
	paths := tested.listFiles("segments/*")
	for _, path := range paths {
		var status syscall.Stat_t
		requireNoError(tested.test, syscall.Stat(path, &status))
		diskBytes += status.Blocks * 512
	}
	// The file system needs some blocks to describe the holes.
	if byteCount := tested.GetByteCount(); byteCount > tested.limitBytes || diskBytes > byteCount+int64(len(paths))*4*pageLength {
		tested.test.Fatalf("%d segments have %d bytes, the cache counts %d, and its limit is %d", len(paths), diskBytes, byteCount, tested.limitBytes)
	}
}

func TestRandomOperationsKeepContentAndSpace(t *testing.T) {
	t.Parallel()
	tested := openTestCache(t, t.TempDir(), 12<<20)
	extents, runs := make([]*pb.Extent, 24), make([]block.Run, 24)
	for sequence := range extents {
		extents[sequence], runs[sequence] = newExtent(sequence, 1+sequence*sequence*9_001)
	}
	for round := range uint64(4) {
		var group errgroup.Group
		for worker := range uint64(4) {
			group.Go(func() error {
				random := rand.New(rand.NewPCG(round, worker))
				for range 300 {
					index, purpose := random.IntN(len(extents)), Purpose(random.IntN(int(purposeCount)))
					blockCount := runs[index].GetRange().End
					first := random.Uint32N(blockCount)
					extent, run := extents[index], runs[index].Slice(block.Range{First: first, End: min(first+1+random.Uint32N(5), blockCount)})
					if random.IntN(20) == 0 {
						tested.Remove(extent)
					} else if tested.hasRun(extent, run) {
						tested.RecordUse(extent, run.GetRange(), purpose)
					} else if err := tested.addRun(extent, run, purpose); err != nil && !errors.Is(err, ErrRefused) {
						return err
					}
				}
				return nil
			})
		}
		requireNoError(t, group.Wait())
		tested.restart(func() {})
		tested.requireExactSpace()
	}
	requireNoError(t, tested.Trim(0))
	tested.requireExactSpace()
	if segments := tested.listFiles("segments/*"); len(segments) > 1 || tested.state.Load().EndPosition < 2*segmentLength {
		t.Errorf("an empty cache that ends at position %d has the segments %v", tested.state.Load().EndPosition, segments)
	}
}

func TestRestartKeepsBlocksAndTheirOrder(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireNoError(t, os.MkdirAll(directory+"/1234/0", 0o700))
	tested := openTestCache(t, directory, 10*block.Size)
	tested.requireFetchCount(Read, 0, 10, 10)
	tested.requireFetchCount(Read, 0, 2, 0)
	tested.restart(func() {})
	tested.requireFetchCount(Read, 10, 13, 3)
	tested.requireFetchCount(Read, 0, 2, 0)
	tested.requireFetchCount(Read, 5, 13, 0)
	if _, err := os.Stat(directory + "/1234"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the cache of format 1 was not deleted: %v", err)
	}
}

func TestCrashLosesOnlyCachedBlocks(t *testing.T) {
	t.Parallel()
	// Each change gets a cache with 20 blocks, and a copy of its index from when it had 10.
	for name, test := range map[string]struct {
		change             func(tested *testCache, oldIndex string) error
		expectedFetchCount int
	}{
		"lost rows": {func(tested *testCache, oldIndex string) error {
			return errors.Join(os.RemoveAll(tested.directory+"/index"), os.Rename(oldIndex, tested.directory+"/index"))
		}, 10},
		"lost bytes": {func(tested *testCache, _ string) error { return os.Truncate(tested.getSegmentPath(0), 15*block.Size+1) }, 5},
		"other bytes": {func(tested *testCache, _ string) error {
			_, first := newExtent(0, block.Size)
			return os.WriteFile(tested.getSegmentPath(0), bytes.Repeat(first.Data, 20), 0o600)
		}, 19},
		"lost index": {func(tested *testCache, _ string) error { return os.RemoveAll(tested.directory + "/index") }, 20},
		"corrupt manifest": {func(tested *testCache, _ string) (err error) {
			for _, path := range tested.listFiles("index/MANIFEST-*") {
				err = errors.Join(err, os.WriteFile(path, []byte("not a manifest"), 0o600))
			}
			return err
		}, 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tested, oldIndex := openTestCache(t, t.TempDir(), 1<<30), t.TempDir()+"/index"
			tested.request(Read, 0, 10)
			tested.restart(func() { requireNoError(t, os.CopyFS(oldIndex, os.DirFS(tested.directory+"/index"))) })
			tested.request(Read, 10, 20)
			tested.restart(func() { requireNoError(t, test.change(tested, oldIndex)) })
			tested.requireExactSpace()
			tested.requireFetchCount(Read, 0, 20, test.expectedFetchCount)
			tested.requireFetchCount(Read, 0, 20, 0)
			tested.requireExactSpace()
		})
	}
}

func TestCorruptTableIsDiscardedAtNextStart(t *testing.T) {
	t.Parallel()
	tested := openTestCache(t, t.TempDir(), 1<<30)
	tested.request(Read, 0, 300)
	requireNoError(t, tested.index.Flush())
	tested.restart(func() {
		for _, path := range tested.listFiles("index/*.sst") {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte("corruption"), 10)
			requireNoError(t, errors.Join(err, file.Close()))
		}
	})
	if tested.hasRun(newExtent(0, block.Size)) || len(tested.fatalErrs) == 0 && tested.GetByteCount() > 0 {
		t.Fatal("the corruption was not detected")
	}
	tested.restart(func() {})
	tested.requireFetchCount(Read, 0, 300, 300)
}

// BenchmarkFill writes extents of 100 KB into a cache that evicts as many.
func BenchmarkFill(b *testing.B) {
	for _, limitMiB := range []int64{16, 1024} {
		b.Run(fmt.Sprint(limitMiB, "MiB"), func(b *testing.B) {
			tested, data := openTestCache(b, b.TempDir(), limitMiB<<20), make([]byte, 100_000)
			addExtents := func(count int) {
				var group errgroup.Group
				group.SetLimit(16)
				for range count {
					group.Go(func() error {
						extent := &pb.Extent{Mount: rand.Uint64(), Length: uint32(len(data))}
						return tested.addRun(extent, block.NewRun(block.GetID(extent), data), Explicit)
					})
				}
				requireNoError(b, group.Wait())
			}
			addExtents(int(tested.limitBytes) / len(data))
			b.SetBytes(int64(len(data)))
			b.ResetTimer()
			addExtents(b.N)
		})
	}
}

// BenchmarkOpen opens a cache with the rows of extentCount extents of 100 KB, and looks one up.
func BenchmarkOpen(b *testing.B) {
	for _, extentCount := range []int{10_000, 10_000_000} {
		b.Run(fmt.Sprint(extentCount), func(b *testing.B) {
			tested, blocks := openTestCache(b, b.TempDir(), 1<<50), block.Range{End: 2}
			getExtent := func(index int) *pb.Extent {
				return &pb.Extent{Mount: uint64(index/1000) * 0x9e3779b97f4a7c15, Sequence: uint64(index), Length: 100_000}
			}
			for first := 0; first < extentCount; first += 1000 {
				requireNoError(b, tested.updateIndex(func(update *indexUpdate) {
					for index := first; index < first+1000; index++ {
						for part := range splitIntoChunks(getExtent(index), blocks) {
							chunk := update.allocateChunk(part.chunkLength)
							chunk.PresentBlocks, chunk.Checksums, chunk.Queue = part.getMask(), []uint32{rand.Uint32(), rand.Uint32()}, queueReadOnce
							update.enqueueChunk(part.key, chunk)
						}
					}
				}))
			}
			for b.Loop() {
				tested.restart(func() {})
				if !tested.GetPresence(getExtent(rand.IntN(extentCount)), blocks)[0] {
					b.Fatal("a row is missing")
				}
			}
			var usage syscall.Rusage
			requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MiB")
			b.ReportMetric(float64(tested.index.Metrics().DiskSpaceUsage())/(1<<20), "index-MiB")
		})
	}
}
