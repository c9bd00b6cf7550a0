package kernelmodel

import (
	"errors"
	"io"
	"math"
	"syscall"
)

// ErrPastEnd is the SIGBUS of a page that begins at or after the kernel's size. A page fault with any other error gets SIGBUS too.
var ErrPastEnd = errors.New("the page is past the end of the file")

// getAttributes is fuse_update_get_attr. It returns the reply, or the cached attributes if there was no request.
func (inode *Inode) getAttributes(thread *Thread, use AttributeUse) (Attributes, error) {
	if inode.hasValidAttributes() {
		thread.Step()
		return inode.attributes, nil
	}
	return inode.fetchAttributes(thread, "GETATTR", func(request *Request) (Attributes, error) { return inode.server.GetAttributes(request, use) })
}

// Stat is fstat(2).
func (inode *Inode) Stat(thread *Thread) (Attributes, error) {
	return inode.getAttributes(thread, UseStat)
}

// CheckPermission returns the mode that fuse_permission uses.
func (inode *Inode) CheckPermission(thread *Thread) (mode uint32, err error) {
	_, err = inode.getAttributes(thread, UsePermission)
	thread.Step()
	return inode.attributes.Mode, err
}

// LookUp is a step of a path walk whose dentry has no timeout.
func (inode *Inode) LookUp(thread *Thread) error {
	return inode.LookUpWith(thread, inode.server.LookUp)
}

// LookUpWith is LookUp for a name that serve answers.
func (inode *Inode) LookUpWith(thread *Thread, serve func(*Request) (Attributes, error)) error {
	_, err := inode.fetchAttributes(thread, "LOOKUP", serve)
	thread.Step()
	return err
}

// Open is open(2) and then mmap(2), which drops all pages of a direct handle.
func (inode *Inode) Open(thread *Thread, serve func()) {
	inode.sendRequest(thread, "OPEN", func(*Request) { serve() })
	inode.dropPages(thread, 0, noEnd)
}

// Create is open(2) with O_CREAT of a name that the kernel takes for missing. The reply has the attributes of this inode.
func (inode *Inode) Create(thread *Thread, serve func(*Request) (Attributes, error)) (err error) {
	var reply Attributes
	inode.sendRequest(thread, "CREATE", func(request *Request) { reply, err = serve(request) })
	if err == nil {
		inode.changeAttributes(thread, reply, math.MaxUint64)
	}
	return err
}

// Close is munmap(2) and then close(2) of the only descriptor. RELEASE follows the end of each READ.
func (inode *Inode) Close(thread *Thread, serve func()) {
	inode.visitPages(thread, 0, noEnd, func(found *page) { inode.writeBack(thread, found) })
	inode.sendRequest(thread, "RELEASE", func(*Request) { serve() })
}

// SendLockedRequest is removexattr(2).
func (inode *Inode) SendLockedRequest(thread *Thread, serve func(*Request)) {
	defer inode.lock(thread)()
	inode.sendRequest(thread, "REMOVEXATTR", serve)
}

// SeekToEnd is lseek(2) with SEEK_END.
func (inode *Inode) SeekToEnd(thread *Thread) (uint64, error) {
	defer inode.lock(thread)()
	_, err := inode.getAttributes(thread, UseSeek)
	thread.Step()
	return inode.attributes.Size, err
}

// Splice is filemap_splice_read of one block.
func (inode *Inode) Splice(thread *Thread, offset uint64) (Block, error) {
	blocks, err := inode.readBatch(thread, offset, offset+BlockSize)
	if err != nil {
		return 0, err
	}
	return blocks[0], nil
}

// ReadCached is read(2) of the bytes from start to end, on a handle without FOPEN_DIRECT_IO of a mount with FUSE_AUTO_INVAL_DATA.
func (inode *Inode) ReadCached(thread *Thread, start, end uint64) (blocks []Block, err error) {
	_, err = inode.getAttributes(thread, UseSeek)
	for err == nil && start < end {
		var batch []Block
		thread.Step()
		batch, err = inode.readBatch(thread, start, end)
		blocks, start = append(blocks, batch...), start+uint64(len(batch))*BlockSize
	}
	if errors.Is(err, io.EOF) {
		return blocks, nil
	}
	return blocks, err
}

// readBatch is one round of filemap_read or filemap_splice_read, which takes the consecutive pages that are up to date, and then the size.
func (inode *Inode) readBatch(thread *Thread, start, end uint64) (blocks []Block, err error) {
	if start >= inode.attributes.Size {
		return nil, io.EOF
	}
	thread.Step()
	found := inode.pages[start/PageSize]
	if found == nil || !found.isUpToDate {
		if found, err = inode.getPage(thread, start/PageSize); err != nil {
			return nil, err
		}
		found.isLocked = false
	}
	var batch []*page
	for ; found != nil && found.isUpToDate && found.index*PageSize < end; found = inode.pages[found.index+1] {
		batch = append(batch, found)
	}
	thread.Step()
	end = min(end, inode.attributes.Size, (batch[len(batch)-1].index+1)*PageSize)
	if start >= end {
		return nil, io.EOF
	}
	for offset := start; offset < end; offset += BlockSize {
		blocks = append(blocks, batch[offset/PageSize-batch[0].index].blocks[offset%PageSize/BlockSize])
	}
	return blocks, nil
}

// mapPage returns in a step in which the page of offset is mapped. It is filemap_fault, which ignores its first failure.
func (inode *Inode) mapPage(thread *Thread, offset uint64) (*page, error) {
	index := offset / PageSize
	for hasFailed := false; ; thread.Step() {
		if found := inode.pages[index]; found != nil && found.isMapped {
			return found, nil
		}
		if index*PageSize >= inode.attributes.Size {
			return nil, ErrPastEnd
		}
		thread.Step()
		found, err := inode.getPage(thread, index)
		if err != nil && hasFailed {
			return nil, err
		}
		if hasFailed = err != nil; !hasFailed {
			found.isMapped, found.isLocked = index*PageSize < inode.attributes.Size, false
		}
	}
}

// Load reads one block of a shared mapping.
func (inode *Inode) Load(thread *Thread, offset uint64) (Block, error) {
	found, err := inode.mapPage(thread, offset)
	if err != nil {
		return 0, err
	}
	return found.blocks[offset%PageSize/BlockSize], nil
}

// Store writes one block of a shared mapping, in the step in which it returns.
func (inode *Inode) Store(thread *Thread, offset uint64, block Block) error {
	found, err := inode.mapPage(thread, offset)
	if err == nil {
		found.blocks[offset%PageSize/BlockSize], found.isDirty = block, true
	}
	return err
}

// Write is fuse_direct_write_iter for one block. With isAppend, it ignores offset. It returns the descriptor's position.
func (inode *Inode) Write(thread *Thread, offset uint64, block Block, isAppend bool) (position uint64, err error) {
	defer inode.lock(thread)()
	if isAppend {
		offset = inode.attributes.Size
	}
	thread.Step()
	inode.dropPages(thread, offset, offset+BlockSize)
	inode.sendRequest(thread, "WRITE", func(request *Request) { err = inode.server.Write(request, offset, block, isAppend) })
	if err != nil {
		inode.InvalidateAttributes()
		return 0, err
	}
	inode.dropPages(thread, offset, offset+BlockSize)
	inode.raiseSize(offset + BlockSize)
	return offset + BlockSize, nil
}

// SetAttributes is fuse_do_setattr, which stores its reply whatever has happened since the request.
func (inode *Inode) SetAttributes(thread *Thread, change Change) (err error) {
	isTruncation := change.Size != nil
	if isTruncation {
		inode.sendRequest(thread, "GETXATTR", func(request *Request) { inode.server.ProbeCapabilities(request, true) })
	}
	defer inode.lock(thread)()
	inode.isSizeUnstable, inode.isWriteBackSuspended = isTruncation, isTruncation
	defer func() { inode.isSizeUnstable = false }()
	var reply Attributes
	inode.sendRequest(thread, "SETATTR", func(request *Request) { reply, err = inode.server.SetAttributes(request, change) })
	inode.isWriteBackSuspended = false
	if err != nil {
		inode.InvalidateAttributes()
		return err
	}
	oldSize := inode.storeAttributes(reply)
	if oldSize != reply.Size {
		thread.Step()
		inode.truncatePages(thread, min(oldSize, reply.Size), noEnd)
		inode.dropPages(thread, 0, noEnd)
	}
	return nil
}

// Allocate is fallocate(2) from offset 0 to size.
func (inode *Inode) Allocate(thread *Thread, size uint64) (err error) {
	defer inode.lock(thread)()
	inode.sendRequest(thread, "GETXATTR", func(request *Request) { inode.server.ProbeCapabilities(request, false) })
	inode.isSizeUnstable = true
	defer func() { inode.isSizeUnstable = false }()
	inode.sendRequest(thread, "FALLOCATE", func(request *Request) { err = inode.server.Allocate(request, size) })
	if err != nil {
		return err
	}
	if oldSize := inode.attributes.Size; oldSize < size {
		thread.Step()
		inode.truncatePages(thread, oldSize, size)
	}
	inode.raiseSize(size)
	return nil
}

// Link is linkat(2) of a descriptor, which fails without a request if the kernel's link count is 0.
func (inode *Inode) Link(thread *Thread) (err error) {
	defer inode.lock(thread)()
	if inode.attributes.LinkCount == 0 {
		return syscall.ENOENT
	}
	var reply Attributes
	inode.sendRequest(thread, "LINK", func(request *Request) { reply, err = inode.server.Link(request) })
	if err == nil {
		inode.changeAttributes(thread, reply, math.MaxUint64)
		inode.InvalidateAttributes()
	}
	return err
}

// Unlink removes one of several names.
func (inode *Inode) Unlink(thread *Thread) (err error) {
	defer inode.lock(thread)()
	inode.sendRequest(thread, "UNLINK", func(request *Request) { err = inode.server.Unlink(request) })
	if err == nil {
		inode.attributes.LinkCount -= min(inode.attributes.LinkCount, 1)
		inode.InvalidateAttributes()
	}
	return err
}
