package shard

import (
	"bytes"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A missed directory brings its files, and the directories below it, for these parts of a round trip on the link.
	fileDivisor  = 16
	pushDivisor  = 4
	maxPushBytes = 16 << 20
	// maxNeighborBytes bounds the files that a lookup waits for without having asked for them. The estimate of the link may be outdated.
	maxNeighborBytes = 192 << 10
	// A pushed directory brings up to pushedFileBytes of its files, with the content of those up to maxPushedContent.
	pushedFileBytes  = 96 << 10
	maxPushedContent = 1 << 10
	// maxDelayedPushBytes bounds the listing that pushAfterMutations may send in vain.
	maxDelayedPushBytes = 256 << 10
	// minPushBytes is the least budget that a subdirectory is given.
	minPushBytes = 4 << 10
)

// addNeighbors adds what the peer at site would otherwise spend its next round trips on: the file that a lookup names,
// the first files of a directory, and the directories below it, which this site walks at LAN speed.
func (server *prefetchServer) addNeighbors(reply *pb.Reply, read *pb.Read, session *lease.Session, site uint32) {
	peer := server.peers.getPeer(site)
	if peer == nil {
		return // Its site was removed while the read waited.
	}
	missed, stallBytes := reply.Grants[0], int(peer.roundTripTime.Seconds()*float64(server.config.GetSendRate(site)))
	entries := missed.Entries[:min(len(missed.Entries), lease.MaxPeerListing)]
	server.setOutboxEnd(reply, session)
	switch {
	case !missed.HasAllEntries:
		server.addListedFiles(reply, session, entries, fragment.MaxInlineLength, fragment.MaxInlineLength)
	case read.BringsNeighbors && !server.sharing.isShared(missed.Inode.Id):
		server.addListedFiles(reply, session, entries, fragment.MaxInlineLength, min(max(stallBytes/fileDivisor, pushedFileBytes), maxNeighborBytes))
	case read.BringsAttributes:
		server.addListedFiles(reply, session, entries, 0, max(stallBytes/fileDivisor, pushedFileBytes))
	}
	if !read.BringsNeighbors {
		return
	}
	if missed.Serial != 0 && missed.HasAllEntries {
		server.pushWorkingSet(missed.Inode.Id, peer, stallBytes/fileDivisor)
	}
	server.pushSubdirectories(selectNeighbors(missed.Inode.Id, entries, read), site, min(max(stallBytes/pushDivisor, pushedFileBytes), maxPushBytes))
}

// selectNeighbors returns those entries of directory that its read may lead to. The subtrees of the root belong to unrelated users.
func selectNeighbors(directory uint64, entries []*pb.Entry, read *pb.Read) []*pb.Entry {
	if directory != fragment.RootID {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry *pb.Entry) bool { return !bytes.Equal(entry.Name, read.Name) })
}

// pushBelowGrants pushes the subdirectories of each directory of grants to site, with budget for each. The root's belong to unrelated users.
func (server *prefetchServer) pushBelowGrants(grants []*pb.Grant, site uint32, budget int) {
	if budget = min(budget, maxPushBytes/max(len(grants), 1)); budget == 0 || site == server.config.Site {
		return
	}
	for _, grant := range grants {
		if grant.Inode.Id != fragment.RootID {
			server.pushSubdirectories(grant.Entries, site, budget)
		}
	}
}

func (server *prefetchServer) pushSubdirectories(entries []*pb.Entry, site uint32, budget int) {
	subdirectories := slices.DeleteFunc(slices.Clone(entries), func(entry *pb.Entry) bool { return !fragment.IsDirectory(entry.Child) })
	subdirectories = subdirectories[:min(len(subdirectories), max(budget, 0)/minPushBytes)]
	for _, entry := range subdirectories {
		push := &pb.Push{Directory: entry.Child, Site: site, ByteBudget: uint32(budget / len(subdirectories))}
		server.sendOneWay(server.getLocalAddress(entry.Child), &pb.Message{Body: &pb.Message_Push{Push: push}})
	}
}

// pushDirectory grants peer a lease on the directory id, with fileBytes of its files, and returns
// the listing and the size of the message. It never waits: it skips a directory that is elsewhere,
// busy, larger than budget or already leased.
//
// The reply is addressed to the peer's current term. A later leader there has not seen the recalls
// that may overtake it, and drops it.
func (server *prefetchServer) pushDirectory(id uint64, peer *peer, fileBytes, budget int) (entries []*pb.Entry, byteCount int) {
	session := server.table.GetSession(lease.Holder{Site: peer.site})
	if session == nil || session.GetSerial(id) != 0 || !server.env.HasLeaderLease() {
		return nil, 0
	}
	inode := server.view.GetInode(id)
	if inode == nil || inode.EntryCount > uint64(min(max(budget, 0)/expectedEntryBytes, lease.MaxPeerListing)) || len(server.view.GetIntents(id)) > 0 {
		return nil, 0
	}
	grant := &pb.Grant{Inode: inode, OwnerSite: server.config.Site, Entries: server.view.ListEntries(id), HasAllEntries: true}
	if server.grantor.leaseGrant(grant, session, 0); grant.Serial == 0 {
		return grant.Entries, 0
	}
	reply := &pb.Reply{Session: session.Number, Grants: []*pb.Grant{grant}}
	server.addListedFiles(reply, session, grant.Entries, maxPushedContent, fileBytes)
	server.setOutboxEnd(reply, session)
	server.sendOneWay(server.getPeerAddress(peer.site), &pb.Message{RequestId: getPushID(peer.term), Class: pb.Class_CLASS_SPECULATIVE, Body: &pb.Message_Reply{Reply: reply}})
	return grant.Entries, reply.SizeVT()
}

// pushAfterMutations gives peer the lease that a read of it missed because directory was being changed.
// Its readers would otherwise wait for another round trip. The next mutation must recall that lease, so
// the previous pause between mutations must have been longer than a recall. See journal/prefetch.md.
func (server *prefetchServer) pushAfterMutations(directory uint64, peer *peer) {
	for deadline := server.env.Now().Add(peer.roundTripTime); server.env.Now() < deadline; {
		server.scheduler.Sleep(mutationGap / 4)
		recent, found := server.grantor.getContention(directory)
		if !found || server.grantor.isFrozen(directory) || server.env.Now().Sub(recent.lastMutation) < mutationGap {
			continue
		}
		if recent.pauseBeforeRecall > peer.roundTripTime {
			server.pushDirectory(directory, peer, 0, maxDelayedPushBytes)
		}
		return
	}
}

// pushTree pushes directory to peer, and passes what is left of budget to the shards of its subdirectories.
func (server *prefetchServer) pushTree(directory uint64, peer *peer, budget int) {
	entries, byteCount := server.pushDirectory(directory, peer, min(budget/2, pushedFileBytes), budget)
	if byteCount > 0 {
		byteCount += server.pushWorkingSet(directory, peer, budget-byteCount)
	}
	server.pushSubdirectories(entries, peer.site, budget-byteCount)
}

type pushKey struct {
	directory uint64
	site      uint32
}

func (server *prefetchServer) startDelayedPush(directory uint64, peer *peer) {
	server.delayedPushLocks.TryGo(server.scheduler, pushKey{directory, peer.site}, func() { server.pushAfterMutations(directory, peer) })
}
