// Package harness runs end-to-end tests against real roamfs processes and FUSE mounts.
//
// A test package calls RunTests from TestMain, and each test calls StartCluster. A cluster stops
// when its test ends, and also when the test process dies. A failed test prints the end of every
// process's log and keeps the logs. The tests need FUSE, and fail without it.
package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	// The import makes "go test" discard its cached results when the program's source changes.
	_ "github.com/guhl-pictures/roamfs/internal/cli"
	"github.com/guhl-pictures/roamfs/internal/sim/operator"
)

// Program is the roamfs executable under test. RunTests sets it.
var Program operator.Program

// RunTests builds the roamfs program, runs the tests and returns their exit status. GOFLAGS applies
// to the build, so GOFLAGS=-race checks the nodes and mounts for races too.
func RunTests(m *testing.M) int {
	directory, err := os.MkdirTemp("", "roamfs-program-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory) //nolint:errcheck // A leftover temporary file does not fail the tests.
	Program = operator.Program(filepath.Join(directory, "roamfs"))
	build := exec.Command("go", "build", "-buildvcs=false", "-o", string(Program), "github.com/guhl-pictures/roamfs/cmd/roamfs")
	if output, err := build.CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build roamfs: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}
