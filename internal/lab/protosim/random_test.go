package protosim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/relay"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var (
	seedCount   = flag.Uint64("seeds", 200, "number of seeds that TestRandomRuns runs")
	firstSeed   = flag.Uint64("seed", 1, "first seed")
	stopPattern = flag.String("stop-at-violation", "", "start no further run of a test after a violation that matches this regular expression, and exit 20 s later")
	isTraced    = flag.Bool("trace-events", false, "print every message, command and fault; use it with -seeds 1")
)

// refusalLimit is the promised time within which a request that needs an unreachable site fails.
const refusalLimit = 5 * time.Second

// profile is one kind of random run. Seeds use the profiles in turn.
type profile struct {
	name string
	// mayMoveOnAccess lets some runs use shard.Config.MovesOnAccess.
	mayMoveOnAccess bool
	run             func(*simulation, *workload)
}

var profiles = []profile{
	{"no faults", true, runWithoutFaults},
	{"all faults", true, runAllFaults},
	{"single node faults", true, runSingleNodeFaults},
	{"all faults", true, runAllFaults},
	{"partition under load", true, runPartitionUnderLoad},
	{"all faults", true, runAllFaults},
	{"partition at rest", false, runPartitionAtRest},
	{"all faults", true, runAllFaults},
}

func runWithoutFaults(sim *simulation, _ *workload) {
	sim.forbidsErrors = true
	sim.network.lan.duplicateRate, sim.network.wan.duplicateRate = 0.05, 0.05
	sim.runFor(10 * time.Second)
}

func runSingleNodeFaults(sim *simulation, _ *workload) {
	sim.forbidsErrors = true
	for range 3 {
		sim.runFor(sim.drawDuration(2 * time.Second))
		undo := drawElement(sim, []fault{crashRandomNode, pauseRandomNode, isolateRandomNode, transferLeadership})(drawElement(sim, sim.sites))
		sim.runFor(sim.drawDuration(4 * time.Second))
		undo()
		sim.runFor(2 * time.Second) // The node catches up before the next one fails.
	}
}

var partitions = []fault{cutSite, cutOutboundLinks, cutInboundLinks, cutOneLink, crashSite, crashMajority}

func runPartitionUnderLoad(sim *simulation, _ *workload) {
	sim.runFor(3*time.Second + sim.drawDuration(3*time.Second))
	sim.partitionTime = sim.loop.GetElapsedTime()
	undo := drawElement(sim, partitions)(drawElement(sim, sim.sites))
	sim.runFor(12 * time.Second)
	sim.partitionTime = 0
	undo()
	sim.runFor(2 * time.Second)
}

// runPartitionAtRest checks that during a cut each site can reach, read and write what it owns by path.
func runPartitionAtRest(sim *simulation, load *workload) {
	sim.forbidsErrors = true
	sim.runFor(8 * time.Second)
	load.isStopped = true
	sim.waitForSettlement()
	sim.runFor(sim.drawDuration(10 * time.Second))
	sim.waitForSettlement()
	undo := drawElement(sim, partitions[:4])(drawElement(sim, sim.sites))
	defer undo()
	for _, site := range sim.sites {
		user := sim.startMount(site.number, largeCacheBytes)
		for _, id := range sim.model.ids {
			if sim.model.isReachable(id) && sim.findOwner(id) == site.number || slices.Contains(sim.listCopies(site.number), id) {
				user.startTask(func() { user.useByPath(id) })
			}
		}
	}
	sim.runFor(sim.drawDuration(8 * time.Second))
	sim.waitForIdleMounts()
	sim.forbidsErrors = false
}

func (mount *mount) useByPath(id uint64) {
	mount.walkPath(id)
	if mount.readFragment(id, query{list: fragment.IsDirectory(id) && !fragment.IsSealed(id)}); !fragment.IsDirectory(id) {
		if reply := mount.saveFile(id, true); reply.Code != pb.Code_CODE_OK {
			mount.sim.reportViolation("mount %d cannot save %s, which its site owns: %v", mount.id, fragment.Format(id), reply)
		}
	}
}

func runAllFaults(sim *simulation, load *workload) {
	faults := slices.Concat(partitions, []fault{
		crashRandomNode, crashRandomNode, pauseRandomNode, pauseRandomNode, isolateRandomNode, transferLeadership, slowDisks, fillDisks,
		crashSiteAfterCommit, jumpWallClock, flapLinks, pauseMount, isolateMount, load.crashMount,
	})
	sim.runFor(time.Second)
	// maxOutage bounds each fault and the delay of a message. The longer one outlasts fragment.OrphanTimeout.
	maxOutage := sim.drawMilliseconds(2000, 7000, 7000, 30000)
	restoreLinks := sim.degradeLinks(maxOutage)
	activeCount, meanGap := 0, sim.drawMilliseconds(500, 1500, 4000)
	for end := sim.loop.GetElapsedTime() + 20*time.Second; sim.loop.GetElapsedTime() < end; {
		sim.runFor(sim.drawDuration(2 * meanGap))
		if sim.drawChance(0.5) {
			sim.runUntilStep(1, time.Second) // The fault hits between two steps of some operation.
		}
		undo := drawElement(sim, faults)(drawElement(sim, sim.sites))
		activeCount++
		sim.loop.Schedule(sim.drawDuration(drawElement(sim, []time.Duration{time.Second, maxOutage})), func() {
			undo()
			activeCount--
		})
	}
	sim.waitUntil("the faults end", time.Minute, func() bool { return activeCount == 0 })
	restoreLinks()
	load.isStopped = true
	sim.runFor(maxOutage)
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // Runs allocate much and keep little.
	m.Run()
}

func getTraceOutput() io.Writer {
	if *isTraced {
		return os.Stdout
	}
	return nil
}

func getProfile(seed uint64) profile { return profiles[seed%uint64(len(profiles))] }

func runSeed(seed uint64) (*simulation, error) { return runProfile(seed, getProfile(seed)) }

func runProfile(seed uint64, selected profile) (*simulation, error) {
	return runSimulation(seed, getTraceOutput(), func(sim *simulation) {
		if seed%3 == 0 {
			sim.minLaunchSize = 1
		}
		sim.runWorkload(selected)
	})
}

func (sim *simulation) runWorkload(selected profile) {
	sim.startCluster(topology{
		siteCount: drawElement(sim, []uint32{2, 3, 3, 4}), shardCount: drawElement(sim, []uint32{1, 2, 2, 3}),
		movesOnAccess: sim.drawChance(0.1) && selected.mayMoveOnAccess,
		oneWayDelay:   sim.drawMilliseconds(0, 0, 4),
		relayPolicy:   drawElement(sim, []relay.Policy{{}, {}, eagerRelayPolicy}),
	})
	sim.extents.runSweeps()
	load := newWorkload(sim)
	load.populateTree()
	for _, site := range sim.sites {
		for range 1 + sim.random.IntN(2) {
			load.startMount(site.number)
		}
	}
	selected.run(sim, load)
	load.isStopped = true
	sim.checkRecovery()
}

// runInParallel calls run for each index below count, on all cores, and reports the errors in order.
func runInParallel(t *testing.T, count uint64, run func(index uint64) error) {
	t.Helper()
	runs, failed := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		runs.Go(func() error {
			if failed.Err() != nil {
				return nil
			}
			err := run(index)
			if err != nil {
				t.Error(err)
			}
			if err == nil || *stopPattern == "" || !regexp.MustCompile(*stopPattern).MatchString(err.Error()) {
				return nil
			}
			// A mutant can make another run loop for minutes.
			time.AfterFunc(20*time.Second, func() { os.Exit(1) })
			return err
		})
	}
	_ = runs.Wait() // The errors have been reported.
}

func TestRandomRuns(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	runInParallel(t, *seedCount, func(index uint64) error {
		seed := *firstSeed + index
		sim, err := runSeed(seed)
		if err != nil {
			return fmt.Errorf("-seed %d (%s): %w", seed, getProfile(seed).name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range sim.counts {
			counts[name] += count
		}
		counts["simulated second"] += int(sim.loop.GetElapsedTime().Seconds())
		return nil
	})
	t.Log(counts)
}

func TestSeedReplaysItsRun(t *testing.T) {
	runInParallel(t, uint64(len(profiles)), func(index uint64) error {
		first, _ := runSeed(*firstSeed + index) // TestRandomRuns reports violations.
		if second, _ := runSeed(*firstSeed + index); first.hash != second.hash {
			return fmt.Errorf("-seed %d gave the trace hashes %x and %x", *firstSeed+index, first.hash, second.hash)
		}
		return nil
	})
}
