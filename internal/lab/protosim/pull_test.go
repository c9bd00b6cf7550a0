package protosim

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestPullBringsTheDirectoryRightBehindTheReply(t *testing.T) {
	for _, hasThirdReader := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: longOneWayDelay})
			owner, writer, reader := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes), sim.startMount(3, largeCacheBytes)
			directory, _ := owner.createPopulated("source")
			sim.runFor(10 * time.Second)
			writer.runTask(func() {
				writer.readFragment(directory, query{list: true})
				writer.saveByRename(directory, "a", true)
			})
			maxDuration := longRoundTrip * 3 / 2
			if hasThirdReader {
				maxDuration += longRoundTrip
				reader.runTask(func() { reader.readFragment(directory, query{name: "a"}) })
			}
			if duration := writer.measureTask(func() { writer.saveByRename(directory, "a", true) }); duration > maxDuration {
				sim.reportViolation("the second save took %v with hasThirdReader %t, expected at most %v", duration, hasThirdReader, maxDuration)
			}
		})
	}
}

// saveByRename creates a temporary file in directory, writes it, changes its mode and renames it to name. It returns the file.
func (mount *mount) saveByRename(directory uint64, name string, isInline bool) uint64 {
	create := &pb.Create{Directory: directory, Name: []byte(name + ".tmp"), Mode: syscall.S_IFREG | 0o644, AcquireWrite: true}
	file := mount.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Create{Create: create}}).Created
	unlock := mount.lockSubjects(subject{file, subjectContent})
	pending := &buffer{file: file, fence: 1}
	mount.addWrite(pending, write{}, isInline)
	mount.commitBuffer(pending, true)
	unlock()
	mount.setAttributes(file, &pb.SetAttributes{Mode: new(uint32(0o600))})
	mount.renameEntry(subject{directory, name + ".tmp"}, subject{directory, name}, false)
	return file
}

func TestSaveByRenameMovesOnlyItsFileAndTheThirdIsLocal(t *testing.T) {
	for _, isInline := range []bool{true, false} {
		for _, pause := range []time.Duration{0, 10 * time.Minute} {
			runPlacementScenario(t, func(fixture *placementFixture) {
				far, saved := fixture.far, uint64(0)
				far.runTask(func() { far.readFragment(fixture.directory, query{list: true}) })
				checkSave := func(maxDuration time.Duration) {
					far.checkDuration("the save", maxDuration, func() { saved = far.saveByRename(fixture.directory, "8", isInline) })
				}
				checkSave(longRoundTrip * 7 / 2)
				if fixture.files = fixture.files[:9]; pause > 0 {
					fixture.requireMoved("after one save", saved)
				}
				fixture.runFor(pause)
				checkSave(longRoundTrip * 7 / 2)
				fixture.runFor(pause)
				checkSave(longRoundTrip / 2)
				fixture.requireMoved("after three saves", fixture.directory, saved)
			})
		}
	}
}

func TestSecondMountOfAFarmPullsTheDirectoryWithItsSmallFiles(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		for index, machine := range []*mount{fixture.far, fixture.startMount(2, largeCacheBytes)} {
			machine.runTask(func() {
				machine.createFragment(subject{fixture.directory, fmt.Sprint("frame", index)}, syscall.S_IFREG)
			})
		}
		fixture.requireMoved("after two frames", slices.Concat([]uint64{fixture.directory}, fixture.files[1:])...)
	})
}

func TestWriteLeaseForAPageFaultPullsNothing(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		far := fixture.far
		far.isMapping = true
		far.runTask(func() { far.writeFile(fixture.files[1], false, func(*buffer) *pb.Reply { return nil }) })
		fixture.runFor(2 * time.Second)
		fixture.requireOwner(1, "after a page fault")
	})
}

func TestLookupThatCrossesAnotherMountsCreateCostsItsOwnCreateNoRecall(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		first, second := fixture.far, fixture.startMount(2, largeCacheBytes)
		first.runTask(func() { first.readFragment(fixture.directory, query{list: true}) })
		second.runTask(func() { second.readFragment(fixture.files[1], query{}) })
		first.startTask(func() { first.createFragment(subject{fixture.directory, "frame1"}, syscall.S_IFREG) })
		fixture.runFor(longOneWayDelay / 2)
		second.checkDuration("the lookup and the create", longRoundTrip*5/2, func() {
			second.readFragment(fixture.directory, query{name: "frame2"})
			second.createFragment(subject{fixture.directory, "frame2"}, syscall.S_IFREG)
		})
	})
}
