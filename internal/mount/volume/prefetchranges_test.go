package volume

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

func TestSpansAreValidExcerptsThatCoverTheRanges(t *testing.T) {
	const extentLength = 3 * block.ExcerptSpan
	rapid.Check(t, func(t *rapid.T) {
		var fileSlices []*pb.Slice
		var size uint64
		for range rapid.IntRange(1, 8).Draw(t, "sliceCount") {
			offset := rapid.Uint32Range(0, extentLength-1).Draw(t, "extentOffset")
			extent := &pb.Extent{Sequence: rapid.Uint64Range(1, 2).Draw(t, "sequence"), Length: extentLength}
			slice := &pb.Slice{FileOffset: size, Extent: extent, ExtentOffset: offset, Length: rapid.Uint32Range(1, extentLength-offset).Draw(t, "length")}
			fileSlices, size = append(fileSlices, slice), size+uint64(slice.Length)
		}
		var ranges []prefetch.Range
		for range rapid.IntRange(1, 8).Draw(t, "rangeCount") {
			start := rapid.Uint64Range(0, size).Draw(t, "start")
			ranges = append(ranges, prefetch.Range{Start: start, End: start + rapid.Uint64Range(0, block.ExcerptSpan).Draw(t, "rangeLength")})
		}
		spans := listSpans(fileSlices, ranges)
		for _, span := range spans {
			derived := block.DeriveExtent(span)
			read := &pb.ExtentRead{Extent: derived, EndBlock: block.GetCoveringRange(0, derived.Length).End, Excerpt: span}
			if err := extentrpc.ValidateRead(read, extentrpc.MaxReadBlockCount); err != nil {
				t.Fatal(err)
			}
		}
		for _, part := range ranges {
			for _, slice := range fragment.ClipSlices(fileSlices, part.Start, part.End) {
				if byteCount := countCoveredBytes(spans, slice); byteCount != slice.Length {
					t.Fatalf("the spans %v have %d bytes of {%v}, expected each once", spans, byteCount, slice)
				}
			}
		}
	})
}

func countCoveredBytes(spans []*pb.ExtentExcerpt, slice *pb.Slice) (byteCount uint32) {
	for _, span := range spans {
		for start, end := range block.IterateRanges(span.Bounds) {
			start, end = max(start, slice.ExtentOffset), min(end, slice.ExtentOffset+slice.Length)
			if span.Source.Sequence == slice.Extent.Sequence && start < end {
				byteCount += end - start
			}
		}
	}
	return byteCount
}
