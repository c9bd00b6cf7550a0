package shard

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// readPinned answers a read of a remote directory without its owner, or returns nil.
//
// The pin has the permissions. An entry is current if a site owns or pins its child: every
// mutation of the entry prepares the child or revokes its pin before it commits.
func (proxy *siteCache) readPinned(request *pb.Message, startTime clock.Instant) *pb.Reply {
	directory, read := request.Fragment, request.GetRead()
	if !fragment.IsDirectory(directory) || read.List {
		return nil
	}
	grant := &pb.Grant{OwnerSite: proxy.locator.locateFragment(directory).Site, IsPinned: true}
	link, asksPeers := &pb.ParentLink{Directory: directory, Name: read.Name}, grant.OwnerSite != 0 && proxy.peers.isCutOff(grant.OwnerSite)
	deadline := startTime.Add(peerPinTimeout)
	if proxy.view.GetPin(directory).GetInode() == nil {
		if !asksPeers {
			return nil
		}
		return proxy.readPeerPin(link, grant, deadline)
	}
	if len(read.Name) > 0 {
		entry := proxy.children.findPinnedEntry(link)
		if entry == nil && asksPeers {
			entry = proxy.peerPins.findEntry(link, deadline)
		}
		if entry == nil {
			return nil
		}
		grant.Entries = []*pb.Entry{entry}
	}
	proxy.waitForLeaderLease()
	if grant.Inode = proxy.view.GetPin(directory).GetInode(); grant.Inode == nil {
		return nil
	}
	grant.Inode.Writer = nil
	grant.Inode = proxy.cache.AdvancePinnedTimes(grant.Inode)
	session, key := proxy.registry.getSession(getHolder(request.From)), fragment.GetPinKey(directory)
	if session != nil && !proxy.grantor.isFrozen(key) && proxy.isPinLeasable(directory) {
		grant.PinSerial = proxy.table.Grant(session, key, proxy.config.Site)
		proxy.pinLeaseLocks.TryGo(proxy.scheduler, directory, func() { proxy.watchPinLeases(directory) })
	}
	return proxy.grantor.attachSession(&pb.Reply{Grants: []*pb.Grant{grant}}, session, request)
}

// readPeerPin completes grant from the pin of another site, or returns nil. It has no lease, since no revocation would reach this site.
func (proxy *siteCache) readPeerPin(link *pb.ParentLink, grant *pb.Grant, deadline clock.Instant) *pb.Reply {
	pin, entry := proxy.peerPins.readDirectory(link, deadline)
	if pin == nil {
		return nil
	}
	if entry != nil {
		grant.Entries = []*pb.Entry{entry}
	}
	pin.Writer = nil
	grant.Inode = proxy.cache.AdvancePinnedTimes(pin)
	return &pb.Reply{Grants: []*pb.Grant{grant}}
}

// isPinLeasable is true while the owner of directory is cut off. A mount answers a stat from a leased pin too.
func (proxy *siteCache) isPinLeasable(directory uint64) bool {
	return !proxy.view.IsOwned(directory) && proxy.peers.isCutOff(proxy.locator.locateFragment(directory).Site)
}

// watchPinLeases recalls the leases on the pin of directory once mounts can get the current times.
func (proxy *siteCache) watchPinLeases(directory uint64) {
	for proxy.isPinLeasable(directory) {
		proxy.scheduler.Sleep(livenessPollInterval)
	}
	proxy.table.Recall(fragment.GetPinKey(directory), nil)
}

// readPinnedAndFetch is readPinned for a path walk just after a heal, and starts the fetch of a lease for later reads.
// It skips the names that no pin has answered before, whose search would ask every shard.
func (proxy *siteCache) readPinnedAndFetch(request *pb.Message) *pb.Reply {
	directory, read := request.Fragment, request.GetRead()
	if !read.IsWalk || read.Uncached || len(read.Name) > 0 && !proxy.children.hasFoundChild(directory, read.Name) {
		return nil
	}
	reply := proxy.readPinned(request, proxy.env.Now())
	if reply == nil {
		return nil
	}
	reply.Grants[0].IsPathOnly = len(read.Name) == 0 // The times are old, but an entry is current.
	if proxy.fetches[directory] == nil {
		proxy.startFetch(directory, read, getReader(request), request.Class)
	}
	return reply
}
