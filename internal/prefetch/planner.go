package prefetch

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/blockcache"
	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// activeTimeout is how long after the last new data was read the planner still makes requests.
	activeTimeout = time.Second
	// burstTimeout is the pause after which the planner forgets its evidence and its credit.
	burstTimeout = 5 * time.Second
	// maxTrackedCount bounds the files and directories of one burst.
	maxTrackedCount = 1 << 19

	// Requests may total an allowance plus creditPerByte times the bytes read. The directory being
	// read has the larger allowance, so that guesses about others cannot starve it.
	nearAllowance = 48 << 20
	farAllowance  = 32 << 20
	creditPerByte = 2.6
	// creditPerScatteredOpen is about half of what a 1 Gbit/s link carries during one miss at 150 ms.
	creditPerScatteredOpen = 8 << 20
	maxScatterCredit       = 1 << 30
	// Files of up to smallFileCredit bytes on average take longer to ask for than to transfer. Each
	// open of one lets that much more of its own directory be fetched.
	smallFileCredit = 512 << 10

	// nearOpenCount opens in a directory fetch its other files. bulkOpenCount opens, or half of its
	// files, mean that it is read whole.
	nearOpenCount = 2
	bulkOpenCount = 8
	// minScatterCount is the number of single opens that starts scatterMode.
	minScatterCount = 3
	// maxSmallLength is the longest file that scatterMode fetches.
	maxSmallLength = 16 << 10

	// maxRecentCount bounds the directories in planner.entered and planner.reading.
	maxRecentCount = 32
	// A jump is a read this far from the previous one. One jump per jumpInterval bytes read means
	// that large files are read in parts.
	jumpDistance = 4 << 20
	jumpInterval = 4 << 20
	maxJumpDebt  = 16 * jumpInterval
)

// planner decides what to request during one burst of activity.
type planner struct {
	// getParent returns the cached parent of a directory, or 0.
	getParent   func(directory uint64) uint64
	site        uint32
	directories map[uint64]*directory
	files       map[uint64]*file
	// entered and reading have the directories that need listings below them and their remaining
	// files, most recent last. lastOpened is the directory of the last open, and lastSmallOpen that
	// of the last open of a small file.
	entered, reading          []*directory
	lastOpened, lastSmallOpen *directory
	// roots has the tops of the subtrees with visits, most recent last.
	roots []*directory

	lastLookup   lookupRecord
	lastActivity clock.Instant
	// lastTransfer is when a request last moved bytes over the WAN.
	lastTransfer clock.Instant
	// isSiteWarm means that neither a read nor a request has needed the WAN lately. Otherwise each of a
	// site's mounts would walk the metadata of every shared tree that the site has already cached.
	isSiteWarm bool
	// spentBytes is what the requests and the reads outside of them have cost or are expected to cost.
	spentBytes, readBytes int64
	scatterCount          int
	// jumpDebt rises by jumpInterval with each jump and falls with the bytes read.
	jumpDebt int64
	// closedFiles has the large files that were closed last. partLength is this round's getPartLength.
	closedFiles  []*file
	partLength   uint64
	hasBulkVisit bool
	window
}

func newPlanner(site uint32, getParent func(uint64) uint64) *planner {
	return &planner{site: site, getParent: getParent, directories: map[uint64]*directory{}, files: map[uint64]*file{}}
}

// isExpired reports whether a new planner should replace this one.
func (planner *planner) isExpired(now clock.Instant) bool {
	return now.Sub(planner.lastActivity) > burstTimeout || len(planner.files)+len(planner.directories) > maxTrackedCount
}

func (planner *planner) isActive(now clock.Instant) bool {
	return now.Sub(planner.lastActivity) < activeTimeout
}

// recordActivity notes that new data is being read. After a pause the access pattern may be another
// one, so unspent credit and unfinished guesses are dropped.
func (planner *planner) recordActivity(now clock.Instant) {
	if !planner.isActive(now) {
		planner.spentBytes = max(planner.spentBytes, planner.getEarnedBytes())
		planner.roots, planner.scatterCount, planner.jumpDebt, planner.closedFiles = nil, 0, 0, nil
		planner.reading = slices.DeleteFunc(planner.reading, func(dir *directory) bool { return dir != planner.lastOpened })
	}
	planner.lastActivity = now
}

// pushRecent moves dir to the end of recent.
func pushRecent(recent []*directory, dir *directory) []*directory {
	recent = append(slices.DeleteFunc(recent, func(other *directory) bool { return other == dir }), dir)
	return recent[max(0, len(recent)-maxRecentCount):]
}

// observeDirectory records that a path walk has entered a remote directory.
func (planner *planner) observeDirectory(id uint64, now clock.Instant) {
	if id == fragment.RootID {
		return
	}
	if dir := planner.getDirectory(id); !dir.isEntered {
		dir.isEntered = true
		planner.recordActivity(now)
		planner.entered = pushRecent(planner.entered, dir)
	}
}

// observeOpen records that a remote file was opened for reading. It returns the result of ObserveOpen.
func (planner *planner) observeOpen(inode *pb.Inode, now clock.Instant) (prefixLength uint64) {
	opened := planner.getFile(inode.Id)
	if opened.isOpened || len(inode.Links) == 0 {
		return 0
	}
	opened.isOpened, opened.inode = true, inode
	planner.recordActivity(now)
	dir := planner.getDirectory(inode.Links[0].Directory)
	dir.openedBytes += int64(inode.Size)
	if dir.openCount++; dir.openCount == 1 {
		dir.firstFile = max(slices.Index(dir.files, opened), 0)
		dir.cursors = [modeCount]int{}
	}
	if planner.isScatteredOpen(dir) {
		planner.recordVisit(planner.lastOpened, scatterMode)
		planner.scatterCount++
	}
	planner.lastOpened = dir
	if dir.openCount >= bulkOpenCount || dir.listing == finished && 2*dir.openCount > len(dir.files) && planner.scatterCount < minScatterCount {
		planner.recordVisit(dir, bulkMode)
		planner.hasBulkVisit = true
	}
	if dir.openCount == nearOpenCount || dir.openCount == 1 && planner.hasBulkVisit {
		planner.reading = pushRecent(planner.reading, dir)
	}
	if inode.Size <= maxSmallLength {
		planner.lastSmallOpen = dir
	}
	if inode.Size > jumpDistance {
		opened.prefixLength = planner.getPrefixLength()
	}
	return opened.prefixLength
}

// isScatteredOpen reports whether an open in dir leaves another directory after a few small files.
func (planner *planner) isScatteredOpen(dir *directory) bool {
	previous := planner.lastOpened
	return previous != nil && previous != dir && previous == planner.lastSmallOpen && previous.openCount < nearOpenCount
}

func (planner *planner) recordVisit(dir *directory, fetchMode mode) {
	dir.recordVisit(fetchMode)
	root := dir
	for root.parent != nil {
		root = root.parent
	}
	planner.roots = pushRecent(planner.roots, root)
}

// observeRead records a read of a remote file that the kernel's cache did not answer.
func (planner *planner) observeRead(id, offset uint64, length int, now clock.Instant) {
	read := planner.files[id]
	if read == nil || !read.isOpened {
		return
	}
	end := offset + uint64(length)
	if max(offset, read.readEnd)-min(offset, read.readEnd) > jumpDistance {
		planner.jumpDebt = min(planner.jumpDebt+jumpInterval, maxJumpDebt)
	}
	// Rereading a file earns nothing.
	newBytes := min(int64(length), int64(read.inode.Size)-read.creditedBytes)
	read.readEnd = end
	if newBytes <= 0 {
		return
	}
	read.creditedBytes += newBytes
	planner.recordActivity(now)
	planner.readBytes, planner.jumpDebt = planner.readBytes+newBytes, max(planner.jumpDebt-newBytes, 0)
	readAheadEnd := min(end+blockcache.GetReadAhead(end), read.inode.Size)
	if end <= read.prefixLength {
		readAheadEnd = min(readAheadEnd, read.prefixLength)
	}
	switch {
	case len(read.inode.Slices) == 0:
	case offset > read.warmedEnd:
		planner.spentBytes += newBytes
	case readAheadEnd > read.warmedEnd:
		// The mount's read-ahead fetches this, from the same credit.
		planner.spentBytes += int64(readAheadEnd - read.warmedEnd)
		read.warmedEnd = readAheadEnd
	}
}

func (planner *planner) getEarnedBytes() int64 {
	return int64(creditPerByte * float64(planner.readBytes))
}

func (planner *planner) getBudget(allowance int64) int64 {
	return allowance + planner.getEarnedBytes() - planner.spentBytes
}

func (dir *directory) getSmallFileCredit() int64 {
	return max(int64(dir.openCount-bulkOpenCount)*smallFileCredit-dir.openedBytes, 0)
}

func (planner *planner) getScatterBudget() int64 {
	if planner.scatterCount < minScatterCount {
		return 0
	}
	return planner.getBudget(farAllowance) + min(int64(planner.scatterCount)*creditPerScatteredOpen, maxScatterCredit)
}
