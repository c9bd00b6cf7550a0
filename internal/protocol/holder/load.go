package holder

import (
	"context"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A shard that has been silent for outageSilence, which is longer than a failover, has probably restarted, and all its mounts have lost
// their leases at once. For some time they renew those on the own site's fragments only as calls need them, which costs each a round trip
// within the site. A thousand mounts that reloaded their scenes would delay those calls for many seconds, also if they all began later.
const (
	outageSilence  = 1200 * time.Millisecond
	minReloadPause = 10 * time.Second
	maxReloadPause = time.Minute
)

// revalidationDuration is how long after its last Load a mount counts as loading a scene.
const revalidationDuration = 30 * time.Second

// getReloadPause is spread evenly, because mount IDs are random.
func (session *Session) getReloadPause() time.Duration {
	return minReloadPause + time.Duration(session.address.Mount%uint64(maxReloadPause-minReloadPause))
}

func (shard *shard) isReloadPausedLocked(id uint64, now clock.Instant) bool {
	if now >= shard.reloadPauseEnd && (shard.silentSince == 0 || now.Sub(shard.silentSince) < outageSilence) {
		return false
	}
	_, ownerSite := shard.cache.GetRetained(id)
	return ownerSite == shard.address.Site
}

// Load brings the available fragments of load into the cache, and returns the bytes that crossed the WAN for that.
// They must be in one shard.
func (session *Session) Load(ctx context.Context, load *pb.Load, class pb.Class) (wanBytes uint64, err error) {
	if !load.IsForSite {
		session.revalidationEnd.Store(int64(session.env.Now().Add(revalidationDuration)))
	}
	return session.sendLoad(ctx, load, class)
}

// revalidateLeases follows the end of a session of the shard. A mount that is loading a scene asks for those leases in one request,
// which brings no entries and no content: the cached ones stay valid with their data_version. Each would otherwise cost a miss.
func (shard *shard) revalidateLeases() {
	session, now := shard.session, shard.env.Now()
	if int64(now) >= session.revalidationEnd.Load() || session.isClosed.Load() || session.isUnused(now) {
		return
	}
	// A new leader ends two sessions: the previous one, and that of its reset.
	if shard.isRevalidating.Swap(true) {
		return
	}
	defer shard.isRevalidating.Store(false)
	shard.mutex.Lock()
	ids := shard.cache.ListEndedLeases(now)
	shard.mutex.Unlock()
	_, _ = session.sendLoad(context.Background(), &pb.Load{Fragments: ids}, pb.Class_CLASS_PREFETCH) // A call that needs one asks again.
}

func (session *Session) sendLoad(ctx context.Context, load *pb.Load, class pb.Class) (wanBytes uint64, err error) {
	if len(load.Fragments) == 0 {
		return 0, nil
	}
	request, shard, now := load.CloneVT(), session.getShard(load.Fragments[0]), session.env.Now()
	request.Fragments = request.Fragments[:0]
	shard.mutex.Lock()
	shard.cache.IgnoreUse(func() {
		for _, id := range load.Fragments {
			// A grant would replace the lease that a mutation keeps, or that a buffering writer relies on.
			if inode, _, _ := shard.cache.GetKeptInode(id, now); inode.GetWriter() == nil && !shard.isKeptLocked(id, now) && !shard.isReloadPausedLocked(id, now) {
				request.Fragments, request.KnownDataVersions = append(request.Fragments, id), append(request.KnownDataVersions, shard.cache.GetKnownDataVersion(id))
			}
		}
	})
	shard.mutex.Unlock()
	if len(request.Fragments) == 0 {
		return 0, nil
	}
	message := &pb.Message{Class: class, Body: &pb.Message_Load{Load: request}}
	var reply *pb.Reply
	if !load.IsForSite {
		reply = shard.callRelay(ctx, message)
	}
	if reply == nil {
		reply, err = shard.exchangeMessages(ctx, message)
	}
	if err != nil {
		return 0, err
	}
	if reply.WanBytes > 0 {
		session.RecordWANFetch()
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.cache.MarkGuesses(reply.Grants)
	return reply.WanBytes, convertReplyCode(reply)
}

// PeekWithoutUse is Peek for a predictor. It does not protect the fragment from eviction.
func (session *Session) PeekWithoutUse(id uint64, query Query) (view View, isCached bool) {
	shard, now := session.getShard(id), session.env.Now()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.cache.IgnoreUse(func() { view, isCached = shard.peekLocked(id, query, now) })
	return view, isCached
}

// DropGuess evicts id if Load has brought it and nothing has read it.
func (session *Session) DropGuess(id uint64) {
	shard := session.getShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.cache.DropGuess(id)
}

// CallWorkingSet sends request to the owner of directory. No application waits for it, so a refusal is not logged.
func (session *Session) CallWorkingSet(ctx context.Context, directory uint64, request *pb.StoredWorkingSet) (*pb.StoredWorkingSet, error) {
	message := &pb.Message{Fragment: directory, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_WorkingSet{WorkingSet: request}}
	reply, err := session.getShard(directory).exchangeMessages(ctx, message)
	if err != nil {
		return nil, err
	}
	return reply.WorkingSet, convertReplyCode(reply)
}

// GetLink returns the latest estimate of the route from site, or nil.
func (session *Session) GetLink(site uint32) *pb.LinkEstimate {
	return session.links[min(site, fragment.MaxSite)].Load()
}

// RecordWANFetch records the end of a request of this mount that has made its site fetch from another one. Of the requests that
// share a transfer, only the first has.
func (session *Session) RecordWANFetch() { session.lastWANFetch.Store(int64(session.env.Now())) }

// GetLastWANFetch returns the time of the last RecordWANFetch, or 0.
func (session *Session) GetLastWANFetch() clock.Instant {
	return clock.Instant(session.lastWANFetch.Load())
}

func (session *Session) recordLinks(reply *pb.Reply) {
	for _, link := range reply.LinkEstimates {
		session.links[min(link.Site, fragment.MaxSite)].Store(link)
	}
}
