package blockcache

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// LoadGroup fetches bytes of one file that are neither cached nor on their way, without a goroutine of its own.
// The read that needs them reports a failure.
type LoadGroup struct {
	// QueuePosition is passed to Source.QueueRead.
	QueuePosition int64

	cache *Cache
	file  uint64
	// fetches has the done of each run that the group has added.
	fetches []<-chan struct{}
}

// NewLoadGroup returns an empty group.
func (cache *Cache) NewLoadGroup(file uint64) *LoadGroup { return &LoadGroup{cache: cache, file: file} }

// AddSlice starts to fetch the blocks of slice.
func (group *LoadGroup) AddSlice(slice *pb.Slice, class pb.Class) {
	group.cache.mutex.Lock()
	defer group.cache.mutex.Unlock()
	group.queueRunsLocked(origin{extent: slice.Extent}, slice.ExtentOffset, min(slice.ExtentOffset+slice.Length, slice.Extent.Length), class)
}

// AddExcerpt calls Cache.AddExcerpt, and starts to fetch excerpt if it is needed.
func (group *LoadGroup) AddExcerpt(excerpt *pb.ExtentExcerpt, class pb.Class) {
	from := newExcerptOrigin(excerpt)
	group.cache.mutex.Lock()
	defer group.cache.mutex.Unlock()
	if group.cache.addExcerptLocked(from) {
		group.queueRunsLocked(from, 0, from.extent.Length, class)
	}
}

// Wait returns when the fetches of the group or ctx have ended.
func (group *LoadGroup) Wait(ctx context.Context) {
	for _, done := range group.fetches {
		select {
		case <-done:
		case <-ctx.Done():
			return
		}
	}
}

func (group *LoadGroup) queueRunsLocked(from origin, offset, end uint32, class pb.Class) {
	cache := group.cache
	for offset < end {
		added, isNew := cache.acquireRunLocked(from, offset, end, class)
		if offset = added.end; isNew {
			read := extentrpc.NewRead(added.extent, block.GetCoveringRange(added.offset, added.end-added.offset), class)
			read.Excerpt, added.pool = added.excerpt, cache.loadFrames
			added.promote = cache.source.QueueRead(cache.background, group.file, read, group.QueuePosition, func(data []byte, err error) { cache.finishLoad(added, data, err) })
			group.fetches = append(group.fetches, added.done)
		}
		added.dropReference()
	}
}

func (cache *Cache) finishLoad(added *run, data []byte, err error) {
	if added.err = err; err == nil {
		added.frames, added.err = added.pool.allocateFrames(added.getLength())
	}
	if added.err == nil {
		added.storeBytes(0, data)
	}
	cache.finishRun(added)
}
