package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A repair shares the leader's goroutine and log with the shard's requests, so it runs in steps of
// under a millisecond with pauses between them. See journal/pointer-repair.md.
const (
	// maxMovesPerPull keeps a reply near 75 KB.
	maxMovesPerPull = 4096
	// stepPause follows each step that lists or learns maxMovesPerStep moves.
	maxMovesPerStep = 512
	stepPause       = 2 * time.Millisecond
	// updatePause follows each log entry of up to maxMovesPerUpdate pointers, for all peers together.
	maxMovesPerUpdate = 128
	updatePause       = 12 * time.Millisecond
)

// pullMoves repairs pointers from the move log of peer, up to at least the sequence number end.
func (leader *Leader) pullMoves(peer *peer, end uint64) {
	for peer.pulledMoves < end {
		leader.status.LocationMessageCount++
		reply := leader.callShard(leader.getPeerAddress(peer.site), &pb.Message{
			Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_PullMoves{PullMoves: &pb.PullMoves{AfterSequence: peer.pulledMoves}},
		})
		if reply.Code != pb.Code_CODE_OK || len(reply.Moves) == 0 {
			return
		}
		for index, move := range reply.Moves {
			if leader.isRemoved(peer.site) {
				return
			}
			if leader.learnPointer(move); (index+1)%maxMovesPerStep == 0 {
				leader.scheduler.Sleep(stepPause)
			}
		}
		sequence := reply.Sequence - uint64(len(reply.Moves))
		for moves := range slices.Chunk(reply.Moves, maxMovesPerUpdate) {
			sequence += uint64(len(moves))
			leader.repairPointers(peer.site, moves, sequence)
			peer.pulledMoves = sequence
		}
	}
}

// repairPointers stores a part of the move log of site, which ends at sequence. It skips a move that
// a hint has superseded, because the later move is in a log too.
func (leader *Leader) repairPointers(site uint32, moves []*pb.Pointer, sequence uint64) {
	moves = slices.DeleteFunc(slices.Clone(moves), func(move *pb.Pointer) bool {
		known, found := leader.hints.Peek(move.Fragment)
		return found && known.pointer.Epoch > move.Epoch
	})
	update := &pb.UpdatePointers{PeerSite: site, Sequence: sequence}
	for index, stored := range leader.view.GetPointers(moves) {
		if move := moves[index]; stored != nil && stored.Epoch < move.Epoch {
			update.Moves = append(update.Moves, move)
		}
	}
	if len(update.Moves) == 0 {
		leader.scheduler.Sleep(stepPause)
		return
	}
	defer leader.acquireLock(lockKey{kind: lockUpdatePointers})()
	// The commit counts towards the pause, so a slow log does not slow the repair twice.
	resumeAt := leader.env.Now().Add(updatePause)
	leader.proposeCommand(&pb.Command{Kind: &pb.Command_UpdatePointers{UpdatePointers: update}})
	leader.scheduler.Sleep(resumeAt.Sub(leader.env.Now()))
}

// servePullMoves returns consecutive elements of the move log.
func (leader *Leader) servePullMoves(pull *pb.PullMoves) *pb.Reply {
	leader.status.LocationMessageCount++
	reply := &pb.Reply{Sequence: pull.AfterSequence}
	for {
		moves, last := leader.view.ListMoves(reply.Sequence, maxMovesPerStep)
		if len(reply.Moves) > 0 && last != reply.Sequence+uint64(len(moves)) {
			return reply // The following elements were trimmed during the pause.
		}
		reply.Moves, reply.Sequence = append(reply.Moves, moves...), last
		if len(moves) < maxMovesPerStep || len(reply.Moves) >= maxMovesPerPull {
			return reply
		}
		leader.scheduler.Sleep(stepPause)
	}
}
