package fusefs

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// These are uninterruptible for a writer with and without CAP_FSETID.
var (
	privilegedWrite   = volume.WithSetIDRight(uninterruptible, true)
	unprivilegedWrite = volume.WithSetIDRight(uninterruptible, false)
)

// pageRead is uninterruptible for a read that fills pages.
var pageRead = volume.WithPageRead(uninterruptible)

// pageCache implements writeback.Kernel.
type pageCache struct {
	*kernelcache.Cache
	*fusedev.Device
}

// WriteBackPages is the value of volume.Config.WriteBackPages.
func (mount *Mount) WriteBackPages(file uint64, stopFills func()) error {
	mount.cache.WriteBackPages(file, stopFills)
	return mount.served.Load().mappings.WaitForStores(file)
}

func (fs *fileSystem) readFile(request request) error {
	input, _ := fusedev.ParseInput[fuse.ReadIn](request.Request)
	file := fs.files.getState(input.Fh)
	handle, buffer := file.handle, request.NewOutputBuffer(int(input.Size))
	if input.ReadFlags&fuse.READ_LOCKOWNER != 0 { // Only direct reads have an owner.
		fs.cache.ForgetRefusal(request.id, request.Pid)
		return fs.readDirectly(request, input, file, buffer)
	}
	var err error
	if fragment.IsSealed(request.id) {
		err = fs.repeatRead(request, func() error { return handle.ReadVector(uninterruptible, buffer, input.Offset, request.Request) })
	} else {
		fs.cache.EndCallsOfThread(request.id, request.Pid, request.Unique)
		var length int
		offset := input.Offset // The request's buffer is reused after the reply.
		prefetch := func() { _, _, _ = handle.Read(uninterruptible, make([]byte, fusedev.MaxTransferSize), offset) }
		wait := readWait{fs: fs, request: request}
		defer wait.finish()
		length, err = fs.cache.FillPages(pageRead, request.id, request.Pid, fs.mappings.WrapRead(request.id, handle), prefetch, wait.shouldRepeat, buffer, input.Offset)
		request.TruncateOutput(length)
		fs.cache.PublishSize(request.id, 0)
	}
	if err != nil && !errors.Is(err, kernelcache.ErrDrained) {
		fs.refusalLogs.Do(func() {
			fs.logger.Warn("cannot read a page: a mapping of it gets SIGBUS, and sendfile fails", "file", fragment.Format(request.id), "offset", input.Offset, "error", err)
		})
	}
	return err
}

// directReply is the volume.VectorWriter of a direct READ.
type directReply struct {
	cache *kernelcache.Cache
	request
}

// publishSize must follow the read, and precede the reply. Only a READ with O_DIRECT can be asynchronous.
func (reply directReply) publishSize() {
	if fragment.IsSealed(reply.id) {
		return
	}
	input, _ := fusedev.ParseInput[fuse.ReadIn](reply.Request)
	waitingThread := reply.Pid
	if input.Flags&syscall.O_DIRECT != 0 {
		waitingThread = 0
	}
	reply.cache.PublishSize(reply.id, waitingThread)
}

func (reply directReply) WriteVector(parts [][]byte) {
	reply.publishSize()
	reply.Request.WriteVector(parts)
}

// writeFile writes the first length bytes of request.
func (fs *fileSystem) writeFile(request request, length int, continuation *volume.Continuation) error {
	input, data := fusedev.ParseInput[fuse.WriteIn](request.Request)
	data = data[:length]
	handle := fs.getHandle(input.Fh)
	fusedev.NewOutput[fuse.WriteOut](request.Request).Size = uint32(len(data))
	if input.WriteFlags&fuse.WRITE_CACHE != 0 { // The kernel writes back pages of a shared mapping.
		origin := fs.cache.RecordWriteBack(request.id)
		wait := fs.mappings.QueuePages(request.id, handle, filebuffer.Patch{Offset: input.Offset, Data: data, PageOrigin: origin})
		if request.RecordQueued(); !request.IsAnswered() {
			wait()
		}
		return nil
	}
	fs.cache.EndLockedCalls(request.id, request.Unique, true)
	if err := fs.mappings.WaitForStores(request.id); err != nil {
		return err
	}
	fs.recordEarlierRequest(request)
	ctx := privilegedWrite
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		ctx = unprivilegedWrite
	}
	ctx = fs.files.getState(input.Fh).lockOptions.applyToAccess(volume.WithContinuation(ctx, continuation))
	ctx, finishPart, err := fs.beginWritePart(ctx, request, input, len(data))
	if err != nil {
		return err
	}
	defer finishPart()
	if input.Flags&syscall.O_DSYNC != 0 {
		ctx = volume.WithSynchronousChange(ctx)
	}
	write := fs.cache.BeginWrite(request.id, request.Pid, input.Offset, len(data), input.Flags&syscall.O_APPEND != 0)
	write.NeedsCommit = input.Flags&syscall.O_DSYNC != 0 // It comes from the descriptor or RWF_DSYNC. No FSYNC follows a direct write.
	write.IsRaiseDelayed = volume.MayContinueWrite(ctx) || write.NeedsCommit
	trackedWrite := fs.mappings.BeginWrite(request.id)
	offset, err := fs.storeWrite(volume.WithWriteObserver(volume.WithWriteHook(ctx, write), trackedWrite), request, input, data, write)
	if err != nil {
		data = nil
	} else if write.IsAtMarker {
		fs.files.getState(input.Fh).lastMarkedAppend.Store(&markedAppend{input.Offset, offset})
	}
	write.Finish(offset, len(data))
	trackedWrite.Finish()
	if err == nil {
		_ = fs.mappings.WaitForStores(request.id) // Its drops have not waited for these. After a refusal they stay queued.
	}
	if write.Call != nil {
		request.SetDeadline(time.Time{}, write.Call.RecordReply)
	}
	if err == nil && write.NeedsCommit {
		if err = handle.Sync(ctx); err == nil {
			write.RecordCommit()
		}
	}
	if err == nil && !volume.MayContinueWrite(ctx) {
		write.RestoreSize(ctx)
	}
	return err
}

// allocateRange reserves no space, because each write stores new extents.
func (fs *fileSystem) allocateRange(request request) error {
	input, _ := fusedev.ParseInput[fuse.FallocateIn](request.Request)
	switch input.Mode {
	case 0:
		return fs.extendFile(request, fs.files.getState(input.Fh), input.Offset+input.Length)
	case unix.FALLOC_FL_KEEP_SIZE:
		return nil
	case unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_ZERO_RANGE, unix.FALLOC_FL_ZERO_RANGE | unix.FALLOC_FL_KEEP_SIZE:
		return fs.zeroRange(request, input)
	default:
		return syscall.EOPNOTSUPP
	}
}

func (fs *fileSystem) extendFile(request request, file *openFile, size uint64) error {
	extension := fs.cache.BeginExtension(request.id, size, fs.beginLockedCall(request, request.id))
	ctx := volume.WithActualCaller(uninterruptible, request.getCaller)
	if file.isSynchronous {
		ctx = volume.WithSynchronousChange(ctx)
	}
	if err := file.handle.Extend(volume.WithWriteHook(ctx, extension), size); err != nil {
		extension.FinishExtension(0)
		return err
	}
	if file.isSynchronous {
		if err := file.handle.Sync(ctx); err != nil {
			extension.FinishExtension(0)
			fs.cache.InvalidateFragments([]uint64{request.id}) // The file may have grown, and a failure leaves the kernel's size.
			return err
		}
	}
	extension.FinishExtension(size)
	return nil
}

func (fs *fileSystem) seekFile(request request) (err error) {
	input, _ := fusedev.ParseInput[fuse.LseekIn](request.Request)
	if err := fs.mappings.WaitForStores(request.id); err != nil {
		return err
	}
	defer fs.cache.PublishSize(request.id, request.Pid)
	output := fusedev.NewOutput[fuse.LseekOut](request.Request)
	if fs.cache.MayHaveStores(request.id) { // They can be in any hole.
		attributes, err := fs.backend.GetAttributes(uninterruptible, request.id)
		if output.Offset = input.Offset; err == nil && input.Offset >= attributes.Size {
			return syscall.ENXIO
		} else if input.Whence == unix.SEEK_HOLE {
			output.Offset = attributes.Size
		}
		return err
	}
	output.Offset, err = fs.getHandle(input.Fh).Seek(uninterruptible, input.Offset, int(input.Whence))
	return err
}

// writeBackBeforeTimes keeps earlier stores into a mapping from replacing the modification time that input sets.
func (fs *fileSystem) writeBackBeforeTimes(request request, input *fuse.SetAttrIn) {
	if input.Valid&(fuse.FATTR_MTIME|fuse.FATTR_SIZE) == fuse.FATTR_MTIME && fs.cache.MayHaveStores(request.id) {
		fs.cache.DropPages(request.id)
	}
}

func (fs *fileSystem) syncFile(request request) (err error) {
	input, _ := fusedev.ParseInput[fuse.FsyncIn](request.Request)
	defer fs.cache.BeginSync(request.id)()
	finishGuard := fs.cache.GuardSize(uninterruptible, request.id)
	defer func() { finishGuard(err == nil) }()
	fs.cache.EndLockedCalls(request.id, request.Unique, false)
	fs.recordEarlierRequest(request)
	if err := fs.mappings.WaitForStores(request.id); err != nil {
		return err
	}
	file := fs.files.getState(input.Fh)
	err = file.handle.Sync(uninterruptible)
	if err == nil && file.hasUncountedPart.Swap(false) {
		return errUncountedPart
	}
	return err
}
