package session

import (
	"context"
	"errors"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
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
	shard := site.session.getShard(testFile)
	site.waitUntil("a heartbeat finds the leader", func() bool {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		return !shard.isUnreachable
	})
	outcome := site.startRead(testFile)
	site.sendGrant(site.receiveMatching(func(message receivedMessage) bool { return message.node == 2 }), 1, 0)
	site.requireVersion(outcome, 1)
}

func TestJoinedReadUsesOnlyALeasedGrant(t *testing.T) {
	site := startFakeSite(t)
	var previous receivedMessage
	for _, serial := range []uint64{0, 1} {
		first := site.startRead(testFile)
		previous = site.receiveAfter(previous)
		_, missCount := site.session.GetCacheCounts()
		second, third := site.startRead(testFile), site.startRead(testFile)
		site.waitUntil("both reads have missed", func() bool { _, count := site.session.GetCacheCounts(); return count == missCount+2 })
		version := 10 * (serial + 1)
		site.sendGrant(previous, version, serial)
		if view := site.requireVersion(first, version); (view.Expiry != 0) != (serial != 0) {
			t.Errorf("got expiry %d for serial %d", view.Expiry, serial)
		}
		if serial == 0 {
			previous, version = site.receiveAfter(previous), version+1
			site.waitUntil("one read waits for the request of the other", hasBlockedJoiner)
			site.sendGrant(previous, version, 0) // One request serves both, because it was sent after they began.
		}
		site.requireVersion(second, version)
		site.requireVersion(third, version)
	}
}

// hasBlockedJoiner reports whether a goroutine is blocked on a fetch. The end of a fetch makes its waiters runnable.
func hasBlockedJoiner() bool {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2) // A strings.Builder does not fail.
	return slices.ContainsFunc(strings.Split(stacks.String(), "\n\n"), func(stack string) bool {
		return strings.Contains(stack, "[select") && strings.Contains(stack, "(*fetch).waitForResult")
	})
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

func TestJoinedReadsShareARefusal(t *testing.T) {
	site := startFakeSite(t)
	outcomes := []<-chan readOutcome{site.startRead(testFile)}
	request := site.receiveAfter(receivedMessage{})
	outcomes = append(outcomes, site.startRead(testFile), site.startRead(testFile))
	time.Sleep(quietPeriod)
	site.sendReply(request, &pb.Reply{Code: pb.Code_CODE_UNREACHABLE})
	for _, outcome := range outcomes {
		if err := receiveValue(t, outcome).err; !errors.Is(err, syscall.EHOSTUNREACH) {
			t.Errorf("got error %v, expected EHOSTUNREACH without another request", err)
		}
	}
}

func TestDirectoryReadWaitsForOwnMutationInsteadOfReplacingItsLease(t *testing.T) {
	site := startFakeSite(t)
	outcome := site.startRead(fragment.RootID)
	request := site.receiveAfter(receivedMessage{})
	site.sendGrant(request, 1, 7)
	site.requireVersion(outcome, 1)
	go func() {
		mutation := &pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{Directory: fragment.RootID, Name: []byte("name")}}}
		_, _ = site.session.Mutate(t.Context(), mutation, func([]uint64) {})
	}()
	request = site.receiveAfter(request)
	outcome = site.startRead(fragment.RootID)
	time.Sleep(quietPeriod)
	site.sendReply(request, &pb.Reply{Session: testSession, Grants: []*pb.Grant{
		{Inode: &pb.Inode{Id: fragment.RootID, Version: 2}, Serial: 7, IsPatch: true, OwnerSite: testSite},
	}})
	site.requireVersion(outcome, 2) // A request would never be answered.
}

func TestLeasedPinAnswersAnEntryOnlyWhileItsChildIsLeased(t *testing.T) {
	site := startFakeSite(t)
	parent, child := fragment.NewID(2, 0, 1, true), fragment.NewID(testSite, 0, 1, true)
	lookUpChild := func() (View, bool) {
		return site.session.getShard(parent).peekPinned(parent, Query{Name: "shot"}, clock.Now())
	}
	outcome := site.startRead(parent)
	request := site.receiveAfter(receivedMessage{Message: new(pb.Message)})
	site.sendReply(request, &pb.Reply{
		Session: testSession, Renewal: &pb.Renewal{SentAtNs: request.SentAtNs, Expiries: []*pb.Expiry{{OwnerSite: testSite, DurationNs: int64(time.Hour)}}},
		Grants: []*pb.Grant{
			{Inode: &pb.Inode{Id: parent, Version: 1}, OwnerSite: 2, IsPinned: true, PinSerial: 1, Entries: []*pb.Entry{{Name: []byte("shot"), Child: child}}},
			{Inode: &pb.Inode{Id: child, Links: []*pb.ParentLink{{Directory: parent, Name: []byte("shot")}}}, OwnerSite: testSite, Serial: 2},
		},
	})
	site.requireVersion(outcome, 1)
	if view := site.requireVersion(site.startRead(parent), 1); view.MissedAt != 0 || view.Expiry != 0 {
		t.Errorf("the second read gave %+v, expected a hit without an expiry", view)
	}
	if view, isCached := lookUpChild(); !isCached || view.Entry.Child != child {
		t.Errorf("the lookup gave %+v, expected the child", view)
	}
	site.sendRecalls(testSession, &pb.LeaseSerial{Fragment: child, Serial: 3})
	close(receiveValue(t, site.invalidations).finish)
	if view, isCached := lookUpChild(); isCached {
		t.Errorf("the lookup gave %+v after the recall of the child, expected a miss", view)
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
