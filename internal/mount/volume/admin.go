package volume

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Location is where one fragment is owned.
type Location struct {
	// Inode has the epoch, the hold and the last move. In a sealed tree it is that of the root, with the seal.
	Inode     *pb.Inode
	OwnerSite uint32
	// Placement is the owner's reason why the fragment is staying or moving.
	Placement string
	// Replicas names the nodes that store the fragment's shard at OwnerSite. It is nil if that site is unreachable.
	Replicas []string
	// BytesBySite sums the inline content and the slices by the site that stores them.
	BytesBySite map[uint32]uint64
}

// Distribution is where a subtree is owned.
type Distribution struct {
	FragmentsBySite, BytesBySite map[uint32]uint64
	// OrderCounts counts the fragments that a move command has not brought to its destination.
	OrderCounts map[OrderState]uint64
}

// OrderState is that of a move that no command waits for. Failure is empty while the owner is still trying.
type OrderState struct {
	DestinationSite uint32
	Failure         string
}

func newDistribution() Distribution {
	return Distribution{FragmentsBySite: map[uint32]uint64{}, BytesBySite: map[uint32]uint64{}, OrderCounts: map[OrderState]uint64{}}
}

func (distribution Distribution) addFragment(grant *pb.Grant) {
	distribution.FragmentsBySite[grant.OwnerSite]++
	addStoredBytes(distribution.BytesBySite, grant)
	if order := grant.MoveOrder; order != nil {
		distribution.OrderCounts[OrderState{order.DestinationSite, order.Failure}]++
	}
}

func (volume *Volume) addSealedNode(distribution Distribution, node *pb.Grant, seal *pb.Seal) {
	distribution.FragmentsBySite[node.OwnerSite]++
	volume.addSealedBytes(distribution.BytesBySite, node, seal)
}

func addStoredBytes(bytesBySite map[uint32]uint64, grant *pb.Grant) {
	bytesBySite[grant.OwnerSite] += uint64(grant.Inode.InlineLength)
	for site, byteCount := range grant.OmittedBytesBySite {
		if byteCount > 0 {
			bytesBySite[uint32(site)] += byteCount
		}
	}
	for _, slice := range grant.Inode.Slices {
		bytesBySite[slice.Extent.GetSite()] += uint64(slice.Length)
	}
}

// Locate returns the location of id. It does not count as use.
func (volume *Volume) Locate(ctx context.Context, id uint64) (Location, error) {
	reply, err := volume.inspectFirst(ctx, &pb.Inspect{Fragments: []uint64{fragment.GetFragmentID(id)}, ExplainPlacement: true, SumsSlices: true})
	if err != nil {
		local, err := volume.inspectLocalCopy(ctx, fragment.GetFragmentID(id), err)
		if err != nil {
			return Location{}, err
		}
		reply = &pb.Reply{Grants: []*pb.Grant{local}, Placement: "its owner is unreachable; this site has a complete copy, and others may have one that is not listed"}
	}
	grant := reply.Grants[0]
	location := Location{Inode: grant.Inode, Placement: reply.Placement, OwnerSite: grant.OwnerSite, BytesBySite: map[uint32]uint64{}}
	if addStoredBytes(location.BytesBySite, grant); fragment.IsSealed(id) {
		view, err := volume.readView(ctx, id, session.Query{})
		if err != nil {
			return Location{}, err
		}
		volume.addSealedBytes(location.BytesBySite, &pb.Grant{Inode: view.Inode, OwnerSite: grant.OwnerSite}, grant.Inode.Seal)
	}
	if grant.IsPinned {
		return location, nil
	}
	if location.Replicas, err = volume.config.Connection.GetAdminClient().ListReplicaNames(ctx, grant.OwnerSite, fragment.GetShard(id)); err != nil {
		return Location{}, fmt.Errorf("list the replicas at %s: %w: %w", volume.config.Connection.GetConfig().GetSiteName(grant.OwnerSite), syscall.EHOSTUNREACH, err)
	}
	return location, nil
}

// LocateTree returns the distribution of subtree. It does not count as use.
func (volume *Volume) LocateTree(ctx context.Context, subtree Subtree) (Distribution, error) {
	distribution := newDistribution()
	var mutex sync.Mutex
	walk := &walk{volume: volume, subtree: subtree, listingQuery: session.Query{IsExact: true}, descent: pb.Descent_DESCENT_ALL}
	walk.visit = func(_ context.Context, grants []*pb.Grant) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, grant := range grants {
			distribution.addFragment(grant)
			walk.markDone(1, grant.Inode.Size)
		}
		return nil
	}
	walk.visitSealed = func(_ context.Context, node *pb.Grant, seal *pb.Seal) error {
		mutex.Lock()
		defer mutex.Unlock()
		volume.addSealedNode(distribution, node, seal)
		walk.markDone(1, node.Inode.Size)
		return nil
	}
	return distribution, walk.visitAll(ctx)
}

func (volume *Volume) validateSite(site uint32) error {
	if volume.config.Connection.GetConfig().GetSite(site) == nil {
		return fmt.Errorf("the cluster has no site %d: %w", site, syscall.EINVAL)
	}
	return nil
}
