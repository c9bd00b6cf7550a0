package fusefs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// A drain brings a mount to the state that Export requires: each request is either answered or postponed without an effect, each
// write is saved, and the kernel caches nothing under a lease. A postponed request can hold a lock of the kernel that an admitted
// one needs. So each attempt has a timeout, after which the mount serves all requests again before the next one.

const (
	// The timeout of the first attempt is doubled up to that of the last.
	firstDrainTimeout, lastDrainTimeout = time.Second, 8 * time.Second
	// timeoutDrainTimeout bounds the step before the attempts, during which all requests are served.
	timeoutDrainTimeout = time.Minute
	// partInterval is the time that a thread gets between two parts of a read.
	partInterval     = 5 * time.Millisecond
	idlePollInterval = 200 * time.Microsecond
)

var errNotDrained = errors.New("a call of the mount on itself has outlasted the drain")

// DrainedVolume is the part of volume.Volume that a drain uses.
type DrainedVolume interface {
	SaveBuffers() error
	Drain(ctx context.Context) error
	GetRefusalCount() uint64
}

// Drain must overlap Serve. Unless it fails, no request is answered afterwards, and Suspend must follow. pausedAt is the start of that pause.
func (mount *Mount) Drain(ctx context.Context, drained DrainedVolume) (pausedAt time.Time, err error) {
	fs := mount.served.Load()
	if fs == nil {
		return pausedAt, errors.New("the mount is still starting")
	}
	defer func() {
		if err != nil {
			fs.cache.ResumeTimeouts()
		}
	}()
	timeoutCtx, cancel := context.WithTimeout(ctx, timeoutDrainTimeout)
	defer cancel()
	if err := fs.cache.DrainTimeouts(timeoutCtx); err != nil {
		return pausedAt, fmt.Errorf("expire the names in the kernel's cache: %w", err)
	}
	for timeout := firstDrainTimeout; ; timeout *= 2 {
		if err := drained.SaveBuffers(); err != nil { // The pause then includes only the later writes.
			return pausedAt, fmt.Errorf("save the buffered writes: %w", err)
		}
		refusalCount := drained.GetRefusalCount()
		pausedAt = time.Now()
		err = fs.attemptDrain(ctx, drained, timeout)
		isTransient := errors.Is(err, errNotDrained) || errors.Is(err, volume.ErrStillWriting) || errors.Is(err, context.DeadlineExceeded)
		if !isTransient || ctx.Err() != nil {
			return pausedAt, err
		}
		if timeout >= lastDrainTimeout || drained.GetRefusalCount() != refusalCount {
			return pausedAt, fmt.Errorf("the mount has not become idle within %v, as when calls wait for an unreachable site: %w", timeout, err)
		}
		fs.logger.Info("repeating the drain", "cause", err, "timeout", timeout)
		if err := fs.cache.DrainTimeouts(timeoutCtx); err != nil {
			return pausedAt, err
		}
	}
}

// attemptDrain serves all requests again if it fails.
func (fs *fileSystem) attemptDrain(ctx context.Context, drained DrainedVolume, timeout time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	saveWrites := func(ctx context.Context) error {
		if err := fs.mappings.WaitForAllStores(); err != nil {
			return err
		}
		return drained.Drain(ctx)
	}
	// Only begin changes what is served, because run can outlast the attempt.
	steps := []struct {
		name  string
		begin func()
		run   func(context.Context) error
	}{
		{"finish the calls in progress", fs.pauseRequests, fs.waitForCalls},
		{"wait for the threads that were answered", nil, fs.cache.WaitForSizeStores},
		{"drop the kernel's pages", fs.cache.StopCovering, fs.cache.DrainPages},
		{"save the buffered writes", nil, saveWrites},
		{"finish the reads of pages", fs.closeGate, fs.waitForAuxiliaryRequests},
		{"release the locks of closed files", nil, saveWrites},
	}
	for _, step := range steps {
		if step.begin != nil {
			step.begin()
		}
		var stepErr error
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			stepErr = step.run(ctx)
		}()
		select {
		case <-finished:
			err = stepErr
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			fs.resumeRequests()
			<-finished // It must not overlap the next attempt.
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func (fs *fileSystem) pauseRequests() {
	fs.device.PauseRequests()
	fs.gate.beginDrain()
}

func (fs *fileSystem) resumeRequests() {
	fs.cache.ResumePages()
	fs.gate.openGate()
	fs.device.ResumeRequests()
}

func pollUntil(ctx context.Context, isReached func() bool) error {
	for !isReached() {
		if err := clock.SleepFor(ctx, idlePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// waitForCalls returns when no request of a program is in progress, except page reads, and none is between two of its parts.
func (fs *fileSystem) waitForCalls(ctx context.Context) error {
	awaited, partCount, idleSince := map[*splitWrite]bool{}, int64(-1), time.Time{}
	return pollUntil(ctx, func() bool {
		isIdle := fs.gate.callCount.Load() == 0
		for _, value := range fs.splitWrites.Range {
			if call := value.(*splitWrite); !call.HasEnded() {
				if isIdle = false; !awaited[call] {
					awaited[call] = true
					go call.WaitForEnd()
				}
			}
		}
		if count := fs.gate.partCount.Load(); !isIdle || count != partCount {
			partCount, idleSince = count, time.Now()
		}
		return time.Since(idleSince) >= partInterval
	})
}

func (fs *fileSystem) closeGate() {
	fs.gate.level.Store(gateClosed)
	fs.cache.Freeze()
}

func (fs *fileSystem) waitForAuxiliaryRequests(ctx context.Context) error {
	if err := pollUntil(ctx, func() bool { return fs.gate.callCount.Load() == 0 && fs.gate.auxiliaryCount.Load() == 0 }); err != nil {
		return err
	}
	var isDrained bool
	err := pollUntil(ctx, func() (isIdle bool) {
		isDrained, isIdle = fs.cache.CheckDrained()
		return isIdle || !isDrained
	})
	if err == nil && !isDrained {
		return errNotDrained
	}
	return err
}
