package protosim

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (group *group) listActiveOrders() []uint64 {
	return slices.DeleteFunc(group.view.ListMoveOrders(0, math.MaxInt), func(id uint64) bool { return !state.IsOrderActive(group.view.GetMoveOrder(id)) })
}

// orderMove returns once the owner has accepted the move of the fixture's fragments.
func (fixture *placementFixture) orderMove(destination uint32) {
	fixture.owner.runTask(func() {
		reply := fixture.owner.requestMove(append([]uint64{fixture.directory}, fixture.files...), destination, false)
		if reply.Code != pb.Code_CODE_OK || len(reply.Fragments) > 0 {
			fixture.reportViolation("the move was not accepted: %v", reply)
		}
	})
}

func (fixture *placementFixture) requirePlacement(id uint64, expected string) {
	fixture.owner.runTask(func() {
		inspect := &pb.Inspect{Fragments: []uint64{id}, ExplainPlacement: true}
		placement := fixture.owner.callShard(&pb.Message{Fragment: id, Body: &pb.Message_Inspect{Inspect: inspect}}).Placement
		if !strings.Contains(placement, expected) {
			fixture.reportViolation("the placement is %q, expected %q in it", placement, expected)
		}
	})
}

func TestAcceptedMoveSurvivesCutAndRestart(t *testing.T) {
	for _, restartsSource := range []bool{false, true} {
		runPlacementScenario(t, func(fixture *placementFixture) {
			fixture.orderMove(2)
			heal := fixture.network.cutSite(2)
			fixture.runFor(10 * time.Second)
			fixture.requirePlacement(fixture.files[0], "waiting to move to")
			if restartsSource {
				for _, node := range fixture.getSite(1).nodes {
					fixture.loop.Schedule(time.Second, crashNode(node))
				}
			}
			fixture.runFor(2 * time.Hour)
			heal()
			fixture.runFor(5 * time.Second)
			fixture.requireOwner(2, "after the heal")
			fixture.waitForSettlement()
		})
	}
}

func TestRepeatedCommandsInACutDoNotDelayTheMove(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		heal := fixture.network.cutSite(2)
		for range 10 {
			fixture.runFor(5 * time.Second)
			fixture.orderMove(2)
		}
		heal()
		fixture.runFor(5 * time.Second)
		fixture.requireOwner(2, "after the heal")
	})
}

func TestLaterCommandReplacesAcceptedMove(t *testing.T) {
	for _, waits := range []bool{false, true} {
		runPlacementScenario(t, func(fixture *placementFixture) {
			heal := fixture.network.cutSite(2)
			fixture.runFor(5 * time.Second)
			fixture.orderMove(2)
			fixture.owner.runTask(func() { fixture.owner.requestMove(append([]uint64{fixture.directory}, fixture.files...), 1, waits) })
			heal()
			fixture.runFor(time.Minute)
			fixture.requireOwner(1, "after a move to the owner")
		})
	}
}

func TestAcceptedMoveWaitsForLockUntilItsTimeout(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		owner, unlockedFirst, unlockedLast := fixture.owner, fixture.files[1], fixture.files[2]
		owner.runTask(func() {
			owner.setLock(unlockedFirst, pb.LockType_LOCK_TYPE_EXCLUSIVE)
			owner.setLock(unlockedLast, pb.LockType_LOCK_TYPE_EXCLUSIVE)
		})
		fixture.orderMove(2)
		fixture.runFor(time.Minute)
		owner.runTask(func() { owner.setLock(unlockedFirst, pb.LockType_LOCK_TYPE_UNLOCK) })
		fixture.waitUntil("the unlocked file has moved", 20*time.Second, func() bool { return fixture.findOwner(unlockedFirst) == 2 })
		fixture.runFor(time.Hour + time.Minute)
		owner.runTask(func() { owner.setLock(unlockedLast, pb.LockType_LOCK_TYPE_UNLOCK) })
		fixture.runFor(time.Minute)
		fixture.requirePlacement(unlockedLast, "has failed: a lock")
	})
}

// Each command fails to stage the file's extent, which must not add up to the longest delay of the accepted move.
func TestRefusedCommandsDoNotDelayAcceptedMove(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner, ids := started.mounts[0], []uint64{started.sourceFile}
		heal := cutSite(sim.getSite(2))
		owner.runTask(func() {
			for range 12 {
				owner.requestMove(ids, 2, true)
			}
			owner.requestMove(ids, 2, false)
		})
		heal()
		sim.waitUntil("the accepted move has ended", time.Minute, func() bool { return sim.findOwner(started.sourceFile) == 2 })
	})
}

// The source learns of the lack of space only from the copy, after it has accepted the move.
func TestAcceptedMoveRecordsLackOfSpace(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		fixture.getSite(2).stageError = syscall.ENOSPC
		fixture.orderMove(2)
		fixture.runFor(time.Minute)
		if fixture.requirePlacement(fixture.files[0], "lacks space"); fixture.counts["failed staging"] != 1 {
			fixture.reportViolation("%d copies have failed, expected no repetition", fixture.counts["failed staging"])
		}
		fixture.getSite(2).stageError = nil
		fixture.owner.runTask(func() { fixture.owner.requestMove(fixture.files, 2, false) })
		fixture.runFor(5 * time.Second)
		fixture.requireOwner(2, "after a second command")
	})
}

func TestMoveOfOneShardTakesAtMostSixteenBatches(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 16, oneWayDelay: longOneWayDelay})
		mover := sim.startMount(1, largeCacheBytes)
		files := mover.createFiles(subject{fragment.RootID, "a"}, 1000)
		// The first release has no grant, the directories need pins, and the command's last request confirms them.
		if duration := mover.measureTask(func() { mover.moveFragments(2, files...) }); duration > 24*longRoundTrip {
			sim.reportViolation("the move of %d files took %v", len(files), duration)
		}
	})
}
