package shard

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// An extent can have any number of references, and one holder that keeps it decides its verdict. So an audit asks the holders in
// rounds, with pages of doubling length. It may miss a reference that is added meanwhile, whose staging voids the audit.
// The next audit starts after that holder, so the references of deleted holders behind it are removed too.
//
// Invariants:
//   - A step reads at most maxAuditedReferenceCount references, and a request has at most that many tasks.
//   - An extent is released only after each reference that has existed throughout the audit has released it.

const (
	maxAuditedReferenceCount = 512
	// Only one request at a time reads pages of an extent from exclusivePageLength on. The others keep the extent. The removal of
	// its references suggests another audit.
	exclusivePageLength = 16
	maxLastKeeperCount  = 4096
)

// referenceScans is what the audits of a leader share.
type referenceScans struct {
	// scannedExtents has those with an exclusive referenceScan.
	scannedExtents map[fragment.ExtentID]bool
	// lastKeepers has the holder that has ended the last scan of an extent.
	lastKeepers *simplelru.LRU[fragment.ExtentID, uint64]
}

func newReferenceScans() referenceScans {
	return referenceScans{map[fragment.ExtentID]bool{}, newLRU[fragment.ExtentID, uint64](maxLastKeeperCount)}
}

// referenceScan is the position of one request in the references of one extent.
type referenceScan struct {
	extent *pb.Extent
	// The scan visits the holders above firstAfter, and then, with isWrapped, the others. It has visited those up to lastHolder.
	firstAfter, lastHolder uint64
	isWrapped              bool
	// verdict combines those of the holders so far.
	verdict              pb.ExtentVerdict
	isEnded, isExclusive bool
}

// applyHolderVerdicts overrules the verdicts that release one of claims unless the holders of its references do so too.
// askHolders returns one verdict per reference.
func (auditor *extentAuditor) applyHolderVerdicts(request *pb.Message, verdicts []pb.ExtentVerdict, askHolders func([]*pb.Reference) []pb.ExtentVerdict) {
	claims, scansByExtent := request.GetAuditExtents().GetClaims(), map[fragment.ExtentID]*referenceScan{}
	var pending []*referenceScan
	for index, claim := range claims {
		if id := fragment.GetExtentID(claim.Extent); isReleased(verdicts[index]) && scansByExtent[id] == nil {
			keeper, _ := auditor.lastKeepers.Peek(id)
			scansByExtent[id] = &referenceScan{extent: claim.Extent, firstAfter: keeper, lastHolder: keeper, verdict: pb.ExtentVerdict_EXTENT_VERDICT_FREE}
			pending = append(pending, scansByExtent[id])
		}
	}
	for pageLength, isFirst := 1, true; len(pending) > 0; pageLength = min(2*pageLength, maxAuditedReferenceCount) {
		for scans := range slices.Chunk(pending, maxAuditedReferenceCount/pageLength) {
			if !isFirst {
				auditor.scheduler.Yield()
			}
			// A node repeats its request for as long as it waits.
			isAbandoned := !isFirst && auditor.env.Now().Sub(clock.Instant(request.ReceivedAtNs)) > fragment.RefusalTimeout
			auditor.advanceScans(scans, pageLength, isAbandoned, askHolders)
			isFirst = false
		}
		pending = slices.DeleteFunc(pending, func(scan *referenceScan) bool {
			if scan.isEnded && scan.isExclusive {
				delete(auditor.scannedExtents, fragment.GetExtentID(scan.extent))
			}
			return scan.isEnded
		})
	}
	for index, claim := range claims {
		if isReleased(verdicts[index]) {
			verdicts[index] = combineVerdicts(verdicts[index], scansByExtent[fragment.GetExtentID(claim.Extent)].verdict)
		}
	}
}

// advanceScans asks the holders of the next page of each of scans.
func (auditor *extentAuditor) advanceScans(scans []*referenceScan, pageLength int, isAbandoned bool, askHolders func([]*pb.Reference) []pb.ExtentVerdict) {
	var references []*pb.Reference
	var owners []*referenceScan
	for _, scan := range scans {
		page := scan.readPage(auditor.view, pageLength)
		if scan.isEnded = len(page) < pageLength; len(page) == 0 {
			continue
		}
		if isAbandoned || pageLength >= exclusivePageLength && !auditor.tryLockScan(scan) {
			scan.verdict, scan.isEnded = pb.ExtentVerdict_EXTENT_VERDICT_KEEP, true
			continue
		}
		references, owners = append(references, page...), append(owners, slices.Repeat([]*referenceScan{scan}, len(page))...)
	}
	for index, verdict := range askHolders(references) {
		scan := owners[index]
		scan.verdict = combineVerdicts(scan.verdict, verdict)
		if !isReleased(verdict) {
			scan.isEnded = true
			auditor.lastKeepers.Add(fragment.GetExtentID(scan.extent), references[index].Holder)
		}
	}
}

// readPage returns the next pageLength references, or fewer at the end of the scan.
func (scan *referenceScan) readPage(view state.View, pageLength int) []*pb.Reference {
	page := view.ListExtentReferencesAfter(scan.extent, scan.lastHolder, pageLength)
	if scan.isWrapped {
		page = slices.DeleteFunc(page, func(reference *pb.Reference) bool { return reference.Holder > scan.firstAfter })
	} else if len(page) < pageLength && scan.firstAfter != 0 {
		scan.isWrapped, scan.lastHolder = true, 0
		return append(page, scan.readPage(view, pageLength-len(page))...)
	}
	if len(page) > 0 {
		scan.lastHolder = page[len(page)-1].Holder
	}
	return page
}

func (auditor *extentAuditor) tryLockScan(scan *referenceScan) bool {
	if id := fragment.GetExtentID(scan.extent); !auditor.scannedExtents[id] {
		auditor.scannedExtents[id], scan.isExclusive = true, true
	}
	return scan.isExclusive
}

// combineVerdicts returns the verdict that keeps more.
func combineVerdicts(first, second pb.ExtentVerdict) pb.ExtentVerdict {
	switch {
	case !isReleased(first) || !isReleased(second):
		return pb.ExtentVerdict_EXTENT_VERDICT_KEEP
	case first == pb.ExtentVerdict_EXTENT_VERDICT_FREE:
		return second
	default:
		return first
	}
}
