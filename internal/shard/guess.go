package shard

import (
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/lease"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// maxGuessScan bounds the files that recallGuesses examines in one directory.
const maxGuessScan = 4096

// recallGuesses is called before a mutation of origin recalls the leases on ids. A peer that has one of
// them, and has never used its directory, only prefetched it. Its leases on the directory's other files
// are recalled in the same round trip, so that their first saves need none. See journal/prefetch.md.
func (leader *Leader) recallGuesses(ids []uint64, origin *pb.Origin) {
	if origin.GetSite() != leader.config.Site {
		return
	}
	for _, peer := range leader.peers {
		session := leader.table.GetSession(lease.Holder{Site: peer.site})
		for _, id := range ids {
			if session == nil || session.GetStamp(id) == 0 {
				continue
			}
			directory := id
			if links := leader.view.GetInode(id).GetLinks(); !fragment.IsDirectory(id) && len(links) > 0 {
				directory = links[0].Directory
			}
			if !leader.demand.HasUsed(directory, peer.site) {
				leader.recallFiles(session, directory, id)
			}
		}
	}
}

// recallFiles recalls the leases of session on the owned files of directory, except that on spared.
func (leader *Leader) recallFiles(session *lease.Session, directory, spared uint64) {
	scannedCount := 0
	leader.view.ScanChildren(&pb.ParentLink{Directory: directory}, func(entry *pb.Entry) bool {
		if file := entry.Child; !fragment.IsDirectory(file) && file != spared && leader.table.RecallHolder(session, file) {
			leader.status.RecallCount++
		}
		scannedCount++
		return scannedCount < maxGuessScan
	})
}
