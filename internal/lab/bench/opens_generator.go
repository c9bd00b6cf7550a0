package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

const (
	// One file in largeFileInterval has largeFileFactor times the mean length of the others.
	largeFileInterval = 32
	largeFileFactor   = 16
	// popularityStride is a prime that spreads the popular files over the directories.
	popularityStride = 1_000_000_007
	// movingShotDivisor is the ratio between the file counts of the shot and the moving shot.
	movingShotDivisor = 10
)

// OpensOptions configures the data and the load of each generator.
type OpensOptions struct {
	// Directory is the root of the data. It, Seed and the counts and lengths of files must be those of the creation.
	Directory                                      string
	Seed                                           uint64
	FileCount, LibraryFileCount, FilesPerDirectory int
	FileBytes                                      int

	ClientCount, CacheMiB int
	// Rates has the opens per second of each stage. The last of LookupRates also applies to the later stages.
	Rates, LookupRates []float64
	SaveRate           float64
	// Concurrency is the number of closed-loop readers that open files in addition to Rates.
	Concurrency int
	// Duration is the length of a stage.
	Duration time.Duration
	// MoveInterval is the pause between two moves of the moving shot.
	MoveInterval time.Duration
}

// Validate names the first flag with an unusable value.
func (o *OpensOptions) Validate() error {
	switch {
	case min(o.FileCount, o.LibraryFileCount, o.FilesPerDirectory, o.FileBytes, o.CacheMiB) < 1:
		return errors.New("--files, --library-files, --files-per-directory, --file-bytes and --cache-mib must be at least 1")
	case min(o.ClientCount, o.Concurrency) < 0 || slices.Min(slices.Concat([]float64{o.SaveRate}, o.Rates, o.LookupRates)) < 0:
		return errors.New("--clients, --concurrency, --rates, --lookup-rates and --save-rate must not be negative")
	case o.Duration <= 0 || o.MoveInterval <= 0:
		return errors.New("--duration and --move-interval must be positive")
	}
	return nil
}

// OpensGenerator loads one site. Only one generator creates, saves and moves a shot and its moving shot, so that
// one knows which versions a read may return. All generators read the library, which generator 0 creates.
type OpensGenerator struct {
	Options OpensOptions
	// Index is unique among the generators.
	Index int
	// ShotIndex is the Index of the generator that writes this one's shot and moving shot.
	ShotIndex  int
	Connection *client.Connection
	MountPaths []string
	// Sites are the destinations of the moving shot.
	Sites []string
	// NodeAddresses are those of the site's nodes, for the class lan_round_trip. It may be empty.
	NodeAddresses []string
}

func (g *OpensGenerator) isShotWriter() bool { return g.Index == g.ShotIndex }

// loadedTree is a fileSet with its share of the reads and of the saves.
type loadedTree struct {
	*fileSet
	name                 string
	readShare, saveShare float64
}

// listTrees returns the shot, the moving shot and the library.
func (g *OpensGenerator) listTrees() []loadedTree {
	o := g.Options
	newSet := func(name string, fileCount int) *fileSet {
		return newFileSet(o.Directory+"/"+name, fileCount, o.FilesPerDirectory, o.Seed, func(random *rand.Rand) int {
			if random.IntN(largeFileInterval) == 0 {
				return largeFileFactor * o.FileBytes
			}
			return random.IntN(2 * o.FileBytes)
		})
	}
	return []loadedTree{
		{newSet(fmt.Sprint("shot-", g.ShotIndex), o.FileCount), "shot", 0.88, 0.9},
		{newSet(fmt.Sprint("moving-", g.ShotIndex), min(o.FileCount, o.LibraryFileCount)/movingShotDivisor+1), "moving", 0.02, 0.1},
		{newSet("library", o.LibraryFileCount), "library", 0.1, 0},
	}
}

// CreateFiles writes the generator's trees.
func (g *OpensGenerator) CreateFiles(ctx context.Context) error {
	creator := g.Connection.NewClient(client.Options{})
	err := creator.MkdirAll(ctx, g.Options.Directory, 0o755)
	// The trees start together: while any generator adds a root, the parent has no lease, and every path
	// through it costs the other sites a round trip.
	var creating errgroup.Group
	for _, tree := range g.listTrees() {
		if isLibrary := tree.name == "library"; err == nil && (isLibrary && g.Index == 0 || !isLibrary && g.isShotWriter()) {
			creating.Go(func() error { return tree.createFiles(ctx, creator) })
		}
	}
	return errors.Join(err, creating.Wait(), creator.Close(ctx))
}

// mountReader is a fileReader that makes system calls.
type mountReader string

func (m mountReader) GetSite() string { return string(m) }

func (m mountReader) ReadFile(_ context.Context, path string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(m), path))
}

func (m mountReader) Stat(_ context.Context, path string) (fs.FileInfo, error) {
	return os.Stat(filepath.Join(string(m), path))
}

// opensRun is the state of one RunLoad.
type opensRun struct {
	*OpensGenerator
	trees   []loadedTree
	clients []*client.Client
	readers []fileReader
	// operator moves the shot, and saves if there is no other Go client.
	operator *client.Client
	report   *OpensReport
}

// RunLoad runs the stages, the first at startTime. Merge the report to get its percentiles.
func (g *OpensGenerator) RunLoad(ctx context.Context, startTime time.Time) (*OpensReport, error) {
	run, err := g.startRun()
	if err != nil {
		return nil, err
	}
	sleepUntil(ctx, startTime)
	for range g.Options.Rates {
		run.runNextStage(ctx)
	}
	return run.report, run.closeClients(ctx)
}

func (g *OpensGenerator) startRun() (*opensRun, error) {
	if g.Options.ClientCount+len(g.MountPaths) == 0 {
		return nil, errors.New("--clients is 0 and there is no mount")
	}
	run := &opensRun{OpensGenerator: g, trees: g.listTrees(), operator: g.Connection.NewClient(client.Options{})}
	for range g.Options.ClientCount {
		created := g.Connection.NewClient(client.Options{MetadataCacheBytes: g.Options.CacheMiB << 20, BlockCacheBytes: g.Options.CacheMiB << 20})
		run.clients, run.readers = append(run.clients, created), append(run.readers, created)
	}
	for _, path := range g.MountPaths {
		run.readers = append(run.readers, mountReader(path))
	}
	// Versions continue above those of any earlier run on the same files.
	maxVersion := uint64(time.Now().UnixNano())
	run.report = &OpensReport{ClientCount: len(run.clients), MountCount: len(g.MountPaths)}
	for _, tree := range run.trees[:2] {
		if g.isShotWriter() {
			run.report.FileCount += len(tree.files)
		} else {
			maxVersion = math.MaxUint64
		}
		for index := range tree.files {
			tree.files[index].slots[0].started.Store(maxVersion)
		}
	}
	return run, nil
}

// runNextStage repeats the last rates once all have been used.
func (r *opensRun) runNextStage(ctx context.Context) {
	getRate := func(rates []float64) float64 { return rates[min(len(r.report.Stages), len(rates)-1)] }
	r.report.Stages = append(r.report.Stages, r.runStage(ctx, getRate(r.Options.Rates), getRate(r.Options.LookupRates)))
}

func (r *opensRun) closeClients(ctx context.Context) error {
	var closing errgroup.Group
	for _, open := range append(r.clients, r.operator) {
		closing.Go(func() error { return open.Close(ctx) })
	}
	return errors.Join(closing.Wait(), ctx.Err())
}

func (r *opensRun) runStage(ctx context.Context, rate, lookupRate float64) *OpensStage {
	stage := &OpensStage{Rate: rate, Seconds: r.Options.Duration.Seconds(), Classes: map[string]*LatencyRecord{}}
	startHits, startMisses := r.sumCacheCounts()
	startMountHits, startMountMisses, startErr := r.sumMountCacheCounts(ctx)
	var loads []*pacedLoad
	startClass := func(name string, rate float64, drawOperation func() loadOperation) {
		if rate > 0 {
			load := &pacedLoad{}
			load.startArrivals(ctx, rate, drawOperation, stage.getClass(name).addSample)
			loads = append(loads, load)
		}
	}
	for _, tree := range r.trees {
		startClass("open_"+tree.name, rate*tree.readShare, r.newReadSource(tree, tree.readFile))
		startClass("lookup_"+tree.name, lookupRate*tree.readShare, r.newReadSource(tree, tree.lookUpName))
		if r.isShotWriter() {
			startClass("save_"+tree.name, r.Options.SaveRate*tree.saveShare, func() loadOperation { return r.drawSave(tree) })
		}
	}
	if len(r.NodeAddresses) > 0 {
		startClass("lan_round_trip", lanProbeRate, func() loadOperation { return r.probeLAN })
	}
	stageContext, cancel := context.WithTimeout(ctx, r.Options.Duration)
	defer cancel()
	waitForReaders := r.startClosedLoop(ctx, stageContext.Done(), stage)
	if r.isShotWriter() {
		r.moveShot(stageContext, &stage.Moves)
	}
	<-stageContext.Done()
	stopLoads(loads...)
	waitForReaders()
	hits, misses := r.sumCacheCounts()
	stage.CacheHits, stage.CacheMisses = hits-startHits, misses-startMisses
	// A mount that failed or restarted shows in the outcomes. The stage then has no hit rate of mounts.
	if hits, misses, err := r.sumMountCacheCounts(ctx); err == nil && startErr == nil && hits >= startMountHits && misses >= startMountMisses {
		stage.MountHits, stage.MountMisses = hits-startMountHits, misses-startMountMisses
	}
	return stage
}

func (r *opensRun) sumMountCacheCounts(ctx context.Context) (hits, misses uint64, err error) {
	for _, path := range r.MountPaths {
		counts, err := control.GetCacheCounts.Invoke(ctx, path, struct{}{}, nil)
		if err != nil {
			return 0, 0, err
		}
		hits += counts.MetadataHits + counts.BlockHits
		misses += counts.MetadataMisses + counts.BlockMisses
	}
	return hits, misses, nil
}

func (r *opensRun) sumCacheCounts() (hits, misses uint64) {
	for _, open := range r.clients {
		counts := open.GetCacheCounts()
		hits += counts.MetadataHits + counts.BlockHits
		misses += counts.MetadataMisses + counts.BlockMisses
	}
	return hits, misses
}

// newReadSource returns a function that draws a uniformly chosen reader and a file by Zipf popularity.
func (r *opensRun) newReadSource(tree loadedTree, read func(context.Context, fileReader, int) error) func() loadOperation {
	fileCount := uint64(len(tree.files))
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), zipfExponent, 1, fileCount-1)
	return func() loadOperation {
		reader, index := r.readers[rand.IntN(len(r.readers))], int(zipf.Uint64()*popularityStride%fileCount)
		return func(ctx context.Context) error { return read(ctx, reader, index) }
	}
}

func (r *opensRun) drawSave(tree loadedTree) loadOperation {
	writer := r.operator
	if len(r.clients) > 0 {
		writer = r.clients[rand.IntN(len(r.clients))]
	}
	return func(ctx context.Context) error { return tree.writeFile(ctx, writer, rand.IntN(len(tree.files)), 0) }
}

// lookUpName verifies, with equal probability, the size of a file or the absence of a name beside it.
func (s *fileSet) lookUpName(ctx context.Context, reader fileReader, index int) error {
	path, isMissing := s.getFilePath(index), rand.IntN(2) == 0
	if isMissing {
		path += ".missing"
	}
	info, err := reader.Stat(ctx, path)
	switch {
	case isMissing && errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && (isMissing || info.Size() != int64(s.files[index].length)):
		return fmt.Errorf("%q at %s has the unexpected size %d", path, reader.GetSite(), info.Size())
	}
	return err
}

// moveShot hands the moving shot from site to site until ctx ends.
func (r *opensRun) moveShot(ctx context.Context, outcomes *Outcomes) {
	for pause := rand.N(r.Options.MoveInterval); sleepUntil(ctx, time.Now().Add(pause)); pause = r.Options.MoveInterval {
		if err := r.moveTree(ctx, r.trees[1].root); ctx.Err() == nil {
			outcomes.addResult(err)
		}
	}
}

func (r *opensRun) moveTree(ctx context.Context, root string) error {
	location, err := r.operator.Locate(ctx, root)
	if err != nil {
		return err
	}
	return r.operator.Move(ctx, root, r.Sites[(slices.Index(r.Sites, location.Owner)+1)%len(r.Sites)], nil)
}
