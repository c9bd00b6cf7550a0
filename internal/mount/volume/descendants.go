package volume

import (
	"context"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// descendantCache keeps the grants of pb.Reply.Descendants until a walk reaches their fragments.
type descendantCache struct{ grants sync.Map }

func (cache *descendantCache) addGrants(grants []*pb.Grant) {
	for _, grant := range grants {
		cache.grants.Store(grant.Inode.Id, grant)
	}
}

// takeGrants removes and returns the grants of ids, and returns the other ids too.
func (cache *descendantCache) takeGrants(ids []uint64) (grants []*pb.Grant, missing []uint64) {
	for _, id := range ids {
		if grant, isFound := cache.grants.LoadAndDelete(id); isFound {
			grants = append(grants, grant.(*pb.Grant))
		} else {
			missing = append(missing, id)
		}
	}
	return grants, missing
}

func groupByOwner(grants []*pb.Grant) map[uint32][]*pb.Grant {
	groups := map[uint32][]*pb.Grant{}
	for _, grant := range grants {
		groups[grant.OwnerSite] = append(groups[grant.OwnerSite], grant)
	}
	return groups
}

// readInspectedListing is readListing, unless the reply to an Inspect has brought the entries of directory.
func (volume *Volume) readInspectedListing(ctx context.Context, directory *pb.Grant, query session.Query) (session.View, error) {
	if directory.HasAllEntries {
		return session.View{Inode: directory.Inode, Entries: directory.Entries}, nil
	}
	return volume.readListing(ctx, directory.Inode.Id, query)
}
