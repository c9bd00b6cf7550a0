package fusedev

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// rejectRequests fails each request with ENOTCONN once Serve has stopped reading, because a handler or a notification can wait in the
// kernel for any of them. It takes over the non-blocking descriptor clone, and returns when the device is closed and no longer in use.
func (device *Device) rejectRequests(clone int) {
	const pollTimeoutMs = 1
	defer func() { _ = unix.Close(clone) }() // The device reports no failure.
	message := make([]byte, inputBufferSize)
	for !device.isClosed.Load() || device.useCount.Load() > 0 {
		length, err := unix.Read(clone, message)
		if errors.Is(err, unix.ENODEV) {
			return
		} else if err != nil {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(clone), Events: unix.POLLIN}}, pollTimeoutMs) // The next read reports a failure.
			continue
		}
		var request Request
		request.setInput(message[:length])
		if request.Opcode != OpForget && request.Opcode != OpBatchForget && request.Opcode != opInterrupt {
			device.hasRejectedRequest.Store(true)
			// It fails if the request has ended.
			_, _ = unix.Write(clone, getBytes(&fuse.OutHeader{Length: uint32(outHeaderSize), Status: -int32(unix.ENOTCONN), Unique: request.Unique}))
		}
	}
}

// mayDependOnRejection reports whether the result of request may lack the effect of a rejected one, such as a write-back.
// The kernel itself reports a failed write-back to fsync and close.
func (device *Device) mayDependOnRejection(request *Request) bool {
	return device.hasRejectedRequest.Load() && request.Opcode != OpFsync && request.Opcode != OpFlush
}
