package protosim

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestOpenOrphanSurvivesLongCut(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		owner, user := started.mounts[0], started.mounts[1]
		user.runTask(func() { user.readFragment(started.sourceFile, query{}) })
		user.isOpen[started.sourceFile] = true
		owner.runTask(func() { owner.removeEntry(subject{started.source, "a"}) })
		heal := sim.network.cutSite(user.site.number)
		sim.runFor(3 * fragment.OrphanTimeout)
		heal()
		sim.runFor(fragment.OrphanTimeout)
		user.runTask(func() {
			if _, failure := user.readFragment(started.sourceFile, query{isUncached: true}); failure != nil {
				sim.reportViolation("read of the orphan after the heal: %v", failure)
			}
		})
		delete(user.isOpen, started.sourceFile)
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
		ctx, interrupt := context.WithCancel(t.Context())
		user.startTask(func() {
			chmod := &pb.Operation{Fragment: file, Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Mode: new(uint32(0o600))}}}
			user.sendInterruptible(ctx, &mutationRecord{mutation: makeUpdate(chmod)})
		})
		sim.runFor(100 * time.Millisecond)
		interrupt()
		sim.runFor(100 * time.Millisecond)
		user.runTask(func() { user.setAttributes(file, &pb.SetAttributes{Mode: new(uint32(0o644))}) })
		sim.network.deliverMessage(0, delayed)
		sim.runFor(time.Second)
		sim.forbidsErrors, isLockDropped = true, false
		sim.waitForSettlement()
	})
}

// A pushed grant needs no open request, and no recall follows it if its fragment moves to the holder.
func TestDelayedPushDoesNotReviveDeletedDirectory(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1})
		user := sim.startMount(1, largeCacheBytes)
		var parent, child uint64
		var delayed *pb.Message
		sim.network.isDropped = func(message *pb.Message) bool {
			if grants := message.GetReply().GetGrants(); message.Class == pb.Class_CLASS_SPECULATIVE && len(grants) > 0 && grants[0].Inode.Id == child {
				delayed = message.CloneVT()
				return true
			}
			return false
		}
		user.runTask(func() {
			parent = user.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFDIR)
			child = user.createFragment(subject{parent, "a"}, syscall.S_IFDIR)
			user.moveFragments(2, parent, child)
			user.callShard(&pb.Message{Fragment: parent, Body: &pb.Message_Read{Read: &pb.Read{List: true, BringsNeighbors: true}}})
			user.moveFragments(1, child)
			user.removeEntry(subject{parent, "a"})
		})
		sim.waitUntil("the directory is deleted", time.Minute, func() bool { return sim.findOwner(child) == 0 })
		sim.network.deliverMessage(0, delayed)
		sim.runFor(time.Second)
		user.runTask(func() { user.readFragment(child, query{}) })
	})
}

// The mount releases a directory only after the commit of a file in it, and that commit waits for the
// file's move. The move must therefore not wait for the recall of the directory in the same batch.
func TestCommitDoesNotWaitForRecallOfMovingDirectory(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
		sim.forbidsErrors = true
		mover, writer := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		var directory, file uint64
		mover.runTask(func() {
			directory = mover.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFDIR)
			file = mover.createFragment(subject{directory, "a"}, syscall.S_IFREG)
		})
		writer.runTask(func() {
			writer.writeFile(directory, false, func(held *buffer) *pb.Reply {
				writer.writeFile(file, false, func(pending *buffer) *pb.Reply {
					writer.addWrite(pending, write{}, false)
					mover.startTask(func() { mover.moveFragments(2, file, directory) })
					if !writer.waitForRecall(directory, held.fence, time.Second) {
						sim.reportViolation("the move did not recall the write lease of the directory")
					}
					return nil
				})
				return nil
			})
		})
		sim.waitForSettlement()
		if sim.findOwner(file) != 2 || sim.findOwner(directory) != 2 {
			sim.reportViolation("the owners are the sites %d and %d, expected 2", sim.findOwner(file), sim.findOwner(directory))
		}
	})
}

// Each new leader needs the other's acknowledgement of its reset, so that acknowledgement must not
// wait for the end of the sender's own recovery.
func TestFailoversAtTwoSitesDoNotWaitForLeaseExpiry(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		sim.forbidsErrors = true
		restartFirst, restartSecond := crashNode(sim.getSite(1).nodes[0]), crashNode(sim.getSite(2).nodes[0])
		writer, startTime := started.mounts[0], sim.loop.GetElapsedTime()
		writer.runTask(func() { writer.saveFile(started.sourceFile, true) })
		if duration := sim.loop.GetElapsedTime() - startTime; duration >= lease.Duration {
			sim.reportViolation("the save took %v, expected less than the lease duration %v", duration, lease.Duration)
		}
		for _, reader := range started.mounts {
			reader.runTask(func() { started.readAll(reader) })
		}
		restartFirst()
		restartSecond()
		sim.waitForSettlement()
	})
}

// The site recalls its mounts' leases on remote fragments before it forwards a mutation, and then keeps its own.
func TestFragmentThatLeavesDuringAForwardedMutationIsRecalled(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		remover, reader, paused := started.mounts[1], sim.startMount(2, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		remover.runTask(func() { remover.moveFragments(2, started.sourceFile) })
		paused.runTask(func() { paused.readFragment(started.source, query{list: true}) })
		paused.isPaused = true
		remover.startTask(func() { remover.removeEntry(subject{started.source, "a"}) })
		sim.runFor(200 * time.Millisecond)
		reader.runTask(func() {
			reader.moveFragments(1, started.sourceFile)
			reader.readFragment(started.sourceFile, query{})
		})
		paused.resumeProcess()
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
