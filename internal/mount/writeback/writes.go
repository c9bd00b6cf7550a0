package writeback

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
)

// A write of this mount drops the pages that it overlaps, and cannot wait until their stores are applied, which needs the
// same lock. Those pages lack its bytes. Their stores began before the write returned, so they count as earlier than
// the write, and its range is removed from their patches.

// keptWriteCount is the number of writes after which a finished one is forgotten.
const keptWriteCount = 256

// Write is a write of this mount that bypasses the page cache. It implements volume.WriteObserver.
type Write struct {
	tracker *Tracker
	id      uint64
	// file is nil until the write has changed a tracked file. Its mutex guards the rest.
	file *mappedFile
	// number orders the write against the fills of file.
	number  uint64
	written filebuffer.Range
	// outdated has the parts of written whose pages have not been filled since.
	outdated   []filebuffer.Range
	isFinished bool
}

// BeginWrite precedes a write to the file id. Finish must follow.
func (tracker *Tracker) BeginWrite(id uint64) *Write { return &Write{tracker: tracker, id: id} }

// ObserveWrite takes the range of the write when that takes effect, before any further patch is listed.
func (write *Write) ObserveWrite(written filebuffer.Range) {
	// A file that is tracked only later gets no page from before this call, because mmap(2) drops those.
	file := write.tracker.findFile(write.id)
	if file == nil {
		return
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.writeCount++
	write.file, write.number, write.written, write.outdated = file, file.writeCount, written, []filebuffer.Range{written}
	file.writes = append(file.writes, write)
	for _, queued := range file.queue {
		queued.removeRange(written)
	}
}

// Finish follows the drop of the written pages. The kernel has then handed over each page that lacks the write, except that before
// Linux 6.16 a drop does not wait for a write-back that is already queued. So the latest writes are kept, which is always
// right: a page that has not been filled since still lacks them.
func (write *Write) Finish() {
	file := write.file
	if file == nil {
		return
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	write.isFinished = true
	file.writes = slices.DeleteFunc(file.writes, func(other *Write) bool {
		mayBeNeeded := file.wasFilled && len(other.outdated) > 0 && file.writeCount-other.number < keptWriteCount
		return other.isFinished && !mayBeNeeded
	})
}
