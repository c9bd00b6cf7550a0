package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// runRenameInPause pauses a mount and the leader of one shard during a rename, both for longer than the
// refusal timeout. The leader resumes first, so its answer is the first that the mount reads.
func (sim *simulation) runRenameInPause() {
	sim.startCluster(topology{siteCount: 2, shardCount: 2})
	owner, user := sim.startMount(1, largeCacheBytes), sim.startMount(1+sim.random.Uint32N(2), largeCacheBytes)
	source, _ := owner.createPopulated("source")
	target, _ := owner.createPopulated("target")
	owner.runTask(func() { owner.createFragment(subject{source, "old"}, syscall.S_IFREG) })
	sim.waitForSettlement()
	const pauseDuration = fragment.RefusalTimeout + time.Second
	user.runTask(func() {
		user.lookUpEntry(subject{source, "old"})
		sim.loop.Schedule(sim.drawDuration(sim.drawMilliseconds(5, 50, 500)), func() {
			user.isPaused = true
			sim.loop.Schedule(pauseDuration, pauseNode(drawElement(sim, user.site.groups).leader.node))
			sim.loop.Schedule(pauseDuration+time.Second, user.resumeProcess)
		})
		if reply := user.renameEntry(subject{source, "old"}, subject{target, "new"}, false); reply.GetCode() == pb.Code_CODE_UNREACHABLE {
			sim.reportViolation("the rename was refused without a cut: %s", reply.Detail)
		}
	})
	sim.runFor(2 * pauseDuration)
	sim.waitForSettlement()
}

func TestLeaderDoesNotCountItsOwnPauseAsSilence(t *testing.T) {
	runInParallel(t, *seedCount, func(index uint64) error {
		if _, err := runSimulation(*firstSeed+index, getTraceOutput(), (*simulation).runRenameInPause); err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		return nil
	})
}
