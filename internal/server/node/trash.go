package node

import (
	"context"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/discard"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// trashRequestTimeout outlasts an election. A shard that takes longer keeps its trash until the next discard.
const trashRequestTimeout = 2 * time.Second

func (node *Node) getTrashRetention() time.Duration { return node.getConfig().TrashRetention.Duration }

// selectorLifetimeFactor times the duration of its first selection is how long a discard.Selector is used. So a node spends a bounded
// share of its time on the entries that are of no use to it.
const selectorLifetimeFactor = 20

func (replica *shardReplica) recordTrashBytes(extentBytes, rowBytes uint64) {
	replica.trashBytes.Store(extentBytes)
	replica.trashRowBytes.Store(rowBytes)
}

func (node *Node) sumTrashBytes() (extentBytes, rowBytes uint64) {
	for shard := range node.replicas {
		if replica := node.replicas[shard].Load(); replica != nil {
			extentBytes, rowBytes = extentBytes+replica.trashBytes.Load(), rowBytes+replica.trashRowBytes.Load()
		}
	}
	return extentBytes, rowBytes
}

// callTrash sends the request of each shard, unless that is nil. The reply of a shard that fails is nil.
func (node *Node) callTrash(ctx context.Context, requests []*pb.TrashRequest) []*pb.TrashReply {
	replies := make([]*pb.TrashReply, len(requests))
	var calls sync.WaitGroup
	for shard, request := range requests {
		if request != nil {
			request.Site = node.site
			calls.Go(func() {
				message := &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Trash{Trash: request}}
				reply, _ := node.auditor.callShard(ctx, uint32(shard), message, trashRequestTimeout)
				replies[shard] = reply.GetTrash()
			})
		}
	}
	calls.Wait()
	return replies
}

// siteTrash implements extent.Trash.
type siteTrash struct {
	node              *Node
	selector          *discard.Selector
	selectorExpiresAt clock.Instant
	// reclaimedRowBytes has the state.View.GetDiscardedRowBytes of each shard at the start of the last ReclaimRows.
	reclaimedRowBytes map[uint32]uint64
}

// discardingNode implements discard.Node.
type discardingNode struct {
	ctx     context.Context
	node    *Node
	inspect func([]*pb.Extent) []discard.ExtentState
}

func (view discardingNode) CallShards(requests []*pb.TrashRequest) []*pb.TrashReply {
	return view.node.callTrash(view.ctx, requests)
}

func (view discardingNode) HasReplica(shard uint32) bool {
	return view.node.replicas[shard].Load() != nil
}

func (view discardingNode) InspectExtents(extents []*pb.Extent) []discard.ExtentState {
	return view.inspect(extents)
}

// MayHaveEntries also covers the entries from before the trash was turned off.
func (trash *siteTrash) MayHaveEntries() bool {
	extentBytes, rowBytes := trash.node.sumTrashBytes()
	hasEntries := trash.node.getTrashRetention() != 0 || extentBytes+rowBytes > 0
	for _, report := range trash.node.space.reports.Range {
		capacity := report.(capacityReport).capacity
		hasEntries = hasEntries || capacity.GetTrashBytes()+capacity.GetTrashRowBytes() > 0
	}
	return hasEntries
}

func (trash *siteTrash) AuditWithoutTrash(ctx context.Context, claims []*pb.ExtentClaim) []pb.ExtentVerdict {
	verdicts, _ := trash.node.auditor.collectVerdicts(ctx, claims, true) // A verdict without an answer is UNKNOWN.
	return verdicts
}

func (trash *siteTrash) Select(ctx context.Context, demand discard.Demand, inspect func([]*pb.Extent) []discard.ExtentState) discard.Selection {
	if trash.node.formats.GetActive() < format.Version5 {
		return trash.node.selectLegacyTrash(ctx, demand)
	}
	view := discardingNode{ctx, trash.node, inspect}
	if clock.Now() < trash.selectorExpiresAt {
		if selection := trash.selector.Select(view, demand); len(selection.Entries) > 0 {
			return selection
		}
	}
	startTime := clock.Now()
	trash.selector = discard.NewSelector(uint32(len(trash.node.replicas)))
	selection := trash.selector.Select(view, demand)
	// The time that a silent shard or site has cost is no reason to keep it.
	if duration := clock.Now().Sub(startTime); !selection.IsIncomplete {
		trash.selectorExpiresAt = clock.Now().Add(selectorLifetimeFactor * duration)
	}
	return selection
}

func (trash *siteTrash) Discard(ctx context.Context, entries []discard.Entry) (claims []*pb.ExtentClaim) {
	buildRequests, extents := discard.BuildRequests, map[fragment.ExtentID]*pb.Extent{}
	if trash.node.formats.GetActive() < format.Version5 {
		buildRequests = buildLegacyRequests
	}
	for _, reply := range trash.node.callTrash(ctx, buildRequests(entries, uint32(len(trash.node.replicas)))) {
		for _, discarded := range reply.GetExtents() {
			extents[fragment.GetExtentID(discarded)] = discarded
		}
	}
	for _, entry := range entries { // A reply lacks these if it was repeated, or if another node was first.
		for _, selected := range entry.Extents {
			extents[fragment.GetExtentID(selected)] = selected
		}
	}
	for _, extent := range extents {
		claims = append(claims, &pb.ExtentClaim{Extent: extent, File: extent.ClaimFile})
	}
	return claims
}

// readDiscardedRowBytes returns the state.View.GetDiscardedRowBytes of each replica of the node.
func (trash *siteTrash) readDiscardedRowBytes() map[uint32]uint64 {
	byteCounts := map[uint32]uint64{}
	for shard := range uint32(len(trash.node.replicas)) {
		if trash.node.replicas[shard].Load() != nil {
			trash.node.host.ViewState(shard, func(rows kv.Reader) { byteCounts[shard] = state.NewView(rows).GetDiscardedRowBytes() })
		}
	}
	return byteCounts
}

func (trash *siteTrash) GetUnreclaimedRowBytes() (byteCount int64) {
	for shard, discardedBytes := range trash.readDiscardedRowBytes() {
		byteCount += max(0, int64(discardedBytes-trash.reclaimedRowBytes[shard]))
	}
	return byteCount
}

func (trash *siteTrash) ReclaimRows(ctx context.Context) error {
	discardedBytes := trash.readDiscardedRowBytes()
	if err := trash.node.host.ReclaimSpace(ctx); err != nil {
		return err
	}
	trash.reclaimedRowBytes = discardedBytes
	return nil
}
