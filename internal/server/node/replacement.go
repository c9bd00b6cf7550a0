package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

// serveReplacement has the leader of a shard send its rows to a voter again, and returns when that votes again.
func (node *Node) serveReplacement(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	replacement := request.GetReplaceReplica()
	if err := node.router.checkShard(replacement.GetShard()); err != nil {
		return nil, err
	}
	if request.Node == 0 {
		return node.callLeader(ctx, replacement.GetShard(), request)
	}
	replica := node.router.getLeadingReplica(replacement.GetShard())
	if replica == nil {
		return &pb.AdminResponse{IsNotLeader: true}, nil
	}
	previousIDs := replica.group.GetStatus().VoterIDs
	if err := replica.group.ReplaceReplica(replacement.GetNode()); errors.Is(err, core.ErrNeedsOtherLeader) {
		return &pb.AdminResponse{IsNotLeader: true}, nil
	} else if err != nil {
		return nil, err
	}
	for clock.SleepFor(ctx, leadershipPollInterval) == nil {
		status := replica.group.GetStatus()
		if slices.ContainsFunc(status.VoterIDs, func(id uint64) bool { return !slices.Contains(previousIDs, id) }) {
			return &pb.AdminResponse{}, nil
		}
		if !status.IsLeader && slices.Equal(status.VoterIDs, previousIDs) || !status.HasReplica {
			return nil, fmt.Errorf("node %d has lost the leadership of shard %d: repeat the command", node.number, replacement.GetShard())
		}
	}
	return nil, ctx.Err()
}
