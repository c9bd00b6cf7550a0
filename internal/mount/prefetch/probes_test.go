package prefetch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

// recordingNameReplayer has the names that have failed and those that were replayed, by directory.
type recordingNameReplayer struct {
	failed   map[uint64][]workingset.NameBlock
	replayed map[uint64][]string
}

func (recordingNameReplayer) ExpectUses([]uint64) {}

func (replayer recordingNameReplayer) ListMissingNames(directory uint64) []workingset.NameBlock {
	return slices.Clone(replayer.failed[directory])
}

func (replayer recordingNameReplayer) ReplayMissingNames(directory uint64, names []workingset.NameBlock) bool {
	replayer.replayed[directory] = append(replayer.replayed[directory], workingset.ListNames(names)...)
	return true
}

func TestNamesThatFailedForTwoWildcardsAreReplayedForTheOthers(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	replayer := recordingNameReplayer{map[uint64][]workingset.NameBlock{}, map[uint64][]string{}}
	sim.plan.nameReplayer = replayer
	scene := "other/map.<N>.tx "
	for _, name := range []string{"a/color.1.tx", "b/color.1.tx", "b/color.2.tx", "c/color.1.tx", "d/color.1.tx", "d/color.3.tx", "other/map.1.tx"} {
		sim.addFile("shot/"+name, 1<<17)
		scene += fmt.Sprintf("%c/color.<N>.tx ", name[0])
	}
	sim.addText("shot/scene", scene)
	sim.runProcess(1, 1, []operation{{"shot/scene", wholeFile, 5 * roundTrip}})
	failLookups := func(directoryName string, names ...string) {
		directory := sim.ids["shot/"+directoryName]
		for _, name := range names {
			series, number := workingset.ParseName(name)
			replayer.failed[directory] = workingset.AddName(replayer.failed[directory], series, number)
		}
		sim.plan.observeAccess(&Access{Kind: KindLookup, Directory: directory, time: sim.now})
		sim.isChanged = true
		sim.runFor(5 * tick)
	}
	failLookups("a", "color.2.tx", "color.3.tx", "color.4.tx", "color.only-here")
	failLookups("b", "color.3.tx", "color.4.tx")
	if len(replayer.replayed) > 0 {
		t.Fatalf("replayed %v before the probes of two directories were complete", replayer.replayed)
	}
	failLookups("c", "color.2.tx")
	failLookups("a")
	for directoryName, expected := range map[string][]string{"d": {"color.2.tx", "color.4.tx"}, "other": nil} {
		if actual := replayer.replayed[sim.ids["shot/"+directoryName]]; !slices.Equal(actual, expected) {
			t.Errorf("replayed %q in %q, expected %q", actual, directoryName, expected)
		}
	}
}

func TestNamesThatFailedInARecordedSetAreReplayedForNewWildcards(t *testing.T) {
	t.Parallel()
	sim := newModel(newFileSystem())
	replayer := recordingNameReplayer{replayed: map[uint64][]string{}}
	sim.plan.nameReplayer, sim.plan.now = replayer, sim.now
	set := new(workingset.Set)
	for _, name := range []string{"earlier/a", "earlier/b"} {
		series, number := workingset.ParseName("color.2.tx")
		set.AddMember(workingset.Member{ID: sim.addFile(name, -1)}).MissingNames = workingset.AddName(nil, series, number)
	}
	sim.plan.startReplay(setKey{sim.ids["earlier"], "scene"}, set)
	sim.addFile("shot/c/color.1.tx", 1<<17)
	sim.addText("shot/scene", "c/color.<N>.tx")
	sim.runProcess(1, 1, []operation{{"shot/scene", wholeFile, 5 * roundTrip}})
	if actual := replayer.replayed[sim.ids["shot/c"]]; !slices.Equal(actual, []string{"color.2.tx"}) {
		t.Errorf("replayed %q, expected the name that the set has in two directories", actual)
	}
}
