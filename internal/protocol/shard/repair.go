package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/task"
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
	// maxUpdateScale bounds the factor by which both grow while a commit takes longer than the pause. The rate
	// of the repair then stays the same.
	maxUpdateScale = 8
	// storeDelay separates the hints of a long log from its storing. The requests that waited for a heal run meanwhile.
	storeDelay = 600 * time.Millisecond
)

// pointerRepairer updates the stored pointers from the peers' move logs, and serves this shard's log.
type pointerRepairer struct {
	*termContext
	peers   *peerSet
	rpc     *rpcClient
	locator *locator

	// pullLocks is indexed by site.
	pullLocks  task.MutexMap[uint32]
	updateLock task.Mutex
	// updateScale is from 1 to maxUpdateScale.
	updateScale int
}

func newPointerRepairer(term *termContext, peers *peerSet, rpc *rpcClient, locator *locator) *pointerRepairer {
	return &pointerRepairer{termContext: term, peers: peers, rpc: rpc, locator: locator, updateScale: 1}
}

// pullMoves repairs pointers from the move log of peer, up to the sequence number end unless a pull fails.
func (repairer *pointerRepairer) pullMoves(peer *peer, end uint64) {
	replies := repairer.learnMoves(peer, end)
	if len(replies) > 0 && len(replies[0].Moves) > maxUpdateScale*maxMovesPerUpdate {
		repairer.scheduler.Sleep(storeDelay)
	}
	for _, reply := range replies {
		sequence := reply.Sequence - uint64(len(reply.Moves))
		for moves := reply.Moves; len(moves) > 0 && !repairer.peers.isRemoved(peer.site); {
			count := min(len(moves), repairer.updateScale*maxMovesPerUpdate)
			sequence += uint64(count)
			repairer.repairPointers(peer.site, moves[:count], sequence)
			peer.pulledMoves, moves = sequence, moves[count:]
		}
	}
}

// learnMoves turns the move log of peer into hints, and returns its parts. That precedes the slow storing, because each
// request that follows a stale pointer meanwhile is forwarded or sent to every peer. The log's length bounds the result.
func (repairer *pointerRepairer) learnMoves(peer *peer, end uint64) (replies []*pb.Reply) {
	for sequence := peer.pulledMoves; sequence < end; {
		repairer.status.LocationMessageCount++
		reply := repairer.rpc.callShard(repairer.getPeerAddress(peer.site), &pb.Message{
			Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_PullMoves{PullMoves: &pb.PullMoves{AfterSequence: sequence}},
		})
		if reply.Code != pb.Code_CODE_OK || len(reply.Moves) == 0 {
			break
		}
		for index, move := range reply.Moves {
			if repairer.peers.isRemoved(peer.site) {
				return nil
			}
			if repairer.locator.learnPointer(move); (index+1)%maxMovesPerStep == 0 {
				repairer.scheduler.Sleep(stepPause)
			}
		}
		replies, sequence = append(replies, reply), reply.Sequence
	}
	return replies
}

// repairPointers stores a part of the move log of site, which ends at sequence. It skips a move that
// a hint has superseded, because the later move is in a log too.
func (repairer *pointerRepairer) repairPointers(site uint32, moves []*pb.Pointer, sequence uint64) {
	pause := updatePause * time.Duration(max(len(moves)/maxMovesPerUpdate, 1))
	moves = slices.DeleteFunc(slices.Clone(moves), repairer.locator.isSuperseded)
	update := &pb.UpdatePointers{PeerSite: site, Sequence: sequence}
	for index, stored := range repairer.view.GetPointers(moves) {
		if move := moves[index]; stored != nil && stored.Epoch < move.Epoch {
			update.Moves = append(update.Moves, move)
		}
	}
	if len(update.Moves) == 0 {
		repairer.scheduler.Sleep(stepPause)
		return
	}
	defer repairer.updateLock.Lock(repairer.scheduler)()
	// The commit counts towards the pause, so a slow log does not slow the repair twice.
	start := repairer.env.Now()
	repairer.proposeCommand(&pb.Command{Kind: &pb.Command_UpdatePointers{UpdatePointers: update}})
	commitTime := repairer.env.Now().Sub(start)
	repairer.updateScale = min(1+int(commitTime/updatePause), repairer.updateScale+1, maxUpdateScale)
	repairer.scheduler.Sleep(pause - commitTime)
}

// servePullMoves returns consecutive elements of the move log.
func (repairer *pointerRepairer) servePullMoves(pull *pb.PullMoves) *pb.Reply {
	repairer.status.LocationMessageCount++
	reply := &pb.Reply{Sequence: pull.AfterSequence}
	for {
		moves, last := repairer.view.ListMoves(reply.Sequence, maxMovesPerStep)
		if len(reply.Moves) > 0 && last != reply.Sequence+uint64(len(moves)) {
			return reply // The following elements were trimmed during the pause.
		}
		reply.Moves, reply.Sequence = append(reply.Moves, moves...), last
		if len(moves) < maxMovesPerStep || len(reply.Moves) >= maxMovesPerPull {
			return reply
		}
		repairer.scheduler.Sleep(stepPause)
	}
}

// startPull makes sure that a task pulls the move log of peer, if the pointers reflect less of it than end.
func (repairer *pointerRepairer) startPull(peer *peer, end uint64) {
	if end > peer.pulledMoves {
		repairer.pullLocks.TryGo(repairer.scheduler, peer.site, func() { repairer.pullMoves(peer, end) })
	}
}
