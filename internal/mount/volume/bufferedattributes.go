package volume

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// bufferAttributes adds change to the buffered create of a file, so that the times, owner and
// mode that tar, cp and rsync set before close cost no log entries. It returns false if the owner
// must apply change.
func (volume *Volume) bufferAttributes(ctx context.Context, caller *pb.Credentials, file uint64, change *pb.SetAttributes) bool {
	return change.Size == nil && volume.bufferChange(ctx, caller, file, func(*pb.Inode) *pb.SetAttributes { return change })
}

// bufferACL is bufferAttributes for an access ACL that is only a mode. cp -p and sed -i set such a one instead of calling chmod.
func (volume *Volume) bufferACL(ctx context.Context, caller *pb.Credentials, file uint64, change *pb.SetXattr) bool {
	if string(change.Name) != permission.AccessACLXattr || change.Remove {
		return false
	}
	acl, _ := permission.ParseACL(change.Value) // The owner reports an invalid one.
	return acl != "" && !acl.IsExtended() && volume.bufferChange(ctx, caller, file, func(inode *pb.Inode) *pb.SetAttributes {
		if permission.FindACL(inode, permission.AccessACLXattr) != "" { // A chmod would keep it.
			return nil
		}
		return &pb.SetAttributes{Mode: new(state.GetModeWithACL(inode, acl))}
	})
}

// bufferChange is bufferAttributes for the change that buildChange returns for the buffered inode, unless that is nil.
func (volume *Volume) bufferChange(ctx context.Context, caller *pb.Credentials, file uint64, buildChange func(*pb.Inode) *pb.SetAttributes) bool {
	writer := volume.states.findState(file).fileWriter.Load()
	if writer == nil || volume.isSquashed(caller) || !writer.isPending() || writer.lockOperation(ctx) != nil {
		return false
	}
	defer writer.operation.Unlock()
	if writer.pending == nil || writer.isUncertain {
		return false
	}
	caller = volume.getEffectiveCaller(caller)
	change := buildChange(writer.pending.inode)
	if change == nil || state.CheckPermission(caller, writer.pending.inode, &pb.Operation{Kind: &pb.Operation_SetAttributes{SetAttributes: change}}) != nil {
		return false
	}
	next := *writer.pending
	next.create, next.inode = next.create.CloneVT(), next.inode.CloneVT()
	// The bytes move into the create too, because a later commit of them would set the modification time.
	if writer.buffer.IsDirty() {
		content, _, err := writer.buildChange()
		if err != nil {
			return false
		}
		next.content = content
		next.inode.Size, next.inode.InlineLength, next.inode.MtimeNs = content.Size, uint32(len(content.InlineContent)), content.MtimeNs
		next.inode.Slices = content.Slices
		next.inode.DataVersion++
	}
	next.create.TimeNs = max(next.create.TimeNs, clock.GetWallTime().UnixNano())
	inode := next.inode
	state.AssignAttributes(caller, inode, change, next.create.TimeNs)
	next.create.Attributes = &pb.SetAttributes{Mode: &inode.Mode, Uid: &inode.Uid, Gid: &inode.Gid, AtimeNs: &inode.AtimeNs, MtimeNs: &inode.MtimeNs}

	return writer.replacePending(&next)
}

// replacePending also empties the buffer. Like a write, it needs a read lease that shows the write lease.
func (writer *fileWriter) replacePending(next *pendingCreate) bool {
	authority, isCached := writer.volume.session.PeekKept(next.create.Directory, false)
	if _, isHeld := writer.resolveView(authority); !isCached || !isHeld {
		return false
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.pending, writer.buffer = next, new(filebuffer.Buffer)
	writer.uploads.failed, writer.uploads.err = nil, nil
	writer.generation++
	writer.updateDirtyBytesLocked()
	return true
}
