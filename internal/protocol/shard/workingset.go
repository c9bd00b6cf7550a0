package shard

import (
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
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

func (server *readServer) serveOwnedWorkingSet(request *pb.Message) *pb.Reply {
	set := request.GetWorkingSet()
	switch {
	case len(set.GetContent()) == 0:
		return &pb.Reply{WorkingSet: server.view.FindWorkingSet(request.Fragment, set.GetName())}
	case !server.env.HasFreeSpace():
		return makeErrno(syscall.ENOSPC)
	}
	stored := &pb.StoredWorkingSet{Directory: request.Fragment, Name: set.Name, Content: set.Content}
	server.proposeCommand(&pb.Command{Kind: &pb.Command_StoreWorkingSet{StoreWorkingSet: stored}})
	return new(pb.Reply)
}

func (proxy *siteCache) serveRemoteWorkingSet(request *pb.Message) *pb.Reply {
	key := linkKey{request.Fragment, string(request.GetWorkingSet().GetName())}
	defer proxy.workingSetLocks.Lock(proxy.scheduler, key)()
	isQuery := len(request.GetWorkingSet().GetContent()) == 0
	if cached, found := proxy.cachedSets.Peek(key); found && isQuery && proxy.env.Now() < cached.expiresAt {
		return &pb.Reply{WorkingSet: cached.set}
	}
	proxy.cachedSets.Remove(key)
	reply := proxy.locator.relayToOwner(request)
	if isQuery && reply.Code == pb.Code_CODE_OK {
		proxy.cachedSets.Add(key, cachedSet{reply.WorkingSet, proxy.env.Now().Add(cachedSetTimeout)})
	}
	return reply
}
