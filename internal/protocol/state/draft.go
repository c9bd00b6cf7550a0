package state

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// createDraft stores an orphan directory with the write lease of the origin. A duplicate command
// creates another one, which nobody refers to.
func (state *machine) createDraft(command *pb.CreateDraft) *Result {
	template := command.Template
	inode := &pb.Inode{Mode: syscall.S_IFDIR | template.GetMode()&0o7777, Uid: template.GetUid(), Gid: template.GetGid(), IsDraft: true}
	if acl, _ := permission.ParseACL([]byte(permission.FindACL(template, permission.AccessACLXattr))); acl.IsExtended() {
		storeACL(inode, permission.AccessACLXattr, acl) // It decides who may move a sealed root to another directory.
	}
	var id uint64
	if caller := command.Origin.GetCredentials(); template.GetSeal() == nil {
		if caller.GetIsSquashed() && (inode.Uid != caller.Uid || caller.IsChecked && inode.Gid == 0) {
			return makeFailure(syscall.EPERM)
		}
		id = state.allocateID(inode.Mode)
	} else if number := state.advanceCounter(counterLastSealedTree, 0, 1); number <= fragment.MaxSealedTreeNumber {
		id = fragment.NewSealedRootID(state.site, state.shard, number)
	} else {
		return makeFailure(syscall.ENOSPC)
	}
	inode = NewInode(id, inode, command.TimeNs)
	(&change{origin: command.Origin}).grantWriteLease(inode)
	state.store.Set(makeInodeKey(id), Encode(inode))
	state.setFlag(makeKey(tableOrphan, id), true)
	return &Result{Created: id, EarlierSnapshots: state.recordSnapshot(command.SnapshotSource, id)}
}

// maxSnapshotHintCount bounds Inode.snapshots. More than one lets a snapshot find its base beside commands that are running or have failed.
const maxSnapshotHintCount = 4

// recordSnapshot adds draft to the snapshots of source, and returns the earlier ones that may exist. source may be 0.
func (state *machine) recordSnapshot(source, draft uint64) (earlier []uint64) {
	inode := state.GetHeader(source)
	if inode == nil || fragment.IsSealed(source) {
		return nil
	}
	earlier = slices.DeleteFunc(inode.Snapshots, func(root uint64) bool {
		stored := state.GetHeader(root) // A sealed root never leaves its home, and is in the shard of its source.
		isEnded := stored == nil || IsOrphan(stored) && !IsUndecided(stored, state.GetIntents(root))
		return fragment.GetHome(root) == state.site && isEnded
	})
	inode.Snapshots = slices.Concat([]uint64{draft}, earlier[:min(len(earlier), maxSnapshotHintCount-1)])
	state.store.Set(makeInodeKey(source), Encode(inode))
	return earlier
}

// mayFillDraft reports whether directory is a draft that the origin may still change and publish. A
// prepared operation outlasts the write lease, so IsUndecided considers intents.
func (edit *change) mayFillDraft(directory *pb.Inode) bool {
	return directory.IsDraft && (edit.isPrepared || edit.holdsWriteLease(directory, directory.Fence))
}

// IsUndecided reports whether inode, which has intents, is a draft that may still be published.
func IsUndecided(inode *pb.Inode, intents []*pb.Intent) bool {
	return inode.IsDraft && (inode.Writer != nil || len(intents) > 0)
}

func (edit *change) publishDraft(draft *pb.Inode, operation *pb.PublishDraft) error {
	if !edit.mayFillDraft(draft) {
		return errFenced
	}
	if draft.Seal = operation.Seal.CloneVT(); draft.Seal != nil {
		caller := edit.origin.GetCredentials()
		draft.Seal.TimeNs, draft.Seal.Uid, draft.Seal.IsSquashed, draft.Seal.CompleteSites = edit.timeNs, caller.GetUid(), caller.GetIsSquashed(), 0
		if draft.Seal.ReplacesRootUser = caller.GetIsSquashed() && caller.IsChecked; draft.Seal.ReplacesRootUser && draft.Uid == 0 {
			draft.Uid = caller.Uid
		}
		edit.indexIncompleteCopies(draft)
	}
	draft.IsDraft, draft.Links, draft.CtimeNs = false, []*pb.ParentLink{operation.Link}, edit.getChangeTime(draft)
	edit.endWriteLease(draft)
	edit.addLinks(draft, operation.Link)
	edit.addWrite(func() { edit.state.setFlag(makeKey(tableOrphan, draft.Id), false) })
	return nil
}

func (edit *change) setCopies(root *pb.Inode, operation *pb.SetCopies) error {
	if root.Seal == nil {
		return syscall.EINVAL
	}
	root.Seal.CopySites |= operation.CopySites
	root.Seal.CompleteSites |= operation.CompleteSites
	root.Seal.SalvagedSites |= operation.SalvagedSites
	edit.indexIncompleteCopies(root)
	return nil
}

func (edit *change) indexIncompleteCopies(root *pb.Inode) {
	edit.addWrite(func() {
		edit.state.setFlag(makeKey(tableIncompleteCopy, root.Id), root.Seal.CopySites&^root.Seal.CompleteSites != 0)
	})
}

// ListIncompleteCopies returns up to limit sealed roots above after that have a copy which is not complete.
func (view View) ListIncompleteCopies(after uint64, limit int) []uint64 {
	return view.listIDs(tableIncompleteCopy, after, limit)
}

// MayUnseal reports whether caller may unseal, remove or copy the sealed tree of root.
func MayUnseal(caller *pb.Credentials, root *pb.Inode) bool {
	return caller.GetUid() == 0 || caller.Uid == root.Uid || caller.Uid == root.Seal.GetUid()
}
