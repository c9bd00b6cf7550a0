package protosim

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// writeFrame walks to name in directory as the kernel does, creates it, and saves one extent. It returns the file, or 0 after a failure.
func (mount *mount) writeFrame(directory uint64, name string) uint64 {
	mount.readFragment(directory, query{isWalk: true})
	mount.readFragment(directory, query{name: name, isWalk: true})
	create := &pb.Create{Directory: directory, Name: []byte(name), Mode: syscall.S_IFREG | 0o644, AcquireWrite: true}
	file := mount.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Create{Create: create}}).Created
	if file != 0 {
		defer mount.lockSubjects(subject{file, subjectContent})()
		pending := &buffer{file: file, fence: 1}
		mount.addWrite(pending, write{}, false)
		mount.commitBuffer(pending, true)
	}
	return file
}

// runFarm has machineCount mounts of site 2 write one frame each, startInterval apart. It returns
// their sorted durations, and the number of files that site 1 has created.
func (fixture *placementFixture) runFarm(machineCount int, startInterval time.Duration) (durations []time.Duration, remoteCount int) {
	machines := make([]*mount, machineCount)
	for index := range machines {
		machine := fixture.startMount(2, largeCacheBytes)
		machine.runTask(func() { machine.readFragment(fixture.directory, query{list: true}) })
		machines[index] = machine
	}
	for index, machine := range machines {
		machine.startTask(func() {
			machine.scheduler.Sleep(time.Duration(index) * startInterval)
			startTime := fixture.loop.GetElapsedTime()
			if fragment.GetHome(machine.writeFrame(fixture.directory, fmt.Sprint("frame", index))) != 2 {
				remoteCount++
			}
			durations = append(durations, fixture.loop.GetElapsedTime()-startTime)
		})
	}
	fixture.waitForIdleMounts()
	slices.Sort(durations)
	return durations, remoteCount
}

func TestFarmWaitsOneRoundTripForItsDirectory(t *testing.T) {
	const machineCount = 100
	for _, hasThirdReader := range []bool{false, true} {
		for _, startInterval := range []time.Duration{0, time.Millisecond, 5 * time.Millisecond, 40 * time.Millisecond} {
			runPlacementScenario(t, func(fixture *placementFixture) {
				if reader := fixture.startMount(3, largeCacheBytes); hasThirdReader {
					reader.runTask(func() { reader.readFragment(fixture.directory, query{list: true}) })
				}
				durations, remoteCount := fixture.runFarm(machineCount, startInterval)
				maxDuration := longRoundTrip * 3 / 2
				if hasThirdReader {
					maxDuration += longRoundTrip
				}
				t.Logf("hasThirdReader %t, startInterval %v: median %v, p95 %v", hasThirdReader, startInterval, durations[machineCount/2], durations[machineCount*95/100])
				if slowest := durations[machineCount-1]; slowest > maxDuration || remoteCount > 2 {
					fixture.reportViolation("with hasThirdReader %t and startInterval %v, the slowest frame took %v and site 1 created %d files, expected at most %v and 2",
						hasThirdReader, startInterval, slowest, remoteCount, maxDuration)
				}
			})
		}
	}
}

func TestFarmPullsTheNewLogOfAWatchingOwnerButNotItsOldFiles(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		owner, directory, log := fixture.owner, fixture.directory, uint64(0)
		fixture.runFor(11 * time.Minute)
		owner.runTask(func() { log = owner.createFragment(subject{directory, "render.log"}, syscall.S_IFREG) })
		owner.session.AddUsage(fragment.GetShard(directory), &pb.Usage{Directory: directory, OwnerSite: 1, PassiveUses: 100})
		fixture.runFor(2 * time.Second)
		fixture.runFarm(2, 0)
		if site := fixture.findOwner(log); site != 2 {
			fixture.reportViolation("site %d owns the log after the first frames, expected site 2", site)
		}
		fixture.requireMoved("after the first frames", directory, log)
	})
}

func TestPermissionChecksInASharedDirectoryNeedNoRequestUntilAChmod(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 1, shardCount: 1})
		directory := &changingDirectory{sim: sim}
		walker, writers := sim.startMount(1, largeCacheBytes), []*mount{sim.startMount(1, largeCacheBytes), sim.startMount(1, largeCacheBytes)}
		directory.id, _ = writers[0].createPopulated("renders")
		var missCount uint64
		for round := range 20 {
			directory.writer = writers[round%2]
			directory.addName()
			missCount = directory.countWalkMisses(walker)
		}
		if missCount > 0 {
			sim.reportViolation("%d of 3 permission checks after another mount's create took a request, expected none", missCount)
		}
		writers[0].runTask(func() { writers[0].setAttributes(directory.id, &pb.SetAttributes{Mode: new(uint32(0o700))}) })
		directory.countWalkMisses(walker)
	})
}

func TestPrefetchBetweenTwoCreatesCostsNoRecall(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		first, second := fixture.far, fixture.startMount(2, largeCacheBytes)
		first.runTask(func() { first.readFragment(fixture.directory, query{list: true}) })
		second.runTask(func() { second.readFragment(fixture.files[1], query{}) })
		first.startTask(func() { first.writeFrame(fixture.directory, "frame1") })
		fixture.runFor(longOneWayDelay / 4)
		second.startTask(func() {
			_, _ = second.session.Load(context.Background(), &pb.Load{Fragments: []uint64{fixture.directory}}, pb.Class_CLASS_PREFETCH)
		})
		fixture.runFor(longOneWayDelay / 4)
		second.checkDuration("the second frame", longRoundTrip*3/2, func() { second.writeFrame(fixture.directory, "frame2") })
	})
}

// The owner applies each change half a round trip before the changing site learns of it. Its mount reads the result in between.
func TestWalkUnderAKeptLeaseIsLocalUnlessTheChangeAffectsIt(t *testing.T) {
	for _, changesMode := range []bool{false, true} {
		runPlacementScenario(t, func(fixture *placementFixture) {
			changer, walker, directory := fixture.far, fixture.startMount(2, largeCacheBytes), fixture.directory
			changer.runTask(func() { changer.readFragment(directory, query{list: true}) })
			walker.runTask(func() { walker.readFragment(fixture.files[1], query{}) })
			changer.startTask(func() {
				if changesMode {
					changer.setAttributes(directory, &pb.SetAttributes{Mode: new(uint32(0o700))})
				} else {
					changer.createFragment(subject{directory, "new"}, syscall.S_IFREG)
				}
			})
			fixture.runFor(longOneWayDelay * 5 / 4)
			fixture.owner.runTask(func() { fixture.owner.readFragment(directory, query{list: true}) })
			if changesMode {
				walker.runTask(func() { walker.readFragment(directory, query{isWalk: true}) })
				return
			}
			walker.checkDuration("the walks beside the create", longOneWayDelay/4, func() {
				for _, name := range []string{"", "0", "missing"} {
					walker.readFragment(directory, query{name: name, isWalk: true})
				}
			})
			walker.runTask(func() { walker.readFragment(directory, query{name: "new", isWalk: true}) })
		})
	}
}

// The second create pulls the directory while the first one's file is being delivered, and the third waits for that.
func TestFaultAtEachStepOfAFarmsPull(t *testing.T) {
	newIdleFixture := func(sim *simulation) *fixture {
		created := newFixture(sim)
		sim.runFor(10 * time.Second)
		return created
	}
	runAtEachStepOf(t, newIdleFixture, []uint32{1, 2}, func(fixture *fixture) {
		for index := range 3 {
			machine := fixture.sim.startMount(2, largeCacheBytes)
			machine.startTask(func() { machine.writeFrame(fixture.source, fmt.Sprint("frame", index)) })
		}
	})
}

// startFarmDirectory returns a directory in which each of the machines has just written a frame.
func (sim *simulation) startFarmDirectory() (directory uint64, machines []*mount) {
	sim.startCluster(topology{siteCount: 1, shardCount: 1})
	directory, _ = sim.startMount(1, largeCacheBytes).createPopulated("renders")
	for index := range 12 {
		machine := sim.startMount(1, largeCacheBytes)
		machine.runTask(func() { machine.writeFrame(directory, fmt.Sprint("first", index)) })
		machines = append(machines, machine)
	}
	return directory, machines
}

func TestMachineThatVanishesBetweenTwoBurstsOfFramesDelaysNoOther(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory, machines := sim.startFarmDirectory()
		sim.runFor(2 * time.Second)
		vanishing, survivor := machines[0], machines[1]
		vanishing.runTask(func() {
			vanishing.readFragment(directory, query{name: "second0", isWalk: true})
			vanishing.readFragment(directory, query{list: true})
		})
		vanishing.isPaused = true
		survivor.checkDuration("a frame", time.Second, func() { survivor.writeFrame(directory, "second1") })
	})
}

func TestWalksBringTheLeaseOfAFarmsDirectoryBackAfterItsJob(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory, machines := sim.startFarmDirectory()
		walker := machines[len(machines)-1]
		walkDirectory := func(walkCount int) (missCount uint64) {
			_, initialCount := walker.session.GetCacheCounts()
			walker.runTask(func() {
				for range walkCount {
					walker.readFragment(directory, query{isWalk: true})
				}
			})
			_, missCount = walker.session.GetCacheCounts()
			return missCount - initialCount
		}
		for frame := range 4 {
			walker.runTask(func() { walker.writeFrame(directory, fmt.Sprint("later", frame)) })
			sim.runFor(time.Second)
			if missCount := walkDirectory(12); missCount > 0 {
				sim.reportViolation("%d permission checks of a frame took a request, expected none", missCount)
			}
		}
		sim.runFor(5 * time.Second)
		walkDirectory(100)
		if _, isCached := walker.readCached(directory, query{list: true}); !isCached {
			sim.reportViolation("the mount has no lease on the directory after the job and 100 walks")
		}
	})
}
