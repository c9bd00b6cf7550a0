package kernelcache

import (
	"testing"

	"pgregory.net/rapid"
)

// The model has each block that a kernel without evictions of its own would have.
func TestPageBudgetBoundsThePagesOfOpenFiles(t *testing.T) {
	const blockLength, fileLength, limit = 1024, 64 << 10, 48 << 10
	type modelFile struct {
		ranges   filledRanges
		isOpen   bool
		isCached [fileLength / blockLength]bool
	}
	rapid.Check(t, func(t *rapid.T) {
		budget, files := &pageBudget{limit: limit}, make([]modelFile, 3)
		markBlocks := func(file *modelFile, marked byteRange, isCached bool) {
			for offset := marked.start; offset < min(marked.end, fileLength); offset += blockLength {
				file.isCached[offset/blockLength] = isCached
			}
		}
		dropFile := func(file *modelFile) {
			budget.finishDrop(budget.beginDrop(&file.ranges))
			markBlocks(file, wholeFile, false)
		}
		for range 100 {
			id := rapid.Uint64Range(0, 2).Draw(t, "file")
			switch file, step := &files[id], rapid.IntRange(0, 20).Draw(t, "step"); {
			case !file.isOpen:
				if file.isOpen = true; !budget.openFile(id, &file.ranges, fileLength) {
					dropFile(file)
				}
			case step == 20:
				dropFile(file)
			case step >= 18:
				budget.closeFile(&file.ranges)
				file.isOpen = false
			default:
				start := rapid.Uint64Range(0, 55).Draw(t, "start") * blockLength
				filled := byteRange{start, start + rapid.Uint64Range(1, 8).Draw(t, "length")*blockLength}
				budget.recordFill(id, &file.ranges, filled, step%2 == 0)
				markBlocks(file, filled, true)
				for evicted := budget.takeExcessRange(); evicted != nil; evicted = budget.takeExcessRange() {
					markBlocks(&files[evicted.file], evicted.byteRange, false)
					budget.finishDrop(evicted.byteCount)
				}
			}
			var cachedBytes uint64
			for _, file := range files {
				for _, isCached := range file.isCached {
					if isCached && file.isOpen {
						cachedBytes += blockLength
					}
				}
			}
			if total := budget.totalBytes.Load(); cachedBytes > total || total > limit || total != budget.countQueuedBytesLocked() {
				t.Fatalf("%d bytes are cached, %d counted and %d queued; the limit is %d", cachedBytes, total, budget.countQueuedBytesLocked(), limit)
			}
		}
	})
}

func TestFullBudgetRevokesOnlyFilesWithPagesEarly(t *testing.T) {
	cache := New(nil, nil)
	cache.budget.recordFill(1, new(filledRanges), byteRange{0, defaultPageLimit}, false)
	if duration := cache.getDropDuration(new(pageState)); duration != 0 {
		t.Errorf("a file without pages is revoked %v early", duration)
	}
	if duration := cache.getDropDuration(&pageState{fills: []*fill{{}}}); duration != earlyRevocationDuration {
		t.Errorf("a file that is being read is revoked %v early, expected %v", duration, earlyRevocationDuration)
	}
}
