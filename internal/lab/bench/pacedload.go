package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// maxPendingCount bounds the operations in progress of one pacedLoad. It skips arrivals above that.
const maxPendingCount = 2048

var errSkipped = errors.New("skipped, because too many operations are in progress")

type loadOperation func(context.Context) error

// Outcomes counts operations by their result.
type Outcomes struct {
	Succeeded int `json:"succeeded"`
	// Refused counts EHOSTUNREACH, and Wrong all other errors but ENOENT, and the reads of wrong bytes.
	Refused  int `json:"refused"`
	NotFound int `json:"not_found"`
	Wrong    int `json:"wrong"`
	Skipped  int `json:"skipped"`
	// FirstError is that of a NotFound or Wrong operation.
	FirstError string `json:"first_error,omitempty"`
}

func (o *Outcomes) addResult(err error) {
	switch {
	case err == nil:
		o.Succeeded++
		return
	case errors.Is(err, errSkipped):
		o.Skipped++
		return
	case errors.Is(err, syscall.EHOSTUNREACH):
		o.Refused++
		return
	case errors.Is(err, fs.ErrNotExist):
		o.NotFound++
	default:
		o.Wrong++
	}
	if o.FirstError == "" {
		o.FirstError = err.Error()
	}
}

func (o *Outcomes) isCorrect() bool { return o.NotFound+o.Wrong == 0 }

func (o *Outcomes) getTotal() int { return o.Succeeded + o.Refused + o.NotFound + o.Wrong + o.Skipped }

func (o *Outcomes) formatCounts() string {
	return strings.TrimSpace(fmt.Sprintf("%d succeeded, %d refused, %d not found, %d wrong %s", o.Succeeded, o.Refused, o.NotFound, o.Wrong, o.FirstError))
}

// LoadSummary describes the operations that arrived in one interval. The latencies are those of the
// operations that succeeded, from their scheduled arrival.
type LoadSummary struct {
	Outcomes
	P50Millis float64 `json:"p50_ms"`
	P99Millis float64 `json:"p99_ms"`
	MaxMillis float64 `json:"max_ms"`
}

type loadSample struct {
	arrival time.Time
	latency time.Duration
	err     error
}

// pacedLoad is an open-loop load with Poisson arrivals.
type pacedLoad struct {
	cancel context.CancelFunc
	group  sync.WaitGroup

	mutex sync.Mutex
	// record receives the samples. If it is nil, they are kept in samples.
	record  func(loadSample)
	samples []loadSample
}

// startPacedLoad calls drawOperation about rate times a second, on one goroutine, and runs each
// operation that is not nil.
func startPacedLoad(ctx context.Context, rate float64, drawOperation func() loadOperation) *pacedLoad {
	load := &pacedLoad{}
	load.startArrivals(ctx, rate, drawOperation, nil)
	return load
}

// startArrivals is startPacedLoad that passes each sample to record, serially, instead of keeping it.
func (l *pacedLoad) startArrivals(ctx context.Context, rate float64, drawOperation func() loadOperation, record func(loadSample)) {
	arrivalContext, cancel := context.WithCancel(ctx)
	l.cancel, l.record = cancel, record
	l.group.Go(func() {
		// Workers are reused, because growing the stack of a new goroutine costs a fifth of a cached stat.
		idleWorkers, workerCount := make(chan scheduledOperation), 0
		defer close(idleWorkers)
		for arrival := time.Now(); sleepUntil(arrivalContext, arrival); arrival = arrival.Add(time.Duration(rand.ExpFloat64() / rate * 1e9)) {
			next := scheduledOperation{drawOperation(), arrival}
			if next.run == nil {
				continue
			}
			select {
			case idleWorkers <- next:
			default:
				if workerCount == maxPendingCount {
					l.addSample(arrival, errSkipped)
					continue
				}
				workerCount++
				l.group.Go(func() { l.runWorker(ctx, next, idleWorkers) })
			}
		}
	})
}

type scheduledOperation struct {
	run     loadOperation
	arrival time.Time
}

func (l *pacedLoad) runWorker(ctx context.Context, next scheduledOperation, later <-chan scheduledOperation) {
	for ; next.run != nil; next = <-later {
		l.addSample(next.arrival, next.run(ctx))
	}
}

func (l *pacedLoad) addSample(arrival time.Time, err error) {
	sample := loadSample{arrival, time.Since(arrival), err}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.record != nil {
		l.record(sample)
	} else {
		l.samples = append(l.samples, sample)
	}
}

// stopLoads returns when the operations in progress have ended. It may be called again.
func stopLoads(loads ...*pacedLoad) {
	for _, load := range loads {
		load.cancel()
	}
	for _, load := range loads {
		load.group.Wait()
	}
}

// summarizeLoads covers the arrivals of stopped loads in [start, end).
func summarizeLoads(start, end time.Time, loads ...*pacedLoad) (summary LoadSummary) {
	var latencies []time.Duration
	for _, load := range loads {
		for _, sample := range load.samples {
			if sample.arrival.Before(start) || !sample.arrival.Before(end) {
				continue
			}
			if summary.addResult(sample.err); sample.err == nil {
				latencies = append(latencies, sample.latency)
			}
		}
	}
	if len(latencies) > 0 {
		slices.Sort(latencies)
		getMillis := func(percent int) float64 {
			return roundValue(latencies[(len(latencies)-1)*percent/100].Seconds() * 1e3)
		}
		summary.P50Millis, summary.P99Millis, summary.MaxMillis = getMillis(50), getMillis(99), getMillis(100)
	}
	return summary
}
