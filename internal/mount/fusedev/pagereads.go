package fusedev

import (
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// pageRead is a READ into the page cache that descriptor has returned. Its pages are locked and empty until the reply.
type pageRead struct {
	descriptor                 int
	unique, nodeID, start, end uint64
}

// isPending asks the kernel, with a reply to an interrupt of the request. That has no effect, and fails if the request has ended.
func (read pageRead) isPending() bool {
	const interruptBit = 1
	_, err := unix.Write(read.descriptor, getBytes(&fuse.OutHeader{Length: uint32(outHeaderSize), Unique: read.unique | interruptBit}))
	return err == nil
}

// relayedReads has the pageRead requests that this process has relayed. The zero value is empty.
type relayedReads struct {
	mutex sync.Mutex
	reads []pageRead
}

func (relayed *relayedReads) addRequest(descriptor int, request *Request) {
	input, _ := ParseInput[fuse.ReadIn](request)
	relayed.mutex.Lock()
	defer relayed.mutex.Unlock()
	if len(relayed.reads) == cap(relayed.reads) {
		relayed.reads = slices.DeleteFunc(relayed.reads, func(read pageRead) bool { return !read.isPending() })
	}
	relayed.reads = append(relayed.reads, pageRead{descriptor, request.Unique, request.NodeId, input.Offset, input.Offset + uint64(input.Size)})
}

// FindPageRead returns the end of an unanswered READ that has locked the page of nodeID at offset, or 0. It knows those that either process has received.
func (relay *Relay) FindPageRead(nodeID, offset uint64) (end uint64) {
	relay.relayedReads.mutex.Lock()
	reads := slices.Clone(relay.relayedReads.reads)
	relay.relayedReads.mutex.Unlock()
	for index := range relay.header.receiptCount.Load() {
		receipt := &relay.header.receipts[index]
		sequence, start := receipt.sequence.Load(), &receipt.start
		read := pageRead{descriptor: relay.cloneDescriptors[receipt.cloneIndex.Load()], unique: start.unique.Load() &^ cancelledBit}
		if start.nodeID.Load() != nodeID || !read.isPending() { // A request is pending only once its copy is complete.
			continue
		}
		read.nodeID, read.start = start.nodeID.Load(), start.offset.Load()
		read.end = read.start + uint64(start.size.Load())
		if start.opcode.Load() == OpRead && start.flags.Load()&fuse.READ_LOCKOWNER == 0 && receipt.sequence.Load() == sequence {
			reads = append(reads, read)
		}
	}
	for _, read := range reads {
		if read.nodeID == nodeID && read.start <= offset && offset < read.end && read.isPending() {
			return read.end
		}
	}
	return 0
}
