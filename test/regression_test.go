package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// The old program is this one on a link of 2 ms instead of 300 ms, and it lacks the Go client's cases.
func TestRegressionSuiteFailsOnASlowdown(t *testing.T) {
	oldProgram := filepath.Join(t.TempDir(), "roamfs")
	script := fmt.Sprintf(`#!/bin/sh
case "$2" in
supervise) sed -u s/300ms/2ms/g | %[1]q "$@" ;;
trial) exit 1 ;;
*) exec %[1]q "$@" ;;
esac
`, harness.Program)
	harness.RequireNoError(t, os.WriteFile(oldProgram, []byte(script), 0o755))
	report, err := operator.RunJSON[bench.RegressionReport](t.Context(), harness.Program,
		"bench", "regression", "remote-changes", "--program", oldProgram, "--rtt", "300ms", "--rounds", "1", "--scale", "0.1")
	if err == nil || !strings.Contains(err.Error(), "mount/remote-changes/saves takes") {
		t.Fatalf("got error %v, expected one that names the slower saves", err)
	}
	if len(report.Results) != 4 {
		t.Fatalf("got %d results, expected saves and chmod through two interfaces", len(report.Results))
	}
	if saves := report.Results[0]; len(saves.Old.Seconds) != 3 || slices.Min(saves.New.Seconds) < 0.3 || saves.New.SlowestCallSeconds < 0.3 {
		t.Errorf("got old saves %+v and new saves %+v, expected three rounds, and a round trip in each new one", saves.Old, saves.New)
	}
	if saves := report.Results[2]; saves.Old != nil || len(saves.New.Seconds) != 1 {
		t.Errorf("got %+v for a case that the old program lacks, expected one round of the new program only", saves)
	}
}
