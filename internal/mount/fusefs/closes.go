package fusefs

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// Only RELEASE ends a flock(2) lock or that of an open file description, and close(2) does not wait for it. The kernel
// holds it back while a page of the handle is being read, and while it has too many asynchronous requests in flight.

// backlogTimeout bounds the wait for the end of the kernel's backlog, which would not come once Serve has ended.
const backlogTimeout = time.Minute

// backlogBarrier sends a RELEASEDIR through the kernel's queue of asynchronous requests, which keeps their order.
type backlogBarrier struct {
	mutex sync.Mutex
	// startCount is incremented under mutex, before each barrier.
	startCount atomic.Uint64
	// openCount and releaseCount count the requests on the internal directory.
	openCount, releaseCount atomic.Uint64
	// lockingHandles has, for each handle that has set a lock, whether a FLUSH has followed.
	lockingHandles sync.Map
}

// recordHandleUse takes each request of a file before its handler.
func (barrier *backlogBarrier) recordHandleUse(request request) {
	switch request.Opcode {
	case fusedev.OpSetlk, fusedev.OpSetlkw:
		input, _ := fusedev.ParseInput[fuse.LkIn](request.Request)
		barrier.lockingHandles.LoadOrStore(input.Fh, false)
	case fusedev.OpFlush:
		input, _ := fusedev.ParseInput[fuse.FlushIn](request.Request)
		barrier.lockingHandles.CompareAndSwap(input.Fh, false, true)
	case fusedev.OpRelease:
		input, _ := fusedev.ParseInput[fuse.ReleaseIn](request.Request)
		barrier.lockingHandles.Delete(input.Fh)
	}
}

// mayBeClosed reports whether a lock may be waiting for the RELEASE of handle.
func (barrier *backlogBarrier) mayBeClosed(handle uint64) bool {
	isFlushed, _ := barrier.lockingHandles.Load(handle)
	return isFlushed == true
}

// WaitForCloses is the value of volume.Config.WaitForCloses.
func (mount *Mount) WaitForCloses(file uint64) {
	if fs := mount.served.Load(); fs != nil {
		fs.waitForCloses(file)
	}
}

// waitForCloses returns once each handle of file that was closed before the call has been released.
func (fs *fileSystem) waitForCloses(file uint64) {
	fs.waitForQueuedRequests(func() { fs.device.WaitForPageReads(file, fs.internalNames.barrier.mayBeClosed) })
	fs.waitForQueuedRequests(func() { fs.device.WaitForReleases(file) })
}

// waitForQueuedRequests calls waitForHandlers after the workers have read all requests that the kernel has created so far.
func (fs *fileSystem) waitForQueuedRequests(waitForHandlers func()) {
	mayHaveBacklog := fs.device.WatchBacklog()
	isEmpty := fs.device.WaitForEmptyQueue()
	if waitForHandlers(); isEmpty && !mayHaveBacklog() {
		return
	}
	if err := fs.passBacklog(); err != nil {
		fs.logger.Warn("cannot wait for the kernel's queued closes", "error", err)
	}
	waitForHandlers()
}

func (fs *fileSystem) passBacklog() error {
	barrier, names := &fs.internalNames.barrier, fs.internalNames
	startCount := barrier.startCount.Load()
	barrier.mutex.Lock()
	defer barrier.mutex.Unlock()
	if !barrier.startCount.CompareAndSwap(startCount, startCount+1) {
		return nil // Another barrier has started since the call, and has passed.
	}
	err := fs.useOwnMount(func(mountPoint string) error {
		descriptor, err := names.openDirectory(mountPoint, unix.O_RDONLY)
		if err != nil {
			return err
		}
		return unix.Close(descriptor)
	})
	for deadline := time.Now().Add(backlogTimeout); err == nil && barrier.releaseCount.Load() < barrier.openCount.Load(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return os.ErrDeadlineExceeded
		}
	}
	return err
}
