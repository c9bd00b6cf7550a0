// Package clock reads the monotonic clock that leases and timeouts use, and the wall clock.
// No decision that safety depends on uses the wall clock. See journal/lease-clock.md.
package clock

import (
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxSlewPercent is the most by which adjtimex can change the length of the kernel's tick.
	maxSlewPercent = 10
	// anchorLifetime limits the error that a slew causes to a tenth of this duration.
	anchorLifetime = time.Millisecond
	maxAnchorError = anchorLifetime / 2
)

// Instant is a reading of CLOCK_MONOTONIC_RAW plus the duration of all suspends. It is monotonic, and
// unlike CLOCK_BOOTTIME no time daemon changes its rate. Instants of different machines are not comparable.
type Instant int64

var (
	processStart = time.Now()
	system       = source{readClock: readKernelClock, readGoClocks: readGoClocks}
)

// Now returns the current Instant.
func Now() Instant { return system.readInstant() }

// GetSuspendedTime returns the total duration of the machine's suspends.
func GetSuspendedTime() time.Duration { return system.getSuspendedTime() }

// GetTimerDuration returns the longest Go timer or kernel timeout that ends within duration as Now
// measures it. Those run on CLOCK_MONOTONIC, which a time daemon may slow down.
func GetTimerDuration(duration time.Duration) time.Duration {
	return duration - duration/100*maxSlewPercent
}

// Add returns instant plus duration.
func (instant Instant) Add(duration time.Duration) Instant { return instant + Instant(duration) }

// Sub returns instant minus other.
func (instant Instant) Sub(other Instant) time.Duration { return time.Duration(instant - other) }

// source derives instants from the clocks of a kernel. It extrapolates from a recent anchor with Go's
// clocks, which need no system call.
type source struct {
	readClock func(clockID int) time.Duration
	// readGoClocks returns CLOCK_MONOTONIC and its difference from CLOCK_REALTIME, each plus a constant.
	// Only a suspend or a step of the wall clock changes wallOffset.
	readGoClocks func() (monotonic, wallOffset time.Duration)
	anchor       atomic.Pointer[anchor]
}

// anchor is one simultaneous reading of all clocks.
type anchor struct {
	instant               Instant
	monotonic, wallOffset time.Duration
	// floor is not below any result of an earlier anchor.
	floor Instant
}

func (source *source) readInstant() Instant {
	current := source.anchor.Load()
	if current != nil {
		monotonic, wallOffset := source.readGoClocks()
		if age := monotonic - current.monotonic; age >= 0 && age < anchorLifetime && (wallOffset-current.wallOffset).Abs() < anchorLifetime {
			return max(current.floor, current.instant.Add(age))
		}
	}
	next := source.readAnchor()
	if current != nil {
		next.floor = max(current.floor, current.instant.Add(anchorLifetime))
	}
	if !source.anchor.CompareAndSwap(current, next) {
		return source.readInstant()
	}
	return max(next.floor, next.instant)
}

// readAnchor repeats a measurement during which the thread was preempted or the machine suspended.
func (source *source) readAnchor() *anchor {
	for {
		start, startOffset := source.readGoClocks()
		instant := Instant(source.getSuspendedTime() + source.readClock(unix.CLOCK_MONOTONIC_RAW))
		if end, offset := source.readGoClocks(); end-start+(offset-startOffset).Abs() < maxAnchorError {
			return &anchor{instant: instant, monotonic: end, wallOffset: offset}
		}
	}
}

func (source *source) getSuspendedTime() time.Duration {
	return source.readClock(unix.CLOCK_BOOTTIME) - source.readClock(unix.CLOCK_MONOTONIC)
}

func readKernelClock(clockID int) time.Duration {
	var reading unix.Timespec
	// The call cannot block. unix.ClockGettime would notify the scheduler, which may wake another thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Errorf("clock_gettime(%d): %w", clockID, errno))
	}
	return time.Duration(reading.Nano())
}

func readGoClocks() (monotonic, wallOffset time.Duration) {
	now := time.Now()
	monotonic = now.Sub(processStart)
	return monotonic, time.Duration(now.UnixNano()) - monotonic
}
