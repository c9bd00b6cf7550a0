package shard

import (
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// remoteLoad is a Load that this site has sent to another.
type remoteLoad struct {
	request    *pb.Load
	isFinished bool
	finished   task.Signal
	byteCount  int
	// followers are called after its end, one per round of the leader. They must not wait.
	followers []func()
}

// covers reports whether the load exists and asks for as much of a fragment as load does.
func (remote *remoteLoad) covers(load *pb.Load) bool {
	return remote != nil && remote.request.MaxContent >= load.MaxContent && remote.request.MaxEntries >= load.MaxEntries
}

// splitMissing returns the running loads that bring fragments of load, and the remote fragments that none brings and the site lacks.
func (proxy *siteCache) splitMissing(load *pb.Load) (running []*remoteLoad, missing []uint64) {
	for _, id := range load.GetFragments() {
		switch covering := proxy.loads[id]; {
		case !proxy.isValidID(id) || proxy.isLoaded(id, load):
		case proxy.cache.IsKept(id): // A new grant would replace that lease, and the site's next mutation would have to recall it.
		case !covering.covers(load):
			missing = append(missing, id)
		case !slices.Contains(running, covering):
			running = append(running, covering)
		}
	}
	return running, proxy.view.ListUnowned(missing)
}

// followRunningLoads reports whether load only has to wait for the loads of other requests, and then calls start after those.
// A farm's mounts send the same loads at once, and a task for each would keep a hundred thousand stacks.
func (proxy *siteCache) followRunningLoads(load *pb.Load, start func()) (isFollowing bool) {
	isCovered := func(id uint64) bool { return proxy.loads[id].covers(load) }
	if load.GetAvoidsWan() || load.GetPushedBytes() > 0 || len(load.GetFragments()) > lease.MaxLoadCount || !slices.ContainsFunc(load.GetFragments(), isCovered) {
		return false
	}
	running, missing := proxy.splitMissing(load)
	if len(running) == 0 || len(missing) > 0 {
		return false
	}
	load.AvoidsWan = true // What those do not bring is not available.
	callAfterLoads(running, start)
	return true
}

func callAfterLoads(loads []*remoteLoad, function func()) {
	if index := slices.IndexFunc(loads, func(load *remoteLoad) bool { return !load.isFinished }); index >= 0 {
		loads[index].followers = append(loads[index].followers, func() { callAfterLoads(loads[index+1:], function) })
	} else {
		function()
	}
}

// loadFromOwners returns when the site has asked for each remote fragment of load that it lacks, with the
// size of the replies to its own requests. The requests of all mounts share the transfers. Up to restoredBytes
// of the data come from the disk cache. A fragment that has moved is asked for once more, with isForwarded.
func (proxy *siteCache) loadFromOwners(load *pb.Load, class pb.Class, restoredBytes int, isForwarded bool) (wanBytes int) {
	awaited, missing := proxy.splitMissing(load)
	if isForwarded {
		awaited = nil // Two forwarded loads could wait for each other.
	}
	bySite := map[uint32]*remoteLoad{}
	for _, id := range missing {
		if proxy.loads[id].covers(load) {
			continue // load names it twice.
		}
		site := proxy.locator.locateFragment(id).Site
		if proxy.peers.getPeer(site) == nil || proxy.peers.isCutOff(site) {
			continue
		}
		if bySite[site] == nil {
			bySite[site] = &remoteLoad{request: &pb.Load{
				MaxContent: load.MaxContent, MaxEntries: load.MaxEntries, ListedFileBytes: load.ListedFileBytes, PushedBytes: load.PushedBytes,
			}}
		}
		started := bySite[site]
		started.request.Fragments = append(started.request.Fragments, id)
		proxy.loads[id] = started
	}
	sites := slices.Sorted(maps.Keys(bySite))
	proxy.scheduler.RunAll(len(sites), func(index int) {
		proxy.runRemoteLoad(bySite[sites[index]], sites[index], class, restoredBytes, isForwarded)
	})
	for _, site := range sites {
		wanBytes += bySite[site].byteCount
	}
	for _, running := range awaited {
		for !running.isFinished {
			proxy.scheduler.Wait(&running.finished, task.Never)
			proxy.scheduler.Yield()
		}
	}
	return wanBytes
}

// loadOrReceivePushes is loadFromOwners for a load with pushed_bytes, and returns as soon as the site has all its fragments. The mount
// asks for a subdirectory when its parent arrives, which is just before its push, and would wait a whole round trip for the reply.
func (proxy *siteCache) loadOrReceivePushes(load *pb.Load, class pb.Class) (wanBytes int) {
	isFinished := false
	proxy.scheduler.Go(func() {
		wanBytes, isFinished = proxy.loadFromOwners(load, class, maxRestoredBytes, false), true
		for _, id := range load.Fragments {
			proxy.changed.Notify(id)
		}
	})
	for _, id := range load.Fragments {
		for !isFinished && !proxy.isLoaded(id, load) {
			proxy.changed.Wait(proxy.scheduler, id, task.Never)
		}
	}
	return wanBytes
}

func (proxy *siteCache) runRemoteLoad(running *remoteLoad, site uint32, class pb.Class, restoredBytes int, isForwarded bool) {
	proxy.restoreData(running.request.Fragments, restoredBytes, bulkRestoreTimeout)
	for _, id := range running.request.Fragments {
		running.request.KnownDataVersions = append(running.request.KnownDataVersions, proxy.cache.GetKnownDataVersion(id))
	}
	reply := proxy.rpc.callShard(proxy.getPeerAddress(site), &pb.Message{Class: max(class, pb.Class_CLASS_PREFETCH), Body: &pb.Message_Load{Load: running.request}})
	if reply.Code == pb.Code_CODE_OK {
		running.byteCount = reply.SizeVT()
		if proxy.acceptReply(site, reply); len(reply.Grants) > 0 {
			proxy.waitForRenewal(site)
		}
	}
	for _, id := range running.request.Fragments {
		proxy.loads.Remove(id, running)
	}
	moved := running.request.CloneVT()
	moved.Fragments = nil
	for _, pointer := range reply.Moves {
		if proxy.isValidID(pointer.Fragment) && !proxy.view.IsOwned(pointer.Fragment) && pointer.Epoch > proxy.locator.locateFragment(pointer.Fragment).Epoch {
			proxy.locator.learnPointer(pointer)
			moved.Fragments = append(moved.Fragments, pointer.Fragment)
		}
	}
	if len(moved.Fragments) > 0 && !isForwarded {
		running.byteCount += proxy.loadFromOwners(moved, class, restoredBytes, true)
	}
	running.isFinished = true
	running.finished.Notify()
	if len(running.followers) > 0 {
		proxy.scheduler.Go(func() {
			for _, follower := range running.followers {
				proxy.scheduler.Yield()
				follower()
			}
		})
	}
}

// waitForRenewal waits up to lease.Duration until the leases from the peer at site are usable. A peer that suspects this leader, because
// it is new or busy, grants them without a renewal. The mounts would get none of them, and then miss each.
func (proxy *siteCache) waitForRenewal(site uint32) {
	for deadline := proxy.env.Now().Add(lease.Duration); proxy.env.Now() < deadline && !proxy.peers.isCutOff(site); proxy.scheduler.Sleep(livenessPollInterval) {
		if lease.GetNestedDuration(proxy.cache.GetExpiry(site, site), proxy.env.Now()) > 0 {
			return
		}
	}
}

// isLoaded reports whether the site has a lease on id, with the entries or the content that load asks for.
func (proxy *siteCache) isLoaded(id uint64, load *pb.Load) bool {
	inode, _, expiry := proxy.cache.GetInode(id, proxy.env.Now())
	return expiry != 0 && (!lease.IncludesData(load, inode) || getDataLength(inode) == 0 || proxy.cache.GetKnownDataVersion(id) == inode.DataVersion)
}

// getDataLength returns about the size of the entries or the inline content of inode.
func getDataLength(inode *pb.Inode) int {
	return int(inode.EntryCount)*expectedEntryBytes + int(inode.InlineLength)
}
