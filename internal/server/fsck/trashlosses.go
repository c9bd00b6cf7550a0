package fsck

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// trashLosses has the trash entries that the removal of some sites would lose.
type trashLosses struct {
	mutex sync.Mutex
	names []lookupKey
	// entryCount also counts those that names lacks. lastExpiryTimeNs is 0 if no node has sent one.
	entryCount       int
	lastExpiryTimeNs int64
	// announcedSites is the bit set of the sites that have told another one of entries.
	announcedSites uint32
}

// reportTrashLosses writes the trash entries that are, or have bytes, at Recovery.removedSites. It returns the number of losses
// without a line of their own. The whole trash of a site that does not serve is one.
func (recovery *Recovery) reportTrashLosses(ctx context.Context, sites []admin.SiteStatus) (unlistedCount int, err error) {
	losses, config := new(trashLosses), recovery.client.GetConfig()
	for _, site := range sites {
		if recovery.skippedSites&(1<<site.Number) != 0 {
			continue
		}
		if format.Decode(site.Map.GetFormats().GetActive()) < format.Version5 && config.TrashRetention.Duration != 0 { // No site has announced anything.
			losses.announcedSites |= recovery.skippedSites
		}
		if err := recovery.RunAll(int(config.ShardCount), func(shard int) error {
			return recovery.scanTrash(ctx, siteShard{site.Number, uint32(shard)}, losses)
		}); err != nil {
			return 0, err
		}
	}
	if err := recovery.reportPaths(ctx, labelInTrash, losses.names, nil); err != nil {
		return 0, err
	}
	var summary string
	if unlistedCount = losses.entryCount - len(losses.names); losses.entryCount > 0 {
		summary = fmt.Sprintf("the trash would lose %d entries", losses.entryCount)
		if losses.lastExpiryTimeNs != 0 {
			summary += ", of which the last expires at " + time.Unix(0, losses.lastExpiryTimeNs).Format(time.DateTime)
		}
		summary += "\n"
	}
	for _, site := range sites {
		if losses.announcedSites&recovery.skippedSites&(1<<site.Number) != 0 {
			summary += fmt.Sprintf("%s: the entries of %s, which can be listed only while it runs\n", labelInTrash, site.Name)
			unlistedCount++
		}
	}
	_, err = fmt.Fprint(recovery.Output, summary)
	return unlistedCount, err
}

func (recovery *Recovery) scanTrash(ctx context.Context, target siteShard, losses *trashLosses) error {
	isRemoved := func(site uint32) bool { return recovery.removedSites&(1<<site) != 0 }
	for after, hasMore := uint64(0), true; hasMore; {
		page, err := recovery.readShard(ctx, target, &pb.FsckRead{AfterTrash: new(after)})
		if err != nil {
			return err
		}
		losses.mutex.Lock()
		losses.announcedSites |= page.GetTrashSites()
		for _, entry := range page.GetTrash() {
			after = entry.Number
			isLost := isRemoved(target.site) || slices.ContainsFunc(entry.Extents, func(extent *pb.Extent) bool { return isRemoved(extent.Site) })
			if hasExpired := entry.ExpiryTimeNs != 0 && entry.ExpiryTimeNs <= clock.GetWallTime().UnixNano(); !isLost || entry.IsDiscarded || hasExpired {
				continue
			}
			losses.entryCount, losses.lastExpiryTimeNs = losses.entryCount+1, max(losses.lastExpiryTimeNs, entry.ExpiryTimeNs)
			if entry.Link != nil && len(losses.names) < maxListedLossCount {
				losses.names = append(losses.names, lookupKey{entry.Link.Directory, string(entry.Link.Name)})
			}
		}
		losses.mutex.Unlock()
		hasMore = page.GetHasMore()
	}
	return nil
}
