package fusefs

import (
	"encoding/binary"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// sectorSize is the unit of st_blocks.
	sectorSize = 512
	// blockSize is the unit of statfs(2).
	blockSize = 4096
	// preferredTransferSize is st_blksize, from which stdio and cp choose their buffer sizes.
	preferredTransferSize = 128 << 10
	permissionBits        = 0o7777
)

func convertAttributes(attributes *volume.Attributes) fuse.Attr {
	converted := fuse.Attr{
		Ino: attributes.ID, Size: attributes.Size, Blocks: (attributes.AllocatedBytes + sectorSize - 1) / sectorSize,
		Mode: attributes.Mode, Nlink: attributes.LinkCount, Owner: fuse.Owner{Uid: attributes.UID, Gid: attributes.GID},
		Rdev: attributes.Rdev, Blksize: preferredTransferSize,
	}
	converted.Atime, converted.Atimensec = splitTime(attributes.AtimeNs)
	converted.Mtime, converted.Mtimensec = splitTime(attributes.MtimeNs)
	converted.Ctime, converted.Ctimensec = splitTime(attributes.CtimeNs)
	return converted
}

// splitTime returns seconds in two's complement, as the kernel reads them.
func splitTime(timeNs int64) (seconds uint64, nanoseconds uint32) {
	moment := time.Unix(0, timeNs)
	return uint64(moment.Unix()), uint32(moment.Nanosecond())
}

// joinTime is the inverse of splitTime. It saturates outside the years 1678 to 2262.
func joinTime(seconds uint64, nanoseconds uint32) int64 {
	return int64(time.Unix(int64(seconds), int64(nanoseconds)).Sub(time.Unix(0, 0)))
}

func (fs *fileSystem) getAttributes(request request) error {
	input, _ := fusedev.ParseInput[fuse.GetAttrIn](request.Request)
	use := kernelcache.SizeFromReply
	if input.Flags()&fuse.FUSE_GETATTR_FH != 0 {
		use = kernelcache.SizeFromKernel
	}
	fs.cache.YieldToExpiration(request.NodeId)
	var attributes volume.Attributes
	fetch := func() (_ volume.Attributes, err error) {
		attributes, err = fs.fetchPermissions(request)
		if attributes.IsPathOnly && !request.isPermissionCheck(sleepTimeout) {
			attributes, err = fs.backend.GetAttributes(uninterruptible, request.id)
		}
		return attributes, err
	}
	requester := request.getRequester()
	if fs.refresher.isOwnRequest(request) { // The purpose of its stat is that the kernel stores the permissions.
		requester.ReadCallKind = func() kernelcache.CallKind { return kernelcache.CallPermissionCheck }
	} else if use == kernelcache.SizeFromReply {
		requester.Refresh = fs.newRefresh(request)
	}
	grant, err := fs.cache.FetchAttributes(uninterruptible, func() (volume.Attributes, error) {
		if use == kernelcache.SizeFromKernel {
			return fetch()
		}
		return fs.fetchRelocated(request, fetch)
	}, use, requester)
	if err != nil {
		return err
	}
	if err := fs.checkPinnedAttributes(request, &attributes); err != nil {
		return err
	}
	if err := fs.checkAccessCall(request, &attributes); err != nil {
		return err
	}
	if err := fs.admitWalk(request, &attributes); err != nil {
		return err
	}
	if fs.cache.MayHaveStores(request.id) { // tar takes a file without blocks for one hole.
		attributes.AllocatedBytes = attributes.Size
	}
	if !fs.mayCacheAttributes(&attributes) {
		attributes.Expiry = 0
	}
	grant.SetReceiver(request.Pid)
	output := request.replyAttributes(&grant, &attributes)
	if use == kernelcache.SizeFromReply {
		fs.cache.DropOtherACLs(request.NodeId)
	}
	if fs.hasDeferredLookup(request.id) { // Expiry does not limit the timeout of a sealed directory.
		output.SetTimeout(0)
	}
	fs.lookahead.RecordUse(request.Pid, request.id, output.Timeout() > 0)
	return nil
}

// admitWalk is kernelcache.Cache.AdmitWalk for a GETATTR. fstat(2) is never repeated, and no stat holds a lock.
func (fs *fileSystem) admitWalk(request request, attributes *volume.Attributes) error {
	mayRepeat := func() bool {
		isStat := hasCallNumber(request.readSystemCall(), unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX)
		return !isStat && !fs.retries.mayBeRepetition(request.Pid)
	}
	err := fs.cache.AdmitWalk(attributes, fs.backend.ListDirectory, mayRepeat)
	if err != nil && attributes.IsPinned && !mayRepeat() {
		return fmt.Errorf("the owner of directory %s is unreachable, and its cached names are not expired: %w", fragment.Format(request.id), syscall.EHOSTUNREACH)
	}
	return err
}

func (request request) replyAttributes(grant *kernelcache.Grant, attributes *volume.Attributes) *fuse.AttrOut {
	output := fusedev.NewOutput[fuse.AttrOut](request.Request)
	output.SetTimeout(grant.AddAttributes(request.NodeId, attributes))
	output.Attr = convertAttributes(attributes)
	request.finishGrant(grant)
	return output
}

func (fs *fileSystem) setAttributes(request request) error {
	input, _ := fusedev.ParseInput[fuse.SetAttrIn](request.Request)
	call := fs.beginLockedCall(request, request.id)
	fs.writeBackBeforeTimes(request, input)
	size, hasSize := input.GetSize()
	if !hasSize {
		size = math.MaxUint64
	}
	fs.cache.BeginTruncation(request.id, size)
	defer fs.cache.FinishTruncation(request.id)
	if hasSize {
		if err := fs.checkTruncation(request, input); err != nil {
			return err
		}
	}
	change := convertChange(input)
	if err := fs.mappings.WaitForStores(request.id); err != nil {
		return err
	}
	finishChange := fs.cache.PrepareChange(uninterruptible, request.id, size, change.Size != nil)
	attributes, err := fs.applyChange(request, change)
	if finishChange(err); err != nil {
		return err
	}
	// Older kernels apply this reply even if it raced with an invalidation.
	attributes.Expiry = 0
	time.Sleep(fs.cache.GetChangeDelay(&attributes))
	if change.Size != nil {
		fs.cache.CoverTruncation(uninterruptible, request.id, attributes.Size)
		if marker, isMarked := fs.cache.MarkAfterTruncation(request.id, call, attributes.Size); isMarked {
			attributes.Size = marker
			time.Sleep(fs.cache.GetChangeDelay(&attributes))
		}
	} else {
		fs.cache.PrepareImposedSize(&attributes, call)
	}
	request.replyAttributes(new(fs.cache.BeginGrant()), &attributes)
	if fs.cache.ConfirmPermissions(request.NodeId, &attributes); fragment.IsDirectory(request.id) {
		fs.cache.RecordOwnChange(request.NodeId, &attributes, request.getThread())
	}
	return nil
}

// beginLockedCall precedes a request whose caller holds the lock of file, and then stores a size. The reply must have no timeouts.
func (fs *fileSystem) beginLockedCall(request request, file uint64) *kernelcache.LockedCall {
	call := fs.cache.BeginLockedCall(file, request.Pid, request.Unique)
	request.SetDeadline(time.Time{}, call.RecordReply)
	return call
}

func (fs *fileSystem) applyChange(request request, change *pb.SetAttributes) (volume.Attributes, error) {
	if fs.refresher.isOwnRequest(request) {
		return fs.backend.GetAttributes(uninterruptible, request.id)
	}
	// The kernel leaves the set-group-ID bit in a chmod only for a member of the group that it has cached, which
	// therefore stands in for groups that are unknown.
	caller := request.getCaller()
	if caller.HasUnknownGroups && (!request.hasRootSquash || request.Uid != 0) && change.GetMode()&syscall.S_ISGID != 0 {
		caller.Groups = fs.cache.ListKernelGroups(request.NodeId)
	}
	ctx := fs.requireDatabaseLocks(uninterruptible, fs.cache.ListDentries(request.NodeId), request.holdsLock)
	if input, _ := fusedev.ParseInput[fuse.SetAttrIn](request.Request); change.Size != nil && change.IsOpen {
		ctx = fs.getHandle(input.Fh).BindTruncation(ctx)
	} else if change.Size != nil {
		ctx = volume.WithDescriptorCheck(fs.addCallingThread(ctx, request), func() bool { return procfs.Thread(request.Pid).LacksDescriptor(request.id) })
	}
	return fs.backend.SetAttributes(ctx, caller, request.id, change)
}

func convertChange(input *fuse.SetAttrIn) *pb.SetAttributes {
	const touchFields = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	change := &pb.SetAttributes{IsOpen: input.Valid&fuse.FATTR_FH != 0, IsTouch: input.Valid&touchFields == touchFields}
	// Beside owners or a size, the mode is the kernel's cached one without the set-ID bits. The file's owner clears those itself.
	if mode, isSet := input.GetMode(); isSet && input.Valid&(fuse.FATTR_UID|fuse.FATTR_GID|fuse.FATTR_SIZE) == 0 {
		change.Mode = &mode
	}
	if uid, isSet := input.GetUID(); isSet {
		change.Uid = &uid
	}
	if gid, isSet := input.GetGID(); isSet {
		change.Gid = &gid
	}
	if size, isSet := input.GetSize(); isSet {
		change.Size = &size
	}
	// For the *_NOW flags the fields have the kernel's coarse time, which can precede that of an earlier write.
	nowNs := clock.GetWallTime().UnixNano()
	if input.Valid&fuse.FATTR_ATIME_NOW != 0 {
		change.AtimeNs = &nowNs
	} else if input.Valid&fuse.FATTR_ATIME != 0 {
		change.AtimeNs = new(joinTime(input.Atime, input.Atimensec))
	}
	if input.Valid&fuse.FATTR_MTIME_NOW != 0 {
		change.MtimeNs = &nowNs
	} else if input.Valid&fuse.FATTR_MTIME != 0 {
		change.MtimeNs = new(joinTime(input.Mtime, input.Mtimensec))
	}
	return change
}

func (fs *fileSystem) getStatistics(request request) error {
	statistics, err := fs.backend.GetStatistics(uninterruptible)
	totalBlocks, freeBlocks := statistics.CapacityBytes/blockSize, statistics.AvailableBytes/blockSize
	*fusedev.NewOutput[fuse.StatfsOut](request.Request) = fuse.StatfsOut{
		Bsize: blockSize, Frsize: blockSize, NameLen: fragment.MaxNameLength,
		Blocks: totalBlocks, Bfree: freeBlocks, Bavail: freeBlocks,
		Files: statistics.FragmentCount + freeBlocks, Ffree: freeBlocks, // Only space limits the number of files.
	}
	return err
}

func (fs *fileSystem) forgetInode(request request) error {
	input, _ := fusedev.ParseInput[fuse.ForgetIn](request.Request)
	fs.cache.Forget(request.NodeId, input.Nlookup)
	return nil
}

func (fs *fileSystem) forgetInodes(request request) error {
	const elementSize = 16
	_, elements := fusedev.ParseInput[struct {
		fuse.InHeader
		count, padding uint32
	}](request.Request)
	for ; len(elements) >= elementSize; elements = elements[elementSize:] {
		fs.cache.Forget(binary.NativeEndian.Uint64(elements), binary.NativeEndian.Uint64(elements[8:]))
	}
	return nil
}
