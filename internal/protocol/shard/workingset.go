package shard

import (
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A site keeps maxCachedSetCount answers of remote owners per shard for cachedSetTimeout, so that the machines
// of a farm share one transfer.
const (
	maxCachedSetCount = 4
	cachedSetTimeout  = 3 * time.Second
)

type cachedSet struct {
	set       *pb.StoredWorkingSet
	expiresAt clock.Instant
}

func (leader *Leader) serveWorkingSet(request *pb.Message, set *pb.StoredWorkingSet) *pb.Reply {
	if !fragment.IsDirectory(request.Fragment) || len(set.GetName()) > fragment.MaxNameLength || len(set.GetContent()) > fragment.MaxWorkingSetLength {
		return makeErrno(syscall.EINVAL)
	}
	return leader.serveRouted(request, leader.serveOwnedWorkingSet, leader.serveRemoteWorkingSet)
}

func (leader *Leader) serveOwnedWorkingSet(request *pb.Message) *pb.Reply {
	set := request.GetWorkingSet()
	switch {
	case len(set.GetContent()) == 0:
		return &pb.Reply{WorkingSet: leader.view.FindWorkingSet(request.Fragment, set.GetName())}
	case !leader.env.HasFreeSpace():
		return makeErrno(syscall.ENOSPC)
	}
	stored := &pb.StoredWorkingSet{Directory: request.Fragment, Name: set.Name, Content: set.Content}
	leader.proposeCommand(&pb.Command{Kind: &pb.Command_StoreWorkingSet{StoreWorkingSet: stored}})
	return new(pb.Reply)
}

func (leader *Leader) serveRemoteWorkingSet(request *pb.Message) *pb.Reply {
	key := lockKey{lockWorkingSet, request.Fragment, xxh3.Hash(request.GetWorkingSet().GetName())}
	defer leader.acquireLock(key)()
	isQuery := len(request.GetWorkingSet().GetContent()) == 0
	if cached, found := leader.cachedSets.Peek(key); found && isQuery && leader.env.Now() < cached.expiresAt {
		return &pb.Reply{WorkingSet: cached.set}
	}
	leader.cachedSets.Remove(key)
	reply := leader.relayToOwner(request)
	if isQuery && reply.Code == pb.Code_CODE_OK {
		leader.cachedSets.Add(key, cachedSet{reply.WorkingSet, leader.env.Now().Add(cachedSetTimeout)})
	}
	return reply
}
