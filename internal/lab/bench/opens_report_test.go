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
