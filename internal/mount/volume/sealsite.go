package volume

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// returnToBytes precedes a seal of directory in place. A sealed tree stays with the owner of its top directory for good, and is
// lost with that site. A pull or a takeover can have brought that directory without the large files, so it returns to the site
// that it came from, if that still has most of the bytes. After a failure it stays, and the seal reports what that needs.
func (volume *Volume) returnToBytes(ctx context.Context, directory uint64) {
	grant, err := volume.inspectFragment(ctx, directory)
	isAutomatic := grant.GetInode().GetLastMove().GetReversalCount() > 0
	if err != nil || !isAutomatic || grant.Inode.HoldSite != 0 {
		return
	}
	sourceSite := grant.Inode.LastMove.SourceSite
	distribution, err := volume.LocateTree(ctx, Subtree{Root: directory})
	if err == nil && distribution.BytesBySite[sourceSite] > distribution.BytesBySite[grant.OwnerSite] {
		_, _ = volume.sendMove(ctx, []*pb.Grant{grant}, sourceSite, true)
	}
}
