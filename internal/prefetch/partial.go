package prefetch

import "slices"

const (
	// minPrefixCount closed large files, of the last maxClosedCount, show that only their starts are read.
	minPrefixCount = 2
	maxClosedCount = 8
	// headLength is what is fetched of a large file when reads jump.
	headLength = 256 << 10
)

// observeClose records that a file that observeOpen was told of has been closed.
func (planner *planner) observeClose(id uint64) {
	if closed := planner.files[id]; closed != nil && closed.creditedBytes > 0 && closed.inode.Size > jumpDistance {
		planner.closedFiles = append(planner.closedFiles[max(0, len(planner.closedFiles)+1-maxClosedCount):], closed)
	}
}

// getPrefixLength returns the offset at which the reader is expected to close a large file, or 0 if it
// reads them whole. A closed file that is opened again and read whole ends that expectation.
func (planner *planner) getPrefixLength() (length uint64) {
	isReadWhole := func(closed *file) bool { return 2*closed.readEnd >= closed.inode.Size }
	if planner.hasJumps() || len(planner.closedFiles) < minPrefixCount || slices.ContainsFunc(planner.closedFiles, isReadWhole) {
		return 0
	}
	for _, closed := range planner.closedFiles {
		length = max(length, closed.readEnd)
	}
	return length
}

func (planner *planner) hasJumps() bool { return planner.jumpDebt > jumpInterval }

// getPartLength returns how much to fetch of the start of a large file, or 0 for all of it.
func (planner *planner) getPartLength() uint64 {
	if planner.hasJumps() {
		return headLength
	}
	return planner.getPrefixLength()
}

// updatePartLength makes the files of which only a part was requested eligible again once whole files are read.
func (planner *planner) updatePartLength() {
	previous := planner.partLength
	if planner.partLength = planner.getPartLength(); previous == 0 || planner.partLength != 0 {
		return
	}
	for _, dir := range planner.directories {
		dir.cursors[bulkMode], dir.isExhausted[bulkMode] = 0, false
	}
	if dir := planner.lastOpened; dir != nil && dir.openCount >= nearOpenCount {
		planner.reading = pushRecent(planner.reading, dir)
	}
}
