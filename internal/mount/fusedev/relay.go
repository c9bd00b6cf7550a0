package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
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

// relayStallTimeout is how long the serving process waits for one relayed request before it kills the relaying process.
const relayStallTimeout = time.Second

// idlePollCount is the number of polls without a request after which the write-backs count as ended.
const idlePollCount = 20

// relayHeader is the start of the queue. The requests follow it without gaps, and keep their offsets.
type relayHeader struct {
	// Only the first receiptCount of receipts have been used.
	receipts     [maxReceiptCount]receipt
	receiptCount atomic.Uint32

	owner atomic.Uint32
	// replyLength is the first field of the reply that excludes the relay. The kernel reads it from here, and rejects the reply if it is 0.
	replyLength atomic.Uint32
	// replyThread is the procfs.OwnThread that writes it.
	replyThread atomic.Uint32
	// length is that of all requests so far.
	length atomic.Int64

	// message receives each request, so that the serving process can finish one whose relay was killed. Its unique ID is 0 between
	// two requests. It is in the queue once length exceeds messageOffset.
	messageOffset atomic.Int64
	message       [inputBufferSize]byte
	// relayThread is the procfs.OwnThread that relays, or 0 if that is unknown.
	relayThread atomic.Uint32
}

func (header *relayHeader) getMessageHeader() *fuse.InHeader {
	return (*fuse.InHeader)(unsafe.Pointer(&header.message))
}

const relayHeaderSize = int64(unsafe.Sizeof(relayHeader{}))

// Relay is one process's end of the queue.
type Relay struct {
	// device is a descriptor of the connection that only the relaying process reads. event counts its requests.
	device, queue, event *os.File
	header               *relayHeader

	// These belong to the relaying process. referencedUniques has the latest reference to each receipt.
	cloneDescriptors  []int
	referencedUniques map[uint64]uint64
	relayedReads      relayedReads
	// busyPollCount is the number of empty polls that IsWritingBack still outlasts.
	busyPollCount atomic.Int32

	// These belong to the serving process. mutex is held while requests are taken.
	mutex       sync.Mutex
	takenLength atomic.Int64
	server      *server
	receivers   receiverPool
	// KillProcess kills the relaying process. It must be set before that starts.
	KillProcess func()
	// recoveryMutex is held during recoverRequest.
	recoveryMutex sync.Mutex
}

// relayFileCount counts the files of a Relay itself.
const relayFileCount = 3

// newRelay takes over deviceClone. The header stays mapped for the life of the process.
func newRelay(deviceClone int) (*Relay, error) {
	queue, err := unix.MemfdCreate("roamfs-relay", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("memfd_create", err), unix.Close(deviceClone))
	}
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err = errors.Join(os.NewSyscallError("eventfd", err), os.NewSyscallError("ftruncate", unix.Ftruncate(queue, relayHeaderSize))); err != nil {
		return nil, errors.Join(err, unix.Close(deviceClone), unix.Close(queue))
	}
	return openRelay([]int{deviceClone, queue, event})
}

// InheritRelay returns the Relay of the Device whose ListRelayFiles have consecutive descriptors from firstDescriptor.
func InheritRelay(firstDescriptor int) (*Relay, error) {
	descriptors := make([]int, relayFileCount+cloneCount)
	for index := range descriptors {
		descriptors[index] = firstDescriptor + index
	}
	return openRelay(descriptors)
}

func openRelay(descriptors []int) (*Relay, error) {
	relay := &Relay{queue: os.NewFile(uintptr(descriptors[1]), "relay queue"), event: os.NewFile(uintptr(descriptors[2]), "relay event")}
	relay.cloneDescriptors, relay.referencedUniques = descriptors[relayFileCount:], map[uint64]uint64{}
	// NewFile adds a descriptor that does not block to the runtime's epoll set, which each request would then wake.
	blockingErr := unix.SetNonblock(descriptors[0], false)
	relay.device = os.NewFile(uintptr(descriptors[0]), devicePath)
	mapping, err := unix.Mmap(descriptors[1], 0, int(relayHeaderSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err = errors.Join(blockingErr, unix.SetNonblock(descriptors[0], true), os.NewSyscallError("mmap", err)); err != nil {
		return nil, errors.Join(err, relay.closeFiles())
	}
	relay.header = (*relayHeader)(unsafe.Pointer(&mapping[0]))
	return relay, nil
}

// GetRelay returns the serving process's end of the queue.
func (device *Device) GetRelay() *Relay { return device.relay }

// ListRelayFiles returns the files that the relaying process must inherit.
func (device *Device) ListRelayFiles() []*os.File {
	return append([]*os.File{device.relay.device, device.relay.queue, device.relay.event}, device.cloneFiles...)
}

// CloseClones lets the requests that the serving process has received end with it. No RelayRequests may be in progress or follow.
func (relay *Relay) CloseClones() {
	for _, descriptor := range relay.cloneDescriptors {
		_ = unix.Close(descriptor) // The device reports no failure.
	}
}

func (relay *Relay) closeFiles() error {
	relay.recoveryMutex.Lock()
	defer relay.recoveryMutex.Unlock()
	return errors.Join(relay.device.Close(), relay.queue.Close(), relay.event.Close())
}

// RecordExit must be called when the relaying process has exited.
func (relay *Relay) RecordExit() {
	relay.recoverRequest(func() bool { return true })
}

// recoverRequest finishes the relayRequest in progress if hasExited returns true for its thread.
func (relay *Relay) recoverRequest(hasExited func() bool) {
	relay.recoveryMutex.Lock()
	defer relay.recoveryMutex.Unlock()
	header, message := relay.header, relay.header.getMessageHeader()
	if header.owner.Load() != relayReading || !hasExited() {
		return
	}
	header.replyLength.Store(0) // It may have been about to cancel a reply.
	// A request is pending only once its copy is complete.
	if descriptor := int(relay.device.Fd()); message.Unique != 0 && (pageRead{descriptor: descriptor, unique: message.Unique}).isPending() {
		relay.forwardMessage(descriptor)
	}
	relay.signalEvent()
	relay.finishRequest()
}

// waitForRelay is waitWhile for the end of a relayRequest. A killed process can outlast the thread of that call, because its
// notifications wait for write-backs that only the serving process then answers.
func (relay *Relay) waitForRelay(isPending func() bool) {
	var start time.Time
	waitWhile(func() bool {
		switch {
		case !isPending():
			return false
		case start.IsZero():
			start = time.Now()
		case time.Since(start) > relayStallTimeout:
			relay.recoverRequest(func() bool {
				relay.KillProcess()
				thread := procfs.OwnThread(relay.header.relayThread.Load())
				return thread != 0 && thread.HasExited()
			})
		}
		return true
	})
}

// RelayRequests moves requests into the queue while isNeeded returns true. Only one call may be in progress.
func (relay *Relay) RelayRequests(isNeeded func() bool) {
	const pollTimeoutMs = 1
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, _ := procfs.GetOwnThread() // Without it, recoverRequest waits for RecordExit.
	relay.header.relayThread.Store(uint32(thread))
	descriptor := int(relay.device.Fd())
	defer relay.busyPollCount.Store(0)
	for isNeeded() {
		if !relay.relayRequest(descriptor) {
			// The next read reports a failure.
			if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, pollTimeoutMs); readyCount == 0 && relay.IsWritingBack() {
				relay.busyPollCount.Add(-1)
			}
		}
	}
}

// IsWritingBack reports whether RelayRequests has just answered a write-back. The time in which it gets no processor does not count.
func (relay *Relay) IsWritingBack() bool { return relay.busyPollCount.Load() > 0 }

// relayRequest reports whether the device had a request.
func (relay *Relay) relayRequest(descriptor int) (isFound bool) {
	if relay.header.owner.Swap(relayReading) == relayExcluded {
		relay.cancelReply()
	}
	defer relay.finishRequest()
	relay.header.messageOffset.Store(relay.header.length.Load())
	if _, err := unix.Read(descriptor, relay.header.message[:]); err != nil {
		relay.answerReceivedWriteBacks()
		return false
	}
	relay.forwardMessage(descriptor)
	return true
}

func (relay *Relay) finishRequest() {
	relay.header.getMessageHeader().Unique = 0
	relay.header.owner.Store(relayIdle)
}

// forwardMessage queues relayHeader.message, and answers it if it is a write-back. It may be repeated.
func (relay *Relay) forwardMessage(descriptor int) {
	header, request := relay.header, new(Request)
	request.setInput(header.message[:header.getMessageHeader().Length])
	switch {
	case header.length.Load() == header.messageOffset.Load() && relay.appendMessage(request.input) != nil:
		// It fails if the request has ended.
		_, _ = unix.Write(descriptor, getBytes(&fuse.OutHeader{Length: uint32(outHeaderSize), Status: -int32(unix.EIO), Unique: request.Unique}))
	case isWriteBack(request):
		_, data := ParseInput[fuse.WriteIn](request)
		answerWriteBack(descriptor, request.Unique, uint32(len(data)))
		relay.busyPollCount.Store(idlePollCount)
	case isPageRead(request):
		relay.relayedReads.addRequest(descriptor, request)
	}
}

func (relay *Relay) appendMessage(message []byte) error {
	if _, err := relay.queue.WriteAt(message, relayHeaderSize+relay.header.length.Load()); err != nil {
		return err
	}
	relay.header.length.Add(int64(len(message)))
	relay.signalEvent()
	return nil
}

func (relay *Relay) signalEvent() {
	_, _ = relay.event.Write(binary.NativeEndian.AppendUint64(nil, 1)) // It fails only if the counter overflows.
}

func answerWriteBack(descriptor int, unique uint64, size uint32) {
	reply := struct {
		fuse.OutHeader
		fuse.WriteOut
	}{fuse.OutHeader{Unique: unique}, fuse.WriteOut{Size: size}}
	reply.Length = uint32(unsafe.Sizeof(reply))
	_, _ = unix.Write(descriptor, getBytes(&reply)) // It fails if the request has ended.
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
	relay.waitForRelay(func() bool { return relay.header.owner.Load() == relayReading && relay.header.length.Load() == length })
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
	_ = unix.Fallocate(int(relay.queue.Fd()), punchMode, relayHeaderSize, relay.takenLength.Load()) // A failure only keeps the memory.
}

// takeRequest requires mutex.
func (relay *Relay) takeRequest() error {
	offset := relayHeaderSize + relay.takenLength.Load()
	var header fuse.InHeader
	if _, err := relay.queue.ReadAt(getBytes(&header), offset); err != nil {
		return err
	}
	message := make([]byte, header.Length)
	if _, err := relay.queue.ReadAt(message, offset); err != nil {
		return err
	}
	defer relay.takenLength.Add(int64(len(message)))
	relay.startRequest(int(relay.device.Fd()), message)
	return nil
}

// startRequest serves a message that no worker has just read. It requires mutex.
func (relay *Relay) startRequest(descriptor int, message []byte) {
	server := relay.server
	taker := &worker{server: server}
	request := &taker.request
	*request = Request{descriptor: descriptor, worker: taker, output: make([]byte, outHeaderSize)}
	if request.setInput(message); request.Opcode == opReference {
		relay.takeReference(request)
		return
	}
	if server.device.writeBacks.recordRequest(request); mayBeBackground(request.Opcode) {
		server.device.background.received.Add(1)
	}
	if request.isAnswered = isWriteBack(request); request.isAnswered {
		defer server.device.background.answered.Add(1)
		_ = server.handle(request)
		return
	}
	taker.order.phase.Add(1)
	taker.order.publishRequest(request)
	server.device.orderStates.Store(&taker.order, nil)
	server.readerCount.Add(1)
	server.goroutines.Go(func() {
		defer server.device.orderStates.Delete(&taker.order)
		defer taker.stopReading()
		if isPageRead(request) || request.Opcode == OpGetattr {
			taker.receiver = relay.acquireReceiver()
			defer relay.releaseReceiver(taker.receiver)
			copy(getBytes(&taker.receiver.start), message)
		}
		taker.dispatchRequest()
	})
}

// excludeRelay takes all relayed requests, and keeps further ones in the device until allowRelay, or until the relay has cancelled
// thread's reply of replyLength bytes. Only one call may be in progress.
func (relay *Relay) excludeRelay(thread procfs.OwnThread, replyLength int) (allowRelay func()) {
	relay.waitForRelay(func() bool {
		relay.header.replyThread.Store(uint32(thread))
		relay.header.replyLength.Store(uint32(replyLength))
		return !relay.header.owner.CompareAndSwap(relayIdle, relayExcluded)
	})
	relay.takeRequests()
	return func() { relay.header.owner.CompareAndSwap(relayExcluded, relayIdle) }
}
