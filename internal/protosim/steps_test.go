package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// stepFault is injected at each step of an operation in turn.
type stepFault struct {
	name     string
	start    fault
	duration time.Duration
	// isMasked means that no request may fail.
	isMasked bool
}

var stepFaults = []stepFault{
	{"crash of the leaders' node", func(site *site) func() { return crashNode(site.nodes[0]) }, 2 * time.Second, true},
	{"crash of the site", crashSite, time.Second, false},
	{"cut", cutSite, 5 * time.Second, false},
	{"cut of inbound links", cutInboundLinks, 5 * time.Second, false},
}

// fixture has /source/file, with an extent, at site 1 and /target/file at site 2. One mount per site
// has leases on all of them. There is one shard, so node 1 leads at each site.
type fixture struct {
	sim                    *simulation
	mounts                 []*mount
	source, target         uint64
	sourceFile, targetFile uint64
}

func newFixture(sim *simulation) *fixture {
	sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
	created := &fixture{sim: sim}
	for _, site := range sim.sites {
		created.mounts = append(created.mounts, sim.startMount(site.number, largeCacheBytes))
	}
	created.source, created.sourceFile = created.mounts[0].createPopulated("source")
	created.target, created.targetFile = created.mounts[1].createPopulated("target")
	for _, reader := range created.mounts {
		reader.runTask(func() { created.readAll(reader) })
	}
	sim.waitForSettlement()
	return created
}

func (mount *mount) createPopulated(name string) (directory, file uint64) {
	mount.runTask(func() {
		directory = mount.createFragment(subject{fragment.RootID, name}, syscall.S_IFDIR)
		file = mount.createFragment(subject{directory, "a"}, syscall.S_IFREG)
		mount.saveFile(file, false)
	})
	return directory, file
}

func (fixture *fixture) readAll(reader *mount) {
	ids := []uint64{fixture.source, fixture.target, fixture.sourceFile, fixture.targetFile}
	reader.scheduler.RunAll(len(ids), func(index int) {
		reader.readFragment(ids[index], query{list: fragment.IsDirectory(ids[index])})
	})
}

// runFault injects injected at site while all sites use the files, and checks the recovery.
func (fixture *fixture) runFault(injected stepFault, site *site) {
	sim := fixture.sim
	sim.forbidsErrors, sim.partitionTime = injected.isMasked, sim.loop.GetElapsedTime()
	undo := injected.start(site)
	for _, user := range fixture.mounts {
		user.startTask(func() {
			fixture.readAll(user)
			user.saveFile(fixture.sourceFile, false)
			fixture.readAll(user)
		})
	}
	sim.runFor(injected.duration)
	sim.partitionTime = 0
	undo()
	sim.runFor(time.Second)
	sim.waitForSettlement()
	sim.forbidsErrors = false
	for _, user := range fixture.mounts {
		user.startTask(func() { user.checkUsable(fixture.sourceFile) })
	}
	sim.waitForIdleMounts()
}

// runAtEachStep runs operation once without a fault, which counts its steps, and then once per step,
// fault and site in siteNumbers.
func runAtEachStep(t *testing.T, siteNumbers []uint32, operation func(*fixture)) {
	const seed, stepTimeout = 1, 600 * time.Millisecond
	stepCount := 0
	if _, err := runSimulation(seed, nil, func(sim *simulation) {
		operation(newFixture(sim))
		for sim.runUntilStep(1, stepTimeout) && (stepCount == 0 || sim.findPendingWork() != nil || sim.countMountTasks() > 0) {
			stepCount++
		}
	}); err != nil {
		t.Fatal(err)
	}
	variantCount := len(stepFaults) * len(siteNumbers)
	t.Logf("%d steps, %d runs", stepCount, stepCount*variantCount)
	runInParallel(t, uint64(stepCount*variantCount), func(index uint64) error {
		step, variant := int(index)/variantCount+1, int(index)%variantCount
		injected, site := stepFaults[variant/len(siteNumbers)], siteNumbers[variant%len(siteNumbers)]
		if _, err := runSimulation(seed, nil, func(sim *simulation) {
			started := newFixture(sim)
			operation(started)
			sim.runUntilStep(step, time.Minute)
			started.runFault(injected, sim.getSite(site))
		}); err != nil {
			return fmt.Errorf("%s at site %d after step %d: %w", injected.name, site, step, err)
		}
		return nil
	})
}

func TestFaultAtEachStepOfHandoff(t *testing.T) {
	runAtEachStep(t, []uint32{1, 2}, func(fixture *fixture) {
		mover := fixture.mounts[0]
		mover.startTask(func() { mover.moveFragments(2, fixture.sourceFile, fixture.source) })
	})
}

// The rename replaces a file. Site 2 coordinates, site 1 has the source, and site 3 sends it.
func TestFaultAtEachStepOfCrossSiteRename(t *testing.T) {
	runAtEachStep(t, []uint32{1, 2, 3}, func(fixture *fixture) {
		renamer := fixture.mounts[2]
		renamer.startTask(func() { renamer.renameEntry(subject{fixture.source, "a"}, subject{fixture.target, "a"}, false) })
	})
}

func TestOpenOrphanSurvivesLongCut(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner, user := started.mounts[0], started.mounts[1]
		owner.runTask(func() { owner.removeEntry(subject{started.source, "a"}) })
		heal := sim.network.cutSite(user.site.number)
		sim.runFor(3 * fragment.OrphanTimeout)
		heal()
		sim.runFor(fragment.OrphanRefreshInterval)
		user.runTask(func() {
			if _, failure := user.readFragment(started.sourceFile, query{isUncached: true}); failure != nil {
				sim.reportViolation("read of the orphan after the heal: %v", failure)
			}
		})
		sim.extents.runSweeps()
		sim.checkRecovery()
	})
}

// An older unresolved mutation holds the floor down, so only pb.Abandoned can reject the delayed copy.
func TestRefusedMutationCannotFollowTheNextOne(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		user, file := started.mounts[0], started.sourceFile
		var delayed *pb.Message
		isLockDropped := true
		sim.network.isDropped = func(message *pb.Message) bool {
			update := message.GetMutation().GetUpdate()
			if update.GetSetAttributes().GetMode() == 0o600 {
				delayed = message.CloneVT()
				return true
			}
			return isLockDropped && update.GetSetLock() != nil
		}
		user.startTask(func() { user.setLock(file, pb.LockType_LOCK_TYPE_SHARED) })
		user.startTask(func() { user.setAttributes(file, &pb.SetAttributes{Mode: new(uint32(0o600))}) })
		sim.runFor(100 * time.Millisecond)
		shard := user.getShard(file)
		shard.finishRequest(shard.requests[delayed.RequestId], &pb.Reply{Code: pb.Code_CODE_UNREACHABLE})
		user.runTask(func() { user.setAttributes(file, &pb.SetAttributes{Mode: new(uint32(0o644))}) })
		sim.network.deliverMessage(delayed)
		sim.runFor(time.Second)
		sim.forbidsErrors, isLockDropped = true, false
		sim.waitForSettlement()
	})
}

func runScenario(t *testing.T, scenario func(*simulation)) {
	t.Helper()
	if _, err := runSimulation(*firstSeed, getTraceOutput(), scenario); err != nil {
		t.Error(err)
	}
}

// A request that follows a stale pointer needs at most two extra round trips, even if the pointer
// is several moves old and the home is cut off.
func TestStalePointerCostsTwoRoundTrips(t *testing.T) {
	const oneWayDelay, lanAllowance = 75 * time.Millisecond, 40 * time.Millisecond
	for _, route := range [][]uint32{{2}, {2, 3}, {2, 3, 4}, {2, 3, 4, 5}, {2, 6, 3, 4, 5}, {2, 1, 3, 2, 4}} {
		for _, isHomeCut := range []bool{false, true} {
			runScenario(t, func(sim *simulation) {
				sim.startCluster(topology{siteCount: 6, shardCount: 1, oneWayDelay: oneWayDelay})
				sim.forbidsErrors = true
				sim.network.isDropped = func(message *pb.Message) bool { return message.GetPullMoves() != nil }
				mover, reader := sim.startMount(1, largeCacheBytes), sim.startMount(6, largeCacheBytes)
				_, file := mover.createPopulated("source")
				for _, site := range route {
					mover.runTask(func() { mover.moveFragments(site, file) })
				}
				if isHomeCut {
					sim.network.cutSite(1)
					sim.runFor(fragment.RefusalTimeout)
				}
				startTime := sim.loop.GetElapsedTime()
				reader.runTask(func() { reader.readFragment(file, query{}) })
				if duration := sim.loop.GetElapsedTime() - startTime; duration > 3*2*oneWayDelay+lanAllowance {
					sim.reportViolation("the read after the moves %v (isHomeCut %t) took %v", route, isHomeCut, duration)
				}
			})
		}
	}
}
