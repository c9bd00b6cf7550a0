package multiraft

import (
	"errors"
	"log/slog"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/diskio"
)

// scrubStore verifies the store after each pause.
func (host *Host) scrubStore(pause time.Duration, logger *slog.Logger) {
	for clock.SleepFor(host.lifetime, pause) == nil {
		if err := host.store.Scrub(host.lifetime); err != nil && !errors.Is(err, diskio.ErrDamaged) && host.lifetime.Err() == nil {
			logger.Warn("cannot verify the state database", "error", err)
		}
	}
}
