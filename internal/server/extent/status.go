package extent

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// Status is a snapshot of a node's extent storage.
type Status struct {
	CapacityBytes int64
	// AvailableBytes is the space for more replicas. It includes CacheBytes.
	AvailableBytes int64
	// ReplicaBytes is the size of the replicas on online disks. ReplicaCount includes those on offline disks.
	ReplicaBytes, ReplicaCount int64
	// CacheBytes is the size of the cached blocks and the demoted replicas.
	CacheBytes int64
	// These are the fields of pb.Capacity.
	IncludesRows, AwaitsDiscard, AwaitsDisk bool

	// RebuiltBytes were copied for the extent groups that are still incomplete, at a mean rate of RebuildBytesPerSecond.
	RebuiltBytes, RebuildBytesPerSecond int64

	// The remaining fields count from the start of the service.

	// WrittenBytes and ReadBytes are the I/O of replicas, including repair and scrub.
	WrittenBytes, ReadBytes int64
	// CacheHitBytes were served from cached blocks, and WANFetchedBytes were received from other sites.
	CacheHitBytes, WANFetchedBytes int64
	// CacheFailureCount counts the fetches that were refused for lack of space, or could not be cached.
	CacheFailureCount int64
	// StagedBytes were copied by Stage calls on this node.
	StagedBytes   int64
	ScrubbedBytes int64
	// CorruptReadCount counts the reads of a replica that failed verification.
	CorruptReadCount int64
	// IncompleteSearchCount counts the fetches that failed with extentrpc.ErrIncompleteSearch.
	IncompleteSearchCount int64
	// RepairedCount counts the missing or damaged replicas that were restored.
	RepairedCount                               int64
	FreedCount, DemotedCount, AuditFailureCount int64
}

type counters struct {
	writtenBytes, readBytes, cacheHitBytes, wanFetchedBytes, stagedBytes, scrubbedBytes atomic.Int64
	cacheFailureCount, corruptReadCount, repairedCount, incompleteSearchCount           atomic.Int64
	freedCount, demotedCount, auditFailureCount                                         atomic.Int64
}

// GetStatus returns usage and counters. It does no I/O.
func (service *Service) GetStatus() Status {
	state, counters := service.store.GetState(), &service.counters
	rebuiltBytes, rebuildBytesPerSecond := service.rebuilds.getProgress()
	return Status{
		CapacityBytes:     service.space.usableBytes.Load(),
		AvailableBytes:    service.space.availableBytes.Load(),
		ReplicaBytes:      service.store.GetOnlineBytes(),
		ReplicaCount:      state.ReplicaCount,
		CacheBytes:        service.cache.GetByteCount(),
		WrittenBytes:      counters.writtenBytes.Load(),
		ReadBytes:         counters.readBytes.Load(),
		CacheHitBytes:     counters.cacheHitBytes.Load(),
		WANFetchedBytes:   counters.wanFetchedBytes.Load(),
		CacheFailureCount: counters.cacheFailureCount.Load(),
		StagedBytes:       counters.stagedBytes.Load(),
		ScrubbedBytes:     counters.scrubbedBytes.Load(),
		CorruptReadCount:  counters.corruptReadCount.Load(),
		RepairedCount:     counters.repairedCount.Load(),
		FreedCount:        counters.freedCount.Load(),
		DemotedCount:      counters.demotedCount.Load(),
		AuditFailureCount: counters.auditFailureCount.Load(),

		RebuiltBytes: rebuiltBytes, RebuildBytesPerSecond: rebuildBytesPerSecond,
		IncompleteSearchCount: counters.incompleteSearchCount.Load(),

		IncludesRows: service.space.includesRows.Load(), AwaitsDiscard: service.AwaitsDiscard(), AwaitsDisk: service.awaitsDisk(),
	}
}

// ListDisks returns the state of each disk. It calls statfs.
func (service *Service) ListDisks() []store.DiskStatus { return service.store.ListDisks() }

// GetQueuedRepairCount returns the length of the repair queue at the last ListCurrentGroups, up to maxListedRepairCount. It does no I/O.
func (service *Service) GetQueuedRepairCount() int64 { return service.lag.queuedRepairCount.Load() }

// GetLostExtentCount returns for how many of those repairs no node had a good copy. They delay no group, since no wait would end them.
func (service *Service) GetLostExtentCount() int64 { return service.lag.lostExtentCount.Load() }

// ReplicaState is the result of InspectReplicas for one claim.
type ReplicaState int

// The states of a replica. A demoted replica is ReplicaMissing.
const (
	ReplicaMissing ReplicaState = iota
	ReplicaDurable
	ReplicaCorrupt
	// ReplicaOffline is on a disk that is offline, and may return. Once that disk is replaced and the repair has failed, it is ReplicaCorrupt.
	ReplicaOffline
)

// InspectReplicas reports for each claim whether this node holds a durable replica. With verify, it
// also reads every block, and queues a corrupt replica for repair.
func (service *Service) InspectReplicas(ctx context.Context, claims []*pb.ExtentClaim, verify bool) ([]ReplicaState, error) {
	states := make([]ReplicaState, len(claims))
	err := service.runUnlessClosed(ctx, func(ctx context.Context) (err error) {
		for index := 0; index < len(claims) && err == nil; index++ {
			states[index], err = service.inspectReplica(claims[index].GetExtent(), verify)
			err = errors.Join(err, ctx.Err())
		}
		return err
	})
	return states, err
}

func (service *Service) inspectReplica(extent *pb.Extent, verify bool) (ReplicaState, error) {
	replica, err := service.store.GetReplica(block.GetID(extent))
	if verify && store.IsDurable(replica) {
		err = service.verifyReplica(replica.Claim.Extent)
	}
	switch {
	case errors.Is(err, extentrpc.ErrNotFound) && service.mayLackLogEntries(service.getGroup(extent)):
		return ReplicaOffline, nil
	case errors.Is(err, extentrpc.ErrNotFound) || replica.GetIsDemoted():
		return ReplicaMissing, nil
	case (err != nil || replica.IsDamaged) && service.store.IsOffline(block.GetID(extent)):
		if _, isLost := service.lag.lostExtents.Load(block.GetID(extent)); isLost && service.store.IsOnReplacedDisk(block.GetID(extent)) {
			return ReplicaCorrupt, nil
		}
		return ReplicaOffline, nil
	case errors.Is(err, extentrpc.ErrCorrupt) || err == nil && (replica.IsDamaged || replica.Claim.Extent.Length != extent.GetLength()):
		return ReplicaCorrupt, nil
	default:
		return ReplicaDurable, err
	}
}

func (service *Service) findDurableReplicas(claims []*pb.ExtentClaim) ([]bool, error) {
	if !service.store.IsVerified() {
		return nil, errUnverifiedIndex
	}
	states, err := service.InspectReplicas(service.ctx, claims, false)
	isDurable := make([]bool, len(states))
	for index, state := range states {
		isDurable[index] = state == ReplicaDurable
	}
	return isDurable, err
}

// GetTransferredBytes returns the total of the file data that the node has stored, served or fetched. It omits the scrub.
func (service *Service) GetTransferredBytes() int64 {
	counters := &service.counters
	return counters.writtenBytes.Load() + counters.readBytes.Load() - counters.scrubbedBytes.Load() + counters.cacheHitBytes.Load() + counters.wanFetchedBytes.Load()
}
