package extent

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/discard"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// recordingTrash has no entry, and records the demands on it.
type recordingTrash struct {
	Trash
	extentDemandCount, rowDemandCount atomic.Int64
}

func (*recordingTrash) MayHaveEntries() bool { return true }

func (*recordingTrash) GetUnreclaimedRowBytes() int64 { return 0 }

func (trash *recordingTrash) Select(_ context.Context, demand discard.Demand, _ func([]*pb.Extent) []discard.ExtentState) discard.Selection {
	if demand.HasExtents {
		trash.extentDemandCount.Add(1)
	} else {
		trash.rowDemandCount.Add(1)
	}
	return discard.Selection{}
}

// startNodeWithTrash applies configure to that node alone.
func startNodeWithTrash(t *testing.T, configure func(*ServiceConfig)) (*Service, *recordingTrash) {
	trash := new(recordingTrash)
	site := startCluster(t, 1, func(config *ServiceConfig) {
		if config.Node == 1 {
			config.Trash = trash
			configure(config)
		}
	}).sites[1]
	return site.getService(1), trash
}

func TestNodeWithoutAnOnlineDiskSelectsNoTrash(t *testing.T) {
	t.Parallel()
	service, trash := startNodeWithTrash(t, func(config *ServiceConfig) { config.Disks = []string{"/dev/null/disk"} })
	_, err := service.reserveAtCostOfTrash(100_000, 0)
	requireError(t, err, extentrpc.ErrNoSpace)
	requireError(t, service.discardTrashInAdvance(t.Context()), nil)
	requireEqual(t, "the selections for extents", trash.extentDemandCount.Load(), 0)
}

func TestRestoreLeavesAHeadroomWhileADiskMayReturn(t *testing.T) {
	t.Parallel()
	const capacityBytes, extentLength = 64 << 20, 4<<20 - 32<<10
	service, trash := startNodeWithTrash(t, func(config *ServiceConfig) {
		useSeparateDisk(config)
		config.Disks, config.CapacityBytes, config.ReplacementTimeout = append(config.Disks, "/dev/null/disk"), capacityBytes, time.Hour
	})
	service.trash.offlineSince.Store(int64(clock.Now()))
	requireEqual(t, "awaitsDisk", service.awaitsDisk(), true)
	var err error
	for sequence := uint64(1); err == nil; sequence++ {
		extent := newTestExtent(1, sequence, extentLength)
		err = service.restoreReplica(extent.claim, func(run block.Run) error {
			run.CopyFrom(block.NewRun(block.GetID(extent.claim.Extent), extent.data))
			return nil
		})
	}
	requireError(t, err, extentrpc.ErrNoSpace)
	requireError(t, service.discardTrashInAdvance(t.Context()), nil)
	requireEqual(t, "the selections for extents", trash.extentDemandCount.Load(), 0)
}

func TestFullMetadataDiskSelectsRows(t *testing.T) {
	t.Parallel()
	service, trash := startNodeWithTrash(t, func(config *ServiceConfig) { config.Disks, config.ReserveBytes = []string{"/dev/null/disk"}, 1<<60 })
	requireError(t, service.discardTrashInAdvance(t.Context()), nil)
	requireEqual(t, "has selected rows", trash.rowDemandCount.Load() > 0, true)
}
