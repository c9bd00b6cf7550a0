package protosim

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// checkEnrollment checks that a leader sends a lease only to a mount that the next leader will find in the registry.
func (env *environment) checkEnrollment(message *pb.Message) {
	isLease := func(grant *pb.Grant) bool { return grant.Serial|grant.PathSerial|grant.NameSerial|grant.PinSerial != 0 }
	if mount := message.To.Mount; mount != 0 && slices.ContainsFunc(message.GetReply().GetGrants(), isLease) {
		if !isEnrolled(state.NewView(env.GetReader()), mount) {
			env.getSite().sim.reportViolation("lease without enrollment: shard %d of site %d has not applied that of mount %d", message.From.Shard, message.From.Site, mount)
		}
		env.replica.group.leasedMounts[mount] = true
	}
}

// checkRegistry follows each command that has the result. Only its own removal may make the log forget a mount that has had a lease.
func (group *group) checkRegistry(result *state.Result) {
	for _, change := range result.RegistryChanges {
		if change.Remove {
			delete(group.leasedMounts, change.Mount)
		}
	}
	for _, mount := range slices.Sorted(maps.Keys(group.leasedMounts)) {
		if !isEnrolled(group.view, mount) {
			group.site.sim.reportViolation("lease without enrollment: shard %d of site %d has lost mount %d", group.shard, group.site.number, mount)
		}
	}
}

func isEnrolled(view state.View, mount uint64) bool {
	return slices.Contains(view.ListCandidates(), mount) || view.IsRegistered(mount) && slices.Contains(listEnrolledMounts(view), mount)
}

// listConnectedMounts omits a paused mount, as a node does after some time.
func (node *node) listConnectedMounts() (mounts []uint64) {
	for _, mount := range node.site.sim.mounts {
		if mount.site == node.site && !mount.isPaused && mount.IsConnected(node.machine.Node) {
			mounts = append(mounts, mount.id)
		}
	}
	return mounts
}

func listEnrolledMounts(view state.View) (mounts []uint64) {
	view.ScanHolderRegistry(func(_ uint32, mount uint64) {
		if mount != 0 {
			mounts = append(mounts, mount)
		}
	})
	return mounts
}

func (mount *mount) loadFragments(ids ...uint64) {
	if _, err := mount.session.Load(context.Background(), &pb.Load{Fragments: ids}, pb.Class_CLASS_PREFETCH); err != nil {
		mount.sim.reportViolation("the Load of mount %d failed: %v", mount.id, err)
	}
}

// startLoaders starts mountCount mounts at site 1, which each load file, startInterval apart.
func (sim *simulation) startLoaders(mountCount int, startInterval time.Duration, file uint64) (loaders []*mount) {
	for index := range mountCount {
		loader := sim.startMount(1, largeCacheBytes)
		loader.startTask(func() {
			loader.scheduler.Sleep(time.Duration(index) * startInterval)
			loader.loadFragments(file)
		})
		loaders = append(loaders, loader)
	}
	return loaders
}

// startSingleShard returns the only shard of a new cluster, and a file in it.
func (sim *simulation) startSingleShard() (only *group, file uint64) {
	sim.startCluster(topology{siteCount: 1, shardCount: 1})
	_, file = sim.startMount(1, largeCacheBytes).createPopulated("shot")
	sim.runFor(2 * time.Second)
	return sim.sites[0].groups[0], file
}

func TestMountsOfAFarmShareTheLogEntriesOfTheRegistry(t *testing.T) {
	const mountCount, maxEntryCount = 200, 20
	runScenario(t, func(sim *simulation) {
		group, file := sim.startSingleShard()
		checkPhase := func(phase string, duration time.Duration, expectedEnrolledCount, expectedRegisteredCount int) {
			earlierCount := len(group.commands)
			sim.runFor(duration)
			entryCount, enrolledCount, registeredCount := len(group.commands)-earlierCount, len(listEnrolledMounts(group.view)), len(group.view.ListMounts())
			if entryCount > maxEntryCount || enrolledCount != expectedEnrolledCount || registeredCount != expectedRegisteredCount {
				sim.reportViolation("the %s took %d log entries and left %d enrolled and %d registered mounts, expected at most %d, %d and %d",
					phase, entryCount, enrolledCount, registeredCount, maxEntryCount, expectedEnrolledCount, expectedRegisteredCount)
			}
		}
		loaders := sim.startLoaders(mountCount, 2*time.Millisecond, file)
		checkPhase("launch", 1200*time.Millisecond, mountCount+1, mountCount+1)
		for _, loader := range loaders {
			loader.crashProcess()
		}
		checkPhase("expiry", 3*lease.Duration, 1, mountCount+1)
		if taskCount := group.leader.leader.GetStatus().TaskCount; taskCount > mountCount/10 {
			sim.reportViolation("the leader has %d tasks for %d silent mounts, expected at most %d", taskCount, mountCount, mountCount/10)
		}
		checkPhase("removal", fragment.MountTimeout, 1, 1)
	})
}

func TestReadOfANewMountDoesNotWaitForTheNextBatch(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		_, file := sim.startSingleShard()
		sim.startLoaders(100, 5*time.Millisecond, file)
		for range 10 {
			sim.runFor(13 * time.Millisecond)
			reader := sim.startMount(1, largeCacheBytes)
			reader.startTask(func() { reader.loadFragments(file) })
			sim.runFor(time.Millisecond)
			reader.checkDuration("the first read", 25*time.Millisecond, func() { reader.readFragment(fragment.RootID, query{}) })
		}
		sim.waitForIdleMounts()
	})
}

func TestUnmountDuringAnEnrollmentLeavesNoRegistration(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		group, file := sim.startSingleShard()
		for index := range 20 {
			loader := sim.startMount(1, largeCacheBytes)
			loader.startTask(func() {
				_, _ = loader.session.Load(context.Background(), &pb.Load{Fragments: []uint64{file}}, pb.Class_CLASS_PREFETCH)
			})
			sim.runFor(time.Duration(2+index) * time.Millisecond)
			loader.runTask(func() {
				loader.session.Close(func() (context.Context, context.CancelFunc) { return context.Background(), func() {} })
			})
			loader.crashProcess()
		}
		if sim.runFor(500 * time.Millisecond); len(group.view.ListMounts()) != 1 {
			sim.reportViolation("the registered mounts are %v, expected only the one that has not unmounted", group.view.ListMounts())
		}
	})
}

// The leader fails while some enrollments are applied, some are in its log, and some wait for a batch.
func TestNewLeaderKnowsEachMountOfABatch(t *testing.T) {
	for crashTime := 10 * time.Millisecond; crashTime < 100*time.Millisecond; crashTime += 17 * time.Millisecond {
		runScenario(t, func(sim *simulation) {
			group, file := sim.startSingleShard()
			saver, loaders := sim.mounts[0], sim.startLoaders(20, 5*time.Millisecond, file)
			sim.runFor(crashTime)
			restart := crashNode(group.leader.node)
			saver.runTask(func() { saver.expectSuccess("save", saver.saveFile(file, true)) })
			for _, loader := range loaders {
				loader.runTask(func() { loader.readFragment(file, query{}) })
			}
			restart()
		})
	}
}

// startLaunch returns a mount that is a candidate of the only shard, and has not used it.
func (sim *simulation) startLaunch() (only *group, file uint64, candidate *mount) {
	only, file = sim.startSingleShard()
	candidate = sim.startMount(1, largeCacheBytes)
	sim.startLoaders(10, time.Millisecond, file)
	if sim.runFor(time.Second); !slices.Equal(only.view.ListCandidates(), []uint64{candidate.id}) {
		sim.reportViolation("the candidates are %v, expected only %d", only.view.ListCandidates(), candidate.id)
	}
	return only, file, candidate
}

// leaseBeforeEnrollment reads file, and requires that the reply precedes its own log entry.
func (mount *mount) leaseBeforeEnrollment(file uint64) {
	group := mount.site.getGroup(file)
	mount.runTask(func() { mount.readFragment(file, query{}) })
	if !group.leasedMounts[mount.id] || group.view.IsRegistered(mount.id) {
		mount.sim.reportViolation("mount %d has no lease, or has waited for its log entry", mount.id)
	}
}

func TestNewLeaderWaitsForTheLeaseOfACandidate(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		_, file, candidate := sim.startLaunch()
		candidate.leaseBeforeEnrollment(file)
		sim.requireSaveAfterExpiry(sim.mounts[0], candidate, file)
	})
}

func TestNewLeaderDoesNotWaitForACandidateThatAnswersOrIsGone(t *testing.T) {
	for _, isGone := range []bool{false, true} {
		runScenario(t, func(sim *simulation) {
			group, file, candidate := sim.startLaunch()
			if isGone {
				candidate.crashProcess()
				sim.runFor(2 * lease.RenewalInterval)
			}
			saver, restart := sim.mounts[0], crashNode(group.leader.node)
			saver.checkDuration("the save", 1500*time.Millisecond, func() { saver.expectSuccess("save", saver.saveFile(file, true)) })
			restart()
		})
	}
}

func TestCandidateIsRegisteredBeforeItsMutation(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		group, file, candidate := sim.startLaunch()
		candidate.leaseBeforeEnrollment(file)
		candidate.runTask(func() { candidate.setAttributes(file, &pb.SetAttributes{Mode: new(uint32(0o600))}) })
		if !group.view.IsRegistered(candidate.id) {
			sim.reportViolation("mount %d is not registered after its mutation", candidate.id)
		}
	})
}

func TestCandidatesEndWithTheLaunch(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		group, _, candidate := sim.startLaunch()
		if sim.runFor(20 * time.Second); isEnrolled(group.view, candidate.id) || group.view.IsRegistered(candidate.id) {
			sim.reportViolation("mount %d has never used the shard, and is still in its rows", candidate.id)
		}
	})
}
