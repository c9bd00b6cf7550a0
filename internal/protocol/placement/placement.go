// Package placement decides when ownership follows use. It is a pure function of changes, usage reports and
// time, so a trace can be replayed against it. Three rules move fragments, from the fastest to the slowest:
// an owner's WriteTracker moves a saved file and then its directory, a mount's WorkTracker moves a tree
// ahead of a program, and an owner's Tracker moves whatever else a site keeps using.
//
// For the last, use is counted per directory and site. A site dominates a directory while it has nearly all of
// the decaying score. A fragment moves once the dominant site's work spans the fragment's dwell time,
// which each automatic move multiplies. Work is writing, and repeated reading in a tree that the reader
// has changed. All other use defends a site's share but moves nothing, so libraries and shared parents stay.
//
// The package also decides whether a move fits, and which bytes of a file move into new extents.
package placement

import (
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// BaseDwell is the dwell time of a fragment that has not moved recently.
	BaseDwell = 5 * time.Second
	// dwellFactor multiplies the dwell time at each automatic move, up to maxReversalCount times (5.7 h).
	dwellFactor      = 4
	maxReversalCount = 6
	// reversalDecay is the least time without a move that undoes one multiplication.
	reversalDecay = time.Hour

	scoreHalfLife = 2 * time.Second
	// dominantShare applies to scores, which are square roots of counts: it is 32 times the use of one other site.
	dominantShare = 0.85
	// minRecentScore is what one open scores after five half-lives.
	minRecentScore = 1.0 / 32
	// maxDemandGap is the longest pause in a site's use that still continues its demand.
	maxDemandGap = 30 * time.Minute
	// A demand needs work in minWorkReportCount reports. One save has up to three, however long it takes.
	minWorkReportCount = 6
	// libraryMemory is how long the use by a third site keeps a directory out of a takeover.
	libraryMemory = 2 * time.Minute

	maxDirectoryCount = 1 << 15
)

// Demand states that Site has dominated Directory with sustained use for Duration.
type Demand struct {
	Directory uint64
	Site      uint32
	Duration  time.Duration
	// HasWork is false while Site has only read Directory or walked through it.
	HasWork bool
	// longestInterrupted is the longest earlier demand of Site that another site's use ended.
	longestInterrupted time.Duration
}

// ExtendDwell returns how long demand must last to move a fragment with the dwell time dwell. It must
// exceed the site's interrupted demands by BaseDwell. If turns are about as long as the dwell time,
// each would otherwise move the directories in which it happens to be slightly longer.
func (demand Demand) ExtendDwell(dwell time.Duration) time.Duration {
	return max(dwell, min(demand.longestInterrupted, dwell)+BaseDwell)
}

// Tracker holds the scores of the most recently used directories.
type Tracker struct {
	directories *simplelru.LRU[uint64, *directoryUse]
}

type siteScore struct {
	site               uint32
	score              float64
	lastUse            clock.Instant
	longestInterrupted time.Duration
}

type directoryUse struct {
	scores    []siteScore
	updatedAt clock.Instant
	// dominantSite is 0 if no site dominates. Its sustained use spans [demandStart, demandEnd],
	// which are 0 before the first.
	dominantSite           uint32
	demandStart, demandEnd clock.Instant
	// workReportCount counts the reports of that span.
	workReportCount int
	// dominanceStart is when dominantSite began to dominate, by any kind of use.
	dominanceStart clock.Instant
	// reportedDuration is the least Demand.Duration that Observe returns.
	reportedDuration time.Duration
}

// NewTracker returns a tracker without scores.
func NewTracker() *Tracker {
	directories, _ := simplelru.NewLRU[uint64, *directoryUse](maxDirectoryCount, nil) // Fails only for a size below 1.
	return &Tracker{directories}
}

// Observe records what site did in one report interval. It returns a demand that is long enough to
// move a fragment, or false.
func (tracker *Tracker) Observe(site uint32, usage *pb.Usage, now clock.Instant) (Demand, bool) {
	use, found := tracker.directories.Get(usage.Directory)
	if !found {
		use = &directoryUse{updatedAt: now}
		tracker.directories.Add(usage.Directory, use)
	}
	sustainedCount := float64(usage.WorkReads) + float64(usage.Writes)
	dominantSite := use.addScore(site, math.Sqrt(sustainedCount+float64(usage.PassiveUses)+float64(usage.DescendantUses)), now)
	if dominantSite != use.dominantSite && use.dominantSite != 0 {
		previous := use.getScore(use.dominantSite)
		previous.longestInterrupted = max(previous.longestInterrupted, use.demandEnd.Sub(use.demandStart))
	}
	if dominantSite != use.dominantSite {
		use.dominanceStart = now
	}
	if dominantSite != use.dominantSite || now.Sub(use.demandEnd) > maxDemandGap {
		use.dominantSite, use.demandStart, use.demandEnd, use.reportedDuration = dominantSite, 0, 0, BaseDwell
		use.workReportCount = 0
	}
	if site != dominantSite || sustainedCount == 0 {
		return Demand{}, false
	}
	if use.demandEnd = now; use.demandStart == 0 {
		use.demandStart = now
	}
	use.workReportCount++
	demand := use.getDemand(usage.Directory)
	return demand, demand.Duration >= use.reportedDuration && use.workReportCount >= minWorkReportCount
}

func (use *directoryUse) getDemand(directory uint64) Demand {
	if use.dominantSite == 0 {
		return Demand{Directory: directory}
	}
	return Demand{directory, use.dominantSite, use.demandEnd.Sub(use.demandStart), use.demandEnd != 0, use.getScore(use.dominantSite).longestInterrupted}
}

// getScore adds site if it has no score yet.
func (use *directoryUse) getScore(site uint32) *siteScore {
	index := slices.IndexFunc(use.scores, func(entry siteScore) bool { return entry.site == site })
	if index < 0 {
		index, use.scores = len(use.scores), append(use.scores, siteScore{site: site})
	}
	return &use.scores[index]
}

// addScore returns the dominant site, or 0.
func (use *directoryUse) addScore(site uint32, score float64, now clock.Instant) uint32 {
	own, decay := use.getScore(site), use.getDecay(now)
	use.updatedAt = now
	total := score
	for other := range use.scores {
		use.scores[other].score *= decay
		total += use.scores[other].score
	}
	own.score, own.lastUse = own.score+score, now
	for _, entry := range use.scores {
		if entry.score > dominantShare*total {
			return entry.site
		}
	}
	return 0
}

// ListUsers returns the sites that have used directory in the last seconds, and the current demand
// for it, whose Site is 0 if none of them dominates.
func (tracker *Tracker) ListUsers(directory uint64, now clock.Instant) (sites []uint32, demand Demand) {
	use, found := tracker.directories.Peek(directory)
	if !found {
		return nil, demand
	}
	for _, entry := range use.scores {
		if entry.score*use.getDecay(now) >= minRecentScore {
			sites = append(sites, entry.site)
		}
	}
	return sites, use.getDemand(directory)
}

func (use *directoryUse) getDecay(now clock.Instant) float64 {
	return math.Exp2(-float64(now.Sub(use.updatedAt)) / float64(scoreHalfLife))
}

// IsUnusedByOthers reports whether the score of each site other than site has decayed below that of
// one open.
func (tracker *Tracker) IsUnusedByOthers(directory uint64, site uint32, now clock.Instant) bool {
	use, found := tracker.directories.Peek(directory)
	return !found || !slices.ContainsFunc(use.scores, func(entry siteScore) bool {
		return entry.site != site && entry.score*use.getDecay(now) >= 1
	})
}

// IsLibrary reports whether a site other than owner and site has used directory within libraryMemory. The
// owner's earlier use proves nothing, because each takeover follows it.
func (tracker *Tracker) IsLibrary(directory uint64, owner, site uint32, now clock.Instant) bool {
	use, found := tracker.directories.Peek(directory)
	return found && slices.ContainsFunc(use.scores, func(entry siteScore) bool {
		return entry.site != owner && entry.site != site && now.Sub(entry.lastUse) < libraryMemory
	})
}

// GetDominance returns for how long site had dominated directory at its last use, or 0.
func (tracker *Tracker) GetDominance(directory uint64, site uint32) time.Duration {
	if use, found := tracker.directories.Peek(directory); found && use.dominantSite == site {
		return use.updatedAt.Sub(use.dominanceStart)
	}
	return 0
}

// HasUsed reports whether site has reported any use of directory, however long ago, that the tracker retains.
func (tracker *Tracker) HasUsed(directory uint64, site uint32) bool {
	use, found := tracker.directories.Peek(directory)
	return found && slices.ContainsFunc(use.scores, func(entry siteScore) bool { return entry.site == site })
}

// Postpone keeps Observe from returning the current demand for directory until it lasts duration.
func (tracker *Tracker) Postpone(directory uint64, duration time.Duration) {
	if use, found := tracker.directories.Peek(directory); found {
		use.reportedDuration = duration
	}
}

// GetDwell returns how long a demand must last to move a fragment whose previous move was lastMove,
// which may be nil, and the reversal count to record for that move.
func GetDwell(lastMove *pb.MoveRecord, wallTimeNs int64) (dwell time.Duration, reversalCount uint32) {
	count := min(lastMove.GetReversalCount(), maxReversalCount)
	dwell = BaseDwell * time.Duration(math.Pow(dwellFactor, float64(count)))
	for quiet := time.Duration(wallTimeNs - lastMove.GetTimeNs()); count > 0 && quiet >= max(reversalDecay, dwellFactor*dwell); count-- {
		quiet -= max(reversalDecay, dwellFactor*dwell)
		dwell /= dwellFactor
	}
	return dwell, count + 1
}
