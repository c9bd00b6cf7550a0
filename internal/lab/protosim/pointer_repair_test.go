package protosim

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/raftsim"
)

func TestSlowCommitsRepairMorePointersEach(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		moves := newHandoffs(sim)
		moves.mover.runTask(func() { moves.mover.moveFragments(2, moves.files...) })
		sim.waitForSettlement()
		sim.network.isDropped = func(message *pb.Message) bool { return message.GetPullMoves() != nil }
		moves.mover.runTask(func() { moves.mover.moveFragments(3, moves.files...) })
		sim.runFor(fragment.RefusalTimeout)

		home := sim.getSite(1)
		for _, node := range home.nodes {
			node.machine.DiskLatency = raftsim.Latency{Usual: 600 * time.Millisecond}
		}
		sim.network.isDropped = nil
		// That is too short for one commit per 128 pointers.
		sim.waitUntil("the home has stored all pointers", 7*time.Second, func() bool {
			return home.groups[0].leader.leader.GetStatus().PulledMoveCount >= 2*handoffCount
		})
	})
}
