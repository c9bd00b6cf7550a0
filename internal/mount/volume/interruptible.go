package volume

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
)

// lockUnlessInterrupted calls lock, which holds operation after it exactly if it returns nil. If ctx ends
// first, lock goes on in the background, because a commit cannot be abandoned.
func (lease *writeLease) lockUnlessInterrupted(ctx context.Context, lock func() error) error {
	if ctx.Done() == nil {
		return lock()
	}
	result := make(chan error)
	go func() {
		err := lock()
		select {
		case result <- err:
		case <-ctx.Done():
			if err == nil {
				lease.operation.Unlock()
			}
		}
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return session.NewInterruptError(ctx)
	}
}

// lockOperation acquires operation, unless that is busy until ctx ends.
func (lease *writeLease) lockOperation(ctx context.Context) error {
	if lease.operation.TryLock() {
		return nil
	}
	return lease.lockUnlessInterrupted(ctx, func() error { lease.operation.Lock(); return nil })
}
