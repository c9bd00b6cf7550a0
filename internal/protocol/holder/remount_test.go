package holder

import (
	"context"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// replaceSession continues the session in a successor.
func (site *fixture) replaceSession() {
	state := site.session.Export()
	site.scheduler.Run()
	site.session, site.sent = NewSession(Config{Site: testSite, ShardCount: 1, Mount: state.Mount, CacheBytes: 1 << 20}, site, site), nil
	site.session.Import(state)
}

func TestSuccessorIgnoresGrantThatItsPredecessorHasSeenRecalled(t *testing.T) {
	site := newFixture(t)
	site.startRead(testFile)
	delayed := site.takeRequest()
	site.deliverMessage(&pb.Message{Body: &pb.Message_Recalls{Recalls: &pb.Recalls{Session: testSession, Recalls: []*pb.LeaseSerial{{Fragment: testFile, Serial: 2}}}}})
	site.replaceSession()
	site.sendGrants(delayed, makeGrant(testFile, 1, 1))

	outcome := site.startRead(testFile)
	site.sendGrants(site.takeRequest(), makeGrant(testFile, 2, 3))
	site.requireVersion(outcome, 2)
}

func TestSuccessorContinuesTheSequenceOfMutations(t *testing.T) {
	site := newFixture(t)
	startMutation := func() *pb.Mutation {
		mutation := &pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{Fragment: testFile, Kind: &pb.Operation_SetLock{SetLock: new(pb.Lock)}}}}
		site.Go(func() { _, _ = site.session.MutateWithRecall(context.Background(), mutation) }) // It gets no reply.
		site.scheduler.Run()
		return site.takeRequest().GetMutation()
	}
	first := startMutation()
	site.replaceSession()
	if second := startMutation(); second.Mount != first.Mount || second.Floor <= first.Sequence {
		t.Errorf("the successor has sent {%v} after {%v}, expected the same mount and a floor that rejects the first", second, first)
	}
}
