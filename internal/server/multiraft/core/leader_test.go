package core

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestLateRepliesGiveNoLeaseButShowAMajority(t *testing.T) {
	node := &Node{now: clock.Instant(time.Hour)}
	node.environment.Now = func() clock.Instant { return node.now }
	group := &Group{node: node, state: &pb.RaftReplicaState{Membership: new(pb.RaftMembership)}}
	remote := &follower{member: &pb.RaftMember{ReplicaId: 2}, confirmedTime: node.now.Add(-3 * time.Second), replyTime: node.now}
	current := &leader{replica: &replica{id: 1, group: group}, node: node, followers: []*follower{remote}}
	if current.updateLease(); group.HasLeaderLease() || !group.HasHeardMajorityWithin(time.Second) {
		t.Errorf("after a round trip of 3 s, HasLeaderLease is %t and HasHeardMajorityWithin %t; expected false and true", group.HasLeaderLease(), group.HasHeardMajorityWithin(time.Second))
	}
	if node.now = node.now.Add(time.Second); group.HasHeardMajorityWithin(time.Second) {
		t.Error("HasHeardMajorityWithin(1s) is true 1 s after the last reply")
	}
}
