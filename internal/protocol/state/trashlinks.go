package state

import (
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The entries for the hard links of a file have one copy of its content, except the one that accounts for its extents.
//
// Invariant: LinkedContent.entry_count counts the entries with its key, and its content and the rows of its extents exist while that is not 0.

func makeLinkedContentKey(file uint64, key *pb.LinkedContentKey) []byte {
	return makeKey(tableLinkedTrash, file, key.Epoch, key.DataVersion)
}

// getLinkedContent returns nil if entry, which may be nil, uses none.
func (view View) getLinkedContent(entry *pb.TrashEntry) *pb.LinkedContent {
	if entry.GetLinkedContent() == nil {
		return nil
	}
	return getMessage[pb.LinkedContent](view, makeLinkedContentKey(entry.Inode.Id, entry.LinkedContent))
}

// addLinkedContent lets later entries of this state of inode use the content of entry.
func (edit *change) addLinkedContent(entry *pb.TrashEntry, inode *pb.Inode) {
	edit.useLinkedContent(entry, inode, &pb.LinkedContent{Number: entry.Key.Number, ExtentBytes: entry.ExtentBytes})
}

// reuseLinkedContent gives entry the content of an earlier one of this state of inode, and reports whether there is one.
func (edit *change) reuseLinkedContent(entry *pb.TrashEntry, inode *pb.Inode) bool {
	key := makeLinkedContentKey(inode.Id, &pb.LinkedContentKey{Epoch: inode.Epoch, DataVersion: inode.DataVersion})
	content := edit.linkedContents[string(key)]
	if content == nil {
		if content = getMessage[pb.LinkedContent](edit.state.View, key); content == nil {
			return false
		}
	}
	entry.ExtentBytes, entry.SharedBytes = content.ExtentBytes, content.ExtentBytes
	edit.useLinkedContent(entry, inode, content)
	return true
}

func (edit *change) useLinkedContent(entry *pb.TrashEntry, inode *pb.Inode, content *pb.LinkedContent) {
	entry.LinkedContent = &pb.LinkedContentKey{Epoch: inode.Epoch, DataVersion: inode.DataVersion}
	key := makeLinkedContentKey(inode.Id, entry.LinkedContent)
	if content.EntryCount++; edit.linkedContents == nil {
		edit.linkedContents = map[string]*pb.LinkedContent{}
	}
	edit.linkedContents[string(key)] = content
	edit.addWrite(func() { edit.state.store.Set(key, Encode(content)) })
}

// releaseLinkedContent precedes the deletion of entry. It returns the number of the content that no other entry uses, or 0.
func (state *machine) releaseLinkedContent(entry *pb.TrashEntry) uint64 {
	content := state.getLinkedContent(entry)
	if content == nil {
		return entry.Key.Number
	}
	key := makeLinkedContentKey(entry.Inode.Id, entry.LinkedContent)
	if content.EntryCount--; content.EntryCount > 0 {
		state.store.Set(key, Encode(content))
		return 0
	}
	state.store.Delete(key)
	return content.Number
}
