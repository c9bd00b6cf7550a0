package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// childSearchInterval keeps the steady lookups of names that are at another site from occupying all shards.
const childSearchInterval = 200 * time.Millisecond

// readPinned answers a read of a remote directory without its owner, or returns nil.
//
// The pin has the permissions. An entry is current if this site owns or pins its child: every
// mutation of the entry prepares the child or revokes its pin before it commits.
func (leader *Leader) readPinned(request *pb.Message) *pb.Reply {
	directory, read := request.Fragment, request.GetRead()
	if !fragment.IsDirectory(directory) || read.List || leader.view.GetPin(directory).GetInode() == nil {
		return nil
	}
	grant := &pb.Grant{OwnerSite: leader.locateFragment(directory).Site, IsPinned: true}
	if len(read.Name) > 0 {
		entry := leader.findPinnedEntry(&pb.ParentLink{Directory: directory, Name: read.Name})
		if entry == nil {
			return nil
		}
		grant.Entries = []*pb.Entry{entry}
	}
	leader.waitForLeaderLease()
	if grant.Inode = leader.view.GetPin(directory).GetInode(); grant.Inode == nil {
		return nil
	}
	grant.Inode.Writer = nil
	grant.Inode = leader.cache.AdvancePinnedTimes(grant.Inode)
	session, key := leader.getSession(getHolder(request.From)), fragment.GetPinKey(directory)
	if session != nil && leader.frozen[key] == 0 && leader.isPinLeasable(directory) {
		grant.PinSerial = leader.table.Grant(session, key, leader.config.Site)
		leader.startExclusive(lockKey{lockPinLeases, directory, 0}, func() { leader.watchPinLeases(directory) })
	}
	return leader.attachSession(&pb.Reply{Grants: []*pb.Grant{grant}}, session, request)
}

// isPinLeasable is true while the owner of directory is cut off, and afterwards until the site has a
// lease or the recovery ends.
func (leader *Leader) isPinLeasable(directory uint64) bool {
	site := leader.locateFragment(directory).Site
	_, _, expiry := leader.cache.GetInode(directory, leader.env.Now())
	return !leader.view.IsOwned(directory) && (leader.isCutOff(site) || leader.isRecovering(site) && expiry == 0)
}

// watchPinLeases recalls the leases on the pin of directory once mounts can get the current times.
func (leader *Leader) watchPinLeases(directory uint64) {
	for ; leader.isPinLeasable(directory); leader.scheduler.Sleep(livenessPollInterval) {
		if !leader.isSuspect(leader.locateFragment(directory).Site) && leader.fetches[directory] == nil {
			leader.startFetch(directory, new(pb.Read), 0, pb.Class_CLASS_DEMAND)
		}
	}
	leader.table.Recall(fragment.GetPinKey(directory), nil)
}

// endPinLeases must precede whatever lets the permissions or the parent link of directories change.
// No lease is granted on their pins until thaw is called.
func (leader *Leader) endPinLeases(directories ...uint64) (thaw func()) {
	keys := make([]uint64, len(directories))
	for index, directory := range directories {
		keys[index] = fragment.GetPinKey(directory)
	}
	frozen := leader.freezeFragments(keys, exemptNobody)
	frozen.waitForHolders(leader.waitForMountRecovery)
	return frozen.thawFragments
}

// readPinnedAndFetch is readPinned just after a heal, and starts the fetch of a lease for later reads.
// It skips the names that no pin has answered before, whose search would ask every shard.
func (leader *Leader) readPinnedAndFetch(request *pb.Message) *pb.Reply {
	directory, read := request.Fragment, request.GetRead()
	if read.Uncached || len(read.Name) > 0 && !leader.childShards.Contains(linkKey{directory, string(read.Name)}) {
		return nil
	}
	reply := leader.readPinned(request)
	if reply != nil && leader.fetches[directory] == nil {
		leader.startFetch(directory, read, getReader(request), request.Class)
	}
	return reply
}

// findPinnedEntry asks the shard that last had the child, and then the one that a search finds.
func (leader *Leader) findPinnedEntry(link *pb.ParentLink) *pb.Entry {
	key := linkKey{link.Directory, string(link.Name)}
	likelyShard, found := leader.childShards.Get(key)
	if !found {
		likelyShard = leader.config.Shard
	}
	if entry := leader.findEntryInShard(likelyShard, link); entry != nil {
		return entry
	}
	if leader.nextChildSearch == nil {
		leader.nextChildSearch = &childSearch{children: map[linkKey]uint64{}}
		leader.startOnce(lockSearchChildren, leader.runChildSearches)
	}
	search := leader.nextChildSearch
	if _, isListed := search.children[key]; !isListed {
		search.children[key], search.links = 0, append(search.links, link)
	}
	if leader.scheduler.Wait(&search.finished, task.Never); search.children[key] == 0 {
		return nil
	}
	return leader.findEntryInShard(fragment.GetShard(search.children[key]), link)
}

// childSearch asks all shards of the site for a batch of names. It costs a message per shard, so a
// leader runs one at a time, however many names its mounts look up.
type childSearch struct {
	links []*pb.ParentLink
	// children has an element for each of links, which is 0 until the child is found.
	children map[linkKey]uint64
	finished task.Signal
}

func (leader *Leader) runChildSearches() {
	for leader.nextChildSearch != nil {
		search := leader.nextChildSearch
		leader.nextChildSearch = nil
		children, _ := leader.findChildren(leader.listShards(), &pb.FindChildren{Links: search.links, IgnoresIntents: true})
		for _, child := range children {
			search.children[linkKey{child.Directory, string(child.Entry.Name)}] = child.Entry.Child
		}
		search.finished.Notify()
		if len(children) < len(search.links) {
			leader.scheduler.Sleep(childSearchInterval)
		}
	}
}

func (leader *Leader) findEntryInShard(shard uint32, link *pb.ParentLink) *pb.Entry {
	children, _ := leader.findChildren([]uint32{shard}, &pb.FindChildren{Links: []*pb.ParentLink{link}})
	if len(children) == 0 {
		return nil
	}
	leader.childShards.Add(linkKey{link.Directory, string(link.Name)}, shard)
	return children[0].Entry
}

func (leader *Leader) listShards() []uint32 {
	shards := make([]uint32, leader.config.ShardCount)
	for index := range shards {
		shards[index] = uint32(index)
	}
	return shards
}

// findChildren asks local shards. isComplete is false if one of them did not answer.
func (leader *Leader) findChildren(shards []uint32, find *pb.FindChildren) (children []*pb.ChildLink, isComplete bool) {
	isComplete = true
	request := &pb.Message{Body: &pb.Message_FindChildren{FindChildren: find}}
	leader.scheduler.RunAll(len(shards), func(index int) {
		reply := leader.callShard(&pb.Address{Site: leader.config.Site, Shard: shards[index]}, request)
		children, isComplete = append(children, reply.Links...), isComplete && reply.Code == pb.Code_CODE_OK
	})
	return children, isComplete
}

func (leader *Leader) serveFindChildren(find *pb.FindChildren) *pb.Reply {
	reply := new(pb.Reply)
	for _, link := range find.Links {
		entry, failure := leader.findChild(link, find.IgnoresIntents)
		if failure != nil {
			return failure
		}
		if entry != nil {
			reply.Links = append(reply.Links, &pb.ChildLink{Directory: link.Directory, Entry: entry})
		}
	}
	return reply
}

func (leader *Leader) findChild(link *pb.ParentLink, ignoresIntents bool) (entry *pb.Entry, failure *pb.Reply) {
	for {
		leader.waitForLeaderLease()
		entry = nil
		leader.view.ScanChildren(link, func(first *pb.Entry) bool {
			entry = first
			return false
		})
		if entry == nil || len(link.Name) == 0 || ignoresIntents {
			return entry, nil
		}
		intent := state.FindReadConflict(leader.view.GetIntents(entry.Child), new(pb.Read))
		if intent == nil {
			return entry, nil
		}
		if failure := leader.waitForIntent(entry.Child, intent); failure != nil {
			return nil, failure
		}
	}
}
