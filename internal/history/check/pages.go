package check

import (
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/guhl-pictures/roamfs/internal/history"
)

const (
	blocksPerPage = 4096 / history.BlockSize
	// maxSampledPages bounds the parts of one read, each of which doubles the cost of a search.
	maxSampledPages = 4
)

// splitCachedReads replaces each read through the page cache that is concurrent with a mutation.
// Linux copies pages one at a time and without a lock, on local file systems too, so such a read is
// a sequence of reads of one page. All other reads stay atomic.
func splitCachedReads(entries []porcupine.Operation) (result []porcupine.Operation) {
	mutations := slices.DeleteFunc(slices.Clone(entries), func(entry porcupine.Operation) bool {
		return !entry.Input.(*history.Operation).Kind.IsMutation()
	})
	for _, entry := range entries {
		read := entry.Input.(*history.Operation)
		isConcurrent := func(mutation porcupine.Operation) bool {
			return mutation.Call <= entry.Return && entry.Call <= mutation.Return
		}
		if !read.MayUsePageCache || !slices.ContainsFunc(mutations, isConcurrent) {
			result = append(result, entry)
			continue
		}
		for _, part := range samplePages(read) {
			result = append(result, buildEntry(part))
		}
	}
	return result
}

// samplePages returns the reads of some pages in which a run begins, of every page that is corrupt,
// and of the end of the file.
func samplePages(read *history.Operation) (parts []*history.Operation) {
	addPart := func(start, end int64) {
		part := *read
		part.Offset, part.Count, part.Runs = start, end-start, read.Runs.CopyRange(start-read.Offset, end-read.Offset)
		parts = append(parts, &part)
	}
	offset, end := read.Offset, read.Offset+read.Runs.CountBlocks()
	stride := len(read.Runs)/maxSampledPages + 1
	for index, run := range read.Runs {
		if page := offset - offset%blocksPerPage; index%stride == int(read.ID%history.ID(stride)) || run.Stamp == history.StampCorrupt {
			addPart(max(page, read.Offset), min(page+blocksPerPage, end))
		}
		offset += run.Count
	}
	if end < read.Offset+read.Count {
		addPart(end, end+1)
	}
	return parts
}
