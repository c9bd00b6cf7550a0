package raftsim

import (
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
