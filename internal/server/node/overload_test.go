package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// The reads of new mounts wait for their enrolment and, at site 2, for one fetch from the owner.
func TestReadsThatAreWokenTogetherRunOnePerEvent(t *testing.T) {
	const mountCount = 200
	for _, request := range []*pb.Message{
		{From: &pb.Address{Site: 1}, Body: &pb.Message_Read{Read: new(pb.Read)}},
		{From: &pb.Address{Site: 2}, Body: &pb.Message_Read{Read: new(pb.Read)}},
		{From: &pb.Address{Site: 2}, Body: &pb.Message_Load{Load: new(pb.Load)}},
	} {
		world, site := newFuzzWorld(t, 1), request.From.Site
		leader := world.shards[(site-1)*fuzzShardCount].leader
		for mount := range uint64(mountCount) {
			read := request.CloneVT()
			read.From.Mount, read.RequestId, read.Fragment = mount+1, 1, fragment.RootID
			leader.Receive(read)
		}
		for range 3 {
			previousCount := world.mountMessageCount
			for ; len(world.events) > 0; world.events = world.events[1:] {
				world.events[0]()
			}
			if count := world.mountMessageCount - previousCount; count > mountCount/10 {
				t.Fatalf("site %d: one batch of the log or one fetch answered %d reads, and no heartbeat could overtake them", site, count)
			}
			for range mountCount {
				leader.RunTimers()
			}
		}
		if world.mountMessageCount != mountCount {
			t.Errorf("site %d answered %d reads, expected %d", site, world.mountMessageCount, mountCount)
		}
	}
}

func TestHeartbeatsAndReadsWaitForTheLeaderLease(t *testing.T) {
	replica := &shardReplica{mailbox: newMailbox(), leader: new(shard.Leader), group: new(multiraft.Group)}
	probeReply := &pb.Message{From: &pb.Address{Mount: 1}, Body: &pb.Message_Reply{Reply: new(pb.Reply)}}
	for _, message := range []*pb.Message{newMountRead(1, 1), newMountHeartbeat(1, 2), newMountHeartbeat(0, 1), probeReply} {
		replica.addMessage(message, 1)
	}
	if batch, hasSkipped := takeRound(replica.mailbox, nil, replica.isPaused); len(batch) != 1 || batch[0] != probeReply || !hasSkipped {
		t.Errorf("a leader without its lease got %v, expected only the reply", batch)
	}
}

func TestShardLearnsThatItsRequestIsQueued(t *testing.T) {
	node := &Node{site: 1, number: 1, replicas: make([]atomic.Pointer[shardReplica], 2), watcher: sitemap.NewWatcher(new(pb.SiteMap), sitemap.Hooks{})}
	for index := range node.replicas {
		node.replicas[index].Store(&shardReplica{mailbox: newMailbox(), group: new(multiraft.Group)})
		node.replicas[index].Load().isLeader.Store(true)
	}
	sender, receiver := node.replicas[0].Load(), node.replicas[1].Load()
	sendRequest := func() (replies []*pb.Message) {
		time.Sleep(indexDelay)
		newRouter(node).sendMessage(&pb.Message{
			From: &pb.Address{Site: 1}, To: &pb.Address{Site: 1, Shard: 1}, RequestId: 7, Body: &pb.Message_Prepare{Prepare: new(pb.Prepare)},
		})
		replies, _ = takeRound(sender.mailbox, nil, isNeverPaused)
		return replies
	}
	if replies := append(sendRequest(), sendRequest()...); len(replies) != 0 {
		t.Fatalf("a shard whose goroutine does not run answered %v", replies)
	}
	receiver.lastBacklog.Store(int64(clock.Now()))
	if replies := sendRequest(); len(replies) != 1 || replies[0].RequestId != 7 || replies[0].GetReply().GetCode() != pb.Code_CODE_PENDING {
		t.Errorf("got %v, expected CODE_PENDING for request 7", replies)
	}
}
