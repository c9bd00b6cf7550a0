package placement

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// History describes the moves of a fragment to a site that asks for it.
//
// A takeover is speculative until the fragment's directory is changed at the destination. Until then, its dwell time holds only against
// takeovers of a tree that is at least as wide. Moves still end: each one that skips a dwell time is a takeover of a deeper tree, or is not speculative.
type History struct {
	// LastMove may be nil.
	LastMove   *pb.MoveRecord
	WallTimeNs int64
	// IsSpeculative states that LastMove was a takeover, and that no other site than the asking one has changed the directory since.
	IsSpeculative bool
}

// GetAge returns the time since the last move.
func (history History) GetAge() time.Duration {
	return time.Duration(history.WallTimeNs - history.LastMove.GetTimeNs()).Abs()
}

// hasSpeculativeDwell excludes a first move. Its dwell time is short, and lets the trackers detect two sites that have started together.
func (history History) hasSpeculativeDwell() bool {
	return history.IsSpeculative && history.LastMove.ReversalCount > 1
}

// GetDwell returns how long a demand must last to move the fragment, and the reversal count of that move, which omits speculative moves.
func (history History) GetDwell() (dwell time.Duration, reversalCount uint32) {
	dwell, reversalCount = GetDwell(history.LastMove, history.WallTimeNs)
	if history.hasSpeculativeDwell() {
		return BaseDwell, reversalCount - min(history.LastMove.Speculation.MoveCount, reversalCount-1)
	}
	return dwell, reversalCount
}

// IsPullable reports whether the fragment has stayed long enough for the takeover of a tree at treeDepth, or for a Pull if that is 0.
func (history History) IsPullable(treeDepth uint32) bool {
	isNarrower := treeDepth == 0 || treeDepth > history.LastMove.GetSpeculation().GetTreeDepth()
	if history.hasSpeculativeDwell() && isNarrower {
		return history.GetAge() >= BaseDwell
	}
	return IsPullable(history.LastMove, history.WallTimeNs)
}

// MakeCandidate returns the automatic move of the fragment id. treeDepth is 0 unless that is a takeover.
func (history History) MakeCandidate(id uint64, treeDepth uint32, reason string) *pb.ReleaseCandidate {
	candidate := &pb.ReleaseCandidate{Fragment: id, Reason: reason}
	if treeDepth == 0 {
		_, candidate.ReversalCount = history.GetDwell()
		return candidate
	}
	_, candidate.ReversalCount = GetDwell(history.LastMove, history.WallTimeNs)
	candidate.Speculation = &pb.Speculation{TreeDepth: treeDepth, MoveCount: 1}
	if history.IsSpeculative {
		candidate.Speculation.MoveCount = min(history.LastMove.Speculation.MoveCount+1, candidate.ReversalCount)
	}
	return candidate
}
