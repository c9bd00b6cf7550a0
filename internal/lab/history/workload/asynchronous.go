package workload

import (
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// aioRequest is struct iocb of linux/aio_abi.h, on a little-endian machine.
type aioRequest struct {
	_               uint64
	_, flags        uint32
	opcode, _       uint16
	descriptor      uint32
	address, length uint64
	offset          int64
	_               [2]uint64
}

// aioEvent is struct io_event.
type aioEvent struct {
	_, _      uint64
	result, _ int64
}

// ringParameters is struct io_uring_params of linux/io_uring.h.
type ringParameters struct {
	_          [10]uint32
	submission struct {
		_, tail uint32
		_       [8]uint32
	}
	completion struct {
		_, tail, _, _, _, entries uint32
		_                         [4]uint32
	}
}

// ringRequest is struct io_uring_sqe.
type ringRequest struct {
	opcode        uint8
	_             [3]uint8
	descriptor    int32
	offset        int64
	address       uint64
	length, flags uint32
	_             [4]uint64
}

// Constants of linux/aio_abi.h and linux/io_uring.h.
const (
	aioOpcodeRead, aioOpcodeWrite   = 0, 1
	ringOpcodeRead, ringOpcodeWrite = 22, 23
	ringRequestsOffset              = 0x10000000
	ringEnterGetEvents              = 1
	// ringResultOffset is the offset of res in struct io_uring_cqe.
	ringResultOffset = 8
)

// hasIOUring reports whether this process may use io_uring, which container runtimes often deny.
var hasIOUring = sync.OnceValue(func() bool {
	ring, err := createRing(new(ringParameters))
	return err == nil && unix.Close(ring) == nil
})

// pinBuffer returns the address of the transfer's buffer, which stays valid until pinner is released.
func (t transfer) pinBuffer(pinner *runtime.Pinner) uint64 {
	pinner.Pin(&t.buffer[0])
	return uint64(uintptr(unsafe.Pointer(&t.buffer[0])))
}

// convertResult converts a length or a negative error number.
func convertResult(result int64) (int, error) {
	if result < 0 {
		return 0, unix.Errno(-result)
	}
	return int(result), nil
}

// submitAIO runs the transfer with io_submit(2) and waits for it.
func (t transfer) submitAIO() (int, error) {
	var aioContext uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&aioContext)), 0); errno != 0 {
		return 0, errno
	}
	// io_destroy waits for an RCU grace period, which must not widen the operation's interval.
	defer func() { go unix.Syscall(unix.SYS_IO_DESTROY, aioContext, 0, 0) }() //nolint:errcheck // The context is valid.
	var pinner runtime.Pinner
	defer pinner.Unpin()
	request := &aioRequest{
		opcode: aioOpcodeRead, flags: uint32(t.flags), descriptor: uint32(t.file), address: t.pinBuffer(&pinner), length: uint64(len(t.buffer)), offset: t.offset,
	}
	if t.isWrite {
		request.opcode = aioOpcodeWrite
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, aioContext, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return 0, errno
	}
	for {
		var event aioEvent
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, aioContext, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		if errno == 0 && count == 1 {
			return convertResult(event.result)
		} else if errno != 0 && errno != unix.EINTR {
			return 0, errno
		}
	}
}

func createRing(parameters *ringParameters) (int, error) {
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(parameters)), 0)
	if errno != 0 {
		return -1, errno
	}
	return int(ring), nil
}

// submitIOUring runs the transfer as the only request of a new ring, and waits for it.
func (t transfer) submitIOUring() (int, error) {
	var parameters ringParameters
	ring, err := createRing(&parameters)
	if err != nil {
		return 0, err
	}
	defer unix.Close(ring) //nolint:errcheck // A ring has no writes to report.
	// One page holds both queues, and another the request.
	var pages [2][]byte
	for index, offset := range []int64{0, ringRequestsOffset} {
		if pages[index], err = unix.Mmap(ring, offset, unix.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
			return 0, err
		}
		defer unix.Munmap(pages[index]) //nolint:errcheck // The mapping is valid.
	}
	getField := func(offset uint32) *int32 { return (*int32)(unsafe.Pointer(&pages[0][offset])) }
	var pinner runtime.Pinner
	defer pinner.Unpin()
	request := (*ringRequest)(unsafe.Pointer(&pages[1][0]))
	*request = ringRequest{
		opcode: ringOpcodeRead, descriptor: int32(t.file), offset: t.offset, address: t.pinBuffer(&pinner), length: uint32(len(t.buffer)), flags: uint32(t.flags),
	}
	if t.isWrite {
		request.opcode = ringOpcodeWrite
	}
	*getField(parameters.submission.tail) = 1
	for submitCount := uintptr(1); *getField(parameters.completion.tail) == 0; submitCount = 0 {
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(ring), submitCount, 1, ringEnterGetEvents, 0, 0); errno != 0 && errno != unix.EINTR {
			return 0, errno
		}
	}
	return convertResult(int64(*getField(parameters.completion.entries + ringResultOffset)))
}
