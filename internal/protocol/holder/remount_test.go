package holder

import (
	"context"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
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

func TestSuccessorAcceptsOnlyRenewalsOfItsOwnHeartbeats(t *testing.T) {
	site := newFixture(t)
	requestRenewal := func() *pb.Message {
		round := new(heartbeatRound)
		round.addShard(1, 0, nil)
		site.session.sendNodeHeartbeats(tick{}, round)
		answer, _ := lease.AnswerNodeHeartbeat(site.takeRequest(), site.Now(), func(uint32) *lease.Renewer { return nil })
		return answer
	}
	delayed := requestRenewal()
	site.replaceSession()
	if !site.session.isReplyToPredecessor(delayed) {
		t.Errorf("the successor accepts its predecessor's renewal {%v}", delayed)
	}
	if own := requestRenewal(); site.session.isReplyToPredecessor(own) {
		t.Errorf("the successor ignores its own renewal {%v}", own)
	}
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
