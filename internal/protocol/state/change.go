package state

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// change applies operations to copies of their inodes, and writes to the store only in commitWrites.
type change struct {
	state  *machine
	origin *pb.Origin
	timeNs int64
	// isPrepared skips the checks that were made when the intent was stored.
	isPrepared bool
	// allowsPaging is Execute.allows_paging.
	allowsPaging bool

	inodes  []*changedInode
	writes  []func()
	created uint64
	// writeOffset becomes Result.WriteOffset.
	writeOffset uint64
	// sliceEdits has an element for each file whose slices are in pages.
	sliceEdits map[uint64]*sliceEdit
	// unreferenced becomes Result.Unreferenced.
	unreferenced []*pb.ExtentClaim
	// trashEntryCount counts the entries that writes will add.
	trashEntryCount uint64
	// linkedContents has those that writes will store, by key.
	linkedContents map[string]*pb.LinkedContent
	// changedEntries becomes Result.ChangedEntries.
	changedEntries []*pb.ChildLink
}

type changedInode struct {
	*pb.Inode
	// baseVersion is the stored version.
	baseVersion uint64
	isPurged    bool
	// isAffected is false if the fragment is only checked, or the mount did not name it. A mount's floor does not cover such a fragment.
	isAffected bool
}

// codeError is a failure that has no errno.
type codeError pb.Code

func (err codeError) Error() string { return pb.Code(err).String() }

const (
	errBusy     = codeError(pb.Code_CODE_BUSY)
	errConflict = codeError(pb.Code_CODE_CONFLICT)
	errFenced   = codeError(pb.Code_CODE_FENCED)
	errNotOwner = codeError(pb.Code_CODE_NOT_OWNER)
	errOutdated = codeError(pb.Code_CODE_UNREACHABLE)
)

// makeFailure converts a codeError or a syscall.Errno.
func makeFailure(err error) *Result {
	if errno, isErrno := err.(syscall.Errno); isErrno { //nolint:errorlint // Operations never wrap errors.
		return &Result{Code: pb.Code_CODE_ERRNO, Errno: errno}
	}
	return &Result{Code: pb.Code(err.(codeError))} //nolint:errorlint // Likewise.
}

func (edit *change) loadInode(id uint64) *changedInode {
	if index := slices.IndexFunc(edit.inodes, func(inode *changedInode) bool { return inode.Id == id }); index >= 0 {
		return edit.inodes[index]
	}
	stored := edit.state.GetHeader(id)
	if stored == nil {
		return nil
	}
	edit.inodes = append(edit.inodes, &changedInode{Inode: stored, baseVersion: stored.Version})
	return edit.inodes[len(edit.inodes)-1]
}

// addWrite defers write until commitWrites.
func (edit *change) addWrite(write func()) { edit.writes = append(edit.writes, write) }

// applyOperations applies operations. An operation whose fragment is 0 is on the created fragment.
func (edit *change) applyOperations(operations []*pb.Operation) error {
	for _, operation := range operations {
		if create := operation.GetCreateInode(); create != nil {
			if err := edit.checkPermission(create.Inode, operation); err != nil {
				return err
			}
			if err := edit.createInode(operation.Fragment, create); err != nil {
				return err
			}
		}
	}
	for _, operation := range operations {
		if operation.GetCreateInode() != nil {
			continue
		}
		inode := edit.loadInode(operation.Fragment)
		if inode == nil {
			return errNotOwner
		}
		if !edit.isPrepared && FindConflict(inode.Inode, edit.state.GetIntents(inode.Id), operation, edit.origin) != NoConflict {
			return errBusy
		}
		if err := cmp.Or(edit.checkMutable(inode.Inode, operation), edit.checkPermission(inode.Inode, operation)); err != nil {
			return err
		}
		if !edit.isPrepared && operation.RequiredVersion != 0 && operation.RequiredVersion != inode.baseVersion {
			return errConflict
		}
		if required := operation.RequiredInheritanceVersion; !edit.isPrepared && required != nil && *required != inode.InheritanceVersion {
			return errBusy
		}
		dataVersion, permissions, inherited := inode.DataVersion, permission.GetAttributes(inode.Inode), getInheritance(inode.Inode)
		edit.copyToTrash(inode.Inode, operation)
		if err := edit.applyOperation(inode, operation); err != nil {
			return err
		}
		if getInheritance(inode.Inode) != inherited && edit.state.IsFormatActive(format.Version5) {
			inode.InheritanceVersion++
		}
		if !edit.precedesBaseline() {
			edit.recordExposure(inode.Inode, permissions, operation)
		}
		if inode.DataVersion != dataVersion && inode.Id != edit.created {
			clearSquashedPrivileges(edit.origin.GetCredentials(), inode.Inode)
		}
	}
	return nil
}

func (edit *change) applyOperation(inode *changedInode, operation *pb.Operation) error {
	if (operation.RequireLock || operation.GetAcquireWrite().GetRequireLock()) && !HasLock(inode.Inode, edit.origin.GetMount()) {
		return errFenced
	}
	inode.isAffected = inode.isAffected || operation.GetCheckParent() == nil && !operation.IsImplicit
	if IsLeased(operation) {
		inode.Version++
	}
	if RevokesPins(operation) {
		inode.PinSites = 0
	}
	switch kind := operation.Kind.(type) {
	case *pb.Operation_SetEntry:
		return edit.setEntry(inode.Inode, kind.SetEntry)
	case *pb.Operation_ChangeLink:
		return edit.changeLink(inode.Inode, kind.ChangeLink)
	case *pb.Operation_CheckParent:
		return checkParent(inode.Inode, kind.CheckParent)
	case *pb.Operation_SetAttributes:
		return edit.setAttributes(inode.Inode, kind.SetAttributes)
	case *pb.Operation_SetXattr:
		return edit.setXattr(inode.Inode, kind.SetXattr)
	case *pb.Operation_AcquireWrite:
		return edit.acquireWrite(inode.Inode, kind.AcquireWrite)
	case *pb.Operation_CommitWrite:
		return edit.commitWrite(inode.Inode, kind.CommitWrite)
	case *pb.Operation_WriteThrough:
		return edit.writeThrough(inode.Inode, kind.WriteThrough)
	case *pb.Operation_SetLock:
		return setLock(inode.Inode, kind.SetLock, edit.origin)
	case *pb.Operation_CommitLocks:
		commitLocks(inode.Inode, kind.CommitLocks, edit.origin)
	case *pb.Operation_RevokeLockDelegation:
		return revokeLockDelegation(inode.Inode, kind.RevokeLockDelegation)
	case *pb.Operation_RestoreLockDelegation:
		return restoreLockDelegation(inode.Inode)
	case *pb.Operation_Settle:
	case *pb.Operation_CheckCreation:
		return checkCreation(inode.Inode)
	case *pb.Operation_SetHold:
		inode.HoldSite = kind.SetHold.Site
	case *pb.Operation_SetProtection:
		return edit.setProtection(inode.Inode, kind.SetProtection)
	case *pb.Operation_SetGuard:
		return setGuard(inode.Inode, kind.SetGuard)
	case *pb.Operation_RetainTree:
		return retainTree(inode.Inode)
	case *pb.Operation_ClearRetained:
		return clearRetained(inode.Inode)
	case *pb.Operation_SetQuota:
		inode.Quota = kind.SetQuota
		if kind.SetQuota.GetByteLimit() == 0 && kind.SetQuota.GetFileLimit() == 0 {
			inode.Quota = nil
		}
	case *pb.Operation_FenceMount:
		edit.fenceMount(inode.Inode, kind.FenceMount.Mount)
	case *pb.Operation_SetPin:
		return setPin(inode.Inode, kind.SetPin)
	case *pb.Operation_AdoptExtents:
		return edit.adoptExtents(inode.Inode, kind.AdoptExtents)
	case *pb.Operation_ReplaceSlices:
		return edit.replaceSlices(inode.Inode, kind.ReplaceSlices)
	case *pb.Operation_PublishDraft:
		return edit.publishDraft(inode.Inode, kind.PublishDraft)
	case *pb.Operation_SetCopies:
		return edit.setCopies(inode.Inode, kind.SetCopies)
	case *pb.Operation_DetachSites:
		edit.detachSites(inode.Inode, kind.DetachSites)
	case *pb.Operation_Purge:
		edit.purgeOrphan(inode)
	default:
		// A recorded failure would diverge from the replicas that know the operation.
		panic(fmt.Errorf("command %d of shard %d has an operation of an unknown kind: a newer version wrote it", edit.state.index, edit.state.shard))
	}
	return nil
}

// commitWrites writes the change and returns its result.
func (edit *change) commitWrites() *Result {
	result := &Result{Created: edit.created, WriteOffset: edit.writeOffset, Unreferenced: edit.unreferenced}
	result.ChangedEntries = edit.changedEntries
	for _, write := range edit.writes {
		write()
	}
	for _, inode := range edit.inodes {
		if inode.isPurged {
			edit.state.deleteRows(inode.Inode)
		} else {
			edit.recordSlicePatch(inode, result)
			edit.storeSlices(inode.Inode)
			edit.state.store.Set(makeRowKey(inode.Id, rowInode), Encode(inode.Inode))
		}
		result.Fragments = append(result.Fragments, inode.Id)
	}
	return result
}

// purgeOrphan deletes inode if it is an orphan.
func (edit *change) purgeOrphan(inode *changedInode) {
	if !IsOrphan(inode.Inode) {
		return
	}
	inode.isPurged = true
	edit.loadAllSlices(inode.Inode)
	edit.endWriteLease(inode.Inode)
	edit.unreferenced = append(edit.unreferenced, listClaims(inode.Id, inode.Slices)...)
	edit.addWrite(func() {
		state := edit.state
		state.store.Delete(makeKey(tableOrphan, inode.Id))
		state.deleteMoveOrder(inode.Id)
		state.indexProtection(inode.Inode, false)
		if inode.Seal != nil {
			state.store.Delete(makeKey(tableIncompleteCopy, inode.Id))
		}
		if inode.Epoch == 1 {
			return // No other site has a pointer.
		}
		state.clearGatherRequest(inode.Id)
		tombstone := &pb.Pointer{Fragment: inode.Id, Epoch: inode.Epoch + 1}
		if fragment.GetHome(inode.Id) != state.site {
			state.store.Set(makeKey(tablePointer, inode.Id), Encode(tombstone))
		}
		state.appendMove(tombstone)
	})
}
