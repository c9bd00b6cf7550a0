package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A mount is registered, in the replicated state, from its first lease until it unmounts or has been
// silent for fragment.MountTimeout. Only a registered mount can refer to the shard's fragments.

const (
	// referenceRetryInterval is the time between the copies of a FindReferences to a mount.
	referenceRetryInterval = 2 * time.Second
	// maxReferenceQueryLength bounds FindReferences.orphans.
	maxReferenceQueryLength = 4096
)

// removeReferenced returns those of orphans that no mount of any site refers to. It returns none if a site
// cannot be asked, unless that has been silent for maxOrphanOutage.
func (leader *Leader) removeReferenced(orphans []uint64) []uint64 {
	peers := slices.DeleteFunc(slices.Clone(leader.peers), func(peer *peer) bool { return leader.getSilence(peer.site) >= maxOrphanOutage })
	unreferenced := orphans
	// The sites are asked at once, so that the waits for their silent mounts do not add up.
	leader.scheduler.RunAll(len(peers)+1, func(index int) {
		var reply *pb.Reply
		if query := (&pb.FindReferences{Orphans: orphans}); index == len(peers) {
			reply = leader.serveFindReferences(query)
		} else {
			request := &pb.Message{Class: pb.Class_CLASS_MIGRATION, Body: &pb.Message_FindReferences{FindReferences: query}}
			reply = leader.callShard(leader.getPeerAddress(peers[index].site), request)
		}
		unreferenced = subtractReferences(unreferenced, reply)
	})
	return unreferenced
}

// subtractReferences returns the elements of orphans that reply, an answer to FindReferences, shows to be unreferenced.
func subtractReferences(orphans []uint64, reply *pb.Reply) []uint64 {
	if reply.Code != pb.Code_CODE_OK {
		return nil
	}
	referenced := slices.Sorted(slices.Values(reply.Fragments))
	return slices.DeleteFunc(slices.Clone(orphans), func(id uint64) bool {
		_, isReferenced := slices.BinarySearch(referenced, id)
		return isReferenced
	})
}

func (leader *Leader) serveFindReferences(query *pb.FindReferences) *pb.Reply {
	if query.GetListsWriters() {
		return leader.listLocalWriters()
	}
	return leader.askMounts(leader.view.ListMounts(), query.GetOrphans())
}

// askMounts answers FindReferences for mounts of this site. It unregisters those that stay silent.
func (leader *Leader) askMounts(mounts, orphans []uint64) *pb.Reply {
	pending := make([]*call, len(mounts))
	for index, mount := range mounts {
		pending[index] = leader.openCall(&pb.Message{Body: &pb.Message_FindReferences{FindReferences: &pb.FindReferences{Mount: mount, Orphans: orphans}}})
		defer leader.closeCall(pending[index])
	}
	getHolder := func(open *call) lease.Holder {
		return lease.Holder{Site: leader.config.Site, Mount: open.template.GetFindReferences().Mount}
	}
	reply := new(pb.Reply)
	// Counting copies, not time, keeps a pause of this process from unregistering a live mount.
	for copyCount := 0; len(pending) > 0 && copyCount < int(fragment.MountTimeout/referenceRetryInterval); copyCount++ {
		for _, open := range pending {
			leader.sendOneWay(leader.getHolderAddress(getHolder(open)), leader.makeCopy(open))
		}
		deadline := leader.env.Now().Add(referenceRetryInterval)
		pending = slices.DeleteFunc(pending, func(open *call) bool {
			if len(open.replies) == 0 && leader.env.Now() < deadline {
				leader.scheduler.Wait(&open.signal, deadline)
			}
			if len(open.replies) == 0 {
				return !leader.view.IsRegistered(getHolder(open).Mount)
			}
			reply.Fragments = append(reply.Fragments, open.replies[0].GetReply().Fragments...)
			return true
		})
		slices.Sort(reply.Fragments)
		reply.Fragments = slices.Compact(reply.Fragments)
	}
	for _, open := range pending {
		if !leader.unregisterMount(getHolder(open)) {
			reply.Fragments = orphans // It renews its leases, so it is alive.
		}
	}
	leader.waitForLeaderLease() // A later leader may have registered other mounts.
	return reply
}

// watchExpiredMount unregisters a mount whose session has expired, unless it is only idle.
func (leader *Leader) watchExpiredMount(holder lease.Holder) {
	leader.startExclusive(lockKey{lockWatchMount, holder.Mount, 0}, func() { leader.askMounts([]uint64{holder.Mount}, nil) })
}

// watchInheritedMounts is watchExpiredMount for the mounts that an earlier leader may have been watching.
func (leader *Leader) watchInheritedMounts() {
	isRegistered := func(mount uint64) bool {
		return leader.holderRegistry[lease.Holder{Site: leader.config.Site, Mount: mount}]
	}
	mounts := slices.DeleteFunc(leader.view.ListMounts(), isRegistered)
	leader.askMounts(mounts, nil)
}

// unregisterMount fails if holder may have leases.
func (leader *Leader) unregisterMount(holder lease.Holder) (isUnregistered bool) {
	defer leader.acquireLock(getHolderRegistryLock(holder))()
	if !leader.holderRegistry[holder] && leader.view.IsRegistered(holder.Mount) {
		change := &pb.ChangeHolderRegistry{Site: holder.Site, Mount: holder.Mount, Remove: true, ChangesRegistration: true}
		leader.proposeCommand(&pb.Command{Kind: &pb.Command_ChangeHolderRegistry{ChangeHolderRegistry: change}})
	}
	return !leader.holderRegistry[holder]
}
