package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestMoveToTheOwnerEndsAnEarlierMove(t *testing.T) {
	for delay := time.Duration(0); delay < 4*longRoundTrip; delay += longRoundTrip / 4 {
		runPlacementScenario(t, func(fixture *placementFixture) {
			owner, ids := fixture.owner, append([]uint64{fixture.directory}, fixture.files...)
			owner.runTask(func() {
				owner.requestMove(ids, 2, false)
				owner.scheduler.Sleep(delay)
				owner.moveFragments(1, ids...)
			})
			fixture.runFor(5 * time.Second)
			fixture.requireOwner(1, "after a move back that began "+delay.String()+" later")
		})
	}
}

func TestSubdirectoryOfAHeldDirectoryIsCreatedAtItsOwner(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		far := fixture.far
		far.runTask(func() {
			far.applyMutation(makeUpdate(&pb.Operation{Fragment: fixture.directory, Kind: &pb.Operation_SetHold{SetHold: &pb.SetHold{Site: 1}}}))
			far.moveFragments(2, fixture.directory)
			if site := fixture.findOwner(far.createFragment(subject{fixture.directory, "take"}, syscall.S_IFDIR)); site != 2 {
				fixture.reportViolation("site %d owns the new directory, expected site 2", site)
			}
		})
	})
}

func TestSecondMoveWithoutWaitReplacesTheFirst(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: longOneWayDelay})
		owner := sim.startMount(1, largeCacheBytes)
		_, file := owner.createPopulated("source")
		owner.runTask(func() {
			owner.requestMove([]uint64{file}, 2, false)
			owner.scheduler.Sleep(longOneWayDelay) // Its extent is being staged.
			owner.requestMove([]uint64{file}, 3, false)
		})
		if sim.runFor(5 * time.Second); sim.findOwner(file) != 3 {
			sim.reportViolation("site %d owns the file, expected site 3", sim.findOwner(file))
		}
	})
}
