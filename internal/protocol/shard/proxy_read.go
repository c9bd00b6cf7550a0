package shard

import (
	"cmp"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxWatcherCount bounds the reads that one change of a remote fragment wakes. While a directory that
// all mounts use has no lease, thousands of reads wait, and each of their replies is such a change.
const maxWatcherCount = 32

// readByPathLease answers a path walk through a remote directory on which this site has no lease as a whole, or returns nil.
func (proxy *siteCache) readByPathLease(request *pb.Message) *pb.Reply {
	id, read := request.Fragment, request.GetRead()
	if !read.IsWalk || read.List || read.Uncached || !fragment.HasParts(id) {
		return nil
	}
	proxy.waitForLeaderLease()
	now := proxy.env.Now()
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
	return &pb.Reply{Grants: []*pb.Grant{grant}}
}

// readLocally serves Read.is_local_only, by which a mount verifies a guessed entry. After a failure it asks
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
	proxy.registry.enrollReader(getHolder(request.From))
	if reply := proxy.readByPathLease(request); reply != nil {
		return reply
	}
	if read.IsLocalOnly {
		return proxy.readLocally(request)
	}
	if read.NeedsLease {
		defer proxy.writers.demandLease(id)()
	}
	// joined may bring a lease. own began after this read, so it answers it without one too.
	var joined, own *fetch
	lastEarlierNumber, mount := proxy.fetchCount, getReader(request)
	proxy.waitForFetchSpacing(getFetchSubject(id, read))
	for hasTriedPin := false; ; proxy.waitForProgress(id, cmp.Or(own, joined)) {
		if read.NeedsLease {
			proxy.grantor.waitUntilThawed(id) // No lease is granted during a local mount's mutation.
		}
		proxy.waitForLeaderLease()
		if proxy.view.IsOwned(id) {
			return makeCode(pb.Code_CODE_NOT_OWNER)
		}
		writer, isRecalled := proxy.recalledWriters.Peek(id)
		mayBlockFetch := isRecalled && writer.mount == mount
		if own != nil && own.mount != mount && (mayBlockFetch || own.isWriterOnly()) {
			own = proxy.startFetch(id, read, mount, request.Class)
		}
		isAnswered := own != nil && own.reply != nil
		if isAnswered || !read.Uncached {
			if reply := proxy.readCached(request); reply != nil {
				return reply
			}
		}
		ownerSite := proxy.locator.locateFragment(id).Site
		if !hasTriedPin && (proxy.peers.isCutOff(ownerSite) || isAnswered && own.reply.Code == pb.Code_CODE_UNREACHABLE) {
			hasTriedPin = true
			if reply := proxy.readPinned(request); reply != nil {
				return reply
			}
		} else if own == nil && joined == nil && proxy.peers.isRecovering(ownerSite) {
			if reply := proxy.readPinnedAndFetch(request); reply != nil {
				return reply
			}
		}
		if isAnswered {
			reply := &pb.Reply{Code: own.reply.Code, Errno: own.reply.Errno, Detail: own.reply.Detail, Grants: own.reply.Grants}
			return proxy.peers.addLinkEstimate(reply, ownerSite)
		}
		if own == nil && joined == nil && !read.Uncached {
			if inFlight := proxy.findJoinableFetch(getFetchSubject(id, read)); inFlight.isUsableFor(request.Class) {
				joined = inFlight
			}
		}
		if own == nil && (joined == nil || joined.reply != nil || mayBlockFetch) {
			if own = proxy.subjectFetches[getFetchSubject(id, read)]; mayBlockFetch || read.NeedsLease || !own.isUsableFor(request.Class) || own.number <= lastEarlierNumber {
				own = proxy.startFetch(id, read, mount, request.Class)
			}
		}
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
	id, read, mount, now := request.Fragment, request.GetRead(), getReader(request), proxy.env.Now()
	inode, ownerSite, expiry := proxy.cache.GetInode(id, now)
	if expiry == 0 || inode.Writer != nil && inode.Writer.Mount != mount {
		return nil
	}
	grant := &pb.Grant{Inode: inode, OwnerSite: ownerSite}
	isKnown := read.KnownDataVersion == inode.DataVersion
	if fragment.IsDirectory(id) {
		if !isKnown && (read.List || inode.EntryCount <= getMaxListing(request)) {
			entries, expiry := proxy.cache.ListEntries(id, now)
			grant.Entries, grant.HasAllEntries = entries, expiry != 0
		}
		if read.List && !isKnown && !grant.HasAllEntries {
			return nil
		}
		if len(read.Name) > 0 && !grant.HasAllEntries {
			entry, expiry := proxy.cache.GetEntry(id, string(read.Name), now)
			if expiry == 0 {
				return nil
			}
			grant.Entries = []*pb.Entry{{Name: read.Name, Child: entry.GetChild(), FileType: entry.GetFileType()}}
		}
	} else if read.Content && !isKnown {
		content, found := proxy.cache.GetContent(id, inode.DataVersion)
		if found || inode.InlineLength == 0 {
			grant.InlineContent = append([]byte{}, content...)
		} else if !read.IsContentOptional {
			return nil
		}
	}
	session := proxy.registry.getSession(getHolder(request.From))
	proxy.grantor.leaseGrant(grant, session, mount)
	return proxy.grantor.attachSession(proxy.peers.addLinkEstimate(&pb.Reply{Grants: []*pb.Grant{grant}}, ownerSite), session, request)
}
