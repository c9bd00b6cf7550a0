package protosim

import (
	"math"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The invariant of share modes: one does not delay the move of its file, and excludes the others during and after that.

func (mount *mount) sendLock(file uint64, lock *pb.Lock) pb.Code {
	return mount.sendMutation(&mutationRecord{mutation: makeUpdate(&pb.Operation{Fragment: file, Kind: &pb.Operation_SetLock{SetLock: lock}})}).Code
}

func TestShareModeMovesWithItsFile(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		started := newFixture(sim)
		holder, competitor, file := started.mounts[0], started.mounts[2], started.sourceFile
		denyAll := state.ListShareModeLocks(0, state.AllAccesses, state.AllAccesses)[0]
		sim.forbidsErrors = true
		holder.runTask(func() { holder.sendLock(file, denyAll) })
		for _, destination := range []uint32{2, 3, 1} {
			holder.startTask(func() { holder.requestMove([]uint64{file}, destination, false) })
			competitor.runTask(func() {
				for range 20 {
					if code := competitor.sendLock(file, denyAll); code != pb.Code_CODE_ERRNO {
						sim.reportViolation("a conflicting share mode got %v during the move to site %d", code, destination)
					}
					competitor.scheduler.Sleep(10 * time.Millisecond)
				}
			})
			if sim.runFor(5 * time.Second); sim.findOwner(file) != destination {
				sim.reportViolation("the file is at site %d, expected %d", sim.findOwner(file), destination)
			}
		}
		holder.runTask(func() { holder.sendLock(file, &pb.Lock{End: math.MaxUint64}) })
	})
}
