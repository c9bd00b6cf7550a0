package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	// maxLossScanCount bounds the scans that look for the fragments which have moved during the earlier ones.
	maxLossScanCount = 3
	// maxListedLossCount bounds the memory of a scan of a large site that still runs.
	maxListedLossCount = 1 << 20
)

const (
	labelOwned      reportLabel = "owned by the site"
	labelStored     reportLabel = "has bytes only at the site"
	labelUnfinished reportLabel = "in a handoff or transaction"
	labelInTrash    reportLabel = "in the trash of the site"
	// labelOpenAt precedes the name of a site.
	labelOpenAt reportLabel = "unlinked, but open at "
)

// lossSet has what the removal of some sites would lose. The mutex of the audit that adds to it guards it.
type lossSet struct {
	// siteMask is the bit set of those sites, and earlierSites that of the sites which were removed before.
	siteMask, earlierSites uint32
	labels                 map[lookupKey]reportLabel
	// openLabels has the label of each fragment that a mount of a remaining site has open.
	openLabels map[uint64]reportLabel
	// omittedCount counts the additions beyond maxListedLossCount in the last scan.
	omittedCount int
}

// ListLosses writes one line to output for each name that the removal of the sites in the bit set siteMask would
// lose or damage, and returns their number. It changes nothing. sites has the statuses of all sites.
//
// If one of those sites does not serve, what it owns is known only from the entries and links of the others. A
// listed directory then stands for all that the site owns below it.
func ListLosses(ctx context.Context, client *admin.Client, sites []admin.SiteStatus, siteMask uint32, output io.Writer) (lossCount int, err error) {
	recovery := NewRecovery(client, output)
	losses := &lossSet{siteMask: siteMask, earlierSites: recovery.removedSites, labels: map[lookupKey]reportLabel{}}
	recovery.removedSites = siteMask
	for _, site := range sites {
		isServing := site.IsReachable && site.Suspension == "" && len(site.LeaderlessShards) == 0
		if !isServing && siteMask&(1<<site.Number) == 0 {
			return 0, fmt.Errorf("site %q does not serve: check \"roamfs status\"", site.Name)
		}
		if !isServing {
			recovery.skippedSites |= 1 << site.Number
		}
	}
	if losses.openLabels, err = recovery.findOpenFiles(ctx, sites); err != nil {
		return 0, err
	}
	if err := recovery.scanForLosses(ctx, losses); err != nil {
		return 0, err
	}
	openLabels := slices.Compact(slices.Sorted(maps.Values(losses.openLabels)))
	for _, label := range append([]reportLabel{labelOwned, labelStored, labelUnfinished}, openLabels...) {
		names := slices.DeleteFunc(slices.Collect(maps.Keys(losses.labels)), func(name lookupKey) bool { return losses.labels[name] != label })
		err = errors.Join(err, recovery.reportPaths(ctx, label, names, nil))
	}
	if losses.omittedCount > 0 {
		_, writeErr := fmt.Fprintf(output, "and %d more\n", losses.omittedCount)
		err = errors.Join(err, writeErr)
	}
	unlistedCount, trashErr := recovery.reportTrashLosses(ctx, sites)
	return len(recovery.isReported) + losses.omittedCount + unlistedCount, errors.Join(err, trashErr)
}

// scanForLosses repeats the audit until its runs have together verified every name. What a handoff or a transaction
// hides from all of them counts as lost: those with a silent site do not end.
func (recovery *Recovery) scanForLosses(ctx context.Context, losses *lossSet) error {
	var unverified *unverifiedSet
	for scanCount := 0; scanCount < maxLossScanCount && (unverified == nil || !unverified.isEmpty()); scanCount++ {
		audit := recovery.newAudit()
		audit.losses, losses.omittedCount = losses, 0
		if _, err := audit.scanCluster(ctx); err != nil {
			return err
		}
		if err := audit.checkCompleteness(); err != nil {
			return err
		}
		if err := recovery.addLostOwners(ctx, losses, audit.damage.names); err != nil {
			return err
		}
		audit.damage.unverified.intersectWith(unverified)
		unverified = audit.damage.unverified
	}
	for name := range unverified.edges {
		losses.addNames(labelUnfinished, name.listKeys()[0])
		delete(unverified.fragments, name.child) // Without an owner, it has no other path.
	}
	losses.addNames(labelUnfinished, makeSelfNames(slices.Collect(maps.Keys(unverified.fragments)))...)
	return nil
}

// addLostOwners adds the root and the ends of names that a site owns which was not scanned.
func (recovery *Recovery) addLostOwners(ctx context.Context, losses *lossSet, names []damagedName) error {
	candidates := map[lookupKey]uint64{{fragment: fragment.RootID}: fragment.RootID}
	for _, name := range names {
		if name.isChildLost {
			candidates[name.listKeys()[0]] = name.child
		}
		if name.isDirectoryLost {
			candidates[lookupKey{fragment: name.directory}] = name.directory
		}
	}
	isLost, err := recovery.findLostFragments(ctx, slices.AppendSeq(slices.Collect(maps.Values(candidates)), maps.Keys(losses.openLabels)))
	if err != nil {
		return err
	}
	isNamed, hasLostDirectory := map[uint64]bool{}, false
	for name, id := range candidates {
		if isNamed[id] = true; isLost[id] {
			losses.addNames(labelOwned, name)
			hasLostDirectory = hasLostDirectory || fragment.IsDirectory(id)
		}
	}
	for id, label := range losses.openLabels {
		if isLost[id] && !isNamed[id] && !hasLostDirectory { // A listed directory may have its name.
			losses.addNames(label, lookupKey{fragment: id})
		}
	}
	return nil
}

// findLostFragments returns the set of those of ids that a site owns which was not scanned, and that have no complete copy.
func (recovery *Recovery) findLostFragments(ctx context.Context, ids []uint64) (map[uint64]bool, error) {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	current, err := recovery.readFragments(ctx, ids)
	if err != nil {
		return nil, err
	}
	isLost := map[uint64]bool{}
	for _, id := range ids {
		if !current.isLost(lookupKey{fragment: id}) {
			continue
		}
		hasCopy, err := recovery.hasCompleteCopy(ctx, current.getSites(id))
		if err != nil {
			return nil, err
		}
		isLost[id] = !hasCopy
	}
	return isLost, nil
}

// findOpenFiles returns lossSet.openLabels.
func (recovery *Recovery) findOpenFiles(ctx context.Context, sites []admin.SiteStatus) (map[uint64]reportLabel, error) {
	labels := map[uint64]reportLabel{}
	for _, site := range sites {
		if recovery.removedSites&(1<<site.Number) != 0 {
			continue
		}
		pages := make([]*pb.FsckPage, recovery.client.GetConfig().ShardCount)
		if err := recovery.RunAll(len(pages), func(shard int) (err error) {
			pages[shard], err = recovery.readShard(ctx, siteShard{site.Number, uint32(shard)}, &pb.FsckRead{ListsOpenFiles: true})
			return err
		}); err != nil {
			return nil, err
		}
		for _, page := range pages {
			for _, id := range page.GetOpenFiles() {
				labels[id] = labelOpenAt + reportLabel(site.Name)
			}
		}
	}
	return labels, nil
}

// hasCompleteCopy reports whether one of sites has a pin on a sealed root and all its extents, from which a repair
// would restore it. The pin does not tell, because it may be older than the completion of the copy.
func (recovery *Recovery) hasCompleteCopy(ctx context.Context, sites observation) (bool, error) {
	for _, stored := range sites {
		pin := cmp.Or(stored.record.GetPin(), stored.record.GetRevokedPin())
		if pin.GetSeal() == nil {
			continue
		}
		var expectedCount uint64
		for _, share := range pin.Seal.Shares {
			expectedCount += share.ExtentCount
		}
		storedCount, err := recovery.countReferences(ctx, stored.site, pin.Id)
		if err != nil || storedCount >= expectedCount {
			return err == nil, err
		}
	}
	return false, nil
}

// countReferences returns the number of extents that site has finished storing for the sealed root.
func (recovery *Recovery) countReferences(ctx context.Context, site uint32, root uint64) (uint64, error) {
	var storedCount atomic.Uint64
	err := recovery.RunAll(int(recovery.client.GetConfig().ShardCount), func(shard int) error {
		for after, hasMore := (&pb.Reference{Holder: root}), true; hasMore && after.Holder == root; {
			page, err := recovery.readShard(ctx, siteShard{site, uint32(shard)}, &pb.FsckRead{AfterReference: after})
			if err != nil {
				return err
			}
			for _, after = range page.References {
				if after.Holder == root && after.Serial != 0 {
					storedCount.Add(1)
				}
			}
			hasMore = page.HasMore
		}
		return nil
	})
	return storedCount.Load(), err
}

// addIfDependent adds the fragment of owner if the sites own it, store bytes of it, or coordinate a change of it. losses may be nil.
func (losses *lossSet) addIfDependent(owner siteRecord) {
	if losses == nil {
		return
	}
	record, isOwned := owner.record, losses.siteMask&(1<<owner.site) != 0
	isDeleted := len(record.Links) == 0 && record.Fragment != fragment.RootID
	isReplaced := isOwned && record.IsRetired && len(record.Links) == 1 // A sealed tree has replaced its only name.
	hasRemainingCopy := record.Seal.GetCompleteSites()&^(losses.siteMask|losses.earlierSites) != 0
	switch {
	case isDeleted || isReplaced:
		if label := losses.openLabels[record.Fragment]; label != "" && (isOwned || losses.losesBytes(record)) {
			losses.addNames(label, lookupKey{fragment: record.Fragment})
		}
	case isOwned && !hasRemainingCopy:
		losses.addNames(labelOwned, makeLinkNames(record.Fragment, record.Links)...)
	case losses.losesBytes(record):
		losses.addNames(labelStored, makeLinkNames(record.Fragment, record.Links)...)
	case !isOwned && record.IntentSites&losses.siteMask != 0:
		losses.addNames(labelUnfinished, makeLinkNames(record.Fragment, record.Links)...)
	}
}

// losesBytes ignores the bytes that were lost with earlierSites, but not those of which the sites have the last copy.
func (losses *lossSet) losesBytes(record *pb.FsckRecord) bool {
	losesLastCopy := state.LacksExtents(record.Seal, losses.siteMask|losses.earlierSites) && !state.LacksExtents(record.Seal, losses.earlierSites)
	return losesLastCopy || isIncomplete(record, losses.siteMask)
}

// addNames keeps the first label of a name.
func (losses *lossSet) addNames(label reportLabel, names ...lookupKey) {
	for _, name := range names {
		switch {
		case losses.labels[name] != "":
		case len(losses.labels) < maxListedLossCount:
			losses.labels[name] = label
		default:
			losses.omittedCount++
		}
	}
}
