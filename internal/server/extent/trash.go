package extent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// A node discards trash in advance to keep this share of its capacity available, so that no save or move waits for a discard as a rule.
	trashHeadroomPercent = fragment.MoveHeadroomPercent + 2
	// emptyTrashDuration is how long puts fail without asking the shards again, once those have had no entry.
	emptyTrashDuration = 200 * time.Millisecond
	// discardSettleDelay lets the hints of another node's discard arrive.
	discardSettleDelay    = 50 * time.Millisecond
	heldTrashPollInterval = 200 * time.Millisecond
	// earlyAuditTimeout keeps a put from waiting for the verdicts of a site that is cut off.
	earlyAuditTimeout = time.Second
)

// Trash is the trash of all shards of the site.
type Trash interface {
	// MayHaveEntries does no I/O.
	MayHaveEntries() bool
	// SelectOldest selects the oldest entries, until they have about byteCount bytes.
	SelectOldest(ctx context.Context, byteCount uint64) TrashSelection
	// Discard discards those entries of selection that still exist, and returns their extents at the site.
	Discard(ctx context.Context, selection TrashSelection) []*pb.ExtentClaim
}

// TrashSelection is a set of the oldest trash entries of a site.
type TrashSelection struct {
	// LastNumbers has that of the newest selected entry of each shard, or 0.
	LastNumbers []uint64
	// ByteCount is 0 only if no entry is selected.
	ByteCount uint64
	// IsHeld states that the next entry can free its space only in a few seconds, once its removed file has been deleted.
	IsHeld bool
}

// trashState lets one discard run at a time, so that concurrent puts do not each discard for the same lack of space.
type trashState struct {
	mutex sync.Mutex
	// The rest is guarded by mutex. Until creditEnd, creditBytes have been discarded in advance without freeing space at once.
	emptyUntil, creditEnd clock.Instant
	creditBytes           int64
}

func (service *Service) mayHaveTrash() bool {
	return service.config.Trash != nil && service.config.Trash.MayHaveEntries()
}

// reserveAtCostOfTrash is spaceManager.reserveReplica that fails with ErrNoSpace only once the site has no trash.
func (service *Service) reserveAtCostOfTrash(byteCount int64, headroomPercent uint32) (release func(), err error) {
	release, err = service.space.reserveReplica(byteCount, headroomPercent)
	if !errors.Is(err, extentrpc.ErrNoSpace) || !service.mayHaveTrash() {
		return release, err
	}
	service.trash.mutex.Lock()
	defer service.trash.mutex.Unlock()
	for {
		release, err = service.space.reserveReplica(byteCount, headroomPercent)
		if !errors.Is(err, extentrpc.ErrNoSpace) || service.ctx.Err() != nil || clock.Now() < service.trash.emptyUntil {
			return release, err
		}
		// The lack can also be one that getMissingBytes does not show. Only a change since this failure then spares the selection.
		initialBytes := service.getMissingBytes(headroomPercent) + byteCount
		selection := service.freeTrash(service.ctx, func() int64 { return service.getMissingBytes(headroomPercent) + byteCount + max(0, 1-initialBytes) })
		if selection.ByteCount == 0 && selection.IsHeld {
			_ = clock.SleepFor(service.ctx, heldTrashPollInterval) // The next iteration returns after a cancellation.
		} else if selection.ByteCount == 0 {
			service.trash.emptyUntil = clock.Now().Add(emptyTrashDuration)
		}
	}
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

// getMissingBytes returns by how much less than headroomPercent of the capacity is available. It is 0 if statfs fails.
func (service *Service) getMissingBytes(headroomPercent uint32) int64 {
	_, availableBytes, err := service.space.getFreeBytes()
	if err != nil {
		return 0
	}
	return service.space.usableBytes.Load()/100*int64(headroomPercent) - availableBytes
}

// freeTrash selects the oldest trash of getMissingBytes, and frees it unless that is no longer positive. The replicas of an
// extent fill at the same time, so their nodes get here together. Each thus sees the hints of a discard that has
// preceded its selection before it decides, and otherwise has selected the same entries.
func (service *Service) freeTrash(ctx context.Context, getMissingBytes func() int64) TrashSelection {
	selection := service.config.Trash.SelectOldest(ctx, uint64(max(getMissingBytes(), 1)))
	if clock.SleepFor(ctx, discardSettleDelay) != nil {
		return selection
	}
	if service.auditNewHints(ctx); selection.ByteCount == 0 || getMissingBytes() <= 0 {
		return selection
	}
	service.config.Logger.Info("discarding the oldest trash for lack of space", "bytes", selection.ByteCount)
	for batch := range slices.Chunk(service.config.Trash.Discard(ctx, selection), extentrpc.MaxBatchLength) {
		service.distributeHints(ctx, batch)
	}
	service.auditNewHints(ctx)
	return selection
}

// discardTrashInAdvance keeps trashHeadroomPercent of the capacity available. The database frees the rows of small files late,
// so what it has discarded counts as available for up to Intervals.AuditDelay.
func (service *Service) discardTrashInAdvance(ctx context.Context) error {
	if !service.mayHaveTrash() || service.getMissingBytes(trashHeadroomPercent) <= 0 {
		return nil
	}
	trash := &service.trash
	trash.mutex.Lock()
	defer trash.mutex.Unlock()
	if now := clock.Now(); now >= trash.creditEnd {
		trash.creditBytes, trash.creditEnd = 0, now.Add(service.config.Intervals.AuditDelay)
	}
	getMissingBytes := func() int64 { return service.getMissingBytes(trashHeadroomPercent) - trash.creditBytes }
	for missingBytes := getMissingBytes(); missingBytes > 0 && ctx.Err() == nil; missingBytes = getMissingBytes() {
		selection := service.freeTrash(ctx, getMissingBytes)
		if selection.ByteCount == 0 {
			break
		}
		freedBytes := max(0, missingBytes-getMissingBytes())
		trash.creditBytes += max(0, int64(selection.ByteCount)-freedBytes)
	}
	return nil
}
