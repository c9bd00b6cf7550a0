package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A probe of the pin holders in each attempt lets competing renames pass the same checks and then abort each other.
func TestContendedDirectoryRenamesShareProbes(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		first := started.mounts[0]
		var moved uint64
		first.runTask(func() {
			moved = first.createFragment(subject{started.source, "d"}, syscall.S_IFDIR)
			first.moveFragments(3, first.createFragment(subject{moved, "a"}, syscall.S_IFREG))
		})
		sim.waitForSettlement()
		probes, requestCount, renameCount, isStopped := map[uint64]bool{}, 0, 0, false
		sim.network.isDropped = func(message *pb.Message) bool {
			if revoke := message.GetRevokePin(); revoke.GetIsDryRun() && revoke.Directory == moved && message.To.Site == 3 {
				probes[message.RequestId] = true
			}
			return false
		}
		names := []subject{{started.source, "d"}, {started.target, "d"}}
		for _, mount := range started.mounts {
			mount.startTask(func() {
				for index := 0; !isStopped; index++ {
					if reply := mount.renameEntry(names[index%2], names[1-index%2], false); reply != nil {
						if requestCount++; reply.Code == pb.Code_CODE_OK {
							renameCount++
						}
					}
					mount.scheduler.Sleep(sim.drawDuration(100 * time.Millisecond))
				}
			})
		}
		sim.runFor(4 * time.Second)
		if isStopped = true; renameCount < 5 || len(probes) == 0 || len(probes) > requestCount*2/3 {
			sim.reportViolation("%d requests made %d renames and sent %d probes, expected at least 5 renames and probes for at most two thirds of the requests",
				requestCount, renameCount, len(probes))
		}
		sim.waitForSettlement()
	})
}
