package shard

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// childSearchInterval keeps the steady lookups of names that are at another site from occupying all shards.
const childSearchInterval = 200 * time.Millisecond

// childSearch asks all shards of the site for a batch of names. It costs a message per shard, so a
// leader runs one at a time, however many names its mounts look up.
type childSearch struct {
	links []*pb.ParentLink
	// children has an element for each of links, which is 0 until the child is found.
	children map[linkKey]uint64
	finished task.Signal
}

type linkKey struct {
	directory uint64
	name      string
}

// childFinder searches the shards of this site for the children that it owns or pins in a directory.
type childFinder struct {
	*termContext
	rpc      *rpcClient
	resolver *intentResolver

	// childShards remembers which local shard answered a lookup from a pin.
	childShards *simplelru.LRU[linkKey, uint32]
	// lastChildren has, by directory, the last result of findAnyChild.
	lastChildren *simplelru.LRU[uint64, *pb.Entry]
	// nextChildSearch collects the names for the search that starts next, or is nil.
	nextChildSearch *childSearch
	searchLock      task.Mutex
}

func newChildFinder(term *termContext, rpc *rpcClient, resolver *intentResolver) *childFinder {
	return &childFinder{
		termContext: term, rpc: rpc, resolver: resolver,
		childShards: newLRU[linkKey, uint32](maxRecentCount), lastChildren: newLRU[uint64, *pb.Entry](maxRecentCount),
	}
}

// findPinnedEntry asks the shard that last had the child, and then the one that a search finds.
func (finder *childFinder) findPinnedEntry(link *pb.ParentLink) *pb.Entry {
	key := linkKey{link.Directory, string(link.Name)}
	likelyShard, found := finder.childShards.Get(key)
	if !found {
		likelyShard = finder.config.Shard
	}
	if entry := finder.findEntryInShard(likelyShard, link); entry != nil {
		return entry
	}
	if finder.nextChildSearch == nil {
		finder.nextChildSearch = &childSearch{children: map[linkKey]uint64{}}
		finder.searchLock.TryGo(finder.scheduler, finder.runChildSearches)
	}
	search := finder.nextChildSearch
	if _, isListed := search.children[key]; !isListed {
		search.children[key], search.links = 0, append(search.links, link)
	}
	if finder.scheduler.Wait(&search.finished, task.Never); search.children[key] == 0 {
		return nil
	}
	return finder.findEntryInShard(fragment.GetShard(search.children[key]), link)
}

func (finder *childFinder) runChildSearches() {
	for finder.nextChildSearch != nil {
		search := finder.nextChildSearch
		finder.nextChildSearch = nil
		children, _ := finder.findChildren(finder.listShards(), &pb.FindChildren{Links: search.links, IgnoresIntents: true})
		for _, child := range children {
			search.children[linkKey{child.Directory, string(child.Entry.Name)}] = child.Entry.Child
		}
		search.finished.Notify()
		if len(children) < len(search.links) {
			finder.scheduler.Sleep(childSearchInterval)
		}
	}
}

func (finder *childFinder) findEntryInShard(shard uint32, link *pb.ParentLink) *pb.Entry {
	children, _ := finder.findChildren([]uint32{shard}, &pb.FindChildren{Links: []*pb.ParentLink{link}})
	if len(children) == 0 {
		return nil
	}
	finder.childShards.Add(linkKey{link.Directory, string(link.Name)}, shard)
	return children[0].Entry
}

// findChildren asks local shards. isComplete is false if one of them did not answer.
func (finder *childFinder) findChildren(shards []uint32, find *pb.FindChildren) (children []*pb.ChildLink, isComplete bool) {
	isComplete = true
	request := &pb.Message{Body: &pb.Message_FindChildren{FindChildren: find}}
	finder.scheduler.RunAll(len(shards), func(index int) {
		reply := finder.rpc.callShard(&pb.Address{Site: finder.config.Site, Shard: shards[index]}, request)
		children, isComplete = append(children, reply.Links...), isComplete && reply.Code == pb.Code_CODE_OK
	})
	return children, isComplete
}

// maxScannedChildCount bounds the work for FindChildren.subdirectories_of.
const maxScannedChildCount = 4096

func (finder *childFinder) serveFindChildren(find *pb.FindChildren) *pb.Reply {
	reply := new(pb.Reply)
	if directory := find.GetSubdirectoriesOf(); directory != 0 {
		scannedCount := 0
		finder.view.ScanChildren(&pb.ParentLink{Directory: directory}, func(entry *pb.Entry) bool {
			if fragment.IsDirectory(entry.Child) {
				reply.Links = append(reply.Links, &pb.ChildLink{Directory: directory, Entry: entry})
			}
			scannedCount++
			return scannedCount < maxScannedChildCount
		})
	}
	for _, link := range find.GetLinks() {
		entry, failure := finder.findChild(link, find.IgnoresIntents)
		if failure != nil {
			return failure
		}
		if entry != nil {
			reply.Links = append(reply.Links, &pb.ChildLink{Directory: link.Directory, Entry: entry})
		}
	}
	return reply
}

func (finder *childFinder) findChild(link *pb.ParentLink, ignoresIntents bool) (entry *pb.Entry, failure *pb.Reply) {
	for {
		finder.waitForLeaderLease()
		if entry = nil; len(link.Name) == 0 {
			return finder.findAnyChild(link.Directory), nil
		}
		finder.view.ScanChildren(link, func(first *pb.Entry) bool {
			entry = first
			return false
		})
		if entry == nil || ignoresIntents {
			return entry, nil
		}
		intent := state.FindReadConflict(finder.view.GetIntents(entry.Child), new(pb.Read))
		if intent == nil {
			return entry, nil
		}
		if failure := finder.resolver.waitForIntent(entry.Child, intent); failure != nil {
			return nil, failure
		}
	}
}

// hasFoundChild reports whether findPinnedEntry has recently found name in directory.
func (finder *childFinder) hasFoundChild(directory uint64, name []byte) bool {
	return finder.childShards.Contains(linkKey{directory, string(name)})
}

// findAnyChild starts at its last result, because the children of a large directory leave in the order of their
// names, and a scan from the start would pass the tombstones of all that have left.
func (finder *childFinder) findAnyChild(directory uint64) *pb.Entry {
	var children []*pb.Entry
	if last, isKnown := finder.lastChildren.Get(directory); isKnown {
		children = finder.view.ListChildren(directory, &pb.Entry{Name: last.Name, Child: last.Child - 1}, 1)
	}
	if len(children) == 0 {
		children = finder.view.ListChildren(directory, nil, 1)
	}
	if len(children) == 0 {
		finder.lastChildren.Remove(directory)
		return nil
	}
	finder.lastChildren.Add(directory, children[0])
	return children[0]
}

// listFiles returns the entries of the files of directory that this shard owns, among its first maxCount children here.
func listFiles(view state.View, directory uint64, maxCount int) (files []*pb.Entry) {
	view.ScanChildren(&pb.ParentLink{Directory: directory}, func(entry *pb.Entry) bool {
		if !fragment.IsDirectory(entry.Child) {
			files = append(files, entry)
		}
		maxCount--
		return maxCount > 0
	})
	return files
}

func appendChildren(ids []uint64, entries []*pb.Entry) []uint64 {
	for _, entry := range entries {
		ids = append(ids, entry.Child)
	}
	return ids
}

// appendFiles appends to ids the files of listFiles.
func appendFiles(view state.View, ids []uint64, directory uint64, maxCount int) []uint64 {
	return appendChildren(ids, listFiles(view, directory, maxCount))
}
