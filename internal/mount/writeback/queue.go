package writeback

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
)

const (
	// notificationPollInterval is the longest time for which a waiting write-back delays a notification.
	notificationPollInterval = time.Millisecond
	// retryInterval separates the attempts to apply a patch while the owner is unreachable.
	retryInterval = time.Second
	// maxBatchCount and maxBatchBytes bound the patches that share one acquisition of the write lease.
	maxBatchCount = 64
	maxBatchBytes = 4 << 20
)

type queuedPatch struct {
	pages filebuffer.Patch
	// parts has the ranges of pages that no later write has replaced. mappedFile.mutex guards it and handle.
	parts  []filebuffer.Range
	handle Handle
	// removed is closed when the patch has been applied or lost.
	removed chan struct{}
	// isLastAttempt states that a refusal loses the patch. mappedFile.mutex guards it.
	isLastAttempt bool
}

func (queued *queuedPatch) removeRange(written filebuffer.Range) {
	if queued.pages.GetRange().Overlaps(written) {
		queued.parts = filebuffer.SubtractRange(queued.parts, written)
	}
}

func (queued *queuedPatch) appendParts(patches []filebuffer.Patch) []filebuffer.Patch {
	for _, part := range queued.parts {
		patches = append(patches, queued.pages.Clip(part))
	}
	return patches
}

// applyAttempt is one pass over a queue, up to the first refusal.
type applyAttempt struct {
	// refused is closed once err is set.
	refused chan struct{}
	err     error
}

// QueuePages takes the write-back of pages, whose Data it does not retain. wait returns when the stores are applied,
// refused or lost, or as soon as an urgent notification may be waiting for it.
func (tracker *Tracker) QueuePages(id uint64, handle Handle, pages filebuffer.Patch) (wait func()) {
	file := tracker.findFile(id)
	pages.Data = bytes.Clone(pages.Data)
	tracker.queuedBytes.Add(int64(len(pages.Data)))
	queued := &queuedPatch{pages: pages, parts: []filebuffer.Range{pages.GetRange()}, handle: handle, removed: make(chan struct{})}
	file.mutex.Lock()
	for _, write := range file.writes {
		for _, outdated := range write.outdated {
			queued.removeRange(outdated)
		}
	}
	file.queue = append(file.queue, queued)
	attempt := file.startAttemptLocked()
	file.mutex.Unlock()
	return func() { tracker.waitForPatch(id, queued, attempt) }
}

func (tracker *Tracker) waitForPatch(id uint64, queued *queuedPatch, attempt *applyAttempt) {
	ticker := time.NewTicker(notificationPollInterval)
	defer ticker.Stop()
	for !tracker.kernel.HasPageNotification(id) || !tracker.kernel.IsDropUrgent(id) {
		select {
		case <-queued.removed:
			return
		case <-attempt.refused:
			return
		case <-ticker.C:
		}
	}
}

// WaitForStores returns once the queued stores of the file id are applied or lost. It fails if the
// owner is unreachable. The kernel must hold no page lock for the caller.
func (tracker *Tracker) WaitForStores(id uint64) error {
	if tracker.queuedBytes.Load() == 0 {
		return nil
	}
	if file := tracker.findFile(id); file != nil {
		return file.waitForQueue()
	}
	return nil
}

// WaitForAllStores is WaitForStores for each file.
func (tracker *Tracker) WaitForAllStores() error {
	var group errgroup.Group
	for _, file := range tracker.files.Range {
		group.Go(file.(*mappedFile).waitForQueue)
	}
	return group.Wait()
}

func (file *mappedFile) waitForQueue() error {
	file.mutex.Lock()
	if len(file.queue) == 0 {
		file.mutex.Unlock()
		return nil
	}
	last, attempt := file.queue[len(file.queue)-1], file.startAttemptLocked()
	file.mutex.Unlock()
	select {
	case <-last.removed:
		return nil
	case <-attempt.refused:
		return attempt.err
	}
}

// finishPatches returns once no queued patch uses handle. The kernel has chosen it arbitrarily, so another one takes them over if it can.
func (file *mappedFile) finishPatches(handle Handle) {
	var hasPatches bool
	file.mutex.Lock()
	file.handles = slices.DeleteFunc(file.handles, func(other Handle) bool { return other == handle })
	for _, patch := range file.queue {
		if patch.handle != handle {
			continue
		}
		if hasPatches, patch.isLastAttempt = true, len(file.handles) == 0; !patch.isLastAttempt {
			patch.handle = file.handles[len(file.handles)-1]
		}
	}
	file.mutex.Unlock()
	if hasPatches {
		_ = file.waitForQueue() // The running attempt may be using handle. A refusal has reported any loss.
	}
}

// startAttemptLocked returns the running attempt, or starts one.
func (file *mappedFile) startAttemptLocked() *applyAttempt {
	if file.attempt == nil {
		file.attempt = &applyAttempt{refused: make(chan struct{})}
		go file.applyQueue(file.attempt)
	}
	return file.attempt
}

func (file *mappedFile) applyQueue(attempt *applyAttempt) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	defer func() { file.attempt = nil }()
	for len(file.queue) > 0 {
		handle, batchCount := file.queue[0].handle, 1
		file.mutex.Unlock()
		err := handle.ApplyPatches(context.Background(), func() (batch []filebuffer.Patch) {
			batch, batchCount = file.listBatch()
			return batch
		})
		file.mutex.Lock()
		if errors.Is(err, syscall.EHOSTUNREACH) {
			file.handleRefusalLocked(err)
			attempt.err = err
			close(attempt.refused)
			return
		}
		for _, patch := range file.queue[:batchCount] {
			file.finishPatch(patch, err)
		}
		clear(file.queue[:batchCount]) // The array would keep their bytes.
		file.queue = file.queue[batchCount:]
	}
	file.queue = nil
}

// listBatch returns the parts of the first patchCount queued patches, at least one. Their handles can differ, since the kernel chooses those arbitrarily.
func (file *mappedFile) listBatch() (batch []filebuffer.Patch, patchCount int) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for byteCount := 0; patchCount < min(len(file.queue), maxBatchCount) && byteCount < maxBatchBytes; patchCount++ {
		queued := file.queue[patchCount]
		batch, byteCount = queued.appendParts(batch), byteCount+len(queued.pages.Data)
	}
	return batch, patchCount
}

func (file *mappedFile) handleRefusalLocked(cause error) {
	file.queue = slices.DeleteFunc(file.queue, func(patch *queuedPatch) bool {
		if patch.isLastAttempt {
			file.finishPatch(patch, cause)
		}
		return patch.isLastAttempt
	})
	if file.retryTimer != nil {
		file.retryTimer.Stop()
	}
	file.retryTimer = time.AfterFunc(retryInterval, func() { _ = file.waitForQueue() }) // A refusal sets the next timer.
}

func (file *mappedFile) finishPatch(patch *queuedPatch, err error) {
	if err != nil {
		file.reportLoss(patch.handle, err)
	}
	file.tracker.queuedBytes.Add(-int64(len(patch.pages.Data)))
	close(patch.removed)
}

// reportLoss also drops the file's pages, which still show the lost stores.
func (file *mappedFile) reportLoss(handle Handle, cause error) {
	handle.ReportLostStores(cause)
	if file.lossCount.Add(1) > 1 {
		return
	}
	go func() {
		for count := file.lossCount.Load(); count > 0; count = file.lossCount.Add(-count) {
			file.tracker.kernel.DropPages(file.id)
		}
	}()
}
