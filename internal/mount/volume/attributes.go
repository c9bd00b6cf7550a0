package volume

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// directorySize is the size that every directory reports.
const directorySize = 4096

// emptyBuffer is the overlay of every file whose write lease this mount does not hold. It is never modified.
var emptyBuffer filebuffer.Buffer

// buildAttributes returns the attributes of view, overlaid by buffer.
func buildAttributes(view session.View, buffer *filebuffer.Buffer) Attributes {
	inode := view.Inode
	attributes := Attributes{
		ID: inode.Id, Mode: inode.Mode, UID: inode.Uid, GID: inode.Gid, Rdev: inode.Rdev, LinkCount: uint32(len(inode.Links)),
		Size: buffer.GetSize(inode), AtimeNs: inode.AtimeNs, MtimeNs: inode.MtimeNs, CtimeNs: inode.CtimeNs,
		DataVersion: inode.DataVersion, Expiry: view.Expiry, IsPathOnly: view.IsPathOnly, IsPinned: view.IsPinned, IsSealed: fragment.IsSealed(inode.Id),
	}
	attributes.ACL = permission.FindACL(inode, permission.AccessACLXattr)
	attributes.AllocatedBytes = buffer.GetAllocatedBytes(inode)
	switch {
	case fragment.IsDirectory(inode.Id):
		attributes.Size, attributes.AllocatedBytes = directorySize, directorySize
		if len(inode.Links) > 0 || inode.Id == fragment.RootID {
			attributes.LinkCount = 2 + inode.SubdirectoryCount
		}
		if len(inode.Links) > 0 && !attributes.IsSealed {
			attributes.Link = inode.Links[0]
		}
		if fragment.IsSealedRoot(inode.Id) {
			attributes.Expiry = 0 // Its name can change. GetPermissions reads that under a lease.
		}
	case buffer.IsDirty():
		attributes.MtimeNs = buffer.GetModificationTime()
		attributes.CtimeNs = max(attributes.CtimeNs, attributes.MtimeNs)
	}
	if buffer != &emptyBuffer {
		attributes.IsBuffered, attributes.Expiry, attributes.BufferExpiry = true, 0, view.Expiry
	}
	return attributes
}

// viewInode calls consume once, with the committed state of id and this mount's overlay on it at
// one instant. consume must not block or retain the buffer.
func (volume *Volume) viewInode(ctx context.Context, id uint64, query session.Query, consume func(session.View, *filebuffer.Buffer)) error {
	state := volume.states.findState(id)
	if writer := state.fileWriter.Load(); writer != nil {
		if isConsumed, err := writer.viewBuffer(ctx, query, consume); isConsumed || err != nil {
			return err
		}
	}
	var createErr error
	if writer := state.directoryWriter.Load(); writer != nil {
		if view, isBuffered := writer.peekDirectory(); isBuffered {
			consume(view, &emptyBuffer)
			return nil
		}
		createErr = writer.commitCreates()
		if createErr != nil && GetErrno(createErr) != syscall.EHOSTUNREACH {
			return createErr
		}
	}
	view, err := volume.readView(ctx, id, query)
	// In a cut, the path pin of a directory still leads to this site's files. Any other view lacks the refused creates.
	if err == nil && createErr != nil && !view.IsPinned {
		return createErr
	}
	if err == nil {
		consume(view, &emptyBuffer)
	}
	return err
}

func (volume *Volume) readAttributes(ctx context.Context, id uint64, query session.Query) (view session.View, attributes Attributes, err error) {
	query.MayOmitSlices = !query.Content && !fragment.IsDirectory(id)
	err = volume.viewInode(ctx, id, query, func(current session.View, buffer *filebuffer.Buffer) {
		view, attributes = current, buildAttributes(current, buffer)
	})
	return view, volume.addAllocation(attributes), err
}

// addAllocation counts the ranges of Handle.Extend while the file is open. rsync truncates its excess allocation only if st_blocks shows it.
func (volume *Volume) addAllocation(attributes Attributes) Attributes {
	if attributes.AllocatedBytes < attributes.Size {
		attributes.AllocatedBytes = max(attributes.AllocatedBytes, min(attributes.Size, volume.states.findState(attributes.ID).allocatedEnd.Load()))
	}
	return attributes
}

// truncateAllocation ends the ranges of Handle.Extend at the size of change, if it has one.
func (volume *Volume) truncateAllocation(file uint64, change *pb.SetAttributes) {
	allocatedEnd := &volume.states.findState(file).allocatedEnd
	if end := allocatedEnd.Load(); change.Size != nil && *change.Size < end {
		allocatedEnd.CompareAndSwap(end, *change.Size)
	}
}

// GetAttributes returns the attributes of id.
func (volume *Volume) GetAttributes(ctx context.Context, id uint64) (Attributes, error) {
	_, attributes, err := volume.readAttributes(ctx, id, session.Query{})
	return attributes, err
}

// GetCachedAttributes returns the attributes of id if that needs no request and no write lease exists.
func (volume *Volume) GetCachedAttributes(id uint64) (attributes Attributes, isCached bool) {
	view, isCached := volume.peekView(id, session.Query{})
	if !isCached || view.Inode.Writer != nil {
		return Attributes{}, false
	}
	return volume.addAllocation(buildAttributes(view, &emptyBuffer)), true
}

// InspectAttributes returns the committed attributes of id. It takes no lease, and makes no writer commit.
func (volume *Volume) InspectAttributes(ctx context.Context, id uint64) (Attributes, error) {
	grant, err := volume.inspectFragment(ctx, id)
	if err != nil {
		return Attributes{}, err
	}
	attributes := buildAttributes(session.View{Inode: grant.Inode}, &emptyBuffer)
	if links := grant.Inode.Links; fragment.IsSealedRoot(id) && len(links) > 0 { // Only a cached one could be outdated.
		attributes.Link = links[0]
	}
	return attributes, nil
}

// getResultAttributes returns the attributes of id after the mutation that reply answers.
func (volume *Volume) getResultAttributes(ctx context.Context, reply *pb.Reply, id uint64) (Attributes, error) {
	if attributes, isCached := volume.GetCachedAttributes(id); isCached {
		return attributes, nil
	}
	if grant := session.FindGrant(reply, id); grant != nil && grant.Inode.Writer == nil {
		return buildAttributes(session.View{Inode: grant.Inode}, &emptyBuffer), nil
	}
	return volume.GetAttributes(ctx, id)
}

// SetAttributes is chmod, chown, truncate and utimens.
func (volume *Volume) SetAttributes(ctx context.Context, caller *pb.Credentials, id uint64, change *pb.SetAttributes) (Attributes, error) {
	if fragment.IsSealed(id) {
		return Attributes{}, syscall.EROFS
	}
	overwriter := volume.findOverwritingHandle(ctx, id, change)
	if change.Size != nil {
		change = change.CloneVT()
		change.Cleared, change.StartsOverwrite = volume.getClearedPrivileges(ctx, caller), overwriter != nil
	} else if (change.Uid != nil || change.Gid != nil) && !fragment.IsDirectory(id) {
		change = change.CloneVT()
		change.Cleared = &pb.Privileges{SetId: true, Capabilities: true}
	}
	if volume.bufferAttributes(ctx, caller, id, change) {
		volume.truncateAllocation(id, change)
		return volume.GetAttributes(ctx, id)
	}
	reply, err := volume.sendAttributes(ctx, caller, id, change)
	if change.StartsOverwrite && errors.Is(err, syscall.EDQUOT) {
		reply, err = overwriter.retryRefusedTruncation(ctx, caller, change)
	}
	if err != nil {
		return Attributes{}, err
	}
	volume.truncateAllocation(id, change)
	return volume.getResultAttributes(ctx, reply, id)
}

func (volume *Volume) sendAttributes(ctx context.Context, caller *pb.Credentials, id uint64, change *pb.SetAttributes) (reply *pb.Reply, err error) {
	mutation := newUpdate(caller, &pb.Operation{Fragment: id, Kind: &pb.Operation_SetAttributes{SetAttributes: change}})
	// Under root squash, a later commit of earlier writes would clear the set-ID bits.
	setsPrivileges := volume.HasRootSquash() && change.GetMode()&(syscall.S_ISUID|syscall.S_ISGID) != 0
	if !fragment.IsDirectory(id) && (change.Size != nil || change.MtimeNs != nil || setsPrivileges) {
		reply, err = volume.mutateUnbuffered(ctx, id, mutation)
		for change.Size == nil && errors.Is(err, errLockLost) { // A lock protects only the file's bytes.
			reply, err = volume.mutateUnbuffered(ctx, id, mutation)
		}
		if errors.Is(err, errLockLost) && mayRepeatTruncation(ctx) {
			reply, err = volume.mutateUnbuffered(ctx, id, mutation)
		}
	} else {
		reply, err = volume.mutateCreated(ctx, id, mutation)
	}
	return reply, err
}

// mutateUnbuffered sends a mutation of file that a later commit of earlier writes would undo.
func (volume *Volume) mutateUnbuffered(ctx context.Context, file uint64, mutation *pb.Mutation) (*pb.Reply, error) {
	state := volume.states.retainState(file)
	defer volume.states.releaseState(state)
	writer, lockLossCount := volume.getFileWriter(state), state.getLockLossCount()
	size := mutation.GetUpdate().GetSetAttributes().Size
	var refusal error
	err := writer.lockUnlessInterrupted(ctx, func() error {
		writer.operation.Lock()
		var err error
		if size != nil {
			err = writer.commitOverwriteWithSize(ctx, *size)
		}
		if err == nil {
			err = writer.commitOrDiscard(commitAndKeep)
		}
		if size != nil && writer.isRefusedByQuota(err) {
			refusal, err = err, nil
		}
		if err = cmp.Or(err, getTruncationFailure(ctx)); err != nil {
			writer.operation.Unlock()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	defer writer.operation.Unlock()
	reportLoss := func() {}
	if refusal != nil {
		mutation.GetUpdate().GetSetAttributes().StartsOverwrite = false // Only a saved truncation makes the refused bytes obsolete.
		if reportLoss, err = writer.commitBeforeTruncation(refusal, *size); err != nil {
			return nil, err
		}
	}
	clearLosses := volume.writeLosses.beginTruncation(state)
	reply, err := volume.sendUnderPrecondition(ctx, state, mutation, lockLossCount)
	if err != nil {
		reportLoss()
	} else if size != nil && *size == 0 {
		clearLosses()
	}
	// The next write must not build on a size that a delayed copy of the mutation can still change.
	writer.isUncertain = writer.isUncertain || writer.Fence != 0 && session.IsOutcomeUnknown(err)
	return reply, err
}

// mutateCreated sends a mutation of id after the buffered creates of id, or in id, have been committed.
func (volume *Volume) mutateCreated(ctx context.Context, id uint64, mutation *pb.Mutation) (*pb.Reply, error) {
	if ctx.Err() != nil {
		return nil, session.NewInterruptError(ctx)
	}
	if err := volume.commitCreates(id); err != nil {
		return nil, err
	}
	return volume.sendMutation(ctx, mutation)
}

// ReadSymlink returns the target of id, which never changes. The caller must not modify it.
func (volume *Volume) ReadSymlink(ctx context.Context, id uint64) ([]byte, error) {
	view, attributes, err := volume.readAttributes(ctx, id, session.Query{Content: true})
	if err != nil {
		return nil, err
	}
	if attributes.Mode&syscall.S_IFMT != syscall.S_IFLNK {
		return nil, syscall.EINVAL
	}
	volume.observeAccess(ctx, prefetch.KindOpen, 0, view)
	return view.Content, nil
}

// GetXattr returns the value of an extended attribute, or ENODATA. The caller must not modify it.
func (volume *Volume) GetXattr(ctx context.Context, id uint64, name string) ([]byte, error) {
	xattrs, err := volume.readXattrs(ctx, id, permission.IsACLXattr(name))
	if err != nil {
		return nil, err
	}
	for _, xattr := range xattrs {
		if string(xattr.Name) == name {
			return xattr.Value, nil
		}
	}
	return nil, syscall.ENODATA
}

// readXattrs trusts a path pin only if isForACL, because a change of other extended attributes revokes none. No pin answers a listing.
func (volume *Volume) readXattrs(ctx context.Context, id uint64, isForACL bool) ([]*pb.Xattr, error) {
	view, _, err := volume.readAttributes(ctx, id, session.Query{IsWalk: fragment.IsDirectory(id)})
	if err == nil && view.IsPinned && !isForACL {
		view, err = volume.session.Read(ctx, id, session.Query{List: true, IsExact: true})
	}
	return view.Inode.GetXattrs(), err
}

// ListXattrs returns the names of the extended attributes of id.
func (volume *Volume) ListXattrs(ctx context.Context, id uint64) ([]string, error) {
	xattrs, err := volume.readXattrs(ctx, id, false)
	var names []string
	for _, xattr := range xattrs {
		names = append(names, string(xattr.Name))
	}
	return names, err
}

// SetXattr sets or removes an extended attribute.
func (volume *Volume) SetXattr(ctx context.Context, caller *pb.Credentials, id uint64, change *pb.SetXattr) error {
	if errno := fragment.CheckXattr(change.Name, change.Value); errno != 0 {
		return errno
	}
	if volume.bufferACL(ctx, caller, id, change) {
		return nil
	}
	_, err := volume.mutateCreated(ctx, id, newUpdate(caller, &pb.Operation{Fragment: id, Kind: &pb.Operation_SetXattr{SetXattr: change}}))
	return err
}
