package shard

import (
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxLoadCount bounds Load.fragments.
const maxLoadCount = 1024

// remoteLoad is a Load that this site has sent to another.
type remoteLoad struct {
	request    *pb.Load
	isFinished bool
	finished   task.Signal
	byteCount  int
}

// covers reports whether the load exists and asks for as much of a fragment as load does.
func (running *remoteLoad) covers(load *pb.Load) bool {
	return running != nil && running.request.MaxContent >= load.MaxContent && running.request.MaxEntries >= load.MaxEntries
}

// serveLoad grants what is available. Failures are left to the read that needs the data.
func (leader *Leader) serveLoad(request *pb.Message, load *pb.Load) *pb.Reply {
	if len(load.GetFragments()) > maxLoadCount || len(load.GetKnownDataVersions()) != 0 && len(load.KnownDataVersions) != len(load.Fragments) {
		return makeErrno(syscall.EINVAL)
	}
	reply, holder := new(pb.Reply), getHolder(request.From)
	if request.From.Site == leader.config.Site && !load.GetAvoidsWan() {
		reply.WanBytes = uint64(leader.loadFromOwners(load, request.Class, maxRestoredBytes, false))
	}
	if load.GetIsForSite() {
		return reply
	}
	leader.enrollReader(holder)
	leader.waitForLeaderLease()
	session := leader.getSession(holder)
	if leader.addGrants(reply, session, load); holder.Mount != 0 {
		for _, peer := range leader.peers {
			leader.addLinkEstimate(reply, peer.site)
		}
	} else {
		for _, id := range leader.view.ListUnowned(slices.DeleteFunc(slices.Clone(load.Fragments), func(id uint64) bool { return !leader.isValidID(id) })) {
			reply.Moves = append(reply.Moves, leader.locateFragment(id))
		}
	}
	return leader.attachSession(reply, session, request)
}

// loadFromOwners returns when the site has asked for each remote fragment of load that it lacks, with the
// size of the replies to its own requests. The requests of all mounts share the transfers. Up to restoredBytes
// of the data come from the disk cache. A fragment that has moved is asked for once more, with isForwarded.
func (leader *Leader) loadFromOwners(load *pb.Load, class pb.Class, restoredBytes int, isForwarded bool) (wanBytes int) {
	var awaited []*remoteLoad
	bySite := map[uint32]*remoteLoad{}
	missing := slices.DeleteFunc(slices.Clone(load.GetFragments()), func(id uint64) bool { return !leader.isValidID(id) || leader.isLoaded(id, load) })
	for _, id := range leader.view.ListUnowned(missing) {
		if running := leader.loads[id]; running.covers(load) {
			if !isForwarded { // Two forwarded loads could wait for each other.
				awaited = append(awaited, running)
			}
			continue
		}
		site := leader.locateFragment(id).Site
		if leader.getPeer(site) == nil || leader.isSuspect(site) {
			continue
		}
		if bySite[site] == nil {
			bySite[site] = &remoteLoad{request: &pb.Load{MaxContent: load.MaxContent, MaxEntries: load.MaxEntries, ListedFileBytes: load.ListedFileBytes}}
		}
		started := bySite[site]
		started.request.Fragments = append(started.request.Fragments, id)
		leader.loads[id] = started
	}
	sites := slices.Sorted(maps.Keys(bySite))
	leader.scheduler.RunAll(len(sites), func(index int) {
		leader.runRemoteLoad(bySite[sites[index]], sites[index], class, restoredBytes, isForwarded)
	})
	for _, site := range sites {
		wanBytes += bySite[site].byteCount
	}
	for _, running := range awaited {
		for !running.isFinished {
			leader.scheduler.Wait(&running.finished, task.Never)
			leader.scheduler.Yield()
		}
	}
	return wanBytes
}

func (leader *Leader) runRemoteLoad(running *remoteLoad, site uint32, class pb.Class, restoredBytes int, isForwarded bool) {
	leader.restoreData(running.request.Fragments, restoredBytes, bulkRestoreTimeout)
	for _, id := range running.request.Fragments {
		running.request.KnownDataVersions = append(running.request.KnownDataVersions, leader.cache.GetKnownDataVersion(id))
	}
	reply := leader.callShard(leader.getPeerAddress(site), &pb.Message{Class: max(class, pb.Class_CLASS_PREFETCH), Body: &pb.Message_Load{Load: running.request}})
	if reply.Code == pb.Code_CODE_OK {
		running.byteCount = reply.SizeVT()
		leader.acceptReply(site, reply)
	}
	for _, id := range running.request.Fragments {
		if leader.loads[id] == running {
			delete(leader.loads, id)
		}
	}
	moved := running.request.CloneVT()
	moved.Fragments = nil
	for _, pointer := range reply.Moves {
		if leader.isValidID(pointer.Fragment) && !leader.view.IsOwned(pointer.Fragment) && pointer.Epoch > leader.locateFragment(pointer.Fragment).Epoch {
			leader.learnPointer(pointer)
			moved.Fragments = append(moved.Fragments, pointer.Fragment)
		}
	}
	if len(moved.Fragments) > 0 && !isForwarded {
		running.byteCount += leader.loadFromOwners(moved, class, restoredBytes, true)
	}
	running.isFinished = true
	running.finished.Notify()
}

// isLoaded reports whether the site has a lease on id, with the entries or the content that load asks for.
func (leader *Leader) isLoaded(id uint64, load *pb.Load) bool {
	inode, _, expiry := leader.cache.GetInode(id, leader.env.Now())
	return expiry != 0 && (!includesData(load, inode) || getDataLength(inode) == 0 || leader.cache.GetKnownDataVersion(id) == inode.DataVersion)
}

// getDataLength returns about the size of the entries or the inline content of inode.
func getDataLength(inode *pb.Inode) int {
	return int(inode.EntryCount)*expectedEntryBytes + int(inode.InlineLength)
}

// includesData reports whether load asks for the entries or the inline content of inode.
func includesData(load *pb.Load, inode *pb.Inode) bool {
	return inode.EntryCount <= uint64(min(load.MaxEntries, maxPeerListing)) && inode.InlineLength <= load.MaxContent
}
