package prefetch

import (
	"slices"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

// A reference with a wildcard does not say which files exist, so many applications probe a fixed range of names for it. Names that
// have failed in two directories of such references will probably be looked up in the others too, and are passed to the NameReplayer.

// maxProbeBatchCount bounds how often the directories of one follower are given further names.
const maxProbeBatchCount = 16

// probedDirectory is a directory in which references with wildcards end.
type probedDirectory struct {
	id uint64
	// prefixes are the starts of their last components.
	prefixes []string
	// batchCount is the number of probePredictor.batches that it has been given.
	batchCount int
}

// probePredictor is the part of a follower that predicts failed lookups. The zero value is empty.
type probePredictor struct {
	// directories is in the order of discovery, which is about that of use.
	directories []*probedDirectory
	byID        map[uint64]*probedDirectory
	// recent has the last directories with a failed lookup, the latest first. The probes of that one may be incomplete.
	recent [3]uint64
	// batches are disjoint. isPending states that a directory has not been given all of them.
	batches   [][]workingset.NameBlock
	isPending bool
}

func (predictor *probePredictor) addPrefix(directory uint64, prefix string) {
	probed := predictor.byID[directory]
	if probed == nil {
		if predictor.byID == nil {
			predictor.byID = map[uint64]*probedDirectory{}
		}
		probed = &probedDirectory{id: directory}
		predictor.directories, predictor.byID[directory] = append(predictor.directories, probed), probed
	}
	if !slices.Contains(probed.prefixes, prefix) {
		probed.prefixes, probed.batchCount, predictor.isPending = append(probed.prefixes, prefix), 0, true
	}
}

// observeFailedLookup adds a batch if the two previous directories have series of missing names in common that no batch has.
func (predictor *probePredictor) observeFailedLookup(directory uint64, replayer NameReplayer) {
	recent := &predictor.recent
	if predictor.byID[directory] == nil || directory == recent[0] {
		return
	}
	if *recent = [3]uint64{directory, recent[0], recent[1]}; recent[2] == 0 {
		return
	}
	predictor.addBatch(predictor.appendCommonNames(nil, replayer.ListMissingNames(recent[1]), replayer.ListMissingNames(recent[2])))
}

// appendCommonNames adds to batch those names of the blocks that have failed in both first and second which no batch has.
func (predictor *probePredictor) appendCommonNames(batch, first, second []workingset.NameBlock) []workingset.NameBlock {
	for _, block := range first {
		otherNumbers := workingset.GetNumbers(second, block)
		if otherNumbers&block.Numbers == 0 || len(batch) == workingset.MaxNameBlockCount {
			continue
		}
		// A name that exists in one of the two has not failed there, so the batch has the union.
		block.Numbers = (block.Numbers | otherNumbers) &^ workingset.GetNumbers(batch, block)
		for _, known := range predictor.batches {
			block.Numbers &^= workingset.GetNumbers(known, block)
		}
		if block.Numbers != 0 {
			batch = append(batch, block)
		}
	}
	return batch
}

func (predictor *probePredictor) addBatch(batch []workingset.NameBlock) {
	if len(batch) > 0 && len(predictor.batches) < maxProbeBatchCount {
		predictor.batches, predictor.isPending = append(predictor.batches, batch), true
	}
}

// addRecordedNames adds what has failed in consecutive directories of set. A related scene's names are thus
// looked up while the application is still opening its other files.
func (predictor *probePredictor) addRecordedNames(set *workingset.Set) {
	var batch, previous []workingset.NameBlock
	for _, access := range set.Accesses {
		if names := access.Member.MissingNames; len(names) > 0 {
			batch, previous = predictor.appendCommonNames(batch, names, previous), names
		}
	}
	predictor.addBatch(batch)
}

// replayProbes passes the new batches to the NameReplayer, for each directory whose references they match.
func (plan *planner) replayProbes(predictor *probePredictor) {
	if !predictor.isPending {
		return
	}
	predictor.isPending = false
	for _, probed := range predictor.directories {
		names := slices.DeleteFunc(slices.Concat(predictor.batches[probed.batchCount:]...), func(block workingset.NameBlock) bool {
			return !slices.ContainsFunc(probed.prefixes, func(prefix string) bool { return strings.HasPrefix(block.Prefix, prefix) })
		})
		if probed.batchCount = len(predictor.batches); len(names) == 0 {
			continue
		}
		for _, entry := range plan.view.GetCached(probed.id).Entries { // A replay ends at the first name that exists.
			workingset.RemoveName(names, string(entry.Name))
		}
		plan.nameReplayer.ReplayMissingNames(probed.id, names) // After a rejection the application looks them up by itself.
	}
}
