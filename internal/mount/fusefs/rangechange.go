package fusefs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// rangeChange is one call that replaces a range of the file of request.
type rangeChange struct {
	request        request
	file           *openFile
	call           *kernelcache.LockedCall
	offset, length uint64
	keepsSize      bool
}

// changeRange runs apply with the steps of a write that keep the kernel's pages, its size and the stores of mappings coherent.
func (fs *fileSystem) changeRange(change rangeChange, apply func(ctx context.Context) error) (*kernelcache.Write, error) {
	request, id := change.request, change.request.id
	ctx := fs.requireDatabaseLocks(change.file.lockOptions.applyToAccess(volume.WithActualCaller(uninterruptible, request.getCaller)), fs.cache.ListDentries(request.NodeId), request.holdsLock)
	if change.file.isSynchronous {
		ctx = volume.WithSynchronousChange(ctx)
	}
	write, trackedWrite := fs.cache.BeginRangeChange(id, change.call, change.offset, change.length), fs.mappings.BeginWrite(id)
	err := apply(volume.WithWriteObserver(volume.WithWriteHook(ctx, write), trackedWrite))
	hasEffect := err == nil
	if hasEffect {
		write.DropChangedPages()
	}
	if trackedWrite.Finish(); hasEffect && change.file.isSynchronous {
		err = change.file.handle.Sync(ctx)
	}
	size := change.offset + change.length
	if err != nil || change.keepsSize {
		size = 0
	}
	if write.FinishRangeChange(size, hasEffect); hasEffect && err != nil {
		fs.cache.InvalidateFragments([]uint64{id}) // The file may have grown, and a failure leaves the kernel's size.
	} else if hasEffect {
		_ = fs.mappings.WaitForStores(id) // As in writeFile.
	}
	return write, err
}

// zeroRange serves FALLOC_FL_PUNCH_HOLE and FALLOC_FL_ZERO_RANGE. Both leave a hole, because no call reserves space.
func (fs *fileSystem) zeroRange(request request, input *fuse.FallocateIn) error {
	keepsSize := input.Mode&unix.FALLOC_FL_KEEP_SIZE != 0
	if !keepsSize && fs.cache.MayBlockOnFills(request.id, math.MaxUint64) { // The kernel does not compare the range with its size.
		return syscall.EOPNOTSUPP
	}
	change := rangeChange{
		request: request, file: fs.files.getState(input.Fh), call: fs.beginLockedCall(request, request.id),
		offset: input.Offset, length: input.Length, keepsSize: keepsSize,
	}
	if err := fs.mappings.WaitForStores(request.id); err != nil {
		return err
	}
	write, err := fs.changeRange(change, func(ctx context.Context) error {
		return change.file.handle.ZeroRange(ctx, change.offset, change.length, change.keepsSize)
	})
	if err == nil {
		write.DropZeroedPagesLater()
	}
	return err
}

var errCopyExceedsSource = fmt.Errorf("the kernel has not shortened a copy within one file to the end of that file: %w", syscall.EINTR)

// copyRange serves copy_file_range(2). The kernel shortens the range to its own size, which can be the marker. Its own copy within one
// file would then go on to read the hole that it creates, so the caller must repeat such a call with the true size.
func (fs *fileSystem) copyRange(request request) error {
	input, _ := fusedev.ParseInput[fuse.CopyFileRangeIn](request.Request)
	err := fs.shareRange(request, input)
	if !errors.Is(err, volume.ErrCannotShare) || input.NodeIdOut != request.id || input.OffOut <= input.OffIn {
		return err
	}
	attributes, err := fs.backend.GetAttributes(request.getReadContext(), request.id)
	if err != nil {
		return err
	}
	if attributes.Size <= input.OffIn || input.OffIn+input.Len <= attributes.Size {
		return volume.ErrCannotShare
	}
	return cmp.Or(fs.cache.FetchExactSize(uninterruptible, request.id), errCopyExceedsSource)
}

// shareRange makes the copy itself. After volume.ErrCannotShare, the kernel copies the bytes through its page cache.
//
// After a success, the kernel discards each page that the copy touches, with the stores that a mapping has made beside the copy. So
// a copy here starts at a page boundary, and ends at one or at the end of the file. Nor does it have 0 bytes, for which
// some kernels discard all pages. A copy to pages beyond the end of its own file needs no alignment, because those have no stores.
func (fs *fileSystem) shareRange(request request, input *fuse.CopyFileRangeIn) error {
	source, pageMask := fs.files.getState(input.FhIn), uint64(os.Getpagesize()-1)
	change := rangeChange{request: request, file: fs.files.getState(input.FhOut), offset: input.OffOut}
	change.request.id = input.NodeIdOut // The node ID of a file is its fragment's.
	target := change.request.id
	mayReadOwnWrites := target == request.id && input.OffOut > input.OffIn
	if input.OffOut&pageMask != 0 && !mayReadOwnWrites || fs.cache.MayHaveStores(request.id) || fs.cache.MayHaveStores(target) || fs.cache.MayBlockOnFills(target, input.OffOut+input.Len) {
		return volume.ErrCannotShare
	}
	if earlier := fs.getSplitWrite(target); earlier != nil && earlier.isEndedBy(change.request) { // The call has only the target's lock.
		fs.endSplitWrite(target)
	}
	change.file.recordLockThread(request.Pid)
	change.call = fs.beginLockedCall(request, target)
	if err := errors.Join(fs.mappings.WaitForStores(request.id), fs.mappings.WaitForStores(target)); err != nil {
		return err
	}
	var exceedsSource bool
	if mayReadOwnWrites {
		attributes, err := fs.backend.GetAttributes(request.getReadContext(), target)
		containsEnd := input.OffIn < attributes.Size && attributes.Size < input.OffIn+input.Len
		exceedsSource = err == nil && containsEnd && input.OffOut&^pageMask >= attributes.Size
		if input.OffOut&pageMask != 0 && !exceedsSource {
			return volume.ErrCannotShare
		}
	}
	copied, err := source.handle.ReadForCopy(source.lockOptions.applyToAccess(request.getReadContext()), input.OffIn, min(input.Len, math.MaxUint32&^pageMask))
	if fs.waits != nil && errors.Is(err, syscall.EHOSTUNREACH) {
		return volume.ErrCannotShare // The kernel's READ then waits for the heal.
	}
	if err == nil {
		err = change.file.handle.PrepareCopy(uninterruptible, copied)
	}
	if err != nil {
		return err
	}
	if !exceedsSource && fs.hasOtherReaders(input) {
		return volume.ErrCannotShare
	}
	if exceedsSource {
		copied.MaxTargetSize = input.OffOut &^ pageMask
	}
	for copied.MustReachEnd = copied.Length&pageMask != 0; copied.Length > 0; copied.MustReachEnd = false {
		if !exceedsSource && input.OffIn&pageMask != 0 && copied.Length&pageMask == 0 && copied.Length < input.Len {
			break // The caller's next call would read the rest of a page of the source at another instant.
		}
		change.length = copied.Length
		_, err := fs.changeRange(change, func(ctx context.Context) error { return change.file.handle.WriteCopy(ctx, copied, change.offset) })
		if !errors.Is(err, volume.ErrSizeChanged) {
			fusedev.NewOutput[fuse.WriteOut](request.Request).Size = uint32(copied.Length)
			return err
		}
		copied.Shorten(copied.Length &^ pageMask)
	}
	return volume.ErrCannotShare
}

// hasOtherReaders reports whether a READ through a handle that is no argument of the copy can deadlock with it.
func (fs *fileSystem) hasOtherReaders(input *fuse.CopyFileRangeIn) bool {
	var ownCount int
	if fs.files.getState(input.FhOut).kind.MayStore {
		ownCount++
	}
	if input.NodeId == input.NodeIdOut && input.FhIn != input.FhOut {
		ownCount++
	}
	if fs.cache.CountExposedReaders(input.NodeIdOut, input.OffOut+input.Len) <= ownCount {
		return false
	}
	fs.device.WaitForReleases(input.NodeIdOut) // The kernel does not wait for the RELEASE of a closed descriptor.
	return fs.cache.CountExposedReaders(input.NodeIdOut, input.OffOut+input.Len) > ownCount
}

// createUnnamedFile serves O_TMPFILE. The kernel has no dentry for the file that a path could reach.
func (fs *fileSystem) createUnnamedFile(request request) error {
	input, _ := fusedev.ParseInput[fuse.CreateIn](request.Request)
	grant := fs.cache.BeginGrant()
	attributes, handle, err := fs.backend.CreateUnnamed(uninterruptible, request.getCreator(input.Umask), request.id, input.Mode, int(input.Flags))
	if err != nil {
		return err
	}
	output, unleased := fusedev.NewOutput[fuse.CreateOut](request.Request), attributes
	unleased.Expiry = 0 // As in fillCreatedInode.
	inodeGrant := fs.cache.BeginGrant()
	output.NodeId, _ = inodeGrant.AddInode(request.NodeId, &unleased)
	output.Attr, output.OpenOut = convertAttributes(&attributes), fs.registerHandle(request, &grant, handle, &attributes, input.Flags)
	return nil
}
