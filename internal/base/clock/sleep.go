package clock

import (
	"context"
	"time"
)

// SleepFor waits for duration or until ctx ends, and returns ctx.Err().
func SleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
