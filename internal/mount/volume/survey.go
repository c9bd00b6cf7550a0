package volume

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxListedDirectoryLength bounds the entries of the directory of ListSubdirectories.
const maxListedDirectoryLength = 100_000

// TreeCount is the distribution of a subtree.
type TreeCount struct {
	Distribution
	// HoldSite is that of the subtree's root.
	HoldSite uint32
	// Seals has the seal of each counted sealed tree, including one that contains the subtree's root.
	Seals map[*pb.Seal]struct{}
	// IsPartial reports that fragments were left out. The values are then lower bounds, and their ratios mean nothing.
	IsPartial bool
}

// ListSubdirectories returns the entries of directory that are directories. It does not count as use.
func (volume *Volume) ListSubdirectories(ctx context.Context, directory uint64) ([]*pb.Entry, error) {
	grant, err := volume.inspectFragment(ctx, fragment.GetFragmentID(directory))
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
// mayList refuses, or that a mount is creating files in. After an error, the count has what was found before.
func (volume *Volume) CountTree(ctx context.Context, root, maxEntryCount uint64, mayList func(mode, uid, gid uint32) bool) (TreeCount, error) {
	count := TreeCount{Distribution: newDistribution(), Seals: map[*pb.Seal]struct{}{}}
	var mutex sync.Mutex
	var entryCount uint64
	walk := &walk{volume: volume, subtree: Subtree{Root: root}, listingQuery: session.Query{IsExact: true}}
	walk.isListed = func(directory *pb.Inode) bool {
		if !fragment.IsDirectory(directory.Id) {
			return false // The walk of a sealed tree also asks for its files.
		}
		mutex.Lock()
		defer mutex.Unlock()
		if !mayList(directory.Mode, directory.Uid, directory.Gid) || directory.Writer != nil || entryCount+directory.EntryCount > maxEntryCount {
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
		count.addSealedNode(node, seal)
		return nil
	}
	err := walk.visitAll(ctx)
	count.IsPartial = count.IsPartial || err != nil
	return count, err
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
