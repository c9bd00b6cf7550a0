package coherence

import (
	"maps"
	"math"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Export returns the state for ImportFile in another process. No request or notification for the file may be in progress.
func (file *File) Export() *pb.KernelFile {
	size, pages := &file.size, &file.pages
	exported := &pb.KernelFile{
		LowerBound: size.lowerBound, AnnouncedSize: size.announced, ExcessSize: size.excessSize, Marker: size.marker, IsMarked: size.isMarked,
		FormerSizes: slices.Collect(maps.Keys(file.former.sizes)), ReadableSizes: slices.Collect(maps.Keys(file.readable.sizes)), ReadableEnd: file.readable.mergedEnd,
		MayHavePages: pages.mayExist, PageVersion: pages.version.Committed, HasPadding: pages.hasPadding, PaddedSize: pages.paddedSize,
	}
	if pages.version.IsBuffered {
		exported.PageVersion = math.MaxUint64
	}
	if file.readable.markedAt != 0 {
		exported.ReadableSizes = append(exported.ReadableSizes, SizeMarker)
	}
	return exported
}

// ImportFile is the inverse of Export.
func ImportFile(now Instant, exported *pb.KernelFile) File {
	file := File{
		size: sizeBounds{
			lowerBound: exported.GetLowerBound(), announced: exported.GetAnnouncedSize(), excessSize: exported.GetExcessSize(),
			marker: exported.GetMarker(), isMarked: exported.GetIsMarked(),
		},
		pages: pageSet{
			mayExist: exported.GetMayHavePages(), version: DataVersion{Committed: exported.GetPageVersion()},
			hasPadding: exported.GetHasPadding(), paddedSize: exported.GetPaddedSize(),
		},
	}
	if file.size.marker != 0 {
		file.size.markedAt = now
	}
	if file.pages.mayExist {
		file.pages.filledAt = now
	}
	for _, value := range exported.GetFormerSizes() {
		file.former.addSize(value)
	}
	for _, value := range exported.GetReadableSizes() {
		file.readable.addSize(value)
	}
	if end := exported.GetReadableEnd(); end != 0 {
		file.readable.addSizesBelow(end)
	}
	return file
}
