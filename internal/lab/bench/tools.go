package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

// toolLayout resembles a source tree.
var toolLayout = treeLayout{[]int{10, 10, 10}, 100_000, 128, 16 * kibibyte}

// largeTreeCases share one tree with toolLayout.
var largeTreeCases = []string{"tar", "find", "ls", "git", "cp", "rm", "move"}

// ListToolNames returns the cases of RunTools.
func ListToolNames() []string {
	names := slices.Clone(largeTreeCases)
	for _, change := range changeCases {
		names = append(names, change.name)
	}
	return names
}

// toolRun has one tree on a local disk, and copies of it in the cluster.
type toolRun struct {
	*environment
	SuiteOptions
	tree tree
	// scratch is a local directory with the tree, its archive and a git directory.
	scratch string
	report  *SuiteReport
}

// RunTools times standard programs on a large tree, at the site that owns it and from another site.
// Each result is checked against the tree.
func (l Launcher) RunTools(ctx context.Context, options SuiteOptions) (*SuiteReport, error) {
	if err := options.checkSuite(ListToolNames()); err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "roamfs-tools-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch) //nolint:errcheck // A leftover temporary file does not change the result.
	run := &toolRun{SuiteOptions: options, scratch: scratch, report: &SuiteReport{Scenario: "tools", Seed: options.Seed}}
	measurements := []func(context.Context, string) error{run.measureChanges}
	if slices.ContainsFunc(largeTreeCases, run.isSelected) {
		run.tree = options.scaleLayout(toolLayout).buildTree(options.Seed, rand.New(rand.NewPCG(options.Seed, 0)))
		if err := run.prepareScratch(ctx); err != nil {
			return nil, err
		}
		measurements = append(measurements, run.measureSite)
	}
	topology := options.buildTopology()
	topology.Sites[0].MountCount, topology.Sites[1].MountCount = new(uint32(4)), new(uint32(4))
	return run.report, l.runScenario(ctx, topology, func(e *environment) error {
		run.environment = e
		for _, measure := range measurements {
			for _, site := range []string{sourceSite, destinationSite} {
				if err := measure(ctx, site); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func runProgram(ctx context.Context, arguments ...string) ([]byte, error) {
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%q: %w: %.1000q", arguments, err, diagnostics.Bytes())
	}
	return output, nil
}

func (r *toolRun) getGitCommand(workTree string, arguments ...string) []string {
	return append([]string{
		"git", "--git-dir", filepath.Join(r.scratch, "git"), "--work-tree", workTree, "--no-optional-locks",
	}, arguments...)
}

func (r *toolRun) prepareScratch(ctx context.Context) error {
	root := filepath.Join(r.scratch, "tree")
	if err := r.tree.writeFiles(ctx, root); err != nil {
		return err
	}
	commands := [][]string{{"tar", "-C", root, "-cf", root + ".tar", "."}}
	if r.isSelected("git") {
		commands = append(commands, r.getGitCommand(root, "init", "--quiet"))
	}
	for _, arguments := range commands {
		if _, err := runProgram(ctx, arguments...); err != nil {
			return err
		}
	}
	return nil
}

// measureSite runs the tools at site on a tree of the source site. Each reader has a cold mount, but
// at the destination only the first finds the site's cache cold.
func (r *toolRun) measureSite(ctx context.Context, site string) error {
	name := "tools-" + site
	getRoot := func(mountIndex int) string { return r.getPath(site, mountIndex, name) }
	sourceRoot, archive := r.getPath(sourceSite, 1, name), filepath.Join(r.scratch, "tree.tar")
	if err := r.tree.writeFiles(ctx, sourceRoot); err != nil {
		return err
	}
	if r.isSelected("git") {
		// The index gets the files' times, so that status need not read them.
		if _, err := runProgram(ctx, r.getGitCommand(sourceRoot, "add", "--all")...); err != nil {
			return err
		}
	}
	if err := os.Mkdir(sourceRoot+".extracted", 0o755); err != nil {
		return err
	}
	type step struct {
		name       string
		listsFiles bool
		arguments  []string
	}
	steps := []step{
		{"find", true, []string{"find", getRoot(2)}},
		{"ls", true, []string{"ls", "-lR", getRoot(3)}},
		{"git", true, r.getGitCommand(getRoot(4), "status", "--short")},
		{"cp", false, []string{"cp", "-a", getRoot(2), getRoot(2) + ".copy"}},
		{"tar", false, []string{"tar", "-C", getRoot(1) + ".extracted", "-xf", archive}},
		{"move", false, []string{string(r.Program), "move", getRoot(1), "--to", destinationSite, "--wait"}},
	}
	for _, s := range steps {
		if err := r.measureTool(ctx, s.name, site, s.listsFiles, s.arguments...); err != nil {
			return err
		}
	}
	for tool, suffix := range map[string]string{"cp": ".copy", "tar": ".extracted"} {
		if !r.isSelected(tool) {
			continue
		}
		if err := r.tree.verifyFiles(ctx, getRoot(3)+suffix); err != nil {
			return err
		}
	}
	if r.isSelected("move") {
		if _, err := runProgram(ctx, string(r.Program), "move", sourceRoot, "--to", sourceSite, "--wait"); err != nil {
			return err
		}
	}
	if err := r.tree.verifyFiles(ctx, sourceRoot); err != nil {
		return err
	}
	return r.measureTool(ctx, "rm", site, false, "rm", "-r", getRoot(1))
}

func (t tree) verifyFiles(ctx context.Context, root string) error {
	_, err := runThreads(ctx, readerCount, t.listFiles(), func(file shotbench.File, buffer []byte) (int64, error) {
		return file.Verify(root, buffer)
	})
	return err
}

// measureTool runs a selected case. If listsFiles is set, the output must name each file once.
func (r *toolRun) measureTool(ctx context.Context, name, site string, listsFiles bool, arguments ...string) error {
	if !r.isSelected(name) {
		return nil
	}
	var output []byte
	result, err := r.measureCase(name+" at "+site, func() (_ int64, err error) {
		output, err = runProgram(ctx, arguments...)
		return 0, err
	})
	// git marks a file whose content differs from its index with M.
	lines := slices.DeleteFunc(strings.Split(string(output), "\n"), func(line string) bool {
		return !strings.HasSuffix(line, ".dat") || strings.HasPrefix(line, "AM")
	})
	if expected := len(r.tree.listFiles()); err == nil && listsFiles && len(lines) != expected {
		err = fmt.Errorf("%s at %s listed %d unchanged files, expected %d", name, site, len(lines), expected)
	}
	r.report.Results = append(r.report.Results, result)
	return err
}
