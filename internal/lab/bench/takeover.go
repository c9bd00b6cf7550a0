package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
)

const (
	// A tool may take toolTimeFactor times its time at the shot's first site, plus toolTimeAllowance and the transfer of the tree.
	toolTimeFactor    = 1.25
	toolTimeAllowance = 3 * time.Second
	// A tool is stopped after toolTimeoutFactor times its limit, so that a run of an earlier release ends.
	toolTimeoutFactor = 4
	// handoverPause separates the last change at the first site from the work at the second.
	handoverPause = 2 * placement.BaseDwell
)

// shotLayout has 2,249 entries, and 67 MB.
var shotLayout = treeLayout{[]int{8, 5, 5}, 2000, 128, 256 * kibibyte}

// takeoverTool is a program that changes a whole tree.
type takeoverTool struct {
	name string
	// script gets the tree as $1, and a local directory with the next version of its files as $2.
	script string
	// check reads the tree at root through another mount.
	check func(r *takeoverRun, ctx context.Context, root string) error
}

var takeoverTools = []takeoverTool{
	{"chmod", `chmod -R o= "$1"`, func(r *takeoverRun, ctx context.Context, root string) error {
		return r.checkEntries(ctx, root, func(info fs.FileInfo) bool { return info.Mode()&0o007 == 0 })
	}},
	{"touch", `find "$1" -type f -exec touch -d @86400 {} +`, func(r *takeoverRun, ctx context.Context, root string) error {
		return r.checkEntries(ctx, root, func(info fs.FileInfo) bool { return info.IsDir() || info.ModTime().Unix() == 86400 })
	}},
	{"link", `cp -al "$1" "$1.links"`, func(r *takeoverRun, ctx context.Context, root string) error {
		return r.checkEntries(ctx, root+".links", func(info fs.FileInfo) bool { return info.IsDir() || getLinkCount(info) == 2 })
	}},
	{"rename", `find "$1" -type f | perl -lne 'rename $_, "$_.old" and rename "$_.old", $_ or die $!'`, (*takeoverRun).verifyShot},
	{"rsync", `rsync -r --ignore-times "$2/" "$1"`, func(r *takeoverRun, ctx context.Context, root string) error {
		return r.nextVersion.verifyFiles(ctx, root)
	}},
	{"rm", `rm -r "$1"`, func(_ *takeoverRun, _ context.Context, root string) error { return checkRemoved(root) }},
}

// takeoverWorkloads are the cases other than takeoverTools. They run after those, because "import" adds files to takeoverRun.scratch.
var takeoverWorkloads = []struct {
	name    string
	measure func(*takeoverRun, context.Context) error
}{
	{"artist", (*takeoverRun).measureArtist},
	{"saves", (*takeoverRun).measureScatteredSaves},
	{"frames", (*takeoverRun).measureFarm},
	{"import", (*takeoverRun).measureImports},
}

// ListTakeoverCases returns the cases of RunTakeover.
func ListTakeoverCases() (names []string) {
	for _, tool := range takeoverTools {
		names = append(names, tool.name)
	}
	for _, workload := range takeoverWorkloads {
		names = append(names, workload.name)
	}
	return names
}

// takeoverRun has two trees for each case, both written at the source site. One is changed there, and one at the destination.
type takeoverRun struct {
	*environment
	SuiteOptions
	report            *Verdicts
	shot, nextVersion tree
	// scratch is a local directory with nextVersion.
	scratch string
}

// RunTakeover compares work on a shot at its first site with the same work at a site that takes it over.
func (l Launcher) RunTakeover(ctx context.Context, options SuiteOptions) (*Verdicts, error) {
	if err := options.checkSuite(ListTakeoverCases()); err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "roamfs-takeover-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch) //nolint:errcheck // A leftover temporary file does not change the result.
	buildVersion := func(seed uint64) tree {
		return options.scaleLayout(shotLayout).buildTree(seed, rand.New(rand.NewPCG(seed, 0)))
	}
	run := &takeoverRun{
		SuiteOptions: options, report: &Verdicts{Scenario: "takeover"}, scratch: scratch,
		shot: buildVersion(options.Seed), nextVersion: buildVersion(options.Seed + 1),
	}
	if err := run.nextVersion.writeFiles(ctx, scratch); err != nil {
		return nil, err
	}
	topology := options.buildTopology()
	topology.Sites[0].MountCount, topology.Sites[1].MountCount = new(uint32(farmMountCount)), new(uint32(farmMountCount))
	return run.report, l.runScenario(ctx, topology, func(e *environment) error {
		run.environment = e
		return run.measureCases(ctx)
	})
}

func (r *takeoverRun) measureCases(ctx context.Context) error {
	tools := slices.DeleteFunc(slices.Clone(takeoverTools), func(tool takeoverTool) bool { return !r.isSelected(tool.name) })
	for _, tool := range tools {
		if err := r.writeShots(ctx, tool.name); err != nil {
			return err
		}
	}
	if err := r.measureTools(ctx, tools); err != nil {
		return err
	}
	for _, workload := range takeoverWorkloads {
		if !r.isSelected(workload.name) {
			continue
		}
		if err := workload.measure(r, ctx); err != nil {
			return fmt.Errorf("%s: %w", workload.name, err)
		}
	}
	return nil
}

// measureTools runs all tools at the source first, because the leases that the destination prefetches would slow them down.
func (r *takeoverRun) measureTools(ctx context.Context, tools []takeoverTool) (err error) {
	handoverTime, localTimes := time.Now().Add(handoverPause), make([]time.Duration, len(tools))
	for index, tool := range tools {
		if localTimes[index], err = r.runTool(ctx, tool, sourceSite); err != nil {
			return err
		}
		if err := tool.check(r, ctx, r.getShotPath(sourceSite, 3, tool.name, sourceSite)); err != nil {
			return err
		}
	}
	for index, tool := range tools {
		sleepUntil(ctx, handoverTime)
		if err := r.checkUntouched(ctx, r.getShotPath(sourceSite, 2, tool.name, destinationSite)); err != nil {
			return err
		}
		if err := r.measureTool(ctx, tool, localTimes[index]); err != nil {
			return fmt.Errorf("%s: %w", tool.name, err)
		}
		handoverTime = time.Now().Add(placement.MaxWorkGap + time.Second) // The next tool must not continue this one's work.
	}
	return nil
}

// getShotPath returns the tree that the case name changes at workSite, on a mount of mountSite. All trees are siblings,
// so a takeover that is too wide reaches that of a later case.
func (r *takeoverRun) getShotPath(mountSite string, mountIndex int, name, workSite string) string {
	return r.getPath(mountSite, mountIndex, filepath.Join("show", "shots", name+"-"+workSite))
}

func (r *takeoverRun) writeShots(ctx context.Context, name string) error {
	r.reportProgress("Writing two shots for %s at %s", name, sourceSite)
	return errors.Join(
		r.shot.writeFiles(ctx, r.getShotPath(sourceSite, 2, name, sourceSite)),
		r.shot.writeFiles(ctx, r.getShotPath(sourceSite, 2, name, destinationSite)))
}

// checkUntouched fails if a fragment at or below root has left the source site.
func (r *takeoverRun) checkUntouched(ctx context.Context, root string) error {
	location, err := r.Program.LocateSubtree(ctx, root)
	if movedCount := location.FragmentsBySite[destinationSite]; err == nil && movedCount > 0 {
		return fmt.Errorf("%d fragments of %q have moved to %s, which has not used them", movedCount, root, destinationSite)
	}
	return err
}

func (r *takeoverRun) runTool(ctx context.Context, tool takeoverTool, site string) (time.Duration, error) {
	start := time.Now()
	command := exec.CommandContext(ctx, "sh", "-c", tool.script, "sh", r.getShotPath(site, 1, tool.name, site), r.scratch)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := command.CombinedOutput()
	duration := time.Since(start)
	if err != nil {
		err = fmt.Errorf("%q at %s: %w: %.1000q", tool.script, site, err, output)
	}
	r.reportProgress("%s at %s: %.2f s", tool.name, site, duration.Seconds())
	return duration, err
}

func (r *takeoverRun) measureTool(ctx context.Context, tool takeoverTool, localTime time.Duration) error {
	var byteCount int64
	for _, file := range r.shot.listFiles() {
		byteCount += file.GetSize()
	}
	transferSeconds := float64(byteCount) * 8 / (r.Link.Mbit * 1e6)
	limit := toolTimeAllowance + time.Duration((toolTimeFactor*localTime.Seconds()+transferSeconds)*float64(time.Second))
	toolCtx, cancel := context.WithTimeout(ctx, toolTimeoutFactor*limit)
	defer cancel()
	remoteTime, err := r.runTool(toolCtx, tool, destinationSite)
	isStopped := errors.Is(toolCtx.Err(), context.DeadlineExceeded)
	if err != nil && !isStopped {
		return err
	}
	measured := fmt.Sprintf("%.2f s", remoteTime.Seconds())
	if isStopped {
		measured = "stopped after " + measured
	}
	r.report.addTarget(fmt.Sprintf("%s takes at most %.2f s", tool.name, limit.Seconds()), remoteTime <= limit,
		"%s; %.2f s at the first site", measured, localTime.Seconds())
	if isStopped {
		return nil
	}
	return tool.check(r, ctx, r.getShotPath(destinationSite, 3, tool.name, destinationSite))
}

func (r *takeoverRun) verifyShot(ctx context.Context, root string) error {
	return r.shot.verifyFiles(ctx, root)
}

// checkEntries verifies the content of the shot at root, and requires isChanged of each of its entries.
func (r *takeoverRun) checkEntries(ctx context.Context, root string, isChanged func(fs.FileInfo) bool) error {
	if err := r.verifyShot(ctx, root); err != nil {
		return err
	}
	return filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !isChanged(info) {
			return fmt.Errorf("%q lacks the change: %s", path, fs.FormatFileInfo(info))
		}
		return err
	})
}

// saveByRename replaces file below root, as an application saves.
func saveByRename(file shotbench.File, root string) error {
	path := file.GetPath(root)
	if err := os.WriteFile(path+".tmp", file.BuildContent(), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
