package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// peerPinTimeout bounds the queries of one read, from its start. It outlasts a failover, and ends before fragment.RefusalTimeout.
	peerPinTimeout = 3 * time.Second
	// peerPinMissDuration is the time for which a read that no peer could answer is refused without another query.
	peerPinMissDuration = 2 * time.Second
)

// peerPinReader reads a directory whose owner is cut off from the path pins of the reachable sites.
//
// Invariant: a stored pin has the directory's current permissions and link, and the stored link of an owned or pinned child
// without an intent is a current entry. That holds at each site, whether it reaches the owner or not. A peer reads both after the query
// was sent, and nothing keeps its answer, so each is the state at an instant of the read. No peer can prove that a name is missing.
type peerPinReader struct {
	*termContext
	peers    *peerSet
	rpc      *rpcClient
	children *childFinder

	// missedAt has the end of the last unanswered read of each name, or with an empty name of each directory.
	missedAt *simplelru.LRU[linkKey, clock.Instant]
}

func newPeerPinReader(term *termContext, peers *peerSet, rpc *rpcClient, children *childFinder) *peerPinReader {
	return &peerPinReader{termContext: term, peers: peers, rpc: rpc, children: children, missedAt: newLRU[linkKey, clock.Instant](maxRecentCount)}
}

// readDirectory returns a peer's pin on link.Directory and, if link has a name, that entry. Both are nil unless all is found.
// The child may be at any site, also at one that got it during the outage and could not pin its path.
func (reader *peerPinReader) readDirectory(link *pb.ParentLink, deadline clock.Instant) (pin *pb.Inode, entry *pb.Entry) {
	// A site reads a sealed tree by its pin only if it has a copy.
	if fragment.IsSealed(link.Directory) || reader.hasMissed(&pb.ParentLink{Directory: link.Directory}) || reader.hasMissed(link) {
		return nil, nil
	}
	if pin, entry = reader.queryPeers(&pb.FindChildren{PinnedLink: link}, deadline); pin == nil {
		reader.recordMiss(linkKey{directory: link.Directory}, deadline)
		return nil, nil
	}
	if entry != nil || len(link.Name) == 0 {
		return pin, entry
	}
	if entry = reader.children.findPinnedEntry(link); entry == nil {
		entry = reader.findEntry(link, deadline)
	}
	if entry == nil {
		return nil, nil
	}
	return pin, entry
}

// findEntry returns the entry of link if a peer owns or pins its child, or nil.
func (reader *peerPinReader) findEntry(link *pb.ParentLink, deadline clock.Instant) (entry *pb.Entry) {
	if reader.hasMissed(link) {
		return nil
	}
	if _, entry = reader.queryPeers(&pb.FindChildren{PinnedLink: link, NeedsNoPin: true}, deadline); entry == nil {
		reader.recordMiss(linkKey{link.Directory, string(link.Name)}, deadline)
	}
	return entry
}

// recordMiss ignores a query that has reached its deadline, since the peer that has not answered may have the pin.
func (reader *peerPinReader) recordMiss(key linkKey, deadline clock.Instant) {
	if now := reader.env.Now(); now < deadline {
		reader.missedAt.Add(key, now)
	}
}

func (reader *peerPinReader) hasMissed(link *pb.ParentLink) bool {
	missedAt, hasMissed := reader.missedAt.Peek(linkKey{link.Directory, string(link.Name)})
	return hasMissed && reader.env.Now().Sub(missedAt) < peerPinMissDuration
}

// queryPeers returns at the first complete answer, when no peer that is not cut off remains to answer, or at deadline.
func (reader *peerPinReader) queryPeers(query *pb.FindChildren, deadline clock.Instant) (pin *pb.Inode, entry *pb.Entry) {
	var answered task.Signal
	pending := slices.DeleteFunc(reader.peers.listAllSites(), func(site uint32) bool {
		return site == reader.config.Site || reader.peers.isCutOff(site)
	})
	var foundPin *pb.Inode
	var foundEntry *pb.Entry
	for _, site := range slices.Clone(pending) {
		reader.scheduler.Go(func() {
			reply := reader.rpc.callShard(reader.getPeerAddress(site), &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_FindChildren{FindChildren: query}})
			for _, grant := range reply.Grants {
				foundPin = cmp.Or(foundPin, grant.Inode)
			}
			for _, child := range reply.Links {
				foundEntry = child.Entry
			}
			pending = slices.DeleteFunc(pending, func(other uint32) bool { return other == site })
			answered.Notify()
		})
	}
	isComplete := func() bool { return foundEntry != nil || foundPin != nil && len(query.PinnedLink.Name) == 0 }
	mayAnswer := func(site uint32) bool { return !reader.peers.isCutOff(site) }
	for !isComplete() && slices.ContainsFunc(pending, mayAnswer) && reader.env.Now() < deadline {
		reader.scheduler.Wait(&answered, min(deadline, reader.env.Now().Add(livenessPollInterval)))
	}
	return foundPin, foundEntry
}

// serveQuery answers FindChildren.pinned_link. A search asks each shard, so a directory that no site pins causes none.
func (reader *peerPinReader) serveQuery(query *pb.FindChildren) *pb.Reply {
	link, reply := query.PinnedLink, new(pb.Reply)
	if pin := reader.view.GetPin(link.Directory).GetInode(); pin != nil {
		reply.Grants = []*pb.Grant{{Inode: pin, IsPinned: true}}
	}
	if len(link.Name) == 0 || len(reply.Grants) == 0 && !query.NeedsNoPin {
		return reply
	}
	if entry := reader.children.findPinnedEntry(link); entry != nil {
		reply.Links = []*pb.ChildLink{{Directory: link.Directory, Entry: entry}}
	}
	return reply
}
