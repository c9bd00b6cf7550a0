package protosim

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The site's Stage requests are lost, so its moves of files with extents make no progress.
func TestRemoteSaveDoesNotWaitForOtherMoves(t *testing.T) {
	for _, queuePosition := range []string{"none", "first", "last"} {
		t.Run(queuePosition, func(t *testing.T) {
			runScenario(t, func(sim *simulation) {
				sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
				mover, writer := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
				sim.network.isDropped = func(message *pb.Message) bool { return message.GetStage() != nil }
				var file uint64
				mover.runTask(func() {
					file = mover.createFragment(subject{fragment.RootID, "saved"}, syscall.S_IFREG)
					for index := range 8 {
						moved := []uint64{mover.createFragment(subject{fragment.RootID, fmt.Sprint(index)}, syscall.S_IFREG)}
						mover.saveFile(moved[0], false)
						if queuePosition == "first" && index == 0 || queuePosition == "last" && index == 7 {
							moved = append(moved, file)
						}
						mover.requestMove(moved, 2, false)
					}
				})
				startTime := sim.loop.GetElapsedTime()
				writer.runTask(func() {
					if reply := writer.saveFile(file, false); reply.Code != pb.Code_CODE_OK {
						sim.reportViolation("the save failed: %v", reply)
					}
				})
				if duration := sim.loop.GetElapsedTime() - startTime; duration > time.Second {
					sim.reportViolation("the save took %v, expected at most 1s", duration)
				}
				if owner := sim.findOwner(file); queuePosition != "first" && owner != 2 {
					sim.reportViolation("the owner is site %d, expected the writer's site 2", owner)
				}
			})
		})
	}
}

func TestAnsweringWriterIsNeverFenced(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
		reader, writer := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		var file uint64
		reader.runTask(func() { file = reader.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFREG) })
		var reply *pb.Reply
		writer.startTask(func() {
			reply = writer.writeFile(file, false, func(pending *buffer) *pb.Reply {
				writer.addWrite(pending, write{}, true)
				reader.startTask(func() { reader.readFragment(file, query{}) })
				writer.scheduler.Sleep(11 * time.Minute)
				return nil
			})
		})
		sim.waitUntil("the save returns", 12*time.Minute, func() bool { return reply != nil })
		if reply.Code != pb.Code_CODE_OK {
			sim.reportViolation("the save failed: %v", reply)
		}
	})
}

func TestRemoteSaveStoresAllExtentsAtOwner(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
		creator, writer := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
		var file uint64
		creator.runTask(func() {
			file = creator.createFragment(subject{fragment.RootID, "a"}, syscall.S_IFREG)
			creator.saveFile(file, false)
		})
		writer.runTask(func() {
			writer.writeFile(file, false, func(pending *buffer) *pb.Reply {
				writer.addWrite(pending, write{minOffset: fragment.AttachedLength}, false)
				return nil
			})
		})
		stored := sim.getSite(1).getGroup(file).view.GetInode(file).GetSlices()
		if len(stored) != 2 || stored[1].Extent.Site != 1 || sim.extents.getReplica(1, stored[1].Extent) == nil {
			sim.reportViolation("site 1 has the slices %v, expected two with extents at site 1", stored)
		}
	})
}
