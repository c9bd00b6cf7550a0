package kernelmodel

import (
	"time"
)

// Attributes are those of a reply. The kernel caches them for Timeout.
type Attributes struct {
	Size            uint64
	Mode, LinkCount uint32
	Timeout         time.Duration
}

// Request identifies a FUSE request.
type Request struct {
	Thread uint32
	Unique uint64
	// onReply, if not nil, follows the reply.
	onReply func()
}

// SetReplyHook makes hook run once the reply is written.
func (request *Request) SetReplyHook(hook func()) { request.onReply = hook }

// AttributeUse is the system call behind a GETATTR.
type AttributeUse int

// Only UseSeek has a handle in its request.
const (
	UseStat AttributeUse = iota
	UseSeek
	UsePermission
)

// Change is the content of a SETATTR. One of its fields is not nil.
type Change struct {
	Size *uint64
	Mode *uint32
}

// Server is the mount. Its methods run without Scheduler.Mutex, and their return is the reply.
type Server interface {
	GetAttributes(request *Request, use AttributeUse) (Attributes, error)
	SetAttributes(request *Request, change Change) (Attributes, error)
	// ProbeCapabilities precedes a truncation and an allocation.
	ProbeCapabilities(request *Request, mayTruncate bool)
	LookUp(request *Request) (Attributes, error)
	Link(request *Request) (Attributes, error)
	Unlink(request *Request) error
	ReadPages(request *Request, offset, length uint64) ([]Block, error)
	WriteBack(offset uint64, blocks []Block)
	Write(request *Request, offset uint64, block Block, isAppend bool) error
	Allocate(request *Request, size uint64) error
}

// Inode is the kernel's state of the file. Its methods require Scheduler.Mutex.
type Inode struct {
	scheduler *Scheduler
	server    Server
	// uniqueCount numbers the requests.
	uniqueCount uint64

	attributes Attributes
	// validUntil is fuse_inode.i_time, and isInvalid its inval_mask.
	validUntil time.Time
	isInvalid  bool
	// version is fuse_inode.attr_version. A reply is ignored if it has increased since the request.
	version uint64
	// isSizeUnstable is FUSE_I_SIZE_UNSTABLE, and isWriteBackSuspended the effect of fuse_set_nowrite.
	isSizeUnstable, isWriteBackSuspended bool
	// isLocked is inode.i_rwsem.
	isLocked bool
	// pages is indexed by the number of the page.
	pages map[uint64]*page
}

// NewInode returns an inode that has just been looked up.
func NewInode(scheduler *Scheduler, server Server, attributes Attributes) *Inode {
	return &Inode{scheduler: scheduler, server: server, attributes: attributes, validUntil: time.Now().Add(attributes.Timeout), pages: map[uint64]*page{}}
}

// GetCachedAttributes is statx(2) with AT_STATX_DONT_SYNC.
func (inode *Inode) GetCachedAttributes() Attributes { return inode.attributes }

func (inode *Inode) hasValidAttributes() bool {
	return !inode.isInvalid && time.Now().Before(inode.validUntil)
}

func (inode *Inode) newRequest(thread *Thread) *Request {
	inode.uniqueCount++
	return &Request{Thread: thread.GetVisibleID(), Unique: inode.uniqueCount}
}

// sendRequest returns when thread runs again after the reply.
func (inode *Inode) sendRequest(thread *Thread, opcode string, serve func(*Request)) {
	thread.Step()
	request := inode.newRequest(thread)
	thread.Sleep(thread.DrawDuration(maxWakeupDelay))
	thread.State = StateInterruptible
	inode.scheduler.Tracef("thread %d sends %s", thread.ID, opcode)
	inode.scheduler.RunUnlocked(func() { serve(request) })
	inode.scheduler.Tracef("thread %d gets the reply to %s", thread.ID, opcode)
	if request.onReply != nil {
		go request.onReply()
	}
	thread.Wake()
}

// storeAttributes is fuse_change_attributes_common with i_size_write. It returns the previous size.
func (inode *Inode) storeAttributes(attributes Attributes) (oldSize uint64) {
	oldSize = inode.attributes.Size
	inode.attributes, inode.validUntil, inode.isInvalid = attributes, time.Now().Add(attributes.Timeout), false
	inode.version++
	inode.scheduler.Tracef("the kernel stores %+v", attributes)
	return oldSize
}

// changeAttributes is fuse_change_attributes for a request that was sent at version.
func (inode *Inode) changeAttributes(thread *Thread, attributes Attributes, version uint64) {
	if inode.version > version || inode.isSizeUnstable {
		return
	}
	if inode.storeAttributes(attributes) != attributes.Size {
		thread.Step()
		inode.truncatePages(thread, attributes.Size, noEnd)
	}
}

// fetchAttributes sends a request whose reply the kernel may store.
func (inode *Inode) fetchAttributes(thread *Thread, opcode string, serve func(*Request) (Attributes, error)) (attributes Attributes, err error) {
	version := inode.version
	inode.sendRequest(thread, opcode, func(request *Request) { attributes, err = serve(request) })
	if err == nil {
		inode.changeAttributes(thread, attributes, version)
	}
	return attributes, err
}

// raiseSize is fuse_write_update_attr.
func (inode *Inode) raiseSize(end uint64) {
	inode.attributes.Size = max(inode.attributes.Size, end)
	inode.scheduler.Tracef("the kernel raises its size to %d", inode.attributes.Size)
	inode.InvalidateAttributes()
}

// lock takes the inode's lock, and returns the function that releases it.
func (inode *Inode) lock(thread *Thread) (unlock func()) {
	thread.WaitUntil(func() bool { return !inode.isLocked })
	inode.isLocked = true
	thread.Step()
	return func() {
		thread.Step()
		inode.isLocked = false
	}
}

// InvalidateAttributes is FUSE_NOTIFY_INVAL_INODE without a range.
func (inode *Inode) InvalidateAttributes() {
	inode.version++
	inode.isInvalid = true
}

// InvalidatePages is FUSE_NOTIFY_INVAL_INODE for the bytes from start to end.
func (inode *Inode) InvalidatePages(thread *Thread, start, end uint64) {
	inode.InvalidateAttributes()
	thread.Step()
	inode.dropPages(thread, start, end)
}

// RaiseSize is FUSE_NOTIFY_STORE of an unreadable byte before size.
func (inode *Inode) RaiseSize(thread *Thread, size uint64) {
	if size > inode.attributes.Size {
		inode.raiseSize(size)
	}
	thread.Step()
	inode.lockPage(thread, (size-1)/PageSize).isLocked = false
}
