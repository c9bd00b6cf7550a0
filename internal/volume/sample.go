package volume

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/session"
)

// Bounds of one sample.
const (
	maxSampledListings       = 24
	maxSampledEntryCount     = 10_000
	maxSampledFiles          = 256
	maxSampledSubdirectories = 6
	// maxSurveyedEntryCount bounds the directory of ListSubdirectories.
	maxSurveyedEntryCount = 100_000
)

// Sample is the distribution of a bounded part of a subtree.
type Sample struct {
	Distribution
	// HoldSite is that of the subtree's root.
	HoldSite uint32
	// IsPartial reports that fragments were left out.
	IsPartial bool
}

// ListSubdirectories returns the entries of directory that are directories. It does not count as use.
func (volume *Volume) ListSubdirectories(ctx context.Context, directory uint64) ([]*pb.Entry, error) {
	grant, err := volume.inspectFragment(ctx, directory)
	if err != nil {
		return nil, err
	}
	if count := grant.Inode.EntryCount; count > maxSurveyedEntryCount {
		return nil, fmt.Errorf("the directory has %d entries, the limit is %d: %w", count, maxSurveyedEntryCount, syscall.E2BIG)
	}
	listing, err := volume.readListing(ctx, directory, session.Query{IsExact: true})
	directories, _ := partitionEntries(listing.Entries)
	return directories, err
}

// SampleTree is LocateTree with a bounded number of requests. It does not list directories that
// mayList refuses, that are large, or that a mount is creating files in. After an error, the sample
// has what was found before.
func (volume *Volume) SampleTree(ctx context.Context, root uint64, mayList func(mode, uid, gid uint32) bool) (Sample, error) {
	sample := Sample{Distribution: newDistribution()}
	var mutex sync.Mutex
	var listingCount atomic.Int32
	var isPartial atomic.Bool
	walk := &walk{volume: volume, subtree: Subtree{Root: root}, listingQuery: session.Query{IsExact: true}}
	walk.isListed = func(directory *pb.Inode) bool {
		isListed := mayList(directory.Mode, directory.Uid, directory.Gid) && directory.Writer == nil &&
			directory.EntryCount <= maxSampledEntryCount && listingCount.Add(1) <= maxSampledListings
		isPartial.CompareAndSwap(false, !isListed)
		return isListed
	}
	walk.selectEntries = func(entries []*pb.Entry) []*pb.Entry {
		directories, files := partitionEntries(entries)
		selected := append(selectEvenly(directories, maxSampledSubdirectories), selectEvenly(files, maxSampledFiles)...)
		isPartial.CompareAndSwap(false, len(selected) < len(entries))
		return selected
	}
	walk.visit = func(_ context.Context, grants []*pb.Grant) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, grant := range grants {
			if sample.addFragment(grant); grant.Inode.Id == root {
				sample.HoldSite = grant.Inode.HoldSite
			}
		}
		return nil
	}
	err := walk.visitAll(ctx)
	sample.IsPartial = isPartial.Load() || err != nil
	return sample, err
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

// selectEvenly returns at most maxCount evenly spaced elements of entries.
func selectEvenly(entries []*pb.Entry, maxCount int) []*pb.Entry {
	selected := make([]*pb.Entry, min(len(entries), maxCount))
	for index := range selected {
		selected[index] = entries[index*len(entries)/len(selected)]
	}
	return selected
}
