package raftsim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Invariant: at every step of a move, the loss of a rack that the group survives before and after the move leaves a quorum.

// rackCount is the number of racks of a checkedSite. Nodes 1 to 3 are in different racks, and so are nodes 4 to 6.
const rackCount = 3

func areInSameRack(first, second uint32) bool { return first%rackCount == second%rackCount }

// describeMemberships changes whenever a replica starts, ends, leads, applies a membership or stores it.
func (site *checkedSite) describeMemberships() (description string) {
	for _, node := range site.config.Nodes {
		for _, group := range site.getStatus(node).Groups {
			description += fmt.Sprintln(node, group.IsLeader, len(group.Members), group.VoterIDs, group.DurableVoterIDs)
		}
	}
	return description
}

// runMoveSteps runs until the memberships have changed stepCount times. It returns false if the move ends earlier.
func (site *checkedSite) runMoveSteps(stepCount int) bool {
	for range stepCount {
		previous := site.describeMemberships()
		if !site.loop.RunUntil(2*time.Second, func() bool { return site.describeMemberships() != previous }) {
			return false
		}
	}
	return true
}

// destroyRack requires that group 0 commits without the rack of member, and converges once that rack has empty disks.
func (site *checkedSite) destroyRack(member uint32, hasPowerLoss bool) {
	var survivors []uint32
	for _, machine := range site.Machines {
		if areInSameRack(machine.Node, member) {
			machine.Crash()
			machine.Disk = NewDisk()
			continue
		}
		survivors = append(survivors, machine.Node)
		if hasPowerLoss {
			machine.Crash()
		}
	}
	site.startNodes(survivors...)
	site.waitForProgress(6 * time.Second)
	site.startNodes(site.config.Nodes...)
	site.waitForConvergence()
}

func TestGroupSurvivesRackLossAtEachStepOfMove(t *testing.T) {
	t.Parallel()
	for name, placement := range map[string][]uint32{"follower": {1, 2, 6}, "leader": {4, 2, 3}, "all": {6, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range max(*seedCount/4, rackCount) {
				for stepCount := 1; ; stepCount++ {
					site := startCheckedSite(t, seed, 2*rackCount, 1)
					site.waitUntil("all nodes are verified", 5*time.Second, func() bool {
						return !slices.ContainsFunc(site.config.Nodes, func(node uint32) bool { return !site.getStatus(node).IsVerified })
					})
					site.moveGroup(0, placement...)
					if !site.runMoveSteps(stepCount) {
						site.waitForConvergence()
						break
					}
					site.description = fmt.Sprintf("seed %d, step %d: ", seed, stepCount)
					site.destroyRack(uint32(seed%rackCount), site.loop.Random.IntN(2) == 0)
				}
			}
		})
	}
}
