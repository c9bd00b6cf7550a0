package shotbench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxLoggedFailures = 10
	// Latency buckets grow by 1% from 1 ns; the last one starts at about 2.5 hours.
	bucketsPerLogUnit = 100
	bucketCount       = 30 * bucketsPerLogUnit
)

// Result is the JSON line that every command prints last.
type Result struct {
	Command      string           `json:"command"`
	WallSeconds  float64          `json:"wall_s"`
	OpsPerSecond float64          `json:"ops_per_s"`
	MiBPerSecond float64          `json:"mib_per_s"`
	P50Millis    float64          `json:"p50_ms"`
	P99Millis    float64          `json:"p99_ms"`
	MaxMillis    float64          `json:"max_ms"`
	Errors       int64            `json:"errors"`
	Mismatches   int64            `json:"mismatches"`
	Operations   int64            `json:"ops"`
	Bytes        int64            `json:"bytes"`
	FractionDone float64          `json:"fraction_done"`
	Stale        map[string]int64 `json:"stale,omitempty"`
}

// worker holds the state of one thread. Only that thread accesses it during a run.
type worker struct {
	index      int
	buffer     []byte
	histogram  [bucketCount]int64
	maxLatency time.Duration
	operations int64
	bytes      int64
}

// measurement times one run and aggregates the counters of its workers.
type measurement struct {
	ctx           context.Context
	workers       []*worker
	maxTime       time.Duration
	startTime     time.Time
	wallTime      time.Duration
	errorCount    atomic.Int64
	mismatchCount atomic.Int64
}

// startMeasurement allocates the workers and starts the clock.
func startMeasurement(ctx context.Context, config Options) *measurement {
	run := &measurement{ctx: ctx, maxTime: config.MaxTime}
	for index := range config.ThreadCount {
		run.workers = append(run.workers, &worker{index: index, buffer: make([]byte, blockSize)})
	}
	run.startTime = time.Now()
	return run
}

func (run *measurement) stopClock() {
	run.wallTime = time.Since(run.startTime)
}

func (run *measurement) isExpired() bool {
	return run.ctx.Err() != nil || (run.maxTime > 0 && time.Since(run.startTime) >= run.maxTime)
}

func (run *measurement) isWithinDuration(duration time.Duration) bool {
	return time.Since(run.startTime) < duration && !run.isExpired()
}

// getDurationFraction returns the share of duration that elapsed before stopClock.
func (run *measurement) getDurationFraction(duration time.Duration) float64 {
	return min(1, run.wallTime.Seconds()/duration.Seconds())
}

// runWorkers calls function concurrently for each worker and waits for all calls.
func (run *measurement) runWorkers(function func(*worker)) {
	var group sync.WaitGroup
	for _, thread := range run.workers {
		group.Go(func() { function(thread) })
	}
	group.Wait()
}

// runTasks distributes the indexes [0, taskCount) in ascending order over the workers
// until maxTime expires, and returns the share of the tasks that ran.
func (run *measurement) runTasks(taskCount int, function func(thread *worker, taskIndex int)) float64 {
	var nextIndex atomic.Int64
	run.runWorkers(func(thread *worker) {
		for !run.isExpired() {
			taskIndex := int(nextIndex.Add(1) - 1)
			if taskIndex >= taskCount {
				return
			}
			function(thread, taskIndex)
		}
	})
	return min(1, float64(nextIndex.Load())/float64(taskCount))
}

// recordFailure counts a non-nil err as a mismatch or as an error.
func (run *measurement) recordFailure(err error) {
	if err == nil {
		return
	}
	counter := &run.errorCount
	if errors.Is(err, errMismatch) {
		counter = &run.mismatchCount
	}
	if counter.Add(1) <= maxLoggedFailures {
		fmt.Fprintln(os.Stderr, "shotbench:", err)
	}
}

// recordOperation records an operation that began at startTime and ends now.
func (run *measurement) recordOperation(thread *worker, startTime time.Time, byteCount int64, err error) {
	latency := max(time.Since(startTime), 1)
	thread.histogram[min(int(math.Log(float64(latency))*bucketsPerLogUnit), bucketCount-1)]++
	thread.maxLatency = max(thread.maxLatency, latency)
	thread.operations++
	if err == nil {
		thread.bytes += byteCount
	}
	run.recordFailure(err)
}

// getPercentileMillis returns the upper bound of the bucket that contains quantile.
func (thread *worker) getPercentileMillis(quantile float64) float64 {
	remaining := int64(math.Ceil(quantile * float64(thread.operations)))
	for bucket, count := range thread.histogram {
		if remaining -= count; remaining <= 0 {
			return min(math.Exp(float64(bucket+1)/bucketsPerLogUnit), float64(thread.maxLatency)) / 1e6
		}
	}
	return 0
}

func roundValue(value float64) float64 {
	return math.Round(value*1e4) / 1e4
}

// buildResult must be called after stopClock.
func (run *measurement) buildResult(fractionDone float64) Result {
	var total worker
	for _, thread := range run.workers {
		for bucket, count := range thread.histogram {
			total.histogram[bucket] += count
		}
		total.maxLatency = max(total.maxLatency, thread.maxLatency)
		total.operations += thread.operations
		total.bytes += thread.bytes
	}
	seconds := run.wallTime.Seconds()
	return Result{
		WallSeconds:  roundValue(seconds),
		OpsPerSecond: roundValue(float64(total.operations) / seconds),
		MiBPerSecond: roundValue(float64(total.bytes) / mebibyte / seconds),
		P50Millis:    roundValue(total.getPercentileMillis(0.50)),
		P99Millis:    roundValue(total.getPercentileMillis(0.99)),
		MaxMillis:    roundValue(float64(total.maxLatency) / 1e6),
		Errors:       run.errorCount.Load(),
		Mismatches:   run.mismatchCount.Load(),
		Operations:   total.operations,
		Bytes:        total.bytes,
		FractionDone: roundValue(fractionDone),
	}
}
