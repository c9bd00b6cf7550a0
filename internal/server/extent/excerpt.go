package extent

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// cutExcerpt fills run with blocks of the extent that is derived from the excerpt of read. readSource provides verified blocks of its source.
func cutExcerpt(read *pb.ExtentRead, run block.Run, readSource func(block.Run) error) error {
	excerpt, content := read.Excerpt, transport.GetBuffer(int(read.Extent.Length))[:0]
	defer transport.PutBuffer(content)
	for _, blocks := range block.ListCoveringRanges(excerpt.Bounds) {
		source := block.NewEmptyRun(blocks, transport.GetBuffer(int(blocks.GetLength(excerpt.Source.Length))))
		err := readSource(source)
		for start, end := range block.IterateRanges(excerpt.Bounds) {
			if offset := int64(start) - blocks.GetOffset(); offset >= 0 && offset < int64(len(source.Data)) {
				content = append(content, source.Data[offset:][:end-start]...)
			}
		}
		if transport.PutBuffer(source.Data); err != nil {
			return err
		}
	}
	run.CopyFrom(block.NewRun(block.GetID(read.Extent), content))
	return nil
}

// readStored is readStoredCopy for a read that may have an excerpt.
func (service *Service) readStored(read *pb.ExtentRead, run block.Run) error {
	if read.Excerpt == nil {
		return service.readStoredCopy(read.Extent, run)
	}
	return cutExcerpt(read, run, func(source block.Run) error { return service.readStoredCopy(read.Excerpt.Source, source) })
}

// cutStoredExcerpt is cutExcerpt from this node's replica or cache, for a reader at this site.
func (service *Service) cutStoredExcerpt(read *pb.ExtentRead, run block.Run) error {
	return cutExcerpt(read, run, func(source block.Run) error {
		err := service.useReplica(read.Excerpt.Source, source)
		if err != nil && service.fetcher.readCache(read.Excerpt.Source, source) {
			return nil
		}
		return err
	})
}

// readExcerpt is readAnyCopy for a read with an excerpt. Only an excerpt that this node cannot cut is fetched and cached as such.
func (service *Service) readExcerpt(ctx context.Context, read *pb.ExtentRead, run block.Run, wanBytes *atomic.Int64) error {
	extent := read.Excerpt.Source
	err := service.cutStoredExcerpt(read, run)
	if err == nil || errors.Is(err, store.ErrConflict) {
		return err
	}
	if read.IsHedge {
		return extentrpc.NewUnavailableError(err)
	}
	err = service.fetcher.readBlocks(ctx, read, run, wanBytes)
	if !errors.Is(err, extentrpc.ErrCorrupt) {
		return err
	}
	// The replicas may be damaged in different blocks.
	return cutExcerpt(read, run, func(source block.Run) error { return service.readEachBlock(ctx, extent, source, read.Class, wanBytes) })
}

// hasCachedSource reports whether the cache has the blocks from which excerpt is cut.
func (service *Service) hasCachedSource(excerpt *pb.ExtentExcerpt) bool {
	return !slices.ContainsFunc(block.ListCoveringRanges(excerpt.Bounds), func(blocks block.Range) bool {
		return slices.Contains(service.cache.GetPresence(excerpt.Source, blocks), false)
	})
}
