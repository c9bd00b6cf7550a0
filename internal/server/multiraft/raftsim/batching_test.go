package raftsim

import (
	"testing"
	"time"
)

func TestFollowersApplySerialCommandsInBatches(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		const commandCount = 200
		site := startIdleSite(t, seed)
		group, leader := site.groups[0], site.findLeaseHolder(0)
		follower := group.applications[0]
		if follower == leader {
			follower = group.applications[1]
		}
		appliedCounts := map[uint64]bool{}
		getAppliedCount := func() uint64 {
			count, _ := readChain(follower.group.GetReader())
			appliedCounts[count] = true
			return count
		}
		for index := range commandCount {
			leader.Post(leader.proposeCommand)
			site.waitUntil("the command is applied", time.Second, func() bool { return group.successCount > index })
			getAppliedCount()
		}
		site.waitUntil("the follower has applied all commands", 300*time.Millisecond, func() bool { return getAppliedCount() == commandCount })
		if len(appliedCounts) > commandCount/4 {
			site.failTest("the follower applied %d commands in %d batches, expected at most %d", commandCount, len(appliedCounts), commandCount/4)
		}
	})
}
