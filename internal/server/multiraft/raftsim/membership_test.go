package raftsim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestIdleGroupSurvivesPowerLossAfterReplacement(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := newCheckedSite(t, seed, 4, 1)
		site.startNodes(1, 2, 3, 4)
		site.moveGroup(0, 1, 2, 4)
		site.waitUntil("nodes 2 and 4 have stored the removal of node 3", 5*time.Second, func() bool {
			return !slices.ContainsFunc([]uint32{2, 4}, func(node uint32) bool {
				groups := site.getStatus(node).Groups
				return len(groups) == 0 || !slices.Equal(groups[0].ListDurableVoters(), []uint32{1, 2, 4})
			})
		})
		for _, machine := range site.Machines {
			machine.Crash()
		}
		site.GetMachine(1).Disk = NewDisk()
		site.startNodes(1, 2, 4)
		site.waitUntil("group 0 has a leader", 10*time.Second, func() bool { return site.findLeaseHolder(0) != nil })
	})
}

// startJointSite returns a site in which node 1 leads, and has just applied the joint membership toward placement.
func startJointSite(t *testing.T, seed uint64, placement ...uint32) *checkedSite {
	site := startCheckedSite(t, seed, 4, 1)
	site.moveGroup(0, placement...)
	site.waitUntil("node 1 counts four voters", 5*time.Second, func() bool { return len(site.getStatus(1).Groups[0].VoterIDs) == 4 })
	return site
}

func TestJointLeaseNeedsBothMajorities(t *testing.T) {
	// Node 2 stays, node 3 is the outgoing voter, and node 4 the incoming one.
	for _, reachableNode := range []uint32{2, 3, 4} {
		t.Run(fmt.Sprint("reachable_node=", reachableNode), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startJointSite(t, seed, 1, 2, 4)
				for node := uint32(2); node <= 4; node++ {
					if node != reachableNode {
						site.IsolateNode(node)
					}
				}
				site.loop.RunFor(time.Second)
				if hasLease, expected := site.findLeaseHolder(0) != nil, reachableNode == 2; hasLease != expected {
					site.failTest("the existence of a lease is %t, expected %t", hasLease, expected)
				}
				site.HealLinks()
				site.waitForConvergence()
			})
		})
	}
}

func TestOutgoingLeaderReturnsIfItsMoveIsCancelled(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startJointSite(t, seed, 4, 2, 3)
		site.moveGroup(0, 1, 2, 3)
		site.waitForConvergence()
	})
}

// Formats 1 to 3 moved a replica through a fourth voter, and may have stored that membership.
func TestGroupWithFourVotersReachesItsPlacement(t *testing.T) {
	for _, placement := range [][]uint32{{1, 2, 4}, {4, 2, 3}, {5, 2, 4}} {
		t.Run(fmt.Sprint(placement), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 5, 1)
				site.moveGroup(0, 1, 2, 3, 4)
				site.waitForConvergence()
				site.moveGroup(0, placement...)
				site.waitForConvergence()
			})
		})
	}
}
