package raftsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

// All times in these tests are simulated.

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { run(t, seed) })
	}
}

func (site *checkedSite) getStatus(node uint32) core.Status {
	return site.GetMachine(node).Process.Raft.GetStatus()
}

func (site *checkedSite) requireNoCommit(duration time.Duration) {
	site.test.Helper()
	site.loop.RunFor(100 * time.Millisecond)
	commandCount := len(site.groups[0].hashes)
	site.loop.RunFor(duration)
	if len(site.groups[0].hashes) != commandCount || site.findLeaseHolder(0) != nil {
		site.failTest("group 0 has a leader, expected none")
	}
}

func TestFirstLeadersArePreferredNodes(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 5, 10)
		for number, group := range site.groups {
			if node := site.findLeaseHolder(number).process.Machine.Node; node != group.placement[0] {
				t.Errorf("node %d leads group %d, expected node %d", node, number, group.placement[0])
			}
		}
	})
}

func TestFailover(t *testing.T) {
	for name, fault := range map[string]struct {
		inject  func(*checkedSite)
		timeout time.Duration
	}{
		"crash":        {func(site *checkedSite) { site.GetMachine(1).Crash() }, 900 * time.Millisecond},
		"pause":        {func(site *checkedSite) { site.GetMachine(1).Process.Pause() }, 900 * time.Millisecond},
		"isolation":    {func(site *checkedSite) { site.IsolateNode(1) }, 900 * time.Millisecond},
		"inbound cut":  {func(site *checkedSite) { site.CutLink(2, 1); site.CutLink(3, 1) }, 1700 * time.Millisecond},
		"stalled disk": {func(site *checkedSite) { site.GetMachine(1).DiskLatency.Usual = 1000 * time.Hour }, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 3, 1)
				site.loop.RunFor(time.Second + site.loop.DrawDelay(Latency{Usual: time.Second}))
				fault.inject(site)
				site.waitUntil("another node holds the lease", fault.timeout, func() bool {
					holder := site.findLeaseHolder(0)
					return holder != nil && holder.process.Machine.Node != 1
				})
			})
		})
	}
}

func TestRebalancingCanBeDelayed(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.delaysRebalancing = true
		site.IsolateNode(1)
		site.loop.RunFor(3 * time.Second)
		site.HealLinks()
		site.loop.RunFor(20 * time.Second)
		if site.findLeaseHolder(0).process.Machine.Node == 1 {
			site.failTest("the preferred node leads although MayRebalance is false")
		}
		site.delaysRebalancing = false
		site.waitForConvergence()
	})
}

func TestLeadershipSurvivesLoadAndMinorityFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		term := site.findLeaseHolder(0).leaderTerm
		for _, machine := range site.Machines {
			machine.DiskLatency.Usual, machine.ExecutorLatency.Usual = time.Second, 300*time.Millisecond
		}
		site.CutLink(1, 3) // Node 3 campaigns all the time.
		if site.loop.RunUntil(20*time.Second, func() bool { return site.findLeaseHolder(0) == nil }) {
			site.failTest("the lease lapsed under slow disks and applications")
		}
		site.HealLinks()
		site.loop.RunFor(time.Second)
		for _, machine := range site.Machines {
			machine.Process.Pause()
		}
		site.loop.RunFor(3 * time.Second)
		for _, machine := range site.Machines {
			machine.Process.Resume()
		}
		site.loop.RunFor(2 * time.Second)
		if holder := site.findLeaseHolder(0); holder == nil || holder.leaderTerm != term {
			site.failTest("the leadership of term %d has ended", term)
		}
	})
}

// startIdleSite returns a site without a workload, in which every log is long enough to win a vote.
func startIdleSite(t *testing.T, seed uint64) *checkedSite {
	site := newCheckedSite(t, seed, 3, 1)
	site.startNodes(1, 2, 3)
	site.loop.RunFor(time.Second)
	return site
}

func TestLeaseEndsBeforeTransfer(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startIdleSite(t, seed)
		site.CutLink(2, 1)
		site.CutLink(3, 1)
		site.findLeaseHolder(0).group.TransferLeadership(3)
		site.loop.RunFor(100 * time.Millisecond)
		if holder := site.findLeaseHolder(0); holder == nil || holder.process.Machine.Node != 3 {
			site.failTest("node 3 does not hold the lease")
		}
	})
}

func TestFollowerWithholdsVoteAlsoAfterRestart(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startIdleSite(t, seed)
		site.CutLink(1, 3)
		site.CutLink(3, 1)
		site.loop.RunFor(time.Second + site.loop.DrawDelay(Latency{Usual: time.Second}))
		site.GetMachine(2).Crash()
		site.startNodes(2)
		site.waitUntil("node 2 is verified", time.Second, func() bool { return site.getStatus(2).IsVerified })
		site.IsolateNode(1)
		site.loop.RunFor(2 * time.Second) // The harness checks that the leases do not overlap.
	})
}

func TestTransferIsShorterThanElection(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		site.loop.RunFor(time.Second)
		site.findLeaseHolder(0).group.TransferLeadership(3)
		site.waitUntil("node 3 holds the lease", 100*time.Millisecond, func() bool {
			holder := site.findLeaseHolder(0)
			return holder != nil && holder.process.Machine.Node == 3
		})
	})
}

func TestMajorityRestartsWithoutDeadNode(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 3)
		for _, machine := range site.Machines {
			machine.Crash()
		}
		site.startNodes(2, 3)
		site.waitForProgress(4 * time.Second)
	})
}

func TestLostDiskNeverFormsMajorityWithLaggingNode(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		t.Run(fmt.Sprint("wiped=", isWiped), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 3, 1)
				oldDisk := site.GetMachine(2).Disk.Clone()
				if isWiped {
					oldDisk = NewDisk()
				}
				site.CutLink(1, 3)
				site.loop.RunFor(3 * time.Second) // Only nodes 1 and 2 store these commands.
				for _, machine := range site.Machines {
					machine.Crash()
				}
				site.GetMachine(2).Disk = oldDisk
				site.HealLinks()
				site.startNodes(2, 3)
				site.requireNoCommit(10 * time.Second)
				site.startNodes(1)
				site.waitForConvergence()
			})
		})
	}
}

// A node without replicas may still store extents.
func TestOutdatedDiskOfNodeWithoutReplicasIsDetected(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 4, 1)
		machine := site.GetMachine(4)
		site.loop.RunFor(3 * time.Second)
		oldDisk, oldIncarnation := machine.Disk.Clone(), machine.Process.Raft.GetStatus().Incarnation
		site.loop.RunFor(5 * time.Second)
		machine.Crash()
		machine.Disk = oldDisk
		site.startNodes(4)
		site.waitUntil("node 4 has a new incarnation", 10*time.Second, func() bool { return machine.Process.Raft.GetStatus().Incarnation > oldIncarnation })
	})
}

func TestEmptyMajorityDoesNotBootstrapSiteAgain(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 3, 1)
		for _, machine := range site.Machines {
			machine.Crash()
		}
		site.GetMachine(1).Disk, site.GetMachine(2).Disk = NewDisk(), NewDisk()
		site.startNodes(1, 2)
		site.requireNoCommit(10 * time.Second)
		site.startNodes(3)
		site.requireNoCommit(10 * time.Second)
	})
}

func TestNodesWithOtherInitialGroupsDoNotFoundThem(t *testing.T) {
	site := newCheckedSite(t, 1, 5, 1)
	site.config.Nodes = []uint32{1, 2, 3}
	site.startNodes(1, 2, 3)
	site.runWorkload()
	site.waitForProgress(time.Second)
	site.config.Nodes, site.config.InitialGroups = []uint32{1, 2, 3, 4, 5}, []core.InitialGroup{{Number: 0, Nodes: []uint32{4, 5, 1}}}
	site.startNodes(4, 5)
	site.loop.RunFor(5 * time.Second)
	if status := site.getStatus(4); !status.IsVerified || len(status.Groups) != 0 {
		t.Fatalf("node 4 has status %+v, expected a verified node without groups", status)
	}
	site.moveGroup(0, 4, 5, 1)
	site.waitForConvergence()
}

func TestVoterIsRemovedOnlyAfterSuccessorIsReady(t *testing.T) {
	site := startCheckedSite(t, 1, 4, 1)
	site.isReadyToVote = false
	site.GetMachine(3).Crash()
	site.moveGroup(0, 1, 2, 4)
	site.loop.RunFor(10 * time.Second)
	var roles []string
	for _, member := range site.findLeaseHolder(0).group.GetStatus().Members {
		roles = append(roles, fmt.Sprint(member.Node, member.IsLearner))
	}
	if expected := []string{"1 false", "2 false", "3 false", "4 true"}; !slices.Equal(roles, expected) {
		t.Fatalf("nodes and learner flags are %q, expected %q", roles, expected)
	}
	site.isReadyToVote = true
	site.waitForConvergence()
	site.startNodes(3) // It missed its removal.
	site.loop.RunFor(time.Second)
	site.waitForConvergence()
}

func TestLogStaysBoundedWithoutQuorumOrFollower(t *testing.T) {
	site := startCheckedSite(t, 1, 5, 3) // Group 0 is on 1 2 3, group 1 on 2 3 4, and group 2 on 3 4 5.
	site.GetMachine(1).Crash()
	site.GetMachine(2).Crash()
	site.loop.RunFor(20 * time.Second)
	site.GetMachine(5).Crash()
	site.GetMachine(4).Crash() // The last entries of the groups that node 3 leads stay uncommitted.
	for range 10 {
		site.loop.RunFor(time.Minute)
		if count := site.GetMachine(3).Disk.GetSegmentCount(); count > 70 {
			site.failTest("the log has %d segments", count)
		}
	}
	site.GetMachine(3).Crash()
	site.startNodes(site.config.Nodes...)
	site.waitForConvergence()
}

func TestBacklogWaitsInsteadOfFailing(t *testing.T) {
	site := newCheckedSite(t, 1, 3, 1)
	site.startNodes(1, 2, 3)
	site.waitUntil("group 0 has a leader", time.Second, func() bool { return site.findLeaseHolder(0) != nil })
	const commandCount = 40
	holder := site.findLeaseHolder(0)
	site.commandPadding = 1 << 20
	for range commandCount {
		holder.proposeCommand()
	}
	if !holder.group.IsCongested() {
		t.Error("IsCongested is false with 40 MiB of proposals")
	}
	site.waitUntil("all commands are applied", time.Second, func() bool { return site.groups[0].successCount == commandCount })
	if holder.group.IsCongested() {
		t.Error("IsCongested is true without proposals")
	}
}

func TestSurvivorsLearnOfRemovalFromRemovedNode(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := newCheckedSite(t, seed, 4, 1)
		site.startNodes(1, 2, 3, 4)
		site.moveGroup(0, 1, 2, 4)
		site.waitUntil("node 1 has removed node 3", 5*time.Second, func() bool {
			groups := site.getStatus(1).Groups
			return len(groups) == 1 && len(groups[0].Members) == 3 && groups[0].Members[2].Node == 4
		})
		// Nodes 2 and 4 stop before they hear that the removal is committed, so they still need node 1 or 3.
		site.GetMachine(2).Crash()
		site.GetMachine(4).Crash()
		site.waitUntil("node 3 has deleted its replica", 5*time.Second, func() bool { return len(site.getStatus(3).Groups) == 0 })
		site.GetMachine(1).Crash()
		site.startNodes(2, 4)
		site.waitUntil("group 0 has a leader", 5*time.Second, func() bool { return site.findLeaseHolder(0) != nil })
	})
}

func TestPromotionSurvivesLossOfOnlyNodeThatKnewItCommitted(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startIdleSite(t, seed)
		site.GetMachine(2).Crash()
		site.GetMachine(2).Disk = NewDisk()
		site.startNodes(2)
		for _, isLearner := range []bool{true, false} {
			site.waitUntil("node 1 has applied the next change", 5*time.Second, func() bool {
				return site.getStatus(1).Groups[0].Members[2].IsLearner == isLearner
			})
		}
		site.GetMachine(1).Crash()
		site.waitUntil("group 0 has a leader", 5*time.Second, func() bool { return site.findLeaseHolder(0) != nil })
	})
}
