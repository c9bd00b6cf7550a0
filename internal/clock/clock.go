// Package clock reads the monotonic clock that leases and timeouts use, and the wall clock.
// No decision that safety depends on uses the wall clock.
package clock

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Instant is a reading of CLOCK_BOOTTIME, which is monotonic and advances during suspend.
// Instants of different machines are not comparable.
type Instant int64

// Now returns the current Instant.
func Now() Instant {
	var reading unix.Timespec
	// The call cannot block. unix.ClockGettime would notify the scheduler, which may wake another thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Errorf("clock_gettime(CLOCK_BOOTTIME): %w", errno))
	}
	return Instant(reading.Nano())
}

// Add returns instant plus duration.
func (instant Instant) Add(duration time.Duration) Instant { return instant + Instant(duration) }

// Sub returns instant minus other.
func (instant Instant) Sub(other Instant) time.Duration { return time.Duration(instant - other) }
