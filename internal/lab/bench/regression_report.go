package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// maxRegressionRatio is the highest accepted ratio of the new program's time to the old one's.
const maxRegressionRatio = 1.2

// RegressionReport is the output of "bench regression --json".
type RegressionReport struct {
	Scenario string             `json:"scenario"`
	Results  []RegressionResult `json:"results"`
}

// RegressionResult compares one measurement of the two programs.
type RegressionResult struct {
	Name string `json:"name"`
	// Old is nil if the old program lacks the measurement or fails its case. Ratio is then 0.
	Old *ProgramSamples `json:"old"`
	New *ProgramSamples `json:"new"`
	// Ratio is the median of each round's new time divided by its old time.
	Ratio float64 `json:"ratio"`
}

// ProgramSamples has one measurement of one program.
type ProgramSamples struct {
	// Seconds has the time of each round.
	Seconds            []float64 `json:"seconds"`
	SlowestCallSeconds float64   `json:"slowest_call_s"`
	// Counts are those of the last round.
	Counts Counts `json:"counts,omitempty"`
}

// caseSamples has the measurements of each round of one case.
type caseSamples struct {
	oldTrials, newTrials [][]Measurement
	// oldError ends the trials of the old program.
	oldError error
}

func (s *caseSamples) compareMeasurements(caseName string) (results []RegressionResult) {
	for _, measurement := range s.newTrials[0] {
		result := RegressionResult{Name: caseName + "/" + measurement.Name, New: collectSamples(s.newTrials, measurement.Name)}
		if s.oldError == nil {
			result.Old = collectSamples(s.oldTrials, measurement.Name)
		}
		if result.Old != nil {
			ratios := slices.Clone(result.New.Seconds)
			for round := range ratios {
				ratios[round] /= result.Old.Seconds[round]
			}
			result.Ratio = roundValue(computeMedian(ratios))
		}
		results = append(results, result)
	}
	return results
}

// collectSamples returns nil unless each trial has the measurement name.
func collectSamples(trials [][]Measurement, name string) *ProgramSamples {
	samples := &ProgramSamples{}
	for _, measurements := range trials {
		index := slices.IndexFunc(measurements, func(measurement Measurement) bool { return measurement.Name == name })
		if index < 0 {
			return nil
		}
		samples.Seconds = append(samples.Seconds, measurements[index].Seconds)
		samples.SlowestCallSeconds = max(samples.SlowestCallSeconds, measurements[index].SlowestCallSeconds)
		samples.Counts = measurements[index].Counts
	}
	return samples
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func (r RegressionResult) isSlower() bool { return r.Ratio > maxRegressionRatio }

// GetError names the measurements that are slower. It also fails if none could be compared.
func (r *RegressionReport) GetError() (err error) {
	if !slices.ContainsFunc(r.Results, func(result RegressionResult) bool { return result.Old != nil }) {
		return errors.New("the old program has completed no case, so nothing is compared")
	}
	for _, result := range r.Results {
		if result.isSlower() {
			err = errors.Join(err, fmt.Errorf("%s takes %.2f times as long as with the old program, above %g", result.Name, result.Ratio, maxRegressionRatio))
		}
	}
	return err
}

// PrintTable writes the report as text.
func (r *RegressionReport) PrintTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEASUREMENT\tOLD MS\tSLOWEST CALL\tNEW MS\tSLOWEST CALL\tROUNDS\tRATIO")
	for _, result := range r.Results {
		ratio := fmt.Sprintf("%.2f", result.Ratio)
		if result.Old == nil {
			ratio = "not compared"
		} else if result.isSlower() {
			ratio += " SLOWER"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\n", result.Name, result.Old.formatColumns(), result.New.formatColumns(), len(result.New.Seconds), ratio)
	}
	return table.Flush()
}

// formatColumns returns the median with the range, and the slowest call, in milliseconds.
func (s *ProgramSamples) formatColumns() string {
	if s == nil {
		return "-\t-"
	}
	return fmt.Sprintf("%.0f (%.0f-%.0f)\t%.1f", 1e3*computeMedian(s.Seconds), 1e3*slices.Min(s.Seconds), 1e3*slices.Max(s.Seconds), 1e3*s.SlowestCallSeconds)
}
