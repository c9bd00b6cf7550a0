package fusefs

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// parseName returns the fixed part of a request and the name that follows it.
func parseName[Input any](request request) (*Input, volume.Name, []byte) {
	input, payload := fusedev.ParseInput[Input](request.Request)
	name, rest := fusedev.CutName(payload)
	return input, volume.Name{Directory: request.id, Name: name}, rest
}

// getKernelName returns name in the directory of the request.
func (request request) getKernelName(name string) kernelcache.Name {
	return kernelcache.Name{DirectoryNodeID: request.NodeId, Name: name}
}

func (request request) getThread() kernelcache.Caller {
	return kernelcache.Caller{Thread: request.Pid, Request: uint32(request.Unique)}
}

// fillInode gives the kernel a reference to the inode that has name.
func (fs *fileSystem) fillInode(name kernelcache.Name, output *fuse.EntryOut, grant *kernelcache.Grant, attributes *volume.Attributes) {
	nodeID, timeout := grant.AddInode(name.DirectoryNodeID, attributes)
	fs.cache.RecordDentry(name, nodeID)
	output.NodeId, output.Attr = nodeID, convertAttributes(attributes)
	if fs.mayCacheAttributes(attributes) && !fs.hasDeferredLookup(attributes.ID) {
		output.SetAttrTimeout(timeout)
	}
}

// fillCreatedInode gives no timeouts: the kernel applies the reply to a creation even if it raced
// with an invalidation.
func (fs *fileSystem) fillCreatedInode(request request, name kernelcache.Name, output *fuse.EntryOut, attributes volume.Attributes) {
	attributes.Expiry = 0
	time.Sleep(fs.cache.GetChangeDelay(&attributes))
	grant := fs.cache.BeginGrant()
	if request.Opcode == fusedev.OpCreate {
		grant.SetCreator(request.Pid)
	}
	if fs.fillInode(name, output, &grant, &attributes); grant.NeedsFinish() {
		request.finishGrant(&grant)
	}
	fs.cache.RecordMutation(request.getThread(), name)
}

// beginMutation returns ESTALE if the kernel should first look up names again. The new lookups get
// no timeouts, so no thread can see the old state of a name after another mount has seen the new.
func (fs *fileSystem) beginMutation(request request, names ...volume.Name) error {
	fs.cache.EndLookups(request.Pid, kernelcache.Name{})
	fs.cache.RecordLock(request.NodeId)
	mayRetry := fs.retries.takeRetry(request.Pid, names[0].Name) && !request.mayNeedRetry()
	if !fs.cache.BeginMutation(names...) {
		return nil
	}
	if !mayRetry {
		fs.cache.PrepareMutation(nil, names) // The backend omits this for a creation that it buffers.
		return nil
	}
	fs.retries.recordRetry(request.Pid, names[0].Name)
	return errLookUpAgain
}

// mayNeedRetry reports whether the kernel's one repetition must be kept for a race with another mount: an open
// can find a symbolic link, and the removal of a directory another one than the kernel has resolved.
func (request request) mayNeedRetry() bool {
	if request.Opcode == fusedev.OpCreate {
		input, _ := fusedev.ParseInput[fuse.CreateIn](request.Request)
		return input.Flags&syscall.O_EXCL == 0
	}
	return request.Opcode == fusedev.OpRmdir
}

// createName replies with the entry that create adds as name.
func (fs *fileSystem) createName(request request, name volume.Name, create func() (volume.Entry, error)) error {
	defer fs.cache.BeginEntryChange(request.NodeId)()
	if err := fs.beginMutation(request, name); err != nil {
		return err
	}
	entry, err := create()
	if err == nil {
		fs.fillCreatedInode(request, request.getKernelName(name.Name), fusedev.NewOutput[fuse.EntryOut](request.Request), entry.Attributes)
	}
	return err
}

func (fs *fileSystem) makeNode(request request) error {
	input, name, _ := parseName[fuse.MknodIn](request)
	if input.Mode&syscall.S_IFMT == syscall.S_IFSOCK {
		fs.retries.recordRetry(request.Pid, "") // bind(2) does not retry after ESTALE.
	}
	return fs.createName(request, name, func() (volume.Entry, error) {
		return fs.backend.MakeNode(uninterruptible, request.getCreator(input.Umask), name.Directory, name.Name, input.Mode, input.Rdev)
	})
}

func (fs *fileSystem) makeDirectory(request request) error {
	input, name, _ := parseName[fuse.MkdirIn](request)
	return fs.createName(request, name, func() (volume.Entry, error) {
		return fs.backend.MakeNode(uninterruptible, request.getCreator(input.Umask), name.Directory, name.Name, input.Mode&permissionBits|syscall.S_IFDIR, 0)
	})
}

func (fs *fileSystem) makeSymlink(request request) error {
	_, name, rest := parseName[fuse.InHeader](request)
	target, _ := fusedev.CutName(rest)
	return fs.createName(request, name, func() (volume.Entry, error) {
		return fs.backend.MakeSymlink(uninterruptible, request.getCaller(), name.Directory, name.Name, target)
	})
}

func (fs *fileSystem) makeLink(request request) error {
	input, name, _ := parseName[fuse.LinkIn](request)
	if handler, isPlaceholder := fs.internalNames.placeholders.Peek(input.Oldnodeid); isPlaceholder {
		return handler(request)
	}
	return fs.createName(request, name, func() (volume.Entry, error) {
		call := fs.beginLockedCall(request, input.Oldnodeid)
		finishGuard := fs.cache.GuardSize(uninterruptible, input.Oldnodeid)
		entry, err := fs.backend.Link(uninterruptible, request.getCaller(), input.Oldnodeid, name.Directory, name.Name)
		if finishGuard(err == nil); err == nil {
			fs.cache.PrepareImposedSize(&entry.Attributes, call)
		}
		return entry, err
	})
}

func (fs *fileSystem) readSymlink(request request) error {
	target, err := fs.backend.ReadSymlink(request.getReadContext(), request.id)
	copy(request.NewOutputBuffer(len(target)), target)
	return err
}

// removeName serves UNLINK and RMDIR.
func (fs *fileSystem) removeName(request request) error {
	defer fs.cache.BeginEntryChange(request.NodeId)()
	_, name, _ := parseName[fuse.InHeader](request)
	kernelName := request.getKernelName(name.Name)
	child := fs.cache.EndLookups(request.Pid, kernelName)
	if err := fs.beginMutation(request, name); err != nil {
		return err
	}
	defer func(start time.Time) { fs.removals.recordRemoval(request.Pid, start, time.Now()) }(time.Now())
	remove := fs.backend.Unlink
	if request.Opcode == fusedev.OpRmdir {
		remove = fs.backend.RemoveDirectory
	} else if err := fs.checkRepositoryRemoval(request, kernelName); err != nil {
		return err
	}
	fs.beginUnlink(request, child)
	ctx := fs.requireDatabaseLocks(uninterruptible, []kernelcache.Name{kernelName}, request.holdsLock)
	process, _ := GetProcess(request.Pid)
	err := remove(volume.WithRemovedChild(fs.applyRequiredChild(ctx, request), child), volume.WithProcess(request.getCaller(), procfs.Thread(process).ReadGlobalID()), name.Directory, name.Name)
	if err == nil {
		fs.cache.RecordDentry(kernelName, 0)
		fs.cache.RecordUnlink(child)
		fs.cache.RecordMutation(request.getThread(), kernelName)
	}
	return err
}

// beginUnlink precedes the removal of a name of child, which may be 0.
func (fs *fileSystem) beginUnlink(request request, child uint64) {
	if call := fs.cache.BeginUnlink(child, request.Pid); call != nil {
		request.SetDeadline(time.Time{}, call.RecordReply)
	}
}

func (fs *fileSystem) renameWithoutFlags(request request) error {
	input, source, rest := parseName[struct {
		fuse.InHeader
		targetNodeID uint64
	}](request)
	return fs.renameEntry(request, source, input.targetNodeID, rest, 0)
}

func (fs *fileSystem) renameWithFlags(request request) error {
	input, source, rest := parseName[fuse.RenameIn](request)
	if input.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return syscall.EINVAL
	}
	return fs.renameEntry(request, source, input.Newdir, rest, input.Flags)
}

func (fs *fileSystem) renameEntry(request request, source volume.Name, targetNodeID uint64, targetName []byte, flags uint32) error {
	target := volume.Name{Directory: fs.cache.GetFragmentID(targetNodeID)}
	target.Name, _ = fusedev.CutName(targetName)
	defer fs.cache.BeginEntryChange(request.NodeId)()
	defer fs.cache.BeginEntryChange(targetNodeID)()
	fs.cache.AddLocker(target.Directory, 1)
	defer fs.cache.AddLocker(target.Directory, -1)
	if targetNodeID != request.NodeId {
		defer fs.yieldToRelocation(request)
	}
	from, to := request.getKernelName(source.Name), kernelcache.Name{DirectoryNodeID: targetNodeID, Name: target.Name}
	fs.cache.RecordLock(targetNodeID)
	ctx, replaced := uninterruptible, fs.cache.EndLookups(request.Pid, to)
	if flags == 0 && fragment.IsDirectory(replaced) {
		ctx = volume.WithRemovedChild(ctx, replaced)
		fs.retries.recordRetry(request.Pid, "") // As in mayNeedRetry.
	}
	if err := fs.beginMutation(request, source, target); err != nil {
		return err
	}
	if err := fs.checkRepositoryRename(request, to); err != nil {
		return err
	}
	moves := []dentryMove{{from: from, to: to}}
	if flags&unix.RENAME_EXCHANGE != 0 {
		moves = append(moves, dentryMove{from: to, to: from})
	}
	for index := range moves {
		if err := fs.prepareMove(&moves[index]); err != nil {
			return err
		}
	}
	if flags == 0 {
		fs.beginUnlink(request, replaced)
		ctx = volume.WithResolvedFiles(ctx, fs.cache.GetFragmentID(fs.cache.GetDentryNodeID(from)), replaced)
	}
	if err := fs.backend.Rename(fs.applyRequiredChild(ctx, request), request.getCaller(), source, target, flags); err != nil {
		return err
	}
	fs.cache.RecordMutation(request.getThread(), from, to)
	if fs.cache.MoveDentry(from, to, flags&unix.RENAME_EXCHANGE != 0); flags == 0 {
		fs.cache.RecordUnlink(replaced)
	}
	for _, move := range moves {
		if fragment.IsDirectory(move.child) {
			fs.cache.MoveDirectory(move.child, move.from.DirectoryNodeID, move.to.DirectoryNodeID)
		}
	}
	return nil
}

// dentryMove is what the kernel does to one dentry after a rename.
type dentryMove struct {
	from, to kernelcache.Name
	// child is 0 unless the parent changes.
	child uint64
}

func (fs *fileSystem) prepareMove(move *dentryMove) error {
	fs.cache.MoveName(move.from, move.to)
	if move.from.DirectoryNodeID == move.to.DirectoryNodeID {
		return nil
	}
	entry, err := fs.backend.LookUpForWalk(uninterruptible, fs.cache.GetFragmentID(move.from.DirectoryNodeID), move.from.Name)
	if fs.cache.HasDentry(move.from, entry.Attributes.ID) { // Otherwise the kernel moves a placeholder or another inode.
		move.child = entry.Attributes.ID
	}
	return err
}
