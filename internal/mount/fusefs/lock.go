package fusefs

import (
	"cmp"
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var lockTypes = map[uint32]pb.LockType{
	syscall.F_RDLCK: pb.LockType_LOCK_TYPE_SHARED,
	syscall.F_WRLCK: pb.LockType_LOCK_TYPE_EXCLUSIVE,
	syscall.F_UNLCK: pb.LockType_LOCK_TYPE_UNLOCK,
}

// beginLockRequest returns the arguments of the request, once the earlier closes of its file have
// released their locks. The kernel queues RELEASE during close(2), but does not wait for the reply.
func (fs *fileSystem) beginLockRequest(request request) (Handle, *pb.Lock, error) {
	input, _ := fusedev.ParseInput[fuse.LkIn](request.Request)
	fs.device.WaitForReleases(request.NodeId)
	lock := &pb.Lock{
		Owner: input.Owner, Type: lockTypes[input.Lk.Typ], Start: input.Lk.Start, End: input.Lk.End,
		IsFlock: input.LkFlags&fuse.LK_FLOCK != 0, Pid: input.Lk.Pid,
	}
	fs.files.getState(input.Fh).lockOptions.applyToLock(lock)
	return fs.getHandle(input.Fh), lock, fs.translateLockRange(request, fs.files.getState(input.Fh), lock)
}

func (fs *fileSystem) setLock(request request) error {
	handle, lock, err := fs.beginLockRequest(request)
	if err != nil {
		return err
	}
	return fs.changeLock(uninterruptible, request.getLockSource(handle), lock, false)
}

// changeLock grants a lock only once the kernel has the file's true size, from which it takes the position of an append under that lock.
func (fs *fileSystem) changeLock(ctx context.Context, source lockSource, lock *pb.Lock, wait bool) error {
	err := source.handle.SetLock(ctx, lock, wait)
	fs.recordLockResult(source, lock, err)
	if err == nil && lock.Type != pb.LockType_LOCK_TYPE_UNLOCK && !fragment.IsSealed(source.file) {
		fs.cache.RefreshSizeForLock(uninterruptible, source.file)
	}
	return err
}

func (fs *fileSystem) waitForLock(request request) error {
	handle, lock, err := fs.beginLockRequest(request)
	if err != nil {
		return err
	}
	source := request.getLockSource(handle)
	fs.gate.detachLockWait(request, func(ctx context.Context) error { return fs.changeLock(ctx, source, lock, true) })
	return nil
}

func (fs *fileSystem) findConflictingLock(request request) error {
	handle, lock, err := fs.beginLockRequest(request)
	if err != nil {
		return err
	}
	conflict, err := handle.FindConflictingLock(uninterruptible, lock)
	output := fusedev.NewOutput[fuse.LkOut](request.Request)
	output.Lk = fuse.FileLock{Start: conflict.GetStart(), End: conflict.GetEnd(), Pid: conflict.GetPid()}
	for fcntlType, lockType := range lockTypes {
		if lockType == conflict.GetType() {
			output.Lk.Typ = fcntlType
		}
	}
	return err
}

// checkLockOwner fails an access by a process whose lock on the file is lost, or whose check of a journal was refused. The
// kernel names the process in direct reads and writes, in truncations, and at a close, which ends its locks.
func (fs *fileSystem) checkLockOwner(request request) error {
	fs.internalNames.barrier.recordHandleUse(request)
	switch request.Opcode {
	case fusedev.OpLookup:
		return fs.fenceSuperJournal(request)
	case fusedev.OpGetattr:
		return fs.journals.checkGetattr(request)
	case fusedev.OpFlush:
		input, _ := fusedev.ParseInput[fuse.FlushIn](request.Request)
		fs.journals.removeLock(request.id, input.LockOwner)
	case fusedev.OpRead:
		input, _ := fusedev.ParseInput[fuse.ReadIn](request.Request)
		if input.ReadFlags&fuse.READ_LOCKOWNER != 0 {
			return cmp.Or(fs.getHandle(input.Fh).CheckLockOwner(input.LockOwner), fs.journals.checkRead(request, input.LockOwner))
		}
		fs.files.getState(input.Fh).recordLockThread(request.Pid) // This is a page read of sendfile(2), splice(2) or a mapping.
	case fusedev.OpCopyFileRange:
		input, _ := fusedev.ParseInput[fuse.CopyFileRangeIn](request.Request)
		fs.files.getState(input.FhIn).recordLockThread(request.Pid)
	case fusedev.OpUnlink:
		return cmp.Or(fs.checkFormerMount(request), fs.checkJournalRemoval(request))
	case fusedev.OpOpen, fusedev.OpCreate:
		return fs.checkFormerMount(request)
	case fusedev.OpWrite:
		fs.journals.clearRefusal(request.Pid)
		if input, _ := fusedev.ParseInput[fuse.WriteIn](request.Request); input.WriteFlags&fuse.WRITE_LOCKOWNER != 0 {
			fs.writtenFiles.recordWrite(input.Fh, request.id, writerIdentity{request.Pid, input.LockOwner})
			return fs.files.getState(input.Fh).checkWriterLocks(request.Pid, input.LockOwner)
		}
	case fusedev.OpFsync:
		input, _ := fusedev.ParseInput[fuse.FsyncIn](request.Request)
		fs.files.getState(input.Fh).recordLockThread(request.Pid)
	case fusedev.OpFallocate:
		input, _ := fusedev.ParseInput[fuse.FallocateIn](request.Request)
		fs.files.getState(input.Fh).recordLockThread(request.Pid)
	case fusedev.OpSetattr:
		const truncation = fuse.FATTR_FH | fuse.FATTR_SIZE
		if input, _ := fusedev.ParseInput[fuse.SetAttrIn](request.Request); input.Valid&truncation == truncation {
			return cmp.Or(fs.getHandle(input.Fh).CheckLockOwner(input.LockOwner), fs.checkJournalTruncation(request))
		}
	}
	return nil
}
