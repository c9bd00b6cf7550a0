package node

import (
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// serveNodeHeartbeat runs on the reader of conn, so a mount costs the node one wake-up however many shards it uses.
func (router *router) serveNodeHeartbeat(conn *transport.Conn, request *pb.Message) error {
	shards := request.GetNodeHeartbeat().GetShards()
	if shardCount := len(router.node.replicas); len(shards) > shardCount {
		return fmt.Errorf("a heartbeat names %d shards, but the cluster has %d", len(shards), shardCount)
	}
	for _, shard := range shards {
		if err := router.checkShard(shard); err != nil {
			return err
		}
	}
	answer, declined := lease.AnswerNodeHeartbeat(request, clock.Now(), router.getRenewer)
	if len(declined) < len(shards) {
		answer.Format = router.node.formats.GetActive().Encode()
		conn.Send(transport.ServiceShard, state.Encode(answer))
	}
	for _, heartbeat := range declined {
		// No call waits for these shards. During their elections, an answer to each would only take the CPU time of those.
		if shard := heartbeat.To.Shard; router.getLeadingReplica(shard) != nil || router.node.watcher.GetLeader(shard) != 0 {
			router.deliverFromMount(heartbeat, heartbeat.SizeVT())
		}
	}
	return nil
}

// getRenewer returns nil unless the node leads shard and has its leader lease.
func (router *router) getRenewer(shard uint32) *lease.Renewer {
	if router.checkShard(shard) != nil {
		return nil
	}
	// The lease is checked first. It may be that of a later term, but only after the earlier term's renewer was removed.
	if replica := router.getLeadingReplica(shard); replica != nil && replica.group.HasLeaderLease() {
		return replica.renewer.Load()
	}
	return nil
}
