package shard

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A stream of writers recalls each lease before it reaches another site, so "ls -l" there would pay a round trip for
// each file. Its read pauses the writers of the directory instead, and leases all files at once. A pause
// affects only latency. See journal/remote-listings.md.

const (
	// After the grant, a pause lasts for the reader's stat calls: minLeaseUseDuration, and statDuration for
	// each entry, but at most a round trip.
	minLeaseUseDuration = 25 * time.Millisecond
	statDuration        = 300 * time.Microsecond
	// A pause waits closeTimeout for files to be closed before it recalls their writers, which would then wait for it too.
	closeTimeout = 30 * time.Millisecond
	// maxBacklogDuration is how long after a slow recall a pause waits for the mutations behind it.
	maxBacklogDuration = 100 * time.Millisecond
	// maxPauseRoundTrip keeps a congested link from stretching a pause.
	maxPauseRoundTrip = 200 * time.Millisecond
	// maxPausedEntryCount is the largest directory whose writers are paused.
	maxPausedEntryCount = 4096
	// A listing that follows another within maxFollowGap watches a job in progress. What that job has changed
	// within recentChangeAge will probably change again before the next listing.
	maxFollowGap    = 10 * time.Second
	recentChangeAge = 5 * time.Second
)

// listingPause is the latest pause of one directory's writers.
type listingPause struct {
	start, end clock.Instant
	// recallDuration is the round trip that a writer pays after end.
	recallDuration   time.Duration
	hasDelayedWriter bool
	// isRepeated states that the previous pause ended less than maxFollowGap before start.
	isRepeated bool
	// turnEnd is that of extendTurn, or 0.
	turnEnd clock.Instant
}

// getNextStart leaves the writers withholdFactor times as long as the pause has cost them.
func (pause *listingPause) getNextStart() clock.Instant {
	if !pause.hasDelayedWriter {
		return max(pause.end, pause.turnEnd)
	}
	return max(pause.end.Add(withholdFactor*(pause.end.Sub(pause.start)+pause.recallDuration)), pause.turnEnd)
}

// listingPauses has the pauses by directory.
type listingPauses struct {
	*termContext
	byDirectory *simplelru.LRU[uint64, *listingPause]
	// lastEnd bounds the end of every pause.
	lastEnd clock.Instant
}

func newListingPauses(term *termContext) *listingPauses {
	return &listingPauses{termContext: term, byDirectory: newLRU[uint64, *listingPause](maxRecentCount)}
}

// findPause returns the current pause that covers inode, or nil.
func (pauses *listingPauses) findPause(inode *pb.Inode) *listingPause {
	if pause, isFound := pauses.byDirectory.Peek(getUsageDirectory(inode)); isFound && pauses.env.Now() < pause.end {
		return pause
	}
	return nil
}

// startPause returns nil during a pause of directory, and while it is its writers' turn.
func (pauses *listingPauses) startPause(directory uint64, roundTripTime time.Duration) *listingPause {
	now := pauses.env.Now()
	previous, isFound := pauses.byDirectory.Peek(directory)
	if isFound && now < previous.getNextStart() {
		return nil
	}
	pause := &listingPause{start: now, recallDuration: roundTripTime, isRepeated: isFound && now.Sub(previous.end) < maxFollowGap}
	pauses.byDirectory.Add(directory, pause)
	pauses.setEnd(pause, now.Add(roundTripTime+2*minLeaseUseDuration)) // A mutation in progress may wait for a recall.
	return pause
}

// extendTurn leaves directory to its writers for a recall, and for as long again.
func (pauses *listingPauses) extendTurn(directory uint64, roundTripTime time.Duration) {
	pause, isFound := pauses.byDirectory.Get(directory)
	if !isFound {
		pause = new(listingPause)
		pauses.byDirectory.Add(directory, pause)
	}
	pause.turnEnd = pauses.env.Now().Add(2 * roundTripTime)
}

func (pauses *listingPauses) setEnd(pause *listingPause, end clock.Instant) {
	pause.end, pauses.lastEnd = end, max(pauses.lastEnd, end)
}

// waitForPause delays mutation of the fragment id, unless its mount has the write lease, whose release a pause waits for.
func (pauses *listingPauses) waitForPause(id uint64, mutation *pb.Mutation) {
	if pauses.env.Now() >= pauses.lastEnd || !changesLeasedState(mutation) {
		return
	}
	inode := pauses.view.GetHeader(id)
	pause := pauses.findPause(inode)
	if pause == nil || inode.GetWriter().GetMount() == mutation.Mount {
		return
	}
	for pause.hasDelayedWriter = true; pauses.env.Now() < pause.end; {
		pauses.scheduler.Sleep(min(pause.end.Sub(pauses.env.Now()), minLeaseUseDuration))
	}
}

// findListedDirectory returns the owned directory whose files the peer that sent request will stat, or nil.
func (server *readServer) findListedDirectory(request *pb.Message) *pb.Inode {
	directory := request.GetRead().ListedDirectory
	if directory == 0 || request.From.Site == server.config.Site || request.Class >= pb.Class_CLASS_PREFETCH ||
		!server.isValidID(directory) || getUsageDirectory(server.view.GetHeader(request.Fragment)) != directory {
		return nil
	}
	if inode := server.view.GetHeader(directory); inode.GetEntryCount() <= maxPausedEntryCount {
		return inode
	}
	return nil
}

// pauseWriters serves Read.listed_directory before the read. It returns when the directory and its files can be
// leased, or after about a round trip.
func (server *readServer) pauseWriters(request *pb.Message) {
	directory, peer := server.findListedDirectory(request), server.peers.getPeer(request.From.Site)
	if directory == nil || peer == nil {
		return
	}
	roundTripTime := min(peer.roundTripTime, maxPauseRoundTrip)
	server.waitForStalledWriters(directory.Id, roundTripTime)
	pause := server.writers.pauses.startPause(directory.Id, roundTripTime)
	if pause == nil {
		return
	}
	for deadline := pause.end.Add(-minLeaseUseDuration); server.env.Now() < deadline; {
		now, recallStart := server.env.Now(), pause.start.Add(closeTimeout)
		busy := server.findBusyFragment(directory.Id, getHolder(request.From), now >= recallStart)
		if busy == 0 {
			break
		}
		server.waitForChange(busy, min(deadline.Sub(now), closeTimeout))
	}
	useDuration := min(minLeaseUseDuration+time.Duration(directory.EntryCount)*statDuration, roundTripTime)
	server.writers.pauses.setEnd(pause, server.env.Now().Add(useDuration))
	if pause.isRepeated {
		server.scheduler.Go(func() {
			server.scheduler.Sleep(useDuration)
			server.grantor.recallChangingFragments(directory.Id, getHolder(request.From))
		})
	}
}

// recallChangingFragments ends a pause with one recall of the leases that the writers of directory will need. A task that
// writes a frame and then two logs would otherwise wait for three recalls in turn, and the next pause could meet one of them.
func (grantor *grantor) recallChangingFragments(directory uint64, holder lease.Holder) {
	session := grantor.registry.getSession(holder)
	if session == nil || !grantor.view.IsOwned(directory) {
		return
	}
	for _, id := range appendFiles(grantor.view, []uint64{directory}, directory, maxPausedEntryCount) {
		if session.GetSerial(id) != 0 && grantor.mayChangeAgain(grantor.view.GetHeader(id)) && grantor.table.RecallHolder(session, id) {
			grantor.status.RecallCount++
		}
	}
	grantor.pushPathLeases(directory)
}

// mayChangeAgain is false for a file with extents, which a reader may be playing, unless a change has had to recall it before.
func (grantor *grantor) mayChangeAgain(inode *pb.Inode) bool {
	_, wasRecalled := grantor.getContention(inode.GetId())
	return time.Duration(grantor.env.GetWallTime()-inode.GetCtimeNs()) < recentChangeAge &&
		(fragment.IsDirectory(inode.Id) || wasRecalled || inode.Size <= fragment.MaxInlineLength)
}

// startWritersTurn precedes mutation of id. If that is a farm's directory and must wait for another site's recall, the
// logs are recalled with it, as at the end of a pause.
func (grantor *grantor) startWritersTurn(id uint64, mutation *pb.Mutation) {
	if !grantor.sharing.hasManyWriters(id) {
		return
	}
	for _, peer := range grantor.peers.all {
		session := grantor.table.GetSession(lease.Holder{Site: peer.site})
		if peer.site != mutation.Site && session != nil && session.GetSerial(id) != 0 {
			grantor.writers.pauses.extendTurn(id, min(peer.roundTripTime, maxPauseRoundTrip))
			grantor.recallChangingFragments(id, session.Holder)
		}
	}
}

// isWritersTurn reports whether another site's lease on inode would delay the writers of a farm who have just waited for a recall.
func (grantor *grantor) isWritersTurn(inode *pb.Inode) bool {
	pause, isFound := grantor.writers.pauses.byDirectory.Peek(getUsageDirectory(inode))
	return isFound && grantor.env.Now() < pause.turnEnd && grantor.mayChangeAgain(inode) && !grantor.writers.hasLeaseDemand(inode.Id)
}

// waitForStalledWriters lets the mutations finish that have queued behind a slow recall of directory or of one of its files, for
// about roundTripTime. A pause would have to wait for that recall too, while it stalls all other writers, and would then stall these twice.
func (server *readServer) waitForStalledWriters(directory uint64, roundTripTime time.Duration) {
	stalledIDs := slices.DeleteFunc(appendFiles(server.view, []uint64{directory}, directory, maxPausedEntryCount), func(id uint64) bool {
		return id != directory && !server.isStalled(id)
	})
	// Each thaw after a slow recall starts a backlog.
	isUnfinished := func(id uint64) bool { return server.grantor.isFrozen(id) && !server.hasBacklog(id) }
	for deadline := server.env.Now().Add(roundTripTime); server.env.Now() < deadline && slices.ContainsFunc(stalledIDs, isUnfinished); {
		server.scheduler.Sleep(mutationGap / 4)
	}
	for deadline := server.env.Now().Add(maxBacklogDuration); server.env.Now() < deadline && slices.ContainsFunc(stalledIDs, server.hasBacklog); {
		server.scheduler.Sleep(mutationGap / 4)
	}
}

// isStalled reports whether a mutation of id waits for a recall from another site.
func (server *readServer) isStalled(id uint64) bool {
	return server.grantor.isFrozen(id) && server.peers.hasPeer(func(site uint32) bool {
		session := server.registry.getSession(lease.Holder{Site: site})
		return session != nil && session.IsRecalled(id)
	})
}

// hasBacklog reports whether the mutations of id have followed each other without a gap since a slow recall.
func (server *readServer) hasBacklog(id uint64) bool {
	recent, isFound := server.grantor.getContention(id)
	now := server.env.Now()
	return isFound && now.Sub(recent.lastStallEnd) < maxBacklogDuration && now.Sub(recent.lastMutation) < mutationGap
}

// findBusyFragment returns directory or one of its files that holder has no lease on, if that is being written or changed, or else 0.
// With recallsFiles, it starts to end the write leases on those files. It always does so for directory.
func (server *readServer) findBusyFragment(directory uint64, holder lease.Holder, recallsFiles bool) (busy uint64) {
	session := server.registry.getSession(holder)
	ids := slices.DeleteFunc(appendFiles(server.view, []uint64{directory}, directory, maxPausedEntryCount), func(id uint64) bool {
		return session == nil || session.GetSerial(id) != 0 && !server.grantor.isFrozen(id)
	})
	for _, id := range ids {
		writer := server.view.GetHeader(id).GetWriter()
		if writer != nil && (recallsFiles || id == directory) {
			server.fencer.startOptionalWatch(getReleaseKey(id, writer)) // No call has requested id, so a silent writer keeps it.
		}
		if writer != nil || server.grantor.isFrozen(id) {
			busy = id
		}
	}
	return busy
}

// addListedDirectory serves Read.listed_directory after the read: it adds the leases that session lacks. Between
// two pauses they would only be recalled.
func (server *readServer) addListedDirectory(reply *pb.Reply, request *pb.Message, session *lease.Session) {
	directory := server.findListedDirectory(request)
	if directory == nil || session == nil || server.writers.pauses.findPause(directory) == nil {
		return
	}
	if directory.Id != request.Fragment && session.GetSerial(directory.Id) == 0 {
		server.prefetch.addGrants(reply, session, &pb.Load{Fragments: []uint64{directory.Id}, MaxEntries: maxPausedEntryCount})
	}
	files := slices.DeleteFunc(listFiles(server.view, directory.Id, maxPausedEntryCount), func(entry *pb.Entry) bool { return entry.Child == request.Fragment })
	server.prefetch.addListedFiles(reply, session, files, 0, maxGrantedBytes)
}
