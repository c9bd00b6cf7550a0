package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/state"
	"github.com/guhl-pictures/roamfs/internal/task"
)

// childSearchInterval keeps the steady lookups of a name that is at another site from occupying all shards.
const childSearchInterval = 100 * time.Millisecond

// readPinned answers a read of a remote directory without its owner, or returns nil.
//
// The pin has the permissions. An entry is current if this site owns or pins its child: every
// mutation of the entry prepares the child or revokes its pin before it commits.
func (leader *Leader) readPinned(request *pb.Message) *pb.Reply {
	directory, read := request.Fragment, request.GetRead()
	if !fragment.IsDirectory(directory) || read.List || leader.view.GetPin(directory).GetInode() == nil {
		return nil
	}
	grant := &pb.Grant{OwnerSite: leader.locate(directory).Site, IsPinned: true}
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
	session, key := leader.getSession(getHolder(request.From)), fragment.GetPinKey(directory)
	if session != nil && leader.frozen[key] == 0 && leader.isPinLeasable(directory) {
		grant.PinStamp = leader.table.Grant(session, key, leader.config.Site)
		leader.startExclusive(lockKey{lockPinLeases, directory, 0}, func() { leader.watchPinLeases(directory) })
	}
	return leader.attachSession(&pb.Reply{Grants: []*pb.Grant{grant}}, session, request)
}

// isPinLeasable is true while the owner of directory is suspect, and afterwards until the site has a
// lease or the recovery ends.
func (leader *Leader) isPinLeasable(directory uint64) bool {
	site := leader.locate(directory).Site
	_, _, horizon := leader.cache.GetInode(directory, leader.env.Now())
	return !leader.view.IsOwned(directory) && (leader.isSuspect(site) || leader.isRecovering(site) && horizon == 0)
}

// watchPinLeases recalls the leases on the pin of directory once mounts can get the current times.
func (leader *Leader) watchPinLeases(directory uint64) {
	for ; leader.isPinLeasable(directory); leader.scheduler.Sleep(livenessPollInterval) {
		if !leader.isSuspect(leader.locate(directory).Site) && leader.fetches[directory] == nil {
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
	return frozen.thaw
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

// findPinnedEntry asks the shard that last had the child, and then all shards. The reads of one name
// share that search, which costs a message per shard, but each confirms its result for itself.
func (leader *Leader) findPinnedEntry(link *pb.ParentLink) *pb.Entry {
	key := linkKey{link.Directory, string(link.Name)}
	likelyShard, found := leader.childShards.Get(key)
	if !found {
		likelyShard = leader.config.Shard
	}
	if entry := leader.findEntryInShards([]uint32{likelyShard}, link); entry != nil {
		return entry
	}
	if finished := leader.childSearches[key]; finished != nil {
		leader.scheduler.Wait(finished, task.Never)
		if foundShard, found := leader.childShards.Get(key); found {
			return leader.findEntryInShards([]uint32{foundShard}, link)
		}
		return nil
	}
	finished := new(task.Signal)
	leader.childSearches[key] = finished
	if failedAt, hasFailed := leader.failedChildSearches.Get(key); hasFailed {
		leader.scheduler.Sleep(failedAt.Add(childSearchInterval).Sub(leader.env.Now()))
	}
	entry := leader.findEntryInShards(leader.listShards(), link)
	if entry == nil {
		leader.failedChildSearches.Add(key, leader.env.Now())
	}
	delete(leader.childSearches, key)
	finished.Notify()
	return entry
}

func (leader *Leader) findEntryInShards(shards []uint32, link *pb.ParentLink) *pb.Entry {
	children, _ := leader.findChildren(shards, []*pb.ParentLink{link})
	if len(children) == 0 {
		return nil
	}
	leader.childShards.Add(linkKey{link.Directory, string(link.Name)}, fragment.GetShard(children[0].Entry.Child))
	return children[0].Entry
}

func (leader *Leader) listShards() []uint32 {
	shards := make([]uint32, leader.config.ShardCount)
	for index := range shards {
		shards[index] = uint32(index)
	}
	return shards
}

// findChildren asks local shards for links. isComplete is false if one of them did not answer.
func (leader *Leader) findChildren(shards []uint32, links []*pb.ParentLink) (children []*pb.ChildLink, isComplete bool) {
	isComplete = true
	request := &pb.Message{Body: &pb.Message_FindChildren{FindChildren: &pb.FindChildren{Links: links}}}
	leader.scheduler.RunAll(len(shards), func(index int) {
		reply := leader.callShard(&pb.Address{Site: leader.config.Site, Shard: shards[index]}, request)
		children, isComplete = append(children, reply.Links...), isComplete && reply.Code == pb.Code_CODE_OK
	})
	return children, isComplete
}

func (leader *Leader) serveFindChildren(find *pb.FindChildren) *pb.Reply {
	reply := new(pb.Reply)
	for _, link := range find.Links {
		entry, failure := leader.findChild(link)
		if failure != nil {
			return failure
		}
		if entry != nil {
			reply.Links = append(reply.Links, &pb.ChildLink{Directory: link.Directory, Entry: entry})
		}
	}
	return reply
}

func (leader *Leader) findChild(link *pb.ParentLink) (entry *pb.Entry, failure *pb.Reply) {
	for {
		leader.waitForLeaderLease()
		entry = nil
		leader.view.ScanChildren(link, func(first *pb.Entry) bool {
			entry = first
			return false
		})
		if entry == nil || len(link.Name) == 0 {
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
