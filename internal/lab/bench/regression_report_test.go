package bench

import (
	"errors"
	"testing"
)

func buildTrials(seconds ...float64) (trials [][]Measurement) {
	for _, value := range seconds {
		trials = append(trials, []Measurement{{Name: "step", Seconds: value}})
	}
	return trials
}

func TestRegressionRatioIsTheMedianOfTheRounds(t *testing.T) {
	for name, test := range map[string]struct {
		samples       caseSamples
		expectedRatio float64
		expectsError  bool
	}{
		"drift of both programs": {caseSamples{buildTrials(1, 2, 4), buildTrials(1, 2, 4), nil}, 1, false},
		"one outlier":            {caseSamples{buildTrials(1, 1, 1), buildTrials(1, 9, 1.1), nil}, 1.1, false},
		"at the limit":           {caseSamples{buildTrials(1, 1), buildTrials(1.1, 1.3), nil}, 1.2, false},
		"above the limit":        {caseSamples{buildTrials(1, 1, 1), buildTrials(1.21, 0.5, 1.3), nil}, 1.21, true},
		"nothing is compared":    {caseSamples{buildTrials(1), buildTrials(1, 1), errors.New("unknown case")}, 0, true},
	} {
		report := RegressionReport{Results: test.samples.compareMeasurements("mount/case")}
		if ratio, err := report.Results[0].Ratio, report.GetError(); ratio != test.expectedRatio || (err != nil) != test.expectsError {
			t.Errorf("%s: got ratio %g and error %v, expected ratio %g and an error: %t", name, ratio, err, test.expectedRatio, test.expectsError)
		}
	}
}
