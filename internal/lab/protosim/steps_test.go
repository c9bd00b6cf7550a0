package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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
	runAtEachStepOf(t, newFixture, siteNumbers, operation)
}

func runAtEachStepOf(t *testing.T, newFixture func(*simulation) *fixture, siteNumbers []uint32, operation func(*fixture)) {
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
