package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const (
	readerCount = 16
	// settleDelay lets write leases end before a read, and prefetching end after it.
	settleDelay     = 1500 * time.Millisecond
	publishInterval = 200 * time.Millisecond
	tileLength      = 64 * kibibyte
	// The reads of repeatedShapeName are made at the writing site first, handoverDelay earlier.
	repeatedShapeName = "tiles"
	handoverDelay     = 5 * time.Second
	// partialShare is the share of each large file that the partial readers read.
	partialShare = 0.03
)

// SuiteOptions configures RunShapes and RunTools.
type SuiteOptions struct {
	ShotOptions
	// Names selects cases. It is empty for all of them.
	Names []string
	// Scale multiplies the number of files.
	Scale float64
}

// SuiteResult is one case of "bench shapes" or "bench tools".
type SuiteResult struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"wall_s"`
	// Bytes is what the application read. WANBytes includes prefetching that outlasted it.
	Bytes    int64 `json:"bytes,omitempty"`
	WANBytes int64 `json:"wan_bytes"`
	// RooflineSeconds is Bytes divided by the bandwidth, plus four round trips. For local changes, it is one commit per file.
	RooflineSeconds float64 `json:"roofline_s,omitempty"`
	// LongestStallMillis is the longest call on another file meanwhile.
	LongestStallMillis float64 `json:"longest_stall_ms,omitempty"`
}

// SuiteReport is the output of "bench shapes --json" and "bench tools --json".
type SuiteReport struct {
	Scenario string        `json:"scenario"`
	Seed     uint64        `json:"seed"`
	Results  []SuiteResult `json:"results"`
}

// shapeRead is one cold read of a tree that was written at another site.
type shapeRead struct {
	tree   tree
	random *rand.Rand
	// root and sourceRoot are the tree at the reading site and at the writing site.
	root, sourceRoot string
	// otherRoots has the tree at the remaining sites.
	otherRoots []string
}

type shape struct {
	name   string
	layout treeLayout
	read   func(shapeRead, context.Context) (int64, error)
}

var (
	libraryLayout = treeLayout{[]int{20, 25, 4}, 100_000, 64, 4 * kibibyte}
	textureLayout = treeLayout{[]int{4}, 32, 32 * mebibyte, 128 * mebibyte}
	shapes        = []shape{
		{"scatter", libraryLayout, shapeRead.readScattered},
		{"deep", treeLayout{[]int{2, 1, 2, 1, 2, 1, 2, 1, 2, 1}, 3000, 2 * kibibyte, 2 * mebibyte}, shapeRead.readDirectories},
		{"wide", treeLayout{[]int{16, 16}, 3000, 2 * kibibyte, 2 * mebibyte}, shapeRead.readDirectories},
		{"flat", treeLayout{nil, 20_000, kibibyte, 128 * kibibyte}, shapeRead.readDirectories},
		{"frames", treeLayout{nil, 100, 6 * mebibyte, 8 * mebibyte}, shapeRead.readInOrder},
		{"huge", treeLayout{nil, 1, 1024 * mebibyte, 1024 * mebibyte}, shapeRead.readInOrder},
		{"mmap", treeLayout{[]int{3, 4}, 1200, 4 * kibibyte, 4 * mebibyte}, shapeRead.readMappings},
		{"tenth", treeLayout{[]int{5, 10}, 5000, kibibyte, mebibyte}, shapeRead.readTenth},
		{"heads", textureLayout, shapeRead.readHeads},
		{"tiles-unseen", textureLayout, shapeRead.readTiles},
		{repeatedShapeName, textureLayout, shapeRead.readTiles},
		{"published", treeLayout{[]int{200}, 10_000, 64, 16 * kibibyte}, shapeRead.readWhilePublishing},
	}
)

// ListShapeNames returns the cases of RunShapes.
func ListShapeNames() (names []string) {
	for _, s := range shapes {
		names = append(names, s.name)
	}
	return names
}

func (o SuiteOptions) checkSuite(knownNames []string) error {
	for _, name := range o.Names {
		if !slices.Contains(knownNames, name) {
			return fmt.Errorf("unknown case %q, expected one of %q", name, knownNames)
		}
	}
	if err := checkScale(o.Scale); err != nil {
		return err
	}
	if o.SiteCount < 2 || o.SiteCount > sim.DefaultSiteCount {
		return fmt.Errorf("--sites must be from 2 to %d, got %d", sim.DefaultSiteCount, o.SiteCount)
	}
	return nil
}

func checkScale(scale float64) error {
	if !(scale > 0 && scale <= 100) {
		return fmt.Errorf("--scale must be above 0 and at most 100, got %g", scale)
	}
	return nil
}

func (o SuiteOptions) getRooflineSeconds(byteCount int64) float64 {
	return roundValue((o.Link.GetTransmissionTime(byteCount) + rooflineRoundTrips*o.Link.RTT).Seconds())
}

func (o SuiteOptions) isSelected(name string) bool {
	return len(o.Names) == 0 || slices.Contains(o.Names, name)
}

// scaleLayout scales the number of files, or the size of a single one.
func (o SuiteOptions) scaleLayout(layout treeLayout) treeLayout {
	if layout.fileCount == 1 {
		layout.minSize = int64(float64(layout.minSize)*o.Scale) + 1
		layout.maxSize = layout.minSize
	} else {
		layout.fileCount = max(int(float64(layout.fileCount)*o.Scale), 1)
	}
	return layout
}

// RunShapes measures cold reads of trees and access patterns that differ from shotbench's.
func (l Launcher) RunShapes(ctx context.Context, options SuiteOptions) (*SuiteReport, error) {
	if err := options.checkSuite(ListShapeNames()); err != nil {
		return nil, err
	}
	report := &SuiteReport{Scenario: "shapes", Seed: options.Seed}
	return report, l.runScenario(ctx, options.buildTopology(), func(e *environment) error {
		for index, s := range shapes {
			if !options.isSelected(s.name) {
				continue
			}
			source := rand.NewPCG(options.Seed, uint64(index))
			random := rand.New(source)
			read := shapeRead{
				tree: options.scaleLayout(s.layout).buildTree(options.Seed, random), random: random,
				root: e.getPath(destinationSite, 1, s.name), sourceRoot: e.getPath(sourceSite, 1, s.name),
			}
			for _, site := range e.topology.GetSiteNames()[2:] {
				read.otherRoots = append(read.otherRoots, e.getPath(site, 1, s.name))
			}
			if err := read.tree.writeFiles(ctx, read.sourceRoot); err != nil {
				return fmt.Errorf("write %s: %w", s.name, err)
			}
			if s.name == repeatedShapeName {
				earlier := shapeRead{tree: read.tree, random: rand.New(new(*source)), root: read.sourceRoot}
				if _, err := s.read(earlier, ctx); err != nil {
					return fmt.Errorf("read %s at its own site: %w", s.name, err)
				}
				time.Sleep(handoverDelay)
			}
			result, err := e.measureCase(s.name, func() (int64, error) { return s.read(read, ctx) })
			if err != nil {
				return err
			}
			result.RooflineSeconds = options.getRooflineSeconds(result.Bytes)
			report.Results = append(report.Results, result)
		}
		return nil
	})
}

func (e *environment) measureCase(name string, run func() (int64, error)) (SuiteResult, error) {
	time.Sleep(settleDelay)
	startBytes, startErr := e.getLinkBytes()
	startTime := time.Now()
	byteCount, err := run()
	if err != nil {
		return SuiteResult{}, fmt.Errorf("%s: %w", name, err)
	}
	result := SuiteResult{Name: name, Seconds: roundValue(time.Since(startTime).Seconds()), Bytes: byteCount}
	e.reportProgress("%s: %.2f s", name, result.Seconds)
	time.Sleep(settleDelay)
	endBytes, endErr := e.getLinkBytes()
	result.WANBytes = endBytes - startBytes
	return result, errors.Join(startErr, endErr)
}

func (r shapeRead) verifyFile(file shotbench.File, buffer []byte) (int64, error) {
	return file.Verify(r.root, buffer)
}

// readScattered reads a twentieth of the files in random order on one thread, each after two failed lookups.
func (r shapeRead) readScattered(ctx context.Context) (int64, error) {
	files := shuffleItems(r.random, r.tree.listFiles())
	return runThreads(ctx, 1, files[:len(files)/20+1], func(file shotbench.File, buffer []byte) (int64, error) {
		if err := errors.Join(file.VerifyMissing(r.root, ".override"), file.VerifyMissing(r.root, ".local")); err != nil {
			return 0, err
		}
		return r.verifyFile(file, buffer)
	})
}

// readDirectories reads the directories in random order, and the files of each in random order.
func (r shapeRead) readDirectories(ctx context.Context) (int64, error) {
	for _, leaf := range r.tree {
		shuffleItems(r.random, leaf)
	}
	return runThreads(ctx, readerCount, shuffleItems(r.random, r.tree).listFiles(), r.verifyFile)
}

func (r shapeRead) readInOrder(ctx context.Context) (int64, error) {
	return runThreads(ctx, 1, r.tree.listFiles(), r.verifyFile)
}

func (r shapeRead) readMappings(ctx context.Context) (int64, error) {
	return runThreads(ctx, readerCount, shuffleItems(r.random, r.tree).listFiles(), func(file shotbench.File, _ []byte) (int64, error) {
		return file.VerifyMapping(r.root)
	})
}

func (r shapeRead) readTenth(ctx context.Context) (int64, error) {
	r.tree = shuffleItems(r.random, r.tree)[:(len(r.tree)+9)/10]
	return r.readDirectories(ctx)
}

// readParts reads partialShare of each file, in tiles that getTile chooses among tileCount.
func (r shapeRead) readParts(ctx context.Context, getTile func(index, tileCount int64) int64) (int64, error) {
	type part struct {
		file    shotbench.File
		offsets []int64
	}
	var parts []part
	for _, file := range shuffleItems(r.random, r.tree.listFiles()) {
		offsets := make([]int64, int(partialShare*float64(file.GetSize())/tileLength))
		for index := range offsets {
			offsets[index] = getTile(int64(index), file.GetSize()/tileLength) * tileLength
		}
		parts = append(parts, part{file, offsets})
	}
	return runThreads(ctx, readerCount, parts, func(next part, buffer []byte) (int64, error) {
		return next.file.VerifyRanges(r.root, buffer[:tileLength], next.offsets)
	})
}

func (r shapeRead) readHeads(ctx context.Context) (int64, error) {
	return r.readParts(ctx, func(index, _ int64) int64 { return index })
}

func (r shapeRead) readTiles(ctx context.Context) (int64, error) {
	return r.readParts(ctx, func(_, tileCount int64) int64 { return r.random.Int64N(tileCount) })
}

// readWhilePublishing has every other site read the library, each on one thread, while the source
// renames a new asset into its top directory every publishInterval.
func (r shapeRead) readWhilePublishing(ctx context.Context) (byteCount int64, err error) {
	publishing, stopPublishing := context.WithCancel(ctx)
	var publisher, readers errgroup.Group
	publisher.Go(func() error {
		for index := 0; publishing.Err() == nil; index++ {
			asset := treeLayout{nil, 5, kibibyte, 16 * kibibyte}.buildTree(uint64(index), rand.New(rand.NewPCG(uint64(index), 0)))
			temporary := fmt.Sprintf("%s/new%d.tmp", r.sourceRoot, index)
			if err := errors.Join(asset.writeFiles(ctx, temporary), os.Rename(temporary, fmt.Sprintf("%s/new%d", r.sourceRoot, index))); err != nil {
				return err
			}
			time.Sleep(publishInterval)
		}
		return nil
	})
	for index, root := range append([]string{r.root}, r.otherRoots...) {
		reader := shapeRead{tree: r.tree, random: rand.New(rand.NewPCG(r.random.Uint64(), 0)), root: root}
		readers.Go(func() error {
			count, err := reader.readScattered(ctx)
			if index == 0 {
				byteCount = count
			}
			return err
		})
	}
	err = readers.Wait()
	stopPublishing()
	return byteCount, errors.Join(err, publisher.Wait())
}

// PrintTable writes the report as text.
func (r *SuiteReport) PrintTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CASE\tSECONDS\tWAN MB\tREAD MB\tROOFLINE S")
	for _, result := range r.Results {
		fmt.Fprintf(table, "%s\t%.2f\t%s", result.Name, result.Seconds, formatMegabytes(result.WANBytes))
		if result.Bytes > 0 {
			fmt.Fprintf(table, "\t%s\t%.2f", formatMegabytes(result.Bytes), result.RooflineSeconds)
		} else if result.RooflineSeconds > 0 {
			fmt.Fprintf(table, "\t\t%.2f", result.RooflineSeconds)
		}
		if result.LongestStallMillis > 0 {
			fmt.Fprintf(table, "\t(longest stall: %.0f ms)", result.LongestStallMillis)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
