package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A probe of the pin holders in each attempt lets competing renames pass the same checks and then abort each other.
// The renames of a run overlap closely enough to share probes for 55 of the first 120 seeds. Without sharing, they do for none.
func TestContendedDirectoryRenamesShareProbes(t *testing.T) {
	const runCount, minSharingRunCount = 40, 10
	sharingRunCount := 0
	scenario := func(sim *simulation) {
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
		if isStopped = true; renameCount < 5 || len(probes) == 0 {
			sim.reportViolation("%d requests made %d renames and sent %d probes, expected at least 5 renames and a probe", requestCount, renameCount, len(probes))
		}
		if len(probes) <= requestCount*2/3 {
			sharingRunCount++
		}
		sim.waitForSettlement()
	}
	for seed := *firstSeed; seed < *firstSeed+runCount; seed++ {
		if _, err := runSimulation(seed, getTraceOutput(), scenario); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if sharingRunCount < minSharingRunCount {
		t.Errorf("%d of %d runs sent probes for at most two thirds of their requests, expected at least %d", sharingRunCount, runCount, minSharingRunCount)
	}
}
