package protosim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// receiveNodeHeartbeat overtakes the queues of the replicas, as the reader of a connection does. On a lossy network
// it also declines shards at random, because no lease may depend on which of them share an answer.
func (node *node) receiveNodeHeartbeat(request *pb.Message) {
	sim := node.site.sim
	if node.machine.Process == nil || node.isIsolated {
		return
	}
	node.machine.Process.Schedule(0, func() {
		answer, declined := lease.AnswerNodeHeartbeat(request, node.Now(), func(shard uint32) *lease.Renewer {
			index := slices.IndexFunc(node.replicas, func(replica *replica) bool {
				return replica.group.shard == shard && replica.leader != nil && replica.raftGroup.HasLeaderLease()
			})
			if index < 0 || sim.drawChance(sim.network.lan.lossRate) {
				return nil
			}
			return node.replicas[index].leader.GetRenewer()
		})
		if !node.isIsolated {
			sim.network.sendOverNode(node.site.number, node.machine.Node, answer)
		}
		for _, heartbeat := range declined {
			node.receiveFromMount(heartbeat)
		}
	})
}

// countMessages returns the number of messages that mount sends and gets within duration.
func (mount *mount) countMessages(duration time.Duration) (messageCount int) {
	mount.sim.network.isDropped = func(message *pb.Message) bool {
		if message.From.Mount == mount.id || message.To.Mount == mount.id {
			messageCount++
		}
		return false
	}
	mount.sim.runFor(duration)
	mount.sim.network.isDropped = nil
	return messageCount
}

func TestMountWithoutCallsSendsOneHeartbeatPerNodeAndSecond(t *testing.T) {
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 2, shardCount: 12, oneWayDelay: 20 * time.Millisecond})
		creator := sim.startMount(1, largeCacheBytes)
		var files []uint64
		for index := range 40 {
			_, file := creator.createPopulated(fmt.Sprint("directory", index))
			files = append(files, file)
		}
		sim.runFor(20 * time.Second) // The compaction of the files would recall their leases.
		for _, site := range []uint32{1, 2} {
			reader := sim.startMount(site, largeCacheBytes)
			readFiles := func() {
				for _, file := range files {
					reader.readFragment(file, query{})
				}
			}
			const roundCount = 40
			requireGrouping := func(phase string) {
				if actual, limit := reader.countMessages(roundCount*lease.RenewalInterval), 2*nodesPerSite*(roundCount/2+1); actual > limit {
					sim.reportViolation("%s, a mount at site %d exchanged %d messages in %d rounds, expected at most %d", phase, site, actual, roundCount, limit)
				}
			}
			reader.runTask(readFiles)
			sim.runFor(lease.Duration)
			requireGrouping("with leases")
			reader.checkDuration("the reads under the renewed leases", time.Microsecond, readFiles)

			reader.isPaused = true
			sim.runFor(3 * lease.Duration)
			reader.resumeProcess()
			sim.runFor(2 * lease.Duration)
			requireGrouping("after its sessions have expired")
		}
	})
}
