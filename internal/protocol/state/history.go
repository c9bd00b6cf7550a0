package state

import (
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A directory outlives many mounts. The history of a mount is deleted once it is older than both
// limits; a message would have to be in flight for that long to be applied twice.
const (
	historyRetention        = 30 * 24 * time.Hour
	historyRetainedVersions = 1000
	// historyTrimCount is the number of histories examined for each new one.
	historyTrimCount = 2
)

func (view View) getHistory(id, mount uint64) *pb.MountHistory {
	return getMessage[pb.MountHistory](view, makeHistoryKey(id, mount))
}

// FindOutcome returns the result of the mutation of origin that id coordinated, or nil if it has none.
func (view View) FindOutcome(id uint64, origin *pb.Origin) *Result {
	if origin == nil {
		return nil
	}
	history := view.getHistory(id, origin.Mount)
	for _, outcome := range history.GetOutcomes() {
		if outcome.Sequence == origin.Sequence {
			return &Result{Code: outcome.Code, Errno: syscall.Errno(outcome.Errno), Created: outcome.Created, WriteOffset: outcome.Offset, IsDuplicate: true}
		}
	}
	if isOutdated(history, origin.Sequence) {
		return makeFailure(errOutdated)
	}
	return nil
}

// confirmCommit fails unless the origin's mutation with sequence has succeeded on the fragment id.
func (edit *change) confirmCommit(id, sequence uint64) error {
	origin := &pb.Origin{Mount: edit.origin.GetMount(), Sequence: sequence}
	if earlier := edit.state.FindOutcome(id, origin); earlier == nil || earlier.Code != pb.Code_CODE_OK {
		return errFenced
	}
	return nil
}

// isOutdated reports whether the mount no longer waits for its mutation with sequence.
func isOutdated(history *pb.MountHistory, sequence uint64) bool {
	abandoned := history.GetAbandoned()
	return sequence < history.GetFloor() || abandoned != nil && sequence <= abandoned.ThroughSequence && !slices.Contains(abandoned.Unresolved, sequence)
}

// checkFloors fails if the mount has given up on the mutation and made a later one on any of its fragments.
func (edit *change) checkFloors() error {
	for _, inode := range edit.inodes {
		if edit.origin != nil && inode.isAffected && isOutdated(edit.state.getHistory(inode.Id, edit.origin.Mount), edit.origin.Sequence) {
			return errOutdated
		}
	}
	return nil
}

// recordHistory raises the origin's floor on inode and stores outcome, which may be nil.
func (edit *change) recordHistory(inode *pb.Inode, outcome *pb.Outcome) {
	origin := edit.origin
	history := edit.state.getHistory(inode.Id, origin.Mount)
	if history == nil {
		history = new(pb.MountHistory)
		edit.trimHistories(inode)
	}
	history.Floor, history.TimeNs, history.Version = max(history.Floor, origin.Floor), edit.timeNs, inode.Version
	if origin.Abandoned.GetThroughSequence() > history.Abandoned.GetThroughSequence() {
		history.Abandoned = origin.Abandoned
	}
	if history.Abandoned.GetThroughSequence() < history.Floor {
		history.Abandoned = nil
	}
	history.Outcomes = slices.DeleteFunc(history.Outcomes, func(old *pb.Outcome) bool {
		// An origin knows nothing of later mutations, so it may not delete their outcomes.
		return old.Sequence < origin.Floor && !slices.Contains(origin.Abandoned.GetUnconfirmed(), old.Sequence)
	})
	if outcome != nil {
		history.Outcomes = append(history.Outcomes, outcome)
	}
	edit.state.store.Set(makeHistoryKey(inode.Id, origin.Mount), Encode(history))
}

// recordHistories records a successful change. coordinator is the fragment that stores outcome, or 0.
func (edit *change) recordHistories(coordinator uint64, outcome *pb.Outcome) {
	for _, inode := range edit.inodes {
		switch {
		case edit.origin == nil || inode.isPurged || !inode.isAffected:
		case inode.Id == coordinator:
			edit.recordHistory(inode.Inode, outcome)
		case inode.Id != edit.created:
			edit.recordHistory(inode.Inode, nil)
		}
	}
}

// trimHistories examines the histories that follow the origin's. Mount IDs are random, so over time
// this visits all of them.
func (edit *change) trimHistories(inode *pb.Inode) {
	if !fragment.IsDirectory(inode.Id) || inode.Version < historyRetainedVersions {
		return
	}
	var expired [][]byte
	examinedCount := 0
	edit.state.store.Scan(makeRowKey(inode.Id, rowHistory), makeHistoryKey(inode.Id, edit.origin.Mount), func(key, value []byte) bool {
		history := decodeRow[pb.MountHistory](value)
		if time.Duration(edit.timeNs-history.TimeNs) > historyRetention && inode.Version-history.Version > historyRetainedVersions {
			expired = append(expired, slices.Clone(key))
		}
		examinedCount++
		return examinedCount < historyTrimCount
	})
	for _, key := range expired {
		edit.state.store.Delete(key)
	}
}
