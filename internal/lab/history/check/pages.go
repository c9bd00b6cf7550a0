package check

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	blocksPerPage = 4096 / history.BlockSize
	// maxSampledPages bounds the parts of one read, each of which doubles the cost of a search.
	maxSampledPages = 4
	// resumeLimit is how long a mount that resumes may take to drop the pages of its expired leases.
	resumeLimit = 500 * time.Millisecond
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
		for _, part := range samplePages(read, findSuspectBlock(read, mutations)) {
			result = append(result, buildEntry(part))
		}
	}
	return result
}

// findSuspectBlock returns a block of read that may be stale or misplaced, or -1. It examines every
// block, so that the sampling misses no such page. The search decides whether it is a violation.
func findSuspectBlock(read *history.Operation, mutations []porcupine.Operation) int64 {
	mutations = mutations[:sort.Search(len(mutations), func(index int) bool { return mutations[index].Call > read.ReturnNs })]
	offset := read.Offset
	for _, run := range read.Runs {
		if block := findSuspectBlockOfRun(read, run, offset, mutations); block >= 0 {
			return block
		}
		offset += run.Count
	}
	return -1
}

// findSuspectBlockOfRun goes back through mutations to the one that produced run, which begins at
// the block start. A mutation after that one that returned before read must not have changed run.
func findSuspectBlockOfRun(read *history.Operation, run history.Run, start int64, mutations []porcupine.Operation) int64 {
	end, isHole := start+run.Count, run.Stamp == history.StampHole
	var replacing []*history.Operation
	for _, entry := range slices.Backward(mutations) {
		mutation := entry.Input.(*history.Operation)
		switch changedStart, changedEnd := getChangedRange(mutation); {
		case mutation.ID == run.Stamp:
			if mutation.Kind == history.KindWrite && start != mutation.Offset+run.Index {
				return start
			}
			if index := slices.IndexFunc(replacing, mutation.Precedes); index >= 0 && mutation.IsSuccessful() {
				changedStart, _ = getChangedRange(replacing[index])
				return max(start, changedStart)
			}
			return -1
		case isHole && mutation.Kind == history.KindTruncate:
			if end = min(end, mutation.Size); end <= start {
				return -1
			}
		case mutation.IsSuccessful() && mutation.Precedes(read) && max(start, changedStart) < min(end, changedEnd):
			if isHole {
				return max(start, changedStart)
			}
			replacing = append(replacing, mutation)
		}
	}
	if isHole {
		return -1
	}
	return start
}

// getChangedRange returns the existing blocks that mutation replaces or removes.
func getChangedRange(mutation *history.Operation) (start, end int64) {
	switch mutation.Kind {
	case history.KindWrite:
		return mutation.Offset, mutation.Offset + mutation.Count
	case history.KindTruncate:
		return mutation.Size, math.MaxInt64
	}
	return 0, 0
}

// samplePages returns the reads of the page of suspectBlock, of some pages in which a run begins, of
// every page that is corrupt, and of the end of the file.
func samplePages(read *history.Operation, suspectBlock int64) (parts []*history.Operation) {
	addPart := func(start, end int64) {
		part := *read
		part.Offset, part.Count, part.Runs = start, end-start, read.Runs.CopyRange(start-read.Offset, end-read.Offset)
		parts = append(parts, &part)
	}
	offset, end := read.Offset, read.Offset+read.Runs.CountBlocks()
	addPage := func(block int64) {
		page := block - block%blocksPerPage
		addPart(max(page, read.Offset), min(page+blocksPerPage, end))
	}
	if suspectBlock >= 0 {
		addPage(suspectBlock)
	}
	stride := len(read.Runs)/maxSampledPages + 1
	for index, run := range read.Runs {
		if index%stride == int(read.ID%history.ID(stride)) || run.Stamp == history.StampCorrupt {
			addPage(offset)
		}
		offset += run.Count
	}
	if end < read.Offset+read.Count {
		addPart(end, end+1)
	}
	return parts
}

// isReadOfStoppedMount reports whether operation may have taken its end of file from the cache of a paused mount
// without a mapping. The watchdog leaves the size while a caller is about to read it (bug 311).
func (c *checker) isReadOfStoppedMount(operation *history.Operation) bool {
	// fuse_direct_IO returns 0 without a request if the offset is past the cached size.
	isCachedEnd := (operation.Method == history.MethodAIO || operation.Method == history.MethodIOUring) &&
		len(operation.Runs) == 0 && operation.IsSuccessful()
	isShort := operation.Class != history.ClassSlots && (operation.Class == history.ClassSave || operation.Runs.CountBlocks() < operation.Count)
	if operation.Kind != history.KindRead || !isShort || operation.Method.IsMapping() || !operation.Method.UsesPageCache() && !isCachedEnd {
		return false
	}
	return slices.ContainsFunc(c.Faults, func(fault *history.Fault) bool {
		return fault.Kind == history.FaultMountPause && slices.Contains(fault.Targets, operation.Mount) &&
			fault.StartNs <= operation.ReturnNs && operation.CallNs < fault.EndNs+int64(resumeLimit)
	})
}

// keepReturnedPages replaces each read that returned cached pages before its error by a successful
// read of just those pages, which must be as current as any others.
func keepReturnedPages(operations []*history.Operation) {
	for index, operation := range operations {
		if operation.MayUsePageCache && operation.Errno != 0 && len(operation.Runs) > 0 && operation.Class != history.ClassSave {
			read := *operation
			read.Errno, read.Error, read.Count = 0, "", read.Runs.CountBlocks()
			operations[index] = &read
		}
	}
}
