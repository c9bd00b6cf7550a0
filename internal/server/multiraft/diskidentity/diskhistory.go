package diskidentity

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxRunCount bounds a DiskHistory.
const maxRunCount = 256

// DiskHistory is the sequence of states that a disk has been in. Run IDs are random, so two continuations
// of one disk differ however far each has advanced.
type DiskHistory struct {
	Incarnation, Generation uint64
	// Runs are those of Incarnation, oldest first.
	Runs []*pb.RaftRun
}

// DiskPosition is one state of a disk.
type DiskPosition struct{ Incarnation, RunID, Generation uint64 }

// IsEmpty reports whether no node has joined a site with the disk.
func (history DiskHistory) IsEmpty() bool { return history.Incarnation == EmptyIncarnation }

// ContainsPosition reports whether the disk has passed through position, or has replaced the disk that did.
// It assumes so for a position before its first run.
func (history DiskHistory) ContainsPosition(position DiskPosition) bool {
	if history.Incarnation != position.Incarnation {
		return history.Incarnation > position.Incarnation
	}
	if position.Generation > history.Generation {
		return false
	}
	for _, run := range slices.Backward(history.Runs) {
		if run.StartGeneration < position.Generation {
			return run.Id == position.RunID
		}
	}
	return true
}

func appendRun(runs []*pb.RaftRun, id, startGeneration uint64) []*pb.RaftRun {
	return append(slices.Clone(runs[max(0, len(runs)+1-maxRunCount):]), &pb.RaftRun{Id: id, StartGeneration: startGeneration})
}

// DiskAssessment is what a node knows about its disk without its peers. The zero value says nothing.
type DiskAssessment struct {
	// IsCurrent means that the node has served from no other disk since this one. Only a peer that has seen it serve from a later state overrules that.
	IsCurrent bool
	// IsSuspect means that the disk is a copy, or IsBehind.
	IsSuspect bool
	// IsBehind means that the disk lacks something that the node has served.
	IsBehind bool
	// IsEmptied means that the disk is empty, and may replace one that has served. It founds no site before Machine.AcceptDisk.
	IsEmptied bool
}
