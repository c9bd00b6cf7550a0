package shard

import (
	"bytes"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxSealBytes bounds a pb.Seal, which every read and pin of its root carries.
const maxSealBytes = 2 * fragment.MaxInlineManifestLength

func planPublish(publish *pb.Publish) ([]*pb.Operation, syscall.Errno) {
	directory, draft, replaced := publish.GetDirectory(), publish.GetDraft(), publish.GetReplaced()
	if draft == replaced || fragment.IsSealed(draft) != (publish.Seal != nil) || publish.Seal.SizeVT() > maxSealBytes {
		return nil, syscall.EINVAL
	}
	link := &pb.ParentLink{Directory: directory, Name: publish.Name}
	next, expected := &pb.Entry{Name: link.Name, Child: draft, FileType: syscall.S_IFDIR}, &pb.Entry{Name: link.Name, Child: replaced, FileType: syscall.S_IFDIR}
	operations := []*pb.Operation{makeSetEntry(directory, link.Name, next, expected)}
	if draft != 0 {
		if errno := checkEntry(directory, next); errno != 0 {
			return nil, errno
		}
		operations = append(operations, &pb.Operation{Fragment: draft, Kind: &pb.Operation_PublishDraft{PublishDraft: &pb.PublishDraft{Link: link, Seal: publish.Seal}}})
	}
	if replaced != 0 {
		if errno := checkEntry(directory, expected); errno != 0 {
			return nil, errno
		}
		removal := &pb.ChangeLink{Removed: link, DetachesTree: true, RequiresNoCopy: publish.RequiresNoCopy, IncompleteSites: publish.IncompleteSites}
		operations = append(operations, &pb.Operation{Fragment: replaced, Kind: &pb.Operation_ChangeLink{ChangeLink: removal}})
	}
	for _, operation := range operations {
		operation.Draft = draft
	}
	return operations, 0
}

// planRestore is planCreate with Create.template.
func planRestore(create *pb.Create, caller *pb.Credentials, parent *pb.Inode) ([]*pb.Operation, syscall.Errno) {
	template, plain := create.Template, &pb.Create{Directory: create.Directory, Name: create.Name, Mode: create.Mode, Rdev: create.Rdev, AcquireWrite: create.AcquireWrite}
	fileType := create.Mode & syscall.S_IFMT
	if fileType == syscall.S_IFLNK {
		plain.SymlinkTarget = create.InlineContent
	}
	operations, errno := planCreate(plain, nil, parent)
	if errno != 0 {
		return nil, errno
	}
	if fileType != syscall.S_IFREG && template.Size != uint64(len(plain.SymlinkTarget)) || !areValidXattrs(template.Xattrs) {
		return nil, syscall.EINVAL
	}
	if caller.GetIsSquashed() && template.Gid == 0 && (parent.Mode&syscall.S_ISGID == 0 || parent.Gid != 0) {
		return nil, syscall.EPERM
	}
	created := operations[1].GetCreateInode()
	created.InlineContent, created.KeepsTimes = create.InlineContent, true
	inode := created.Inode
	inode.Mode, inode.Uid, inode.Gid, inode.AtimeNs, inode.MtimeNs = fileType|create.Mode&0o7777, template.Uid, template.Gid, template.AtimeNs, template.MtimeNs
	inode.Xattrs, inode.Size = template.Xattrs, template.Size
	return operations, checkContent(&pb.ContentChange{Size: inode.Size, InlineContent: create.InlineContent})
}

// planUnnamedCreate plans mutation like the creation of a named file, and leaves the name out.
func planUnnamedCreate(mutation *pb.Mutation, parent *pb.Inode) ([]*pb.Operation, syscall.Errno) {
	named := mutation.GetCreate().CloneVT()
	if len(named.Name) > 0 || named.File != 0 || named.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return nil, syscall.EINVAL
	}
	named.IsUnnamed, named.Name = false, []byte("unnamed")
	operations, errno := planOperations(&pb.Mutation{Credentials: mutation.Credentials, Kind: &pb.Mutation_Create{Create: named}}, parent)
	if errno != 0 {
		return nil, errno
	}
	operations[0].Kind = &pb.Operation_CheckCreation{CheckCreation: new(pb.CheckCreation)}
	inode := operations[1].GetCreateInode().Inode
	inode.Links, inode.IsLinkable = nil, true
	return operations, 0
}

func areValidXattrs(xattrs []*pb.Xattr) bool {
	byteCount := 0
	for _, xattr := range xattrs {
		if permission.IsACLXattr(string(xattr.GetName())) {
			if _, err := permission.ParseACL(xattr.Value); err != nil {
				return false
			}
		}
		byteCount += len(xattr.GetName()) + len(xattr.GetValue())
	}
	return byteCount <= fragment.MaxXattrBytes && slices.IsSortedFunc(xattrs, func(a, b *pb.Xattr) int { return bytes.Compare(a.GetName(), b.GetName()) })
}

// hasVersion5Snapshot reports whether mutation has a field of scheduled snapshots that earlier formats lack.
func hasVersion5Snapshot(mutation *pb.Mutation) bool {
	publish := mutation.GetPublish()
	mark := publish.GetSeal().GetScheduled()
	return mutation.GetUpdate().GetSetGuard() != nil || mutation.GetUpdate().GetClearRetained() || mutation.GetUpdate().GetRetainTree() || publish.GetIncompleteSites() != 0 ||
		mark != nil && !proto.Equal(mark, &pb.ScheduledSnapshot{Source: mark.Source, Name: mark.Name, StartTimeNs: mark.StartTimeNs, Order: mark.Order})
}
