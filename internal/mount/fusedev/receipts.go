package fusedev

import (
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The serving process can be paused with a request that it has received. The kernel then keeps the page of a write-back, and
// would later take outdated bytes from the reply to a READ. So it copies the start of each request into memory that the relaying
// process shares, which answers such a write-back and cancels such a reply (journal/bugs/311-paused-mount-pages.md).

const (
	// maxReceiptCount exceeds the number of threads that the runtime allows. A further worker has a private receipt.
	maxReceiptCount = 16 << 10
	// cancelledBit is in no unique ID, so the kernel rejects a reply with it.
	cancelledBit = 1 << 62
	// opReference marks an element of the relay's queue that stands for the write-back of the receipt with the index NodeId.
	opReference = 0
)

// requestStart has the layout of fuse.WriteIn and fuse.ReadIn.
type requestStart struct {
	_, opcode      atomic.Uint32
	unique, nodeID atomic.Uint64
	_              [6]uint32
	offset         atomic.Uint64
	size, flags    atomic.Uint32
	_              [4]uint32
}

// receipt is the shared record of one worker's latest request. Each has its own page, which the kernel locks during a read.
type receipt struct {
	start requestStart
	// sequence increases between the clearing of start.flags and each read, which sets those last.
	sequence   atomic.Uint64
	cloneIndex atomic.Uint64
	_          [4096 - unsafe.Sizeof(fuse.WriteIn{}) - 16]byte
}

// receiver is the serving process's side of a receipt.
type receiver struct {
	*receipt
	// mutex is held during each read of the device, and while a write-back is queued.
	mutex sync.Mutex
	// writeBack is the message of the write-back that was received and is not queued yet, or nil.
	writeBack []byte
}

// receiverPool assigns the receipts. The zero value has assigned none.
type receiverPool struct {
	mutex     sync.Mutex
	all, idle []*receiver
}

func (relay *Relay) acquireReceiver() (acquired *receiver) {
	pool := &relay.receivers
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	switch last := len(pool.idle) - 1; {
	case last >= 0:
		acquired, pool.idle = pool.idle[last], pool.idle[:last]
	case len(pool.all) == maxReceiptCount:
		acquired = &receiver{receipt: new(receipt)}
	default:
		acquired = &receiver{receipt: &relay.header.receipts[len(pool.all)]}
		pool.all = append(pool.all, acquired)
		relay.header.receiptCount.Store(uint32(len(pool.all)))
	}
	return acquired
}

func (relay *Relay) releaseReceiver(released *receiver) {
	relay.receivers.mutex.Lock()
	defer relay.receivers.mutex.Unlock()
	relay.receivers.idle = append(relay.receivers.idle, released)
}

// readRequest is read(2) of the device into the buffer of request, whose input it sets.
func (receiver *receiver) readRequest(request *Request) error {
	buffer, start := request.getInputBuffer(), getBytes(&receiver.start)
	iovecs := [2]unix.Iovec{{Base: &start[0]}, {Base: &buffer[len(start)]}}
	iovecs[0].SetLen(len(start))
	iovecs[1].SetLen(len(buffer) - len(start))
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	receiver.start.flags.Store(0)
	receiver.sequence.Add(1)
	length, _, errno := syscall.Syscall(unix.SYS_READV, uintptr(request.descriptor), uintptr(unsafe.Pointer(&iovecs)), uintptr(len(iovecs)))
	if errno != 0 {
		return errno
	}
	request.input = buffer[:length]
	copy(request.input, start)
	if request.Unique &^= cancelledBit; isWriteBack(request) {
		receiver.writeBack = request.input
	}
	return nil
}

// claimWriteBack returns the write-back unique, unless that has been claimed. The caller holds mutex until it is queued.
func (receiver *receiver) claimWriteBack(unique uint64) (message []byte) {
	if receiver.writeBack != nil && (*fuse.InHeader)(unsafe.Pointer(&receiver.writeBack[0])).Unique == unique {
		message, receiver.writeBack = receiver.writeBack, nil
	}
	return message
}

// handleWriteBack passes the worker's write-back to the handler, unless takeReference has.
func (worker *worker) handleWriteBack(request *Request) syscall.Errno {
	worker.receiver.mutex.Lock()
	request.isQueuing = true
	defer request.RecordQueued()
	if worker.receiver.claimWriteBack(request.Unique) != nil {
		return worker.handle(request)
	}
	_, data := ParseInput[fuse.WriteIn](request)
	NewOutput[fuse.WriteOut](request).Size = uint32(len(data))
	return 0
}

// RecordQueued states that each later request will find the bytes of this write-back. Its handler must not block before that.
func (request *Request) RecordQueued() {
	if request.isQueuing {
		request.isQueuing = false
		request.worker.receiver.mutex.Unlock()
	}
}

// takeReference returns once the write-back that reference stands for is queued.
func (relay *Relay) takeReference(reference *Request) {
	relay.receivers.mutex.Lock()
	receiver := relay.receivers.all[reference.NodeId]
	relay.receivers.mutex.Unlock()
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	if message := receiver.claimWriteBack(reference.Unique); message != nil {
		reference.setInput(message)
		reference.isAnswered = true
		_ = reference.worker.handle(reference)
	}
}

// answerReceivedWriteBacks answers those that the serving process has received. A reply to one that has ended has no effect.
func (relay *Relay) answerReceivedWriteBacks() {
	for index := range uint64(relay.header.receiptCount.Load()) {
		receipt := &relay.header.receipts[index]
		sequence, flags := receipt.sequence.Load(), receipt.start.flags.Load()
		opcode, unique, size, cloneIndex := receipt.start.opcode.Load(), receipt.start.unique.Load(), receipt.start.size.Load(), receipt.cloneIndex.Load()
		if opcode != OpWrite || flags&fuse.WRITE_CACHE == 0 || receipt.sequence.Load() != sequence {
			continue
		}
		reference := fuse.InHeader{Length: uint32(unsafe.Sizeof(fuse.InHeader{})), Opcode: opReference, Unique: unique, NodeId: index}
		if relay.referencedUniques[index] == unique || relay.appendMessage(getBytes(&reference)) == nil {
			relay.referencedUniques[index] = unique
			answerWriteBack(relay.cloneDescriptors[cloneIndex], unique, size) // It is repeated, since the read may not have returned.
		}
	}
}

// AllowCancellation lets Relay.CancelReplies apply to this GETATTR, whose handler must then be able to run again.
func (request *Request) AllowCancellation() { request.isCancellable = true }

// CancelReplies makes the serving process handle again each request for nodeID that it has received and not answered, if that
// is a READ into the page cache or has AllowCancellation.
func (relay *Relay) CancelReplies(nodeID uint64) {
	for index := range relay.header.receiptCount.Load() {
		start := &relay.header.receipts[index].start
		unique, opcode := start.unique.Load(), start.opcode.Load()
		if (opcode == OpRead || opcode == OpGetattr) && start.nodeID.Load() == nodeID {
			start.unique.CompareAndSwap(unique, unique|cancelledBit) // Only the reply to such a request takes its ID from there.
		}
	}
}

func isPageRead(request *Request) bool {
	if request.Opcode != OpRead {
		return false
	}
	input, _ := ParseInput[fuse.ReadIn](request)
	return input.ReadFlags&fuse.READ_LOCKOWNER == 0
}
