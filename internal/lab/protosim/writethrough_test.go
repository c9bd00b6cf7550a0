package protosim

import (
	"encoding/binary"
	"slices"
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
		if !site.isFull && slices.Contains(sim.sites, site) { // A site can be destroyed meanwhile.
			err, sim.extents.tokens[fragment.GetExtentID(claim.Extent)] = nil, []uint64{binary.BigEndian.Uint64(data)}
			sim.extents.storeReplica(site.number, claim)
		}
		env.replica.Post(func() { env.runCallback(func() { done(err) }) })
	})
}

// appendThrough appends one token to file without its write lease.
func (mount *mount) appendThrough(file uint64) *pb.Reply {
	defer mount.lockSubjects(subject{file, subjectContent})()
	next := write{token: mount.sim.takeTick()}
	operation := &pb.WriteThrough{Data: binary.BigEndian.AppendUint64(nil, next.token)}
	return mount.sendMutation(&mutationRecord{
		mutation: makeUpdate(&pb.Operation{Fragment: file, Kind: &pb.Operation_WriteThrough{WriteThrough: operation}}), writes: []write{next},
	})
}
