package fusedev

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// inputBufferSize holds the largest WRITE with its headers.
	inputBufferSize = MaxTransferSize + 4096
	outHeaderSize   = int(unsafe.Sizeof(fuse.OutHeader{}))
	// earlyInterruptCount is how many interrupts are remembered for requests not yet detached.
	earlyInterruptCount = 256
)

// Request is one request of the kernel. It and its memory are valid until the handler returns.
type Request struct {
	*fuse.InHeader
	worker *worker
	// descriptor is the one that returned the request, and the only one that accepts its reply.
	descriptor int
	// input is the whole message, with its header.
	input []byte
	// inputBuffer is nil while input is a copy.
	inputBuffer *inputBuffer
	// output is the reply so far, with room for its header.
	output []byte
	// isAnswered states that the reply is written or left to Detach.
	isAnswered bool
	// isCancellable states that the handler has called AllowCancellation.
	isCancellable bool
	// isCancelled states that the relay has made the kernel reject that reply. isQueuing states that RecordQueued is due.
	isCancelled, isQueuing bool
	deadline               time.Time
	onLate                 func()
}

type inputBuffer [inputBufferSize]byte

var inputBufferPool = sync.Pool{New: func() any { return new(inputBuffer) }}

func (request *Request) setInput(input []byte) {
	request.input, request.InHeader = input, (*fuse.InHeader)(unsafe.Pointer(&input[0]))
}

// getInputBuffer returns the memory that receives the next message.
func (request *Request) getInputBuffer() []byte {
	if request.inputBuffer == nil {
		request.inputBuffer = inputBufferPool.Get().(*inputBuffer)
		request.setInput(request.inputBuffer[:])
	}
	return request.inputBuffer[:]
}

// releaseInputBuffer replaces the input by a copy of its own length.
func (request *Request) releaseInputBuffer() {
	if request.inputBuffer == nil {
		return
	}
	request.setInput(slices.Clone(request.input))
	inputBufferPool.Put(request.inputBuffer)
	request.inputBuffer = nil
}

// ParseInput returns the fixed part of the request, as a struct that starts with fuse.InHeader, and
// the bytes after it.
func ParseInput[Input any](request *Request) (*Input, []byte) {
	input := (*Input)(unsafe.Pointer(&request.input[0]))
	return input, request.input[unsafe.Sizeof(*input):]
}

// CutName returns the NUL-terminated string at the start of payload, and the bytes after it.
func CutName(payload []byte) (string, []byte) {
	name, rest, _ := bytes.Cut(payload, []byte{0})
	return string(name), rest
}

// NewOutput makes the reply a zeroed Output, and returns it.
func NewOutput[Output any](request *Request) *Output {
	var zero Output
	output := (*Output)(unsafe.Pointer(&request.NewOutputBuffer(int(unsafe.Sizeof(zero)))[0]))
	*output = zero
	return output
}

// NewOutputBuffer makes the reply size bytes with undefined content, and returns them.
func (request *Request) NewOutputBuffer(size int) []byte {
	request.output = slices.Grow(request.output[:outHeaderSize], size)[:outHeaderSize+size]
	return request.output[outHeaderSize:]
}

// TruncateOutput shortens the reply to size bytes.
func (request *Request) TruncateOutput(size int) {
	request.output = request.output[:outHeaderSize+size]
}

// WriteVector replies at once with the concatenation of parts, of which there are fewer than 1,024.
// The handler's result is then ignored, and it must not block again.
func (request *Request) WriteVector(parts [][]byte) { request.worker.writeReply(0, parts) }

// GetReplyLength returns the length of the reply so far, without its header.
func (request *Request) GetReplyLength() int {
	if request.isAnswered {
		return max(int((*fuse.OutHeader)(unsafe.Pointer(&request.output[0])).Length)-outHeaderSize, 0)
	}
	return len(request.output) - outHeaderSize
}

// IsAnswered reports whether the reply is written. That of a relayed write-back is from the start, and its handler must not block.
func (request *Request) IsAnswered() bool { return request.isAnswered }

// SetDeadline arranges for onLate to run, right after the reply is written, if that is after deadline.
func (request *Request) SetDeadline(deadline time.Time, onLate func()) {
	request.deadline, request.onLate = deadline, onLate
}

// GetServerContext returns a context that ends when Serve stops.
func (request *Request) GetServerContext() context.Context { return request.worker.ctx }

// Detach replaces the handler's result with that of wait, which runs on its own goroutine and must
// not use request. Its context ends when the caller is interrupted or Serve stops.
func (request *Request) Detach(wait func(context.Context) syscall.Errno) {
	request.isAnswered = true
	request.worker.readerCount.Add(1)
	server, descriptor, unique := request.worker.server, request.descriptor, request.Unique
	message := slices.Clone(request.input)
	ctx, cancel := context.WithCancel(server.ctx)
	server.interrupts.addRequest(unique, cancel)
	server.goroutines.Go(func() {
		defer cancel()
		errno := wait(ctx)
		if errno == syscall.EINTR && server.ctx.Err() != nil { // Without a signal, the kernel would return its internal ERESTARTSYS.
			errno = syscall.ENOTCONN
		}
		if server.interrupts.removeRequest(unique); errno == Postponed {
			server.postponeRequest(&postponedRequest{message, descriptor, ctx.Err() != nil && server.ctx.Err() == nil})
			return
		}
		_, err := unix.Write(descriptor, getBytes(&fuse.OutHeader{Length: uint32(outHeaderSize), Status: -int32(errno), Unique: unique}))
		server.checkReply(err)
	})
}

// OnInterrupt has notify called if a signal interrupts the caller, or has done so. notify must not block. stop must precede the reply.
func (request *Request) OnInterrupt(notify func()) (stop func()) {
	interrupts, unique := &request.worker.interrupts, request.Unique
	interrupts.addRequest(unique, notify)
	return func() { interrupts.removeRequest(unique) }
}

// interruptTable matches INTERRUPT requests with detached requests, which two goroutines may
// process in either order.
type interruptTable struct {
	mutex   sync.Mutex
	cancels map[uint64]context.CancelFunc
	// unmatched is a ring of the latest interrupts of other requests.
	unmatched      [earlyInterruptCount]uint64
	unmatchedCount int
}

func (table *interruptTable) addRequest(unique uint64, cancel context.CancelFunc) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.cancels[unique] = cancel
	if slices.Contains(table.unmatched[:], unique) {
		cancel()
	}
}

func (table *interruptTable) removeRequest(unique uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	delete(table.cancels, unique)
}

func (table *interruptTable) interruptRequest(unique uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if cancel := table.cancels[unique]; cancel != nil {
		cancel()
		return
	}
	table.unmatched[table.unmatchedCount%earlyInterruptCount] = unique
	table.unmatchedCount++
}
