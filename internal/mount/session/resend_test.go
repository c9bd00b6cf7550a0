package session

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRequestIsRepeatedOnlyAfterALaterOneIsAnswered(t *testing.T) {
	site := startFakeSite(t)
	site.leader.Store(0)
	outcome := site.startRead(testFile)
	first := site.receiveAfter(receivedMessage{})
	if time.Sleep(time.Second); len(site.received) > 0 {
		t.Fatalf("got the copy {%v} although the node has answered nothing since the request", <-site.received)
	}

	site.leader.Store(1)
	repeated := site.receiveMatching(func(message receivedMessage) bool { return message.RequestId == first.RequestId })
	site.sendGrant(repeated, 1, 0)
	site.requireVersion(outcome, 1)
}

func TestSlowLeaderCausesNoSearchOfTheOtherReplicas(t *testing.T) {
	site := startFakeSite(t)
	site.session.connection.watcher.SetLeaderships(&pb.SiteUpdate{Node: 1, Leaderships: []*pb.Leadership{{Term: 1}}})
	site.waitUntil("the leader is connected", func() bool { return site.session.connection.getPeer(1, laneHeartbeat).GetConn() != nil })
	site.leader.Store(0)
	site.startRead(testFile)
	site.waitUntil("the leader has left several heartbeats unanswered", func() bool { return site.heartbeatCounts[1].Load() >= 5 })
	if count := site.heartbeatCounts[2].Load(); count > 0 {
		t.Errorf("a follower got %d heartbeats", count)
	}
}

func TestUnreadAnswersPostponeTheRefusal(t *testing.T) {
	site := startFakeSite(t)
	site.waitUntil("the heartbeats have their connection", func() bool { return site.session.connection.getPeer(1, laneHeartbeat).GetConn() != nil })
	outcome := site.startRead(testFile)
	request := site.receiveAfter(receivedMessage{})
	site.session.connection.sessionMutex.Lock() // It stalls the reader goroutines, like a long run queue.
	time.Sleep(fragment.RefusalTimeout + time.Second)
	site.session.connection.sessionMutex.Unlock()
	site.sendGrant(request, 1, 0)
	site.requireVersion(outcome, 1)
}
