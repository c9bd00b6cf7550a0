package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// An intent defeats the first release, so the directory refuses transactions until its second. Meanwhile
// moves that make no progress, because their Stage requests are lost, fill the queue.
func TestRenameOutOfLargeDirectoryDoesNotWaitForOtherMoves(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		directory, near, far := sim.startLargeDirectory(tinyPaging, 6)
		var target uint64
		var backlog []uint64
		far.runTask(func() { target = far.createFragment(subject{fragment.RootID, "target"}, syscall.S_IFDIR) })
		near.runTask(func() {
			for index := range 8 {
				backlog = append(backlog, near.createFragment(subject{fragment.RootID, fmt.Sprint(index)}, syscall.S_IFREG))
				near.saveFile(backlog[index], false)
			}
		})
		isDecisionLost := true
		sim.network.isDropped = func(message *pb.Message) bool {
			return message.GetStage() != nil || isDecisionLost && (message.GetResolve() != nil || message.GetReply().GetResolve() != nil)
		}
		far.startTask(func() { far.renameEntry(subject{directory, "file0"}, subject{target, "first"}, false) })
		sim.waitUntil("the directory has an intent", 2*time.Second, func() bool { return len(sim.getSite(1).groups[0].view.GetIntents(directory)) > 0 })
		near.runTask(func() { near.requestMove([]uint64{directory}, 2, false) })
		sim.runFor(time.Second)
		near.runTask(func() {
			for _, file := range backlog {
				near.requestMove([]uint64{file}, 2, false)
			}
		})
		isDecisionLost = false
		sim.runFor(2 * time.Second)
		var reply *pb.Reply
		far.startTask(func() { reply = far.renameEntry(subject{directory, "file1"}, subject{target, "second"}, false) })
		sim.waitUntil("the second rename succeeds", 2*time.Second, func() bool { return reply != nil && reply.Code == pb.Code_CODE_OK })
	})
}
