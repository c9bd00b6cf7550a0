package fusedev

import (
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// saturationInterval is how long a sample of the machine's load counts.
const saturationInterval = 5 * time.Millisecond

// saturationMonitor tells whether the machine has no idle processor. A reader that polled then would take one from the callers,
// and wait for its next time slice while no request can wake it (journal/mount-cpu.md). The zero value is ready, and safe for concurrent use.
type saturationMonitor struct {
	// sampledAt is the clock.Instant of wasSaturated.
	sampledAt    atomic.Int64
	wasSaturated atomic.Bool
}

func (monitor *saturationMonitor) isSaturated() bool {
	now, sampledAt := clock.Now(), monitor.sampledAt.Load()
	isDue := now.Sub(clock.Instant(sampledAt)) >= saturationInterval
	if isDue && monitor.sampledAt.CompareAndSwap(sampledAt, int64(now)) {
		monitor.wasSaturated.Store(procfs.IsMachineSaturated())
	}
	return monitor.wasSaturated.Load()
}
