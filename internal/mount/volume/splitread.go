package volume

import (
	"context"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The parts of one large read must have one version of the file, and consecutive reads each the latest. A part that
// may be either is served only if its bytes are right for both (journal/bugs/313-old-pages-during-write.md).

// ErrVersionChanged is the failure of a ReadPart. It makes a call short that has had earlier parts.
var ErrVersionChanged = fmt.Errorf("the file was overwritten between two reads that may be parts of one call: %w", syscall.EINTR)

// ReadPart is a read that may continue an earlier one within one call, or be continued.
type ReadPart struct {
	// Previous is the finished read that ends where this one starts, or nil.
	Previous *ReadPart
	// GetCallProgress returns how many bytes the call has read before this part, if that is known. It runs only after a change of the file.
	GetCallProgress func() (length uint64, isKnown bool)

	// snapshot has the bytes of this part and of the earlier ones from the offset start. It is nil unless the whole part was read.
	snapshot *filebuffer.Snapshot
	start    uint64
}

type readPartKey struct{}

// WithReadPart returns the context for a read of an application, which sees no SplitWrite of this mount in part. part is
// nil if the read is a whole call.
func WithReadPart(ctx context.Context, part *ReadPart) context.Context {
	return context.WithValue(ctx, readPartKey{}, part)
}

// contentRead is one attempt of readFile, up to the bytes in extents.
type contentRead struct {
	readResult
	file, offset uint64
	output       []byte
	stored       []*pb.Slice
	// snapshot and start are the next values for the ReadPart. isOutdated states that snapshot is older than view.
	snapshot   *filebuffer.Snapshot
	start      uint64
	isOutdated bool
}

// viewContent fills read.output with what is in memory.
func (volume *Volume) viewContent(ctx context.Context, query session.Query, read *contentRead) error {
	part, isAtomic := ctx.Value(readPartKey{}).(*ReadPart)
	for awaited := SplitWrite(nil); ; awaited.WaitForEnd() {
		var mustWait bool
		err := volume.viewInode(ctx, read.file, query, func(view session.View, buffer *filebuffer.Buffer) {
			read.view, read.attributes = view, buildAttributes(view, buffer)
			var partial partialWrite
			if isAtomic && buffer != &emptyBuffer {
				partial = volume.states.findState(read.file).fileWriter.Load().getPartialWriteLocked()
			}
			if partial.call == nil {
				if read.length, read.stored = buffer.Read(view.Inode, view.Content, read.output, read.offset); part != nil {
					read.snapshot = buffer.TakeSnapshot(view.Inode, view.Content)
				}
				return
			}
			// After one wait, the call has begun during this read. A series of such calls would keep the read waiting.
			before := partial.before.WithContent(view.Inode, view.Content)
			if mustWait, awaited = awaited == nil || before == nil, partial.call; !mustWait {
				read.snapshot, read.isOutdated = before, true
				read.length, read.stored = buffer.ReadSnapshot(before, read.output, read.offset)
			}
		})
		if err != nil || !mustWait && part == nil {
			return err
		} else if !mustWait {
			return volume.continueRead(ctx, part, read)
		}
	}
}

// continueRead makes the result of read consistent with the earlier parts.
func (volume *Volume) continueRead(ctx context.Context, part *ReadPart, read *contentRead) error {
	previous := part.Previous
	if read.start = read.offset; previous == nil || previous.snapshot == nil {
		return nil
	}
	const maxCallLength = 1 << 31
	if read.start = max(previous.start, read.offset-min(read.offset, maxCallLength)); previous.snapshot.IsSameVersion(read.snapshot) {
		return nil
	}
	progress, isCallKnown := part.GetCallProgress()
	if isCallKnown {
		read.start = max(read.start, read.offset-progress)
	}
	hasSameBytes := func(start, end uint64) bool {
		if writer := volume.states.findState(read.file).fileWriter.Load(); writer != nil { // An upload can change the ID of its extent.
			writer.mutex.Lock()
			defer writer.mutex.Unlock()
		}
		return previous.snapshot.HasSameBytes(read.snapshot, filebuffer.Range{Start: start, End: end})
	}
	switch {
	case hasSameBytes(read.start, read.offset):
		return nil
	case hasSameBytes(read.offset, read.offset+uint64(len(read.output))):
		read.snapshot = previous.snapshot
		return nil
	case !isCallKnown:
		return ErrVersionChanged
	}
	read.snapshot, read.isOutdated = previous.snapshot, true
	return volume.viewInode(ctx, read.file, session.Query{}, func(_ session.View, buffer *filebuffer.Buffer) {
		read.length, read.stored = buffer.ReadSnapshot(read.snapshot, read.output, read.offset)
	})
}

// finishRead records a successful read in the ReadPart of ctx.
func (read *contentRead) finishRead(ctx context.Context) {
	if part, _ := ctx.Value(readPartKey{}).(*ReadPart); part != nil && read.length == len(read.output) {
		part.snapshot, part.start = read.snapshot, read.start
	}
}
