package state

import (
	"bytes"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// allocateID returns a new ID. A failed command may leave a gap in the sequence.
func (state *machine) allocateID(mode uint32) uint64 {
	sequence := state.advanceCounter(counterLastSequence, 0, 1)
	return fragment.NewID(state.site, state.shard, sequence, mode&syscall.S_IFMT == syscall.S_IFDIR)
}

// NewInode returns the first state of the fragment id, with the mode, owners and link of template.
func NewInode(id uint64, template *pb.Inode, timeNs int64) *pb.Inode {
	inode := template.CloneVT()
	inode.Id, inode.Epoch, inode.Version, inode.DataVersion = id, 1, 1, 1
	inode.AtimeNs, inode.MtimeNs, inode.CtimeNs = timeNs, timeNs, timeNs
	return inode
}

func (edit *change) createInode(id uint64, create *pb.CreateInode) error {
	if id == 0 {
		id = edit.state.allocateID(create.Inode.Mode)
	} else if edit.state.IsOwned(id) || edit.state.GetPointer(id) != nil {
		return errFenced
	}
	inode := NewInode(id, create.Inode, edit.timeNs)
	if len(create.InlineContent) > 0 {
		inode.Size = max(inode.Size, uint64(len(create.InlineContent)))
		edit.setContent(inode, create.InlineContent)
	}
	if create.KeepsTimes {
		inode.AtimeNs, inode.MtimeNs = create.Inode.AtimeNs, create.Inode.MtimeNs
	}
	if create.AcquireWrite {
		edit.grantWriteLease(inode)
	}
	if edit.addLinks(inode, inode.Links...); inode.IsLinkable {
		edit.addWrite(func() { edit.state.setFlag(makeKey(tableOrphan, id), true) })
	}
	edit.inodes = append(edit.inodes, &changedInode{Inode: inode})
	edit.created = id
	return nil
}

// addLinks indexes new links of inode and requests the pathPins that they need.
func (edit *change) addLinks(inode *pb.Inode, links ...*pb.ParentLink) {
	edit.addWrite(func() {
		edit.state.indexLinks(inode, links, true)
		for _, link := range links {
			if !edit.state.IsOwned(link.Directory) {
				edit.state.requestPins([]*pb.ParentLink{link})
			}
		}
	})
}

func (edit *change) setEntry(directory *pb.Inode, operation *pb.SetEntry) error {
	entry := operation.Entry.CloneVT()
	if operation.NamesCreated {
		entry.Child = edit.created
	}
	current := edit.state.GetEntry(directory.Id, entry.Name)
	switch {
	case !fragment.IsDirectory(directory.Id):
		return syscall.ENOTDIR
	case operation.Fence != 0 && !edit.isReservedBy(directory, operation.Fence, entry.Child):
		return errFenced
	case IsOrphan(directory) && !edit.mayFillDraft(directory):
		return syscall.ENOENT
	case current.Child != operation.ExpectedChild && operation.NamesCreated:
		return syscall.EEXIST
	case current.Child != operation.ExpectedChild:
		return errConflict
	}
	countEntry(directory, current, -1)
	countEntry(directory, entry, 1)
	edit.updateRemovalRun(directory, operation)
	if directory.DataVersion++; operation.IsRelink && (current.Child != 0 || !edit.hasOtherName(directory.Id, entry)) {
		directory.RelinkVersion = directory.DataVersion
	}
	edit.recordNameVersion(directory, entry)
	edit.changedEntries = append(edit.changedEntries, &pb.ChildLink{Directory: directory.Id, Entry: entry})
	timeNs := edit.getChangeTime(directory)
	if operation.Fence != 0 {
		timeNs = max(edit.timeNs, directory.CtimeNs) // Buffered creates arrive in any order.
	}
	directory.MtimeNs, directory.CtimeNs = timeNs, timeNs
	edit.addWrite(func() { edit.state.storeEntry(directory.Id, entry) })
	return nil
}

// hasOtherName reports whether this shard knows another name of entry.Child in directory. No listing of it misses that child then.
func (edit *change) hasOtherName(directory uint64, entry *pb.Entry) bool {
	return slices.ContainsFunc(edit.state.GetHeader(entry.Child).GetLinks(), func(link *pb.ParentLink) bool {
		return link.Directory == directory && !bytes.Equal(link.Name, entry.Name)
	})
}

// checkEntryCounts follows all operations, so that a rename within a full directory succeeds.
func (edit *change) checkEntryCounts() error {
	for _, inode := range edit.inodes {
		if inode.EntryCount > fragment.MaxEntryCount && inode.EntryCount > edit.state.GetHeader(inode.Id).EntryCount {
			return syscall.ENOSPC
		}
	}
	return nil
}

func countEntry(directory *pb.Inode, entry *pb.Entry, delta int) {
	if entry.Child != 0 {
		directory.EntryCount += uint64(delta)
	}
	if fragment.IsDirectory(entry.Child) {
		directory.SubdirectoryCount += uint32(delta)
	}
}

func (edit *change) changeLink(inode *pb.Inode, operation *pb.ChangeLink) error {
	addedIndex := len(inode.Links)
	if removed := operation.Removed; removed != nil {
		index := slices.IndexFunc(inode.Links, func(link *pb.ParentLink) bool {
			return link.Directory == removed.Directory && bytes.Equal(link.Name, removed.Name)
		})
		if index < 0 {
			return errConflict
		}
		inode.Links = slices.Delete(inode.Links, index, index+1)
		if addedIndex--; edit.state.IsFormatActive(format.Version5) {
			addedIndex = index // A file counts in the directory of its first link, which a rename must not change for another link's.
		}
		edit.addWrite(func() { edit.state.indexLinks(inode, []*pb.ParentLink{removed}, false) })
	} else if err := checkHardLink(inode); err != nil {
		return err
	}
	if added := operation.Added; added != nil {
		inode.Links = slices.Insert(inode.Links, addedIndex, added)
		edit.addLinks(inode, added)
	}
	if inode.NameVersion = 0; len(inode.Links) == 1 {
		inode.NameVersion = operation.NameVersion
	}
	if inode.IsLinkable {
		inode.IsLinkable = false
		edit.addWrite(func() { edit.state.setFlag(makeKey(tableOrphan, inode.Id), false) })
	}
	updateRetirement(inode)
	if IsOrphan(inode) {
		if inode.IsDetached = inode.EntryCount > 0; inode.IsDetached && !operation.DetachesTree {
			return syscall.ENOTEMPTY
		}
		edit.addWrite(func() { edit.state.setFlag(makeKey(tableOrphan, inode.Id), true) })
	}
	inode.CtimeNs = edit.getChangeTime(inode)
	return nil
}

func checkHardLink(inode *pb.Inode) error {
	switch {
	case fragment.IsDirectory(inode.Id):
		return syscall.EPERM
	case IsOrphan(inode) && !inode.IsLinkable:
		return syscall.ENOENT
	case len(inode.Links) >= fragment.MaxLinkCount:
		return syscall.EMLINK
	}
	return nil
}

func checkCreation(directory *pb.Inode) error {
	switch {
	case !fragment.IsDirectory(directory.Id):
		return syscall.ENOTDIR
	case IsOrphan(directory):
		return syscall.ENOENT
	}
	return nil
}

func checkParent(directory *pb.Inode, operation *pb.CheckParent) error {
	if !HasParent(directory, operation.Parent) {
		return errConflict
	}
	return nil
}

// HasParent reports whether the link of directory is in parent.
func HasParent(directory *pb.Inode, parent uint64) bool {
	return len(directory.GetLinks()) == 1 && directory.Links[0].Directory == parent
}
