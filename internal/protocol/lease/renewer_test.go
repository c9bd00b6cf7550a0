package lease

import (
	"sync"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var renewedMount = Holder{Site: 1, Mount: 7}

// sendNodeHeartbeat returns the renewal that table gives to renewedMount at now, or nil if it declines.
func sendNodeHeartbeat(table *Table, now clock.Instant) (renewal *pb.Renewal) {
	answer, _ := AnswerNodeHeartbeat(&pb.Message{
		From: &pb.Address{Site: renewedMount.Site, Mount: renewedMount.Mount}, SentAtNs: int64(now),
		Body: &pb.Message_NodeHeartbeat{NodeHeartbeat: &pb.NodeHeartbeat{Shards: []uint32{0}}},
	}, now, func(uint32) *Renewer { return table.GetRenewer() })
	SplitNodeRenewal(answer, func(_ uint32, reply *pb.Reply) { renewal = reply.Renewal })
	return renewal
}

func TestRenewerCapsRemoteLeasesAndDeclinesDuringARecall(t *testing.T) {
	table, now := NewTable(1, 100), clock.Instant(time.Minute)
	session := table.OpenSession(renewedMount, now)
	table.Grant(session, 1, 1)
	table.GetRenewer().SetPeerExpiries([]PeerExpiry{{4, now.Add(time.Second)}, {3, now}, {2, now.Add(time.Hour)}})
	expected := &pb.Renewal{SentAtNs: int64(now), Expiries: []*pb.Expiry{
		{OwnerSite: 1, DurationNs: int64(Duration)}, {OwnerSite: 2, DurationNs: int64(Duration)}, {OwnerSite: 4, DurationNs: int64(time.Second - DriftMargin)},
	}}
	if actual := sendNodeHeartbeat(table, now); actual.String() != expected.String() {
		t.Errorf("got the renewal {%v}, expected {%v}", actual, expected)
	}
	table.Recall(1, nil)
	recalls := session.Renew(now, 0, nil).Recalls
	if renewal := sendNodeHeartbeat(table, now); renewal != nil {
		t.Errorf("got the renewal {%v} during a recall", renewal)
	}
	table.Acknowledge(renewedMount, &pb.RecallAck{Session: session.Number, Recalls: recalls})
	if sendNodeHeartbeat(table, now) == nil {
		t.Error("got no renewal after the acknowledgement")
	}
	later := now.Add(time.Hour)
	if expired := table.ListExpired(later); len(expired) != 1 || sendNodeHeartbeat(table, later) != nil {
		t.Errorf("%d sessions have expired, expected 1 that is not renewed any more", len(expired))
	}
}

func TestRecallDeadlineCoversEachConcurrentRenewal(t *testing.T) {
	for range 300 {
		table := NewTable(1, 100)
		table.Grant(table.OpenSession(renewedMount, 0), 1, 1)
		var renewing sync.WaitGroup
		var lastRenewal clock.Instant
		isStarted := make(chan struct{})
		renewing.Go(func() {
			close(isStarted)
			for now := clock.Instant(time.Second); now < clock.Instant(time.Hour) && sendNodeHeartbeat(table, now) != nil; now = now.Add(time.Second) {
				lastRenewal = now
			}
		})
		<-isStarted
		table.Recall(1, nil)
		renewing.Wait()
		if deadline := table.GetRecallDeadline(1); lastRenewal != 0 && deadline < lastRenewal.Add(Duration) {
			t.Fatalf("the recall is effective at %d, but the lease was renewed at %d", deadline, lastRenewal)
		}
	}
}
