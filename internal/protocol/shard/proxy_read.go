package shard

import (
	"cmp"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxWatcherCount bounds the reads that one change of a remote fragment wakes. While a directory that
// all mounts use has no lease, thousands of reads wait, and each of their replies is such a change.
const maxWatcherCount = 32

// readByPathLease answers a path walk through a remote directory whose lease as a whole this site lacks or keeps for a mutation, or returns nil.
func (proxy *siteCache) readByPathLease(request *pb.Message) *pb.Reply {
	id, read := request.Fragment, request.GetRead()
	if !read.IsWalk || read.List || read.Uncached || !fragment.HasParts(id) {
		return nil
	}
	proxy.waitForLeaderLease()
	now := proxy.env.Now()
	if grant := proxy.cache.BuildKeptPathGrant(id, read.Name, now); grant != nil {
		return &pb.Reply{Grants: []*pb.Grant{grant}}
	}
	grant := &pb.Grant{IsPathOnly: true}
	grant.Inode, grant.OwnerSite = proxy.cache.GetPath(id, now)
	if _, _, expiry := proxy.cache.GetInode(id, now); grant.Inode == nil || expiry != 0 {
		return nil
	}
	if len(read.Name) > 0 {
		entry := proxy.cache.GetLastKnownEntry(id, read.Name)
		if proxy.cache.IsMissing(id, read.Name, now) {
			entry = &pb.Entry{Name: read.Name}
		} else if entry == nil {
			return nil
		}
		grant.Entries = []*pb.Entry{entry}
	}
	if proxy.cache.TakeRefresh(id, now, quietDuration/2) {
		proxy.startFetch(id, &pb.Read{IsWalk: true}, 0, pb.Class_CLASS_PREFETCH)
	}
	reply, session := &pb.Reply{Grants: []*pb.Grant{grant}}, proxy.registry.getSession(getHolder(request.From))
	if pathKey := fragment.GetPathKey(id); read.LeasesPath && session != nil && !proxy.grantor.isFrozen(pathKey) {
		grant.PathSerial = proxy.table.GrantPart(session, id, pathKey, grant.OwnerSite)
		return proxy.grantor.attachSession(reply, session, request)
	}
	return reply
}

// readLocally serves Read.is_local_only, by which a mount verifies a last known entry. After a failure it asks
// the owner for that entry, while the child is fetched.
func (proxy *siteCache) readLocally(request *pb.Message) *pb.Reply {
	id := request.Fragment
	if proxy.waitForLeaderLease(); proxy.view.IsOwned(id) {
		return makeCode(pb.Code_CODE_NOT_OWNER)
	}
	if reply := proxy.readCached(request); reply != nil {
		return reply
	}
	if !proxy.fetches[id].isUsableFor(request.Class) {
		proxy.startFetch(id, request.GetRead(), getReader(request), request.Class)
	}
	return makeErrno(syscall.EAGAIN)
}

// serveProxyRead answers a local read of a remote fragment from the site's lease, by joining a read
// in flight, by its own read, or from a path pin.
func (proxy *siteCache) serveProxyRead(request *pb.Message) *pb.Reply {
	id, read := request.Fragment, request.GetRead()
	proxy.registry.enrollReader(request)
	if read.LeasesName {
		if !proxy.cache.IsMissing(id, read.Name, proxy.env.Now()) && proxy.subjectFetches[getFetchSubject(id, read)] == nil {
			proxy.startFetch(id, read, 0, pb.Class_CLASS_PREFETCH)
		}
		return new(pb.Reply)
	}
	if reply := proxy.readByPathLease(request); reply != nil {
		reply.IsSiteHit = true
		return reply
	}
	if read.IsLocalOnly {
		return proxy.readLocally(request)
	}
	if read.NeedsLease {
		defer proxy.writers.demandLease(id, read)()
	}
	pending := &proxyRead{
		request: request, mount: getReader(request), subject: getFetchSubject(id, read), start: proxy.fetchTable.GetLastNumber(), startTime: proxy.env.Now(),
	}
	proxy.waitForFetchSpacing(pending.subject)
	for {
		if read.NeedsLease {
			proxy.grantor.waitUntilThawed(id) // No lease is granted during a local mount's mutation.
		}
		proxy.waitForLeaderLease()
		if proxy.view.IsOwned(id) {
			return makeCode(pb.Code_CODE_NOT_OWNER)
		}
		proxy.replaceForeignFetch(pending)
		if reply := proxy.findAnswer(pending); reply != nil {
			reply.IsSiteHit = !pending.own.isStartedBy(pending.mount) && !pending.joined.isStartedBy(pending.mount)
			return reply
		}
		proxy.selectFetch(pending)
		proxy.waitForProgress(id, cmp.Or(pending.own, pending.joined))
	}
}

// proxyRead is a mount's read of a remote fragment that is in progress.
type proxyRead struct {
	request *pb.Message
	mount   uint64
	subject fetchSubject
	start   holder.FetchNumber
	// joined may bring a lease. own began after this read, so it answers it without one too.
	joined, own *fetch
	hasTriedPin bool
	// startTime is not the request's ReceivedAtNs, which each repetition advances.
	startTime clock.Instant
}

// mayBlockFetches reports whether the fetches of other mounts may be waiting for the reader to release its write lease.
func (proxy *siteCache) mayBlockFetches(pending *proxyRead) bool {
	writer, isRecalled := proxy.recalledWriters.Peek(pending.subject.id)
	return isRecalled && writer.mount == pending.mount
}

func (proxy *siteCache) startOwnFetch(pending *proxyRead) {
	pending.own = proxy.startFetch(pending.subject.id, pending.request.GetRead(), pending.mount, pending.request.Class)
}

// replaceForeignFetch stops relying on another mount's fetch that may wait for the reader, or lacks that mount's buffered writes.
func (proxy *siteCache) replaceForeignFetch(pending *proxyRead) {
	if own := pending.own; own != nil && own.mount != pending.mount && (proxy.mayBlockFetches(pending) || own.isWriterOnly()) {
		proxy.startOwnFetch(pending)
	}
}

// findAnswer returns the reply from the site's lease, else from a path pin if the owner is silent, else from the own fetch, else nil.
func (proxy *siteCache) findAnswer(pending *proxyRead) *pb.Reply {
	request, own := pending.request, pending.own
	isAnswered := own != nil && own.reply != nil
	if isAnswered || !request.GetRead().Uncached {
		if reply := proxy.readCached(request); reply != nil {
			return reply
		}
	}
	var reply *pb.Reply
	ownerSite := proxy.locator.locateFragment(request.Fragment).Site
	if !pending.hasTriedPin && (proxy.peers.isCutOff(ownerSite) || isAnswered && own.reply.Code == pb.Code_CODE_UNREACHABLE) {
		pending.hasTriedPin, reply = true, proxy.readPinned(request, pending.startTime)
	} else if own == nil && pending.joined == nil && proxy.peers.isRecovering(ownerSite) {
		reply = proxy.readPinnedAndFetch(request)
	}
	if reply == nil && isAnswered {
		reply = &pb.Reply{Code: own.reply.Code, Errno: own.reply.Errno, Detail: own.reply.Detail, Grants: own.reply.Grants}
		return proxy.peers.addLinkEstimate(reply, ownerSite)
	}
	return reply
}

// selectFetch first joins any fetch that may bring a lease. After that it shares or starts one that answers the read in any case.
func (proxy *siteCache) selectFetch(pending *proxyRead) {
	if pending.own != nil {
		return
	}
	read, class, mayBlock := pending.request.GetRead(), pending.request.Class, proxy.mayBlockFetches(pending)
	if inFlight := proxy.findJoinableFetch(pending.subject); pending.joined == nil && !read.Uncached && inFlight.isUsableFor(class) {
		pending.joined = inFlight
	}
	if pending.joined != nil && pending.joined.reply == nil && !mayBlock {
		return
	}
	if latest := proxy.subjectFetches[pending.subject]; !mayBlock && !read.NeedsLease && latest.isUsableFor(class) && latest.number.MayAnswer(pending.start) {
		pending.own = latest
	} else {
		proxy.startOwnFetch(pending)
	}
}

// waitForProgress waits for a change of id, or only for the end of awaited if id has many watchers.
func (proxy *siteCache) waitForProgress(id uint64, awaited *fetch) {
	if proxy.watcherCounts[id] >= maxWatcherCount {
		proxy.scheduler.Wait(&awaited.finished, proxy.env.Now().Add(livenessPollInterval))
	} else {
		defer proxy.watcherCounts.markFragment(id)()
		proxy.waitForChange(id, livenessPollInterval)
	}
	proxy.scheduler.Yield()
}

// readCached returns nil unless the site's lease covers the read.
func (proxy *siteCache) readCached(request *pb.Message) *pb.Reply {
	mount, grant := getReader(request), proxy.cache.BuildGrant(request.Fragment, request.GetRead(), getMaxListing(request), proxy.env.Now())
	if grant == nil || grant.Inode.Writer != nil && grant.Inode.Writer.Mount != mount {
		return nil
	}
	session := proxy.registry.getSession(getHolder(request.From))
	proxy.grantor.leaseGrant(grant, session, mount)
	return proxy.grantor.attachSession(proxy.peers.addLinkEstimate(&pb.Reply{Grants: []*pb.Grant{grant}}, grant.OwnerSite), session, request)
}
