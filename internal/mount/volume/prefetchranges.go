package volume

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// minExcerptGap is the shortest distance between two ranges of an excerpt. It bounds their number.
	minExcerptGap = 512
	// An excerpt replaces its blocks only if it saves 1/minExcerptSavingDivisor of them, because it serves no other read.
	minExcerptSavingDivisor = 4
)

// LoadRanges counts the bytes that cross the WAN only without load.IsForMount.
func (source prefetchSource) LoadRanges(ctx context.Context, load prefetch.RangeLoad, class pb.Class) int64 {
	excerpts, wholeBlocks := listRangeReads(load)
	if load.IsForMount {
		loads := source.volume.blocks.NewLoadGroup(load.File.Id)
		loads.QueuePosition = load.QueuePosition
		for _, excerpt := range excerpts {
			loads.AddExcerpt(excerpt, source.getReadClass(load, excerpt.Source, class))
		}
		for _, slice := range wholeBlocks {
			loads.AddSlice(slice, source.getReadClass(load, slice.Extent, class))
		}
		loads.Wait(ctx)
		return 0
	}
	var wanBytes atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxBackgroundConcurrency)
	for _, excerpt := range excerpts {
		group.Go(func() error { return source.warmExcerpt(ctx, load, excerpt, class, &wanBytes) })
	}
	for _, slice := range wholeBlocks {
		group.Go(func() error { return source.warmSlice(ctx, load, slice, class, &wanBytes) })
	}
	_ = group.Wait()
	return wanBytes.Load()
}

// listRangeReads divides the ranges of load into excerpts and slices of whole blocks.
func listRangeReads(load prefetch.RangeLoad) (excerpts []*pb.ExtentExcerpt, wholeBlocks []*pb.Slice) {
	for _, span := range listSpans(load.File.Slices, load.Ranges) {
		covering, coveringLength := block.ListCoveringRanges(span.Bounds), int64(0)
		for _, blocks := range covering {
			coveringLength += blocks.GetLength(span.Source.Length)
		}
		if load.IsExact && int64(block.GetExcerptLength(span)) <= coveringLength-coveringLength/minExcerptSavingDivisor {
			excerpts = append(excerpts, span)
			continue
		}
		for _, blocks := range covering {
			wholeBlocks = append(wholeBlocks, &pb.Slice{Extent: span.Source, ExtentOffset: uint32(blocks.GetOffset()), Length: uint32(blocks.GetLength(span.Source.Length))})
		}
	}
	return excerpts, wholeBlocks
}

// getReadClass returns the class in which to read extent into the mount. At the own site, that only selects the shorter timeouts.
func (source prefetchSource) getReadClass(load prefetch.RangeLoad, extent *pb.Extent, class pb.Class) pb.Class {
	switch {
	case extent.Site == source.volume.GetSite():
		return pb.Class_CLASS_DEMAND
	case load.IsBulk:
		return pb.Class_CLASS_SPECULATIVE
	default:
		return class
	}
}

func (source prefetchSource) warmSlice(ctx context.Context, load prefetch.RangeLoad, slice *pb.Slice, class pb.Class, wanBytes *atomic.Int64) (err error) {
	volume, file := source.volume, load.File.Id
	var byteCount int64
	if extents := volume.config.Connection.GetExtentClient(); load.IsBulk {
		byteCount, err = extents.WarmInBulk(volume.countTraffic(ctx, file), slice.Extent, slice.ExtentOffset, slice.Length)
	} else {
		byteCount, err = extents.Warm(volume.countTraffic(ctx, file), &pb.ExtentClaim{Extent: slice.Extent, File: file}, slice.ExtentOffset, slice.Length, class)
	}
	wanBytes.Add(byteCount)
	return err
}

func (source prefetchSource) warmExcerpt(ctx context.Context, load prefetch.RangeLoad, excerpt *pb.ExtentExcerpt, class pb.Class, wanBytes *atomic.Int64) error {
	volume, file := source.volume, load.File.Id
	if !volume.blocks.AddExcerpt(excerpt) {
		return nil
	}
	byteCount, err := volume.config.Connection.GetExtentClient().WarmExcerpt(volume.countTraffic(ctx, file), excerpt, class)
	wanBytes.Add(byteCount)
	return err
}

// listSpans returns the bytes that the ranges of a file have in each block.ExcerptSpan of its extents. A file that was written
// with seeks has many short slices of few extents. It omits invalid slices, which a working set may have.
func listSpans(fileSlices []*pb.Slice, ranges []prefetch.Range) (spans []*pb.ExtentExcerpt) {
	var clipped []*pb.Slice
	for _, part := range ranges {
		for _, slice := range fragment.ClipSlices(fileSlices, part.Start, part.End) {
			if extentrpc.ValidateByteRange(slice.Extent, slice.ExtentOffset, int64(slice.Length)) != nil {
				continue
			}
			for start, end := slice.ExtentOffset, slice.ExtentOffset+slice.Length; start < end; {
				length := min(end-start, block.ExcerptSpan-start%block.ExcerptSpan)
				clipped, start = append(clipped, &pb.Slice{Extent: slice.Extent, ExtentOffset: start, Length: length}), start+length
			}
		}
	}
	slices.SortFunc(clipped, func(a, b *pb.Slice) int {
		return cmp.Or(cmp.Compare(a.Extent.Mount, b.Extent.Mount), cmp.Compare(a.Extent.Sequence, b.Extent.Sequence), cmp.Compare(a.ExtentOffset, b.ExtentOffset))
	})
	for _, slice := range clipped {
		spans = appendSpanRange(spans, slice.Extent, slice.ExtentOffset, slice.ExtentOffset+slice.Length)
	}
	return spans
}

// appendSpanRange adds a range that lies in one span, and starts at or after all earlier ones of extent.
func appendSpanRange(spans []*pb.ExtentExcerpt, extent *pb.Extent, start, end uint32) []*pb.ExtentExcerpt {
	if len(spans) > 0 {
		last := spans[len(spans)-1]
		lastEnd := &last.Bounds[len(last.Bounds)-1]
		switch isSameSpan := block.IsSameCopy(last.Source, extent) && last.Bounds[0]/block.ExcerptSpan == start/block.ExcerptSpan; {
		case isSameSpan && start < *lastEnd+minExcerptGap:
			*lastEnd = max(*lastEnd, end)
			return spans
		case isSameSpan:
			last.Bounds = append(last.Bounds, start, end)
			return spans
		}
	}
	return append(spans, &pb.ExtentExcerpt{Source: extent, Bounds: []uint32{start, end}})
}
