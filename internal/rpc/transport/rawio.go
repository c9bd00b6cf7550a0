package transport

import (
	"io"
	"os"
	"syscall"
	"unsafe"
)

// transferRaw makes the system call read or write on a non-blocking descriptor without notifying the
// scheduler. In an idle process each notification wakes the runtime's monitor thread, which then polls
// every 20 µs. See journal/commit-latency.md.
func transferRaw(number, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		length, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(length), 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// readRaw is net.Conn.Read with transferRaw. buffer must not be empty.
func readRaw(raw syscall.RawConn, buffer []byte) (length int, err error) {
	var errno syscall.Errno
	err = raw.Read(func(descriptor uintptr) bool {
		length, errno = transferRaw(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case length == 0:
		return 0, io.EOF
	}
	return length, nil
}
