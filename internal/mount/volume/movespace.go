package volume

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A move starts without knowing its size, until it has found 1/uncheckedMoveDivisor of what its destination can take.
const uncheckedMoveDivisor = 32

// spaceCheck stops a MoveTree that does not fit as a whole, which the shards cannot know. Only a move
// that is large for its destination pays for the walk that counts its bytes.
type spaceCheck struct {
	site       uint32
	foundBytes atomic.Uint64
	// getSpace returns nil if the space of site is unknown.
	getSpace     func() *pb.SiteSpace
	checkSubtree func() error
}

func (volume *Volume) startSpaceCheck(ctx context.Context, subtree Subtree, site uint32) *spaceCheck {
	check := &spaceCheck{site: site}
	check.getSpace = sync.OnceValue(func() *pb.SiteSpace {
		// The moves report whatever makes this one, which has no fragments, fail.
		reply, _ := volume.session.Call(ctx, &pb.Message{Fragment: subtree.Root, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Move{Move: &pb.Move{DestinationSite: site}}})
		return reply.GetSpace()
	})
	go check.getSpace() // Its round trip overlaps the first one of the walk.
	check.checkSubtree = sync.OnceValue(func() error {
		distribution, err := volume.LocateTree(ctx, Subtree{Root: subtree.Root, Permit: subtree.Permit})
		if err != nil {
			return err
		}
		if cause := placement.ExplainLackOfSpace(check.getSpace(), check.countForeignBytes(distribution)); cause != "" {
			return fmt.Errorf("%s lacks space: %s: %w", volume.config.Connection.GetConfig().GetSiteName(site), cause, syscall.ENOSPC)
		}
		return nil
	})
	return check
}

func (check *spaceCheck) countForeignBytes(distribution Distribution) (byteCount uint64) {
	for site, siteBytes := range distribution.BytesBySite {
		if site != check.site {
			byteCount += siteBytes
		}
	}
	return byteCount
}

// admitGrants returns when the fragments of grants may move.
func (check *spaceCheck) admitGrants(grants []*pb.Grant) error {
	distribution := newDistribution()
	for _, grant := range grants {
		distribution.addFragment(grant)
	}
	foundBytes := check.foundBytes.Add(check.countForeignBytes(distribution))
	if foundBytes == 0 || check.getSpace() == nil || foundBytes <= check.getSpace().MoveCapacityBytes/uncheckedMoveDivisor {
		return nil
	}
	return check.checkSubtree()
}
