package fusedev

import (
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// smallReplySize bounds the replies that are written so quickly that the worker counts as a reader.
const smallReplySize = 16 << 10

// writeReply answers the current request, and makes the worker a reader again. It does not use
// unix.Writev, which allocates.
func (worker *worker) writeReply(errno syscall.Errno, parts [][]byte) {
	request := &worker.request
	request.isAnswered = true
	if errno == 0 && worker.device.mayDependOnRejection(request) {
		errno, parts = unix.ENOTCONN, nil
	}
	header := (*fuse.OutHeader)(unsafe.Pointer(&request.output[0]))
	*header = fuse.OutHeader{Status: -int32(errno), Unique: request.Unique}
	worker.iovecs = worker.iovecs[:0]
	isCancellable := isPageRead(request) || request.isCancellable
	if isCancellable {
		worker.appendPart(header, request.output[:unsafe.Offsetof(header.Unique)])
		worker.appendPart(header, getBytes(&worker.receiver.start.unique))
	} else {
		worker.appendPart(header, request.output[:outHeaderSize])
	}
	for _, part := range parts {
		worker.appendPart(header, part)
	}
	isSmall := header.Length <= smallReplySize
	if isSmall {
		worker.readerCount.Add(1)
	}
	if _, _, errno := unix.Syscall(unix.SYS_WRITEV, uintptr(request.descriptor), uintptr(unsafe.Pointer(&worker.iovecs[0])), uintptr(len(worker.iovecs))); errno != 0 {
		worker.checkReply(errno)
		request.isCancelled = isCancellable && worker.receiver.start.unique.Swap(request.Unique) != request.Unique
	}
	clear(worker.iovecs)
	if !isSmall {
		worker.readerCount.Add(1)
	}
}

func (worker *worker) appendPart(header *fuse.OutHeader, part []byte) {
	if len(part) > 0 {
		iovec := unix.Iovec{Base: &part[0]}
		iovec.SetLen(len(part))
		worker.iovecs = append(worker.iovecs, iovec)
		header.Length += uint32(len(part))
	}
}
