package fusedev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A connection lasts while any process has one of its descriptors, and a request while one has the descriptor that has returned it.
// So a successor can answer the requests that this process has postponed, and those that are still in the kernel's queue.

// Postponed is a result of a Handler or of the wait of Detach that leaves the request without a reply. The request must have had
// no effect. ResumeRequests, or Serve in a successor, passes it to the Handler again.
const Postponed = syscall.Errno(math.MaxInt32)

// ErrSuspended is a cause of the context of Serve that leaves the later requests in the kernel's queue.
var ErrSuspended = errors.New("another process takes over the connection")

// notificationEndTimeout bounds the wait of Export for notifications. Only a drop of pages can block for that long, and that is safe at any time.
const notificationEndTimeout = 100 * time.Millisecond

type postponedRequest struct {
	message       []byte
	descriptor    int
	isInterrupted bool
}

func (request *postponedRequest) getUnique() uint64 {
	return (*fuse.InHeader)(unsafe.Pointer(&request.message[0])).Unique
}

// postponedRequests is safe for concurrent use. The zero value is empty.
type postponedRequests struct {
	isPaused atomic.Bool
	mutex    sync.Mutex
	byUnique map[uint64]*postponedRequest
}

func (requests *postponedRequests) addRequest(request *postponedRequest) {
	requests.mutex.Lock()
	defer requests.mutex.Unlock()
	if requests.byUnique == nil {
		requests.byUnique = map[uint64]*postponedRequest{}
	}
	requests.byUnique[request.getUnique()] = request
}

func (requests *postponedRequests) recordInterrupt(unique uint64) {
	requests.mutex.Lock()
	defer requests.mutex.Unlock()
	if request := requests.byUnique[unique]; request != nil {
		request.isInterrupted = true
	}
}

// takeRequests returns them in the order in which the kernel has queued them.
func (requests *postponedRequests) takeRequests() (taken []*postponedRequest) {
	requests.mutex.Lock()
	defer requests.mutex.Unlock()
	for _, request := range requests.byUnique {
		taken = append(taken, request)
	}
	clear(requests.byUnique)
	slices.SortFunc(taken, func(left, right *postponedRequest) int { return cmp.Compare(left.getUnique(), right.getUnique()) })
	return taken
}

// postponeHandledRequest is writeReply for the result Postponed.
func (worker *worker) postponeHandledRequest() {
	worker.readerCount.Add(1)
	worker.postponeRequest(&postponedRequest{message: slices.Clone(worker.request.input), descriptor: worker.request.descriptor})
}

func (server *server) postponeRequest(request *postponedRequest) {
	device, unique := server.device, request.getUnique()
	if device.postponed.addRequest(request); server.interrupts.isInterrupted(unique) {
		device.postponed.recordInterrupt(unique)
	}
	if !device.postponed.isPaused.Load() { // The handler has raced with ResumeRequests.
		device.servePostponed()
	}
}

func (table *interruptTable) isInterrupted(unique uint64) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return slices.Contains(table.unmatched[:], unique)
}

// PauseRequests must precede the first result Postponed.
func (device *Device) PauseRequests() { device.postponed.isPaused.Store(true) }

// ResumeRequests passes the postponed requests to the Handler again.
func (device *Device) ResumeRequests() {
	device.postponed.isPaused.Store(false)
	device.servePostponed()
}

func (device *Device) servePostponed() {
	relay := device.relay
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	if relay.server == nil {
		return
	}
	for _, request := range device.postponed.takeRequests() {
		if request.isInterrupted {
			relay.server.interrupts.interruptRequest(request.getUnique())
		}
		relay.startRequest(request.descriptor, request.message)
	}
}

// GetSettings returns the first argument of Inherit. The second is from GetFile.
func (device *Device) GetSettings() *pb.DeviceSettings {
	return &pb.DeviceSettings{
		MountPoint: []byte(device.mountPoint), Major: uint32(device.major), Minor: uint32(device.minor), Capabilities: device.capabilities, PageLimit: uint32(device.pageLimit),
		HasHiddenRoot: device.hasHiddenRoot,
	}
}

// DuplicateDescriptor returns a copy of the first descriptor of the connection.
func (device *Device) DuplicateDescriptor() (duplicate int, err error) {
	err = device.useDescriptor(func(descriptor int) error {
		duplicate, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return os.NewSyscallError("fcntl", err)
	})
	return duplicate, err
}

// Inherit returns another Device for a connection, and takes over descriptor. It receives nothing before Serve.
func Inherit(settings *pb.DeviceSettings, descriptor int) (*Device, error) {
	device := &Device{
		file: os.NewFile(uintptr(descriptor), devicePath), descriptor: descriptor, mountPoint: string(settings.GetMountPoint()), isReplacement: true,
		major: int(settings.GetMajor()), minor: int(settings.GetMinor()), capabilities: settings.GetCapabilities(), pageLimit: int(settings.GetPageLimit()),
		hasHiddenRoot: settings.GetHasHiddenRoot(),
	}
	if err := device.openClones(); err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return device, nil
}

// Export follows a Serve that ErrSuspended has ended, and takes the place of Close. It returns the postponed requests, and their
// descriptors, which stay open. Another descriptor must keep the connection.
func (device *Device) Export() (requests []*pb.PostponedRequest, files []*os.File) {
	candidates := slices.Concat(device.cloneFiles, device.inheritedFiles, []*os.File{device.relay.device})
	descriptors := slices.Concat(device.clones, device.inheritedDescriptors, []int{device.relayDescriptor})
	for _, request := range device.postponed.takeRequests() {
		file := candidates[slices.Index(descriptors, request.descriptor)]
		if !slices.Contains(files, file) {
			files = append(files, file)
		}
		requests = append(requests, &pb.PostponedRequest{Message: request.message, DescriptorIndex: uint32(slices.Index(files, file)), IsInterrupted: request.isInterrupted})
	}
	device.mountClone.closeNow()
	device.AnnounceMappings(false)
	device.isClosed.Store(true)
	for _, file := range append(candidates, device.file, device.relay.queue, device.relay.event) {
		if !slices.Contains(files, file) {
			_ = file.Close() // The device reports no failure.
		}
	}
	deadline := time.Now().Add(notificationEndTimeout)
	waitWhile(func() bool { return device.useCount.Load() > 0 && time.Now().Before(deadline) })
	return requests, files
}

// ImportRequests takes over the results of Export. It must precede Serve.
func (device *Device) ImportRequests(requests []*pb.PostponedRequest, files []*os.File) error {
	device.inheritedFiles = files
	for _, file := range files {
		raw, err := file.SyscallConn() // Fd could make the descriptor blocking.
		if err == nil {
			err = raw.Control(func(descriptor uintptr) {
				device.inheritedDescriptors = append(device.inheritedDescriptors, int(descriptor))
			})
		}
		if err != nil {
			return err
		}
	}
	for _, request := range requests {
		if int(request.DescriptorIndex) >= len(files) || len(request.Message) < int(unsafe.Sizeof(fuse.InHeader{})) {
			return fmt.Errorf("an inherited request has %d bytes and descriptor %d of %d", len(request.Message), request.DescriptorIndex, len(files))
		}
		device.postponed.addRequest(&postponedRequest{request.Message, device.inheritedDescriptors[request.DescriptorIndex], request.IsInterrupted})
	}
	return nil
}

// AdoptDescriptor takes over a descriptor for ImportRequests. No process may read from it any more.
func AdoptDescriptor(descriptor int) *os.File {
	_ = unix.SetNonblock(descriptor, false) // A failure only adds it to the runtime's epoll set, which each request then wakes.
	return os.NewFile(uintptr(descriptor), devicePath)
}

func isSuspended(ctx context.Context) bool { return errors.Is(context.Cause(ctx), ErrSuspended) }

// closeNow closes the clone although handles are open.
func (clone *mountClone) closeNow() {
	clone.mutex.Lock()
	defer clone.mutex.Unlock()
	if clone.hasEntry {
		_ = unix.Close(clone.entryDescriptor) // An O_PATH descriptor has nothing to flush.
	}
	if descriptor := clone.descriptor; clone.isOpen {
		go func() { _ = unix.Close(descriptor) }() // It waits for an RCU grace period, and has nothing to flush.
	}
	clone.isOpen, clone.hasEntry = false, false
}

// IsPageRead reports whether request is a READ into the page cache.
func (request *Request) IsPageRead() bool { return isPageRead(request) }

// IsWriteBack reports whether request is the WRITE of dirty pages.
func (request *Request) IsWriteBack() bool { return isWriteBack(request) }
