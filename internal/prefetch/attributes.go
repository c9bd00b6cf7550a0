package prefetch

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
)

const (
	// openDelay is the time within which an open follows the lookup of its file.
	openDelay = 20 * time.Millisecond
	// noContent is the lowest Warm.max_content, because 0 means no limit.
	noContent = 1
)

// lookupRecord is a lookup of a file that may still turn out to be part of an open.
type lookupRecord struct {
	directory *directory
	time      clock.Instant
}

// observeLookup records that the attributes of a remote file in the directory id were not cached.
func (planner *planner) observeLookup(id uint64, now clock.Instant) {
	planner.recordActivity(now)
	if previous := planner.lastLookup; previous.directory != nil {
		if now.Sub(previous.time) < openDelay {
			return
		}
		if previous.directory.openCount == 0 {
			planner.recordVisit(previous.directory, attributeMode)
		}
	}
	planner.lastLookup = lookupRecord{planner.getDirectory(id), now}
}

// getAttributeBudget gives each visit of root the credit of a scattered open, which also costs a round trip.
func (planner *planner) getAttributeBudget(root *directory) int64 {
	return planner.getBudget(farAllowance) + min(int64(root.visitCounts[attributeMode])*creditPerScatteredOpen, maxScatterCredit)
}

// fetchAttributes is fetchFiles for attributeMode, in a directory that is listed.
func (current *round) fetchAttributes(dir *directory) bool {
	cursor := &dir.cursors[attributeMode]
	for *cursor < len(dir.files) && current.canRequest() {
		load := &request{maxContent: noContent}
		for ; *cursor < len(dir.files) && len(load.files) < maxLoadCount; *cursor++ {
			next := dir.files[*cursor]
			if len(load.files) > 0 && fragment.GetShard(next.id) != fragment.GetShard(load.files[0].id) {
				break
			}
			if next.inode == nil && next.content == notRequested {
				next.content, load.files, load.expectedBytes = requested, append(load.files, next), load.expectedBytes+inodeBytes
			}
		}
		if len(load.files) > 0 {
			current.addRequest(load)
		}
	}
	return *cursor == len(dir.files)
}
