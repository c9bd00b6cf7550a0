// Package simhooktest makes a test independent of the load of its machine.
package simhooktest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/simhook"
)

// These are arguments of SetRunnableCount.
const (
	IdleMachine      = 0
	SaturatedMachine = 1 << 20
)

// SetRunnableCount makes this process, and those that it starts, see runnableCount runnable threads until the end of the test.
func SetRunnableCount(t testing.TB, runnableCount int) {
	path := filepath.Join(t.TempDir(), "loadavg")
	if err := os.WriteFile(path, fmt.Appendf(nil, "0.00 0.00 0.00 %d/1 1\n", runnableCount), 0o644); err != nil {
		t.Fatal(err)
	}
	t.Setenv(simhook.LoadVariable, path)
}
