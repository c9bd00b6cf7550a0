package protosim

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// runProtectedTree calls check once the policy, which runs at site 1 and has a copy at site 3, has a complete snapshot.
func runProtectedTree(t *testing.T, check func(*simulation, *protectedFixture)) {
	t.Helper()
	_, err := runSimulation(1, getTraceOutput(), func(sim *simulation) {
		started := newProtectedFixture(sim, 1<<3)
		started.startSchedule(started.mounts[0], 0)
		sim.waitUntil("a snapshot is complete", time.Minute, func() bool { return started.newestReported != 0 })
		check(sim, started)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// listSnapshots returns the seals of the scheduled snapshots that have a name.
func (fixture *protectedFixture) listSnapshots() (seals []*pb.Seal) {
	for _, root := range fixture.sim.model.sealedRoots {
		if seal := fixture.sim.getSeal(root); seal.GetScheduled() != nil && fixture.sim.model.isLinked(root) {
			seals = append(seals, seal)
		}
	}
	return seals
}

// Site 2 owns the file b and the snapshot directory.
func TestScheduleOutlastsTheOutageOfAPartOfItsTree(t *testing.T) {
	runProtectedTree(t, func(sim *simulation, started *protectedFixture) {
		whole, undo := started.newestReported, cutSite(sim.getSite(2))
		sim.runFor(2 * time.Minute)
		newest := started.status.NewestSnapshot
		if len(newest.GetOmissions()) != 1 || string(newest.Omissions[0].Path) != "b" || !newest.IsDisplaced || len(started.marks) < 5 || len(started.listSnapshots()) > 4 {
			sim.reportViolation("the newest of %d snapshots is %v, expected at least 5, a displaced one without b, and at most 4 to remain", len(started.marks), newest)
		}
		undo()
		sim.waitUntil("a later snapshot has replaced the whole one", 2*time.Minute, func() bool { return !sim.model.isLinked(whole) })
		sim.waitUntil("the tree has only its files", time.Minute, func() bool { return len(sim.model.getCurrent(started.source).entries) == 2 })
	})
}

func TestScheduleCancelsACopyThatDoesNotFit(t *testing.T) {
	runProtectedTree(t, func(sim *simulation, started *protectedFixture) {
		user, first := started.mounts[0], started.newestReported
		user.runTask(func() { user.saveFile(started.sourceFile, false) })
		var pendingRoot uint64
		started.beforeMutation = func(mutation *pb.Mutation) { // The check of the space has passed.
			if update := mutation.GetUpdate(); update.GetSetCopies() != nil && pendingRoot == 0 {
				pendingRoot, sim.getSite(3).isFull = update.Fragment, true
			}
		}
		sim.waitUntil("the copy is cancelled", time.Minute, func() bool { return pendingRoot != 0 && !sim.model.isLinked(pendingRoot) })
		if name := string(started.marks[pendingRoot].Name); sim.model.getCurrent(started.target).entries[name] == 0 {
			sim.reportViolation("the snapshot %q has gone with its copy", name)
		}
		sim.runFor(time.Minute)
		if slices.ContainsFunc(started.listSnapshots(), func(seal *pb.Seal) bool { return seal.CopySites != seal.CompleteSites }) {
			sim.reportViolation("a copy has started at the full site")
		}
		sim.getSite(3).isFull = false
		sim.waitUntil("a later snapshot is complete", time.Minute, func() bool { return started.newestReported != first })
	})
}

// /library becomes private after the schedule has read it, and before it reads the tree.
func TestSnapshotsFollowTheRestrictionOfAnAncestor(t *testing.T) {
	runProtectedTree(t, func(sim *simulation, started *protectedFixture) {
		earlier := started.newestReported
		if guard := sim.getSeal(earlier).Guard; guard != nil {
			sim.reportViolation("the snapshot of a public tree has the guard %v", guard)
		}
		started.beforeSnapshot = func(runner *mount) { runner.changePermissions(started.library, 0o700) }
		started.beforeMutation = func(mutation *pb.Mutation) {
			if seal := mutation.GetPublish().GetSeal(); seal != nil && seal.Guard.GetMode() != 0o700 {
				sim.reportViolation("the snapshot of a private tree has the guard %v", seal.Guard)
			}
		}
		sim.waitUntil("the earlier snapshot is private", time.Minute, func() bool { return sim.getSeal(earlier).GetGuard().GetMode() == 0o700 })
	})
}
