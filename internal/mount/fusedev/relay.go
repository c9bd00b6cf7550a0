package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// The kernel drops a dirty page only after the reply to its write-back. While the serving process is paused, another one
// therefore relays: it moves each request into a queue in memory, and answers the write-backs. The serving process takes that
// queue before anything that relies on a request having been received, so the order of the device is kept and no store is lost.

// The values of relayHeader.owner. A relay reads no request during WriteUnlessWrittenBack, until it has cancelled that reply.
const (
	relayIdle = iota
	relayReading
	relayExcluded
)

// relayHeader is the first page of the queue. The requests follow it without gaps, and keep their offsets.
type relayHeader struct {
	owner atomic.Uint32
	// replyLength is the first field of the reply that excludes the relay. The kernel reads it from here, and rejects the reply if it is 0.
	replyLength atomic.Uint32
	// replyThread is the procfs.OwnThread that writes it.
	replyThread atomic.Uint32
	// length is that of all requests so far.
	length atomic.Int64
}

// Relay is one process's end of the queue.
type Relay struct {
	// device is a descriptor of the connection that only the relaying process reads. event counts its requests.
	device, queue, event *os.File
	header               *relayHeader

	// These belong to the serving process. mutex is held while requests are taken.
	mutex       sync.Mutex
	takenLength atomic.Int64
	server      *server
}

// RelayFileCount is the length of the result of Relay.ListFiles.
const RelayFileCount = 3

// newRelay takes over deviceClone. The header stays mapped for the life of the process.
func newRelay(deviceClone int) (*Relay, error) {
	queue, err := unix.MemfdCreate("roamfs-relay", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("memfd_create", err), unix.Close(deviceClone))
	}
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err = errors.Join(os.NewSyscallError("eventfd", err), os.NewSyscallError("ftruncate", unix.Ftruncate(queue, int64(os.Getpagesize())))); err != nil {
		return nil, errors.Join(err, unix.Close(deviceClone), unix.Close(queue))
	}
	return InheritRelay([RelayFileCount]int{deviceClone, queue, event})
}

// InheritRelay returns the Relay whose ListFiles have these descriptors.
func InheritRelay(descriptors [RelayFileCount]int) (*Relay, error) {
	relay := &Relay{queue: os.NewFile(uintptr(descriptors[1]), "relay queue"), event: os.NewFile(uintptr(descriptors[2]), "relay event")}
	// NewFile adds a descriptor that does not block to the runtime's epoll set, which each request would then wake.
	blockingErr := unix.SetNonblock(descriptors[0], false)
	relay.device = os.NewFile(uintptr(descriptors[0]), devicePath)
	mapping, err := unix.Mmap(descriptors[1], 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err = errors.Join(blockingErr, unix.SetNonblock(descriptors[0], true), os.NewSyscallError("mmap", err)); err != nil {
		return nil, errors.Join(err, relay.closeFiles())
	}
	relay.header = (*relayHeader)(unsafe.Pointer(&mapping[0]))
	return relay, nil
}

// GetRelay returns the serving process's end of the queue.
func (device *Device) GetRelay() *Relay { return device.relay }

// ListFiles returns the files that the relaying process must inherit.
func (relay *Relay) ListFiles() []*os.File { return []*os.File{relay.device, relay.queue, relay.event} }

func (relay *Relay) closeFiles() error {
	return errors.Join(relay.device.Close(), relay.queue.Close(), relay.event.Close())
}

// RecordExit must be called when the relaying process has exited.
func (relay *Relay) RecordExit() {
	relay.header.replyLength.Store(0) // It may have been about to cancel a reply.
	relay.header.owner.CompareAndSwap(relayReading, relayIdle)
}

// RelayRequests moves requests into the queue while isNeeded returns true. Only one call may be in progress.
func (relay *Relay) RelayRequests(isNeeded func() bool) {
	const pollTimeoutMs = 1
	descriptor, message := int(relay.device.Fd()), make([]byte, inputBufferSize)
	for isNeeded() {
		if !relay.relayRequest(descriptor, message) {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, pollTimeoutMs) // The next read reports a failure.
		}
	}
}

// relayRequest reports whether the device had a request.
func (relay *Relay) relayRequest(descriptor int, message []byte) (isFound bool) {
	if relay.header.owner.Swap(relayReading) == relayExcluded {
		relay.cancelReply()
	}
	defer relay.header.owner.Store(relayIdle)
	length, err := unix.Read(descriptor, message)
	if err != nil {
		return false
	}
	request := new(Request)
	request.setInput(message[:length])
	reply := struct {
		fuse.OutHeader
		fuse.WriteOut
	}{OutHeader: fuse.OutHeader{Length: uint32(outHeaderSize), Status: -int32(unix.EIO), Unique: request.Unique}}
	if _, err := relay.queue.WriteAt(request.input, int64(os.Getpagesize())+relay.header.length.Load()); err == nil {
		relay.header.length.Add(int64(length))
		_, _ = relay.event.Write(binary.NativeEndian.AppendUint64(nil, 1)) // It fails only if the counter overflows.
		if !isWriteBack(request) {
			return true
		}
		_, data := ParseInput[fuse.WriteIn](request)
		reply.Length, reply.Status, reply.Size = uint32(unsafe.Sizeof(reply)), 0, uint32(len(data))
	}
	_, _ = unix.Write(descriptor, getBytes(&reply)[:reply.Length]) // It fails if the request has ended.
	return true
}

// cancelReply returns once the kernel has copied the reply that excluded the relay, or never will. No thread is paused inside that system call.
func (relay *Relay) cancelReply() {
	relay.header.replyLength.Store(0)
	waitWhile(procfs.OwnThread(relay.header.replyThread.Load()).IsRunnable)
}

// serveQueue has server take the relayed requests until stopEvent is readable.
func (relay *Relay) serveQueue(server *server, stopEvent int) {
	relay.setServer(server)
	server.goroutines.Go(func() {
		defer relay.setServer(nil)
		for server.ctx.Err() == nil {
			events := []unix.PollFd{{Fd: int32(relay.event.Fd()), Events: unix.POLLIN}, {Fd: int32(stopEvent), Events: unix.POLLIN}}
			if _, err := unix.Poll(events, -1); err == nil && events[0].Revents != 0 {
				_, _ = relay.event.Read(make([]byte, 8)) // A readable counter is reset without a failure.
				relay.takeRequests()
			}
		}
	})
}

func (relay *Relay) setServer(server *server) {
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	relay.server = server
}

// takeRequests returns once each request that was relayed before the call counts as received, and each such write-back is
// handled. The relay of a process that only sends notifications is nil.
func (relay *Relay) takeRequests() {
	if relay == nil {
		return
	}
	// A longer queue shows that the request in progress is in it.
	length := relay.header.length.Load()
	waitWhile(func() bool { return relay.header.owner.Load() == relayReading && relay.header.length.Load() == length })
	if length = relay.header.length.Load(); relay.takenLength.Load() >= length {
		return
	}
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	for relay.server != nil && relay.takenLength.Load() < length {
		if err := relay.takeRequest(); err != nil {
			relay.server.stop(fmt.Errorf("read a relayed request at offset %d: %w", relay.takenLength.Load(), err))
			return
		}
	}
	const punchMode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	_ = unix.Fallocate(int(relay.queue.Fd()), punchMode, int64(os.Getpagesize()), relay.takenLength.Load()) // A failure only keeps the memory.
}

// takeRequest requires mutex.
func (relay *Relay) takeRequest() error {
	server, offset := relay.server, int64(os.Getpagesize())+relay.takenLength.Load()
	var header fuse.InHeader
	if _, err := relay.queue.ReadAt(getBytes(&header), offset); err != nil {
		return err
	}
	message := make([]byte, header.Length)
	if _, err := relay.queue.ReadAt(message, offset); err != nil {
		return err
	}
	defer relay.takenLength.Add(int64(len(message)))
	taker := &worker{server: server}
	request := &taker.request
	*request = Request{descriptor: int(relay.device.Fd()), worker: taker, output: make([]byte, outHeaderSize)}
	request.setInput(message)
	if server.device.writeBacks.recordRequest(request); mayBeBackground(request.Opcode) {
		server.device.background.received.Add(1)
	}
	if request.isAnswered = isWriteBack(request); request.isAnswered {
		defer server.device.background.answered.Add(1)
		_ = server.handle(request)
		return nil
	}
	taker.order.phase.Add(1)
	taker.order.publishRequest(request)
	server.device.orderStates.Store(&taker.order, nil)
	server.readerCount.Add(1)
	server.goroutines.Go(func() {
		defer server.device.orderStates.Delete(&taker.order)
		defer taker.stopReading()
		taker.dispatchRequest()
	})
	return nil
}

// excludeRelay takes all relayed requests, and keeps further ones in the device until allowRelay, or until the relay has cancelled
// thread's reply of replyLength bytes. Only one call may be in progress.
func (relay *Relay) excludeRelay(thread procfs.OwnThread, replyLength int) (allowRelay func()) {
	waitWhile(func() bool {
		relay.header.replyThread.Store(uint32(thread))
		relay.header.replyLength.Store(uint32(replyLength))
		return !relay.header.owner.CompareAndSwap(relayIdle, relayExcluded)
	})
	relay.takeRequests()
	return func() { relay.header.owner.CompareAndSwap(relayExcluded, relayIdle) }
}
