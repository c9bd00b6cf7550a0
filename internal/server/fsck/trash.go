package fsck

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const trashPageLength = 1024

// readTrash answers a read with FsckRead.after_trash.
func readTrash(view state.View, after uint64) *pb.FsckPage {
	entries, page, byteCount := view.ListTrashEntries(after, trashPageLength), new(pb.FsckPage), 0
	for _, entry := range entries {
		content := view.GetTrashContent(entry.Key.Number)
		record := &pb.FsckTrashEntry{
			Number: entry.Key.Number, File: entry.Inode.Id, Extents: fragment.ListReplicatedExtents(content.Slices),
			Link: entry.Link, ExpiryTimeNs: entry.ExpiryTimeNs, IsDiscarded: entry.IsDiscarded || entry.Reason == pb.TrashReason_TRASH_REASON_SEALED,
		}
		isUnindexed := func(extent *pb.Extent) bool { return extent.Site == entry.Key.Site && !view.IsInTrash(extent) }
		if len(content.InlineContent) != int(entry.Inode.InlineLength) {
			record.Damage = fmt.Sprintf("its inline length is %d, and its inline content has %d bytes", entry.Inode.InlineLength, len(content.InlineContent))
		} else if slices.ContainsFunc(record.Extents, isUnindexed) {
			record.Damage = "the index of the trash lacks one of its extents"
		}
		page.Trash = append(page.Trash, record)
		if byteCount += record.SizeVT(); byteCount >= maxPageBytes {
			break
		}
	}
	for _, site := range fragment.ListSites(math.MaxUint32) {
		if view.HasPeerTrash(site) {
			page.TrashSites |= 1 << site
		}
	}
	page.HasMore = len(page.Trash) < len(entries) || len(entries) == trashPageLength
	return page
}

// checkTrash checks that the trash entries of shard have all their extents.
func (audit *audit) checkTrash(ctx context.Context, shard uint32) {
	audit.runAtSites(func(_ int, site uint32) {
		for after, hasMore := uint64(0), true; hasMore; {
			page := audit.readPage(ctx, site, &pb.FsckRead{Shard: shard, AfterTrash: &after})
			if len(page.GetTrash()) == 0 {
				return
			}
			audit.checkTrashPage(ctx, siteShard{site, shard}, after, page.Trash)
			after, hasMore = page.Trash[len(page.Trash)-1].Number, page.HasMore
		}
	})
}

// checkTrashPage reports the extents that every reading shows as damaged, if their entry outlasts those readings.
func (audit *audit) checkTrashPage(ctx context.Context, address siteShard, after uint64, entries []*pb.FsckTrashEntry) {
	var suspects []extentSuspect
	for _, entry := range entries {
		if entry.Damage != "" {
			audit.addFinding(&finding{kind: corrupt, subject: "a trash entry of " + fragment.Format(entry.File), detail: "is inconsistent: " + entry.Damage})
		}
		for _, extent := range entry.Extents {
			if audit.removedSites&(1<<extent.Site) == 0 {
				suspects = append(suspects, extentSuspect{file: entry.File, extent: extent})
			}
		}
	}
	var replicas map[extentID]*pb.FsckReplicaCounts
	for _, delay := range recheckDelays {
		if len(suspects) == 0 || audit.sleep(ctx, delay) != nil {
			return
		}
		replicas = audit.countReplicas(ctx, suspects)
		suspects = slices.DeleteFunc(suspects, func(candidate extentSuspect) bool { return isHealthy(replicas[getExtentID(candidate.extent)]) })
	}
	isKept := map[extentID]bool{}
	for _, entry := range audit.readPage(ctx, address.site, &pb.FsckRead{Shard: address.shard, AfterTrash: &after}).GetTrash() {
		for _, extent := range entry.Extents {
			isKept[getExtentID(extent)] = true
		}
	}
	for _, candidate := range suspects {
		if id := getExtentID(candidate.extent); isKept[id] {
			found := candidate.describeReplicas(replicas[id], audit.client.GetSiteName(id.site))
			if found.subject += ", in the trash,"; isCorrupt(replicas[id]) {
				found.kind = corrupt
			}
			audit.addFinding(found)
		}
	}
}
