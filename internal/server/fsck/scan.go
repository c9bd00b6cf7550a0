package fsck

import (
	"context"
	"math"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxSuspectCount is the number of suspects and unmatched edges at which the scan pauses to recheck them.
const maxSuspectCount = 1 << 19

// siteRecord is what one site stores about a fragment. Its record is nil if that is nothing, and its
// page is nil if the site did not answer.
type siteRecord struct {
	site   uint32
	record *pb.FsckRecord
	page   *pb.FsckPage
}

// observation is a fragment at all sites.
type observation []siteRecord

func (sites observation) listOwners() (owners []siteRecord) {
	for _, stored := range sites {
		if stored.record.GetEpoch() != 0 {
			owners = append(owners, stored)
		}
	}
	return owners
}

// countTransfers counts the outbox copies that their destination is not known to have installed.
func (sites observation) countTransfers() (transferCount int) {
	for _, source := range sites {
		for _, transfer := range source.record.GetTransfers() {
			isInstalled := slices.ContainsFunc(sites, func(destination siteRecord) bool {
				received := destination.page.GetReceived()
				return destination.site == transfer.DestinationSite && int(source.site) < len(received) && received[source.site] >= transfer.Sequence
			})
			if !isInstalled {
				transferCount++
			}
		}
	}
	return transferCount
}

func (sites observation) isComplete() bool {
	return !slices.ContainsFunc(sites, func(stored siteRecord) bool { return stored.page == nil })
}

// scanShard joins the pages of all sites by fragment ID.
func (audit *audit) scanShard(ctx context.Context, shard uint32) {
	pages := make([]*pb.FsckPage, len(audit.sites))
	for index := range pages {
		pages[index] = &pb.FsckPage{HasMore: true}
	}
	needsRead := func(page *pb.FsckPage) bool { return page.GetHasMore() && len(page.Records) == 0 }
	var after uint64
	firstMoves := make([]uint64, len(audit.sites))
	for isFinished := false; !isFinished && ctx.Err() == nil; {
		audit.runAtSites(func(index int, site uint32) {
			if needsRead(pages[index]) {
				read := &pb.FsckRead{Shard: shard, AfterFragment: max(after, pages[index].LastScanned)}
				if pages[index] = audit.readPage(ctx, site, read); read.AfterFragment == 0 {
					firstMoves[index] = pages[index].GetMoveSequence()
				}
			}
		})
		var extents []extentSuspect
		for !slices.ContainsFunc(pages, needsRead) {
			id, sites := audit.takeLowestFragment(pages)
			if sites == nil {
				isFinished = true
				break
			}
			after, extents = id, audit.checkFragment(id, sites, extents)
		}
		audit.checkExtents(ctx, extents)
		audit.recheckSuspects(ctx, audit.takeSuspects(maxSuspectCount))
		audit.checkCycles(ctx, maxParentCount)
	}
	if audit.damage != nil {
		audit.runAtSites(func(index int, site uint32) { audit.addArrivals(ctx, siteShard{site, shard}, firstMoves[index]) })
	}
}

// takeLowestFragment returns a nil observation if all pages are empty.
func (audit *audit) takeLowestFragment(pages []*pb.FsckPage) (uint64, observation) {
	lowest := uint64(math.MaxUint64)
	for _, page := range pages {
		if len(page.GetRecords()) > 0 {
			lowest = min(lowest, page.Records[0].Fragment)
		}
	}
	if lowest == math.MaxUint64 {
		return 0, nil
	}
	sites := make(observation, len(pages))
	for index, page := range pages {
		sites[index] = siteRecord{site: audit.sites[index].Number, page: page}
		if len(page.GetRecords()) > 0 && page.Records[0].Fragment == lowest {
			sites[index].record, page.Records = page.Records[0], page.Records[1:]
		}
	}
	return lowest, sites
}

// checkFragment appends the fragment's extents to extents.
func (audit *audit) checkFragment(id uint64, sites observation, extents []extentSuspect) []extentSuspect {
	owners, transferCount := sites.listOwners(), sites.countTransfers()
	for _, owner := range owners {
		if damage := owner.record.Damage; damage != "" {
			audit.addFinding(&finding{kind: corrupt, fragment: id, subject: fragment.Format(id), detail: "is inconsistent: " + damage})
		}
	}
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	if len(owners)+transferCount != 1 {
		audit.suspects = append(audit.suspects, ownerSuspect(id))
	}
	if len(owners) == 0 {
		audit.damage.addUnscanned(id)
		audit.report.Fragments += min(1, transferCount)
		audit.report.InTransfer += min(1, transferCount)
		return extents
	}
	record := owners[0].record
	audit.report.Fragments++
	if fragment.IsDirectory(id) {
		audit.parents[id] = sites.getParent()
	}
	audit.report.Extents += len(record.Extents)
	for _, entry := range record.Entries {
		audit.countEdgeLocked(edge{directory: id, name: string(entry.Name), child: entry.Child}, +1)
	}
	for _, link := range record.Links {
		audit.countEdgeLocked(edge{directory: link.Directory, name: string(link.Name), child: id}, -1)
	}
	if isIncomplete(record, audit.removedSites) {
		audit.report.IncompleteFiles++
		audit.damage.addIncompleteFile(record)
	}
	if audit.damage != nil {
		audit.losses.addIfDependent(owners[0])
		audit.damage.addIfRetired(owners[0])
		audit.damage.addIfPreLossSnapshot(record, audit.removedSites)
		audit.damage.addIfDependent(owners[0])
		return extents
	}
	if isSealedTree(record) {
		audit.seals[id] = record.Seal
	}
	for _, extent := range record.Extents {
		extents = append(extents, extentSuspect{file: id, extent: extent.CloneVT()})
	}
	return extents
}

// countEdgeLocked cancels an entry against its parent link. Most files are in their directory's
// shard, so few edges stay unmatched for long.
func (audit *audit) countEdgeLocked(counted edge, change int) {
	if audit.edgeBalances[counted] += change; audit.edgeBalances[counted] == 0 {
		delete(audit.edgeBalances, counted)
	}
}

// takeSuspects removes and returns all suspects and unmatched edges, if there are at least minimumCount.
func (audit *audit) takeSuspects(minimumCount int) (suspects []suspect) {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	if len(audit.suspects)+len(audit.edgeBalances) < minimumCount {
		return nil
	}
	suspects, audit.suspects = audit.suspects, nil
	for unmatched := range audit.edgeBalances {
		suspects = append(suspects, unmatched)
	}
	clear(audit.edgeBalances)
	return suspects
}
