package shard

import (
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A site keeps the sets of remote owners, so that the machines of a farm share one transfer and do not wait for it. An answer
// is current for cachedSetTimeout. Later it serves only a replay, and the owner is asked again meanwhile.
const (
	maxCachedSetCount = 256
	maxCachedSetBytes = 2 * fragment.MaxWorkingSetLength
	cachedSetTimeout  = 3 * time.Second
)

type cachedSet struct {
	set       *pb.StoredWorkingSet
	expiresAt clock.Instant
}

// setStore is the latest store of a set that a mount of this site has been allowed.
type setStore struct {
	mount      uint64
	admittedAt clock.Instant
}

// admitSetStore reports false if another mount of this site has stored the set of request within cachedSetTimeout. The mounts of a farm
// merge their recordings into the same old set at once, so each store would only replace the one before it.
func (proxy *siteCache) admitSetStore(request *pb.Message) bool {
	key, mount := linkKey{request.Fragment, string(request.GetWorkingSet().Name)}, request.From.Mount
	if mount == 0 {
		return true
	}
	now := proxy.env.Now()
	if last, found := proxy.setStores.Peek(key); found && last.mount != mount && now.Sub(last.admittedAt) < cachedSetTimeout {
		return false
	}
	proxy.setStores.Add(key, setStore{mount, now})
	return true
}

func (server *readServer) serveOwnedWorkingSet(request *pb.Message) *pb.Reply {
	set := request.GetWorkingSet()
	switch {
	case len(set.GetContent()) == 0:
		return &pb.Reply{WorkingSet: server.view.FindWorkingSet(request.Fragment, set.GetName())}
	case !server.env.HasFreeSpace():
		return makeErrno(syscall.ENOSPC)
	case !server.siteCache.admitSetStore(request):
		return new(pb.Reply)
	}
	stored := &pb.StoredWorkingSet{Directory: request.Fragment, Name: set.Name, Content: set.Content}
	server.proposeCommand(&pb.Command{Kind: &pb.Command_StoreWorkingSet{StoreWorkingSet: stored}})
	return new(pb.Reply)
}

// pushWorkingSet sends peer the latest set of directory if it has at most maxBytes, and returns its size. A process that
// enters a scene's directory is about to ask for it.
func (server *prefetchServer) pushWorkingSet(directory uint64, peer *peer, maxBytes int) int {
	set := server.view.GetLatestWorkingSet(directory)
	if set == nil || len(set.Content) > maxBytes {
		return 0
	}
	server.sendOneWay(server.getPeerAddress(peer.site), &pb.Message{
		RequestId: getPushID(peer.term), Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Reply{Reply: &pb.Reply{WorkingSet: set}},
	})
	return len(set.Content)
}

// acceptPushedSet takes the set of pushWorkingSet, or nil. A directory's only set answers for each name.
func (proxy *siteCache) acceptPushedSet(set *pb.StoredWorkingSet) {
	if set == nil {
		return
	}
	key := linkKey{set.Directory, string(set.Name)}
	if set.IsOnly {
		key = linkKey{set.Directory, ""}
	}
	proxy.cacheSet(key, set)
}

func (proxy *siteCache) cacheSet(key linkKey, set *pb.StoredWorkingSet) {
	proxy.cachedSets.Add(key, cachedSet{set, proxy.env.Now().Add(cachedSetTimeout)})
	byteCount := 0
	for _, cached := range proxy.cachedSets.Values() {
		byteCount += len(cached.set.GetContent())
	}
	for byteCount > maxCachedSetBytes {
		_, evicted, _ := proxy.cachedSets.RemoveOldest()
		byteCount -= len(evicted.set.GetContent())
	}
}

// findReplayableSet returns a cached set of any age for key, or a zero one.
func (proxy *siteCache) findReplayableSet(key linkKey) cachedSet {
	if cached, _ := proxy.cachedSets.Get(key); cached.set != nil {
		return cached
	}
	cached, _ := proxy.cachedSets.Get(linkKey{key.directory, ""})
	return cached
}

func (proxy *siteCache) serveRemoteWorkingSet(request *pb.Message) *pb.Reply {
	asked := request.GetWorkingSet()
	key := linkKey{request.Fragment, string(asked.GetName())}
	if cached := proxy.findReplayableSet(key); cached.set != nil && asked.GetAcceptsOutdated() && len(asked.Content) == 0 {
		if proxy.env.Now() >= cached.expiresAt {
			question := &pb.Message{From: request.From, Class: request.Class, Fragment: request.Fragment, ReceivedAtNs: request.ReceivedAtNs, Body: request.Body}
			proxy.workingSetLocks.TryGo(proxy.scheduler, key, func() { proxy.relayWorkingSet(key, question) })
		}
		return &pb.Reply{WorkingSet: cached.set}
	}
	if len(asked.GetContent()) > 0 && !proxy.admitSetStore(request) {
		return new(pb.Reply)
	}
	isContended := proxy.workingSetLocks.IsLocked(key)
	defer proxy.workingSetLocks.Lock(proxy.scheduler, key)()
	if isContended {
		proxy.scheduler.Yield() // Each waiter wakes the next, and all mounts of a farm may be waiting.
	}
	return proxy.relayWorkingSet(key, request)
}

// relayWorkingSet needs the lock of key in workingSetLocks.
func (proxy *siteCache) relayWorkingSet(key linkKey, request *pb.Message) *pb.Reply {
	stored := request.GetWorkingSet()
	if cached, found := proxy.cachedSets.Peek(key); found && len(stored.GetContent()) == 0 && proxy.env.Now() < cached.expiresAt {
		return &pb.Reply{WorkingSet: cached.set}
	}
	reply := proxy.locator.relayToOwner(request)
	switch {
	case reply.Code != pb.Code_CODE_OK:
	case len(stored.GetContent()) > 0:
		proxy.cacheSet(key, stored)
	default:
		proxy.cacheSet(key, reply.WorkingSet)
	}
	return reply
}
