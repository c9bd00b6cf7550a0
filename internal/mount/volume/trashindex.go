package volume

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxTrashCallCount bounds the concurrent requests to each site.
const maxTrashCallCount = 256

// WithProcess returns caller, which may be nil, with Credentials.process. Its low 32 bits are the Lock.pid of that process, if it can have locks.
func WithProcess(caller *pb.Credentials, process uint64) *pb.Credentials {
	if caller = caller.CloneVT(); caller != nil {
		caller.Process = process
	}
	return caller
}

// trashShard is one shard of one site.
type trashShard struct{ site, shard uint32 }

// trashIndex knows which shards have trash entries of which directories. An entry is where its fragment was owned, so that can be any.
type trashIndex struct {
	volume *Volume

	// mutex guards the other fields during requests.
	mutex  sync.Mutex
	shards map[uint64][]trashShard
	// replacedTops has the entries with a successor, by the directory that has that now. It never changes after the load.
	replacedTops map[uint64][]*pb.TrashEntry
	// refusal is the first one that has left entries out.
	refusal error
	// forgottenTimeNs is the latest TrashReply.forgotten_time_ns.
	forgottenTimeNs int64
	// siteTimeNs is the earliest TrashReply.time_ns of the mount's site, or 0. The entries have the times of the nodes, not of this machine.
	siteTimeNs int64
}

func (volume *Volume) callTrash(ctx context.Context, address trashShard, request *pb.TrashRequest) (*pb.TrashReply, error) {
	request.Site = address.site
	selector := fragment.NewID(volume.GetSite(), address.shard, 1, true)
	reply, err := volume.session.Call(ctx, &pb.Message{Fragment: selector, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Trash{Trash: request}})
	return reply.GetTrash(), err
}

// loadTrashIndex asks every shard of every site.
func (volume *Volume) loadTrashIndex(ctx context.Context) (*trashIndex, error) {
	index, config := &trashIndex{volume: volume, shards: map[uint64][]trashShard{}, replacedTops: map[uint64][]*pb.TrashEntry{}}, volume.config.Connection.GetConfig()
	var addresses []trashShard
	for shard := range config.ShardCount {
		for _, site := range config.GetSiteNumbers() {
			addresses = append(addresses, trashShard{site, shard})
		}
	}
	err := index.visitShards(ctx, addresses, func(ctx context.Context, address trashShard) error {
		for after := uint64(0); ; {
			reply, err := volume.callTrash(ctx, address, &pb.TrashRequest{Kind: &pb.TrashRequest_ListDirectories{ListDirectories: after}})
			index.mutex.Lock()
			index.forgottenTimeNs = max(index.forgottenTimeNs, reply.GetForgottenTimeNs())
			if timeNs := reply.GetTimeNs(); timeNs != 0 && address.site == volume.GetSite() {
				index.siteTimeNs = min(cmp.Or(index.siteTimeNs, timeNs), timeNs)
			}
			for _, after = range reply.GetDirectories() {
				index.shards[after] = append(index.shards[after], address)
			}
			if index.mutex.Unlock(); !reply.GetHasMore() {
				return err
			}
		}
	})
	if err == nil {
		err = index.loadReplacedTops(ctx)
	}
	return index, err
}

// visitShards calls visit concurrently. A refusal does not end the others.
func (index *trashIndex) visitShards(ctx context.Context, addresses []trashShard, visit func(context.Context, trashShard) error) error {
	config := index.volume.config.Connection.GetConfig()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTrashCallCount * len(config.Sites))
	for _, address := range addresses {
		group.Go(func() error {
			if err := visit(ctx, address); err != nil {
				return index.recordRefusal(fmt.Errorf("the trash at %s: %w", config.GetSiteName(address.site), err))
			}
			return nil
		})
	}
	return group.Wait()
}

// recordRefusal returns err unless it is a refusal.
func (index *trashIndex) recordRefusal(err error) error {
	if !errors.Is(err, syscall.EHOSTUNREACH) {
		return err
	}
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.refusal = cmp.Or(index.refusal, err)
	return nil
}

// listEntries returns the entries and tombstones of directories, oldest first. name, if not empty, selects those of one name.
func (index *trashIndex) listEntries(ctx context.Context, directories []uint64, name string) ([]*pb.TrashEntry, error) {
	directories = slices.Compact(slices.Sorted(slices.Values(directories)))
	entries, err := index.fetchEntries(ctx, directories, name)
	entries = append(entries, index.listReplacedTops(directories, name)...)
	correctEntryTimes(entries)
	slices.SortFunc(entries, compareTrashEntries)
	return entries, err
}

// fetchEntries returns what the shards have indexed under directories, which is sorted, and name.
func (index *trashIndex) fetchEntries(ctx context.Context, directories []uint64, name string) (entries []*pb.TrashEntry, err error) {
	linksByShard := map[trashShard][]*pb.ParentLink{}
	for _, directory := range directories {
		for _, address := range index.shards[directory] {
			linksByShard[address] = append(linksByShard[address], &pb.ParentLink{Directory: directory, Name: []byte(name)})
		}
	}
	err = index.visitShards(ctx, slices.Collect(maps.Keys(linksByShard)), func(ctx context.Context, address trashShard) error {
		for links := range slices.Chunk(linksByShard[address], maxBatchSize) {
			for reply := (&pb.TrashReply{HasMore: true}); reply.HasMore; {
				var err error
				list := &pb.ListTrash{Links: links, Cursor: reply.Cursor, IncludesTombstones: true}
				if reply, err = index.volume.callTrash(ctx, address, &pb.TrashRequest{Kind: &pb.TrashRequest_ListEntries{ListEntries: list}}); err != nil {
					return err
				}
				index.mutex.Lock()
				entries = append(entries, reply.GetEntries()...)
				index.mutex.Unlock()
			}
		}
		return nil
	})
	return entries, err
}

func compareTrashEntries(a, b *pb.TrashEntry) int {
	return cmp.Or(cmp.Compare(a.TimeNs, b.TimeNs), cmp.Compare(a.Key.Number, b.Key.Number), bytes.Compare(a.Link.Name, b.Link.Name))
}

// inspectDirectories returns grants for those of ids that exist and are reachable, and with a descent for some directories below them.
func (index *trashIndex) inspectDirectories(ctx context.Context, ids []uint64, descent pb.Descent) (grants []*pb.Grant, err error) {
	idsByShard := map[uint32][]uint64{}
	for _, id := range ids {
		idsByShard[fragment.GetShard(id)] = append(idsByShard[fragment.GetShard(id)], id)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxWalkConcurrency)
	for _, shardIDs := range idsByShard {
		for batch := range slices.Chunk(shardIDs, maxBatchSize) {
			group.Go(func() error {
				found, err := index.inspectBatch(ctx, batch, descent)
				index.mutex.Lock()
				defer index.mutex.Unlock()
				grants = append(grants, found...)
				return err
			})
		}
	}
	err = group.Wait()
	return grants, err
}

// inspectBatch is inspectDirectories for one shard. A request covers only one owner, so a deleted directory divides the rest
// into concurrent halves: many of them then cost few round trips.
func (index *trashIndex) inspectBatch(ctx context.Context, ids []uint64, descent pb.Descent) ([]*pb.Grant, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	reply, err := index.volume.inspectBatch(ctx, &pb.Inspect{Fragments: ids, Descent: descent})
	if !errors.Is(err, syscall.ESTALE) && index.recordRefusal(err) != nil {
		return nil, err
	}
	isAnswered := map[uint64]bool{ids[0]: true}
	for _, grant := range reply.GetGrants() {
		isAnswered[grant.Inode.Id] = true
	}
	remaining := slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return isAnswered[id] })
	var halves [2][]*pb.Grant
	var group errgroup.Group
	for half, part := range [][]uint64{remaining[:len(remaining)/2], remaining[len(remaining)/2:]} {
		group.Go(func() (err error) {
			halves[half], err = index.inspectBatch(ctx, part, descent)
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(reply.GetGrants(), reply.GetDescendants(), halves[0], halves[1]), err
}

// findLiveDirectories returns the inodes of a set of directories that has each one below top with an entry, and its ancestors up to top.
// It walks down from top while that is cheaper than walking up from all directories with entries.
func (index *trashIndex) findLiveDirectories(ctx context.Context, top uint64) (map[uint64]*pb.Inode, error) {
	// A listing brings about this many entries in the time of the inspection of one directory and its ancestors.
	const entriesPerInspection = 32
	inodes, isComplete, err := index.walkDown(ctx, top, uint64(entriesPerInspection*(len(index.shards)+1)))
	if isComplete || err != nil {
		return inodes, err
	}
	isAsked := map[uint64]bool{top: true}
	for pending := slices.Collect(maps.Keys(index.shards)); len(pending) > 0; {
		pending = slices.DeleteFunc(pending, func(id uint64) bool {
			isKnown := isAsked[id] || inodes[id] != nil
			isAsked[id] = true
			return isKnown
		})
		grants, err := index.inspectDirectories(ctx, pending, pb.Descent_DESCENT_NONE)
		if err != nil {
			return nil, err
		}
		pending = nil
		for _, grant := range grants {
			inodes[grant.Inode.Id] = grant.Inode
			for _, link := range grant.Inode.Links {
				pending = append(pending, link.Directory)
			}
		}
	}
	return inodes, nil
}

// walkDown returns the directories from top on, each with its ancestors up to top. It stops once they have more than maxEntryCount entries.
func (index *trashIndex) walkDown(ctx context.Context, top, maxEntryCount uint64) (inodes map[uint64]*pb.Inode, isComplete bool, err error) {
	inodes = map[uint64]*pb.Inode{}
	received := map[uint64]*pb.Grant{}
	for level, entryCount := []uint64{top}, uint64(0); len(level) > 0; {
		if entryCount += uint64(len(level)); entryCount > maxEntryCount {
			return inodes, false, nil
		}
		grants, err := index.inspectDirectories(ctx, slices.DeleteFunc(slices.Clone(level), func(id uint64) bool { return received[id] != nil }), pb.Descent_DESCENT_DIRECTORIES)
		if err != nil {
			return nil, false, err
		}
		for _, grant := range grants {
			received[grant.Inode.Id] = grant
		}
		var next []uint64
		for _, id := range level {
			grant := received[id]
			if grant == nil || inodes[id] != nil {
				continue
			}
			if inodes[id] = grant.Inode; grant.Inode.SubdirectoryCount == 0 {
				continue
			}
			if entryCount += grant.Inode.EntryCount; entryCount > maxEntryCount {
				return inodes, false, nil
			}
			listing, err := index.volume.readInspectedListing(ctx, grant, session.Query{IsExact: true})
			if !errors.Is(err, syscall.ESTALE) && index.recordRefusal(err) != nil {
				return nil, false, err
			}
			for _, entry := range listing.Entries {
				if fragment.IsDirectory(entry.Child) && !fragment.IsSealed(entry.Child) {
					next = append(next, entry.Child)
				}
			}
		}
		level = next
	}
	return inodes, true, nil
}
