package protosim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// destroyRandomSite often cuts one direction first, which strands handoffs and transactions.
func (sim *simulation) destroyRandomSite() {
	sim.runFor(2*time.Second + sim.drawDuration(4*time.Second))
	lost := drawElement(sim, sim.sites)
	sim.runUntilStep(1, time.Second)
	if sim.drawChance(0.7) {
		drawElement(sim, []fault{cutOutboundLinks, cutInboundLinks, cutOneLink})(lost)
		sim.runFor(sim.drawDuration(2 * time.Second))
	}
	sim.destroySite(lost)
	sim.runFor(sim.drawDuration(5 * time.Second))
}

func runSiteLoss(sim *simulation, load *workload) {
	for lossCount := 1 + sim.random.IntN(2); lossCount > 0; lossCount-- {
		sim.destroyRandomSite()
		sim.recoverCluster()
		sim.addSite()
		for _, site := range sim.sites {
			load.startMount(site.number)
		}
	}
	sim.runFor(5 * time.Second)
}

func TestRecoveryFromSiteLoss(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	runInParallel(t, *seedCount, func(index uint64) error {
		sim, err := runProfile(*firstSeed+index, profile{"site loss", true, runSiteLoss})
		if err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, name := range []string{"lost", "rebuilt", "reclaimed", "relinked", "incomplete"} {
			counts[name] += sim.counts[name]
		}
		return nil
	})
	t.Log(counts)
}

// Each tree with a complete copy at a remaining site must keep its path and its extents. The trees that seals have
// replaced must be deleted, or be ordinary trees again.
func TestRecoveryOfSealedCopies(t *testing.T) {
	var restoredCount atomic.Int64
	runInParallel(t, (*seedCount+1)/2, func(index uint64) error {
		sim, err := runSimulation(*firstSeed+index, getTraceOutput(), func(sim *simulation) {
			sim.startCluster(topology{siteCount: 3, shardCount: 2})
			sim.extents.runSweeps()
			load := newWorkload(sim)
			load.populateTree()
			for _, site := range sim.sites {
				load.startMount(site.number)
			}
			addSealing(profile{run: func(*simulation, *workload) { sim.runFor(sim.drawDuration(10 * time.Second)) }}).run(sim, load)
			sim.destroyRandomSite()
			sim.stopMounts()
			copies := map[uint32][]uint64{}
			for _, site := range sim.sites {
				copies[site.number] = slices.DeleteFunc(sim.listCopies(site.number), func(root uint64) bool {
					return sim.getSeal(root).CompleteSites&(1<<site.number) == 0 || site.getGroup(root).view.GetPin(root).GetInode() == nil
				})
			}
			sim.model.sealedRoots = nil // Their checks assume that a root is at its home.
			sim.runRecoveries()
			sim.runFor(time.Minute)
			sim.waitForNoError(quiescenceTimeout, sim.findUnfinishedTree)
			for _, site := range sim.sites {
				for _, root := range copies[site.number] {
					if sim.findOwner(root) == 0 || slices.ContainsFunc(sim.model.sealed[root].extents, func(extent *pb.Extent) bool { return sim.extents.getReplica(site.number, extent) == nil }) {
						sim.reportViolation("the copy of %s at site %d has lost its root or an extent", fragment.Format(root), site.number)
					}
				}
			}
		})
		if restoredCount.Add(int64(sim.counts["restored"])); err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		return nil
	})
	t.Logf("%d trees were restored", restoredCount.Load())
}

// findUnfinishedTree returns an error for a fragment that has a freeze, or no path from the root.
func (sim *simulation) findUnfinishedTree() error {
	stored := sim.listStored()
	for _, id := range slices.Sorted(maps.Keys(stored)) {
		inode := stored[id]
		hasPath := id == fragment.RootID || len(inode.Links) > 0 && !slices.ContainsFunc(inode.Links, func(link *pb.ParentLink) bool { return stored[link.Directory] == nil })
		if !hasPath || inode.Freeze != nil {
			return errors.New(formatTrace("%v has a freeze or no path", []any{inode}))
		}
	}
	return nil
}

// Site 2 has installed the file and handed it on, but site 1 never got the acknowledgement.
func TestStrandedCopyIsReclaimedOnlyIfNewest(t *testing.T) {
	for _, isHandedOn := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			started := newFixture(sim)
			file, expectedOwner := started.sourceFile, uint32(1)
			sim.network.isDropped = func(message *pb.Message) bool {
				return message.To.Site == 1 && (message.GetReply().GetReleaseWindow() != 0 || len(message.GetReply().GetMoves()) > 0)
			}
			started.mounts[0].startTask(func() { started.mounts[0].moveFragments(2, file) })
			sim.waitUntil("site 2 owns the file", time.Minute, func() bool { return sim.findOwner(file) == 2 })
			if mover := started.mounts[2]; isHandedOn {
				started.mounts[0].crashProcess()
				mover.runTask(func() { mover.moveFragments(3, file) })
				expectedOwner = 3
			}
			sim.destroySite(sim.getSite(2))
			sim.recoverCluster()
			if owner := sim.findOwner(file); owner != expectedOwner {
				sim.reportViolation("site %d owns the file, expected %d", owner, expectedOwner)
			}
			user := sim.mounts[0]
			user.runTask(func() {
				if user.createFragment(subject{fragment.RootID, "target"}, syscall.S_IFDIR) == 0 {
					sim.reportViolation("the name of the lost directory is not free")
				}
			})
		})
	}
}

// No remaining site has a pointer to site 3, so a search for the directory ends at its home, which is already repaired.
// The seed decides which site reads the directory before the repair, and when.
func TestSecondLossSuspendsDeletionOfLostFragments(t *testing.T) {
	const seedCount = 32
	runInParallel(t, seedCount, func(index uint64) error {
		_, err := runSimulation(*firstSeed+index, nil, func(sim *simulation) {
			started := newFixture(sim)
			started.mounts[1].runTask(func() { started.mounts[1].moveFragments(3, started.target) })
			sim.waitForSettlement()
			sim.destroySite(sim.getSite(2))
			sim.recoverCluster()
			sim.destroySite(sim.getSite(3))
			sim.recoverCluster()
		})
		if err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		return nil
	})
}

// A rename that replaces a file loses its coordinator, its source or its sender after each step in turn.
func TestSiteLossAtEachStepOfCrossSiteRename(t *testing.T) {
	const stepCount, siteCount = 40, 3
	runInParallel(t, stepCount*siteCount, func(index uint64) error {
		step, lost := int(index/siteCount)+1, uint32(index%siteCount)+1
		if _, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
			started := newFixture(sim)
			renamer := started.mounts[2]
			renamer.runTask(func() { renamer.moveFragments(3, started.sourceFile) })
			renamer.startTask(func() { renamer.renameEntry(subject{started.source, "a"}, subject{started.target, "a"}, false) })
			sim.runUntilStep(step, time.Second)
			sim.destroySite(sim.getSite(lost))
			sim.recoverCluster()
			if lost != 3 && !sim.model.isLinked(started.sourceFile) {
				sim.reportViolation("the renamed file has no name")
			}
		}); err != nil {
			return fmt.Errorf("loss of site %d after step %d: %w", lost, step, err)
		}
		return nil
	})
}
