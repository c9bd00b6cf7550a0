package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"
)

// bucketGrowth is the ratio between the latency limits of consecutive histogram buckets.
const bucketGrowth = 1.03

// OpensReport is the result of one load generator, or the sum of several that ran at the same time.
type OpensReport struct {
	ClientCount int `json:"clients"`
	MountCount  int `json:"mounts"`
	// FileCount omits the library, which all generators share.
	FileCount   int           `json:"files"`
	Stages      []*OpensStage `json:"stages"`
	Replacement *Replacement  `json:"replacement,omitempty"`
	// IdleUsage precedes the creation of the files, and LoadUsage covers all stages. Both need a simulation.
	IdleUsage *SimulationUsage `json:"idle_usage,omitempty"`
	LoadUsage *SimulationUsage `json:"load_usage,omitempty"`
	// NodeRequests has the interval of LoadUsage. It is nil unless all nodes have reported.
	NodeRequests *NodeRequests `json:"node_requests,omitempty"`
}

// OpensStage is the result at one offered rate of opens.
type OpensStage struct {
	Rate    float64 `json:"offered_opens_per_s"`
	Seconds float64 `json:"duration_s"`
	// CacheHits and CacheMisses count each path component and each read of the Go clients, not of the mounts.
	CacheHits   uint64 `json:"cache_hits"`
	CacheMisses uint64 `json:"cache_misses"`
	// MountHits and MountMisses count the same for the requests that the kernel passes to the mounts.
	MountHits   uint64 `json:"mount_cache_hits"`
	MountMisses uint64 `json:"mount_cache_misses"`
	// Moves counts the moves of a whole shot to another site.
	Moves Outcomes `json:"moves"`
	// Classes is keyed by operation and tree, as in "open_shot".
	Classes map[string]*LatencyRecord `json:"classes"`
}

// LatencyRecord is a LoadSummary that can be merged.
type LatencyRecord struct {
	LoadSummary
	// Histogram counts at key k the successes with a latency of up to bucketGrowth^k ns.
	Histogram map[int]int `json:"histogram"`
	// MaxMillisBySecond is the longest latency, also of a failure, by the Unix time of the arrival.
	MaxMillisBySecond map[int64]float64 `json:"max_ms_by_second"`
}

func newLatencyRecord() *LatencyRecord {
	return &LatencyRecord{Histogram: map[int]int{}, MaxMillisBySecond: map[int64]float64{}}
}

func (r *LatencyRecord) addSample(sample loadSample) {
	millis := float64(sample.latency.Microseconds()) / 1e3
	r.MaxMillisBySecond[sample.arrival.Unix()] = max(r.MaxMillisBySecond[sample.arrival.Unix()], millis)
	if r.addResult(sample.err); sample.err == nil {
		r.Histogram[int(math.Ceil(math.Log(float64(max(sample.latency, 1)))/math.Log(bucketGrowth)))]++
		r.MaxMillis = max(r.MaxMillis, millis)
	}
}

func (o *Outcomes) addOutcomes(other Outcomes) {
	o.Succeeded += other.Succeeded
	o.Refused += other.Refused
	o.NotFound += other.NotFound
	o.Wrong += other.Wrong
	o.Skipped += other.Skipped
	o.FirstError = cmp.Or(o.FirstError, other.FirstError)
}

func (r *LatencyRecord) addRecord(other *LatencyRecord) {
	r.addOutcomes(other.Outcomes)
	r.MaxMillis = max(r.MaxMillis, other.MaxMillis)
	for bucket, count := range other.Histogram {
		r.Histogram[bucket] += count
	}
	for second, millis := range other.MaxMillisBySecond {
		r.MaxMillisBySecond[second] = max(r.MaxMillisBySecond[second], millis)
	}
	r.P50Millis, r.P99Millis = r.getQuantileMillis(0.5), r.getQuantileMillis(0.99)
}

func (r *LatencyRecord) getQuantileMillis(quantile float64) float64 {
	remainingCount := quantile * float64(r.Succeeded)
	for _, bucket := range slices.Sorted(maps.Keys(r.Histogram)) {
		if remainingCount -= float64(r.Histogram[bucket]); remainingCount <= 0 {
			return roundValue(min(math.Pow(bucketGrowth, float64(bucket))/float64(time.Millisecond), r.MaxMillis))
		}
	}
	return 0
}

func (s *OpensStage) addStage(other *OpensStage) {
	s.Rate, s.Seconds = s.Rate+other.Rate, other.Seconds
	s.CacheHits += other.CacheHits
	s.CacheMisses += other.CacheMisses
	s.MountHits += other.MountHits
	s.MountMisses += other.MountMisses
	s.Moves.addOutcomes(other.Moves)
	for name, record := range other.Classes {
		s.getClass(name).addRecord(record)
	}
}

// getClass returns the record of name, and adds it if it is absent.
func (s *OpensStage) getClass(name string) *LatencyRecord {
	if s.Classes[name] == nil {
		s.Classes[name] = newLatencyRecord()
	}
	return s.Classes[name]
}

// JoinStages replaces all stages by one that covers those numbered from first to last, counted from 1.
func (r *OpensReport) JoinStages(first, last int) error {
	if first < 1 || last < first || last > len(r.Stages) {
		return fmt.Errorf("stages %d to %d are not a range within the report's 1 to %d", first, last, len(r.Stages))
	}
	joined, seconds := &OpensStage{Classes: map[string]*LatencyRecord{}}, 0.0
	for _, stage := range r.Stages[first-1 : last] {
		joined.addStage(stage)
		seconds += stage.Seconds
	}
	joined.Rate, joined.Seconds = joined.Rate/float64(last-first+1), seconds
	r.Stages = []*OpensStage{joined}
	return nil
}

// MergeOpensReports sums reports, which must have the same number of stages, and computes the percentiles.
func MergeOpensReports(reports ...*OpensReport) (*OpensReport, error) {
	merged := &OpensReport{}
	for reportIndex, report := range reports {
		if len(report.Stages) != len(reports[0].Stages) {
			return nil, fmt.Errorf("report %d has %d stages, but the first has %d", reportIndex+1, len(report.Stages), len(reports[0].Stages))
		}
		merged.ClientCount += report.ClientCount
		merged.MountCount += report.MountCount
		merged.FileCount += report.FileCount
		for index, stage := range report.Stages {
			if reportIndex == 0 {
				merged.Stages = append(merged.Stages, &OpensStage{Classes: map[string]*LatencyRecord{}})
			}
			merged.Stages[index].addStage(stage)
		}
	}
	return merged, nil
}

// GetError returns the wrong results. A refusal or a skipped arrival is only counted.
func (r *OpensReport) GetError() (err error) {
	for index, stage := range r.Stages {
		outcomes := stage.Moves
		for _, record := range stage.Classes {
			outcomes.addOutcomes(record.Outcomes)
		}
		if !outcomes.isCorrect() {
			err = errors.Join(err, fmt.Errorf("stage %d: %s", index+1, outcomes.formatCounts()))
		}
	}
	return err
}

func (s *OpensStage) formatHitRate(name string, hitCount, missCount uint64) string {
	if hitCount+missCount == 0 {
		return ""
	}
	return fmt.Sprintf(", %s hit rate %.1f%% (%.0f misses/s)", name, 100*float64(hitCount)/float64(hitCount+missCount), float64(missCount)/s.Seconds)
}

// PrintTable writes the report as text.
func (r *OpensReport) PrintTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d Go clients, %d mounts, %d files\n", r.ClientCount, r.MountCount, r.FileCount)
	for _, stage := range r.Stages {
		fmt.Fprintf(table, "\n%.0f opens/s offered for %g s, %d shots moved", stage.Rate, stage.Seconds, stage.Moves.Succeeded)
		fmt.Fprint(table, stage.formatHitRate("cache", stage.CacheHits, stage.CacheMisses), stage.formatHitRate("mount", stage.MountHits, stage.MountMisses))
		fmt.Fprintln(table, "\nCLASS\tPER SECOND\tP50 MS\tP99 MS\tMAX MS\tREFUSED\tSKIPPED\tWRONG")
		for _, name := range slices.Sorted(maps.Keys(stage.Classes)) {
			c := stage.Classes[name]
			fmt.Fprintf(table, "%s\t%.0f\t%.2f\t%.2f\t%.0f\t%d\t%d\t%d\n",
				name, float64(c.Succeeded)/stage.Seconds, c.P50Millis, c.P99Millis, c.MaxMillis, c.Refused, c.Skipped, c.Wrong+c.NotFound)
		}
	}
	if r.IdleUsage != nil {
		fmt.Fprintf(table, "\nIdle, %s\n", r.IdleUsage.formatSummary())
	}
	if r.LoadUsage != nil {
		fmt.Fprintf(table, "\nUnder load, %s\n", r.LoadUsage.formatSummary())
	}
	if r.NodeRequests != nil {
		fmt.Fprintf(table, "A node got %.0f requests of clients per second (at most %.0f)\n", r.NodeRequests.MeanRate, r.NodeRequests.MaxRate)
	}
	if r.Replacement != nil {
		fmt.Fprintf(table, "\n%s\n", r.Replacement.formatSummary())
	}
	return table.Flush()
}
