package extent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/discard"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// Each discard of trash is for a lack of space that the node has measured on an online disk, and that the trash can end.
// Package discard selects the entries.

const (
	// A node discards trash in advance to keep the first of these shares of its capacity available that it can, so that no save, move or
	// copy waits for a discard as a rule.
	trashHeadroomPercent, minTrashHeadroomPercent = sitemap.TrashHeadroomPercent, sitemap.MinCopyHeadroomPercent + 1
	// minFailureDuration is how long, at least, a lack that the trash cannot end causes no further request to the shards.
	minFailureDuration = 200 * time.Millisecond
	// discardSettleDelay lets the hints of another node's discard arrive.
	discardSettleDelay    = 50 * time.Millisecond
	heldTrashPollInterval = 200 * time.Millisecond
	// maxDiscardWaitTime bounds the wait of a put without progress. It outlasts the deletion of a removed file.
	maxDiscardWaitTime = 2 * fragment.OrphanTimeout
	// maxVerdictWaitTime leaves such a put the time for further entries.
	maxVerdictWaitTime = maxDiscardWaitTime * 3 / 4
	// earlyAuditTimeout keeps a put from waiting for the verdicts of a site that is cut off.
	earlyAuditTimeout = time.Second
)

// Trash is the trash of all shards of the site. The Service makes one call at a time, except of MayHaveEntries.
type Trash interface {
	// MayHaveEntries does no I/O.
	MayHaveEntries() bool
	// Select is discard.Selector.Select. inspect is discard.Node.InspectExtents.
	Select(ctx context.Context, demand discard.Demand, inspect func([]*pb.Extent) []discard.ExtentState) discard.Selection
	// AuditWithoutTrash returns the verdicts that would follow the discard of all entries.
	AuditWithoutTrash(ctx context.Context, claims []*pb.ExtentClaim) []pb.ExtentVerdict
	// Discard discards those of entries that still exist, and returns their extents at the site.
	Discard(ctx context.Context, entries []discard.Entry) []*pb.ExtentClaim
	// GetUnreclaimedRowBytes returns the size of the node's rows that any discard or expiry has deleted since the last ReclaimRows began.
	GetUnreclaimedRowBytes() int64
	// ReclaimRows returns the space of deleted rows to the file system.
	ReclaimRows(ctx context.Context) error
}

type trashState struct {
	// isFreeing states that the latest attempt of discardTrashInAdvance has found trash to free.
	isFreeing atomic.Bool
	// offlineSince is the clock.Instant from which a disk with replicas has been offline, or 0.
	offlineSince atomic.Int64
	// blockedCopyBytes is the last argument of SetBlockedCopyBytes.
	blockedCopyBytes atomic.Int64

	// mutex lets one discard run at a time, so that concurrent puts do not each discard for the same lack of space. It guards the rest.
	mutex sync.Mutex
	// Until failureExpiresAt, the trash is known not to meet failedDemand.
	failedDemand     discard.Demand
	failureExpiresAt clock.Instant
	// unauditedClaims are those of discarded entries on which no verdict has come. Until auditDeadline, no further entry is discarded.
	unauditedClaims []*pb.ExtentClaim
	auditDeadline   clock.Instant
	// isOrphanExtent has those of them that a file keeps for some seconds, so that only a release counts as their verdict.
	isOrphanExtent map[block.ID]bool
}

// spaceTarget is an amount of space that should be available.
type spaceTarget struct {
	measureLevel    func() spaceLevel
	headroomPercent uint32
	byteCount       int64
	// isOptional states that no write waits for it.
	isOptional bool
}

// getMissingBytes is not positive for a level without capacity, because an offline disk is no lack of space.
func (target spaceTarget) getMissingBytes(level spaceLevel) int64 {
	if level.capacityBytes == 0 && level.availableBytes == 0 {
		return 0
	}
	return level.capacityBytes/100*int64(min(target.headroomPercent, 100)) + target.byteCount - level.availableBytes
}

type discardOutcome int

const (
	// outcomeReached means that there is no lack, or none until the database has freed its deleted rows.
	outcomeReached discardOutcome = iota
	outcomeProgress
	// outcomeDelayed means that the trash can end the lack only in a few seconds.
	outcomeDelayed
	outcomeImpossible
)

func (service *Service) mayHaveTrash() bool {
	return service.config.Trash != nil && service.config.Trash.MayHaveEntries()
}

// AwaitsDiscard returns pb.Capacity.AwaitsDiscard. It does no I/O.
func (service *Service) AwaitsDiscard() bool {
	return !service.HasFreeSpace() && service.trash.isFreeing.Load()
}

// SetBlockedCopyBytes makes the node discard trash for a copy of byteCount bytes that the planner does not start, or ends that with 0.
// The planner's account lacks the bytes that only several entries together keep.
func (service *Service) SetBlockedCopyBytes(byteCount int64) {
	service.trash.blockedCopyBytes.Store(byteCount)
}

// awaitsDisk returns pb.Capacity.AwaitsDisk.
func (service *Service) awaitsDisk() bool {
	offlineSince := &service.trash.offlineSince
	// The repair onto the other disks ends the offline bytes, and takes the space that the disk's return gives back.
	if service.store.GetOfflineBytes() == 0 && (offlineSince.Load() == 0 || !service.store.HasUnreadDisks()) {
		offlineSince.Store(0)
		return false
	}
	offlineSince.CompareAndSwap(0, int64(clock.Now()))
	return clock.Now().Sub(clock.Instant(offlineSince.Load())) < service.config.ReplacementTimeout
}

// reserveAtCostOfTrash is spaceManager.reserveReplica that fails with ErrNoSpace only if the trash cannot make the space.
func (service *Service) reserveAtCostOfTrash(byteCount int64, headroomPercent uint32) (release func(), err error) {
	service.retryWithDiscards(spaceTarget{measureLevel: service.space.measureDataLevel, headroomPercent: headroomPercent, byteCount: byteCount}, func() bool {
		release, err = service.space.reserveReplica(byteCount, headroomPercent)
		return !errors.Is(err, extentrpc.ErrNoSpace)
	})
	return release, err
}

// reserveForRestore reserves the space of a replica that the node copies from its siblings. While a disk may return, that
// discards nothing, and leaves sitemap.MinCopyHeadroomPercent, so that discardTrashInAdvance and the saves need no discard either.
func (service *Service) reserveForRestore(byteCount int64) (release func(), err error) {
	if service.awaitsDisk() {
		return service.space.reserveReplica(byteCount, sitemap.MinCopyHeadroomPercent)
	}
	return service.reserveAtCostOfTrash(byteCount, 0)
}

// makeCopyHeadroom reports whether the node has sitemap.MinCopyHeadroomPercent available, if need be after a discard.
func (service *Service) makeCopyHeadroom() (hasHeadroom bool) {
	service.retryWithDiscards(spaceTarget{measureLevel: service.space.measureDataLevel, headroomPercent: sitemap.MinCopyHeadroomPercent}, func() bool {
		hasHeadroom = !service.space.isBelowPercent(sitemap.MinCopyHeadroomPercent)
		return hasHeadroom || service.awaitsDisk()
	})
	return hasHeadroom
}

// retryWithDiscards calls attempt until it returns true, or until the trash cannot provide target, which attempt needs.
func (service *Service) retryWithDiscards(target spaceTarget, attempt func() (isDone bool)) {
	for deadline := clock.Now().Add(maxDiscardWaitTime); !attempt() && service.mayHaveTrash() && clock.Now() < deadline; {
		switch service.freeTrash(service.ctx, target) {
		case outcomeProgress:
			deadline = clock.Now().Add(maxDiscardWaitTime)
		case outcomeImpossible:
			attempt()
			return
		case outcomeReached: // A concurrent write can take that space first.
			deadline = min(deadline, clock.Now().Add(time.Second))
			if service.space.measureDataLevel().capacityBytes == 0 || clock.SleepFor(service.ctx, time.Millisecond) != nil {
				return
			}
		case outcomeDelayed:
			if clock.SleepFor(service.ctx, heldTrashPollInterval) != nil {
				return
			}
		}
	}
}

// discardTrashInAdvance keeps a headroom on the data disks and on that of the metadata.
func (service *Service) discardTrashInAdvance(ctx context.Context) error {
	isFreeing, awaitsDisk := false, service.awaitsDisk()
	for _, measureLevel := range []func() spaceLevel{service.space.measureDataLevel, service.space.measureMetadataLevel} {
		targets := []spaceTarget{{measureLevel, trashHeadroomPercent, 0, true}, {measureLevel, minTrashHeadroomPercent, 0, true}, {measureLevel, 0, sitemap.MinFreeBytes, false}}
		if level := measureLevel(); level.hasExtents && awaitsDisk {
			targets = targets[2:]
		} else if level.isPartOfDataDisks { // Extents alone can take it to the first target.
			targets = targets[1:]
		}
		for _, target := range targets {
			outcome := service.reachTarget(ctx, target)
			isFreeing = isFreeing || outcome == outcomeDelayed
		}
	}
	if byteCount := service.trash.blockedCopyBytes.Load(); byteCount > 0 {
		service.reachTarget(ctx, spaceTarget{service.space.measureDataLevel, trashHeadroomPercent, byteCount, true})
	}
	// HasFreeSpace must not lag behind isFreeing.
	defer service.trash.isFreeing.Store(isFreeing)
	if service.trash.isFreeing.Load() {
		return service.space.measureSpace()
	}
	return nil
}

func (service *Service) reachTarget(ctx context.Context, target spaceTarget) discardOutcome {
	for ctx.Err() == nil && target.getMissingBytes(target.measureLevel()) > 0 && service.mayHaveTrash() {
		if outcome := service.freeTrash(ctx, target); outcome != outcomeProgress {
			return outcome
		}
	}
	return outcomeReached
}

// freeTrash takes one step toward target. The replicas of an extent fill at the same time, so their nodes get here together. Each thus
// sees the effect of a discard that has preceded its selection before it decides, and otherwise has selected the same entries.
func (service *Service) freeTrash(ctx context.Context, target spaceTarget) discardOutcome {
	state, trash := &service.trash, service.config.Trash
	state.mutex.Lock()
	defer state.mutex.Unlock()
	level := target.measureLevel()
	switch missingBytes := target.getMissingBytes(level); {
	case missingBytes <= 0:
		return outcomeReached
	case level.hasExtents && !service.store.IsVerified(): // Until then, the store reclaims nothing.
		return outcomeDelayed
	case level.hasExtents && len(state.unauditedClaims) > 0 && clock.Now() < state.auditDeadline:
		return service.freeDiscardedExtents(ctx)
	}
	demand, unreclaimedBytes := service.measureDemand(target)
	switch {
	case demand.ByteCount == 0 && target.isOptional && unreclaimedBytes < level.availableBytes:
		return outcomeReached
	case demand.ByteCount == 0:
		return service.reclaimRows(ctx)
	}
	selection := service.selectTrash(ctx, demand)
	switch {
	case selection.IsIncomplete && (len(selection.Entries) == 0 || target.isOptional):
		return outcomeDelayed
	case len(selection.Entries) == 0:
		return outcomeImpossible
	}
	if state.isFreeing.Store(true); clock.SleepFor(ctx, discardSettleDelay) != nil {
		return outcomeImpossible
	}
	service.auditNewHints(ctx)
	if demand, _ = service.measureDemand(target); demand.ByteCount == 0 {
		return outcomeProgress
	}
	entries := selection.ListDueEntries(demand.ByteCount)
	if len(entries) == 0 {
		return outcomeDelayed
	}
	service.config.Logger.Info("discarding trash for lack of space", "entry_count", len(entries), "missing_bytes", demand.ByteCount)
	state.unauditedClaims, state.auditDeadline = trash.Discard(ctx, entries), clock.Now().Add(maxVerdictWaitTime)
	state.isOrphanExtent = map[block.ID]bool{}
	for _, entry := range entries {
		for _, extent := range entry.Extents {
			state.isOrphanExtent[block.GetID(extent)] = entry.KeepsOrphan
		}
	}
	for batch := range slices.Chunk(state.unauditedClaims, extentrpc.MaxBatchLength) {
		service.distributeHints(ctx, batch)
	}
	return service.freeDiscardedExtents(ctx)
}

// measureDemand returns what target lacks beyond the unreclaimedBytes of deleted rows.
func (service *Service) measureDemand(target spaceTarget) (demand discard.Demand, unreclaimedBytes int64) {
	level := target.measureLevel()
	if level.hasRows {
		unreclaimedBytes = service.config.Trash.GetUnreclaimedRowBytes()
	}
	return discard.Demand{
		ByteCount: uint64(max(0, target.getMissingBytes(level)-unreclaimedBytes)), HasExtents: level.hasExtents, HasRows: level.hasRows, IsOptional: target.isOptional,
	}, unreclaimedBytes
}

func (service *Service) reclaimRows(ctx context.Context) discardOutcome {
	service.trash.isFreeing.Store(true)
	if err := service.config.Trash.ReclaimRows(ctx); err != nil {
		service.config.Logger.Warn("cannot reclaim the space of discarded rows", "error", err)
		return outcomeDelayed
	}
	return outcomeProgress
}

// selectTrash requires trashState.mutex.
func (service *Service) selectTrash(ctx context.Context, demand discard.Demand) discard.Selection {
	state, startTime := &service.trash, clock.Now()
	failed := state.failedDemand
	isKnownFailure := startTime < state.failureExpiresAt && demand.ByteCount >= failed.ByteCount && demand.HasExtents == failed.HasExtents &&
		(demand.IsOptional || !failed.IsOptional)
	if isKnownFailure || !demand.HasRows && int64(demand.ByteCount) > service.store.GetOnlineBytes() {
		return discard.Selection{}
	}
	selection := service.config.Trash.Select(ctx, demand, func(extents []*pb.Extent) []discard.ExtentState { return service.inspectTrashExtents(ctx, extents) })
	if len(selection.Entries) == 0 && !selection.IsIncomplete {
		state.failedDemand, state.failureExpiresAt = demand, clock.Now().Add(max(minFailureDuration, clock.Now().Sub(startTime)))
	}
	return selection
}

// findOnlineClaim returns the stored claim of extent if the node has a replica of it on a disk that takes new ones, and otherwise nil.
func (service *Service) findOnlineClaim(extent *pb.Extent) *pb.ExtentClaim {
	replica, err := service.store.GetReplica(block.GetID(extent))
	if err != nil || replica.IsDemoted || !service.store.IsOnDataDisk(replica) {
		return nil
	}
	return replica.Claim
}

// inspectTrashExtents implements discard.Node.InspectExtents.
func (service *Service) inspectTrashExtents(ctx context.Context, extents []*pb.Extent) []discard.ExtentState {
	states := make([]discard.ExtentState, len(extents))
	var claims []*pb.ExtentClaim
	var indices []int
	for index, extent := range extents {
		if claim := service.findOnlineClaim(extent); claim != nil {
			claims, indices, states[index] = append(claims, claim), append(indices, index), discard.ExtentKept
		}
	}
	for batch := range slices.Chunk(claims, auditBatchLength) {
		auditContext, cancel := context.WithTimeout(ctx, 2*earlyAuditTimeout)
		for position, verdict := range service.config.Trash.AuditWithoutTrash(auditContext, batch) {
			if store.IsRelease(verdict) {
				states[indices[position]] = discard.ExtentFreeable
			}
		}
		cancel()
		indices = indices[len(batch):]
	}
	return states
}

// freeDiscardedExtents audits trashState.unauditedClaims, and reclaims their space. It requires trashState.mutex.
func (service *Service) freeDiscardedExtents(ctx context.Context) discardOutcome {
	claims := service.trash.unauditedClaims
	service.trash.unauditedClaims = nil
	var failure error
	for batch := range slices.Chunk(claims, auditBatchLength) {
		audit, err := service.store.BeginAudit(batch)
		if failure = errors.Join(failure, err); err != nil {
			continue
		}
		auditContext, cancel := context.WithTimeout(ctx, 2*earlyAuditTimeout)
		verdicts := service.getVerdicts(auditContext, audit.Claims)
		cancel()
		for index, verdict := range verdicts {
			if verdict == pb.ExtentVerdict_EXTENT_VERDICT_UNKNOWN || !store.IsRelease(verdict) && service.trash.isOrphanExtent[block.GetID(audit.Claims[index].Extent)] {
				service.trash.unauditedClaims = append(service.trash.unauditedClaims, audit.Claims[index])
			}
		}
		_, err = service.finishAudit(audit, verdicts)
		failure = errors.Join(failure, err)
	}
	if failure = errors.Join(failure, service.space.reclaimSpace()); failure != nil {
		service.config.Logger.Warn("cannot free the extents of discarded trash", "error", failure)
		service.trash.unauditedClaims = claims
	}
	if len(service.trash.unauditedClaims) > 0 {
		return outcomeDelayed
	}
	return outcomeProgress
}

// auditNewHints audits the hints that have had no audit yet, before they are due. Their audits at that time remain.
func (service *Service) auditNewHints(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, earlyAuditTimeout)
	defer cancel()
	for batch := range slices.Chunk(service.hints.takeNewClaims(), auditBatchLength) {
		if _, err := service.auditReplicas(ctx, batch); err != nil {
			service.config.Logger.Warn("cannot audit the extents of discarded trash", "error", err)
		}
	}
	if err := service.space.reclaimSpace(); err != nil {
		service.config.Logger.Warn("cannot reclaim the space of discarded trash", "error", err)
	}
}
