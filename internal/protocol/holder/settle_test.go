package holder

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (*fixture) RunMaintenance() {}

var savedEntry = &pb.Entry{Name: []byte("scene"), Child: testFile, FileType: syscall.S_IFREG}

func newRemoval() *pb.Mutation {
	return &pb.Mutation{Kind: &pb.Mutation_Remove{Remove: &pb.Remove{Directory: testDirectory, Entry: savedEntry}}}
}

// refuseRemoval returns the sequence of an abandoned removal of savedEntry.
func (site *fixture) refuseRemoval() uint64 {
	site.Go(func() {
		if _, err := site.session.Mutate(context.Background(), newRemoval(), func([]uint64) {}); !IsOutcomeUnknown(err) {
			site.t.Errorf("the removal returned %v, expected a refusal", err)
		}
	})
	site.scheduler.Run()
	request := site.takeRequest()
	site.sendReply(request, &pb.Reply{Code: pb.Code_CODE_UNREACHABLE})
	return request.GetMutation().Sequence
}

func (site *fixture) startQuery(query Query) *readOutcome {
	outcome := new(readOutcome)
	site.Go(func() { outcome.view, outcome.err = site.session.Read(context.Background(), testDirectory, query) })
	site.scheduler.Run()
	return outcome
}

func (site *fixture) takeSettle(id, abandonedSequence uint64) *pb.Message {
	site.t.Helper()
	request := site.takeRequest()
	if mutation := request.GetMutation(); mutation.GetUpdate().GetSettle() == nil || request.Fragment != id || mutation.Floor <= abandonedSequence {
		site.t.Fatalf("got the request {%v}, expected a Settle of %d with a floor above %d", request, id, abandonedSequence)
	}
	return request
}

func makeListing(serial uint64, entries ...*pb.Entry) *pb.Grant {
	grant := makeGrant(testDirectory, 1, serial)
	grant.Entries, grant.HasAllEntries = entries, true
	return grant
}

func TestNameOfAbandonedMutationIsReadOnlyAfterSettle(t *testing.T) {
	for name, query := range map[string]Query{"lookup": {Name: "scene"}, "listing": {List: true}} {
		t.Run(name, func(t *testing.T) {
			site := newFixture(t)
			sequence := site.refuseRemoval()
			site.startQuery(Query{Name: "other"})
			site.sendGrants(site.takeRequest(), makeListing(1, savedEntry))
			if view, isCached := site.session.Peek(testDirectory, query); isCached {
				t.Fatalf("a lease answered %v before the removal was settled", view)
			}
			outcome := site.startQuery(query)
			site.sendReply(site.takeSettle(testDirectory, sequence), new(pb.Reply))
			if outcome.err != nil || outcome.view.Entry == nil && len(outcome.view.Entries) == 0 {
				t.Errorf("got %v and error %v after the Settle, expected the entry", outcome.view, outcome.err)
			}
		})
	}
}

func TestUnsettledNameIsRefusedAlthoughItsOwnerAnswersReads(t *testing.T) {
	site := newFixture(t)
	sequence := site.refuseRemoval()
	outcome := site.startQuery(Query{Name: "scene"})
	site.sendReply(site.takeSettle(testDirectory, sequence), &pb.Reply{Code: pb.Code_CODE_UNREACHABLE})
	site.sendGrants(site.takeRequest(), makeListing(1, savedEntry))
	if !errors.Is(outcome.err, syscall.EHOSTUNREACH) {
		t.Errorf("got %v and error %v, expected EHOSTUNREACH", outcome.view, outcome.err)
	}
}

func TestPinLeadsToOwnFileAfterItsSettle(t *testing.T) {
	site := newFixture(t)
	sequence := site.refuseRemoval()
	pinned := makeListing(0, savedEntry)
	pinned.HasAllEntries, pinned.IsPinned = false, true
	outcome := site.startQuery(Query{Name: "scene"})
	site.sendReply(site.takeSettle(testDirectory, sequence), &pb.Reply{Code: pb.Code_CODE_UNREACHABLE})
	site.sendGrants(site.takeRequest(), pinned)
	site.sendReply(site.takeSettle(testFile, sequence), new(pb.Reply))
	site.sendGrants(site.takeRequest(), pinned)
	if outcome.err != nil || outcome.view.Entry.GetChild() != testFile {
		t.Errorf("got %v and error %v, expected the entry", outcome.view, outcome.err)
	}
}

func TestAbandonedMutationIsSettledWithoutACall(t *testing.T) {
	site := newFixture(t)
	site.refuseRemoval()
	site.elapsed += lease.RenewalInterval
	site.session.RunTimers()
	site.scheduler.Run()
	for _, request := range site.sent {
		if request.GetMutation() != nil {
			site.sendReply(request, new(pb.Reply))
		}
	}
	if unsettled := site.session.unsettled.listFragments(); len(unsettled) > 0 {
		t.Errorf("the fragments %v are unsettled after the messages %v", unsettled, site.sent)
	}
}

func TestEndedContextSendsNothing(t *testing.T) {
	site := newFixture(t)
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	var mutateErr, readErr error
	site.Go(func() {
		_, mutateErr = site.session.Mutate(ctx, newRemoval(), func([]uint64) {})
		_, readErr = site.session.Read(ctx, testFile, Query{})
	})
	site.scheduler.Run()
	if !errors.Is(mutateErr, context.Canceled) || !errors.Is(readErr, context.Canceled) || len(site.sent) > 0 {
		t.Errorf("got the errors %v and %v and the messages %v, expected context.Canceled and no message", mutateErr, readErr, site.sent)
	}
}
