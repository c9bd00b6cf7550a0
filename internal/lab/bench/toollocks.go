package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	lockWaiterCount = 32
	// lockArrivalInterval separates the waiters' calls, so that their order is defined.
	lockArrivalInterval = 100 * time.Millisecond
)

// runLocked calls run while it holds an exclusive flock on path, and returns after the unlock.
func runLocked(path string, run func() error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	err = setFileLock(file, syscall.LOCK_EX)
	if err == nil {
		err = errors.Join(run(), setFileLock(file, syscall.LOCK_UN))
	}
	return errors.Join(err, file.Close())
}

// measureLockWaiters times the callers of one lock at site: one after another, and as a queue behind a holder, from
// its release. It fails if two of them hold the lock at once, and adds to the case's name if one overtakes another.
func (r *toolRun) measureLockWaiters(_ context.Context, name, site string, files tree) error {
	path, waiterCount := files[0][0].GetPath(r.getCasePath(site, 1, name, site)), max(2, int(lockWaiterCount*r.Scale))
	err := r.recordCase(fmt.Sprintf("%s of %d serial callers at %s", name, waiterCount, site), func() (err error) {
		for index := 0; index < waiterCount && err == nil; index++ {
			err = runLocked(path, func() error { return nil })
		}
		return err
	})
	if err != nil {
		return err
	}
	var waiters errgroup.Group
	var holderCount atomic.Int64
	var orderMutex sync.Mutex
	var order []int
	recordGrant := func(index int) error {
		defer holderCount.Add(-1)
		if count := holderCount.Add(1); count > 1 {
			return fmt.Errorf("%d callers hold the lock on %q, expected 1", count, path)
		}
		orderMutex.Lock()
		defer orderMutex.Unlock()
		order = append(order, index)
		return nil
	}
	err = runLocked(path, func() error {
		holderCount.Add(1)
		defer holderCount.Add(-1)
		for index := range waiterCount {
			waiters.Go(func() error { return runLocked(path, func() error { return recordGrant(index) }) })
			time.Sleep(lockArrivalInterval)
		}
		return nil
	})
	releasedAt := time.Now()
	if err := errors.Join(err, waiters.Wait()); err != nil {
		return err
	}
	result := SuiteResult{Name: fmt.Sprintf("%s of %d waiters at %s", name, waiterCount, site), Seconds: roundValue(time.Since(releasedAt).Seconds())}
	if !slices.IsSorted(order) {
		result.Name += ", out of order"
		r.reportProgress("The waiters got the lock in the order %v", order)
	}
	r.reportProgress("%s: %.2f s", result.Name, result.Seconds)
	r.report.Results = append(r.report.Results, result)
	return nil
}
