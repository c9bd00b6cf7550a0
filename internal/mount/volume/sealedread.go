package volume

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// minCachedTreeCount trees stay cached whatever their size, so that a job which uses several large ones does not reload them.
const minCachedTreeCount = 8

// treeCache has the manifests of sealed trees. It is bounded by Config.MetadataCacheBytes.
type treeCache struct {
	loads singleflight.Group

	mutex     sync.Mutex
	trees     *simplelru.LRU[uint64, *sealedtree.Tree]
	byteCount int
}

func (cache *treeCache) findTree(root uint64) *sealedtree.Tree {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.trees == nil {
		return nil
	}
	tree, _ := cache.trees.Get(root)
	return tree
}

func (cache *treeCache) addTree(tree *sealedtree.Tree, maxBytes int) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.trees == nil {
		cache.trees, _ = simplelru.NewLRU(math.MaxInt, func(_ uint64, evicted *sealedtree.Tree) { cache.byteCount -= evicted.GetByteCount() })
	}
	cache.trees.Remove(tree.Root.Id)
	cache.trees.Add(tree.Root.Id, tree)
	for cache.byteCount += tree.GetByteCount(); cache.byteCount > maxBytes && cache.trees.Len() > minCachedTreeCount; {
		cache.trees.RemoveOldest()
	}
}

// loadTree is loadManifest with the current permissions of the top directory.
func (volume *Volume) loadTree(ctx context.Context, root uint64) (*sealedtree.Tree, error) {
	tree, err := volume.loadManifest(ctx, root)
	if err != nil || !tree.MayChangeGuard() {
		return tree, err
	}
	switch view, err := volume.session.Read(ctx, root, session.Query{IsExact: true}); {
	case errors.Is(err, syscall.ESTALE): // What is cached of a deleted tree stays readable.
		return tree, nil
	case err != nil:
		return nil, err
	default:
		return volume.updateGuard(tree, view.Inode), nil
	}
}

// updateGuard caches the result of tree.UpdateGuard.
func (volume *Volume) updateGuard(tree *sealedtree.Tree, root *pb.Inode) *sealedtree.Tree {
	updated := tree.UpdateGuard(root)
	if updated != tree {
		volume.trees.addTree(updated, volume.config.MetadataCacheBytes)
	}
	return updated
}

// loadManifest returns the manifest of a sealed root. It needs the root's owner or a copy at this site, unless it is cached.
func (volume *Volume) loadManifest(ctx context.Context, root uint64) (*sealedtree.Tree, error) {
	if tree := volume.trees.findTree(root); tree != nil {
		return tree, nil
	}
	loaded := volume.trees.loads.DoChan(strconv.FormatUint(root, 16), func() (any, error) {
		view, err := volume.session.Read(volume.background, root, session.Query{IsExact: true})
		if err != nil {
			return nil, err
		}
		tree, err := sealedtree.Load(view.Inode, func(extents []*pb.Extent) ([]byte, error) { return volume.readExtents(root, extents) })
		if err == nil {
			volume.trees.addTree(tree, volume.config.MetadataCacheBytes)
		}
		return tree, err
	})
	select {
	case result := <-loaded:
		tree, _ := result.Val.(*sealedtree.Tree)
		return tree, result.Err
	case <-ctx.Done():
		return nil, session.NewInterruptError(ctx)
	}
}

// readExtents returns the concatenated bytes of extents, which belong to the fragment id.
func (volume *Volume) readExtents(id uint64, extents []*pb.Extent) ([]byte, error) {
	parts := make([][]byte, len(extents))
	group, ctx := errgroup.WithContext(volume.background)
	group.SetLimit(maxBackgroundConcurrency)
	for index, extent := range extents {
		group.Go(func() error {
			parts[index] = make([]byte, min(extent.GetLength(), fragment.MaxExtentLength))
			return extentSource{volume}.ReadRange(ctx, id, extent, 0, len(parts[index]), pb.Class_CLASS_DEMAND,
				func(position int, data []byte) { copy(parts[index][position:], data) })
		})
	}
	err := volume.convertExtentError(volume.background, id, group.Wait())
	return slices.Concat(parts...), err
}

// getSealedExpiry stands in for the end of a lease. No recall ever precedes it.
func getSealedExpiry() clock.Instant { return clock.Now().Add(lease.Duration) }

// viewSealedNode answers query about id from tree. The view names this site as the owner, because
// neither placement nor the prefetching of fragments applies.
func (volume *Volume) viewSealedNode(tree *sealedtree.Tree, id uint64, query session.Query) (session.View, error) {
	node, err := tree.GetNode(id)
	if err != nil {
		return session.View{}, err
	}
	view := session.View{Inode: node.Inode, OwnerSite: volume.GetSite(), Entries: node.Entries, Content: node.Content, Expiry: getSealedExpiry()}
	if query.Name != "" {
		view.Entry = node.FindEntry(query.Name)
	}
	return view, nil
}

// readView is Session.Read for any inode.
func (volume *Volume) readView(ctx context.Context, id uint64, query session.Query) (session.View, error) {
	if !fragment.IsSealed(id) {
		query.Thread = prefetch.GetThread(ctx)
		return volume.session.Read(ctx, id, query)
	}
	root := fragment.GetSealedRoot(id)
	if query.Uncached { // An extent is missing, perhaps because the tree has been deleted.
		if _, err := volume.session.Read(ctx, root, session.Query{Uncached: true, IsExact: true}); errors.Is(err, syscall.ESTALE) {
			return session.View{}, err
		}
	}
	load := volume.loadManifest
	if id == root && query.Name == "" && !query.List {
		load = volume.loadTop
	}
	tree, err := load(ctx, root)
	if err != nil {
		return session.View{}, err
	}
	return volume.viewSealedNode(tree, id, query)
}

// loadTop returns a tree that has at least the attributes of root. "ls -l" of many snapshots must not fetch their manifests.
func (volume *Volume) loadTop(ctx context.Context, root uint64) (*sealedtree.Tree, error) {
	if tree := volume.trees.findTree(root); tree != nil {
		return volume.loadTree(ctx, root)
	}
	view, err := volume.session.Read(ctx, root, session.Query{IsExact: true})
	if err != nil {
		return nil, err
	}
	if len(view.Inode.Seal.GetManifestExtents()) > 0 {
		return sealedtree.LoadInline(view.Inode)
	}
	return volume.loadTree(ctx, root)
}

// peekView is Session.Peek for any inode.
func (volume *Volume) peekView(id uint64, query session.Query) (view session.View, isCached bool) {
	if !fragment.IsSealed(id) {
		return volume.session.Peek(id, query)
	}
	tree := volume.trees.findTree(fragment.GetSealedRoot(id))
	if tree == nil {
		return session.View{}, false
	}
	if id == tree.Root.Id && tree.MayChangeGuard() && query.Name == "" {
		root, isLeased := volume.session.Peek(id, session.Query{IsExact: true})
		if !isLeased {
			return session.View{}, false
		}
		tree = volume.updateGuard(tree, root.Inode)
	}
	view, err := volume.viewSealedNode(tree, id, query)
	return view, err == nil
}

// getLinks returns the parent links of view. Those of a sealed root can change, so its manifest may have old ones.
func (volume *Volume) getLinks(ctx context.Context, view session.View) ([]*pb.ParentLink, error) {
	if !fragment.IsSealedRoot(view.Inode.Id) {
		return view.Inode.Links, nil
	}
	current, err := volume.session.Read(ctx, view.Inode.Id, session.Query{IsExact: true})
	return current.Inode.GetLinks(), err
}

// readSealedRootLink returns the name of a sealed root, and the end of the lease on it, which a rename recalls. In a cut, the
// path pin of this site's copy answers. The name is nil if the tree has been removed.
func (volume *Volume) readSealedRootLink(ctx context.Context, root uint64) (*pb.ParentLink, clock.Instant, error) {
	view, err := volume.session.Read(ctx, root, session.Query{IsExact: true})
	switch {
	case errors.Is(err, syscall.ESTALE): // What is cached of a deleted tree stays readable.
		return nil, getSealedExpiry(), nil
	case err != nil || len(view.Inode.Links) == 0:
		return nil, view.Expiry, err
	default:
		return view.Inode.Links[0], view.Expiry, nil
	}
}

// checkUnsealed returns EROFS if mutation changes a node of a sealed tree that is no fragment. The owner protects the root.
func checkUnsealed(mutation *pb.Mutation) error {
	if slices.ContainsFunc(fragment.ListAffected(mutation), func(id uint64) bool { return fragment.IsSealed(id) && !fragment.IsSealedRoot(id) }) {
		return syscall.EROFS
	}
	return nil
}

// checkSealedLock answers a lock request on a sealed file. Shared locks need no record where no exclusive one can exist.
func checkSealedLock(lock *pb.Lock) error {
	if lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE {
		return syscall.EROFS
	}
	return nil
}
