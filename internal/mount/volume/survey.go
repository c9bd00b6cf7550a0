package volume

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxListedDirectoryLength bounds the entries of the directory of ListSubdirectories.
	maxListedDirectoryLength = 100_000
	maxReportedRefusalCount  = 3
)

// TreeCount is the distribution of a subtree.
type TreeCount struct {
	Distribution
	// HoldSite is that of the subtree's root.
	HoldSite uint32
	// Seals has the seal of each counted sealed tree, including one that contains the subtree's root.
	Seals map[*pb.Seal]struct{}
	// UsesLocalCopy states that some of them were counted without their owner, so other sites may have more copies.
	UsesLocalCopy bool
	// Moves has an element for each pair of sites between which fragments are moving or have just moved.
	Moves []*TreeMove
	// Refusals has up to maxReportedRefusalCount causes, with paths, of the RefusalCount fragments that were unreachable.
	Refusals     []string
	RefusalCount int
	// IsPartial reports that fragments were left out. The values are then lower bounds, and their ratios mean nothing.
	IsPartial bool
}

// ListSubdirectories returns the entries of directory that are directories. It does not count as use.
func (volume *Volume) ListSubdirectories(ctx context.Context, directory uint64) ([]*pb.Entry, error) {
	grant, err := volume.inspectFragment(ctx, fragment.GetFragmentID(directory))
	if err != nil {
		grant, err = volume.inspectLocalCopy(ctx, fragment.GetFragmentID(directory), err)
	}
	if err != nil {
		return nil, err
	}
	if count := grant.Inode.EntryCount; count > maxListedDirectoryLength {
		return nil, fmt.Errorf("the directory has %d entries, the limit is %d: %w", count, maxListedDirectoryLength, syscall.E2BIG)
	}
	listing, err := volume.readListing(ctx, directory, session.Query{IsExact: true})
	directories, _ := partitionEntries(listing.Entries)
	return directories, err
}

// CountTree is LocateTree for at most maxEntryCount fragments below root. It does not list directories that
// mayList refuses, or that a mount is creating files in, and it skips what is unreachable. After an error, the count
// has what was found before. rootPath is for Refusals.
func (volume *Volume) CountTree(ctx context.Context, root uint64, rootPath string, maxEntryCount uint64, mayList func(permission.Attributes) bool) (TreeCount, error) {
	count := TreeCount{Distribution: newDistribution(), Seals: map[*pb.Seal]struct{}{}}
	var mutex sync.Mutex
	var entryCount uint64
	walk := &walk{volume: volume, subtree: Subtree{Root: root}, listingQuery: session.Query{IsExact: true}}
	names, since := treeNames{root: {}}, clock.GetWallTime().Add(-recentMoveDuration)
	walk.visitListing = func(directory uint64, entries []*pb.Entry) {
		mutex.Lock()
		defer mutex.Unlock()
		names.addEntries(directory, entries)
	}
	walk.skipUnreachable = func(ctx context.Context, id uint64, refusal error) error {
		mutex.Lock()
		if count.RefusalCount++; len(count.Refusals) < maxReportedRefusalCount {
			childPath := path.Join(rootPath, string(bytes.Join(names[id].listNames(), []byte("/"))))
			count.Refusals = append(count.Refusals, NameFragments(refusal, nil, childPath).Error())
		}
		mutex.Unlock()
		if !fragment.IsDirectory(id) {
			return nil
		}
		// A directory that leads to this site's files is pinned here, with its permissions.
		if pinned, err := volume.GetAttributes(ctx, id); err == nil && mayList(pinned.GetPermissions()) {
			entries, _ := volume.ListReachableSubdirectories(ctx, id) // The count is partial in any case.
			return walk.processEntries(ctx, id, entries)
		}
		return nil
	}
	walk.isListed = func(directory *pb.Inode) bool {
		if !fragment.IsDirectory(directory.Id) {
			return false // The walk of a sealed tree also asks for its files.
		}
		mutex.Lock()
		defer mutex.Unlock()
		if !mayList(permission.GetAttributes(directory)) || directory.Writer != nil || entryCount+directory.EntryCount > maxEntryCount {
			count.IsPartial = true
			return false
		}
		entryCount += directory.EntryCount
		return true
	}
	walk.visit = func(_ context.Context, grants []*pb.Grant) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, grant := range grants {
			count.addMove(grant, names, since)
			if count.addFragment(grant); grant.Inode.Id == root {
				count.HoldSite = grant.Inode.HoldSite
			}
		}
		return nil
	}
	walk.visitSealed = func(_ context.Context, node *pb.Grant, seal *pb.Seal) error {
		mutex.Lock()
		defer mutex.Unlock()
		if seal != nil {
			count.Seals[seal] = struct{}{}
		}
		volume.addSealedNode(count.Distribution, node, seal)
		count.UsesLocalCopy = count.UsesLocalCopy || node.IsPinned
		return nil
	}
	err := walk.visitAll(ctx)
	count.IsPartial = count.IsPartial || count.RefusalCount > 0 || err != nil
	return count, err
}

// ListReachableSubdirectories returns the subdirectories of directory that the mount's site owns or has pinned.
// It does not need the owner of directory, and its result may be incomplete.
func (volume *Volume) ListReachableSubdirectories(ctx context.Context, directory uint64) ([]*pb.Entry, error) {
	replies, err := volume.callLocalShards(ctx, func() *pb.Message {
		return &pb.Message{Body: &pb.Message_FindChildren{FindChildren: &pb.FindChildren{SubdirectoriesOf: directory}}}
	})
	var entries []*pb.Entry
	for _, reply := range replies {
		for _, link := range reply.GetLinks() {
			entries = append(entries, link.Entry)
		}
	}
	slices.SortFunc(entries, func(a, b *pb.Entry) int { return bytes.Compare(a.Name, b.Name) })
	return entries, err
}

// callLocalShards sends a request to each shard of the mount's site. After an error, some replies are nil.
func (volume *Volume) callLocalShards(ctx context.Context, newRequest func() *pb.Message) ([]*pb.Reply, error) {
	replies := make([]*pb.Reply, volume.config.Connection.GetConfig().ShardCount)
	group, ctx := errgroup.WithContext(ctx)
	for shard := range replies {
		group.Go(func() (err error) {
			request := newRequest()
			request.Fragment = fragment.NewID(volume.GetSite(), uint32(shard), 1, true) // It selects the shard.
			replies[shard], err = volume.session.Call(ctx, request)
			return err
		})
	}
	return replies, group.Wait()
}

func partitionEntries(entries []*pb.Entry) (directories, files []*pb.Entry) {
	for _, entry := range entries {
		if fragment.IsDirectory(entry.Child) {
			directories = append(directories, entry)
		} else {
			files = append(files, entry)
		}
	}
	return directories, files
}
