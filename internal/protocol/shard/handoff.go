package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// One Stage request covers about this much, so that releases start while later files are copied.
	maxStageBytes = 64 << 20
	maxStageMoves = 512
	// maxConcurrentStages applies per peer.
	maxConcurrentStages = 3
	// maxMoveCount bounds the handoffs of one leader. Further ones are requested again later.
	maxMoveCount = 1 << 18
	// moveRetryDelay slows down a caller that waits for fragments which cannot move yet.
	moveRetryDelay = 200 * time.Millisecond
)

// move is one attempt to hand one fragment over. It exists only in this leader's memory: a staged
// copy has no authority, and the destination frees it once the owner no longer claims it.
type move struct {
	candidate *pb.ReleaseCandidate
	peer      *peer
	isDone    bool
	// hasRecalled states that the attempt has ended one write lease of its directory.
	hasRecalled bool
	// hasCompacted states that the attempt has tried to drop the dead bytes of its file.
	hasCompacted bool
	// failure is set if the attempt was cancelled because of the destination.
	failure *pb.Reply
	done    task.Signal
}

// startMoves starts to hand the owned fragments of candidates to peer, and returns the attempts that
// are now in flight for them.
func (leader *Leader) startMoves(peer *peer, candidates []*pb.ReleaseCandidate) []*move {
	if peer == nil {
		return nil // Its site has been removed meanwhile.
	}
	var all, started []*move
	for _, candidate := range candidates {
		attempt := leader.moves[candidate.Fragment]
		if attempt == nil && len(leader.moves) < maxMoveCount {
			attempt = &move{candidate: candidate, peer: peer}
			leader.moves[candidate.Fragment] = attempt
			started = append(started, attempt)
		}
		if attempt != nil {
			all = append(all, attempt)
		}
	}
	peer.moveCount += len(started)
	leader.status.MovesStaging += len(started)
	leader.queueStaging(peer, started...)
	return all
}

func (leader *Leader) queueStaging(peer *peer, attempts ...*move) {
	peer.unstaged = append(peer.unstaged, attempts...)
	for ; peer.stagerCount < min(maxConcurrentStages, len(peer.unstaged)); peer.stagerCount++ {
		leader.scheduler.Go(func() {
			for len(peer.unstaged) > 0 {
				leader.stageBatch(peer)
			}
			peer.stagerCount--
		})
	}
}

// recallBeforeStaging ends the write lease of a directory and queues its move again. A stager must
// not wait for that: the release can wait for a commit that waits for another move of its batch.
func (leader *Leader) recallBeforeStaging(attempt *move, directory *pb.Inode) {
	attempt.hasRecalled = true
	leader.scheduler.Go(func() {
		leader.recallWriter(directory.Id, directory.Writer)
		leader.queueStaging(attempt.peer, attempt)
	})
}

// compactBeforeStaging drops the dead bytes of a file, so that they do not cross the WAN, and queues
// its move again. The move goes on if that fails, because it may be the way to free space here.
func (leader *Leader) compactBeforeStaging(attempt *move) {
	attempt.hasCompacted = true
	leader.scheduler.Go(func() {
		leader.compactFile(attempt.candidate.Fragment, compactionForMove)
		leader.queueStaging(attempt.peer, attempt)
	})
}

func (leader *Leader) waitForMoves(moves []*move) (failure *pb.Reply) {
	for _, attempt := range moves {
		if !attempt.isDone {
			leader.scheduler.Wait(&attempt.done, task.Never)
		}
		if attempt.failure != nil {
			failure = attempt.failure
		}
	}
	return failure
}

func (leader *Leader) finishMove(attempt *move, failure *pb.Reply) {
	id := attempt.candidate.Fragment
	if leader.view.IsOwned(id) && len(attempt.candidate.Staged) > 0 {
		leader.env.SuggestAudit(attempt.peer.site, makeClaims(id, 0, attempt.candidate.Staged))
	}
	if !leader.view.IsOwned(id) {
		leader.moveFailures.Remove(id)
	}
	delete(leader.moves, id)
	attempt.peer.moveCount--
	attempt.isDone, attempt.failure = true, failure
	attempt.done.Notify()
}

func makeClaims(file, fence uint64, extents []*pb.Extent) []*pb.ExtentClaim {
	claims := make([]*pb.ExtentClaim, len(extents))
	for index, extent := range extents {
		claims[index] = &pb.ExtentClaim{Extent: extent, File: file, Fence: fence}
	}
	return claims
}

// stageBatch copies the extents of the next moves to peer, and queues the moves for release.
func (leader *Leader) stageBatch(peer *peer) {
	var batch []*move
	var claims []*pb.ExtentClaim
	for byteCount := 0; len(peer.unstaged) > 0 && len(batch) < maxStageMoves && byteCount < maxStageBytes; {
		attempt := peer.unstaged[0]
		peer.unstaged = peer.unstaged[1:]
		inode := leader.view.GetInode(attempt.candidate.Fragment)
		if inode.GetWriter() != nil && fragment.IsDirectory(inode.Id) && !attempt.hasRecalled {
			leader.recallBeforeStaging(attempt, inode)
			continue
		}
		if inode == nil || !leader.prepareMove(inode, peer.site) {
			leader.status.MovesStaging--
			leader.finishMove(attempt, nil)
			continue
		}
		if attempt.candidate.EndsLoan = getLender(inode) == peer.site; attempt.candidate.EndsLoan {
			attempt.candidate.StartsLoan = false
		}
		movedBytes := uint64(inode.InlineLength)
		if !attempt.candidate.StartsLoan {
			movedBytes = countMovedBytes(inode, peer.site)
		}
		if failure := leader.checkSpace(peer.site, movedBytes); failure != nil {
			leader.status.MovesStaging--
			leader.recordLackOfSpace(inode.Id, failure)
			leader.finishMove(attempt, failure)
			continue
		}
		if attempt.candidate.Epoch = inode.Epoch; attempt.candidate.StartsLoan {
			batch = append(batch, attempt)
			continue
		}
		if !attempt.hasCompacted && len(leader.selectSlices(inode, compactionForMove)) > 0 {
			leader.compactBeforeStaging(attempt)
			continue
		}
		attempt.candidate.Staged = state.ListDetachedExtents(inode.Slices, peer.site)
		for _, extent := range attempt.candidate.Staged {
			byteCount += int(extent.Length)
		}
		batch, claims = append(batch, attempt), append(claims, makeClaims(inode.Id, 0, attempt.candidate.Staged)...)
	}
	defer func() { leader.status.MovesStaging -= len(batch) }()
	if len(claims) > 0 {
		if failure := getFailure(leader.callShard(leader.getPeerAddress(peer.site), &pb.Message{
			Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Stage{Stage: &pb.Stage{Claims: claims}},
		})); failure != nil {
			for _, attempt := range batch {
				leader.recordMoveFailure(attempt.candidate.Fragment, failure)
				leader.finishMove(attempt, failure)
			}
			return
		}
	}
	peer.staged = append(peer.staged, batch...)
	leader.startChannel(peer)
}

// prepareMove reports whether inode can probably be released to site once it is staged.
func (leader *Leader) prepareMove(inode *pb.Inode, site uint32) bool {
	if !state.IsMovable(inode, nil, site) {
		leader.watchIdleHolders(inode)
		return false
	}
	return leader.orphans.purging[inode.Id] == 0
}

func (leader *Leader) serveMove(request *pb.Message) *pb.Reply {
	command := request.GetMove()
	peer := leader.getPeer(command.DestinationSite)
	if peer == nil && command.DestinationSite != leader.config.Site {
		return makeErrno(syscall.EINVAL)
	}
	if failure := leader.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	if command.IsLoan {
		return leader.serveLoan(command.DestinationSite, command.Fragments)
	}
	reply := &pb.Reply{Space: leader.getSpace(command.DestinationSite)}
	var candidates []*pb.ReleaseCandidate
	var parents []uint64
	var byteCount uint64
	for _, id := range command.Fragments {
		inode := leader.view.GetInode(id)
		if inode == nil || command.Wait && (peer != nil || len(state.ListForeignExtents(inode.Slices, leader.config.Site)) > 0) {
			reply.Fragments = append(reply.Fragments, id)
		}
		if inode == nil {
			continue
		}
		candidates = append(candidates, &pb.ReleaseCandidate{Fragment: id, Reason: "requested by a move command"})
		if leader.moves[id] == nil {
			byteCount += countMovedBytes(inode, command.DestinationSite)
		}
		for _, link := range inode.Links {
			parents = append(parents, link.Directory)
		}
	}
	var failure *pb.Reply
	if peer == nil {
		failure = leader.waitForInstalledFragments(command, candidates, parents)
	} else if failure = leader.checkSpace(peer.site, byteCount); failure != nil {
		return failure
	} else if moves := leader.startMoves(peer, candidates); command.Wait {
		// The caller asks again, and the destination then confirms its pins and extents.
		if failure = leader.waitForMoves(moves); leader.view.IsOwned(request.Fragment) {
			leader.scheduler.Sleep(moveRetryDelay)
		}
	}
	if failure != nil {
		return failure
	}
	return reply
}

// waitForInstalledFragments completes a move at its destination: it ends the loans and, with wait, returns when all
// extents are here and all paths pinned.
func (leader *Leader) waitForInstalledFragments(command *pb.Move, owned []*pb.ReleaseCandidate, parents []uint64) (failure *pb.Reply) {
	if !command.Wait {
		leader.scheduler.Go(func() { leader.keepLoans(owned) })
		return nil
	}
	if failure := leader.keepLoans(owned); failure != nil {
		return failure
	}
	for _, candidate := range owned {
		if failure := leader.gatherFile(candidate.Fragment); failure != nil {
			return failure
		}
	}
	slices.Sort(parents)
	_, failure = leader.ensurePathsPinned(slices.Compact(parents))
	return failure
}
