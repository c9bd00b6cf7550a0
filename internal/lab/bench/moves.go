package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
)

const (
	minEntriesPerSecond = 10_000
	minLinkPercent      = 80
	// writeLeaseDelay lets the write leases of a new tree end.
	writeLeaseDelay = 2 * time.Second
	// sampledFileCount files of a tree are checked after a command.
	sampledFileCount = 256
)

// MovesOptions configures RunMoves.
type MovesOptions struct {
	Cases      []string
	Link       wan.Shape
	ShardCount uint32
	Scale      float64
	Seed       uint64
}

// MovesReport is the output of "bench moves --json".
type MovesReport struct {
	Verdicts
	Results []MoveResult `json:"results"`
}

// MoveResult is that of one case.
type MoveResult struct {
	Name       string  `json:"name"`
	EntryCount int64   `json:"entries"`
	ByteCount  int64   `json:"bytes"`
	WANBytes   int64   `json:"wan_bytes"`
	Seconds    float64 `json:"seconds"`
	// CPUSeconds is that of all nodes and mounts.
	CPUSeconds float64 `json:"cpu_s"`
}

// moveCase is an operation at destinationSite on a tree that sourceSite has written.
type moveCase struct {
	name   string
	layout treeLayout
	// isBulk selects the target for bytes instead of that for entries.
	isBulk     bool
	run, check func(*moveRun) error
}

// moveRun is a case in progress. root is the path of its tree at destinationSite.
type moveRun struct {
	*environment
	ctx   context.Context
	root  string
	files []shotbench.File
}

var (
	manySmallFiles  = treeLayout{fanouts: []int{10, 10, 10}, fileCount: 100_000, minSize: 256, maxSize: 16 * kibibyte}
	manyDirectories = treeLayout{fanouts: []int{20, 20, 10}, fileCount: 20_000, minSize: 256, maxSize: 16 * kibibyte}

	moveCases = []moveCase{
		{"move-tree", treeLayout{[]int{10, 3, 4}, 600, 256, 16 * kibibyte}, false, (*moveRun).moveTree, (*moveRun).checkMove},
		{"move-small", manySmallFiles, false, (*moveRun).moveTree, (*moveRun).checkMove},
		{"move-directory", treeLayout{nil, 20_000, 256, 16 * kibibyte}, false, (*moveRun).moveTree, (*moveRun).checkMove},
		{"move-medium", treeLayout{[]int{10, 10}, 10_000, 80 * kibibyte, 128 * kibibyte}, true, (*moveRun).moveTree, (*moveRun).checkMove},
		{"move-large", treeLayout{[]int{4}, 100, 8 * mebibyte, 48 * mebibyte}, true, (*moveRun).moveTree, (*moveRun).checkMove},
		{"move-huge", treeLayout{nil, 1, 2048 * mebibyte, 2048 * mebibyte}, true, (*moveRun).moveTree, (*moveRun).checkMove},
		{"read-huge", treeLayout{nil, 1, 2048 * mebibyte, 2048 * mebibyte}, true, (*moveRun).readSample, func(*moveRun) error { return nil }},
		{"rm", manySmallFiles, false, (*moveRun).removeTree, (*moveRun).checkRemoval},
		{"rm-tree", manyDirectories, false, (*moveRun).removeTree, (*moveRun).checkRemoval},
		{"chmod", manySmallFiles, false, (*moveRun).changeMode, (*moveRun).checkMode},
		{"chmod-tree", manyDirectories, false, (*moveRun).changeMode, (*moveRun).checkMode},
	}
)

// ListMoveCases returns the cases of RunMoves.
func ListMoveCases() (names []string) {
	for _, c := range moveCases {
		names = append(names, c.name)
	}
	return names
}

// RunMoves measures each case on a new simulation, so that none finds the link's capacity measured or the disks busy.
func (l Launcher) RunMoves(ctx context.Context, options MovesOptions) (*MovesReport, error) {
	if err := checkScale(options.Scale); err != nil {
		return nil, err
	}
	var selected []moveCase
	for _, name := range options.Cases {
		index := slices.Index(ListMoveCases(), name)
		if index < 0 {
			return nil, fmt.Errorf("unknown case %q, expected one of %q", name, ListMoveCases())
		}
		selected = append(selected, moveCases[index])
	}
	topology := sim.NewTopology(2)
	topology.ShardCount, topology.HasMetrics = options.ShardCount, true
	topology.Links = []sim.LinkTopology{{A: sourceSite, B: destinationSite, RTT: &tomlfile.Duration{Duration: options.Link.RTT}, Mbit: &options.Link.Mbit}}
	report := &MovesReport{Verdicts: Verdicts{Scenario: "moves"}}
	for _, c := range selected {
		launcher := l
		if l.Directory != "" {
			launcher.Directory = filepath.Join(l.Directory, c.name)
		}
		err := launcher.runScenario(ctx, topology, func(e *environment) error {
			result, err := e.measureMoveCase(ctx, c, options)
			if err == nil {
				report.addResult(c, result, options.Link)
				e.reportProgress("%s: %s", c.name, report.Requirements[len(report.Requirements)-1].Measured)
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.name, err)
		}
	}
	return report, nil
}

func (e *environment) measureMoveCase(ctx context.Context, c moveCase, options MovesOptions) (MoveResult, error) {
	built := SuiteOptions{Scale: options.Scale}.scaleLayout(c.layout).buildTree(options.Seed, rand.New(rand.NewPCG(options.Seed, 0)))
	result, source := MoveResult{Name: c.name}, e.getPath(sourceSite, 1, c.name)
	run := &moveRun{environment: e, ctx: ctx, root: e.getPath(destinationSite, 1, c.name), files: built.listFiles()}
	if err := built.writeFiles(ctx, source); err != nil {
		return result, err
	}
	time.Sleep(writeLeaseDelay)
	location, err := e.Program.LocateSubtree(ctx, source)
	if err != nil {
		return result, err
	}
	result.EntryCount, result.ByteCount = location.FragmentsBySite[sourceSite], location.BytesBySite[sourceSite]
	startBytes, err := e.getLinkBytes()
	if err != nil {
		return result, err
	}
	e.reportProgress("Measuring %s", c.name)
	start := time.Now()
	usage, err := e.measureUsage(func() error { return c.run(run) })
	if err != nil {
		return result, err
	}
	result.Seconds = time.Since(start).Seconds()
	result.CPUSeconds = (usage.Nodes.getCoreCount() + usage.Mounts.getCoreCount()) * result.Seconds
	endBytes, err := e.getLinkBytes()
	result.WANBytes = endBytes - startBytes
	return result, errors.Join(err, c.check(run))
}

func (report *MovesReport) addResult(c moveCase, result MoveResult, link wan.Shape) {
	report.Results = append(report.Results, result)
	entryRate, mbit := float64(result.EntryCount)/result.Seconds, float64(result.ByteCount)*8e-6/result.Seconds
	measured := fmt.Sprintf("%.2f s for %d entries and %d MiB: %.0f entries/s, %.0f Mbit/s; %.1f CPU-s, %d MiB on the link",
		result.Seconds, result.EntryCount, result.ByteCount/mebibyte, entryRate, mbit, result.CPUSeconds, result.WANBytes/mebibyte)
	if c.isBulk {
		report.addTarget(fmt.Sprintf("%s: %d%% of the link", c.name, minLinkPercent), mbit >= link.Mbit*minLinkPercent/100, "%s", measured)
	} else {
		report.addTarget(fmt.Sprintf("%s: %d entries/s", c.name, minEntriesPerSecond), entryRate >= minEntriesPerSecond, "%s", measured)
	}
}

func (r *moveRun) moveTree() error {
	_, err := r.Program.RunCommand(r.ctx, "move", r.root, "--to", destinationSite, "--wait")
	return err
}

func (r *moveRun) checkMove() error {
	location, err := r.Program.LocateSubtree(r.ctx, r.root)
	if err == nil && (!location.HasAllBytesAt(destinationSite) || len(location.FragmentsBySite) != 1) {
		err = fmt.Errorf("after the move to %s, the tree is owned as %v", destinationSite, location)
	}
	return errors.Join(err, r.readSample())
}

// visitSample calls visit for up to sampledFileCount files, concurrently.
func (r *moveRun) visitSample(visit func(file shotbench.File, buffer []byte) error) error {
	var sample []shotbench.File
	for files := range slices.Chunk(r.files, max(len(r.files)/sampledFileCount, 1)) {
		sample = append(sample, files[0])
	}
	_, err := runThreads(r.ctx, treeWriterCount, sample, func(file shotbench.File, buffer []byte) (int64, error) { return 0, visit(file, buffer) })
	return err
}

func (r *moveRun) readSample() error {
	return r.visitSample(func(file shotbench.File, buffer []byte) error {
		_, err := file.Verify(r.root, buffer)
		return err
	})
}

func (r *moveRun) removeTree() error {
	_, err := r.Program.RunCommand(r.ctx, "rm", "-r", r.root)
	return err
}

func (r *moveRun) checkRemoval() error {
	if _, err := os.Lstat(r.root); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("lstat of the removed %q gave %v", r.root, err) //nolint:errorlint // It may be nil.
	}
	return nil
}

func (r *moveRun) changeMode() error {
	_, err := r.Program.RunCommand(r.ctx, "chmod", "-R", "g+w", r.root)
	return err
}

func (r *moveRun) checkMode() error {
	const groupWriteBit = 0o020
	return r.visitSample(func(file shotbench.File, _ []byte) error {
		info, err := os.Lstat(file.GetPath(r.root))
		if err == nil && info.Mode()&groupWriteBit == 0 {
			err = fmt.Errorf("%q has the mode %v after chmod g+w", file.GetPath(r.root), info.Mode())
		}
		return err
	})
}
