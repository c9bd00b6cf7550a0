package protosim

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The destination has space, so only the backoff limits the attempts to copy the extent that the file left behind.
func TestFailedGatheringBacksOffAndResumes(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1})
		user, destination := sim.startMount(1, largeCacheBytes), sim.getSite(2)
		destination.stageError = errors.New("the source is corrupt")
		user.runTask(func() {
			file := user.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFREG)
			user.writeFile(file, false, func(pending *buffer) *pb.Reply {
				user.addWrite(pending, write{minOffset: fragment.AttachedLength}, false)
				return nil
			})
			user.callShard(&pb.Message{Fragment: file, Body: &pb.Message_Move{Move: &pb.Move{Fragments: []uint64{file}, DestinationSite: 2}}})
		})
		sim.runFor(time.Minute)
		if count := sim.counts["failed staging"]; count < 2 || count > 7 {
			sim.reportViolation("%d attempts failed in a minute, expected 2 to 7", count)
		}
		destination.stageError = nil
		sim.runFor(time.Minute)
		sim.waitForSettlement()
	})
}
