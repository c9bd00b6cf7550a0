package volume

import (
	"context"
	"slices"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// getDataSite returns the site from which the rest of a fragment comes. The end of a file moves last.
func getDataSite(view session.View) uint32 {
	if fileSlices := view.Inode.GetSlices(); len(fileSlices) > 0 {
		return fileSlices[len(fileSlices)-1].Extent.GetSite()
	}
	return view.OwnerSite
}

// observeAccess tells the prefetcher of a call that has used view, of a fragment or of a name in directory.
func (volume *Volume) observeAccess(ctx context.Context, kind prefetch.Kind, directory uint64, view session.View) {
	volume.prefetcher.Observe(prefetch.Access{
		Kind: kind, Thread: prefetch.GetThread(ctx), Directory: directory, Inode: view.Inode, Site: getDataSite(view),
		MissedAt: view.MissedAt, MissedSite: view.OwnerSite,
	})
}

// observeLookup takes the views of name and of its child. The second is zero if there is none.
func (volume *Volume) observeLookup(ctx context.Context, directory uint64, name string, found, child session.View) {
	if found.MissedAt != 0 {
		_, found.OwnerSite = volume.session.GetRetained(directory)
	}
	if found.MissedAt != 0 || child.Inode == nil {
		volume.prefetcher.Observe(prefetch.Access{
			Kind: prefetch.KindLookup, Thread: prefetch.GetThread(ctx), Directory: directory, Length: len(name),
			Site: found.OwnerSite, MissedAt: found.MissedAt, MissedSite: found.OwnerSite,
		})
	}
	if child.Inode != nil {
		volume.observeAccess(ctx, prefetch.KindLookup, directory, child)
	}
}

// GetPrefetchCounters returns the totals since New.
func (volume *Volume) GetPrefetchCounters() *prefetch.Counters { return &volume.prefetcher.Counters }

// prefetchSource implements prefetch.Source.
type prefetchSource struct{ volume *Volume }

func (source prefetchSource) peekView(id uint64, query session.Query) (view session.View, isCached bool) {
	if fragment.IsSealed(id) {
		return source.volume.peekView(id, query)
	}
	return source.volume.session.PeekWithoutUse(id, query)
}

func (source prefetchSource) DropGuess(id uint64) {
	if !fragment.IsSealed(id) {
		source.volume.session.DropGuess(id)
	}
}

func (source prefetchSource) GetCached(id uint64) prefetch.Cached {
	isDirectory := fragment.IsDirectory(id)
	view, hasData := source.peekView(id, session.Query{List: isDirectory, Content: !isDirectory})
	if view.Inode == nil {
		return prefetch.Cached{}
	}
	return prefetch.Cached{Inode: view.Inode, Site: getDataSite(view), HasData: hasData, Entries: view.Entries, Content: view.Content}
}

func (source prefetchSource) GetParent(directory uint64) uint64 {
	inode, _ := source.volume.session.GetRetained(directory)
	if inode == nil && fragment.IsSealed(directory) {
		view, _ := source.volume.peekView(directory, session.Query{})
		inode = view.Inode
	}
	if len(inode.GetLinks()) == 0 {
		return 0
	}
	return inode.Links[0].Directory
}

func (source prefetchSource) GetCachedChild(directory uint64, name string) uint64 {
	if directory == 0 || name == "" {
		return 0
	}
	view, _ := source.peekView(directory, session.Query{Name: name})
	return view.Entry.GetChild()
}

func (source prefetchSource) GetLink(site uint32) *pb.LinkEstimate {
	return source.volume.session.GetLink(site)
}

func (source prefetchSource) GetLastWANFetch() clock.Instant {
	return source.volume.session.GetLastWANFetch()
}

func (source prefetchSource) ReserveQueuePosition(byteCount int64) int64 {
	return source.volume.config.Connection.GetExtentClient().ReserveQueuePosition(byteCount)
}

func (source prefetchSource) GetProcess(thread uint32) (process, parent uint32) {
	if getProcess := source.volume.config.GetProcess; getProcess != nil && thread != 0 {
		return getProcess(thread)
	}
	return 0, 0
}

// LoadFragments loads the manifest for a sealed node.
func (source prefetchSource) LoadFragments(ctx context.Context, load *pb.Load, class pb.Class) int64 {
	var roots []uint64
	load.Fragments = slices.DeleteFunc(load.Fragments, func(id uint64) bool {
		if fragment.IsSealed(id) && !slices.Contains(roots, fragment.GetSealedRoot(id)) {
			roots = append(roots, fragment.GetSealedRoot(id))
		}
		return fragment.IsSealed(id)
	})
	load.Fragments = append(load.Fragments, roots...)
	wanBytes, _ := source.volume.session.Load(ctx, load, class)
	var group sync.WaitGroup
	for _, root := range roots {
		if _, isCached := source.volume.session.Peek(root, session.Query{}); isCached {
			group.Go(func() { _, _ = source.volume.loadTree(ctx, root) })
		}
	}
	group.Wait()
	return int64(wanBytes)
}

func (source prefetchSource) ReadText(ctx context.Context, file *pb.Inode) (content []byte) {
	for _, length := range []uint64{min(prefetch.TextProbeLength, file.Size), file.Size} {
		content = make([]byte, length)
		if _, err := source.volume.blocks.Read(ctx, file.Id, fragment.ClipSlices(file.Slices, 0, length), content, 0, nil); err != nil || !prefetch.IsText(content) {
			return nil
		}
	}
	return content
}

func (source prefetchSource) CallWorkingSet(ctx context.Context, directory uint64, request *pb.StoredWorkingSet) (*pb.StoredWorkingSet, error) {
	return source.volume.session.CallWorkingSet(ctx, directory, request)
}
