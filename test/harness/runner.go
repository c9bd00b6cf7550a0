// Package harness runs end-to-end tests against real roamfs processes and FUSE mounts.
//
// A test package calls RunTests from TestMain, and each test calls StartCluster. Every top-level
// test runs in its own process and temporary directory. However that process ends, the harness then
// stops its simulations and removes its mounts. A failed test prints the end of every log and keeps
// the logs. The tests need FUSE, and fail without it.
//
// t.Parallel cannot replace the processes: a child of one test inherits the descriptors of all
// others, and closing them at exec flushes their files and blocks on their paused mounts.
package harness

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	// The import makes a change of the program's source a change of the test binary.
	_ "github.com/guhl-pictures/roamfs/internal/cli"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

const (
	// programVariable passes Program to a test process, and so distinguishes it from the runner.
	programVariable = "ROAMFS_TEST_PROGRAM"
	// coresPerTest leaves each cluster enough CPU time to renew its leases.
	coresPerTest = 6
	// testTimeout bounds one top-level test.
	testTimeout    = 20 * time.Minute
	noTestsWarning = "testing: warning: no tests to run\n"
)

// summaryLines matches the output of a test process that the runner prints once for all of them.
var summaryLines = regexp.MustCompile(`(?m)^(\x16?(PASS|FAIL)\n|` + noTestsWarning + `)`)

// Program is the roamfs executable under test. RunTests sets it.
var Program operator.Program

// RunTests builds the roamfs program, runs the tests and returns their exit status. It runs one test
// per coresPerTest cores at a time, or as many as -parallel says, and starts with longTests in their
// order. GOFLAGS applies to the build, so GOFLAGS=-race checks the nodes and mounts for races too.
func RunTests(m *testing.M, longTests ...string) int {
	flag.Parse()
	if Program = operator.Program(os.Getenv(programVariable)); Program != "" || getFlag[string]("test.list") != "" {
		return m.Run()
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGPIPE)
	defer stop()
	if err := buildAndRunTests(ctx, longTests); err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		return 1
	}
	fmt.Println("PASS")
	return 0
}

func getFlag[T any](name string) T { return flag.Lookup(name).Value.(flag.Getter).Get().(T) }

func buildAndRunTests(ctx context.Context, longTests []string) error {
	deadline := time.Now().AddDate(1, 0, 0)
	if timeout := getFlag[time.Duration]("test.timeout"); timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	names, err := listTests(longTests)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "roamfs-program-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory) //nolint:errcheck // A leftover temporary file does not fail the tests.
	Program = operator.Program(filepath.Join(directory, "roamfs"))
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", string(Program), "github.com/guhl-pictures/roamfs/cmd/roamfs")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build roamfs: %w\n%s", err, output)
	}
	return runTestProcesses(ctx, names, deadline)
}

// listTests returns the names of all top-level tests, starting with longTests.
func listTests(longTests []string) ([]string, error) {
	output, err := exec.Command(os.Args[0], "-test.list=^Test").Output()
	if err != nil {
		return nil, fmt.Errorf("list the tests: %w", err)
	}
	names := strings.Fields(string(output))
	for _, name := range longTests {
		index := slices.Index(names, name)
		if index < 0 {
			return nil, fmt.Errorf("longTests names %s, which is not a test", name)
		}
		names = slices.Delete(names, index, index+1)
	}
	return slices.Concat(longTests, names), nil
}

func getProcessLimit() int {
	limit := max(1, runtime.GOMAXPROCS(0)/coresPerTest)
	flag.Visit(func(option *flag.Flag) {
		if option.Name == "test.parallel" {
			limit = getFlag[int](option.Name)
		}
	})
	return limit
}

// runTestProcesses prints the output of each test when it ends.
func runTestProcesses(ctx context.Context, names []string, deadline time.Time) error {
	var (
		group      errgroup.Group
		mutex      sync.Mutex
		errs       []error
		hasRunTest bool
	)
	group.SetLimit(getProcessLimit())
	for index, name := range names {
		group.Go(func() error {
			timeout := min(testTimeout, time.Until(deadline))
			if ctx.Err() != nil || timeout <= 0 {
				return fmt.Errorf("%s and the later tests did not start, because of a signal or -timeout", name)
			}
			output, err := runTestProcess(ctx, buildSkipPattern(slices.Concat(names[:index], names[index+1:])), timeout)
			mutex.Lock()
			defer mutex.Unlock()
			hasRunTest = hasRunTest || !bytes.Contains(output, []byte(noTestsWarning))
			fmt.Printf("%s", summaryLines.ReplaceAll(output, nil))
			if err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", name, err))
			}
			return nil
		})
	}
	err := group.Wait()
	if !hasRunTest {
		fmt.Print(noTestsWarning)
	}
	return errors.Join(append(errs, err)...)
}

// buildSkipPattern adds names to -skip. Selecting a test by exclusion leaves -run to the test process.
func buildSkipPattern(names []string) string {
	pattern := "^(" + strings.Join(names, "|") + ")$"
	if userPattern := getFlag[string]("test.skip"); userPattern != "" {
		pattern += "|" + userPattern
	}
	return pattern
}
