package state

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// moveLogLength bounds the log of fragments that were installed or deleted at this shard. Peers
// pull it to repair their pointers in bulk.
const moveLogLength = 1 << 17

func (state *machine) appendMove(pointer *pb.Pointer) {
	sequence := state.advanceCounter(counterMoveLogEnd, 0, 1)
	state.store.Set(makeKey(tableMoveLog, sequence), Encode(pointer))
	if sequence <= moveLogLength {
		return
	}
	oldestKey := makeKey(tableMoveLog, sequence-moveLogLength)
	if oldest := getMessage[pb.Pointer](state.View, oldestKey); oldest.Site == 0 {
		state.store.Delete(makeKey(tablePointer, oldest.Fragment))
	}
	state.store.Delete(oldestKey)
}

// updatePointers changes only pointers that exist: a missing one at the home means deletion, and a
// late move record must not revive it. The moves of one fragment are in epoch order, so the last wins.
func (state *machine) updatePointers(command *pb.UpdatePointers) {
	if state.isRemoved(command.PeerSite) {
		return
	}
	for index, stored := range state.GetPointers(command.Moves) {
		switch move := command.Moves[index]; {
		case stored == nil || stored.Epoch >= move.Epoch:
		case move.Site == 0:
			state.store.Delete(makeKey(tablePointer, move.Fragment))
		default:
			state.store.Set(makeKey(tablePointer, move.Fragment), Encode(move))
		}
	}
	state.setCounter(counterPulledMoves, command.PeerSite, max(command.Sequence, state.GetPulledMoves(command.PeerSite)))
}

// GetMoveLogEnd returns the sequence number of the last element of the move log.
func (view View) GetMoveLogEnd() uint64 { return view.getCounter(counterMoveLogEnd, 0) }

// ListMoves returns up to limit retained elements of the move log above after, and the sequence
// number of the last one.
func (view View) ListMoves(after uint64, limit int) (moves []*pb.Pointer, last uint64) {
	if end := view.GetMoveLogEnd(); end > moveLogLength {
		after = max(after, end-moveLogLength)
	}
	moves = listMessages[pb.Pointer](view, makeKey(tableMoveLog), makeKey(tableMoveLog, after+1), limit)
	return moves, after + uint64(len(moves))
}

// GetPulledMoves returns how much of the move log of peer the stored pointers reflect.
func (view View) GetPulledMoves(peer uint32) uint64 { return view.getCounter(counterPulledMoves, peer) }
