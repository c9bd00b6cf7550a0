package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
)

// The age of a call to a disk is counted in calls of DetectStalls, so a pause of the process is no stall.
const (
	// StallCheckInterval separates those calls.
	StallCheckInterval = time.Second
	// A disk with a call of slowCallAge gets no new puts if another can take them, and Reclaim does not wait for it.
	slowCallAge = 2
	// stalledCallAge takes a disk offline. The last online disk has lastDiskStalledCallAge, because no other could take its puts.
	stalledCallAge         = 10
	lastDiskStalledCallAge = 60
	// defaultAttachTimeout is how long Open waits for each disk.
	defaultAttachTimeout = 3 * time.Second
)

// errStalled is the failure of a disk that is attached again once its calls have returned.
var errStalled = errors.New("a read or write has stalled")

// callAges counts the calls to a disk that are in progress, by the check before their start.
type callAges struct {
	checkCount atomic.Uint32
	callCounts [lastDiskStalledCallAge + 1]atomic.Int32
	// oldestAge is the result of the last check.
	oldestAge atomic.Uint32
}

// beginCall returns the function that the caller must run when its call has returned.
func (ages *callAges) beginCall() (endCall func()) {
	count := &ages.callCounts[int(ages.checkCount.Load())%len(ages.callCounts)]
	count.Add(1)
	return func() { count.Add(-1) }
}

// advanceAges returns the number of checks, including this one, since the start of the oldest call.
func (ages *callAges) advanceAges() (oldestAge uint32) {
	checkCount := ages.checkCount.Add(1)
	for oldestAge = min(checkCount, lastDiskStalledCallAge); oldestAge > 0; oldestAge-- {
		if ages.callCounts[int(checkCount-oldestAge)%len(ages.callCounts)].Load() > 0 {
			break
		}
	}
	ages.oldestAge.Store(oldestAge)
	return oldestAge
}

func (disk *disk) isSlow() bool { return disk.calls.oldestAge.Load() >= slowCallAge }

// runCall runs call, which does I/O only on disk.
func (disk *disk) runCall(call func() error) error {
	defer disk.calls.beginCall()()
	return call()
}

// DetectStalls takes the disks offline whose calls do not return. It does no I/O, and must be called once per StallCheckInterval.
func (store *Store) DetectStalls(context.Context) error {
	for _, disk := range store.listOnlineDisks() {
		if !disk.isInternal { // Its stall is the node's.
			store.checkCallAges(disk)
		}
	}
	return nil
}

func (store *Store) checkCallAges(disk *disk) {
	if age := disk.calls.advanceAges(); age >= lastDiskStalledCallAge || age >= stalledCallAge && store.countUsableDisks() > 1 {
		store.failDisk(disk, fmt.Errorf("%w for %v", errStalled, time.Duration(age)*StallCheckInterval))
	}
}

func (store *Store) countUsableDisks() (count int) {
	for _, slot := range store.slots {
		if disk := slot.disk.Load(); disk != nil && disk.isOnline.Load() {
			count++
		}
	}
	return count
}

// startOnDisk runs operation on another goroutine, unless disk is internal. The result gets its error.
func (store *Store) startOnDisk(disk *disk, operation func() error) <-chan error {
	result := make(chan error, 1)
	if disk.isInternal {
		result <- operation()
	} else {
		store.diskWorkers.Go(func() { result <- operation() })
	}
	return result
}

// runUnlessFailed returns the error of operation or, without waiting for that, the failure of disk. operation must not write to
// the caller's memory. What it reads from there after a failure may be wrong, and reaches only records that fail their checksums.
func (store *Store) runUnlessFailed(disk *disk, operation func() error) error {
	select {
	case err := <-store.startOnDisk(disk, operation):
		return err
	case <-disk.failed:
		return disk.getFailure()
	}
}

// RunRead returns the result of read, which reads the replica of id. If its disk fails meanwhile, RunRead calls read again, and
// does not wait for the first call. So each call must have its own buffer.
func (store *Store) RunRead(id block.ID, read func() error) error {
	for {
		replica, err := store.GetReplica(id)
		disk := store.getDisk(getDiskNumber(replica.GetSegment()))
		if err != nil || disk == nil || !disk.isOnline.Load() {
			return read()
		}
		if err := store.runUnlessFailed(disk, read); err == nil || disk.getFailure() == nil {
			return err
		}
	}
}

// waitUnlessSlow returns the error from result, or nil once disk is slow or has failed.
func (disk *disk) waitUnlessSlow(result <-chan error) error {
	ticker := time.NewTicker(StallCheckInterval / 10)
	defer ticker.Stop()
	for !disk.isSlow() && disk.getFailure() == nil {
		select {
		case err := <-result:
			return err
		case <-ticker.C:
		}
	}
	return nil
}
