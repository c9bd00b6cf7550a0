package protosim

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// SaveGrants loses every fourth data version of a fragment, so an older one stays on the disk.
func (env *environment) SaveGrants(grants []*pb.Grant) {
	for _, grant := range grants {
		if (fragment.GetSequence(grant.Inode.Id)+grant.Inode.DataVersion)%4 != 0 {
			env.getSite().savedGrants[grant.Inode.Id] = grant.CloneVT()
		}
	}
}

func (env *environment) RestoreGrants(ids []uint64, maxBytes int, done func([]*pb.Grant)) {
	var grants []*pb.Grant
	for _, id := range ids {
		if grant := env.getSite().savedGrants[id]; grant != nil && grant.SizeVT() <= maxBytes {
			grants, maxBytes = append(grants, grant.CloneVT()), maxBytes-grant.SizeVT()
		}
	}
	env.getSite().sim.loop.Schedule(100*time.Microsecond, func() {
		env.replica.Post(func() { env.runCallback(func() { done(grants) }) })
	})
}
