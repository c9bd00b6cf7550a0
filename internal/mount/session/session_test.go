package session

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func TestRequestKeepsItsIDAcrossRedirectAndSilence(t *testing.T) {
	site := startFakeSite(t)
	site.leader.Store(0)
	outcome := site.startRead(testFile)
	first := site.receiveAfter(receivedMessage{})
	site.sendReply(first, &pb.Reply{Code: pb.Code_CODE_NOT_LEADER, LeaderNode: 2})
	redirected := site.receiveMatching(func(message receivedMessage) bool { return message.node == 2 })
	site.leader.Store(3) // Node 2 stays silent.
	found := site.receiveMatching(func(message receivedMessage) bool { return message.node == 3 })
	if redirected.RequestId != first.RequestId || found.RequestId != first.RequestId || found.SentAtNs <= first.SentAtNs {
		t.Errorf("got the copies {%v}, {%v} and {%v}", first, redirected, found)
	}
	site.sendGrant(found, 1, 0)
	site.requireVersion(outcome, 1)
}

func TestSlowRequestIsNotRefused(t *testing.T) {
	site := startFakeSite(t)
	outcome := site.startRead(testFile)
	request := site.receiveAfter(receivedMessage{})
	time.Sleep(fragment.RefusalTimeout + time.Second)
	site.sendGrant(request, 1, 0)
	site.requireVersion(outcome, 1)
}

func TestSilentShardRefusesUntilItAnswers(t *testing.T) {
	site := startFakeSite(t)
	site.leader.Store(0)
	if err := receiveValue(t, site.startRead(testFile)).err; !errors.Is(err, syscall.EHOSTUNREACH) || !IsOutcomeUnknown(err) {
		t.Fatalf("got error %v, expected EHOSTUNREACH", err)
	}
	if err := receiveValue(t, site.startRead(otherFile)).err; !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Fatalf("got error %v, expected EHOSTUNREACH", err)
	}
	for time.Sleep(quietPeriod); len(site.received) > 0; {
		if (<-site.received).Fragment == otherFile {
			t.Fatal("a request was sent although the shard was known to be unreachable")
		}
	}
	site.leader.Store(2)
	site.waitUntil("a heartbeat finds the leader", func() bool {
		_, err := site.session.Call(t.Context(), &pb.Message{Fragment: testFile, Body: &pb.Message_Heartbeat{Heartbeat: new(pb.Heartbeat)}})
		return err == nil
	})
	outcome := site.startRead(testFile)
	site.sendGrant(site.receiveMatching(func(message receivedMessage) bool { return message.node == 2 }), 1, 0)
	site.requireVersion(outcome, 1)
}

func TestRecallIsAcknowledgedAfterItsInvalidation(t *testing.T) {
	site := startFakeSite(t)
	outcome := site.startRead(testFile)
	site.sendGrant(site.receiveAfter(receivedMessage{}), 1, 1)
	site.requireVersion(outcome, 1)

	recall := &pb.LeaseSerial{Fragment: testFile, Serial: 2}
	site.sendRecalls(testSession, recall)
	blocked := receiveValue(t, site.invalidations)
	if _, isCached := site.session.Peek(testFile, Query{}); isCached || !slices.Equal(blocked.fragments, []uint64{testFile}) {
		t.Fatalf("the handler got %v while the lease was served: %v", blocked.fragments, isCached)
	}

	// A renewal repeats the blocked recall and adds an unrelated one, which must not wait.
	site.sendReply(receivedMessage{new(pb.Message), 1}, &pb.Reply{
		Session: testSession, Renewal: &pb.Renewal{Recalls: []*pb.LeaseSerial{recall, {Fragment: otherFile, Serial: 3}}},
	})
	close(receiveValue(t, site.invalidations).finish)
	if ack := site.receiveAck(); len(ack.Recalls) != 1 || ack.Recalls[0].Fragment != otherFile {
		t.Fatalf("got {%v}, expected only the unrelated recall", ack)
	}

	// A later recall of the same file and a new leader's reset must both wait for the first.
	site.sendRecalls(testSession, &pb.LeaseSerial{Fragment: testFile, Serial: 4})
	close(receiveValue(t, site.invalidations).finish)
	site.sendRecalls(2 * testSession)
	site.sendRecalls(2 * testSession)
	total := receiveValue(t, site.invalidations)
	close(total.finish)
	site.requireNoAck()
	close(blocked.finish)
	for ack := site.receiveAck(); ack.Session != 2*testSession; {
		ack = site.receiveAck()
	}
	if total.fragments != nil {
		t.Errorf("the reset invalidated only %v", total.fragments)
	}
}

func TestMutationKeepsLeaseAndCarriesFloor(t *testing.T) {
	site := startFakeSite(t)
	outcome := site.startRead(testFile)
	request := site.receiveAfter(receivedMessage{})
	site.sendGrant(request, 1, 7)
	site.requireVersion(outcome, 1)
	results := make(chan error, 4)
	sendMutation := func(ctx context.Context, id uint64) *pb.Mutation {
		go func() {
			_, err := site.session.Mutate(ctx, &pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{Fragment: id}}}, func([]uint64) {
				if _, isCached := site.session.Peek(id, Query{}); isCached {
					t.Error("the lease is still served while the caches below are invalidated")
				}
			})
			results <- err
		}()
		request = site.receiveAfter(request)
		return request.GetMutation()
	}
	abandoned, abandon := context.WithCancel(t.Context())
	first, second := sendMutation(abandoned, testFile), sendMutation(abandoned, testFile)
	unrelated := sendMutation(t.Context(), otherFile)
	if len(first.Kept) != 1 || first.Kept[0].Serial != 7 || second.Floor != first.Sequence || unrelated.Floor != unrelated.Sequence {
		t.Errorf("got the mutations {%v}, {%v} and {%v}", first, second, unrelated)
	}
	abandon()
	for range 2 {
		if err := receiveValue(t, results); !IsOutcomeUnknown(err) || !errors.Is(err, context.Canceled) {
			t.Errorf("got error %v, expected an unknown outcome", err)
		}
	}
	if next := sendMutation(t.Context(), testFile); next.Floor != next.Sequence || len(next.Kept) != 0 {
		t.Errorf("got {%v}, expected a floor above the abandoned mutations and no lease", next)
	}
}

func TestProbeIsAnsweredAndMalformedMessagesAreIgnored(t *testing.T) {
	site := startFakeSite(t)
	site.conns[2].Load().Send(transport.ServiceShard, []byte{0xff})
	site.sendReply(receivedMessage{new(pb.Message), 2}, &pb.Reply{Session: testSession, Grants: []*pb.Grant{{Serial: 1}}})
	site.sendMessage(2, &pb.Message{RequestId: 99, Body: &pb.Message_Probe{Probe: &pb.Probe{Fragment: testFile, ReleaseFence: 5}}})
	if reply := site.receiveAfter(receivedMessage{}); reply.RequestId != 99 || reply.node != 2 || reply.GetReply() == nil {
		t.Errorf("got {%v} at node %d", reply, reply.node)
	}
	if fence := receiveValue(t, site.releases); fence != 5 {
		t.Errorf("got fence %d, expected 5", fence)
	}
}

func TestLeaseIsServedUntilTheHandlerPermitsItsRecall(t *testing.T) {
	site := startFakeSite(t)
	outcome := site.startRead(testFile)
	site.sendGrant(site.receiveAfter(receivedMessage{}), 1, 1)
	site.requireVersion(outcome, 1)

	permitted := make(chan struct{})
	site.recallWait.Store(new(func() { <-permitted }))
	recall := &pb.LeaseSerial{Fragment: testFile, Serial: 2}
	site.sendRecalls(testSession, recall)
	for _, repeated := range [][]*pb.LeaseSerial{nil, {recall}} {
		site.sendReply(receivedMessage{new(pb.Message), 1}, &pb.Reply{Session: testSession, Renewal: &pb.Renewal{Recalls: repeated}})
	}
	site.requireNoAck()
	if _, isCached := site.session.Peek(testFile, Query{}); !isCached {
		t.Error("the lease is not served during the handler's wait")
	}
	close(permitted)
	close(receiveValue(t, site.invalidations).finish)
	if ack := site.receiveAck(); len(ack.Recalls) != 1 || ack.Recalls[0].Fragment != testFile {
		t.Errorf("got {%v}, expected the delayed recall", ack)
	}
}
