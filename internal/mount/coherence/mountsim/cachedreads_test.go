package mountsim

import (
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence/kernelmodel"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// read(2) could use the page cache by default if this invariant held: each call returns the bytes that the file had at one instant
// during it. The tests here have the counterexamples, with all safeguards of mappings in place. See journal/exact-cached-reads.md.

const (
	tornRead    violationKind = "torn read"
	cachedZeros violationKind = "zeros from a cached read"
)

// readCached reads the whole file and one more block.
func (sim *simulation) readCached(thread *kernelmodel.Thread) {
	end, hasMatch := sim.history.getCurrent().getSize()+kernelmodel.BlockSize, sim.history.beginCall()
	blocks, err := sim.inode.ReadCached(thread, 0, end)
	isResult := func(file content) bool {
		return slices.Equal(blocks, file.blocks[:min(file.getSize(), end)/kernelmodel.BlockSize])
	}
	switch {
	case !sim.checkError("read", err), hasMatch(isResult):
	case slices.Contains(blocks, 0):
		sim.report(cachedZeros, "read returned %v", blocks)
	default:
		sim.report(tornRead, "read returned %v, and the file has %v", blocks, sim.history.getCurrent().blocks)
	}
}

// rewriteRemotely replaces all blocks in one write.
func (sim *simulation) rewriteRemotely(thread *kernelmodel.Thread) {
	block := sim.newBlock()
	sim.owner.changeRemotely(thread, func(file *content) { file.blocks = slices.Repeat([]kernelmodel.Block{block}, len(file.blocks)) })
}

func newCachedReadWorkload(change operation) workload {
	return workload{handles: []kernelcache.HandleKind{readOnly}, threads: [][]operation{{(*sim).readCached}, {change}}}
}

func TestCachedReadsAreNotExact(t *testing.T) {
	// The reader copies the pages of one version, and the recall passes before it takes the next ones. Its size never changes.
	t.Run("torn", func(t *testing.T) {
		findViolation(t, newCachedReadWorkload((*sim).rewriteRemotely), machines["busy"], tornRead)
	})
	// The reader holds the padded page while the recall raises the size. The mount cannot wait for it, as it cannot for a process
	// that has inherited its descriptor.
	t.Run("zeros", func(t *testing.T) {
		load := newCachedReadWorkload((*sim).appendRemotely)
		load.isUntraceable = true
		findViolation(t, load, machines["preempted"], cachedZeros)
	})
}

// This shows that the violations above need a change.
func TestCachedReadsOfAnUnchangedFileAreExact(t *testing.T) {
	checkSeeds(t, newCachedReadWorkload((*sim).readRemotely), machine{stalls: machines["paused"].stalls})
}
