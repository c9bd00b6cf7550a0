package raftsim

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

// serveInRuns starts nodes, and lets them serve in a site history with runIDs. Their disks are not suspect afterwards.
func (site *checkedSite) serveInRuns(runIDs []uint64, nodes ...uint32) {
	site.startNodes(nodes...)
	site.waitForProgress(10 * time.Second)
	site.recordRuns(runIDs, nodes...)
}

func (site *checkedSite) recordRuns(runIDs []uint64, nodes ...uint32) {
	history := &pb.SiteHistory{}
	for _, id := range runIDs {
		history.Tick++
		history.Runs = append(history.Runs, &pb.SiteRun{Id: id, FirstTick: history.Tick})
	}
	for _, node := range nodes {
		machine := site.GetMachine(node)
		machine.Process.Raft.RecordSiteHistory(site.getStatus(node).Incarnation, history)
		machine.Assessment = diskidentity.DiskAssessment{}
	}
	site.loop.RunFor(3 * time.Second)
}

func TestNodeThatMissedARestoreFormsNoMajorityWithAPeerThatWasDown(t *testing.T) {
	for name, assessment := range map[string]diskidentity.DiskAssessment{"restored": suspectDisk, "on its own disk": {}} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 3, 1)
				site.serveInRuns([]uint64{1}, 1, 2, 3)
				backup, expectBackup := site.backUpSite()
				site.serveInRuns([]uint64{1, 2}, 2, 3)
				site.crashNodes(3)
				site.swapDisk(1, backup[1], assessment)
				site.swapDisk(2, backup[2], suspectDisk)
				expectBackup()
				site.startNodes(2)
				site.GetMachine(2).Process.Raft.AcceptDisk()
				site.serveInRuns([]uint64{1, 3}, 1, 2)
				site.crashNodes(2)
				site.startNodes(3)
				if site.loop.RunFor(8 * time.Second); site.getStatus(3).IsVerified {
					t.Fatal("the abandoned disk of node 3 is confirmed")
				}
				site.swapDisk(3, NewDisk(), diskidentity.DiskAssessment{IsEmptied: true})
				site.startNodes(2, 3)
				site.waitForConvergence()
				site.requireFounderIncarnation(1, 2)
			})
		})
	}
}

func TestNodeIsRebuiltByALeaderThatMissedItsEarlierRestore(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.serveInRuns([]uint64{1}, 1, 2, 3)
		backup, expectBackup := site.backUpSite()
		site.serveInRuns([]uint64{1, 2}, 1, 2, 3)
		site.restoreSite(func() {}, 2, 3)
		site.beginGeneration(2, 3)
		site.serveInRuns([]uint64{1, 2, 3}, 2, 3)
		site.crashNodes(3)
		site.swapDisk(1, backup[1], suspectDisk)
		site.swapDisk(2, backup[2], suspectDisk)
		expectBackup()
		site.beginGeneration(1, 2)
		site.serveInRuns([]uint64{1, 4}, 1, 2)
		site.rebuildMissedNodes(3)
		site.waitForConvergence()
		site.requireFounderIncarnation(1, 2)
	})
}

func TestRevertedCopyObeysAPeerThatHasJoinedItsRestore(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.serveInRuns([]uint64{1}, 1, 2, 3)
		copies, _ := site.backUpSite()
		site.swapDisk(1, copies[1], suspectDisk)
		site.swapDisk(2, copies[2], suspectDisk)
		site.serveInRuns([]uint64{1, 2}, 1, 2)
		snapshots, _ := site.backUpSite()
		site.serveInRuns([]uint64{1, 2, 3}, 1, 3)
		site.swapDisk(1, snapshots[1], currentDisk)
		site.startNodes(1, 2)
		site.waitForConvergence()
		site.requireFounderIncarnation(2, 3)
	})
}

func TestLateCopyIgnoresANodeThatMissedTheRestore(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 5, 3)
		for number := range site.groups {
			site.moveGroup(number, 1, 2, 3, 4, 5)
		}
		site.waitForConvergence()
		site.serveInRuns([]uint64{1}, 1, 2, 3, 4, 5)
		site.restoreSite(func() { site.serveInRuns([]uint64{1, 2}, 1, 2, 3, 4, 5) }, 1, 2, 4, 5)
		site.beginGeneration(1, 2, 4, 5)
		site.serveInRuns([]uint64{1, 3}, 1, 2, 5)
		site.startNodes(4)
		site.rebuildMissedNodes(3)
		site.waitForConvergence()
		site.requireFounderIncarnation(1, 2, 4, 5)
	})
}

func TestIdleNodeBringsNoAbandonedLogIntoARestoredSite(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.serveInRuns([]uint64{1}, 1, 2, 3)
		backup, _ := site.backUpSite()
		site.serveInRuns([]uint64{1, 2}, 1, 2)
		site.crashNodes(2)
		site.swapDisk(1, backup[1], diskidentity.DiskAssessment{})
		site.startNodes(2, 3)
		site.waitForProgress(10 * time.Second)
		site.crashNodes(2, 3)
		site.startNodes(3)
		restored := &pb.SiteHistory{Tick: 2, Runs: []*pb.SiteRun{{Id: 1, FirstTick: 1}, {Id: 3, FirstTick: 2}}}
		if site.GetMachine(3).Process.Raft.ObeysRemoval(restored) {
			t.Fatal("node 3 has the entries of run 2, and accepts a history without that run")
		}
	})
}

func TestRestoredNodeRefusesADiskWhoseRunsAllFollowItsOwn(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.serveInRuns([]uint64{1}, 1, 2, 3)
		backup, expectBackup := site.backUpSite()
		site.serveInRuns([]uint64{1, 2}, 2, 3)
		truncated := &pb.SiteHistory{Tick: 100, Runs: []*pb.SiteRun{{Id: 100, FirstTick: 100}}}
		site.GetMachine(3).Process.Raft.RecordSiteHistory(site.getStatus(3).Incarnation, truncated)
		site.loop.RunFor(time.Second)
		site.crashNodes(3)
		site.swapDisk(1, backup[1], suspectDisk)
		site.swapDisk(2, backup[2], suspectDisk)
		expectBackup()
		site.serveInRuns([]uint64{1, 3}, 1, 2)
		site.crashNodes(2)
		site.startNodes(3)
		if site.loop.RunFor(8 * time.Second); site.getStatus(3).IsVerified {
			t.Fatal("the abandoned disk of node 3 is confirmed")
		}
		site.swapDisk(3, NewDisk(), diskidentity.DiskAssessment{IsEmptied: true})
		site.startNodes(2, 3)
		site.waitForConvergence()
		site.requireFounderIncarnation(1, 2)
	})
}

func TestRebuiltNodeRefusesItsAbandonedHistoryBeforeItServes(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.serveInRuns([]uint64{1}, 1, 2, 3)
		site.restoreSite(func() { site.serveInRuns([]uint64{1, 2}, 1, 2, 3) }, 1, 2)
		site.serveInRuns([]uint64{1, 3}, 1, 2)
		site.swapDisk(3, NewDisk(), diskidentity.DiskAssessment{IsEmptied: true})
		site.startNodes(3)
		previousIncarnation := site.getStatus(3).Incarnation
		site.waitUntil("the renewal of node 3", 30*time.Second, func() bool { return site.getStatus(3).Incarnation != previousIncarnation })
		abandoned := &pb.SiteHistory{Tick: 2, Runs: []*pb.SiteRun{{Id: 1, FirstTick: 1}, {Id: 2, FirstTick: 2}}}
		if site.GetMachine(3).Process.Raft.ObeysRemoval(abandoned) {
			t.Fatal("the new incarnation of node 3 accepts the history with abandoned run 2")
		}
		site.waitForConvergence()
	})
}

func (site *checkedSite) cutNodes(firstSide []uint32, secondSide ...uint32) {
	for _, first := range firstSide {
		for _, second := range secondSide {
			site.CutLink(first, second)
			site.CutLink(second, first)
		}
	}
}

// Nodes 1 and 2 run group 0 on copies. Nodes 3 to 5 have removed them, and run groups 1 and 2 in another site history.
func TestRemovedNodesOnCopiesNeitherSuspendNorRebuildNodes(t *testing.T) {
	for name, restartedNodes := range map[string][]uint32{"running": nil, "restarted": {3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 5, 3)
				site.serveInRuns([]uint64{1}, 1, 2, 3, 4, 5)
				site.crashNodes(append([]uint32{1, 2}, restartedNodes...)...)
				site.startNodes(restartedNodes...)
				site.loop.RunFor(10 * time.Second)
				site.recordRuns([]uint64{1, 2}, 3, 4, 5)
				for _, machine := range site.Machines[2:] {
					machine.Process.Raft.SetPeers([]uint32{3, 4, 5})
					machine.Process.Raft.SetRemovedPeers([]uint32{1, 2})
				}
				site.cutNodes([]uint32{1, 2}, 3, 4, 5)
				for _, machine := range site.Machines[:2] {
					machine.Assessment = suspectDisk
					site.startNodes(machine.Node)
					machine.Process.Raft.AcceptDisk()
				}
				site.loop.RunFor(10 * time.Second)
				site.recordRuns([]uint64{1, 3}, 1, 2)
				site.HealLinks()
				site.cutNodes([]uint32{1, 2}, 3)
				site.loop.RunFor(10 * time.Second)
				site.requireFounderIncarnation(1, 2, 3, 4, 5)
				for node := uint32(4); node <= 5; node++ {
					if !site.getStatus(node).IsVerified {
						t.Errorf("the removed nodes have suspended node %d", node)
					}
				}
				site.crashNodes(1, 2, 3, 4, 5)
				site.startNodes(3, 4, 5)
				site.waitUntil("group 2 has a leader", 30*time.Second, func() bool { return site.findLeaseHolder(2) != nil })
			})
		})
	}
}

func TestCopyObeysNoRemovalBeforeItHasServed(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.serveInRuns([]uint64{1}, 1, 2, 3)
		abandoned := &pb.SiteHistory{Tick: 2, Runs: []*pb.SiteRun{{Id: 1, FirstTick: 1}, {Id: 2, FirstTick: 2}}}
		for assessment, expected := range map[diskidentity.DiskAssessment]bool{suspectDisk: false, currentDisk: true} {
			site.swapDisk(1, site.GetMachine(1).Disk, assessment)
			site.startNodes(1)
			if actual := site.GetMachine(1).Process.Raft.ObeysRemoval(abandoned); actual != expected {
				t.Errorf("ObeysRemoval is %t with assessment %+v, expected %t", actual, assessment, expected)
			}
		}
	})
}

func TestDiskIsRebuiltByALeaderThatNeverMetItsReplacement(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.waitForConvergence()
		site.cutNodes([]uint32{2}, 3)
		original := site.swapDisk(3, NewDisk(), diskidentity.DiskAssessment{})
		site.GetMachine(3).IsSuspended = true // The replacement never serves, so the witness file keeps the original.
		site.startNodes(3)
		site.waitUntil("the renewal of node 3", 30*time.Second, func() bool { return site.getStatus(3).IsVerified })
		site.loop.RunFor(3 * time.Second)
		site.swapDisk(3, original, currentDisk)
		site.GetMachine(3).IsSuspended = false
		site.moveGroup(0, 2, 1, 3)
		site.waitUntil("node 2 leads", time.Minute, func() bool {
			holder := site.findLeaseHolder(0)
			return holder != nil && holder.process.Machine.Node == 2
		})
		site.HealLinks()
		site.startNodes(3)
		site.waitForConvergence()
		site.requireFounderIncarnation(1, 2)
	})
}

// Node 2 has not met the replacement of node 3, and learns of it from the membership.
func TestDiskIsRebuiltAfterItsReplacementHasMetOnlyOnePeer(t *testing.T) {
	for name, placement := range map[string][]uint32{"node 2 leads": {2, 1, 3}, "node 2 follows": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 3, 2) // Node 2 leads group 1, which keeps the original.
				site.waitForConvergence()
				original := site.swapDisk(3, NewDisk(), diskidentity.DiskAssessment{})
				site.GetMachine(3).IsSuspended = true // The replacement never serves, so the witness file keeps the original.
				site.startNodes(3)
				site.loop.AfterEvent = func() {
					if site.checkLeases(); !site.GetMachine(3).Process.Raft.GetIdentityStatus().NeedsRenewal {
						site.cutNodes([]uint32{2}, 3) // The new incarnation is not yet durable.
						site.loop.AfterEvent = site.checkLeases
					}
				}
				site.waitUntil("the renewal of node 3", 30*time.Second, func() bool { return site.getStatus(3).IsVerified })
				site.loop.RunFor(3 * time.Second)
				site.swapDisk(3, original, currentDisk)
				site.GetMachine(3).IsSuspended = false
				site.moveGroup(0, placement...)
				site.waitUntil(name, time.Minute, func() bool {
					holder := site.findLeaseHolder(0)
					return holder != nil && holder.process.Machine.Node == placement[0]
				})
				site.HealLinks()
				site.startNodes(3)
				site.waitForConvergence()
				site.requireFounderIncarnation(1, 2)
			})
		})
	}
}
