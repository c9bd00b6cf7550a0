package protosim

import (
	"encoding/binary"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (env *environment) StoreExtent(claim *pb.ExtentClaim, data []byte, done func(error)) {
	site := env.getSite()
	sim := site.sim
	sim.loop.Schedule(sim.drawDuration(20*time.Millisecond), func() {
		sim.noteStep()
		var err error = syscall.ENOSPC
		if !site.isFull {
			err, sim.extents.tokens[fragment.GetExtentID(claim.Extent)] = nil, []uint64{binary.BigEndian.Uint64(data)}
			sim.extents.storeReplica(site.number, claim)
		}
		env.replica.Post(func() { env.runCallback(func() { done(err) }) })
	})
}
