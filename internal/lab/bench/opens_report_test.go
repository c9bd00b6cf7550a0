package bench

import (
	"encoding/json"
	"errors"
	"syscall"
	"testing"
	"time"
)

func buildReport(t *testing.T, count int, sample loadSample) (decoded *OpensReport) {
	t.Helper()
	record := newLatencyRecord()
	for range count {
		record.addSample(sample)
	}
	encoded, err := json.Marshal(&OpensReport{Stages: []*OpensStage{{Classes: map[string]*LatencyRecord{"open": record}}}})
	if err = errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestMergedPercentilesCoverAllGenerators(t *testing.T) {
	merged, err := MergeOpensReports(
		buildReport(t, 980, loadSample{latency: time.Millisecond}),
		buildReport(t, 20, loadSample{latency: time.Second}),
		buildReport(t, 500, loadSample{latency: time.Minute, err: syscall.EHOSTUNREACH}),
	)
	if err = errors.Join(err, merged.GetError()); err != nil {
		t.Fatal(err)
	}
	got := merged.Stages[0].Classes["open"].LoadSummary
	if got.P50Millis < 1 || got.P50Millis > bucketGrowth || got.P99Millis != 1000 || got.Succeeded != 1000 || got.Refused != 500 {
		t.Errorf("got %+v, expected p50 1 ms, p99 1000 ms, 1000 successes and 500 refusals", got)
	}
}

func TestWrongResultOrOtherStageCountFailsTheMerge(t *testing.T) {
	wrong := buildReport(t, 1, loadSample{err: errors.New("wrong bytes")})
	if merged, err := MergeOpensReports(wrong); err != nil || merged.GetError() == nil {
		t.Errorf("got the error %v, expected a merged report that has an error", err)
	}
	if _, err := MergeOpensReports(wrong, &OpensReport{}); err == nil {
		t.Error("reports with 1 and 0 stages were merged")
	}
}

func TestJoinedStageCoversOnlyItsRange(t *testing.T) {
	report := &OpensReport{}
	for index := range 4 {
		stage := buildReport(t, 100, loadSample{latency: time.Second << index}).Stages[0]
		stage.Rate, stage.Seconds = float64(100*(index+1)), 5
		report.Stages = append(report.Stages, stage)
	}
	for _, invalid := range [][2]int{{0, 2}, {3, 2}, {2, 5}} {
		if report.JoinStages(invalid[0], invalid[1]) == nil {
			t.Fatalf("stages %v of 4 were joined", invalid)
		}
	}
	if err := report.JoinStages(2, 3); err != nil {
		t.Fatal(err)
	}
	joined := report.Stages[0]
	if got := joined.Classes["open"]; len(report.Stages) != 1 || joined.Rate != 250 || joined.Seconds != 10 || got.Succeeded != 200 || got.P99Millis != 4000 {
		t.Errorf("got %+v with %+v, expected 250 opens/s for 10 s, 200 successes and p99 4000 ms", joined, got.LoadSummary)
	}
}
