package fusedev

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// blockedReplyInterval is the period at which WriteUnlessWrittenBack checks whether its reply waits for a page's lock.
const blockedReplyInterval = time.Millisecond

// writeBackLog records the write-backs of mapped pages. The zero value is empty.
type writeBackLog struct {
	// readLock is held shared from before each read of the device until its write-back is recorded.
	readLock sync.RWMutex
	// latestRequests maps a node ID to the highest unique ID of its write-backs.
	latestRequests sync.Map
}

func isWriteBack(request *Request) bool {
	if request.Opcode != OpWrite {
		return false
	}
	input, _ := ParseInput[fuse.WriteIn](request)
	return input.WriteFlags&fuse.WRITE_CACHE != 0
}

func (log *writeBackLog) recordRequest(request *Request) {
	if !isWriteBack(request) {
		return
	}
	for { // Two workers can arrive here in either order.
		previous, isKnown := log.latestRequests.LoadOrStore(request.NodeId, request.Unique)
		if !isKnown || previous.(uint64) > request.Unique || log.latestRequests.CompareAndSwap(request.NodeId, previous, request.Unique) {
			return
		}
	}
}

// ForgetWriteBacks deletes the record of an inode that has no writable mapping.
func (device *Device) ForgetWriteBacks(nodeID uint64) {
	device.writeBacks.latestRequests.Delete(nodeID)
}

// WriteUnlessWrittenBack replies with data, unless an inode for which isRelevant is true has had a write-back with a higher
// unique ID than earlierRequest. None is received between that check and the kernel's copy of data. It also
// fails if the relay needs the device meanwhile.
func (request *Request) WriteUnlessWrittenBack(data []byte, earlierRequest uint64, isRelevant func(nodeID uint64) bool) (isWritten bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, err := procfs.GetOwnThread()
	if err != nil {
		return false
	}
	log := &request.worker.device.writeBacks
	log.readLock.Lock()
	allowRelay := request.worker.device.relay.excludeRelay(thread, outHeaderSize+len(data))
	unlock := sync.OnceFunc(func() {
		allowRelay()
		log.readLock.Unlock()
	})
	defer unlock()
	for nodeID, unique := range log.latestRequests.Range {
		if unique.(uint64) > earlierRequest && isRelevant(nodeID.(uint64)) {
			return false
		}
	}
	// After the copy, the reply to an asynchronous READ locks each page. A drop can hold that lock until its write-back is answered.
	written := make(chan struct{})
	defer close(written)
	defer time.AfterFunc(blockedReplyInterval, func() {
		for !thread.IsBlocked() {
			select {
			case <-written:
				return
			case <-time.After(blockedReplyInterval):
			}
		}
		unlock()
	}).Stop()
	return request.writeCancellableReply(data)
}

// writeCancellableReply is WriteVector with the length that excludeRelay has stored.
func (request *Request) writeCancellableReply(data []byte) (isWritten bool) {
	length := getBytes(&request.worker.device.relay.header.replyLength)
	_, err := unix.Writev(request.descriptor, [][]byte{length, getBytes(&fuse.OutHeader{Unique: request.Unique})[len(length):], data})
	if errors.Is(err, unix.EINVAL) {
		return false
	}
	request.isAnswered = true
	request.worker.readerCount.Add(1)
	request.worker.checkReply(err)
	return true
}
