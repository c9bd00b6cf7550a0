package prefetch

import (
	"math"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// activeTimeout is how long after the last use of new data the planner still makes requests.
	activeTimeout = time.Second
	// evidenceTimeout is the pause after which the next access pattern may be another one.
	evidenceTimeout = 10 * time.Second
	// maxIdleStallCount is the number of consecutive WAN stalls without a request in flight that discards the evidence.
	// The tree requests nothing twice, so it is outdated after failed loads or after a new leader has ended the leases.
	maxIdleStallCount = 8
	// After each maxLostCount WAN stalls on fragments that the mount has had, the tree forgets what it has loaded.
	maxLostCount = 4
	// Guesses and replays pause when the tree outgrows the mount's cache with less than 1/minVisitedDivisor of it visited: they are
	// then evicted before their use. The pause doubles from minSpeculationPause while that recurs.
	minVisitedDivisor   = 8
	minSpeculationPause = time.Second
	maxSpeculationPause = time.Minute
)

// Kind is what an application did.
type Kind uint8

// The kinds of access.
const (
	// KindLookup is a lookup, and KindListing a read of a directory's entries.
	KindLookup Kind = iota
	KindListing
	// KindOpen is an open for reading, or the read of a symbolic link.
	KindOpen
	KindRead
	// KindClose is the end of the reads of a large file.
	KindClose
)

// Access is one call of an application.
type Access struct {
	Kind   Kind
	Thread uint32
	// Directory is that of a lookup or a listing. Inode is the fragment that was found or used, or nil.
	Directory uint64
	Inode     *pb.Inode
	Site      uint32
	// Offset and Length are those of a read. For KindClose, Offset is the end of the reads from the file's start. A failed
	// lookup has the Length of its name, so that the first one of another series of names counts as no repetition.
	Offset uint64
	Length int
	// MissedAt is when the call began to wait for a request, or 0. MissedSite has what it waited for.
	MissedAt   clock.Instant
	MissedSite uint32
	// IsSequential states that a read continues earlier ones.
	IsSequential bool
	// ReadAhead is the next part of a sequential reader's window at another site.
	ReadAhead Range

	time       clock.Instant
	isWANStall bool
}

// evidence is what the planner has learnt since the last long pause.
type evidence struct {
	tree
	segments  []segment
	sequences []*sequence
	// startedRunCount counts the opens that did not continue a sequence, and continuedRunCount those whose successor did.
	startedRunCount, continuedRunCount int
	// readEnds has Access.Offset of the latest closes, with math.MaxUint64 for a file that was read whole.
	readEnds                  []uint64
	meanInlineLength          int64
	idleStallCount, lostCount int
}

// planner decides what to request.
type planner struct {
	site uint32
	// maxNodeCount bounds the tree, the recordings and the replays.
	maxNodeCount uint64
	// maxMountBytes bounds the bytes of extents that wait in the mount's memory.
	maxMountBytes          int64
	now, lastUse, lastMiss clock.Instant
	// accounts is indexed by site.
	accounts        [fragment.MaxSite + 1]*account
	wanCredit       credit
	lastStalledSite uint32
	round
	evidence
	recorder
	replays []*replay
	// memberLoads has the latest Load in flight for each member. The sets under the heads of one recording have the same ones.
	memberLoads map[uint64]*request
	// isRamping states that a replay needs another round after rampInterval, even if nothing happens.
	isRamping bool
	// recordedHitCount counts the accesses that a recorded set has predicted in time.
	recordedHitCount int
	// scans wait for a stall on the WAN. lastWANStall is the end of the latest one, or 0.
	scans        []queuedScan
	lastWANStall clock.Instant
	// nameReplayer may be nil.
	nameReplayer NameReplayer
	// speculationPause is the length of the last pause, which ends at pausedUntil.
	speculationPause time.Duration
	pausedUntil      clock.Instant
	// overloadedUntil is the end of the pause after a slow miss that was no WAN stall.
	overloadedUntil clock.Instant
	// siteHitCount counts the guessed Loads on WAN credit that the site has answered by itself since countedWANFetch.
	siteHitCount    int
	countedWANFetch clock.Instant
	// prunedAt is the time of the last pruneTree.
	prunedAt            clock.Instant
	pendingListingCount int
	bulk                bulkDetector
	counters            *Counters

	// These belong to one call of planSpeculation.
	candidates     candidateHeap
	minProbability float64
}

func newPlanner(view View, config Config) *planner {
	plan := &planner{
		site: config.Site, maxNodeCount: uint64(config.MetadataCacheBytes / fileCost), maxMountBytes: int64(config.BlockCacheBytes / 2),
		evidence: evidence{tree: newTree(view)}, recorder: newRecorder(), nameReplayer: config.NameReplayer, counters: new(Counters),
		memberLoads: map[uint64]*request{},
	}
	plan.accounts[plan.site] = newLANAccount()
	return plan
}

// getAccount returns the account of site, with the current estimate of its link.
func (plan *planner) getAccount(site uint32) *account {
	if site = min(site, fragment.MaxSite); site == plan.site {
		return plan.accounts[site]
	}
	if plan.accounts[site] == nil {
		plan.accounts[site] = &account{isWAN: true, credit: &plan.wanCredit}
	}
	plan.accounts[site].setLink(plan.view.GetLink(site), plan.now)
	return plan.accounts[site]
}

// clearCredit ends the guesses until the next stall.
func (plan *planner) clearCredit() {
	plan.wanCredit, *plan.accounts[plan.site].credit = credit{}, credit{}
}

// observeAccess takes the accesses in the order of their ends.
func (plan *planner) observeAccess(access *Access) {
	plan.now = max(plan.now, access.time)
	isAfterPause := plan.now.Sub(plan.lastUse) > evidenceTimeout
	if isAfterPause {
		plan.clearCredit()
		plan.evidence, plan.speculationPause, plan.pausedUntil = evidence{tree: newTree(plan.view)}, 0, 0
	} else if uint64(len(plan.files)+len(plan.directories)) > plan.maxNodeCount {
		plan.discardFullTree()
	}
	if plan.lastUse = plan.now; access.Kind == KindClose {
		plan.observeClose(access.Inode, access.Offset)
		return
	}
	if access.MissedAt != 0 {
		plan.lastMiss, access.isWANStall = plan.now, plan.isWANStall(access)
		plan.detectOverload(access)
	}
	if access.Kind == KindRead && access.Site != plan.site {
		plan.bulk.observeRead(access.Length, access.MissedAt, access.time, plan.getAccount(access.Site).stallBytes)
	}
	isPredicted, isRecorded := plan.observeReplays(access)
	plan.recordAccess(access, isRecorded)
	if isRecorded && access.MissedAt == 0 && access.ReadAhead.End == 0 {
		plan.recordedHitCount++
	}
	if plan.observeText(access); access.isWANStall {
		plan.lastWANStall = plan.now
		plan.counters.WANStallCount.Add(1)
	}
	var stalled *account
	if access.MissedAt != 0 && !isPredicted {
		stalled = plan.creditMiss(access)
	}
	inode := access.Inode
	switch {
	case inode == nil:
		plan.visitDirectory(plan.getDirectory(access.Directory, 0), plan.now)
	case fragment.IsDirectory(inode.Id):
		dir := plan.getDirectory(inode.Id, 0)
		dir.inode, dir.site = omitXattrs(inode), access.Site
		plan.visitDirectory(dir, plan.now)
	case len(inode.Links) > 0:
		used := plan.getFile(inode.Id, plan.getDirectory(inode.Links[0].Directory, 0), inode.Links[0].Name)
		used.inode, used.site = omitXattrs(inode), access.Site
		plan.visitFile(used, plan.now)
		plan.observeFile(used, access, stalled, isRecorded)
	}
}

func (plan *planner) isPaused() bool { return plan.now < plan.pausedUntil }

// discardFullTree pauses the guesses and replays if few of the tree's nodes were used.
func (plan *planner) discardFullTree() {
	switch {
	case plan.isPaused():
	case minVisitedDivisor*(plan.fileVisitCount+plan.directoryVisitCount) < len(plan.files)+len(plan.directories):
		plan.speculationPause = min(max(2*plan.speculationPause, minSpeculationPause), maxSpeculationPause)
		plan.pausedUntil = plan.now.Add(plan.speculationPause)
	default:
		plan.speculationPause = 0
	}
	plan.discardEvidence()
}

// checkEvidence takes an access that has stalled on the WAN, and revises the evidence if it is outdated.
func (plan *planner) checkEvidence(access *Access, roundTrip time.Duration) {
	// A guess that arrives during the stall can have the time of a round before it.
	if access.Kind == KindLookup && plan.wasLost(access.Inode.GetId(), access.MissedAt.Add(-roundTrip)) {
		if plan.lostCount++; plan.lostCount%maxLostCount == 0 {
			plan.forgetLoads()
		}
	}
	if plan.idleStallCount++; plan.inFlightCount > 0 {
		plan.idleStallCount = 0
	}
	if plan.idleStallCount == maxIdleStallCount {
		plan.discardEvidence()
	}
}

// observeFile takes the account that access stalled on, or nil.
func (plan *planner) observeFile(used *file, access *Access, stalled *account, isRecorded bool) {
	if access.Kind == KindLookup {
		if !used.hasContent {
			plan.refreshFile(used)
			used.markPending()
		}
		return
	}
	if !used.isOpened {
		used.isOpened, used.hasContent = true, true
		plan.openCount++
		if used.parent.lastOpened = used; used.parent.isListed {
			plan.observeSequence(used)
		}

		if used.refundBytes(math.MaxInt64); used.site != plan.site && !isRecorded && used.inode.Size <= uint64(plan.getAccount(used.site).stallBytes) {
			plan.queueSegment(used, 0, plan.getAccount(used.site))
		}
	}
	used.refundBytes(int64(access.Length))
	if stalled != nil && stalled.isWAN && access.Kind == KindRead && access.ReadAhead.End == 0 {
		plan.queueSegment(used, access.Offset, stalled)
	}
	if stalled != nil && stalled.isWAN && access.Kind == KindRead && (access.Offset == 0 || access.IsSequential) {
		plan.growWindow(used, access.Offset, stalled)
	}
	if access.ReadAhead.End != 0 {
		plan.addSegment(used, access.ReadAhead, plan.getAccount(access.MissedSite), 1)
	}
}

// planRequests returns the requests to start now. Each must be passed to finishRequest.
func (plan *planner) planRequests(now clock.Instant) []*request {
	plan.now = max(plan.now, now)
	plan.roundTime = plan.now
	plan.planRecordings()
	if plan.now.Sub(plan.lastUse) < activeTimeout {
		plan.planSegments()
	}
	plan.planScans()
	plan.planReplays()
	if plan.now.Sub(plan.lastUse) < activeTimeout {
		plan.pruneTree()
		plan.planSequences()
		if plan.isFollowingReferences() {
			plan.clearCredit()
		} else if !plan.isPaused() && plan.now >= plan.overloadedUntil {
			plan.planSpeculation()
		}
	}
	requests := plan.takeRequests()
	for _, next := range requests {
		next.isBulk = plan.bulk.isBulk && next.class == pb.Class_CLASS_PREFETCH
		if next.load != nil && !next.isReplayed && next.budget.isWAN {
			next.callbacks = append(next.callbacks, plan.observeGuessedLoad) // After the refunds.
		}
		plan.counters.addRequest(next)
	}
	return requests
}

// hasRoom reports whether a request of class fits into the window of budget. While the likely requests of a bulk
// reader fill the link, unlikely ones would have the same priority.
func (plan *planner) hasRoom(budget *account, class pb.Class) bool {
	isDisplacing := plan.bulk.isBulk && budget.isWAN && class == pb.Class_CLASS_SPECULATIVE && budget.likelyBytes >= budget.stallBytes
	return !isDisplacing && plan.inFlightCount < maxRequestCount && budget.hasRoom(class)
}

// planClose replaces planRequests once the mount is closing. It only stores the recordings.
func (plan *planner) planClose() []*request {
	for _, recorded := range plan.recordings {
		plan.storeRecording(recorded)
	}
	plan.recordings = nil
	return plan.takeRequests()
}

// isIdle reports whether the planner has nothing left that a later access could use.
func (plan *planner) isIdle() bool {
	return plan.inFlightCount == 0 && len(plan.recordings) == 0 && len(plan.replays) == 0 && plan.now.Sub(plan.lastUse) > evidenceTimeout
}
