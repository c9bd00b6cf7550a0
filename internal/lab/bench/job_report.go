package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
)

// JobQuantiles summarises times in seconds.
type JobQuantiles struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_s"`
	P90   float64 `json:"p90_s"`
	P99   float64 `json:"p99_s"`
	Max   float64 `json:"max_s"`
}

// JobStep describes the events of one kind, the failed ones included.
type JobStep struct {
	Name string `json:"name"`
	// Ends counts from the start of the job.
	Ends         JobQuantiles `json:"ends"`
	Durations    JobQuantiles `json:"durations"`
	FailedCount  int          `json:"failed"`
	RefusedCount int          `json:"refused"`
	FirstError   string       `json:"first_error,omitempty"`
}

// JobReport is the output of "bench launch report".
type JobReport struct {
	Steps []JobStep `json:"steps"`
	// Reads has the files of the loads without a load command.
	Reads *LatencyRecord `json:"reads"`
	// VanishCounts has the number of machines that were killed, paused and disconnected.
	VanishCounts map[vanishKind]int `json:"vanished"`
	// SlowestSaveSeconds is the longest frame, from its create to its rename, or line of a log.
	SlowestSaveSeconds float64 `json:"slowest_save_s"`
	// VerifiedFrameCount and VerifiedLineCount count the confirmed saves that were read back.
	VerifiedFrameCount int `json:"verified_frames"`
	VerifiedLineCount  int `json:"verified_log_lines"`
}

func loadJobEvents(recordPaths []string) (events []jobEvent, err error) {
	for _, recordPath := range recordPaths {
		content, err := os.ReadFile(recordPath)
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(bytes.NewReader(content)); decoder.More(); {
			var event jobEvent
			if err := decoder.Decode(&event); err != nil {
				return nil, fmt.Errorf("read the record %q: %w", recordPath, err)
			}
			events = append(events, event)
		}
	}
	return events, nil
}

func computeQuantiles(seconds []float64) JobQuantiles {
	slices.Sort(seconds)
	getQuantile := func(quantile float64) float64 { return seconds[int(math.Ceil(quantile*float64(len(seconds))))-1] }
	return JobQuantiles{len(seconds), getQuantile(0.5), getQuantile(0.9), getQuantile(0.99), getQuantile(1)}
}

func summarizeStep(name string, events []jobEvent) JobStep {
	step := JobStep{Name: name}
	var ends, durations []float64
	for _, event := range events {
		ends, durations = append(ends, event.End), append(durations, event.End-event.Start)
		if event.Error != "" {
			step.FailedCount, step.FirstError = step.FailedCount+1, cmp.Or(step.FirstError, event.Error)
		}
		if event.IsRefused {
			step.RefusedCount++
		}
	}
	step.Ends, step.Durations = computeQuantiles(ends), computeQuantiles(durations)
	return step
}

// BuildJobReport merges records. With a mountPath, it reads back each save that they confirm.
func BuildJobReport(ctx context.Context, options JobOptions, mountPath string, recordPaths []string) (*JobReport, error) {
	events, err := loadJobEvents(recordPaths)
	if err != nil {
		return nil, err
	}
	report, eventsByKind := &JobReport{Reads: newLatencyRecord(), VanishCounts: map[vanishKind]int{}}, map[string][]jobEvent{}
	for _, event := range events {
		kind := event.Kind
		if kind == eventLogOpen && event.Task != event.Machine {
			kind = eventTakeover + "_" + kind
		}
		eventsByKind[kind] = append(eventsByKind[kind], event)
		if kind == eventFrame && event.Frame == 0 && event.Task == event.Machine {
			eventsByKind[eventFirstSave] = append(eventsByKind[eventFirstSave], event)
		}
		switch kind {
		case eventVanish:
			report.VanishCounts[event.VanishKind]++
		case eventFrame, eventLogSync, eventSharedLog:
			report.SlowestSaveSeconds = max(report.SlowestSaveSeconds, roundValue(event.End-event.Start))
		}
		if event.Reads != nil {
			report.Reads.addRecord(event.Reads)
		}
	}
	delete(eventsByKind, eventEnd)
	phases := []string{eventMount, eventLoad, eventFirstSave, eventFrames, eventVanish, eventTakeover}
	for _, kind := range slices.Concat(phases, slices.Sorted(maps.Keys(eventsByKind))) {
		if len(eventsByKind[kind]) > 0 {
			report.Steps = append(report.Steps, summarizeStep(kind, eventsByKind[kind]))
			delete(eventsByKind, kind)
		}
	}
	if mountPath == "" {
		return report, nil
	}
	return report, report.verifySaves(ctx, &options, mountPath, events)
}

func (r *JobReport) verifySaves(ctx context.Context, options *JobOptions, mountPath string, events []jobEvent) error {
	var frames []jobEvent
	linesByLog := map[string][]string{}
	for _, event := range events {
		logPath := options.getLogPath(mountPath, event.Task)
		if event.Kind == eventSharedLog {
			logPath = filepath.Join(mountPath, options.OutputDirectory, sharedLogName)
		}
		switch {
		case event.Error != "":
		case event.Kind == eventFrame:
			frames = append(frames, event)
		case event.Kind == eventLogSync || event.Kind == eventSharedLog:
			linesByLog[logPath] = append(linesByLog[logPath], event.formatLogLine())
		}
	}
	frameCount, frameErr := runThreads(ctx, launchThreadCount, frames, func(event jobEvent, buffer []byte) (int64, error) {
		_, err := options.getFrame(event.Task, event.Frame).Verify(mountPath, buffer)
		return 1, err
	})
	lineCount, lineErr := runThreads(ctx, launchThreadCount, slices.Collect(maps.Keys(linesByLog)), func(logPath string, _ []byte) (int64, error) {
		return int64(len(linesByLog[logPath])), verifyLog(logPath, linesByLog[logPath])
	})
	r.VerifiedFrameCount, r.VerifiedLineCount = int(frameCount), int(lineCount)
	return errors.Join(frameErr, lineErr)
}

func verifyLog(logPath string, expectedLines []string) error {
	content, err := os.ReadFile(logPath)
	if err != nil {
		return err
	}
	lineCounts := map[string]int{}
	for line := range strings.Lines(string(content)) {
		lineCounts[line]++
	}
	for _, line := range expectedLines {
		if lineCounts[line] != 1 {
			return fmt.Errorf("%q has the line %q %d times, expected once", logPath, line, lineCounts[line])
		}
	}
	return nil
}

// GetError fails if a step has.
func (r *JobReport) GetError() (err error) {
	for _, step := range r.Steps {
		if step.FailedCount > 0 {
			err = errors.Join(err, fmt.Errorf("%s failed %d times, first with: %s", step.Name, step.FailedCount, step.FirstError))
		}
	}
	return err
}

// PrintTable writes the report as text.
func (r *JobReport) PrintTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STEP\tCOUNT\tFAILED\tREFUSED\tENDED S: 50%\t90%\tLAST\tTOOK S: P50\tP99\tMAX")
	for _, step := range r.Steps {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.3f\t%.3f\t%.3f\n", step.Name, step.Ends.Count, step.FailedCount, step.RefusedCount,
			step.Ends.P50, step.Ends.P90, step.Ends.Max, step.Durations.P50, step.Durations.P99, step.Durations.Max)
	}
	if reads := r.Reads; len(reads.MaxMillisBySecond) > 0 {
		failedCount := reads.Refused + reads.NotFound + reads.Wrong
		fmt.Fprintf(table, "read\t%d\t%d\t%d\t\t\t\t%.3f\t%.3f\t%.3f\n", reads.Succeeded+failedCount, failedCount, reads.Refused, reads.P50Millis/1e3, reads.P99Millis/1e3, reads.MaxMillis/1e3)
	}
	fmt.Fprintf(table, "Vanished: %d killed, %d paused and %d disconnected. The slowest save took %.2f s.\n",
		r.VanishCounts[vanishKilled], r.VanishCounts[vanishPaused], r.VanishCounts[vanishDisconnected], r.SlowestSaveSeconds)
	fmt.Fprintf(table, "Read back: %d frames and %d log lines.\n", r.VerifiedFrameCount, r.VerifiedLineCount)
	return table.Flush()
}
