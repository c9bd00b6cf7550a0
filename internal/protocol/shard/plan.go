package shard

import (
	"bytes"
	"math"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// planOperations validates mutation and expands it into operations, the first of which is on the
// coordinating fragment. parent is that fragment's inode.
func planOperations(mutation *pb.Mutation, parent *pb.Inode) ([]*pb.Operation, syscall.Errno) {
	// A participant pins the directory of a link that it prepares, and a pin on a sealed root is kept like that of a copy.
	rename := mutation.GetRename()
	directories := []uint64{mutation.GetCreate().GetDirectory(), mutation.GetLink().GetDirectory(), rename.GetSourceDirectory(), rename.GetTargetDirectory()}
	if slices.ContainsFunc(directories, fragment.IsSealed) {
		return nil, syscall.EROFS
	}
	switch kind := mutation.Kind.(type) {
	case *pb.Mutation_Publish:
		return planPublish(kind.Publish)
	case *pb.Mutation_Create:
		if kind.Create.GetIsUnnamed() {
			return planUnnamedCreate(mutation, parent)
		}
		if kind.Create.GetTemplate() != nil {
			return planRestore(kind.Create, mutation.Credentials, parent)
		}
		return planCreate(kind.Create, mutation.Credentials, parent)
	case *pb.Mutation_Link:
		directory, entry := kind.Link.GetDirectory(), kind.Link.GetEntry()
		return []*pb.Operation{
			markRelink(makeSetEntry(directory, entry.GetName(), entry, nil), true),
			makeChangeLink(entry.GetChild(), nil, &pb.ParentLink{Directory: directory, Name: entry.GetName()}),
		}, checkEntry(directory, entry)
	case *pb.Mutation_Remove:
		directory, entry := kind.Remove.GetDirectory(), kind.Remove.GetEntry()
		unlink := makeChangeLink(entry.GetChild(), &pb.ParentLink{Directory: directory, Name: entry.GetName()}, nil)
		unlink.RequiredVersion = kind.Remove.GetChildVersion()
		return []*pb.Operation{
			markRelink(makeSetEntry(directory, entry.GetName(), nil, entry), fragment.IsDirectory(entry.GetChild())),
			unlink,
		}, checkEntry(directory, entry)
	case *pb.Mutation_Rename:
		return planRename(kind.Rename)
	case *pb.Mutation_Update:
		update := kind.Update
		return []*pb.Operation{{
			Fragment: update.GetFragment(), Kind: update.GetKind(), RequireLock: update.GetRequireLock(), IsBlocking: update.GetIsBlocking(),
			RequiredVersion: update.GetRequiredVersion(),
		}}, checkUpdate(update)
	}
	return nil, syscall.ENOSYS
}

// changesLeasedState reports whether mutation needs recalls.
func changesLeasedState(mutation *pb.Mutation) bool {
	return mutation.GetUpdate() == nil || state.IsLeased(mutation.GetUpdate())
}

// makeSetEntry returns the operation that replaces the child of expected by that of next. Both may be nil.
func makeSetEntry(directory uint64, name []byte, next, expected *pb.Entry) *pb.Operation {
	return &pb.Operation{Fragment: directory, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{
		Entry: &pb.Entry{Name: name, Child: next.GetChild(), FileType: next.GetFileType()}, ExpectedChild: expected.GetChild(),
	}}}
}

func markRelink(setEntry *pb.Operation, isRelink bool) *pb.Operation {
	setEntry.GetSetEntry().IsRelink = isRelink
	return setEntry
}

func makeChangeLink(id uint64, removed, added *pb.ParentLink) *pb.Operation {
	return &pb.Operation{Fragment: id, Kind: &pb.Operation_ChangeLink{ChangeLink: &pb.ChangeLink{Removed: removed, Added: added}}}
}

func isFileType(fileType uint32) bool {
	switch fileType {
	case syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK:
		return true
	}
	return false
}

// checkEntry validates an entry that names an existing fragment.
func checkEntry(directory uint64, entry *pb.Entry) syscall.Errno {
	child := entry.GetChild()
	if child == 0 || child == directory || child == fragment.RootID || !isFileType(entry.FileType) ||
		fragment.IsDirectory(child) != (entry.FileType == syscall.S_IFDIR) {
		return syscall.EINVAL
	}
	return fragment.CheckName(directory, string(entry.Name))
}

func planCreate(create *pb.Create, credentials *pb.Credentials, parent *pb.Inode) ([]*pb.Operation, syscall.Errno) {
	fileType := create.GetMode() & syscall.S_IFMT
	switch errno := fragment.CheckName(parent.Id, string(create.GetName())); {
	case errno != 0:
		return nil, errno
	case len(create.SymlinkTarget) > fragment.MaxSymlinkLength:
		return nil, syscall.ENAMETOOLONG
	case !isFileType(fileType), (fileType == syscall.S_IFLNK) != (len(create.SymlinkTarget) > 0),
		create.AcquireWrite && fileType != syscall.S_IFREG,
		(create.File != 0) != (create.DirectoryFence != 0),
		create.File != 0 && (fileType == syscall.S_IFDIR || fragment.GetShard(create.File) != fragment.GetShard(parent.Id)),
		(create.Commit != nil || create.Attributes != nil) && (create.File == 0 || !create.AcquireWrite),
		create.Attributes != nil && create.Attributes.Size != nil:
		return nil, syscall.EINVAL
	}
	inode := &pb.Inode{
		Mode: create.Mode & (syscall.S_IFMT | 0o7777), Uid: credentials.GetUid(), Gid: credentials.GetGid(), Rdev: create.Rdev,
		Links: []*pb.ParentLink{{Directory: parent.Id, Name: create.Name}}, HoldSite: parent.HoldSite,
	}
	if parent.Mode&syscall.S_ISGID != 0 {
		if inode.Gid = parent.Gid; fileType == syscall.S_IFDIR {
			inode.Mode |= syscall.S_ISGID
		} else if credentials.GetIsChecked() && state.IsSetGIDProgram(inode.Mode) && !permission.MaySetGID(credentials, parent.Uid, parent.Gid) {
			inode.Mode &^= syscall.S_ISGID
		}
	}
	state.InheritPermissions(credentials, inode, parent)
	operations := []*pb.Operation{
		{Fragment: parent.Id, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{
			Entry: &pb.Entry{Name: create.Name, FileType: fileType}, NamesCreated: true, Fence: create.DirectoryFence,
		}}},
		{Fragment: create.File, Kind: &pb.Operation_CreateInode{CreateInode: &pb.CreateInode{
			Inode: inode, InlineContent: create.SymlinkTarget, AcquireWrite: create.AcquireWrite,
		}}},
	}
	if create.Commit != nil {
		operations = append(operations, &pb.Operation{Fragment: create.File, Kind: &pb.Operation_CommitWrite{CommitWrite: create.Commit}})
	}
	if create.Attributes != nil {
		operations = append(operations, &pb.Operation{Fragment: create.File, Kind: &pb.Operation_SetAttributes{SetAttributes: create.Attributes}})
	}
	return operations, checkContent(create.Commit.GetChange())
}

func planRename(rename *pb.Rename) ([]*pb.Operation, syscall.Errno) {
	if errno := checkRename(rename); errno != 0 {
		return nil, errno
	}
	source, target := rename.Source, rename.Target
	sourceLink := &pb.ParentLink{Directory: rename.SourceDirectory, Name: source.Name}
	targetLink := &pb.ParentLink{Directory: rename.TargetDirectory, Name: target.Name}
	var replacement *pb.Entry
	var targetDestination *pb.ParentLink
	if rename.Exchange {
		replacement, targetDestination = target, sourceLink
	}
	isRelink := rename.SourceDirectory != rename.TargetDirectory || fragment.IsDirectory(target.Child)
	operations := []*pb.Operation{
		markRelink(makeSetEntry(rename.TargetDirectory, target.Name, source, target), isRelink),
		markRelink(makeSetEntry(rename.SourceDirectory, source.Name, replacement, source), isRelink),
		makeChangeLink(source.Child, sourceLink, targetLink),
	}
	if target.Child != 0 {
		operations = append(operations, makeChangeLink(target.Child, targetLink, targetDestination))
		operations[len(operations)-1].GetChangeLink().IsReplaced = !rename.Exchange
	}
	if !fragment.ReparentsDirectory(rename) {
		return operations, 0
	}
	// While these links cannot change, no moved directory can become its own ancestor.
	for _, ancestors := range [][]uint64{rename.SourceAncestors, rename.TargetAncestors} {
		for index, id := range ancestors[:len(ancestors)-1] {
			check := &pb.CheckParent{Parent: ancestors[index+1]}
			operations = append(operations, &pb.Operation{Fragment: id, Kind: &pb.Operation_CheckParent{CheckParent: check}})
		}
	}
	return operations, 0
}

func checkRename(rename *pb.Rename) syscall.Errno {
	source, target := rename.GetSource(), rename.GetTarget()
	if errno := checkEntry(rename.GetSourceDirectory(), source); errno != 0 {
		return errno
	}
	errno := fragment.CheckName(rename.TargetDirectory, string(target.GetName()))
	if target.GetChild() != 0 || rename.Exchange {
		errno = checkEntry(rename.TargetDirectory, target)
	}
	switch {
	case errno != 0:
		return errno
	case rename.ReplacesAnyFile && (rename.Exchange || fragment.IsDirectory(source.Child)):
		return syscall.EINVAL
	case source.Child == target.Child || rename.SourceDirectory == rename.TargetDirectory && bytes.Equal(source.Name, target.Name):
		return syscall.EINVAL
	case !rename.Exchange && target.Child != 0 && fragment.IsDirectory(source.Child) && !fragment.IsDirectory(target.Child):
		return syscall.ENOTDIR
	case !rename.Exchange && !fragment.IsDirectory(source.Child) && fragment.IsDirectory(target.Child):
		return syscall.EISDIR
	case fragment.ReparentsDirectory(rename):
		return checkAncestors(rename)
	}
	return 0
}

func checkAncestors(rename *pb.Rename) syscall.Errno {
	sources, targets := rename.SourceAncestors, rename.TargetAncestors
	switch {
	case len(sources) > fragment.MaxAncestorCount || len(targets) > fragment.MaxAncestorCount:
		return syscall.ENAMETOOLONG
	case len(sources) == 0 || len(targets) == 0 || sources[0] != rename.SourceDirectory || targets[0] != rename.TargetDirectory,
		sources[len(sources)-1] != targets[len(targets)-1],
		slices.Contains(targets, rename.Source.Child),
		rename.Exchange && slices.Contains(sources, rename.Target.Child):
		return syscall.EINVAL
	case slices.Contains(sources, rename.Target.Child):
		return syscall.ENOTEMPTY
	}
	return 0
}

// checkUpdate admits only the operations that a mount may send.
func checkUpdate(operation *pb.Operation) syscall.Errno {
	isValid := true
	switch kind := operation.GetKind().(type) {
	case *pb.Operation_SetAttributes, *pb.Operation_AcquireWrite, *pb.Operation_Settle:
	case *pb.Operation_WriteThrough:
		return checkWriteThrough(kind.WriteThrough)
	case *pb.Operation_CommitWrite:
		return checkContent(kind.CommitWrite.GetChange())
	case *pb.Operation_SetXattr:
		return fragment.CheckXattr(kind.SetXattr.GetName(), kind.SetXattr.GetValue())
	case *pb.Operation_SetLock:
		isValid = kind.SetLock.GetStart() <= kind.SetLock.GetEnd() && pb.LockType_name[int32(kind.SetLock.GetType())] != ""
	case *pb.Operation_CommitLocks:
		isValid = isValidLockCommit(operation.Fragment, kind.CommitLocks)
	case *pb.Operation_SetHold:
		isValid = kind.SetHold.GetSite() <= fragment.MaxSite
	case *pb.Operation_SetProtection:
		isValid = kind.SetProtection != nil && state.IsValidProtection(operation.Fragment, kind.SetProtection.Protection)
	case *pb.Operation_SetQuota:
		isValid = fragment.IsDirectory(operation.Fragment) && !fragment.IsSealed(operation.Fragment) &&
			max(kind.SetQuota.GetByteLimit(), kind.SetQuota.GetFileLimit()) <= math.MaxInt64
	case *pb.Operation_SetGuard:
		isValid = kind.SetGuard != nil && fragment.IsSealedRoot(operation.Fragment)
	case *pb.Operation_RetainTree:
		isValid = kind.RetainTree && fragment.IsSealedRoot(operation.Fragment)
	case *pb.Operation_ClearRetained:
		isValid = kind.ClearRetained && fragment.IsSealedRoot(operation.Fragment)
	case *pb.Operation_SetCopies:
		isValid = kind.SetCopies.GetCompleteSites()|kind.SetCopies.GetSalvagedSites() == 0
	default:
		return syscall.EPERM
	}
	if !isValid {
		return syscall.EINVAL
	}
	return 0
}

func checkContent(change *pb.ContentChange) syscall.Errno {
	if change.GetSize() > fragment.MaxFileSize {
		return syscall.EFBIG
	}
	if uint64(len(change.GetInlineContent())) > min(fragment.MaxInlineLength, change.GetSize()) {
		return syscall.EINVAL
	}
	var offset uint64
	for _, slice := range change.GetSlices() {
		extent := slice.GetExtent()
		if slice.GetLength() == 0 || slice.FileOffset < offset || slice.FileOffset > change.Size || fragment.GetSliceEnd(slice) > change.Size ||
			uint64(slice.ExtentOffset)+uint64(slice.Length) > uint64(extent.GetLength()) ||
			extent.Length > fragment.MaxExtentLength || extent.Site == 0 || extent.Site > fragment.MaxSite {
			return syscall.EINVAL
		}
		offset = fragment.GetSliceEnd(slice)
	}
	return checkHoles(change)
}

func checkHoles(change *pb.ContentChange) syscall.Errno {
	var offset uint64
	for _, hole := range change.GetHoles() {
		if hole.GetLength() == 0 || !fragment.IsHole(hole) || hole.FileOffset < offset || hole.FileOffset > change.Size {
			return syscall.EINVAL
		}
		offset = fragment.GetSliceEnd(hole)
	}
	return 0
}
