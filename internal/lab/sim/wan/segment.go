package wan

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// minPooledLength is the length below which a segment is copied out of its read buffer, so that the
// memory of a stream stays proportional to its bytes.
const minPooledLength = maxSegmentLength / 4

type readBuffer [maxSegmentLength]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// segment is the result of one read: either data or the error that ended the stream.
type segment struct {
	data []byte
	// buffer is the pooled array behind data, or nil.
	buffer      *readBuffer
	err         error
	arrivalTime time.Time
}

// readSegment reads one segment of direction. It holds no buffer while it waits, because most of a
// large simulation's connections are idle.
func readSegment(source *net.TCPConn, direction *Direction) segment {
	raw, err := source.SyscallConn()
	if err != nil {
		return segment{err: err}
	}
	var result segment
	err = raw.Read(func(descriptor uintptr) (isDone bool) {
		// The shape may have changed during the wait.
		result = readAvailableBytes(int(descriptor), direction.getShape().getSegmentLength())
		return result.err != syscall.EAGAIN //nolint:errorlint // read(2) returns a bare errno.
	})
	if err != nil {
		return segment{err: err}
	}
	return result
}

func readAvailableBytes(descriptor, maxLength int) segment {
	buffer := readBuffers.Get().(*readBuffer)
	length, err := syscall.Read(descriptor, buffer[:maxLength])
	if length >= minPooledLength {
		return segment{data: buffer[:length], buffer: buffer}
	}
	defer readBuffers.Put(buffer)
	switch {
	case err != nil:
		return segment{err: err}
	case length == 0:
		return segment{err: io.EOF}
	}
	return segment{data: bytes.Clone(buffer[:length])}
}

// writeSegments writes and releases segments, and returns their total length. It adds that length
// to counter first, so that the count includes every byte that the target has read.
func writeSegments(target *net.TCPConn, segments []segment, counter *atomic.Int64) (byteCount int, err error) {
	buffers := make(net.Buffers, len(segments))
	for index, next := range segments {
		buffers[index] = next.data
		byteCount += len(next.data)
	}
	counter.Add(int64(byteCount))
	_, err = buffers.WriteTo(target)
	for _, next := range segments {
		if next.buffer != nil {
			readBuffers.Put(next.buffer)
		}
	}
	clear(segments)
	return byteCount, err
}
