package raftsim

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

// beginGeneration declares that the disks of the stopped nodes were restored. The checks then apply to that generation only.
func (site *checkedSite) beginGeneration(nodes ...uint32) {
	site.Generation++
	for _, node := range nodes {
		site.GetMachine(node).Disk.Generation = site.Generation
	}
}

// rebuildMissedNodes lets nodes run on their abandoned disks, which must not stop the site, and then empties them.
func (site *checkedSite) rebuildMissedNodes(nodes ...uint32) {
	site.startNodes(nodes...)
	site.loop.RunFor(5 * time.Second)
	site.waitForProgress(10 * time.Second)
	for _, node := range nodes {
		site.swapDisk(node, NewDisk(), diskidentity.DiskAssessment{IsEmptied: true})
	}
	site.startNodes(nodes...)
}

// Whatever the nodes that missed a restore do, the restored ones lose no command, are never rejected, and keep their disks.
func TestRandomReturnsOfNodesThatMissedARestore(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		site := startCheckedSite(t, seed, 5, 1)
		site.moveGroup(0, site.config.Nodes...)
		site.waitForConvergence()
		random, nodes := site.loop.Random, slices.Clone(site.config.Nodes)
		for range 3 {
			site.loop.RunFor(time.Minute) // The stores flush the membership, as they do when a node stops for a backup.
			random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
			restored, missed, incarnations := nodes[:3], nodes[3:], map[uint32]uint64{}
			for _, node := range restored {
				incarnations[node] = site.getStatus(node).Incarnation
			}
			abandoned := site.restoreSite(func() {}, restored...)
			site.beginGeneration(restored...)
			site.startNodes(restored...)
			site.waitForProgress(10 * time.Second)
			for range 20 {
				node := nodes[random.IntN(len(nodes))]
				site.swapDisk(node, site.GetMachine(node).Disk, diskidentity.DiskAssessment{IsCurrent: random.IntN(2) == 0})
				if slices.Contains(missed, node) {
					site.GetMachine(node).Disk = abandoned[node].Clone()
				}
				if random.IntN(3) > 0 {
					site.startNodes(node)
				}
				site.loop.RunFor(site.loop.DrawDelay(Latency{Usual: 600 * time.Millisecond, Tail: 4 * time.Second, TailRate: 0.2}))
			}
			site.startNodes(restored...)
			site.rebuildMissedNodes(missed...)
			site.waitForConvergence()
			for node, expected := range incarnations {
				if actual := site.getStatus(node).Incarnation; actual != expected {
					site.failTest("the restored node %d has incarnation %d, expected %d", node, actual, expected)
				}
			}
		}
	})
}

// Nodes 1 and 2 have served on old copies, without a new generation. Nodes 3 and 4 have the other branch of the history.
func TestUndeclaredForkServesInOneBranchAtMost(t *testing.T) {
	for name, crashedNodes := range map[string][]uint32{"serving": nil, "leaderless": {1}} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				site := startCheckedSite(t, seed, 4, 1)
				site.serveInRuns([]uint64{1}, 1, 2, 3, 4)
				site.restoreSite(func() { site.serveInRuns([]uint64{1, 2}, 1, 2, 3, 4) }, 1, 2)
				site.serveInRuns([]uint64{1, 3}, 1, 2)
				site.crashNodes(crashedNodes...)
				site.loop.RunFor(3 * time.Second)
				site.startNodes(4, 3)
				for range 10_000 {
					site.loop.RunFor(time.Millisecond)
					for _, node := range []uint32{3, 4} {
						status := site.getStatus(node)
						if status.IsVerified && status.Incarnation == 1 {
							t.Fatalf("the disk of node %d is confirmed beside the other branch", node)
						}
					}
				}
				site.crashNodes(1, 2, 3, 4)
				site.startNodes(1, 2)
				site.waitForProgress(10 * time.Second)
				site.requireFounderIncarnation(1, 2)
			})
		})
	}
}
