package shard

import (
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Trash entries with extents at another site, as after the removal of a large file during its move. That site counts those
// as its trash, and has the entries discarded when it needs the space.

// unknownMaxExtentBytes exceeds any demand, and does not overflow in a sum over all shards and sites.
const unknownMaxExtentBytes = 1 << 46

// readContent returns nil if the entry with key has been discarded or lost. isKnown is false if its site does not answer.
func (trash *trashManager) readContent(key *pb.TrashKey) (content *pb.TrashContent, isKnown bool) {
	request := &pb.TrashRequest{Site: key.Site, Kind: &pb.TrashRequest_ReadContent{ReadContent: key.Number}}
	var reply *pb.Reply
	switch {
	case key.Site == trash.config.Site:
		reply = trash.serveLocalRequest(request, key.Site)
	case trash.peers.isRemoved(key.Site):
		return nil, true
	case trash.peers.getPeer(key.Site) == nil:
		return nil, false
	default:
		reply = trash.callPeer(request)
	}
	return reply.GetTrash().GetContent(), reply.Code == pb.Code_CODE_OK || reply.Errno == uint32(syscall.ENOENT)
}

// keepForeignExtents overrules the verdicts that release an extent which an entry of another site has at audit.Site.
// inodes has the headers, or nil, from which the verdicts were decided.
func (trash *trashManager) keepForeignExtents(audit *pb.AuditExtents, inodes map[uint64]*pb.Inode, verdicts []pb.ExtentVerdict) {
	type entryExtents struct {
		isUsed  map[fragment.ExtentID]bool
		isKnown bool
	}
	if audit.IgnoresTrash {
		trash.releaseOrphanExtents(audit, inodes, verdicts)
		return
	}
	entries := map[*pb.TrashKey]*entryExtents{}
	for index, claim := range audit.Claims {
		for _, key := range inodes[claim.File].GetForeignTrash() {
			if key.Site == audit.Site || !isReleased(verdicts[index]) {
				continue
			}
			if entries[key] == nil {
				content, isKnown := trash.readContent(key)
				entries[key] = &entryExtents{map[fragment.ExtentID]bool{}, isKnown}
				for _, slice := range content.GetSlices() {
					if slice.Extent.Site == audit.Site {
						entries[key].isUsed[fragment.GetExtentID(slice.Extent)] = true
					}
				}
			}
			if entry := entries[key]; !entry.isKnown || entry.isUsed[fragment.GetExtentID(claim.Extent)] {
				verdicts[index] = pb.ExtentVerdict_EXTENT_VERDICT_KEEP
			}
		}
	}
}

// releaseOrphanExtents predicts the deletion of the orphans that only wait for an entry. It cannot tell that one is still open.
func (trash *trashManager) releaseOrphanExtents(audit *pb.AuditExtents, inodes map[uint64]*pb.Inode, verdicts []pb.ExtentVerdict) {
	for index, claim := range audit.Claims {
		if inode := inodes[claim.File]; waitsForTrash(inode) && inode.Writer == nil {
			verdicts[index] = pb.ExtentVerdict_EXTENT_VERDICT_FREE
		}
	}
}

// waitsForTrash reports whether inode, which may be nil, is an orphan that must outlast some entry.
func waitsForTrash(inode *pb.Inode) bool {
	return len(inode.GetForeignTrash()) > 0 && len(inode.Links) == 0
}

// suggestLocalAudits hints that this site does not need its copies of claims, which name another.
func (term *termContext) suggestLocalAudits(claims []*pb.ExtentClaim) {
	for _, claim := range claims {
		claim.Extent = claim.Extent.CloneVT()
		claim.Extent.Site = term.config.Site
	}
	term.suggestAudits(claims)
}

// removeNeededFiles returns orphans without those that must still answer audits for an entry. An orphan gets no further entry.
func (trash *trashManager) removeNeededFiles(orphans []uint64) (unneeded []uint64) {
	inodes := trash.view.GetHeaders(orphans)
	var keys []*pb.TrashKey
	for _, inode := range inodes {
		keys = append(keys, inode.GetForeignTrash()...)
	}
	sites, numbersBySite := groupTrashKeys(keys)
	trash.scheduler.RunAll(len(sites), func(index int) {
		numbersBySite[sites[index]] = trash.findExisting(sites[index], numbersBySite[sites[index]])
	})
	mayExist := func(key *pb.TrashKey) bool {
		_, isFound := slices.BinarySearch(numbersBySite[key.Site], key.Number)
		return isFound
	}
	for index, inode := range inodes {
		if inode != nil && len(inode.Links) == 0 && !slices.ContainsFunc(inode.ForeignTrash, mayExist) {
			unneeded = append(unneeded, orphans[index])
		}
	}
	return unneeded
}

// groupTrashKeys returns the sites of keys and the numbers for each, both sorted.
func groupTrashKeys(keys []*pb.TrashKey) (sites []uint32, numbersBySite map[uint32][]uint64) {
	numbersBySite = map[uint32][]uint64{}
	for _, key := range keys {
		numbersBySite[key.GetSite()] = append(numbersBySite[key.GetSite()], key.GetNumber())
	}
	for _, numbers := range numbersBySite {
		slices.Sort(numbers)
	}
	return slices.Sorted(maps.Keys(numbersBySite)), numbersBySite
}

// findExisting returns those of numbers whose entries at site exist, or may do so for lack of an answer.
func (trash *trashManager) findExisting(site uint32, numbers []uint64) []uint64 {
	if trash.peers.getPeer(site) == nil || !trash.IsFormatActive(format.Version5) {
		return slices.DeleteFunc(numbers, func(number uint64) bool {
			if site == trash.config.Site {
				return trash.view.GetTrashEntry(number) == nil
			}
			content, isKnown := trash.readContent(&pb.TrashKey{Site: site, Number: number})
			return content == nil && isKnown
		})
	}
	reply := trash.callPeer(&pb.TrashRequest{Site: site, Kind: &pb.TrashRequest_FindExisting{FindExisting: &pb.TrashNumbers{Numbers: numbers}}})
	if reply.Code != pb.Code_CODE_OK {
		return numbers
	}
	return reply.GetTrash().GetExistingNumbers()
}

// listForeignUsage returns what the entries of each reachable site keep here.
func (trash *trashManager) listForeignUsage() (usage []*pb.TrashUsage) {
	for _, peer := range trash.peers.all {
		if byteCount := trash.peers.getSpace(peer.site).GetForeignTrashBytes(); byteCount > 0 {
			usage = append(usage, &pb.TrashUsage{Site: peer.site, ExtentBytes: byteCount, MaxExtentBytes: unknownMaxExtentBytes})
		}
	}
	return usage
}

// listForeignCandidates lists the entries with extents at site.
func (trash *trashManager) listForeignCandidates(list *pb.ListDiscardCandidates, site uint32, reply *pb.TrashReply) {
	if list.GetClass() != pb.DiscardClass_DISCARD_CLASS_LAST_VERSION {
		return
	}
	byteCount := 0
	for numbers := trash.view.ListForeignTrash(list.After, scanBatchSize); len(numbers) > 0; numbers = trash.view.ListForeignTrash(numbers[len(numbers)-1], scanBatchSize) {
		for _, number := range numbers {
			entry := trash.view.GetTrashEntry(number)
			if entry.ForeignSites&(1<<site) == 0 {
				continue
			}
			if reply.HasMore = len(reply.Candidates) >= max(1, int(list.MaxCount)) || byteCount >= maxListedTrashBytes; reply.HasMore {
				return
			}
			candidate := &pb.DiscardCandidate{Number: number, TimeNs: entry.TimeNs, Extents: trash.listCandidateExtents(entry, site), KeepsOrphan: keepsOrphan(entry)}
			for _, extent := range candidate.Extents {
				candidate.ExtentBytes += uint64(extent.Length)
			}
			reply.Candidates, byteCount = append(reply.Candidates, candidate), byteCount+candidate.SizeVT()
		}
	}
}

func keepsOrphan(entry *pb.TrashEntry) bool {
	return entry.ForeignSites != 0 && entry.Reason != pb.TrashReason_TRASH_REASON_TRUNCATED
}

// discardForeignEntries ignores a failure, because the node then still lacks the space and asks again.
func (trash *trashManager) discardForeignEntries(keys []*pb.TrashKey) {
	sites, numbersBySite := groupTrashKeys(keys)
	trash.scheduler.RunAll(len(sites), func(index int) {
		if site := sites[index]; trash.peers.getPeer(site) != nil {
			trash.callPeer(&pb.TrashRequest{Site: site, Kind: &pb.TrashRequest_Discard{Discard: &pb.DiscardTrash{Emptied: numbersBySite[site]}}})
		}
	})
}

// discardLegacyForeignEntry discards an entry that takes space at another site which has none left, and cannot ask for that until format 5 is active.
func (trash *trashManager) discardLegacyForeignEntry() {
	if trash.IsFormatActive(format.Version5) {
		return
	}
	isShortOfSpace := func(site uint32) bool {
		return trash.peers.getPeer(site) != nil && trash.peers.getSpace(site) != nil && trash.peers.getSpace(site).MoveCapacityBytes == 0
	}
	for _, number := range trash.view.ListForeignTrash(0, scanBatchSize) {
		if slices.ContainsFunc(fragment.ListSites(trash.view.GetTrashEntry(number).GetForeignSites()), isShortOfSpace) {
			trash.discardEntries(&pb.DiscardTrash{Numbers: []uint64{number}})
			return // The site reports its space again before the next one.
		}
	}
}
