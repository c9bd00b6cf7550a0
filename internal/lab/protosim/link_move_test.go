package protosim

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The file arrives at the coordinator while that is preparing it as a participant.
func TestReplyToLinkDuringMoveHasNoOutdatedInode(t *testing.T) {
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 5 * time.Millisecond {
		runScenario(t, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 20 * time.Millisecond})
			linker, mover := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes)
			directory, file := linker.createPopulated("directory")
			linker.runTask(func() { linker.moveFragments(2, file) })
			sim.runFor(time.Second)
			mover.startTask(func() { mover.moveFragments(1, file) })
			sim.runFor(delay)
			linker.runTask(func() {
				entry := &pb.Entry{Name: []byte("second"), Child: file, FileType: syscall.S_IFREG}
				reply := linker.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Link{Link: &pb.Link{Directory: directory, Entry: entry}}})
				if grant := holder.FindGrant(reply, file); reply.Code != pb.Code_CODE_OK || grant != nil && len(grant.Inode.Links) != 2 {
					sim.reportViolation("a link %s after the move's start returned %v, expected 2 links or no grant", delay, reply)
				}
			})
		})
	}
}
