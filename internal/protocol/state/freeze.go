package state

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// changesTree reports whether operation changes what a manifest records. That includes the choice of
// extents, which must last until the tree has its references, and the copies of an absorbed tree, which end with it.
func changesTree(operation *pb.Operation) bool {
	switch operation.Kind.(type) {
	case *pb.Operation_SetEntry, *pb.Operation_ChangeLink, *pb.Operation_SetAttributes, *pb.Operation_SetXattr,
		*pb.Operation_AcquireWrite, *pb.Operation_WriteThrough, *pb.Operation_ReplaceSlices:
		return true
	}
	return operation.GetSetCopies().GetCopySites() != 0
}

// IsFrozen reports whether inode waits for the decision on a draft.
func IsFrozen(inode *pb.Inode) bool { return inode.GetFreeze() != nil && !inode.Freeze.IsRetired }

func isHeldBack(inode *pb.Inode, operation *pb.Operation) bool {
	return IsFrozen(inode) && inode.Freeze.Draft != operation.Draft && changesTree(operation)
}

// checkMutable returns EROFS if operation would change a sealed tree, or a tree that one has replaced. A repair
// of names, which has no origin, may change the latter: its lost children would keep it from being deleted.
func (edit *change) checkMutable(inode *pb.Inode, operation *pb.Operation) error {
	link := operation.GetChangeLink()
	switch {
	case edit.isPrepared || !changesTree(operation):
	case link.GetRequiresNoCopy() && inode.Seal.GetCopySites() != 0, link.GetIncompleteSites()&inode.Seal.GetCompleteSites() != 0:
		return errConflict
	case link.GetDetachesTree():
		if edit.origin != nil && inode.Seal == nil && (!IsFrozen(inode) || !inode.Freeze.IsFinal) {
			return errConflict
		}
	case inode.Freeze.GetIsRetired() && (edit.origin != nil || operation.GetReplaceSlices() != nil),
		fragment.IsSealed(inode.Id) && link.GetAdded() == nil && operation.GetSetCopies() == nil:
		return syscall.EROFS
	}
	return nil
}

// hasLiveLink reports whether inode has a link that is neither in a replaced tree nor in one of directories.
func hasLiveLink(inode *pb.Inode, directories []uint64) bool {
	return slices.ContainsFunc(inode.Links, func(link *pb.ParentLink) bool {
		return !slices.Contains(directories, link.Directory) && !slices.Contains(inode.RetiredDirectories, link.Directory)
	})
}

// isFinalFreeze reports whether the sealed tree replaces all remaining names of inode.
func isFinalFreeze(inode *pb.Inode, target *pb.FreezeTarget) bool {
	return len(inode.Links) > 0 && len(target.ReplacedDirectories) > 0 && !hasLiveLink(inode, target.ReplacedDirectories)
}

// selectLinkedDirectories returns those of directories in which inode has a link, sorted.
func selectLinkedDirectories(inode *pb.Inode, directories []uint64) (selected []uint64) {
	for _, link := range inode.Links {
		if slices.Contains(directories, link.Directory) {
			selected = append(selected, link.Directory)
		}
	}
	slices.Sort(selected)
	return slices.Compact(selected)
}

// updateRetirement follows a change of the links of inode. It retires a file whose only links are in replaced trees.
func updateRetirement(inode *pb.Inode) {
	inode.RetiredDirectories = selectLinkedDirectories(inode, inode.RetiredDirectories)
	if inode.Freeze == nil && len(inode.RetiredDirectories) > 0 && !hasLiveLink(inode, nil) {
		inode.Freeze = &pb.Freeze{IsFinal: true, IsRetired: true}
	}
}

// HasRetiredLink reports whether a sealed tree has replaced any name of inode, which may be nil.
func HasRetiredLink(inode *pb.Inode) bool {
	return inode.GetFreeze().GetIsRetired() || len(inode.GetRetiredDirectories()) > 0
}

// HasFreeze reports whether inode has the freeze that target of draft asks for.
func HasFreeze(inode *pb.Inode, draft uint64, target *pb.FreezeTarget) bool {
	if freeze := inode.Freeze; freeze.GetDraft() != draft || freeze.GetIsFinal() {
		return freeze.GetDraft() == draft
	}
	return !isFinalFreeze(inode, target) && !slices.ContainsFunc(selectLinkedDirectories(inode, target.ReplacedDirectories), func(directory uint64) bool {
		return !slices.Contains(inode.Freeze.ReplacedDirectories, directory)
	})
}

// checkAbsorption returns why another sealed tree cannot replace root, or 0. EINVAL means that root has a
// copy, which would end long before that of its successor is complete.
func checkAbsorption(caller *pb.Credentials, root *pb.Inode) syscall.Errno {
	switch {
	case !MayUnseal(caller, root):
		return syscall.EPERM
	case root.Seal.CopySites != 0:
		return syscall.EINVAL
	}
	return 0
}

// CheckFreeze returns why caller can never freeze inode as target, or 0. A snapshot needs read access,
// and a replacement write access too.
func CheckFreeze(caller *pb.Credentials, inode *pb.Inode, target *pb.FreezeTarget) syscall.Errno {
	access := permission.Read
	if len(target.ReplacedDirectories) > 0 {
		access |= permission.Write
	}
	switch permit := permission.NewSubtreeCheck(caller, access); {
	case inode.Freeze.GetIsRetired() || inode.IsDraft:
		return syscall.EROFS
	case inode.Seal != nil:
		return checkAbsorption(caller, inode)
	case permit != nil && permit(permission.GetAttributes(inode)) != nil:
		return syscall.EACCES
	case caller.GetIsChecked() && access&permission.Write != 0 && inode.EntryCount > 0 && permission.NeedsOwnedChild(caller, inode.Mode, inode.Uid):
		return syscall.EACCES // The sealer could delete the tree, and with it the entries of other users.
	}
	return 0
}

func (state *machine) freezeFragments(command *pb.FreezeFragments) *Result {
	result, draft, targets := new(Result), command.Request.Draft, command.Request.Targets
	ids := ListFreezeTargets(targets)
	haveIntents := state.HaveIntents(ids)
	for index, inode := range state.GetHeaders(ids) {
		if inode == nil || haveIntents[index] || inode.Writer != nil || inode.Freeze != nil && inode.Freeze.Draft != draft ||
			HasFreeze(inode, draft, targets[index]) || CheckFreeze(command.Credentials, inode, targets[index]) != 0 {
			continue
		}
		inode.Freeze = &pb.Freeze{Draft: draft, IsFinal: isFinalFreeze(inode, targets[index])}
		if command.RecordsDirectories && !inode.Freeze.IsFinal {
			inode.Freeze.ReplacedDirectories = selectLinkedDirectories(inode, targets[index].ReplacedDirectories)
		}
		state.store.Set(makeInodeKey(inode.Id), Encode(inode))
		state.setFlag(makeKey(tableFreeze, draft, inode.Id), true)
	}
	return result
}

// ListFreezeTargets returns the fragment of each of targets.
func ListFreezeTargets(targets []*pb.FreezeTarget) []uint64 {
	ids := make([]uint64, len(targets))
	for index, target := range targets {
		ids[index] = target.GetFragment()
	}
	return ids
}

func (state *machine) thawFragments(command *pb.ThawFragments) *Result {
	for index, inode := range state.GetHeaders(command.Fragments) {
		state.setFlag(makeKey(tableFreeze, command.Draft, command.Fragments[index]), false)
		if !IsFrozen(inode) || inode.Freeze.Draft != command.Draft {
			continue
		}
		if command.IsSealed {
			inode.RetiredDirectories = append(inode.RetiredDirectories, inode.Freeze.ReplacedDirectories...)
		}
		if inode.Freeze.IsRetired = command.IsSealed && inode.Freeze.IsFinal; !inode.Freeze.IsRetired {
			inode.Freeze = nil
		} else {
			state.addSealedEntry(inode, command)
		}
		state.store.Set(makeInodeKey(inode.Id), Encode(inode))
	}
	return &Result{Fragments: command.Fragments}
}

// ListFreezingDrafts returns up to limit drafts above after for which a fragment is frozen.
func (view View) ListFreezingDrafts(after uint64, limit int) []uint64 {
	return view.listDistinctIDs(tableFreeze, after, limit)
}

// ListFrozen returns up to limit fragments that are frozen for draft.
func (view View) ListFrozen(draft uint64, limit int) (ids []uint64) {
	view.rows.Scan(makeKey(tableFreeze, draft), nil, func(key, _ []byte) bool {
		ids = append(ids, getKeyNumber(key, 1))
		return len(ids) < limit
	})
	return ids
}

// listDistinctIDs is listIDs for a table with many rows per number.
func (view View) listDistinctIDs(table byte, after uint64, limit int) (ids []uint64) {
	for next := view.listIDs(table, after, 1); len(next) > 0 && len(ids) < limit; next = view.listIDs(table, next[0], 1) {
		ids = append(ids, next[0])
	}
	return ids
}
