package shard

import (
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/placement"
)

const (
	// With fewer entries, a round trip for each is as fast as a move.
	minMovedEntryCount = 8
	// maxMovedMeanSize bounds the bytes that are copied only to be deleted.
	maxMovedMeanSize = 128 << 10
	// maxSampledFileCount bounds the files from which that mean is estimated.
	maxSampledFileCount = 256
)

// followRemoval moves a directory that a recursive removal at site has reached, without waiting for
// its base dwell time. Each entry would otherwise cost a WAN round trip. See journal/write-path.md.
func (leader *Leader) followRemoval(site uint32, remove *pb.Remove) {
	id := remove.GetDirectory()
	if !remove.GetIsRecursive() || leader.getPeer(site) == nil || fragment.IsDirectory(remove.Entry.Child) ||
		leader.view.GetInode(id).GetEntryCount() < minMovedEntryCount || !leader.demand.IsUnusedByOthers(id, site, leader.env.Now()) ||
		leader.removedDirectories.Contains(id) {
		return
	}
	leader.removedDirectories.Add(id, struct{}{})
	var fileCount, byteCount uint64
	leader.view.ScanChildren(&pb.ParentLink{Directory: id}, func(entry *pb.Entry) bool {
		fileCount, byteCount = fileCount+1, byteCount+leader.view.GetInode(entry.Child).GetSize()
		return fileCount < maxSampledFileCount
	})
	if byteCount <= fileCount*maxMovedMeanSize {
		leader.followDemand(placement.Demand{Directory: id, Site: site, Duration: placement.BaseDwell})
	}
}
