package shard

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

type recalledWriter struct {
	mount    uint64
	probedAt clock.Instant
}

// siteCache holds leases on the fragments of other sites, and serves this site's mounts from them.
type siteCache struct {
	*termContext
	table    *lease.Table
	cache    *lease.Cache
	peers    *peerSet
	rpc      *rpcClient
	locator  *locator
	registry *holderRegistry
	writers  *writerQueue
	grantor  *grantor
	children *childFinder
	peerPins *peerPinReader
	prefetch *prefetchServer

	// reportedCacheBytes is this leader's part of the usage in Config.CacheBudget.
	reportedCacheBytes int
	// fetches has the read in flight that will bring a fragment.
	fetches holder.FetchIndex[uint64, *fetch]
	// subjectFetches has the latest read in flight of each subject.
	subjectFetches holder.FetchIndex[fetchSubject, *fetch]
	// listingFetches has, by directory, the only read in flight that may bring a listing and files which it
	// does not need. All reads in flight would otherwise do so when the directory becomes grantable.
	listingFetches holder.FetchIndex[uint64, *fetch]
	fetchTable     holder.FetchTable
	// loads has the latest Load in flight of each fragment.
	loads           holder.FetchIndex[uint64, *remoteLoad]
	cachedSets      *simplelru.LRU[linkKey, cachedSet]
	setStores       *simplelru.LRU[linkKey, setStore]
	workingSetLocks task.MutexMap[linkKey]
	pinLeaseLocks   task.MutexMap[uint64]
	// watcherCounts has, by fragment, the number of reads that any change of it wakes.
	watcherCounts counterMap
	// recalledWriters has, by fragment, the mount that the owner last asked to release its write
	// lease. That mount's reads join no fetch, because the fetch may be waiting for the release.
	recalledWriters *simplelru.LRU[uint64, recalledWriter]
	// queuedWriters counts, by file, the forwarded requests that take a turn among its writers.
	queuedWriters counterMap
}

func newSiteCache(
	term *termContext, table *lease.Table, cache *lease.Cache, peers *peerSet, rpc *rpcClient, locator *locator,
	registry *holderRegistry, writers *writerQueue, grantor *grantor, children *childFinder, prefetch *prefetchServer,
) *siteCache {
	return &siteCache{
		termContext: term, table: table, cache: cache, peers: peers, rpc: rpc, locator: locator, registry: registry, writers: writers,
		grantor: grantor, children: children, peerPins: newPeerPinReader(term, peers, rpc, children), prefetch: prefetch,
		fetches: map[uint64]*fetch{}, subjectFetches: map[fetchSubject]*fetch{}, listingFetches: map[uint64]*fetch{}, loads: map[uint64]*remoteLoad{},
		cachedSets: newLRU[linkKey, cachedSet](maxCachedSetCount), setStores: newLRU[linkKey, setStore](maxCachedSetCount),
		watcherCounts: counterMap{}, recalledWriters: newLRU[uint64, recalledWriter](maxRecentCount),
		queuedWriters: counterMap{},
	}
}

// acceptReply stores the leases in a reply of the peer at site.
func (proxy *siteCache) acceptReply(site uint32, reply *pb.Reply) {
	// The sender releases a fragment to this site without a recall, so a transfer can overtake its grant.
	mayBeOvertaken := len(reply.Grants) > 0 && proxy.view.GetReceived(site) > reply.OutboxEnd
	for _, grant := range reply.Grants {
		if grant.Serial|grant.PathSerial != 0 && mayBeOvertaken && proxy.hasMovedSince(grant.Inode) {
			grant.Serial, grant.PathSerial = 0, 0
		}
		proxy.changed.Notify(grant.Inode.Id)
	}
	proxy.saveGrants(reply.Grants)
	proxy.propagateRecalls(site, reply.Session, proxy.cache.Accept(site, reply), false)
}

// hasMovedSince reports whether the fragment is known to have moved, or been deleted, since it was inode.
func (proxy *siteCache) hasMovedSince(inode *pb.Inode) bool {
	if proxy.view.IsOwned(inode.Id) {
		return true
	}
	pointer := proxy.locator.locateFragment(inode.Id)
	return pointer.Site == 0 || pointer.Epoch > inode.Epoch
}

func (proxy *siteCache) receiveRecalls(site uint32, recalls *pb.Recalls) {
	if site == proxy.config.Site {
		return
	}
	invalidation, isReset := proxy.cache.Recall(site, recalls), len(recalls.GetRecalls()) == 0
	if isReset && invalidation.IsTotal {
		proxy.rpc.retryCalls()
	}
	proxy.propagateRecalls(site, recalls.GetSession(), invalidation, isReset)
}

// propagateRecalls recalls the mounts' leases at once, so that no later renewal extends them, and
// acknowledges to the peer at site when they have ended.
func (proxy *siteCache) propagateRecalls(site uint32, session uint64, invalidation lease.Invalidation, isReset bool) {
	var ids []uint64
	if invalidation.IsTotal || isReset {
		// A repeated reset ends newer leases too, which is harmless.
		ids = proxy.table.RecallOwner(site)
	}
	if !isReset {
		if len(invalidation.Recalls) == 0 {
			return
		}
		ids = nil
	}
	for _, recall := range invalidation.Recalls {
		// A repeated recall can arrive after the fragment has moved here.
		proxy.status.RecallCount += uint64(proxy.table.Recall(recall.Fragment, nil))
		ids = append(ids, recall.Fragment)
	}
	proxy.scheduler.Go(func() {
		// Only mounts have leases from this site on remote fragments. Waiting for peers too would make two
		// new leaders wait for each other's acknowledgement until the leases expire.
		if isReset {
			proxy.registry.waitForMountRecovery()
			proxy.scheduler.Go(func() { proxy.reportRemainingLeases(site, session, ids) })
		} else {
			proxy.registry.waitForEarlierLeases(ids, isMount)
		}
		proxy.grantor.waitForRecalls(ids)
		proxy.waitForLeaderLease()
		ack := &pb.RecallAck{Session: session, Recalls: invalidation.Recalls}
		proxy.sendOneWay(proxy.getPeerAddress(site), &pb.Message{Body: &pb.Message_RecallAck{RecallAck: ack}})
	})
}

// serveProxyMutation sends a local mutation to the owner. The other mounts' leases are recalled
// first, so the site can keep its own and the owner need not spend a round trip on a recall.
func (proxy *siteCache) serveProxyMutation(request *pb.Message) *pb.Reply {
	original, receivedAt := request.GetMutation(), clock.Instant(request.ReceivedAtNs)
	keepsLeases := true
	if update := original.GetUpdate(); update.GetAcquireWrite() != nil || update.GetWriteThrough() != nil {
		proxy.waitForLeaseDemands(request.Fragment, request.From.Mount)
		// A freeze would withhold the read lease from the earlier writer during its turn, which could then buffer no write.
		keepsLeases = proxy.queuedWriters[request.Fragment] == 0 || fragment.IsDirectory(request.Fragment)
		defer proxy.queuedWriters.markFragment(request.Fragment)()
	}
	var affected []uint64
	if keepsLeases {
		affected = proxy.listRemoteAffected(original)
	}
	frozen := proxy.grantor.freezeFragments(affected, func(id uint64) *lease.Session { return proxy.grantor.getKeptSession(request, id) })
	frozen.waitForHolders(isMount) // No peer has a lease from this site on a remote fragment.
	if original.GetUpdate().GetAcquireWrite() != nil {
		if failure := proxy.rpc.checkWriterIsAlive(getHolder(request.From), request.Fragment, receivedAt); failure != nil {
			frozen.thawFragments()
			return failure
		}
	}
	if keepsLeases && !slices.Equal(affected, proxy.listRemoteAffected(original)) {
		frozen.thawFragments() // The site must not keep a lease on a fragment that has left it and is not frozen.
		return makeCode(pb.Code_CODE_NOT_OWNER)
	}
	mutation := &pb.Mutation{
		Mount: original.Mount, Site: original.Site, Sequence: original.Sequence, Floor: original.Floor, Abandoned: original.Abandoned,
		Credentials: original.Credentials, Kind: original.Kind, KeptElsewhere: original.KeptElsewhere, IsTreeChange: original.IsTreeChange, Audit: original.Audit,
	}
	if keepsLeases {
		mutation.Kept, mutation.Released = proxy.cache.BeginMutation(mutation, proxy.env.Now()), proxy.cache.ReleaseLeases(listChangedParts(mutation))
	}
	reply, site := proxy.locator.callOwner(&pb.Message{
		Class: request.Class, Fragment: request.Fragment, ReceivedAtNs: int64(receivedAt), Body: &pb.Message_Mutation{Mutation: mutation},
	})
	if commit := reply.Resolve; commit != nil {
		proxy.rpc.sendResolve(proxy.config.Site, commit)
		reply.Resolve = nil
	}
	proxy.waitForLeaderLease()
	proxy.cache.EndMutation(mutation, reply)
	proxy.acceptReply(site, reply)
	frozen.thawFragments()

	session := proxy.registry.getSession(getHolder(request.From))
	for _, grant := range reply.Grants {
		id, isLeased := grant.Inode.Id, grant.Serial != 0
		switch kept := proxy.grantor.getKeptSession(request, id); {
		case isLeased && grant.IsPatch && kept != nil:
			grant.Serial = kept.GetSerial(id)
		case isLeased && !fragment.IsDirectory(id) && proxy.isCached(grant.Inode):
			grant.IsPatch = false
			proxy.grantor.leaseGrant(grant, session, original.Mount)
		default:
			grant.IsPatch, grant.Serial = false, 0
		}
	}
	reply.Session, reply.Renewal, reply.Pointer = 0, nil, nil
	return proxy.grantor.attachSession(reply, session, request)
}

// listRemoteAffected returns the fragments of this shard that other sites own and whose leases mutation ends.
func (proxy *siteCache) listRemoteAffected(mutation *pb.Mutation) []uint64 {
	if !changesLeasedState(mutation) && !proxy.mayRevokeDelegation(mutation) {
		return nil
	}
	return slices.DeleteFunc(fragment.ListAffected(mutation), func(id uint64) bool {
		return fragment.GetShard(id) != proxy.config.Shard || proxy.view.IsOwned(id)
	})
}

// isCached reports whether the site has a lease on exactly this version of inode.
func (proxy *siteCache) isCached(inode *pb.Inode) bool {
	cached, _, expiry := proxy.cache.GetInode(inode.Id, proxy.env.Now())
	return expiry != 0 && cached.Version == inode.Version
}

// waitForLeaseDemands delays a request of a local mount for the write lease on a remote file until that
// turn has ended. The turn may itself be waiting for that mount, if the request is a repetition of one that succeeded.
// The owner then keeps asking for the release. An earlier probe was about an earlier lease.
func (proxy *siteCache) waitForLeaseDemands(file, mount uint64) {
	start := proxy.env.Now()
	for turn := proxy.writers.getDemandTurn(file); turn != nil && turn == proxy.writers.getDemandTurn(file); {
		if writer, _ := proxy.recalledWriters.Peek(file); writer.mount == mount && writer.probedAt > start || proxy.view.IsOwned(file) {
			return
		}
		proxy.waitForChange(file, demandedLeaseDuration/8)
	}
}

// listChangedParts returns the keys of the parts that a mutation of this site will probably end.
func listChangedParts(mutation *pb.Mutation) (keys []uint64) {
	for _, id := range slices.DeleteFunc(fragment.ListAffected(mutation), func(id uint64) bool { return !fragment.HasParts(id) }) {
		names := fragment.ListChangedNames(mutation, id)
		for _, name := range names {
			keys = append(keys, fragment.GetNameKey(id, []byte(name)))
		}
		if update := mutation.GetUpdate(); len(names) == 0 && (update == nil || describePartChange(id, []*pb.Operation{update}).changesPath) {
			keys = append(keys, fragment.GetPathKey(id))
		}
	}
	return keys
}

// relayProbe passes an owner's probe to a mount of this site, for as long as the owner repeats request. It returns
// CODE_BUSY if the mount has sent only other messages, CODE_GONE if isMountGone, and nil if it is silent.
func (proxy *siteCache) relayProbe(request *pb.Message, probe *pb.Probe) *pb.Reply {
	call := proxy.rpc.openCall(&pb.Message{Body: &pb.Message_Probe{Probe: probe}})
	defer proxy.rpc.closeCall(call)
	hasSent, stopObserving := proxy.rpc.activity.observeMount(probe.Mount)
	defer stopObserving()
	for {
		if !probe.AwaitsCloses && proxy.isMountGone(probe.Mount) {
			return makeCode(pb.Code_CODE_GONE)
		}
		if probe.ReleaseFence != 0 {
			proxy.recalledWriters.Add(probe.Fragment, recalledWriter{probe.Mount, proxy.env.Now()})
			proxy.changed.Notify(probe.Fragment)
		}
		proxy.sendOneWay(proxy.getHolderAddress(lease.Holder{Site: proxy.config.Site, Mount: probe.Mount}), proxy.rpc.makeCopy(call))
		switch proxy.scheduler.Wait(&call.signal, proxy.env.Now().Add(probeInterval)); {
		case len(call.replies) > 0:
			return &pb.Reply{Sequence: call.replies[0].GetReply().GetSequence()}
		case hasSent() && !probe.AwaitsCloses:
			return makeCode(pb.Code_CODE_BUSY)
		case proxy.env.Now().Sub(clock.Instant(request.ReceivedAtNs)) >= 2*probeInterval:
			return nil
		}
	}
}
