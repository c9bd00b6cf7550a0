package protosim

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// tinyPaging makes a directory of two entries large, and gives each entry its own step, page, batch and request.
var tinyPaging = shard.PagingLimits{StepLength: 1, BatchLength: 1, MaxWholeLength: 1, PageBytes: 1, CopyBytes: 1}

// maxStepDuration lets commands be applied between two steps of a scan.
const maxStepDuration = 5 * time.Millisecond

// delayNextStep returns when a leader whose timers are due at deadline runs them. Only tiny steps take time.
func (sim *simulation) delayNextStep(deadline, now clock.Instant) clock.Instant {
	if sim.paging.StepLength == 0 || deadline > now {
		return deadline
	}
	return now.Add(sim.drawDuration(maxStepDuration))
}

// countPaging counts the commands that show that a run has copied entries.
func (sim *simulation) countPaging(command *pb.Command, released []uint64) {
	if command.GetDiscardEntryCopy().GetAttempt() != 0 {
		sim.counts["abandoned copy"]++
	}
	for _, candidate := range command.GetRelease().GetCandidates() {
		if candidate.EntryDelta != nil && !slices.Contains(released, candidate.Fragment) {
			sim.counts["defeated release of a copy"]++
		}
		if candidate.EntryDelta != nil && slices.Contains(released, candidate.Fragment) {
			sim.counts["release of a copy"]++
			sim.counts["entry in a delta"] += len(candidate.EntryDelta.Entries)
		}
	}
}

// findStrayEntries returns an error if the shard has entries of a directory that it does not own.
func (group *group) findStrayEntries() error {
	for _, id := range group.site.sim.model.ids {
		if !group.view.IsOwned(id) && (group.view.GetEntryCopy(id) != nil || len(group.view.ListEntries(id)) > 0) {
			return fmt.Errorf("a copy of the entries of %s remains", fragment.Format(id))
		}
	}
	return nil
}

func TestRandomPaging(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	runInParallel(t, (*seedCount+1)/2, func(index uint64) error {
		seed := *firstSeed + index
		selected := getProfile(seed)
		switch seed % 5 {
		case 0:
			selected = addSealing(selected)
		case 1:
			selected = profile{"site loss", true, runSiteLoss}
		}
		sim, err := runSimulation(seed, getTraceOutput(), func(sim *simulation) {
			sim.paging = tinyPaging
			sim.runWorkload(selected)
		})
		if err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, selected.name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, name := range []string{"abandoned copy", "release of a copy", "entry in a delta"} {
			counts[name] += sim.counts[name]
		}
		return nil
	})
	t.Log(counts)
}

func (mount *mount) addFiles(directory uint64, count int) {
	mount.runTask(func() {
		for index := range count {
			mount.createFragment(subject{directory, fmt.Sprint("file", index)}, syscall.S_IFREG)
		}
	})
}

func newPagedFixture(sim *simulation) *fixture {
	sim.paging = tinyPaging
	created := newFixture(sim)
	created.mounts[0].addFiles(created.source, 1)
	sim.waitForSettlement()
	return created
}

func TestFaultAtEachStepOfLargeHandoff(t *testing.T) {
	runAtEachStepOf(t, newPagedFixture, []uint32{1, 2}, func(fixture *fixture) {
		mover := fixture.mounts[0]
		mover.startTask(func() { mover.moveFragments(2, fixture.source) })
	})
}

// startLargeDirectory returns a directory of site 1 with entryCount files, and a mount of each of two sites.
func (sim *simulation) startLargeDirectory(paging shard.PagingLimits, entryCount int) (directory uint64, near, far *mount) {
	sim.paging, sim.forbidsErrors = paging, true
	sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: longOneWayDelay})
	near, far = sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
	directory, _ = near.createPopulated("source")
	near.addFiles(directory, entryCount-1)
	sim.runFor(5 * time.Second)
	return directory, near, far
}

func TestColdListingTakesASecondRoundTripOnlyIfItIsPaged(t *testing.T) {
	paging := shard.PagingLimits{StepLength: 8, BatchLength: 8, MaxWholeLength: 20, PageBytes: 64, CopyBytes: 64}
	for entryCount, expected := range map[int]time.Duration{20: 1, 21: 2, 48: 2} {
		runScenario(t, func(sim *simulation) {
			directory, _, far := sim.startLargeDirectory(paging, entryCount)
			duration := far.measureTask(func() { far.readFragment(directory, query{list: true}) })
			if _, isCached := far.readCached(directory, query{list: true}); duration/longRoundTrip != expected || !isCached {
				sim.reportViolation("a listing of %d entries took %v and isCached is %t, expected %d round trips and a lease", entryCount, duration, isCached, expected)
			}
		})
	}
}

// The model checks that each listing is the directory's state at one instant of its call.
func TestChangingDirectoryIsListedAndMoved(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory, near, far := sim.startLargeDirectory(shard.PagingLimits{StepLength: 4, BatchLength: 2, MaxWholeLength: 4, PageBytes: 64, CopyBytes: 512}, 60)
		isStopped, writer := false, sim.startMount(1, largeCacheBytes)
		for _, name := range []string{"a", "file30", "z"} {
			writer.startTask(func() {
				for !isStopped {
					writer.removeEntry(subject{directory, name})
					writer.createFragment(subject{directory, name}, syscall.S_IFREG)
				}
			})
		}
		for range 10 {
			for _, reader := range []*mount{near, far} {
				reader.checkDuration("the listing", 4*longRoundTrip, func() { reader.readFragment(directory, query{list: true}) })
			}
		}
		near.runTask(func() { near.requestMove([]uint64{directory}, 2, true) })
		if isStopped = true; sim.findOwner(directory) != 2 || sim.counts["entry in a delta"] == 0 {
			sim.reportViolation("site %d owns the directory and its delta had %d entries, expected site 2 and some", sim.findOwner(directory), sim.counts["entry in a delta"])
		}
		if count := sim.counts["defeated release of a copy"]; count > 0 {
			sim.reportViolation("changes defeated %d releases, expected site 2 to get the directory with the first", count)
		}
		sim.waitForSettlement()
	})
}

func TestSourceRestoresALargeDirectoryOfALostDestination(t *testing.T) {
	for name, isLoan := range map[string]bool{"in transfer": false, "on loan": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				directory, _, far := sim.startLargeDirectory(tinyPaging, 4)
				sim.forbidsErrors = false
				sim.network.isDropped = func(message *pb.Message) bool { return message.GetDeliver() != nil && !isLoan }
				if isLoan {
					sim.lendFragments(directory)
				} else {
					far.runTask(func() { far.requestMove([]uint64{directory}, 2, false) })
					if sim.runFor(10 * time.Second); sim.counts["release of a copy"] != 1 {
						sim.reportViolation("%d copies were released, expected 1", sim.counts["release of a copy"])
					}
				}
				sim.destroySite(sim.getSite(2))
				report := sim.repairWithHook(func(time.Duration) {})
				if len(report.Lost)+len(report.Rebuilt)+len(report.Relinked) > 0 || !slices.Equal(report.Reclaimed, []string{"/source"}) {
					sim.reportViolation("the report is %+v, expected only /source, as reclaimed", report)
				}
			})
		})
	}
}

func TestDestinationKeepsTheCopyOfADirectoryInTransfer(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory, near, _ := sim.startLargeDirectory(tinyPaging, 4)
		sim.network.isDropped = func(message *pb.Message) bool { return message.GetDeliver() != nil }
		near.runTask(func() { near.requestMove([]uint64{directory}, 2, false) })
		sim.runFor(5 * time.Second)
		sim.forbidsErrors = false
		crashNode(sim.getSite(1).groups[0].leader.node) // The next leader does not know the copy.
		sim.runFor(15 * time.Second)
		sim.network.isDropped = nil
		if sim.waitForSettlement(); sim.findOwner(directory) != 2 {
			sim.reportViolation("site %d owns the directory, expected site 2", sim.findOwner(directory))
		}
	})
}
