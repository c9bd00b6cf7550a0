package prefetch

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// fakeNameReplayer has one missing name in each directory, and rejects the first attempt to replay it.
type fakeNameReplayer struct{ attemptCounts map[uint64]int }

func (fakeNameReplayer) ExpectUses([]uint64) {}

func (fakeNameReplayer) ListMissingNames(uint64) []workingset.NameBlock {
	return workingset.AddName(nil, workingset.Series{Prefix: "missing"}, 0)
}

func (replayer fakeNameReplayer) ReplayMissingNames(directory uint64, _ []workingset.NameBlock) bool {
	replayer.attemptCounts[directory]++
	return replayer.attemptCounts[directory] > 1
}

func TestMissingNamesOfEachDirectoryAreReplayedUntilTheyAreAccepted(t *testing.T) {
	t.Parallel()
	fs, assets := buildLibrary(100), rand.New(rand.NewPCG(2, 0)).Perm(100)
	first := newModel(fs)
	first.plan.nameReplayer = fakeNameReplayer{}
	first.loadScene(1, "show/shots/a/scene", assets)
	first.runFor(2 * recordingPause)

	replayer := fakeNameReplayer{attemptCounts: map[uint64]int{}}
	second := newModel(fs)
	second.plan.nameReplayer = replayer
	second.loadScene(1, "show/shots/a/scene", assets)
	maps.DeleteFunc(replayer.attemptCounts, func(_ uint64, count int) bool { return count != 2 })
	if acceptedCount := len(replayer.attemptCounts); acceptedCount < 3*len(assets) {
		t.Errorf("the names of %d directories were offered exactly twice, expected at least %d", acceptedCount, 3*len(assets))
	}
}

// rejectingReplayer lacks an ancestor of each directory.
type rejectingReplayer struct{ fakeNameReplayer }

func (replayer rejectingReplayer) ReplayMissingNames(directory uint64, _ []workingset.NameBlock) bool {
	replayer.attemptCounts[directory]++
	return false
}

func TestRejectedNamesAreOfferedLessAndLessOften(t *testing.T) {
	const directory, roundCount = 3, 1000
	replayer := rejectingReplayer{fakeNameReplayer{map[uint64]int{}}}
	plan, running := newModel(buildLibrary(1)).plan, &replay{}
	plan.nameReplayer = replayer
	running.names.waiting = []*waitingNames{{replayedMember: &replayedMember{Member: &workingset.Member{ID: directory}, inode: &pb.Inode{}, isLoaded: true}}}
	for range roundCount {
		plan.now = plan.now.Add(time.Millisecond)
		plan.replayMissingNames(running)
	}
	if count := replayer.attemptCounts[directory]; count < 4 || count > 12 {
		t.Errorf("%d rounds in one second have made %d offers, expected 4 to 12", roundCount, count)
	}
}
