package fusefs

import (
	"context"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// renameCallNumber is rename(2) of x86-64. On arm64 it is a call without a path.
const renameCallNumber = 82

func (fs *fileSystem) lookUpName(request request) error {
	_, name, _ := parseName[fuse.InHeader](request)
	if fs.serveRelocation(request, name.Name) {
		return nil
	}
	kernelName := request.getKernelName(name.Name)
	lookup := fs.cache.BeginLookup(kernelName, request.Pid)
	var entry volume.Entry
	grant, err := fs.cache.FetchAttributes(uninterruptible, func() (_ volume.Attributes, err error) {
		if entry, err = fs.resolveName(request, &lookup, name); err == nil && fragment.IsDirectory(entry.Attributes.ID) {
			fs.relocateDirectory(request, &entry.Attributes)
		}
		return entry.Attributes, err
	}, kernelcache.SizeUnused, request.getRequester())
	if err != nil {
		return err
	}
	lookup.Finish(entry.Attributes.ID)
	output := fusedev.NewOutput[fuse.EntryOut](request.Request)
	if entry.Attributes.ID != 0 {
		fs.cache.AdmitWalk(&entry.Attributes, fs.backend.ListDirectory)
		fs.fillInode(kernelName, output, &grant, &entry.Attributes)
		if !entry.Attributes.IsSealed { // Only a recall of the inode expires its name before a chown.
			entry.Expiry = min(entry.Expiry, max(entry.Attributes.Expiry, entry.Attributes.BufferExpiry))
		}
	}
	timeout := grant.AddLookup(kernelName, entry.Attributes.ID, entry.Expiry, request.getThread())
	if output.SetEntryTimeout(timeout); entry.Attributes.ID == 0 {
		fs.lookahead.RecordMissingName(request.Pid, request.NodeId, name.Name, timeout > 0)
	}
	request.finishGrant(&grant)
	return nil
}

// resolveName returns the entry of name, unless that would show one rename(2) the same file at its old and its new name.
// The first time, the kernel repeats the call. The second time, it gets what the source names by now, without a timeout.
// It then fails with ENOENT or EEXIST, or sends its RENAME, which uses the current entries.
func (fs *fileSystem) resolveName(request request, lookup *kernelcache.Lookup, name volume.Name) (volume.Entry, error) {
	for ctx := request.getReadContext(); ; {
		entry, err := fs.backend.LookUpForWalk(ctx, name.Directory, name.Name)
		if err != nil || entry.Attributes.ID == 0 || entry.IsSealed {
			return entry, err
		}
		source, isFound, err := fs.findFormerName(ctx, request, lookup, name, &entry.Attributes)
		switch {
		case err != nil, !isFound, lookup.IsRetry() && !lookup.IsTargetOf(source):
			return entry, err
		case !lookup.IsRetry():
			lookup.Reject(source, hasCallNumber(request.readSystemCall(), renameCallNumber, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2))
			return entry, fmt.Errorf("another mount has renamed %q to %q: %w", source.Name, name.Name, syscall.ESTALE)
		}
		substitute, err := fs.backend.LookUpForWalk(ctx, fs.cache.GetFragmentID(source.DirectoryNodeID), source.Name)
		if substitute.Expiry = 0; err != nil || substitute.Attributes.ID != entry.Attributes.ID {
			return substitute, err
		}
	}
}

// findFormerName returns a name under which the thread may be renaming child, and that is no hard link beside name.
func (fs *fileSystem) findFormerName(
	ctx context.Context, request request, lookup *kernelcache.Lookup, name volume.Name, child *volume.Attributes,
) (source kernelcache.Name, isFound bool, err error) {
	held := lookup.ListHeldNames(child.ID)
	if len(held) == 0 || !mayBeRenameCall(request.readSystemCall()) {
		return source, false, nil
	}
	links := map[volume.Name]bool{name: true}
	if child.LinkCount > 1 && !fragment.IsDirectory(child.ID) {
		if links, err = fs.backend.GetLinks(ctx, child.ID); err != nil {
			return source, false, err
		}
	}
	for _, source = range held {
		former := volume.Name{Directory: fs.cache.GetFragmentID(source.DirectoryNodeID), Name: source.Name}
		if former != name && (!links[former] || !links[name]) {
			return source, true, nil
		}
	}
	return source, false, nil
}
