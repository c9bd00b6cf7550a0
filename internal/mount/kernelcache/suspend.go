package kernelcache

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// suspendCheckInterval is the longest delay between a resume and its detection. After a suspend
// that lasted longer, there is none.
const suspendCheckInterval = 500 * time.Millisecond

// WatchSuspend invalidates everything after each suspend of the machine, during which leases
// expire but the kernel's timeouts do not. It returns when ctx ends.
func (cache *Cache) WatchSuspend(ctx context.Context) error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return fmt.Errorf("timerfd_create: %w", err)
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	defer timer.Close()
	interval := unix.NsecToTimespec(int64(suspendCheckInterval))
	if err := unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: interval, Value: interval}, nil); err != nil {
		return fmt.Errorf("timerfd_settime: %w", err)
	}
	defer context.AfterFunc(ctx, func() { _ = timer.SetReadDeadline(time.Now()) })()
	for previous := clock.GetSuspendedTime(); ; {
		if _, err := timer.Read(make([]byte, 8)); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		current := clock.GetSuspendedTime()
		if current-previous > ReplyMargin/2 {
			cache.invalidateAll()
		}
		previous = current
	}
}
