package raftsim

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

func (site *checkedSite) countLeaderships() map[uint32]int {
	counts := map[uint32]int{}
	for _, group := range site.groups {
		for _, application := range group.applications {
			if application.isAlive() && application.leaderTerm != 0 {
				counts[application.process.Machine.Node]++
			}
		}
	}
	return counts
}

// startRingSite returns an idle site with 256 groups in the initial placement of a real one.
func startRingSite(t *testing.T, nodeCount uint32) *checkedSite {
	config := &cluster.Config{ShardCount: 256, Sites: []cluster.Site{{Number: 1}}}
	for index := range nodeCount {
		config.Sites[0].Nodes = append(config.Sites[0].Nodes, cluster.Node{Number: index + 1})
	}
	site := newCheckedSite(t, 1, nodeCount, 256)
	site.loop.AfterEvent = nil // checkLeases visits all groups at each event.
	for number, set := range sitemap.BuildInitial(config, 1).Shards {
		site.groups[number].placement, site.config.InitialGroups[number].Nodes = set.Voters, set.Voters
	}
	site.startNodes(site.config.Nodes...)
	site.loop.RunFor(time.Second)
	return site
}

// computeMinPeakCount returns the lowest possible maximum of leaderships per node, if only those of absentNodes move.
// Each subset of the successors must take the groups that have no voter outside it.
func (site *checkedSite) computeMinPeakCount(absentNodes []uint32) (peakCount int) {
	counts := site.countLeaderships()
	var successors []uint32
	var voterMasks []uint
	for _, group := range site.groups {
		if !slices.Contains(absentNodes, group.placement[0]) {
			continue
		}
		var mask uint
		for _, voter := range group.placement {
			if !slices.Contains(absentNodes, voter) {
				if !slices.Contains(successors, voter) {
					successors = append(successors, voter)
				}
				mask |= 1 << slices.Index(successors, voter)
			}
		}
		voterMasks = append(voterMasks, mask)
	}
	for subset := uint(1); subset < 1<<len(successors); subset++ {
		total, size := 0, bits.OnesCount(subset)
		for index, successor := range successors {
			total += int(subset>>index&1) * counts[successor]
		}
		for _, mask := range voterMasks {
			if mask&^subset == 0 {
				total++
			}
		}
		peakCount = max(peakCount, (total+size-1)/size)
	}
	return peakCount
}

func TestHandoverSpreadsLeaderships(t *testing.T) {
	handovers := map[string]func(*checkedSite, *Machine){
		"degradation": func(_ *checkedSite, machine *Machine) { machine.Conditions.WriteFailure = errors.New("injected") },
		"crash":       func(_ *checkedSite, machine *Machine) { machine.Crash() },
		"stop": func(site *checkedSite, machine *Machine) {
			var groups []uint32
			for number := range site.groups {
				groups = append(groups, uint32(number))
			}
			machine.Process.runEvent(func() { machine.Process.Raft.HandOverLeaderships(groups) })
		},
	}
	for name, handOver := range handovers {
		for _, nodeCount := range []uint32{10, 40} {
			for _, absentNodes := range [][]uint32{{1}, {nodeCount, 1}, {1, nodeCount}, {1, 3}} {
				t.Run(fmt.Sprint(name, nodeCount, absentNodes), func(t *testing.T) {
					t.Parallel()
					site := startRingSite(t, nodeCount)
					minPeakCount := site.computeMinPeakCount(absentNodes)
					for _, node := range absentNodes {
						handOver(site, site.GetMachine(node))
						site.loop.RunFor(200 * time.Millisecond)
						if name == "stop" {
							site.GetMachine(node).Crash()
							site.loop.RunFor(700 * time.Millisecond)
						}
					}
					site.loop.RunFor(2 * time.Second)
					counts := site.countLeaderships()
					peakCount := slices.Max(slices.Collect(maps.Values(counts)))
					maxPeakCount := minPeakCount
					if name == "crash" || len(absentNodes) > 1 {
						// Elections are random, and the first handover does not anticipate the second. The margin is a quarter of a node's groups.
						maxPeakCount += len(site.groups)/int(4*nodeCount) + 1
					}
					if peakCount > maxPeakCount || slices.ContainsFunc(absentNodes, func(node uint32) bool { return counts[node] > 0 }) {
						site.failTest("the leadership counts are %v, expected none at nodes %v and at most %d elsewhere", counts, absentNodes, maxPeakCount)
					}
					if name != "degradation" {
						return
					}
					site.loop.RunFor(6 * time.Second) // It exceeds the delay of a rebalancing.
					if laterCounts := site.countLeaderships(); !maps.Equal(laterCounts, counts) {
						site.failTest("the leadership counts have changed from %v to %v", counts, laterCounts)
					}
				})
			}
		}
	}
}

// The followers of an idle group get heartbeats in turns, so late rounds could leave only one of them active.
func TestStarvedNodeSpreadsIdleLeaderships(t *testing.T) {
	site := startRingSite(t, 10)
	site.loop.RunFor(2 * time.Second)
	expectedPeakCount := site.computeMinPeakCount([]uint32{1})
	newStarvation(280*time.Millisecond, 20*time.Millisecond).inject(site, site.GetMachine(1))
	site.loop.RunFor(5 * time.Second)
	if counts := site.countLeaderships(); counts[1] > 0 || slices.Max(slices.Collect(maps.Values(counts))) > expectedPeakCount {
		site.failTest("the leadership counts are %v, expected none at node 1 and at most %d elsewhere", counts, expectedPeakCount)
	}
}
