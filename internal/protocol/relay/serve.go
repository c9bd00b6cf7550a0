package relay

import (
	"context"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// missBackoff is how long a fragment is not loaded again. Its Load may have failed.
	missBackoff     = 250 * time.Millisecond
	maxBackoffCount = 1 << 14
	maxWaitingCount = 4096
	// maxLoadedEntries bounds the listings from which the relay answers lookups.
	maxLoadedEntries = 1 << 16
	// maxReplyBytes bounds the grants of one Load.
	maxReplyBytes = 8 << 20
	// fileBatchLength is the number of a directory's files that are loaded together.
	fileBatchLength = 64
)

func (relay *Relay) serveRead(request *pb.Message, read *pb.Read) {
	id := request.Fragment
	if !relay.admitRequest(request, []uint64{id}) {
		return
	}
	if grant := relay.buildGrant(id, read); grant != nil {
		relay.sendGrants(request, &pb.Reply{Grants: []*pb.Grant{grant}}, true)
		return
	}
	relay.startWaiting(func() {
		isShared := relay.isLoading[id]
		relay.loadFragments(&pb.Load{Fragments: []uint64{id}, MaxContent: fragment.MaxInlineLength, MaxEntries: maxLoadedEntries, AvoidsWan: true}, request.Class)
		if grant := relay.buildGrant(id, read); grant != nil {
			relay.sendGrants(request, &pb.Reply{Grants: []*pb.Grant{grant}}, isShared)
		} else {
			relay.sendReply(request, &pb.Reply{Code: pb.Code_CODE_BUSY})
		}
	})
}

// admitRequest declines request, which is about ids, unless it returns true.
func (relay *Relay) admitRequest(request *pb.Message, ids []uint64) bool {
	isValid := !slices.ContainsFunc(ids, func(id uint64) bool { return fragment.GetShard(id) != relay.config.Shard })
	switch read := request.GetRead(); {
	case relay.isClosing || !relay.host.MayRelay():
		relay.sendReply(request, &pb.Reply{Code: pb.Code_CODE_NOT_LEADER})
	case !isValid || read.GetUncached() || read.GetNeedsLease() || relay.waitingCount >= maxWaitingCount:
		relay.sendReply(request, &pb.Reply{Code: pb.Code_CODE_BUSY})
	default:
		relay.lastUse = relay.host.Now()
		return true
	}
	return false
}

func (relay *Relay) startWaiting(function func()) {
	relay.waitingCount++
	relay.scheduler.Go(func() {
		function()
		relay.waitingCount--
	})
}

// buildGrant returns nil unless a lease covers read. A long listing is left to the leader.
func (relay *Relay) buildGrant(id uint64, read *pb.Read) *pb.Grant {
	grant := relay.upstream.BuildGrant(id, read, lease.MaxMountListing)
	if relay.isClosing || grant == nil || len(grant.Entries) > lease.MaxMountListing {
		return nil
	}
	return grant
}

// sendGrants makes each grant of reply a lease. No task may have run since they were built.
func (relay *Relay) sendGrants(request *pb.Message, reply *pb.Reply, isShared bool) {
	now := relay.host.Now()
	session := relay.table.OpenSession(getHolder(request), now)
	for _, grant := range reply.Grants {
		grant.Serial = relay.table.Grant(session, grant.Inode.Id, grant.OwnerSite)
		relay.ownerSites |= 1 << grant.OwnerSite
	}
	if reply.Session = session.Number; !session.HasRecalls() {
		reply.Renewal = relay.renewSession(session, request)
	}
	// The mounts stay until the load is half of what brought them, with the most relays.
	if relay.meter.RecordReply(reply, isShared, max(relay.config.Policy.ReadRate/(2*MaxCount), 1), now) {
		reply.RelayNode = relay.config.Node
	}
	relay.sendReply(request, reply)
}

func (relay *Relay) delayLoad(id uint64, duration time.Duration) {
	end, _ := relay.loadBackoffs.Peek(id)
	relay.loadBackoffs.Add(id, max(end, relay.host.Now().Add(duration)))
}

// loadFragments asks the leader for those fragments of load that are not in flight, and waits for all.
func (relay *Relay) loadFragments(load *pb.Load, class pb.Class) (wanBytes uint64) {
	own := &pb.Load{MaxContent: load.MaxContent, MaxEntries: load.MaxEntries, ListedFileBytes: load.ListedFileBytes, PushedBytes: load.PushedBytes, AvoidsWan: load.AvoidsWan}
	for _, id := range load.Fragments {
		if end, _ := relay.loadBackoffs.Peek(id); !relay.isLoading[id] && relay.host.Now() >= end && !relay.isClosing {
			own.Fragments, relay.isLoading[id] = append(own.Fragments, id), true
		}
	}
	wanBytes, _ = relay.upstream.Load(context.Background(), own, class) // After a failure the leader answers the mounts.
	for _, id := range own.Fragments {
		delete(relay.isLoading, id)
		relay.delayLoad(id, missBackoff)
		relay.loaded.Notify(id)
	}
	for _, id := range load.Fragments {
		if relay.isLoading[id] {
			relay.loaded.Wait(relay.scheduler, id, task.Never)
		}
	}
	return wanBytes
}

// buildLoaded returns the grant that load asks for on id, or nil. known is the mount's data version.
func (relay *Relay) buildLoaded(id, known uint64, load *pb.Load) *pb.Grant {
	inode, _ := relay.upstream.GetRetained(id)
	if inode == nil {
		return nil
	}
	if !lease.IncludesData(load, inode) {
		known = inode.DataVersion
	}
	return relay.buildGrant(id, &pb.Read{List: fragment.IsDirectory(id), Content: true, KnownDataVersion: known})
}

// loadMissing loads those of ids that the relay lacks, with the limits of load.
func (relay *Relay) loadMissing(ids []uint64, load *pb.Load, class pb.Class) (wanBytes uint64, isMissing bool) {
	missing := &pb.Load{MaxContent: load.MaxContent, MaxEntries: load.MaxEntries, ListedFileBytes: load.ListedFileBytes, PushedBytes: load.PushedBytes, AvoidsWan: load.AvoidsWan}
	missing.Fragments = slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return relay.buildLoaded(id, 0, load) != nil })
	return relay.loadFragments(missing, class), len(missing.Fragments) > 0
}

// serveLoad grants what is available. Failures are left to the read that needs the data.
func (relay *Relay) serveLoad(request *pb.Message, load *pb.Load) {
	if len(load.GetFragments()) > lease.MaxLoadCount || len(load.GetKnownDataVersions()) != len(load.GetFragments()) {
		relay.sendReply(request, &pb.Reply{Code: pb.Code_CODE_BUSY})
		return
	}
	if !relay.admitRequest(request, load.GetFragments()) {
		return
	}
	relay.startWaiting(func() {
		wanBytes, isMissing := relay.loadMissing(load.GetFragments(), load, request.Class)
		reply, budget := &pb.Reply{WanBytes: wanBytes}, maxReplyBytes
		for index, id := range slices.Concat(load.GetFragments(), relay.loadListedFiles(request, load)) {
			var known uint64
			if index < len(load.Fragments) {
				known = load.KnownDataVersions[index]
			}
			if grant := relay.buildLoaded(id, known, load); grant != nil && budget > 0 {
				reply.Grants, budget = append(reply.Grants, grant), budget-grant.SizeVT()
			}
		}
		relay.sendGrants(request, reply, !isMissing)
	})
}

// loadListedFiles loads and returns about Load.listed_file_bytes of the files of each directory of load, without those that the mount has.
func (relay *Relay) loadListedFiles(request *pb.Message, load *pb.Load) (files []uint64) {
	limits := &pb.Load{MaxContent: load.GetMaxContent(), AvoidsWan: true}
	for _, directory := range load.GetFragments() {
		budget := min(int(load.ListedFileBytes), maxReplyBytes)
		if budget == 0 || !fragment.IsDirectory(directory) {
			continue
		}
		var unleased []uint64
		session := relay.table.GetSession(getHolder(request))
		for _, entry := range relay.buildLoaded(directory, 0, load).GetEntries() {
			if id := entry.Child; !fragment.IsDirectory(id) && fragment.GetShard(id) == relay.config.Shard && (session == nil || session.GetSerial(id) == 0) {
				unleased = append(unleased, id)
			}
		}
		for batch := range slices.Chunk(unleased, fileBatchLength) {
			relay.loadMissing(batch, limits, request.Class)
			for _, id := range batch {
				if budget > 0 {
					files, budget = append(files, id), budget-relay.buildLoaded(id, 0, limits).SizeVT()
				}
			}
			if budget <= 0 {
				break
			}
		}
	}
	return files
}
