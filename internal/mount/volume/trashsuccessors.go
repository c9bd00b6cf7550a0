package volume

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A seal or an unseal replaces a tree by one with other IDs, and the entries from before name the old ones. So the entry of the old top
// takes the link that its last successor has now, and their paths follow its renames.

// loadReplacedTops completes a new index.
func (index *trashIndex) loadReplacedTops(ctx context.Context) error {
	entries, err := index.fetchEntries(ctx, []uint64{fragment.ReplacedTopsID}, "")
	if delete(index.shards, fragment.ReplacedTopsID); err != nil || len(entries) == 0 {
		return err
	}
	successors := map[uint64]uint64{}
	for _, entry := range entries {
		successors[entry.Inode.Id] = entry.Successor
	}
	entries = slices.DeleteFunc(entries, func(entry *pb.TrashEntry) bool { return fragment.IsSealed(entry.Inode.Id) })
	var lastSuccessors []uint64
	for _, entry := range entries {
		for successors[entry.Successor] != 0 { // Each successor is a new fragment, so there is no cycle.
			entry.Successor = successors[entry.Successor]
		}
		lastSuccessors = append(lastSuccessors, entry.Successor)
	}
	grants, err := index.inspectDirectories(ctx, slices.Compact(slices.Sorted(slices.Values(lastSuccessors))), pb.Descent_DESCENT_NONE)
	inodes := map[uint64]*pb.Inode{}
	for _, grant := range grants {
		inodes[grant.Inode.Id] = grant.Inode
	}
	for _, entry := range entries {
		followSuccessor(entry, inodes[entry.Successor])
		directory := entry.Link.Directory
		index.replacedTops[directory] = append(index.replacedTops[directory], entry)
		if index.shards[directory] == nil { // A search must reach it.
			index.shards[directory] = []trashShard{}
		}
	}
	return err
}

// followSuccessor keeps the link of entry if successor is nil or has none. A move counts as one of the replaced directory.
func followSuccessor(entry *pb.TrashEntry, successor *pb.Inode) {
	links, top := successor.GetLinks(), entry.Inode
	if len(links) == 0 || proto.Equal(links[0], entry.Link) {
		return
	}
	if links[0].Directory != entry.Link.Directory {
		top.OpeningTimeNs, top.ExposureTimeNs = new(fragment.GetOpeningTime(top)), max(top.ExposureTimeNs+1, entry.TimeNs, successor.ExposureTimeNs)
	}
	entry.Link, entry.DirectoryVersion = links[0], 0
}

// listReplacedTops is listEntries for the entries with a successor.
func (index *trashIndex) listReplacedTops(directories []uint64, name string) (entries []*pb.TrashEntry) {
	for _, directory := range directories {
		for _, entry := range index.replacedTops[directory] {
			if name == "" || name == string(entry.Link.Name) {
				entries = append(entries, entry.CloneVT())
			}
		}
	}
	return entries
}
