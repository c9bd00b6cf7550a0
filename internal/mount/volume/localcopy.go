package volume

import (
	"context"
	"errors"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// inspectLocalCopy stands in for the inspection of the fragment id, which has failed with inspectErr. It returns
// that error unless id is a sealed root whose owner is unreachable, and this site has a complete copy. The grant then has
// is_pinned, and its seal lists only the copies that are known to be complete.
func (volume *Volume) inspectLocalCopy(ctx context.Context, id uint64, inspectErr error) (*pb.Grant, error) {
	if !fragment.IsSealed(id) || !errors.Is(inspectErr, syscall.EHOSTUNREACH) {
		return nil, inspectErr
	}
	view, err := volume.session.Read(ctx, id, session.Query{IsExact: true})
	siteBit := uint32(1) << volume.GetSite()
	if err != nil || view.Inode.GetSeal().GetCopySites()&siteBit == 0 {
		return nil, inspectErr
	}
	// The pin is not renewed when a copy becomes complete.
	replies, err := volume.callLocalShards(ctx, func() *pb.Message {
		return &pb.Message{Body: &pb.Message_TreeRequest{TreeRequest: &pb.TreeRequest{Kind: &pb.TreeRequest_CountPending{CountPending: id}}}}
	})
	for _, reply := range replies {
		if err != nil || reply.GetTree().GetPendingBytes() > 0 {
			return nil, inspectErr
		}
	}
	inode := view.Inode.CloneVT()
	inode.Seal.CompleteSites |= siteBit
	inode.Seal.CopySites = inode.Seal.CompleteSites
	return &pb.Grant{Inode: inode, OwnerSite: view.OwnerSite, IsPinned: true}, nil
}

// handleInspectFailure is handleFailure for the inspection of the fragment id.
func (walk *walk) handleInspectFailure(ctx context.Context, id uint64, err error) error {
	if walk.visitSealed != nil {
		var root *pb.Grant
		if root, err = walk.volume.inspectLocalCopy(ctx, fragment.GetFragmentID(id), err); err == nil {
			err = walk.processSealed(ctx, root, id)
		}
	}
	return walk.handleFailure(ctx, id, err)
}
