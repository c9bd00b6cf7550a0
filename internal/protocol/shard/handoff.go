package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// One Stage request covers about this much, so that releases start while later files are copied.
	maxStageBytes = 64 << 20
	minStageMoves = 16
	maxStageMoves = 512
	// A Stage request lasts for several round trips, so those to one peer cover stagedRoundTrips of its link.
	stagedRoundTrips    = 6
	minConcurrentStages = 3
	maxConcurrentStages = 16
	// maxMoveCount bounds the handoffs of one leader. Further ones are requested again later.
	maxMoveCount = 1 << 18
	// moveRetryDelay slows down a caller that waits for fragments which cannot move yet.
	moveRetryDelay = 200 * time.Millisecond
)

// move is one attempt to hand one fragment over. It exists only in this leader's memory: a staged
// copy has no authority, and the destination frees it once the owner no longer claims it.
type move struct {
	candidate *pb.ReleaseCandidate
	channel   *channel
	isDone    bool
	// isStaged states that only the release and the delivery remain.
	isStaged bool
	// isReleasing states that a release with the fragment has been proposed. isCancelled keeps it out of later ones.
	isReleasing, isCancelled bool
	// successor is the channel on which a command wants the fragment to move once this cancelled attempt has ended, or nil.
	successor *channel
	// isPull states that a writer at the destination is waiting for the fragment.
	isPull bool
	// hasRecalled states that the attempt has ended one write lease of its directory.
	hasRecalled bool
	// hasProbed states that candidate.SilentMounts is set.
	hasProbed bool
	// hasCompacted states that the attempt has tried to drop the dead bytes of its file.
	hasCompacted bool
	turn         turnState
	// rowBytes estimates the cost of the rows that the release transfers.
	rowBytes int
	// entryCopy is nil unless the fragment is a large directory. isCopied states that it is fit for the next release.
	entryCopy *outboundCopy
	isCopied  bool
	// releaseCount counts the releases with entryCopy that have not happened. endDraining is nil unless intents are refused.
	releaseCount int
	endDraining  func()
	// failure is set if the attempt was cancelled because of the destination.
	failure *pb.Reply
	done    task.Signal
}

// handoffManager stages, releases and delivers fragments to peers, and installs those that they deliver.
type handoffManager struct {
	*termContext
	copier    *entryCopier
	resolver  *intentResolver
	table     *lease.Table
	cache     *lease.Cache
	moves     moveSet
	peers     *peerSet
	rpc       *rpcClient
	locator   *locator
	grantor   *grantor
	fencer    *fencer
	pins      *pinHolder
	orphans   *orphanTracker
	compactor *compactor
	backoff   *moveBackoff

	// channels is indexed by site.
	channels [fragment.MaxSite + 1]channel
	// orders is used by move_orders.go.
	orders orderSchedule
}

func newHandoffManager(
	term *termContext, copier *entryCopier, resolver *intentResolver,
	table *lease.Table, cache *lease.Cache, moves moveSet, peers *peerSet, rpc *rpcClient,
	locator *locator, grantor *grantor, fencer *fencer, pins *pinHolder, orphans *orphanTracker, compactor *compactor,
	backoff *moveBackoff,
) *handoffManager {
	return &handoffManager{
		termContext: term, copier: copier, resolver: resolver,
		table: table, cache: cache, moves: moves, peers: peers, rpc: rpc, locator: locator, grantor: grantor,
		fencer: fencer, pins: pins, orphans: orphans, compactor: compactor, backoff: backoff,
	}
}

// startMoves starts to hand the owned fragments of candidates to peer, and returns the attempts that
// are now in flight for them.
func (handoffs *handoffManager) startMoves(peer *peer, candidates []*pb.ReleaseCandidate) []*move {
	if peer == nil {
		return nil // Its site has been removed meanwhile.
	}
	channel := handoffs.getChannel(peer)
	var all, started []*move
	for _, candidate := range candidates {
		attempt := handoffs.moves[candidate.Fragment]
		if attempt == nil && len(handoffs.moves) < maxMoveCount {
			attempt = &move{candidate: candidate, channel: channel}
			handoffs.moves[candidate.Fragment] = attempt
			started = append(started, attempt)
		}
		switch {
		case attempt == nil || candidate.Reason != commandReason:
		case attempt.channel == channel:
			attempt.candidate.Reason, attempt.isCancelled = commandReason, false
		default:
			attempt.successor = channel
		}
		if attempt != nil {
			all = append(all, attempt)
		}
	}
	channel.addMoves(len(started))
	handoffs.status.MovesStaging += len(started)
	handoffs.queueStaging(channel, started...)
	return all
}

// cancelMoves stops the attempts that take fragments to another site than destination. An attempt that is not
// in a queue ends at its next step, or completes if it is being released.
func (handoffs *handoffManager) cancelMoves(fragments []uint64, destination uint32) {
	var channels []*channel
	for _, id := range fragments {
		attempt := handoffs.moves[id]
		if attempt == nil {
			continue
		}
		if attempt.successor = nil; attempt.channel.site != destination && !attempt.isCancelled {
			if attempt.isCancelled = true; !slices.Contains(channels, attempt.channel) {
				channels = append(channels, attempt.channel)
			}
		}
	}
	for _, channel := range channels {
		var removed []*move
		removeCancelled := func(queue []*move) []*move {
			return slices.DeleteFunc(queue, func(attempt *move) bool {
				if attempt.isCancelled {
					removed = append(removed, attempt)
				}
				return attempt.isCancelled
			})
		}
		channel.unstaged = removeCancelled(channel.unstaged)
		handoffs.status.MovesStaging -= len(removed)
		channel.staged = removeCancelled(channel.staged)
		for _, attempt := range removed {
			handoffs.finishMove(attempt, nil)
		}
	}
}

// isContradicted reports whether a command has cancelled attempt or ordered another destination, or a hold or a mapping forbids it.
// Only a command moves a held fragment.
func (handoffs *handoffManager) isContradicted(attempt *move) bool {
	if state.IsOrderedElsewhere(handoffs.view.GetMoveOrder(attempt.candidate.Fragment), attempt.channel.site) || handoffs.compactor.defersMove(attempt.candidate) {
		return true
	}
	holdSite := handoffs.view.GetHeader(attempt.candidate.Fragment).GetHoldSite()
	return attempt.isCancelled || holdSite != 0 && holdSite != attempt.channel.site && attempt.candidate.Reason != commandReason
}

func (handoffs *handoffManager) queueStaging(channel *channel, attempts ...*move) {
	channel.unstaged = append(channel.unstaged, attempts...)
	if len(attempts) == 1 && attempts[0].endDraining != nil {
		handoffs.prioritizeMove(attempts[0]) // Transactions on its directory wait until its release.
	}
	handoffs.startStagers(channel)
}

// startStagers adds the tasks that the queue and the measured capacity of the link call for.
func (handoffs *handoffManager) startStagers(channel *channel) {
	windowBytes := stagedRoundTrips * channel.roundTripTime.Seconds() * float64(handoffs.config.GetSendRate(channel.site))
	maxCount := min(max(int(windowBytes/maxStageBytes), minConcurrentStages), maxConcurrentStages)
	for ; channel.stagerCount < min(maxCount, len(channel.unstaged)); channel.stagerCount++ {
		handoffs.scheduler.Go(func() {
			for len(channel.unstaged) > 0 {
				if handoffs.stageBatch(channel, &channel.unstaged); len(channel.unstaged) > 0 {
					handoffs.startStagers(channel)
					handoffs.scheduler.Yield()
				}
			}
			channel.stagerCount--
		})
	}
}

// prioritizeMove puts attempt, whose file has no extents, ahead of all queued moves but pulls. It reports
// whether attempt now ends without a wait for the extents of other files.
func (handoffs *handoffManager) prioritizeMove(attempt *move) bool {
	channel := attempt.channel
	if index := slices.Index(channel.unstaged, attempt); index >= 0 {
		channel.unstaged = slices.Delete(channel.unstaged, index, index+1)
		handoffs.stageBatch(channel, &[]*move{attempt})
	}
	if index := slices.Index(channel.staged, attempt); index >= 0 {
		if first := slices.IndexFunc(channel.staged[:index], func(queued *move) bool { return !queued.isPull }); first >= 0 {
			channel.staged = slices.Insert(slices.Delete(channel.staged, index, index+1), first, attempt)
		}
		attempt.isPull = true
	}
	return attempt.isStaged
}

// recallBeforeStaging asks for the write lease of a directory and queues its move again. A stager must
// not wait for that: the release can wait for a commit that waits for another move of its batch.
func (handoffs *handoffManager) recallBeforeStaging(attempt *move, directory *pb.Inode) {
	attempt.hasRecalled = true
	handoffs.scheduler.Go(func() {
		handoffs.fencer.requestRelease(directory.Id, directory.Writer)
		handoffs.queueStaging(attempt.channel, attempt)
	})
}

// probeBeforeStaging finds the silent mounts among those that block the move of inode, and queues it again. A move
// fences none of them, and a dead one must not block it for good.
func (handoffs *handoffManager) probeBeforeStaging(attempt *move, inode *pb.Inode) {
	attempt.hasProbed = true
	handoffs.scheduler.Go(func() {
		attempt.candidate.SilentMounts = handoffs.fencer.listSilentMounts(inode, attempt.channel.site)
		handoffs.queueStaging(attempt.channel, attempt)
	})
}

// compactBeforeStaging drops the dead bytes of a file, so that they do not cross the WAN, and queues
// its move again. The move goes on if that fails, because it may be the way to free space here.
func (handoffs *handoffManager) compactBeforeStaging(attempt *move) {
	attempt.hasCompacted = true
	handoffs.scheduler.Go(func() {
		handoffs.compactor.compactFile(attempt.candidate.Fragment, compactionForMove)
		handoffs.queueStaging(attempt.channel, attempt)
	})
}

func (handoffs *handoffManager) waitForMoves(moves []*move) (failure *pb.Reply) {
	for _, attempt := range moves {
		if !attempt.isDone {
			handoffs.scheduler.Wait(&attempt.done, task.Never)
		}
		if attempt.failure != nil {
			failure = attempt.failure
		}
	}
	return failure
}

func (handoffs *handoffManager) finishMove(attempt *move, failure *pb.Reply) {
	if handoffs.retryRelease(attempt, failure) {
		return
	}
	id := attempt.candidate.Fragment
	if handoffs.view.IsOwned(id) && len(attempt.candidate.Staged) > 0 {
		handoffs.env.SuggestAudit(attempt.channel.site, makeClaims(id, 0, attempt.candidate.Staged))
	}
	if !handoffs.view.IsOwned(id) {
		handoffs.backoff.clearMoveFailure(id)
	}
	delete(handoffs.moves, id)
	attempt.channel.addMoves(-1)
	attempt.isDone, attempt.failure = true, failure
	attempt.done.Notify()
	if next := attempt.successor; next != nil && handoffs.view.IsOwned(id) {
		handoffs.startMoves(handoffs.peers.getPeer(next.site), []*pb.ReleaseCandidate{{Fragment: id, Reason: commandReason}})
	}
}

func makeClaims(file, fence uint64, extents []*pb.Extent) []*pb.ExtentClaim {
	claims := make([]*pb.ExtentClaim, len(extents))
	for index, extent := range extents {
		claims[index] = &pb.ExtentClaim{Extent: extent, File: file, Fence: fence}
	}
	return claims
}

// stageBatch copies the extents of the next moves of queue to the peer, and queues the moves for release.
func (handoffs *handoffManager) stageBatch(channel *channel, queue *[]*move) {
	var batch []*move
	var claims []*pb.ExtentClaim
	// The files of a request are ready together. More than a release takes would then wait for round trips in which the link is idle.
	maxCopiedCount, copiedCount := max(channel.getBacklog()/releaseWindowDivisor, minStageMoves), 0
	for byteCount := 0; len(*queue) > 0 && len(batch) < maxStageMoves && copiedCount < maxCopiedCount && byteCount < maxStageBytes; {
		attempt := (*queue)[0]
		*queue = (*queue)[1:]
		inode := handoffs.view.GetInode(attempt.candidate.Fragment)
		if inode.GetWriter() != nil && fragment.IsDirectory(inode.Id) && !attempt.hasRecalled {
			handoffs.recallBeforeStaging(attempt, inode)
			continue
		}
		isMovable := inode != nil && handoffs.view.IsMovable(attempt.planTurn(inode), nil, channel.site, attempt.candidate.SilentMounts...)
		if inode != nil && !isMovable && !attempt.hasProbed {
			handoffs.probeBeforeStaging(attempt, inode)
			continue
		}
		if !isMovable || handoffs.isContradicted(attempt) || handoffs.orphans.isPurging(inode.Id) {
			handoffs.status.MovesStaging--
			handoffs.finishMove(attempt, nil)
			continue
		}
		attempt.candidate.EndsLoan = getLender(inode) == channel.site
		if failure := handoffs.peers.checkSpace(channel.site, countMovedBytes(inode, channel.site)); failure != nil {
			handoffs.status.MovesStaging--
			handoffs.backoff.recordLackOfSpace(inode.Id, failure)
			handoffs.finishMove(attempt, failure)
			continue
		}
		if handoffs.isLarge(inode) && !attempt.isCopied {
			handoffs.copyBeforeStaging(attempt, inode)
			continue
		}
		attempt.rowBytes = int(inode.InlineLength) + min(int(inode.EntryCount), handoffs.config.Paging.StepLength)*releasedEntryCost
		attempt.candidate.Epoch = inode.Epoch
		if !attempt.hasCompacted && len(handoffs.compactor.selectSlices(inode, compactionForMove)) > 0 {
			handoffs.compactBeforeStaging(attempt)
			continue
		}
		attempt.candidate.Staged = state.ListDetachedExtents(inode.Slices, channel.site)
		for _, extent := range attempt.candidate.Staged {
			byteCount += int(extent.Length)
		}
		copiedCount += min(len(attempt.candidate.Staged), 1)
		batch, claims = append(batch, attempt), append(claims, makeClaims(inode.Id, 0, attempt.candidate.Staged)...)
	}
	defer func() { handoffs.status.MovesStaging -= len(batch) }()
	if len(claims) > 0 {
		if failure := getFailure(handoffs.rpc.callShard(handoffs.getPeerAddress(channel.site), &pb.Message{
			Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Stage{Stage: &pb.Stage{Claims: claims}},
		})); failure != nil {
			for _, attempt := range batch {
				handoffs.backoff.recordMoveFailure(attempt.candidate.Fragment, failure)
				handoffs.finishMove(attempt, failure)
			}
			return
		}
	}
	for _, attempt := range batch {
		if attempt.isStaged = attempt.turn != turnNeeded; attempt.isStaged {
			channel.staged = append(channel.staged, attempt)
		} else {
			handoffs.finishInTurn(attempt)
		}
	}
	handoffs.startChannel(channel.peer)
}

// moveSet has, by fragment, the handoffs that this leader has started and not finished. Only handoffManager changes it.
type moveSet map[uint64]*move
