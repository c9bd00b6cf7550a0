// Package raftsim runs the real Raft core of a site on one goroutine, with a simulated clock,
// network and disks. A run is a function of its seed.
//
// Links lose, repeat and reorder messages. Each machine's clock has its own offset and rate. A crash
// loses the log write in flight, or keeps it, and loses all rows that were not flushed.
//
// A larger simulation can put several sites and its own events on one Loop. It stays deterministic
// if it draws all randomness from Loop.Random and never iterates over a map.
package raftsim

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/google/btree"
)

// Loop runs events in the order of their simulated times, and of scheduling among equal times.
type Loop struct {
	Random *rand.Rand
	// AfterEvent, if set, runs after every event. It suits invariant checks.
	AfterEvent func()

	elapsed    time.Duration
	eventCount uint64
	events     *btree.BTreeG[event]
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

// NewLoop returns an empty loop.
func NewLoop(seed uint64) *Loop {
	isEarlier := func(left, right event) bool {
		return cmp.Or(cmp.Compare(left.time, right.time), cmp.Compare(left.sequence, right.sequence)) < 0
	}
	return &Loop{Random: rand.New(rand.NewPCG(seed, 0)), events: btree.NewG(8, isEarlier)}
}

// GetElapsedTime returns the simulated time since NewLoop.
func (loop *Loop) GetElapsedTime() time.Duration { return loop.elapsed }

// Schedule runs function after delay.
func (loop *Loop) Schedule(delay time.Duration, function func()) {
	loop.eventCount++
	loop.events.ReplaceOrInsert(event{loop.elapsed + max(delay, 0), loop.eventCount, function})
}

// RunFor runs the events of the next duration.
func (loop *Loop) RunFor(duration time.Duration) {
	loop.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until isDone returns true, and reports whether it did so within timeout.
func (loop *Loop) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := loop.elapsed + timeout
	for !isDone() {
		next, found := loop.events.Min()
		if !found || next.time > deadline {
			loop.elapsed = deadline
			return false
		}
		loop.events.DeleteMin()
		loop.elapsed = next.time
		next.run()
		if loop.AfterEvent != nil {
			loop.AfterEvent()
		}
	}
	return true
}

// Latency is a distribution of delays: uniform up to Usual, or with probability TailRate up to Tail.
type Latency struct {
	Usual, Tail time.Duration
	TailRate    float64
}

// DrawDelay returns a sample of latency.
func (loop *Loop) DrawDelay(latency Latency) time.Duration {
	if latency == (Latency{}) {
		return 0
	}
	limit := latency.Usual
	if loop.Random.Float64() < latency.TailRate {
		limit = latency.Tail
	}
	return time.Duration(loop.Random.Int64N(int64(limit) + 1))
}
