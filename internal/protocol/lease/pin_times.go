package lease

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxPinnedTimesCount bounds Cache.pinnedTimes.
const maxPinnedTimesCount = 1 << 14

// directoryTimes is the part of a directory's inode that changes without a revocation of its path pins.
type directoryTimes struct {
	version, entryCount       uint64
	atimeNs, mtimeNs, ctimeNs int64
	subdirectoryCount         uint32
}

// recordPinnedTimes keeps answers from a path pin from going back behind any grant that the holder has
// received, with or without a lease. A pin is newer than every grant that does not list it in pin_sites.
func (cache *Cache) recordPinnedTimes(grant *pb.Grant) {
	inode := grant.Inode
	if inode.GetPinSites() == 0 {
		return
	}
	if cache.pinnedTimes == nil {
		cache.pinnedTimes, _ = simplelru.NewLRU[uint64, directoryTimes](maxPinnedTimesCount, nil) // Fails only for a size below 1.
	}
	if newest, found := cache.pinnedTimes.Get(inode.Id); !found || newest.version < inode.Version {
		cache.pinnedTimes.Add(inode.Id, directoryTimes{inode.Version, inode.EntryCount, inode.AtimeNs, inode.MtimeNs, inode.CtimeNs, inode.SubdirectoryCount})
		if leased := cache.objects[fragment.GetPinKey(inode.Id)]; leased != nil {
			leased.pin = &pb.Grant{Inode: cache.AdvancePinnedTimes(leased.pin.Inode), OwnerSite: leased.pin.OwnerSite}
		}
	}
	if grant.IsPinned {
		grant.Inode = cache.AdvancePinnedTimes(inode)
	}
}

// AdvancePinnedTimes returns pinned, or a copy with the newer times and counts of a grant that Accept has processed.
func (cache *Cache) AdvancePinnedTimes(pinned *pb.Inode) *pb.Inode {
	if cache.pinnedTimes == nil {
		return pinned
	}
	newest, found := cache.pinnedTimes.Get(pinned.Id)
	if !found || newest.version <= pinned.Version {
		return pinned
	}
	advanced := pinned.CloneVT()
	advanced.Version, advanced.EntryCount, advanced.SubdirectoryCount = newest.version, newest.entryCount, newest.subdirectoryCount
	advanced.AtimeNs, advanced.MtimeNs, advanced.CtimeNs = newest.atimeNs, newest.mtimeNs, newest.ctimeNs
	return advanced
}
