package volume

import (
	"context"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ExactResolver resolves paths whose files are all known in advance, so it starts no read-ahead.
type ExactResolver struct{ *Volume }

// Lookup is Volume.Lookup, but reads only the inodes of directories. Other attributes have only an ID and a file type.
func (resolver ExactResolver) Lookup(ctx context.Context, directory uint64, name string) (Entry, error) {
	if err := validateName(Name{directory, name}); err != nil {
		return Entry{}, err
	}
	if err := resolver.commitCreates(directory); err != nil {
		return Entry{}, err
	}
	found, err := resolver.readView(ctx, directory, session.Query{Name: name, IsExact: true})
	attributes := Attributes{ID: found.Entry.GetChild(), Mode: found.Entry.GetFileType()}
	if err == nil && attributes.Mode == syscall.S_IFDIR {
		_, attributes, err = resolver.readAttributes(ctx, attributes.ID, session.Query{IsExact: true})
	}
	return Entry{Attributes: attributes}, err
}

// PrefetchFiles is PrefetchTree for files, which has no duplicates. It descends into no directory, and
// uses subtree.Root only in errors.
func (volume *Volume) PrefetchFiles(ctx context.Context, subtree Subtree, files []uint64) error {
	return volume.runPrefetch(ctx, subtree, func(walk *walk) error {
		walk.isListed = func(*pb.Inode) bool { return false }
		return walk.runTasks(ctx, func(ctx context.Context) error { return walk.processFiles(ctx, files) })
	})
}

// processFiles is processFragments for files that may be nodes of sealed trees.
func (walk *walk) processFiles(ctx context.Context, files []uint64) error {
	var fragments []uint64
	nodesByRoot := map[uint64][]uint64{}
	for _, id := range files {
		if fragment.IsSealed(id) {
			nodesByRoot[fragment.GetFragmentID(id)] = append(nodesByRoot[fragment.GetFragmentID(id)], id)
		} else {
			fragments = append(fragments, id)
		}
	}
	for rootID, nodes := range nodesByRoot {
		err := walk.startTask(func() error {
			root, err := walk.inspectRoot(ctx, rootID)
			if err != nil {
				return err
			}
			return walk.processSealed(ctx, root, nodes...)
		})
		if err != nil {
			return err
		}
	}
	return walk.processFragments(ctx, fragments)
}
