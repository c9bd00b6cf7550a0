package protosim

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// protectedFixture has a policy on /library/oak, whose snapshots go to /target. That also has a snapshot which a user has taken.
type protectedFixture struct {
	*backupFixture
	policy       *pb.Protection
	userSnapshot uint64
	// marks has the mark of each snapshot that a schedule has tried to publish, by root.
	marks map[uint64]*pb.ScheduledSnapshot
	// newestReported is the newest snapshot that any schedule has reported as complete.
	newestReported uint64
	status         *pb.ProtectionStatus
	removalCount   int
	isStopped      bool
	// A schedule calls these, unless they are nil.
	beforeSnapshot func(runner *mount)
	beforeMutation func(*pb.Mutation)
}

// scheduleCluster is the sealedtree.ScheduleCluster of one schedule.
type scheduleCluster struct {
	treeCluster
	fixture *protectedFixture
	// maxStall is the longest pause before each of its mutations, during which what it has read becomes outdated.
	maxStall time.Duration
}

func (cluster scheduleCluster) ReadDirectory(id uint64, listsEntries bool) (*pb.Inode, []*pb.Entry, error) {
	result, failure := cluster.readFragment(id, query{list: listsEntries, isExact: true})
	if failure != nil {
		_, err := convertReply(failure)
		return nil, nil, err
	}
	return result.inode, result.entries, nil
}

func (cluster scheduleCluster) GetRemovedSites() (siteMask uint32) {
	for _, site := range cluster.sim.lostSites {
		if site.isRemoved {
			siteMask |= 1 << site.number
		}
	}
	return siteMask
}

func (cluster scheduleCluster) TakeSnapshot(options sealedtree.SealOptions) error {
	if hook := cluster.fixture.beforeSnapshot; hook != nil {
		hook(cluster.mount)
	}
	cluster.source, cluster.snapshotTick = options.Source, cluster.sim.takeTick()
	_, err := sealedtree.Seal(cluster, options)
	return err
}

func (cluster scheduleCluster) Mutate(mutation *pb.Mutation) (*pb.Reply, error) {
	if cluster.maxStall > 0 && !cluster.isCrashed {
		cluster.scheduler.Sleep(cluster.sim.drawDuration(cluster.maxStall))
	}
	if hook := cluster.fixture.beforeMutation; hook != nil {
		hook(mutation)
	}
	if publish := mutation.GetPublish(); publish.GetSeal() != nil {
		cluster.fixture.marks[publish.Draft] = publish.Seal.Scheduled
	} else if publish != nil {
		cluster.fixture.removalCount++
	}
	defer cluster.fixture.checkRetention()
	return cluster.treeCluster.Mutate(mutation)
}

func newProtectedFixture(sim *simulation, copySites uint32) *protectedFixture {
	started := &protectedFixture{backupFixture: newSplitSource(sim), marks: map[uint64]*pb.ScheduledSnapshot{}}
	started.policy = &pb.Protection{IntervalNs: int64(state.MinProtectionInterval), RetentionNs: 1, SnapshotDirectory: started.target, CopySites: copySites}
	user := started.mounts[0]
	user.runTask(func() {
		started.userSnapshot = user.sealTree(started.source, subject{started.target, "2001-01-01T000000Z-oak"}, 0)
		change := &pb.SetProtection{Protection: started.policy}
		user.applyMutation(makeUpdate(&pb.Operation{Fragment: started.source, Kind: &pb.Operation_SetProtection{SetProtection: change}}))
	})
	return started
}

// startSchedule runs the policy at runner, whichever site owns the directory.
func (fixture *protectedFixture) startSchedule(runner *mount, maxStall time.Duration) {
	schedule := sealedtree.NewSchedule(fixture.source, fixture.policy, fixture.recordStatus)
	runner.startTask(func() {
		for !fixture.isStopped {
			delay, err := schedule.RunStep(scheduleCluster{treeCluster{mount: runner}, fixture, maxStall})
			if errors.Is(err, sealedtree.ErrUnprotected) && len(fixture.sim.lostSites) == 0 {
				fixture.sim.reportViolation("the directory has lost its policy")
			}
			runner.scheduler.Sleep(min(delay, state.MinProtectionInterval))
		}
	})
}

// recordStatus checks that a snapshot which is reported as complete has each extent at two sites.
func (fixture *protectedFixture) recordStatus(status *pb.ProtectionStatus) {
	sim := fixture.sim
	fixture.status = status
	for _, root := range sim.model.sealedRoots {
		if mark := fixture.marks[root]; mark == nil || mark.StartTimeNs != status.RecoveryPointNs || !sim.model.isLinked(root) {
			continue
		}
		if count := fixture.marks[root].OmissionCount; count > 0 {
			sim.reportViolation("%s is reported as complete, and omits %d names", fragment.Format(root), count)
		}
		if fixture.newestReported == 0 || fixture.marks[root].Order > fixture.marks[fixture.newestReported].Order {
			fixture.newestReported = root
		}
		for _, extent := range sim.model.sealed[root].extents {
			keepers := slices.DeleteFunc(slices.Clone(sim.sites), func(site *site) bool { return sim.extents.getReplica(site.number, extent) == nil })
			if len(keepers)+len(sim.lostSites) < 2 {
				sim.reportViolation("%s is reported as complete, and its extent %v is at %d sites", fragment.Format(root), extent, len(keepers))
			}
		}
	}
}

// checkRetention checks that the user's snapshot exists, and the newest one that was reported as complete.
func (fixture *protectedFixture) checkRetention() {
	for _, root := range []uint64{fixture.userSnapshot, fixture.newestReported} {
		if root != 0 && !fixture.sim.model.isLinked(root) {
			fixture.sim.reportViolation("expiry has removed %s", fragment.Format(root))
		}
	}
}

// checkIndex checks that exactly the owner of the directory would run its policy.
func (fixture *protectedFixture) checkIndex() {
	for _, site := range fixture.sim.sites {
		view := site.getGroup(fixture.source).view
		if isOwned := view.IsOwned(fixture.source); view.IsProtectionIndexed(fixture.source) != isOwned || len(view.ListProtected()) > 0 != isOwned {
			fixture.sim.reportViolation("site %d lists the protected directories %v", site.number, view.ListProtected())
		}
	}
}

// runFaults saves and moves the tree between faults.
func (fixture *protectedFixture) runFaults(count int) {
	sim := fixture.sim
	for range count {
		user := drawElement(sim, fixture.mounts)
		user.startTask(func() {
			user.saveFile(fixture.sourceFile, false)
			user.moveFragments(drawElement(sim, sim.sites).number, fixture.source)
		})
		sim.runFor(sim.drawDuration(10 * time.Second))
		undo := drawElement(sim, []fault{crashRandomNode, cutSite, cutOneLink, crashSite, fillDisks, jumpWallClock})(drawElement(sim, sim.sites))
		sim.runFor(sim.drawDuration(25 * time.Second))
		undo()
		fixture.checkIndex()
	}
}

// Two schedules run at once, one of them on outdated knowledge. Then any site is lost.
func TestProtectedTreeSurvivesFaultsAndTheLossOfAnySite(t *testing.T) {
	var removalCount atomic.Int64
	runInParallel(t, (*seedCount+7)/8, func(index uint64) error {
		_, err := runSimulation(*firstSeed+index, getTraceOutput(), func(sim *simulation) {
			started := newProtectedFixture(sim, 2*(1+sim.random.Uint32N(7)))
			started.startSchedule(drawElement(sim, started.mounts), 0)
			started.startSchedule(sim.startMount(drawElement(sim, sim.sites).number, largeCacheBytes), 20*time.Second)
			started.runFaults(4)
			sim.waitUntil("a snapshot is complete", 5*time.Minute, func() bool { return started.newestReported != 0 })
			removalCount.Add(int64(started.removalCount))
			reported := started.newestReported
			started.isStopped, started.extents = true, sim.model.sealed[reported].extents
			sim.recoverFromLoss(drawElement(sim, sim.sites).number)
			started.requireContent("target/" + string(started.marks[reported].Name))
		})
		if err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		return nil
	})
	if removalCount.Load() == 0 {
		t.Fatal("no snapshot has expired")
	}
}

// While the copy site is cut off, snapshots are taken and expire, but the last complete one stays.
func TestScheduleOutlastsTheOutageOfItsCopySite(t *testing.T) {
	_, err := runSimulation(1, getTraceOutput(), func(sim *simulation) {
		started := newProtectedFixture(sim, 1<<3)
		started.startSchedule(started.mounts[0], 0)
		sim.waitUntil("a snapshot is complete", time.Minute, func() bool { return started.newestReported != 0 })
		first, undo := started.newestReported, cutSite(sim.getSite(3))
		sim.runFor(2 * time.Minute)
		if entries := sim.model.getCurrent(started.target).entries; len(started.marks) < 5 || len(entries) > 4 || started.newestReported != first {
			sim.reportViolation("%d snapshots were taken and %v remain, expected at least 5 and at most 4", len(started.marks), entries)
		}
		undo()
		sim.waitUntil("a later snapshot has replaced the first", time.Minute, func() bool { return !sim.model.isLinked(first) })
		started.checkRetention()
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestConditionalRemovalSparesTreeWithCopy(t *testing.T) {
	_, err := runSimulation(1, getTraceOutput(), func(sim *simulation) {
		started := newBackupFixture(sim)
		user := started.mounts[2]
		user.runTask(func() {
			removal := &pb.Publish{Directory: started.library, Name: []byte(started.name.name), Replaced: started.root, RequiresNoCopy: true}
			if _, err := (treeCluster{mount: user}).Mutate(&pb.Mutation{Kind: &pb.Mutation_Publish{Publish: removal}}); !errors.Is(err, syscall.ESTALE) {
				sim.reportViolation("the removal gave %v, expected ESTALE", err)
			}
		})
	})
	if err != nil {
		t.Fatal(err)
	}
}
