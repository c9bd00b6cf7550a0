package fusefs

import (
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// dotEntryCount is the number of offsets that "." and ".." take.
const dotEntryCount = 2

// maxOpenRetryDelay separates the attempts to open a directory that is open under another node ID.
const maxOpenRetryDelay = 10 * time.Millisecond

// openDirectory has no lock, because the kernel serialises the reads of one handle.
type openDirectory struct {
	openedAt clock.Instant
	// listing is the snapshot taken at the latest read from offset 0, or at the first read.
	listing    volume.Listing
	hasListing bool
	// grant began before listing was taken.
	grant kernelcache.Grant
}

func (fs *fileSystem) openDirectory(request request) error {
	handle, directory := fs.directories.addHandle(request.Unique, request.NodeId)
	// The kernel keeps the locks of a directory in its inode, so those of two node IDs would not exclude each other.
	for deadline := time.Now().Add(refreshTimeout); ; {
		openNodeID := fs.findOtherOpenNode(request)
		if openNodeID == 0 {
			break
		}
		if fs.directories.removeHandle(handle); time.Now().After(deadline) {
			if !fs.isInUse(request.NodeId) { // The kernel's repetition of the call then gets the open one.
				fs.followCurrentName(openNodeID)
				fs.cache.TransferName(request.NodeId, openNodeID)
			}
			return syscall.ESTALE
		}
		time.Sleep(rand.N(maxOpenRetryDelay))
		handle, directory = fs.directories.addHandle(request.Unique, request.NodeId)
	}
	output := fusedev.NewOutput[fuse.OpenOut](request.Request)
	output.Fh, directory.openedAt = handle, clock.Now()
	if fragment.IsSealed(request.id) && !fragment.IsSealedRoot(request.id) { // A rename changes the ".." of a root.
		output.OpenFlags = fuse.FOPEN_CACHE_DIR | fuse.FOPEN_KEEP_CACHE
	}
	return nil
}

// findOtherOpenNode returns another node ID under which the directory of request is open, or 0.
func (fs *fileSystem) findOtherOpenNode(request request) uint64 {
	nodeIDs := fs.cache.ListAliasedNodeIDs(request.id)
	if len(nodeIDs) == 0 {
		return 0
	}
	isOpen := map[uint64]bool{}
	fs.directories.addNodeIDs(isOpen)
	for _, nodeID := range nodeIDs {
		if nodeID != request.NodeId && isOpen[nodeID] {
			return nodeID
		}
	}
	return 0
}

func (fs *fileSystem) releaseDirectory(request request) error {
	input, _ := fusedev.ParseInput[fuse.ReleaseIn](request.Request)
	fs.directories.removeHandle(input.Fh)
	return nil
}

func (fs *fileSystem) syncDirectory(request request) error {
	input, _ := fusedev.ParseInput[fuse.FsyncIn](request.Request)
	return fs.backend.SyncDirectory(request.id, fs.directories.getState(input.Fh).openedAt)
}

// readDirectory serves READDIR and READDIRPLUS.
func (fs *fileSystem) readDirectory(request request) error {
	input, _ := fusedev.ParseInput[fuse.ReadIn](request.Request)
	directory := fs.directories.getState(input.Fh)
	if input.Offset == 0 || !directory.hasListing {
		grant := fs.cache.BeginGrant()
		listing, err := fs.listDirectory(request)
		if err != nil {
			return err
		}
		directory.listing, directory.hasListing, directory.grant = listing, true, grant
	}
	grant, listing := directory.grant, &directory.listing
	grant.SetReceiver(request.Pid)
	fillsInodes := !fs.removals.isRemoving(request.Pid, time.Now()) && fs.mayCacheNames(request)
	output := fuse.NewDirEntryList(request.NewOutputBuffer(int(input.Size)), input.Offset)
	for hasRoom := true; hasRoom && output.Offset < uint64(len(listing.Entries))+dotEntryCount; {
		entry := getListedEntry(request.id, listing, output.Offset)
		if request.Opcode == fusedev.OpReaddir {
			hasRoom = output.AddDirEntry(entry)
			continue
		}
		lookup := output.AddDirLookupEntry(entry)
		if hasRoom = lookup != nil; hasRoom && fillsInodes && output.Offset > dotEntryCount && !isGuardedName(entry.Name) {
			fs.fillListedInode(request, lookup, &grant, entry, listing.Expiry)
		}
	}
	fs.cache.RecordLock(request.NodeId)
	request.TruncateOutput(len(output.Bytes()))
	request.finishGrant(&grant)
	return nil
}

// listDirectory gives a sealed root its current parent. Its manifest has the one that it was sealed under.
func (fs *fileSystem) listDirectory(request request) (volume.Listing, error) {
	listing, err := fs.backend.ListDirectory(request.getReadContext(), request.id)
	if request.NodeId == fs.device.GetRootNodeID() {
		listing.Parent = request.id
		return listing, err
	}
	if err != nil || !fragment.IsSealedRoot(request.id) {
		return listing, err
	}
	attributes, err := fs.backend.GetPermissions(uninterruptible, request.id)
	if attributes.Link != nil {
		listing.Parent = attributes.Link.Directory
	}
	return listing, err
}

func getListedEntry(directory uint64, listing *volume.Listing, offset uint64) fuse.DirEntry {
	switch offset {
	case 0:
		return fuse.DirEntry{Name: ".", Ino: directory, Mode: syscall.S_IFDIR}
	case 1:
		return fuse.DirEntry{Name: "..", Ino: listing.Parent, Mode: syscall.S_IFDIR}
	}
	entry := listing.Entries[offset-dotEntryCount]
	return fuse.DirEntry{Name: string(entry.Name), Ino: entry.Child, Mode: entry.FileType}
}

// fillListedInode saves the kernel a later LOOKUP if that takes no waiting. It leaves output zero otherwise.
func (fs *fileSystem) fillListedInode(request request, output *fuse.EntryOut, grant *kernelcache.Grant, entry fuse.DirEntry, expiry clock.Instant) {
	name, child := request.getKernelName(entry.Name), entry.Ino
	attributes, isCached := fs.backend.GetCachedAttributes(child)
	if !isCached || fs.cache.IsOpen(child) || fs.cache.IsBlocked(child) || fs.cache.FindMovedNode(child, request.NodeId) != 0 || fs.cache.GetChangeDelay(&attributes) > 0 {
		return
	}
	if timeout := grant.AddListedName(name, child, expiry); timeout > 0 {
		fs.fillInode(name, output, grant, &attributes)
		output.SetEntryTimeout(timeout)
	}
}
