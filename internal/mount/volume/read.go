package volume

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/blockcache"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// maxReadAttempts bounds how often a read that finds an extent missing reads the inode again.
const maxReadAttempts = 10

type readResult struct {
	length     int
	view       session.View
	attributes Attributes
	ahead      prefetch.ReadAhead
	// missedAt is when the read began to wait for extents, or 0.
	missedAt clock.Instant
}

// readFile reads the bytes that file has at one instant. stream and vector may be nil.
func (volume *Volume) readFile(ctx context.Context, file uint64, output []byte, offset uint64, stream *prefetch.Stream, vector *blockcache.Vector) (result readResult, err error) {
	access := getMandatoryAccess(ctx, file)
	for attempt := 0; ; attempt++ {
		read := contentRead{file: file, offset: offset, output: output}
		read.missedAt = result.missedAt
		needsOwner := attempt > 0 || access != nil && !volume.isSharedLockFree(file)
		err := volume.viewContent(ctx, session.Query{Content: true, Uncached: needsOwner}, &read)
		if err == nil && access != nil && !needsOwner && !state.DelegatesLocks(read.view.Inode) {
			continue // The lease has changed since that check.
		}
		result = read.readResult
		if err == nil && access != nil {
			access.locks = result.view.Inode.Locks // They include all exclusive ones at the instant of the content.
			err = access.checkRange(volume, pb.LockType_LOCK_TYPE_SHARED, offset, len(output))
		}
		if err != nil {
			return readResult{}, err
		}
		if stream != nil {
			result.ahead = volume.prefetcher.PlanReadAhead(stream, result.view.Inode, offset, result.length)
			volume.blocks.ReadAhead(file, fragment.ClipSlices(result.view.Inode.Slices, result.ahead.Memory.Start, result.ahead.Memory.End), result.ahead.IsLong)
			if result.ahead.Site.End != 0 {
				volume.refreshLinks(file)
			}
		}
		start := clock.Now()
		isMiss, err := volume.blocks.Read(ctx, file, read.stored, output, offset, vector)
		if isMiss {
			result.missedAt = start
		}
		if err == nil {
			read.finishRead(ctx)
			return result, nil
		}
		if vector.Reset(); read.isOutdated && attempt > 0 && (errors.Is(err, extentrpc.ErrNotFound) || errors.Is(err, extentrpc.ErrInvalid)) {
			return readResult{}, ErrVersionChanged
		}
		// The extent was overwritten and freed, or has moved, since the inode was read.
		isLastAttempt := attempt == maxReadAttempts || attempt > 0 && errors.Is(err, extentrpc.ErrIncompleteSearch) // Each such search waits for a node.
		if !errors.Is(err, extentrpc.ErrNotFound) || isLastAttempt || waitBeforeRetry(ctx, attempt) != nil {
			return readResult{}, volume.convertExtentError(ctx, file, err)
		}
	}
}

// Read is pread: it returns fewer than len(buffer) bytes only at the end of the file. The
// attributes belong to the same instant as the bytes. It does not check the access mode.
func (handle *Handle) Read(ctx context.Context, buffer []byte, offset uint64) (int, Attributes, error) {
	result, err := handle.readAndObserve(ctx, buffer, offset, nil)
	if err != nil {
		return 0, Attributes{}, err
	}
	return result.length, result.attributes, nil
}

// VectorWriter receives the result of ReadVector.
type VectorWriter interface {
	// WriteVector must not modify or retain parts.
	WriteVector(parts [][]byte)
}

var vectorPool = sync.Pool{New: func() any { return new(blockcache.Vector) }}

// ReadVector is Read without a copy of cached blocks. Unless it fails, it calls writer once, with
// parts of buffer and of the block cache.
func (handle *Handle) ReadVector(ctx context.Context, buffer []byte, offset uint64, writer VectorWriter) error {
	vector := vectorPool.Get().(*blockcache.Vector)
	result, err := handle.readAndObserve(ctx, buffer, offset, vector)
	if err == nil {
		writer.WriteVector(vector.GetParts(buffer[:result.length]))
	}
	vector.Reset()
	vectorPool.Put(vector)
	return err
}

func (handle *Handle) readAndObserve(ctx context.Context, buffer []byte, offset uint64, vector *blockcache.Vector) (readResult, error) {
	defer getMandatoryAccess(ctx, handle.state.id).delayLocalLocks(handle.state)()
	result, err := handle.volume.readFile(ctx, handle.state.id, buffer, offset, &handle.stream, vector)
	if err == nil {
		err = cmp.Or(handle.checkLocks(result.view.Inode), handle.verifyMappingLocks(result.view.Inode), handle.volume.checkOpen()) // Close releases the locks.
	}
	if err == nil && ctx.Value(pageReadKey{}) != nil {
		err = handle.verifyPageRead(result.view.Inode)
	}
	if view := result.view; result.length > 0 && handle.opened != nil && (len(view.Inode.Slices) > 0 || view.MissedAt != 0) {
		handle.volume.prefetcher.Observe(prefetch.Access{
			Kind: prefetch.KindRead, Thread: handle.thread, Inode: view.Inode, Site: getDataSite(view), Offset: offset, Length: result.length,
			MissedAt: cmp.Or(view.MissedAt, result.missedAt), MissedSite: getDataSite(view), IsSequential: result.ahead.IsSequential, ReadAhead: result.ahead.Site,
		})
	}
	return result, err
}

// Seek is lseek with unix.SEEK_DATA or unix.SEEK_HOLE. A hole consists of whole blocks.
func (handle *Handle) Seek(ctx context.Context, offset uint64, whence int) (uint64, error) {
	if whence != unix.SEEK_DATA && whence != unix.SEEK_HOLE {
		return 0, syscall.EINVAL
	}
	var size uint64
	var data filebuffer.Range
	err := handle.volume.viewInode(ctx, handle.state.id, session.Query{}, func(view session.View, buffer *filebuffer.Buffer) {
		size, data = buffer.GetSize(view.Inode), buffer.FindData(view.Inode, offset)
	})
	switch {
	case err != nil:
		return 0, err
	case offset >= size, whence == unix.SEEK_DATA && data.End == 0:
		return 0, syscall.ENXIO
	case whence == unix.SEEK_DATA:
		return data.Start, nil
	case data.Start == offset && data.End != 0:
		return data.End, nil
	}
	return offset, nil
}
