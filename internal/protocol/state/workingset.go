package state

import (
	"bytes"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxWorkingSetCount bounds the working sets of one directory.
const maxWorkingSetCount = 8

func makeWorkingSetKey(directory uint64, name []byte) []byte {
	return append(makeRowKey(directory, rowWorkingSet), name...)
}

// listWorkingSets returns the earliest and the latest working set of directory, which are nil if count is 0.
func (view View) listWorkingSets(directory uint64) (earliest, latest *pb.StoredWorkingSet, count int) {
	sets := listMessages[pb.StoredWorkingSet](view, makeRowKey(directory, rowWorkingSet), nil, maxWorkingSetCount)
	for _, set := range sets {
		if earliest == nil || set.Sequence < earliest.Sequence {
			earliest = set
		}
		if latest == nil || set.Sequence > latest.Sequence {
			latest = set
		}
	}
	return earliest, latest, len(sets)
}

// FindWorkingSet returns the working set of name in directory, or else the directory's latest one, or nil.
// A scene that was saved under a new version number then still finds one.
func (view View) FindWorkingSet(directory uint64, name []byte) *pb.StoredWorkingSet {
	if set := getMessage[pb.StoredWorkingSet](view, makeWorkingSetKey(directory, name)); set != nil {
		return set
	}
	_, latest, _ := view.listWorkingSets(directory)
	return latest
}

// GetLatestWorkingSet returns the working set that was stored last in directory, with Directory and IsOnly, or nil.
func (view View) GetLatestWorkingSet(directory uint64) *pb.StoredWorkingSet {
	_, latest, count := view.listWorkingSets(directory)
	if latest != nil {
		latest.Directory, latest.IsOnly = directory, count == 1
	}
	return latest
}

// storeWorkingSet drops the set if its directory has left.
func (state *machine) storeWorkingSet(command *pb.StoredWorkingSet) {
	if !state.IsOwned(command.Directory) {
		return
	}
	key := makeWorkingSetKey(command.Directory, command.Name)
	earliest, latest, count := state.listWorkingSets(command.Directory)
	if _, isReplaced := state.store.Get(key); !isReplaced && count == maxWorkingSetCount {
		state.store.Delete(makeWorkingSetKey(command.Directory, earliest.Name))
	}
	state.store.Set(key, Encode(&pb.StoredWorkingSet{Name: bytes.Clone(command.Name), Content: command.Content, Sequence: latest.GetSequence() + 1}))
}
