package writeback

import (
	"context"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// maxFillDelay bounds the wait of one READ for the queue. The write-backs that end it can be queued behind that READ.
const maxFillDelay = time.Second

// ReadFunc is volume.Handle.Read.
type ReadFunc = func(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error)

// WrapRead returns the Read of handle for filling whole pages of the file id.
func (tracker *Tracker) WrapRead(id uint64, handle Handle) ReadFunc {
	file := tracker.findFile(id)
	if file == nil {
		return handle.Read
	}
	return func(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error) {
		file.waitForQueueLimit()
		filled := filebuffer.Range{Start: offset, End: offset + uint64(len(buffer))}
		for {
			patches, writeNumber := file.beginFill(filled)
			length, attributes, err := handle.Read(ctx, buffer, offset)
			if err != nil {
				return length, attributes, err
			}
			for _, patch := range patches {
				// A patch that will be rejected has old bytes beside its stores, which would hide another mount's write.
				if handle.IsPatchCurrent(patch, &attributes) {
					patch.Apply(buffer[:length], offset)
				}
			}
			if file.finishFill(filled, writeNumber) {
				return length, attributes, nil
			}
		}
	}
}

// waitForQueueLimit delays a READ, since only a filled page can become dirty.
func (file *mappedFile) waitForQueueLimit() {
	tracker := file.tracker
	for deadline := time.Now().Add(maxFillDelay); time.Now().Before(deadline); time.Sleep(notificationPollInterval) {
		file.mutex.Lock()
		isQueueLong := len(file.queue) > 0 && tracker.queuedBytes.Load() > int64(tracker.maxQueuedBytes)
		file.mutex.Unlock()
		if !isQueueLong {
			return
		}
	}
}

// beginFill returns the queued stores within filled, since a patch that leaves the queue during the read may be missing
// from its result. The read includes each write up to writeNumber.
func (file *mappedFile) beginFill(filled filebuffer.Range) (patches []filebuffer.Patch, writeNumber uint64) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for _, queued := range file.queue {
		if queued.pages.GetRange().Overlaps(filled) {
			patches = queued.appendParts(patches)
		}
	}
	return patches, file.writeCount
}

// finishFill records that the pages of filled have the writes up to writeNumber, so that later stores can replace those bytes. It
// returns false if a later write in progress overlaps them. The read must then be repeated, because it may or may not have included
// that write. One that has finished has had the same effect on the caller, by its drop.
func (file *mappedFile) finishFill(filled filebuffer.Range, writeNumber uint64) (isCurrent bool) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for _, write := range file.writes {
		if write.number > writeNumber && !write.isFinished && write.written.Overlaps(filled) {
			return false
		}
	}
	for _, write := range file.writes {
		if write.written.Overlaps(filled) {
			write.outdated = filebuffer.SubtractRange(write.outdated, filled)
		}
	}
	if !file.wasFilled && !file.isRemoved {
		file.wasFilled = true
		file.tracker.addFilledFiles(1)
	}
	if !file.isRemoved {
		file.tracker.kernel.AnnounceFill()
	}
	return true
}
