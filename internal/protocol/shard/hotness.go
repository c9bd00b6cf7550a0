package shard

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// addRelayHint directs the mount that sent request, a Read or a Load, to a relay if the shard is hot.
func (leader *Leader) addRelayHint(request *pb.Message, reply *pb.Reply) *pb.Reply {
	mount, policy := request.From.Mount, leader.config.RelayPolicy
	if mount == 0 || mount > lease.MaxMountID || len(reply.GetGrants()) == 0 {
		return reply
	}
	// A relay can take only a mount's later requests. A launch sends each shard one from each mount, all at once.
	if leader.table.GetSession(getHolder(request.From)).CountLeases() == len(reply.Grants) {
		return reply
	}
	first := reply.Grants[0]
	isShared := first.Serial != 0 && first.Inode.Writer == nil && leader.table.CountHolders(first.Inode.Id) >= policy.HolderCount
	if leader.readMeter.RecordReply(reply, isShared, policy.ReadRate, leader.env.Now()) {
		reply.RelayNode = leader.config.SelectRelayNode(mount)
	}
	return reply
}
