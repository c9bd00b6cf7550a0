package shard

import (
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxWriterQueryCount bounds the wait for a silent mount, whose writes a freeze stops anyway.
const maxWriterQueryCount = 6

// A mount is registered, in the replicated state, from its first lease until it unmounts or has been
// silent for fragment.MountTimeout. An unregistered mount refers only to the fragments that it has a pb.OrphanHold on.

const (
	// referenceRetryInterval is the time between the copies of a FindReferences to a mount.
	referenceRetryInterval = 2 * time.Second
	// maxReferenceQueryLength bounds FindReferences.orphans.
	maxReferenceQueryLength = 4096
)

func (registry *holderRegistry) serveFindReferences(query *pb.FindReferences) *pb.Reply {
	registry.waitForDeferredEnrollments()
	if query.GetListsWriters() {
		return registry.listLocalWriters()
	}
	if query.GetListsOpenFiles() {
		return registry.listOpenFiles()
	}
	return registry.askMounts(registry.view.ListMounts(), query)
}

// askMounts answers query, which may be nil, for mounts of this site. It unregisters those that stay silent.
func (registry *holderRegistry) askMounts(mounts []uint64, query *pb.FindReferences) *pb.Reply {
	orphans := query.GetOrphans()
	reports := registry.newReferenceReports(query)
	pending := make([]*call, len(mounts))
	for index, mount := range mounts {
		pending[index] = registry.rpc.openCall(&pb.Message{Body: &pb.Message_FindReferences{FindReferences: &pb.FindReferences{Mount: mount, Orphans: orphans}}})
		defer registry.rpc.closeCall(pending[index])
	}
	getHolder := func(call *call) lease.Holder {
		return lease.Holder{Site: registry.config.Site, Mount: call.template.GetFindReferences().Mount}
	}
	reply := new(pb.Reply)
	// Counting copies, not time, keeps a pause of this process from unregistering a live mount.
	for copyCount := 0; len(pending) > 0 && copyCount < int(fragment.MountTimeout/referenceRetryInterval); copyCount++ {
		for _, call := range pending {
			registry.sendOneWay(registry.getHolderAddress(getHolder(call)), registry.rpc.makeCopy(call))
		}
		deadline := registry.env.Now().Add(referenceRetryInterval)
		pending = slices.DeleteFunc(pending, func(call *call) bool {
			if len(call.replies) == 0 && registry.env.Now() < deadline {
				registry.scheduler.Wait(&call.signal, deadline)
			}
			if len(call.replies) == 0 {
				return !registry.view.IsRegistered(getHolder(call).Mount)
			}
			reply.Fragments = append(reply.Fragments, call.replies[0].GetReply().Fragments...)
			registry.addReport(reports, getHolder(call).Mount, call.replies[0].GetReply().Fragments)
			return true
		})
		registry.storeReports(reports)
		slices.Sort(reply.Fragments)
		reply.Fragments = slices.Compact(reply.Fragments)
	}
	registry.scheduler.RunAll(len(pending), func(index int) {
		if !registry.unregisterMount(getHolder(pending[index]), true) {
			reply.Fragments = orphans // It renews its leases, so it is alive.
		}
	})
	registry.waitForLeaderLease() // A later leader may have registered other mounts.
	reply.Fragments = slices.Concat(reply.Fragments, registry.listHeldOrphans(reports))
	return reply
}

// watchExpiredMount unregisters a mount whose session has expired, unless it is only idle. The mounts of one batch share a task.
func (registry *holderRegistry) watchExpiredMount(holder lease.Holder) {
	if registry.unwatchedMounts = append(registry.unwatchedMounts, holder.Mount); len(registry.unwatchedMounts) > 1 {
		return
	}
	registry.scheduler.Go(func() {
		mounts := registry.unwatchedMounts
		registry.unwatchedMounts = nil
		registry.askMounts(mounts, nil)
	})
}

// watchInheritedMounts is watchExpiredMount for the mounts that an earlier leader may have been watching.
func (registry *holderRegistry) watchInheritedMounts() {
	isRegistered := func(mount uint64) bool {
		return registry.registered[lease.Holder{Site: registry.config.Site, Mount: mount}]
	}
	mounts := slices.DeleteFunc(registry.view.ListMounts(), isRegistered)
	registry.askMounts(mounts, nil)
}

// addIdleMount leaves the heartbeats of a registered mount without a session to the lease.Renewer. They would change nothing.
func (registry *holderRegistry) addIdleMount(holder lease.Holder) {
	if registry.table.GetSession(holder) == nil && !registry.isChanging(holder) && registry.view.IsRegistered(holder.Mount) {
		registry.table.GetRenewer().AddIdleMount(holder.Mount)
	}
}

// unregisterMount fails if holder may have leases. Unless isSilent, holder has unmounted, which also ends its holds.
func (registry *holderRegistry) unregisterMount(holder lease.Holder, isSilent bool) (isUnregistered bool) {
	defer registry.holderLocks.Lock(registry.scheduler, holder)()
	if !registry.registered[holder] && (registry.view.IsRegistered(holder.Mount) || !isSilent && registry.view.IsSilent(holder.Mount)) {
		registry.table.GetRenewer().RemoveMount(holder.Mount) // Its next heartbeat must register it again.
		change := &pb.ChangeHolderRegistry{Site: holder.Site, Mount: holder.Mount, Remove: true, ChangesRegistration: true}
		if isSilent && !registry.view.HasExited(holder.Mount) && registry.view.HasOrphanHolds(holder.Mount) {
			change.HoldsExpiryTimeNs = registry.env.GetWallTime() + int64(maxOrphanOutage)
		}
		registry.commitChange(change)
	}
	return !registry.registered[holder]
}

// listLocalWriters returns the files that the mounts of this site have open for writing.
func (registry *holderRegistry) listLocalWriters() *pb.Reply {
	return registry.collectFileLists(&pb.FindReferences{ListsWriters: true})
}

// listOpenFiles answers FindReferences.lists_open_files. The holds stand for the silent mounts, and for references without a handle.
func (registry *holderRegistry) listOpenFiles() *pb.Reply {
	files := registry.collectFileLists(&pb.FindReferences{ListsOpenFiles: true}).Fragments
	hasName := func(id uint64) bool { return len(registry.view.GetHeader(id).GetLinks()) > 0 }
	slices.Sort(files)
	holds := slices.DeleteFunc(registry.view.ListOrphanHolds(0, math.MaxUint64), func(hold *pb.OrphanHold) bool {
		_, isOpen := slices.BinarySearch(files, hold.Orphan)
		return isOpen || hasName(hold.Orphan) || !registry.isHoldInEffect(hold)
	})
	files = append(files, registry.listReferencedOrphans(holds)...)
	slices.Sort(files)
	return &pb.Reply{Fragments: slices.DeleteFunc(slices.Compact(files), hasName)}
}

// listReferencedOrphans returns the orphans of holds, except those that the holding mount reports as unreferenced.
// A hold outlasts its reference until the orphan's owner asks, which a stopped site never does.
func (registry *holderRegistry) listReferencedOrphans(holds []*pb.OrphanHold) (referenced []uint64) {
	var queries []*pb.FindReferences
	lastQueries := map[uint64]*pb.FindReferences{}
	for _, hold := range holds {
		query := lastQueries[hold.Mount]
		if query == nil || len(query.Orphans) == maxReferenceQueryLength {
			query = &pb.FindReferences{Mount: hold.Mount}
			queries, lastQueries[hold.Mount] = append(queries, query), query
		}
		query.Orphans = append(query.Orphans, hold.Orphan)
	}
	registry.scheduler.RunAll(len(queries), func(index int) {
		if reply := registry.queryMount(queries[index]); reply != nil {
			referenced = append(referenced, reply.Fragments...)
		} else {
			referenced = append(referenced, queries[index].Orphans...)
		}
	})
	return referenced
}

// queryMount returns nil if query.Mount, which is at this site, is silent.
func (registry *holderRegistry) queryMount(query *pb.FindReferences) *pb.Reply {
	request := &pb.Message{Body: &pb.Message_FindReferences{FindReferences: query}}
	return registry.rpc.callMount(lease.Holder{Site: registry.config.Site, Mount: query.Mount}, request, maxWriterQueryCount)
}

// collectFileLists joins the answers of the mounts of this site to template. It does not wait for a silent one.
func (registry *holderRegistry) collectFileLists(template *pb.FindReferences) *pb.Reply {
	reply, mounts := new(pb.Reply), registry.view.ListMounts()
	registry.scheduler.RunAll(len(mounts), func(index int) {
		body := template.CloneVT()
		body.Mount = mounts[index]
		files := registry.queryMount(body).GetFragments()
		reply.Fragments = append(reply.Fragments, files...)
	})
	return reply
}
