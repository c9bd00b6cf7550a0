package test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

const (
	expectedCountsPath = "testdata/counts.toml"
	// countTrialLimit is the number of trials of which the lowest count must be within its limit. Background work
	// and expired kernel timeouts only add to a count, so the lowest is nearest to that of the workload itself.
	countTrialLimit = 4
	// A count may exceed its expected value by countTolerance times, plus countSlack.
	countTolerance = 1.15
)

var countSlack = bench.Counts{bench.CountFUSERequests: 10, bench.CountRoundTrips: 3, bench.CountLogEntries: 25}

var shouldUpdateCounts = flag.Bool("update-counts", false, "write the highest counts of several trials to "+expectedCountsPath)

// countTable has the counts of each measurement, by its full name.
type countTable map[string]bench.Counts

// mergeCounts combines the counts of other that have a slack with those of the table.
func (table countTable) mergeCounts(other countTable, combine func(float64, float64) float64) {
	for name, counts := range other {
		merged := bench.Counts{}
		for key := range countSlack {
			merged[key] = math.Round(counts[key])
			if earlier, exists := table[name]; exists {
				merged[key] = combine(merged[key], earlier[key])
			}
		}
		table[name] = merged
	}
}

func (table countTable) listExcesses(expected countTable) (excesses []string) {
	for _, name := range slices.Sorted(maps.Keys(table)) {
		if expected[name] == nil {
			excesses = append(excesses, name+" has no expected counts")
		}
		for key, count := range expected[name] {
			if table[name][key] > countTolerance*count+countSlack[key] {
				excesses = append(excesses, fmt.Sprintf("%s has %g %s, expected about %g", name, table[name][key], key, count))
			}
		}
	}
	return excesses
}

// countTrial runs one trial. No wait in it may end by a timeout.
func countTrial(t *testing.T, cluster *harness.Cluster, caseName string, seed uint64) countTable {
	t.Helper()
	cluster.ResetHangTimeout()
	measurements, err := operator.RunJSON[[]bench.Measurement](t.Context(), harness.Program,
		"bench", bench.TrialCommand, caseName, "--dir", string(cluster.Directory), "--seed", fmt.Sprint(seed))
	harness.RequireNoError(t, err)
	table := countTable{}
	for _, measurement := range measurements {
		name := caseName + "/" + measurement.Name
		table[name] = measurement.Counts
		if len(measurement.Counts) != len(countSlack)+1 {
			t.Fatalf("%s has the counts %v, expected %d kinds", name, measurement.Counts, len(countSlack)+1)
		}
		if timeoutCount := measurement.Counts[bench.CountWaitTimeouts]; timeoutCount > 0 {
			t.Errorf("in %s, a timeout has ended %g waits, expected none", name, timeoutCount)
		}
	}
	return table
}

// TestWorkloadsStayWithinTheirCounts guards the cases of "bench regression" on machines whose times mean nothing.
func TestWorkloadsStayWithinTheirCounts(t *testing.T) {
	expected, highest := countTable{}, countTable{}
	content, err := os.ReadFile(expectedCountsPath)
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, toml.Unmarshal(content, &expected))

	cluster := harness.StartCluster(t, bench.NewRegressionTopology(40*time.Millisecond))
	for _, caseName := range bench.ListRegressionCases() {
		for seed := range uint64(countTrialLimit) {
			harness.RequireNoError(t, os.Mkdir(cluster.GetPath("vancouver-1", bench.GetTrialDirectory(caseName, seed)), 0o755))
		}
	}
	for _, caseName := range bench.ListRegressionCases() {
		lowest := countTable{}
		for seed := range uint64(countTrialLimit) {
			counts := countTrial(t, cluster, caseName, seed)
			lowest.mergeCounts(counts, math.Min)
			highest.mergeCounts(counts, math.Max)
			if !*shouldUpdateCounts && len(lowest.listExcesses(expected)) == 0 {
				break
			}
		}
		if excesses := lowest.listExcesses(expected); len(excesses) > 0 && !*shouldUpdateCounts {
			t.Errorf("%q; if that is intended, run this test with -args -update-counts", excesses)
		}
	}
	if *shouldUpdateCounts {
		content, err := toml.Marshal(highest)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, os.WriteFile(expectedCountsPath, content, 0o644))
	}
}
