package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxRestoredBytes bounds what one request reads from the disk cache.
	maxRestoredBytes = 64 << 20
	// A slow disk delays a read by at most restoreTimeout, and a load by bulkRestoreTimeout.
	restoreTimeout     = 100 * time.Millisecond
	bulkRestoreTimeout = time.Second
	// revalidationBudget is the Push.byte_budget of one miss. A revalidation sends no data, so it restores
	// restoreFactor times its budget.
	revalidationBudget = 4 << 20
	restoreFactor      = 8
	// revalidationBytes is about the cost on the WAN of one unchanged fragment.
	revalidationBytes = 128
)

// saveGrants keeps the listings and the inline content of an owner's grants for later leaders. It precedes their Accept.
func (proxy *siteCache) saveGrants(grants []*pb.Grant) {
	var saved []*pb.Grant
	for _, grant := range grants {
		proxy.cache.CheckRestoredData(grant.Inode)
		if data := lease.ExtractData(grant); data != nil {
			saved = append(saved, data)
		}
	}
	if len(saved) > 0 {
		proxy.env.SaveGrants(saved)
	}
}

// restoreData fills the cache with up to maxBytes of the saved data that it lacks of ids, and returns that.
// The owner then omits it from its grants if it is current.
func (proxy *siteCache) restoreData(ids []uint64, maxBytes int, timeout time.Duration) (restored []*pb.Grant) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return proxy.cache.GetKnownDataVersion(id) != 0 })
	if len(ids) == 0 {
		return nil
	}
	proxy.awaitCallbackUntil(proxy.env.Now().Add(timeout), func(finish func()) {
		proxy.env.RestoreGrants(ids, min(maxBytes, proxy.config.CacheBudget.MaxBytes/4), func(grants []*pb.Grant) {
			restored = grants
			finish()
		})
	})
	for _, grant := range restored {
		proxy.cache.RestoreData(grant)
	}
	return restored
}

// restoreForRead prepares a read of id for its owner. An owner that omits a listing neither adds its files nor pushes
// its subdirectories, so this site revalidates them meanwhile, in the same round trip.
func (proxy *siteCache) restoreForRead(id uint64, read *pb.Read) {
	restored := proxy.restoreData([]uint64{id}, maxRestoredBytes, restoreTimeout)
	read.KnownDataVersion = proxy.cache.GetKnownDataVersion(id)
	if len(restored) > 0 && read.BringsNeighbors {
		entries := restored[0].Entries
		proxy.prefetch.pushSubdirectories(selectNeighbors(id, entries, read), proxy.config.Site, revalidationBudget)
		proxy.scheduler.Go(func() {
			proxy.revalidateFragments(proxy.listShardFiles(entries, revalidationBudget), revalidationBudget)
		})
	}
}

// revalidateTree serves a Push for this site itself: it walks the saved listings as the owner would walk its own.
func (proxy *siteCache) revalidateTree(directory uint64, budget int) {
	if !proxy.isValidID(directory) || proxy.view.IsOwned(directory) {
		return
	}
	ids := []uint64{directory}
	if restored := proxy.restoreData(ids, restoreFactor*budget, bulkRestoreTimeout); len(restored) > 0 {
		ids = append(ids, proxy.listShardFiles(restored[0].Entries, budget/2)...)
		proxy.prefetch.pushSubdirectories(restored[0].Entries, proxy.config.Site, budget-len(ids)*revalidationBytes)
	}
	proxy.revalidateFragments(ids, budget)
}

// listShardFiles returns the first files of entries that are in this shard, as many as budget can revalidate.
func (proxy *siteCache) listShardFiles(entries []*pb.Entry, budget int) (files []uint64) {
	for _, entry := range entries {
		if len(files) >= min(budget/revalidationBytes, lease.MaxLoadCount-1) {
			break
		}
		if !fragment.IsDirectory(entry.Child) && fragment.GetShard(entry.Child) == proxy.config.Shard {
			files = append(files, entry.Child)
		}
	}
	return files
}

func (proxy *siteCache) revalidateFragments(ids []uint64, budget int) {
	proxy.loadFromOwners(&pb.Load{Fragments: ids, MaxEntries: uint32(budget / expectedEntryBytes)}, pb.Class_CLASS_PREFETCH, restoreFactor*budget, false)
}
