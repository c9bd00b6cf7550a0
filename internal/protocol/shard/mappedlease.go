package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxMappingDeferral is how long a write lease with mapped pages defers the compaction and the automatic moves of its file. A rewrite,
// a release and a move all drop those pages, and with them the bytes of a direct read that has pinned them. But the lease keeps all extents that
// were stored under it, so an unlimited deferral would let one mapping fill the site (journal/whole-dirty-pages.md).
const maxMappingDeferral = 10 * time.Minute

// mappedLease is a write lease whose mount has first reported pages at reportedAt.
type mappedLease struct {
	fence      uint64
	reportedAt clock.Instant
}

// recordMappedLease follows the execution of operation.
func (compactor *compactor) recordMappedLease(operation *pb.Operation) {
	if !operation.GetAcquireWrite().GetIsForPages() && !operation.GetCommitWrite().GetHasPages() {
		return
	}
	fence := compactor.view.GetHeader(operation.Fragment).GetWriter().GetFence()
	known, _ := compactor.mappedLeases.Get(operation.Fragment)
	if fence != known.fence {
		compactor.mappedLeases.Add(operation.Fragment, mappedLease{fence, compactor.env.Now()})
	}
}

func (compactor *compactor) isDeferredForMapping(file uint64) bool {
	known, _ := compactor.mappedLeases.Peek(file)
	isCurrent := known.fence != 0 && known.fence == compactor.view.GetHeader(file).GetWriter().GetFence()
	return isCurrent && compactor.env.Now().Sub(known.reportedAt) < maxMappingDeferral
}

// firstContentReason is that of the move to the site that commits a file's first extents.
const firstContentReason = "the site wrote its content"

// defersMove reports whether candidate is an automatic move that must wait for a mapping. That of the first extents
// does not, because all bytes of the mapping would otherwise cross the WAN.
func (compactor *compactor) defersMove(candidate *pb.ReleaseCandidate) bool {
	isAutomatic := candidate.Reason != commandReason && candidate.Reason != firstContentReason
	return isAutomatic && compactor.isDeferredForMapping(candidate.Fragment)
}
