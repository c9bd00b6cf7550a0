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
func (leader *Leader) addNeighbors(reply *pb.Reply, read *pb.Read, session *lease.Session, site uint32) {
	missed, stallBytes := reply.Grants[0], int(leader.getPeer(site).roundTripTime.Seconds()*float64(leader.config.GetSendRate(site)))
	leader.setOutboxEnd(reply, session)
	switch {
	case !missed.HasAllEntries:
		leader.addListedFiles(reply, session, missed.Entries, fragment.MaxInlineLength, fragment.MaxInlineLength)
	case read.BringsNeighbors && !leader.isShared(missed.Inode.Id):
		leader.addListedFiles(reply, session, missed.Entries, fragment.MaxInlineLength, min(max(stallBytes/fileDivisor, pushedFileBytes), maxGrantedBytes))
	case read.BringsAttributes:
		leader.addListedFiles(reply, session, missed.Entries, 0, max(stallBytes/fileDivisor, pushedFileBytes))
	}
	if !read.BringsNeighbors {
		return
	}
	leader.pushSubdirectories(selectNeighbors(missed.Inode.Id, missed.Entries, read), site, min(max(stallBytes/pushDivisor, pushedFileBytes), maxPushBytes))
}

// selectNeighbors returns those entries of directory that its read may lead to. The subtrees of the root belong to unrelated users.
func selectNeighbors(directory uint64, entries []*pb.Entry, read *pb.Read) []*pb.Entry {
	if directory != fragment.RootID {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry *pb.Entry) bool { return !bytes.Equal(entry.Name, read.Name) })
}

func (leader *Leader) pushSubdirectories(entries []*pb.Entry, site uint32, budget int) {
	subdirectories := slices.DeleteFunc(slices.Clone(entries), func(entry *pb.Entry) bool { return !fragment.IsDirectory(entry.Child) })
	subdirectories = subdirectories[:min(len(subdirectories), max(budget, 0)/minPushBytes)]
	for _, entry := range subdirectories {
		push := &pb.Push{Directory: entry.Child, Site: site, ByteBudget: uint32(budget / len(subdirectories))}
		leader.sendOneWay(leader.getLocalAddress(entry.Child), &pb.Message{Body: &pb.Message_Push{Push: push}})
	}
}

func (leader *Leader) servePush(push *pb.Push) {
	if push.Site == leader.config.Site {
		leader.scheduler.Go(func() { leader.revalidateTree(push.Directory, int(min(push.ByteBudget, revalidationBudget))) })
	} else if peer := leader.getPeer(push.Site); peer != nil {
		budget := int(push.ByteBudget)
		entries, byteCount := leader.pushDirectory(push.Directory, peer, min(budget/2, pushedFileBytes), budget)
		leader.pushSubdirectories(entries, peer.site, budget-byteCount)
	}
}

// pushDirectory grants peer a lease on the directory id, with fileBytes of its files, and returns
// the listing and the size of the message. It never waits: it skips a directory that is elsewhere,
// busy, larger than budget or already leased.
//
// The reply is addressed to the peer's current term. A later leader there has not seen the recalls
// that may overtake it, and drops it.
func (leader *Leader) pushDirectory(id uint64, peer *peer, fileBytes, budget int) (entries []*pb.Entry, byteCount int) {
	session := leader.table.GetSession(lease.Holder{Site: peer.site})
	if session == nil || session.GetSerial(id) != 0 || !leader.env.HasLeaderLease() {
		return nil, 0
	}
	inode := leader.view.GetInode(id)
	if inode == nil || int(inode.EntryCount)*expectedEntryBytes > budget || len(leader.view.GetIntents(id)) > 0 {
		return nil, 0
	}
	grant := &pb.Grant{Inode: inode, OwnerSite: leader.config.Site, Entries: leader.view.ListEntries(id), HasAllEntries: true}
	if leader.leaseGrant(grant, session, 0); grant.Serial == 0 {
		return grant.Entries, 0
	}
	reply := &pb.Reply{Session: session.Number, Grants: []*pb.Grant{grant}}
	leader.addListedFiles(reply, session, grant.Entries, maxPushedContent, fileBytes)
	leader.setOutboxEnd(reply, session)
	leader.sendOneWay(leader.getPeerAddress(peer.site), &pb.Message{RequestId: getPushID(peer.term), Class: pb.Class_CLASS_SPECULATIVE, Body: &pb.Message_Reply{Reply: reply}})
	return grant.Entries, reply.SizeVT()
}

// pushAfterMutations gives peer the lease that a read of it missed because directory was being changed.
// Its readers would otherwise wait for another round trip. The next mutation must recall that lease, so
// the previous pause between mutations must have been longer than a recall. See journal/prefetch.md.
func (leader *Leader) pushAfterMutations(directory uint64, peer *peer) {
	for deadline := leader.env.Now().Add(peer.roundTripTime); leader.env.Now() < deadline; {
		leader.scheduler.Sleep(mutationGap / 4)
		recent, found := leader.contention.Peek(directory)
		if !found || leader.frozen[directory] > 0 || leader.env.Now().Sub(recent.lastMutation) < mutationGap {
			continue
		}
		if recent.pauseBeforeRecall > peer.roundTripTime {
			leader.pushDirectory(directory, peer, 0, maxDelayedPushBytes)
		}
		return
	}
}
