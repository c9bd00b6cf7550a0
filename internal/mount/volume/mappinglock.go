package volume

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Shared memory can be an index of the files beside it, and its locks then protect those files.
//
// Invariant: once a process has lost its fcntl(2) locks on a mapped file, its older descriptors of the other files in that directory
// neither read nor overwrite a change that follows the loss. See journal/unlock-saves-stores.md.

// lockedMappings has the *inodeState of each open file that has had pages and a lock request.
type lockedMappings struct {
	// mutex orders an insertion and the removal at the last close.
	mutex sync.Mutex
	// fileDirectories has each file's key in directories, whose values are a *sync.Map with the files as keys. Reading directories needs no mutex.
	fileDirectories map[*inodeState]uint64
	directories     sync.Map
}

// mappingLock stands for the locks of the fcntl(2) owner on a mapped file.
type mappingLock struct {
	file  *inodeState
	owner uint64
}

type pageReadKey struct{}

type writeBackKey struct{}

// WithPageRead returns a context for a Read that fills the kernel's pages, which any process can then map.
func WithPageRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, pageReadKey{}, true)
}

// recordMapping states that the kernel has pages of the handle's file, of which inode is a state.
func (handle *Handle) recordMapping(inode *pb.Inode) {
	if links := inode.GetLinks(); len(links) > 0 {
		handle.state.mappedDirectory.Store(links[0].Directory)
	}
	handle.volume.lockedMappings.addFile(handle.state)
}

// addFile requires that file is open.
func (mappings *lockedMappings) addFile(file *inodeState) {
	if file.locks.Load() == nil || file.mappedDirectory.Load() == 0 {
		return
	}
	mappings.mutex.Lock()
	defer mappings.mutex.Unlock()
	directory := file.mappedDirectory.Load()
	if mappings.fileDirectories[file] == directory {
		return
	}
	files, _ := mappings.directories.LoadOrStore(directory, new(sync.Map))
	files.(*sync.Map).Store(file, nil)
	mappings.removeFileLocked(file)
	if mappings.fileDirectories == nil {
		mappings.fileDirectories = map[*inodeState]uint64{}
	}
	mappings.fileDirectories[file] = directory
}

func (mappings *lockedMappings) removeFileLocked(file *inodeState) {
	directory := mappings.fileDirectories[file]
	delete(mappings.fileDirectories, file)
	if files, isFound := mappings.directories.Load(directory); isFound {
		files.(*sync.Map).Delete(file)
		for range files.(*sync.Map).Range {
			return
		}
		mappings.directories.Delete(directory)
	}
}

// forgetClosedMapping follows the close of a handle of file.
func (volume *Volume) forgetClosedMapping(file *inodeState) {
	if file.mappedDirectory.Load() == 0 {
		return
	}
	volume.lockedMappings.mutex.Lock()
	defer volume.lockedMappings.mutex.Unlock()
	stripe := volume.states.lockStripe(file.id)
	defer stripe.mutex.Unlock()
	if file.openCount == 0 {
		volume.lockedMappings.removeFileLocked(file)
	}
}

func (lock mappingLock) getStatus() (isHeld, isLost bool) {
	confirmed := &lock.file.getLockTable().confirmed
	confirmed.mutex.Lock()
	defer confirmed.mutex.Unlock()
	loss := confirmed.lostOwners[lock.owner]
	return confirmed.hasOwnerLocked(lockOwner{id: lock.owner}), loss != nil && loss.wasMapped
}

func (lock mappingLock) isSiblingOf(inode *pb.Inode) bool {
	return slices.ContainsFunc(inode.GetLinks(), func(link *pb.ParentLink) bool { return link.Directory == lock.file.mappedDirectory.Load() })
}

// recordMappingLocks precedes an access through the handle by the fcntl(2) owner. A descriptor that only appends overwrites nothing.
func (handle *Handle) recordMappingLocks(owner uint64) {
	if handle.isAppendOnly() {
		return
	}
	directories := &handle.volume.lockedMappings.directories
	inode := cmp.Or(handle.opened, handle.accessedInode.Load())
	if inode == nil {
		for _, files := range directories.Range {
			handle.recordLocksOnFiles(files.(*sync.Map), owner)
		}
	}
	for _, link := range inode.GetLinks() {
		if files, isFound := directories.Load(link.Directory); isFound {
			handle.recordLocksOnFiles(files.(*sync.Map), owner)
		}
	}
}

// recordLocksOnFiles takes a value of lockedMappings.directories. The version at the open precedes each loss that the open precedes.
func (handle *Handle) recordLocksOnFiles(files *sync.Map, owner uint64) {
	for file := range files.Range {
		if lock := (mappingLock{file.(*inodeState), owner}); lock.file != handle.state {
			if isHeld, isLost := lock.getStatus(); isHeld || isLost {
				handle.mappingLocks.LoadOrStore(lock, max(handle.openedVersion, firstDataVersion)+1)
			}
		}
	}
}

func (handle *Handle) isAppendOnly() bool {
	return handle.flags&(syscall.O_ACCMODE|syscall.O_APPEND) == syscall.O_WRONLY|syscall.O_APPEND
}

func (handle *Handle) hasMappingLocks() bool {
	for range handle.mappingLocks.Range {
		return true
	}
	return false
}

// verifyMappingLocks fails if the handle relies on a lost mappingLock. inode is the state of its file that a read has used, or that a change
// will replace. Another mount's change raises its DataVersion, and a process of this mount finds the loss when it requests its own lock.
// So only a DataVersion from another mount needs a request.
func (handle *Handle) verifyMappingLocks(inode *pb.Inode) error {
	if handle.opened == nil && len(inode.GetLinks()) > 0 {
		handle.accessedInode.Store(inode)
	}
	for key, firstUnverifiedVersion := range handle.mappingLocks.Range {
		lock := key.(mappingLock)
		isHeld, isLost := lock.getStatus()
		if !isHeld && !isLost || !lock.isSiblingOf(inode) {
			handle.mappingLocks.Delete(lock)
			continue
		}
		if isHeld && inode.DataVersion >= firstUnverifiedVersion.(uint64) {
			if !handle.state.hasOnlyOwnChanges(firstUnverifiedVersion.(uint64)-1, inode.DataVersion) {
				if err := handle.volume.discoverLockLoss(lock.file); err != nil {
					return err
				}
			}
			handle.mappingLocks.Store(lock, inode.DataVersion+1)
			_, isLost = lock.getStatus()
		}
		if isLost && int64(handle.openedAt) <= lock.file.lossTime.Load() {
			return errLockLost
		}
	}
	return nil
}

// hasOnlyOwnChanges reports whether this mount has made all changes of file from the DataVersion oldVersion to newVersion.
func (file *inodeState) hasOnlyOwnChanges(oldVersion, newVersion uint64) bool {
	writer := file.fileWriter.Load()
	if writer == nil {
		return false
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.stores.firstOwnVersion <= oldVersion && newVersion <= writer.stores.lastOwnVersion
}

// verifyPageRead follows a read of inode that fills pages. The kernel serves those to every mapping without a request, so it fails
// while any handle that has read pages of the file relies on a lost mappingLock.
func (handle *Handle) verifyPageRead(inode *pb.Inode) error {
	if handle.volume.config.HasCachedReads {
		handle.state.addCachedLockHolders()
	}
	for reader := range handle.state.pageReaders.Range {
		if err := reader.(*Handle).verifyMappingLocks(inode); err != nil {
			return err
		}
	}
	handle.state.pageReaders.LoadOrStore(handle, nil)
	handle.recordMapping(inode)
	return nil
}

// addCachedLockHolders adds to pageReaders the read-only handles through which a process has locked file. They read the pages
// that others have filled, so they may never send a READ.
func (file *inodeState) addCachedLockHolders() {
	table := file.locks.Load()
	if table == nil {
		return
	}
	table.confirmed.mutex.Lock()
	dependents := slices.Collect(maps.Keys(table.confirmed.dependents))
	table.confirmed.mutex.Unlock()
	for _, dependent := range dependents {
		if handle := dependent.handle; !isWritable(handle.flags) && dependent.owner == (lockOwner{id: dependent.owner.id}) {
			handle.recordMappingLocks(dependent.owner.id)
			if file.pageReaders.Store(handle, nil); handle.isReleased.Load() { // Its Release may have passed the removal.
				file.pageReaders.Delete(handle)
			}
		}
	}
}

// exportMappingLocks completes the result of exportState.
func (handle *Handle) exportMappingLocks(exported *pb.VolumeHandle) {
	_, exported.HasReadPages = handle.state.pageReaders.Load(handle)
	for key, version := range handle.mappingLocks.Range {
		lock := key.(mappingLock)
		exported.MappingLocks = append(exported.MappingLocks, &pb.MappingLock{File: lock.file.id, Owner: lock.owner, FirstUnverifiedVersion: version.(uint64)})
	}
}

// importMappingLocks follows the import of all files. It leaves out the locks on those that are closed.
func (handle *Handle) importMappingLocks(exported *pb.VolumeHandle) {
	if exported.HasReadPages {
		handle.state.pageReaders.Store(handle, nil)
	}
	for _, lock := range exported.MappingLocks {
		if file := handle.volume.states.findState(lock.File); file.id == lock.File {
			handle.mappingLocks.Store(mappingLock{file, lock.Owner}, lock.FirstUnverifiedVersion)
		}
	}
}

// verifyChange is verifyMappingLocks for a change of the buffer. A write-back can have the stores of any process. That through
// one of pageReaders overwrites no change that follows the loss: verifyPageRead refuses newer pages, and checkOrigin older ones.
func (handle *Handle) verifyChange(ctx context.Context, base *pb.Inode) error {
	if _, isPageReader := handle.state.pageReaders.Load(handle); isPageReader && ctx.Value(writeBackKey{}) != nil {
		return nil
	}
	return handle.verifyMappingLocks(base)
}

// verifyTruncation is verifyMappingLocks for a change that has no base inode.
func (handle *Handle) verifyTruncation() error {
	if !handle.hasMappingLocks() {
		return nil
	}
	inode, err := handle.volume.getCurrentInode(handle.state.id)
	if inode == nil {
		return err
	}
	return handle.verifyMappingLocks(inode)
}

// discoverLockLoss records a fence of the locks on file that precedes the call. It fails only if the file's owner cannot be asked.
func (volume *Volume) discoverLockLoss(file *inodeState) error {
	inode, err := volume.getCurrentInode(file.id)
	if inode != nil {
		volume.recordFence(file, inode)
	}
	return err
}

// getCurrentInode makes no other mount commit. It returns nil without an error if the owner of file does not have it.
func (volume *Volume) getCurrentInode(file uint64) (*pb.Inode, error) {
	if view, isCached := volume.session.PeekKept(file, false); isCached {
		return view.Inode, nil
	}
	grant, err := volume.inspectFragment(volume.background, file)
	if session.IsOutcomeUnknown(err) {
		return nil, err
	}
	return grant.GetInode(), nil
}
