package protosim

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestSilentMountKeepsOrphanUntilMountTimeout(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner, user, file := started.mounts[0], started.mounts[1], started.sourceFile
		expectStored := func(expected bool, description string) {
			if actual := sim.findOwner(file) != 0; actual != expected {
				sim.reportViolation("%s, the orphan's existence is %t, expected %t", description, actual, expected)
			}
		}
		user.runTask(func() { user.readFragment(file, query{}) })
		user.isOpen[file], user.isIsolated = true, true
		owner.runTask(func() { owner.removeEntry(subject{started.source, "a"}) })
		sim.runFor(fragment.MountTimeout - 15*time.Second)
		user.isIsolated = false
		sim.runFor(2 * fragment.MountTimeout)
		expectStored(true, "after a silence of its mount")

		unreported := started.targetFile
		user.runTask(func() { user.readFragment(unreported, query{}) })
		user.isOpen[unreported], user.isIsolated = true, true
		owner.runTask(func() { owner.removeEntry(subject{started.target, "a"}) })
		sim.runFor(fragment.MountTimeout + 15*time.Second)
		expectStored(true, "after MountTimeout")
		if sim.findOwner(unreported) != 0 {
			sim.reportViolation("an orphan that the silent mount has never reported remains after MountTimeout")
		}
	})
}

func TestMountThatReturnsFromSilenceKeepsLaterOrphan(t *testing.T) {
	for name, idleDuration := range map[string]time.Duration{"active": 0, "idle": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				started := newFixture(sim)
				owner, user, file := started.mounts[0], started.mounts[1], started.sourceFile
				user.runTask(func() { user.readFragment(file, query{}) })
				user.isOpen[file], user.isIsolated = true, true
				sim.runFor(fragment.MountTimeout + 15*time.Second + idleDuration)
				user.isIsolated = false
				sim.runFor(15 * time.Second)
				if !user.site.getGroup(file).view.IsRegistered(user.id) { // The checks of the removal would use the shard.
					sim.reportViolation("the mount is not registered 15 s after its return")
				}
				owner.runTask(func() { owner.removeEntry(subject{started.source, "a"}) })
				if sim.runFor(2 * fragment.MountTimeout); sim.findOwner(file) == 0 {
					sim.reportViolation("the open file was deleted, although its mount has answered since the removal")
				}
			})
		})
	}
}
