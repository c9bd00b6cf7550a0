package holder

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRedirectOfAnEarlierTermIsIgnored(t *testing.T) {
	const answeredTerm, otherNode = 5, 2
	answers := map[string]*pb.Reply{"session": {Session: lease.GetFirstSession(answeredTerm) + 1}, "heartbeat": {Term: answeredTerm}}
	for name, answer := range answers {
		for term, expectedLeader := range map[uint64]uint32{answeredTerm - 1: 1, answeredTerm + 1: otherNode, 0: otherNode} {
			site := newFixture(t)
			site.startRead(testFile)
			request := site.takeRequest()
			site.sendReply(&pb.Message{RequestId: request.RequestId + 1}, answer)
			site.sendReply(request, &pb.Reply{Code: pb.Code_CODE_NOT_LEADER, LeaderNode: otherNode, Term: term})
			if leader := site.session.getShard(testFile).leader; leader != expectedLeader {
				t.Errorf("%s: a redirect of term %d after an answer of term %d selects node %d, expected %d", name, term, answeredTerm, leader, expectedLeader)
			}
		}
	}
}
