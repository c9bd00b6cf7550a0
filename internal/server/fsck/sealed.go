package fsck

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const referencePageLength = 4096

// readReferences answers a read with FsckRead.after_reference. A pending reference has the serial 0.
func readReferences(view state.View, after *pb.Reference) *pb.FsckPage {
	references, arePending := view.ListReferences(after, referencePageLength)
	for index, isPending := range arePending {
		if isPending {
			references[index].Serial = 0
		}
	}
	return &pb.FsckPage{References: references, HasMore: len(references) == referencePageLength}
}

// isSealedTree reports whether record is a sealed root with a name. Its references last at least as long as that.
func isSealedTree(record *pb.FsckRecord) bool {
	return record.GetSeal() != nil && len(record.Links) > 0
}

// countExpectedExtents returns how many extents of the tree site must keep.
func countExpectedExtents(seal *pb.Seal, site uint32) (extentCount uint64) {
	for _, share := range seal.Shares {
		if share.Site == site || seal.CompleteSites&(1<<site) != 0 {
			extentCount += share.ExtentCount
		}
	}
	return extentCount
}

// checkSealedTrees follows the scan, so the references of the trees and copies that it has found exist already.
// The extents of a manifest have checksums and references like the others, so it need not be decoded.
func (audit *audit) checkSealedTrees(ctx context.Context) {
	if len(audit.seals) == 0 {
		return
	}
	audit.runAtSites(func(_ int, site uint32) {
		counts := map[uint64]uint64{}
		var group errgroup.Group
		group.SetLimit(concurrentShardCount)
		for shard := range audit.client.GetConfig().ShardCount {
			group.Go(func() error { return audit.scanReferences(ctx, site, shard, counts) })
		}
		if group.Wait() != nil {
			return
		}
		audit.mutex.Lock()
		defer audit.mutex.Unlock()
		for root, seal := range audit.seals {
			candidate := sealSuspect{root: root, site: site, foundCount: counts[root], expectedCount: countExpectedExtents(seal, site), isCopy: seal.CompleteSites&(1<<site) != 0}
			if candidate.foundCount < candidate.expectedCount || candidate.isCopy {
				audit.suspects = append(audit.suspects, candidate)
			}
		}
	})
}

// scanReferences checks the extents that site keeps for sealed trees, and adds their numbers to counts.
func (audit *audit) scanReferences(ctx context.Context, site, shard uint32, counts map[uint64]uint64) error {
	for after := new(pb.Reference); ; {
		page := audit.readPage(ctx, site, &pb.FsckRead{Shard: shard, AfterReference: after})
		if page == nil {
			return fmt.Errorf("shard %d of site %d is unreachable", shard, site)
		}
		var extents []extentSuspect
		audit.mutex.Lock()
		for _, reference := range page.References {
			if after = reference; audit.seals[reference.Holder] != nil && reference.Serial != 0 {
				reference.Extent.Site = site
				counts[reference.Holder]++
				extents = append(extents, extentSuspect{file: reference.Holder, extent: reference.Extent.CloneVT()})
			}
		}
		audit.report.Extents += len(extents)
		audit.mutex.Unlock()
		if audit.checkExtents(ctx, extents); !page.HasMore {
			return nil
		}
	}
}

// sealSuspect is what one site keeps of a sealed tree.
type sealSuspect struct {
	root                      uint64
	site                      uint32
	foundCount, expectedCount uint64
	isCopy                    bool
}

func (candidate sealSuspect) listKeys() []lookupKey { return []lookupKey{{fragment: candidate.root}} }

func (candidate sealSuspect) findDamage(current *reading) *finding {
	sites := current.fragments[lookupKey{fragment: candidate.root}]
	if !sites.isSettled() || !slices.ContainsFunc(sites, func(stored siteRecord) bool { return isSealedTree(stored.record) }) {
		return nil
	}
	found := &finding{fragment: candidate.root, subject: fmt.Sprintf("%s at %s", fragment.Format(candidate.root), current.getSiteName(candidate.site)), evidence: sites.formatEvidence(true)}
	switch {
	case candidate.foundCount < candidate.expectedCount:
		found.kind, found.detail = corrupt, fmt.Sprintf("has references to %d of its %d extents", candidate.foundCount, candidate.expectedCount)
	case slices.ContainsFunc(sites, func(stored siteRecord) bool {
		return stored.site == candidate.site && stored.record.GetEpoch() == 0 && stored.record.GetPin() == nil
	}):
		found.kind, found.detail = underReplicated, "is a copy without a path pin"
	default:
		return nil
	}
	return found
}
