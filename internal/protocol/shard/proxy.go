package shard

import (
	"cmp"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxWatcherCount bounds the reads that one change of a remote fragment wakes. While a directory that
// all mounts use has no lease, thousands of reads wait, and each of their replies is such a change.
const maxWatcherCount = 32

// proxy is the state of the leases that this leader holds for its site's mounts.
type proxy struct {
	// cache has no lease on a fragment that this site owns.
	cache *lease.Cache
	// reportedCacheBytes is this leader's part of the usage in Config.CacheBudget.
	reportedCacheBytes int
	// fetches has the read in flight that will bring a fragment.
	fetches map[uint64]*fetch
	// subjectFetches has the latest read in flight of each subject. fetchCount numbers the reads.
	subjectFetches map[fetchSubject]*fetch
	fetchCount     uint64
	// listingFetches has, by directory, the only read in flight that may bring a listing and files which it
	// does not need. All reads in flight would otherwise do so when the directory becomes grantable.
	listingFetches map[uint64]*fetch
	unleased       lease.UnleasedSet
	// loads has the latest Load in flight of each fragment.
	loads      map[uint64]*remoteLoad
	cachedSets *simplelru.LRU[lockKey, cachedSet]
	// watcherCounts has, by fragment, the number of reads that any change of it wakes.
	watcherCounts counterMap
	// recalledWriters has, by fragment, the mount that the owner last asked to release its write
	// lease. That mount's reads join no fetch, because the fetch may be waiting for the release.
	recalledWriters *simplelru.LRU[uint64, recalledWriter]
}

type recalledWriter struct {
	mount    uint64
	probedAt clock.Instant
}

func newProxy(maxCacheBytes int) proxy {
	return proxy{
		cache: lease.NewCache(maxCacheBytes), fetches: map[uint64]*fetch{}, subjectFetches: map[fetchSubject]*fetch{},
		listingFetches: map[uint64]*fetch{}, loads: map[uint64]*remoteLoad{}, cachedSets: newLRU[lockKey, cachedSet](maxCachedSetCount),
		watcherCounts: counterMap{}, recalledWriters: newLRU[uint64, recalledWriter](maxRecentCount),
	}
}

// acceptReply stores the leases in a reply of the peer at site.
func (leader *Leader) acceptReply(site uint32, reply *pb.Reply) {
	// The sender releases a fragment to this site without a recall, so a transfer can overtake its grant.
	mayBeOvertaken := len(reply.Grants) > 0 && leader.view.GetReceived(site) > reply.OutboxEnd
	for _, grant := range reply.Grants {
		if grant.Serial|grant.PathSerial != 0 && mayBeOvertaken && leader.hasMovedSince(grant.Inode) {
			grant.Serial, grant.PathSerial = 0, 0
		}
		leader.changed.Notify(grant.Inode.Id)
	}
	leader.saveGrants(reply.Grants)
	leader.propagateRecalls(site, reply.Session, leader.cache.Accept(site, reply), false)
}

// hasMovedSince reports whether the fragment is known to have moved, or been deleted, since it was inode.
func (leader *Leader) hasMovedSince(inode *pb.Inode) bool {
	if leader.view.IsOwned(inode.Id) {
		return true
	}
	pointer := leader.locateFragment(inode.Id)
	return pointer.Site == 0 || pointer.Epoch > inode.Epoch
}

func (leader *Leader) receiveRecalls(site uint32, recalls *pb.Recalls) {
	if site == leader.config.Site {
		return
	}
	invalidation, isReset := leader.cache.Recall(site, recalls), len(recalls.GetRecalls()) == 0
	if isReset && invalidation.IsTotal {
		leader.retryCalls()
	}
	leader.propagateRecalls(site, recalls.GetSession(), invalidation, isReset)
}

// propagateRecalls recalls the mounts' leases at once, so that no later renewal extends them, and
// acknowledges to the peer at site when they have ended.
func (leader *Leader) propagateRecalls(site uint32, session uint64, invalidation lease.Invalidation, isReset bool) {
	var ids []uint64
	if invalidation.IsTotal || isReset {
		// A repeated reset ends newer leases too, which is harmless.
		ids = leader.table.RecallOwner(site)
	}
	if !isReset {
		if len(invalidation.Recalls) == 0 {
			return
		}
		ids = nil
	}
	for _, recall := range invalidation.Recalls {
		// A repeated recall can arrive after the fragment has moved here.
		leader.status.RecallCount += uint64(leader.table.Recall(recall.Fragment, nil))
		ids = append(ids, recall.Fragment)
	}
	leader.scheduler.Go(func() {
		// Only mounts have leases from this site on remote fragments. Waiting for peers too would make two
		// new leaders wait for each other's acknowledgement until the leases expire.
		leader.waitForMountRecovery()
		leader.waitForRecalls(ids)
		leader.waitForLeaderLease()
		ack := &pb.RecallAck{Session: session, Recalls: invalidation.Recalls}
		leader.sendOneWay(leader.getPeerAddress(site), &pb.Message{Body: &pb.Message_RecallAck{RecallAck: ack}})
	})
}

// serveProxyRead answers a local read of a remote fragment from the site's lease, by joining a read
// in flight, by its own read, or from a path pin.
func (leader *Leader) serveProxyRead(request *pb.Message) *pb.Reply {
	id, read := request.Fragment, request.GetRead()
	leader.enrollReader(getHolder(request.From))
	if reply := leader.readByPathLease(request); reply != nil {
		return reply
	}
	if read.IsLocalOnly {
		return leader.readLocally(request)
	}
	if read.NeedsLease {
		defer leader.demandLease(id)()
	}
	// joined may bring a lease. own began after this read, so it answers it without one too.
	var joined, own *fetch
	lastEarlierNumber, mount := leader.fetchCount, getReader(request)
	leader.waitForFetchSpacing(getFetchSubject(id, read))
	for hasTriedPin := false; ; leader.waitForProgress(id, cmp.Or(own, joined)) {
		if read.NeedsLease {
			leader.waitUntilThawed(id) // No lease is granted during a local mount's mutation.
		}
		leader.waitForLeaderLease()
		if leader.view.IsOwned(id) {
			return makeCode(pb.Code_CODE_NOT_OWNER)
		}
		writer, isRecalled := leader.recalledWriters.Peek(id)
		mayBlockFetch := isRecalled && writer.mount == mount
		if own != nil && own.mount != mount && (mayBlockFetch || own.isWriterOnly()) {
			own = leader.startFetch(id, read, mount, request.Class)
		}
		isAnswered := own != nil && own.reply != nil
		if isAnswered || !read.Uncached {
			if reply := leader.readCached(request); reply != nil {
				return reply
			}
		}
		ownerSite := leader.locateFragment(id).Site
		if !hasTriedPin && (leader.isCutOff(ownerSite) || isAnswered && own.reply.Code == pb.Code_CODE_UNREACHABLE) {
			hasTriedPin = true
			if reply := leader.readPinned(request); reply != nil {
				return reply
			}
		} else if own == nil && joined == nil && leader.isRecovering(ownerSite) {
			if reply := leader.readPinnedAndFetch(request); reply != nil {
				return reply
			}
		}
		if isAnswered {
			return leader.addLinkEstimate(own.reply.CloneVT(), ownerSite)
		}
		if own == nil && joined == nil && !read.Uncached {
			if inFlight := leader.findJoinableFetch(getFetchSubject(id, read)); inFlight.isUsableFor(request.Class) {
				joined = inFlight
			}
		}
		if own == nil && (joined == nil || joined.reply != nil || mayBlockFetch) {
			if own = leader.subjectFetches[getFetchSubject(id, read)]; mayBlockFetch || read.NeedsLease || !own.isUsableFor(request.Class) || own.number <= lastEarlierNumber {
				own = leader.startFetch(id, read, mount, request.Class)
			}
		}
	}
}

// waitForProgress waits for a change of id, or only for the end of awaited if id has many watchers.
func (leader *Leader) waitForProgress(id uint64, awaited *fetch) {
	if leader.watcherCounts[id] >= maxWatcherCount {
		leader.scheduler.Wait(&awaited.finished, leader.env.Now().Add(livenessPollInterval))
	} else {
		defer leader.watcherCounts.markFragment(id)()
		leader.waitForChange(id, livenessPollInterval)
	}
	leader.scheduler.Yield()
}

// readCached returns nil unless the site's lease covers the read.
func (leader *Leader) readCached(request *pb.Message) *pb.Reply {
	id, read, mount, now := request.Fragment, request.GetRead(), getReader(request), leader.env.Now()
	inode, ownerSite, expiry := leader.cache.GetInode(id, now)
	if expiry == 0 || inode.Writer != nil && inode.Writer.Mount != mount {
		return nil
	}
	grant := &pb.Grant{Inode: inode, OwnerSite: ownerSite}
	isKnown := read.KnownDataVersion == inode.DataVersion
	if fragment.IsDirectory(id) {
		if !isKnown && (read.List || inode.EntryCount <= getMaxListing(request)) {
			entries, expiry := leader.cache.ListEntries(id, now)
			grant.Entries, grant.HasAllEntries = entries, expiry != 0
		}
		if read.List && !isKnown && !grant.HasAllEntries {
			return nil
		}
		if len(read.Name) > 0 && !grant.HasAllEntries {
			entry, expiry := leader.cache.GetEntry(id, string(read.Name), now)
			if expiry == 0 {
				return nil
			}
			grant.Entries = []*pb.Entry{{Name: read.Name, Child: entry.GetChild(), FileType: entry.GetFileType()}}
		}
	} else if read.Content && !isKnown {
		content, found := leader.cache.GetContent(id, inode.DataVersion)
		if found || inode.InlineLength == 0 {
			grant.InlineContent = append([]byte{}, content...)
		} else if !read.IsContentOptional {
			return nil
		}
	}
	session := leader.getSession(getHolder(request.From))
	leader.leaseGrant(grant, session, mount)
	return leader.attachSession(leader.addLinkEstimate(&pb.Reply{Grants: []*pb.Grant{grant}}, ownerSite), session, request)
}

// serveProxyMutation sends a local mutation to the owner. The other mounts' leases are recalled
// first, so the site can keep its own and the owner need not spend a round trip on a recall.
func (leader *Leader) serveProxyMutation(request *pb.Message) *pb.Reply {
	original := request.GetMutation()
	if original.GetUpdate().GetAcquireWrite() != nil {
		leader.waitForLeaseDemands(request.Fragment, request.From.Mount)
	}
	affected := leader.listRemoteAffected(original)
	frozen := leader.freezeFragments(affected, func(id uint64) *lease.Session { return leader.getKeptSession(request, id) })
	frozen.waitForHolders(leader.waitForMountRecovery) // No peer has a lease from this site on a remote fragment.
	if !slices.Equal(affected, leader.listRemoteAffected(original)) {
		frozen.thawFragments() // The site must not keep a lease on a fragment that has left it and is not frozen.
		return makeCode(pb.Code_CODE_NOT_OWNER)
	}
	mutation := &pb.Mutation{
		Mount: original.Mount, Site: original.Site, Sequence: original.Sequence, Floor: original.Floor, Abandoned: original.Abandoned,
		Credentials: original.Credentials, Kind: original.Kind, KeptElsewhere: original.KeptElsewhere,
	}
	mutation.Kept, mutation.Released = leader.cache.BeginMutation(mutation, leader.env.Now()), leader.cache.ReleaseLeases(listChangedParts(mutation))
	reply, site := leader.callOwner(&pb.Message{Class: request.Class, Fragment: request.Fragment, Body: &pb.Message_Mutation{Mutation: mutation}})
	leader.waitForLeaderLease()
	leader.cache.EndMutation(mutation, reply)
	leader.acceptReply(site, reply)
	frozen.thawFragments()

	session := leader.getSession(getHolder(request.From))
	for _, grant := range reply.Grants {
		id, isLeased := grant.Inode.Id, grant.Serial != 0
		switch kept := leader.getKeptSession(request, id); {
		case isLeased && grant.IsPatch && kept != nil:
			grant.Serial = kept.GetSerial(id)
		case isLeased && !fragment.IsDirectory(id) && leader.isCached(grant.Inode):
			grant.IsPatch = false
			leader.leaseGrant(grant, session, original.Mount)
		default:
			grant.IsPatch, grant.Serial = false, 0
		}
	}
	reply.Session, reply.Renewal, reply.Pointer = 0, nil, nil
	return leader.attachSession(reply, session, request)
}

// listRemoteAffected returns the fragments of this shard that other sites own and whose leases mutation ends.
func (leader *Leader) listRemoteAffected(mutation *pb.Mutation) []uint64 {
	if !changesLeasedState(mutation) {
		return nil
	}
	return slices.DeleteFunc(fragment.ListAffected(mutation), func(id uint64) bool {
		return fragment.GetShard(id) != leader.config.Shard || leader.view.IsOwned(id)
	})
}

// isCached reports whether the site has a lease on exactly this version of inode.
func (leader *Leader) isCached(inode *pb.Inode) bool {
	cached, _, expiry := leader.cache.GetInode(inode.Id, leader.env.Now())
	return expiry != 0 && cached.Version == inode.Version
}
