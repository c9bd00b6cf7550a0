package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// fakeKernel has the clocks of Linux. slew applies to all but CLOCK_MONOTONIC_RAW.
type fakeKernel struct {
	raw, monotonic, suspended, wallStep time.Duration
	slew                                float64
}

func (kernel *fakeKernel) advanceTime(duration time.Duration) {
	kernel.raw += duration
	kernel.monotonic += time.Duration(float64(duration) * (1 + kernel.slew))
}

func (kernel *fakeKernel) newSource() *source {
	return &source{
		readClock: func(clockID int) time.Duration {
			return map[int]time.Duration{
				unix.CLOCK_MONOTONIC_RAW: kernel.raw, unix.CLOCK_MONOTONIC: kernel.monotonic, unix.CLOCK_BOOTTIME: kernel.monotonic + kernel.suspended,
			}[clockID]
		},
		readGoClocks: func() (monotonic, wallOffset time.Duration) {
			return kernel.monotonic, time.Hour + kernel.suspended + kernel.wallStep
		},
	}
}

func TestInstantsMeasureElapsedTime(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fakeKernel)
		expected time.Duration
	}{
		"slow slew":     {func(kernel *fakeKernel) { kernel.slew = -0.083 }, 3 * time.Second},
		"fast slew":     {func(kernel *fakeKernel) { kernel.slew = 0.083 }, 3 * time.Second},
		"forward step":  {func(kernel *fakeKernel) { kernel.wallStep = time.Hour }, 3 * time.Second},
		"backward step": {func(kernel *fakeKernel) { kernel.wallStep = -time.Minute }, 3 * time.Second},
		"suspend":       {func(kernel *fakeKernel) { kernel.suspended += time.Minute }, 63 * time.Second},
	} {
		kernel := &fakeKernel{suspended: time.Second}
		source := kernel.newSource()
		start := source.readInstant()
		test.change(kernel)
		kernel.advanceTime(3 * time.Second)
		if elapsed := source.readInstant().Sub(start); elapsed != test.expected {
			t.Errorf("%s: elapsed time is %v, expected %v", name, elapsed, test.expected)
		}
	}
}

func TestInstantsAreMonotonicAndAccurateBetweenAnchors(t *testing.T) {
	kernel, random := &fakeKernel{}, rand.New(rand.NewPCG(1, 1))
	source, previous := kernel.newSource(), Instant(0)
	for range 100_000 {
		switch random.IntN(200) {
		case 0:
			kernel.slew = 0.2*random.Float64() - 0.1
		case 1:
			kernel.suspended += time.Second
		case 2:
			kernel.wallStep -= time.Minute
		}
		kernel.advanceTime(time.Duration(random.Int64N(int64(100 * time.Microsecond))))
		instant, expected := source.readInstant(), Instant(kernel.raw+kernel.suspended)
		if instant < previous || instant.Sub(expected).Abs() > anchorLifetime {
			t.Fatalf("instant is %d after %d, expected about %d", instant, previous, expected)
		}
		previous = instant
	}
}

func TestTimerEndsInTimeAtTheSlowestSlew(t *testing.T) {
	kernel := &fakeKernel{slew: -0.1}
	kernel.advanceTime(3 * time.Second)
	if duration := GetTimerDuration(3 * time.Second); duration > kernel.monotonic {
		t.Errorf("timer duration is %v, but CLOCK_MONOTONIC advances by only %v", duration, kernel.monotonic)
	}
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}
