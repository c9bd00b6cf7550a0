package volume

import (
	"bytes"
	"context"
	"path"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// LockedFile has locks or a writer, as its owner knows them. Path is relative to the root of the subtree.
type LockedFile struct {
	Path   string
	Locks  []*pb.Lock
	Writer *pb.Writer
}

// ListLockedFiles does not count as use, and fences nobody. It skips what is unreachable, and returns those failures.
func (volume *Volume) ListLockedFiles(ctx context.Context, subtree Subtree) (files []LockedFile, failures []TreeFailure, err error) {
	var mutex sync.Mutex
	names := treeNames{subtree.Root: {}}
	getPath := func(id uint64) string { return path.Clean(string(bytes.Join(names[id].listNames(), []byte("/")))) }
	walk := &walk{volume: volume, subtree: subtree, listingQuery: session.Query{IsExact: true}, descent: pb.Descent_DESCENT_ALL}
	walk.visitListing = func(directory uint64, entries []*pb.Entry) {
		mutex.Lock()
		defer mutex.Unlock()
		names.addEntries(directory, entries)
	}
	walk.skipUnreachable = func(_ context.Context, id uint64, refusal error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if len(failures) < MaxListedFailureCount {
			failures = append(failures, TreeFailure{Path: getPath(id), Err: refusal})
		}
		return nil
	}
	walk.visit = func(_ context.Context, grants []*pb.Grant) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, grant := range grants {
			if inode := grant.Inode; !fragment.IsDirectory(inode.Id) && (len(inode.Locks) > 0 || inode.Writer != nil) {
				files = append(files, LockedFile{getPath(inode.Id), inode.Locks, inode.Writer})
			}
		}
		return nil
	}
	err = walk.visitAll(ctx)
	return files, failures, err
}
