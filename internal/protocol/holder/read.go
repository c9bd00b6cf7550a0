package holder

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// fetchState coalesces the concurrent misses of one shard.
type fetchState struct {
	// FetchTable has only remote directories as unleased. For a local one, a request costs more than the wait for another.
	FetchTable
	// unleasedLocal has the local ones, such as a farm's output directory. A walk through one asks for the lease on its path.
	unleasedLocal lease.UnleasedSet
	running       FetchIndex[fetchKey, *fetch]
	lastListing   listingRecord
}

type fetchKey struct {
	id           uint64
	name         string
	list, isWalk bool
}

// fetch is one Read request.
type fetch struct {
	number FetchNumber
	read   *pb.Read
	// subject is what the sender asked for. key may be broader.
	subject, key fetchKey
	// grant and err are set before done occurs. grant is nil after a failure.
	grant *pb.Grant
	err   error
	done  Event
}

// Read answers query from a lease or else from the shard.
func (session *Session) Read(ctx context.Context, id uint64, query Query) (View, error) {
	if view, isPinned, err := session.settleEntries(ctx, id, query); isPinned || err != nil {
		return view, err
	}
	shard, now := session.getShard(id), session.env.Now()
	shard.mutex.Lock()
	shard.queryCount++
	view, isCached := shard.peekLocked(id, query, now)
	if query.List && !query.IsExact {
		shard.fetches.lastListing.recordListing(id, query.Thread, now)
	} else if isCached && !query.Content {
		shard.fetches.lastListing.recordCachedStat(view.Inode, query.Thread, now)
	}
	shard.mutex.Unlock()
	if !isCached {
		view, isCached = session.PeekPinned(id, query)
	}
	if !isCached {
		view, isCached = shard.peekPath(id, query)
	}
	if isCached && !query.Uncached {
		return view, nil
	}
	view, err := shard.fetchView(ctx, id, query)
	view.MissedAt = now
	return view, err
}

// GetCacheCounts returns how many calls of Read a lease has answered, and how many a request.
func (session *Session) GetCacheCounts() (hitCount, missCount uint64) {
	for shard := range session.iterateShards {
		shard.mutex.Lock()
		hitCount, missCount = hitCount+shard.queryCount-shard.missCount, missCount+shard.missCount
		shard.mutex.Unlock()
	}
	return hitCount, missCount
}

// peekAfterMutations answers a read of a directory that missed only because of this session's own
// mutations. A request would replace the lease that they keep, and have the listing sent again.
// A read of a file must not wait like this: the mutation's recalls may be waiting for that read.
func (session *Session) peekAfterMutations(ctx context.Context, id uint64, query Query) (View, bool) {
	if session.waitForMutations(ctx, id) != nil {
		return View{}, false
	}
	if view, isCached := session.Peek(id, query); isCached || query.Name != "" || query.List {
		return view, isCached
	}
	// The mutations that are still unresolved began during this call, so it may precede them.
	view, isKept := session.PeekKept(id, false)
	view.Expiry = 0
	return view, isKept
}

func (shard *shard) fetchView(ctx context.Context, id uint64, query Query) (View, error) {
	var readStart FetchNumber
	// A sealed root has no listing to keep, and its mutation may be waiting for the seal that reads it.
	mayWaitForMutations := fragment.IsDirectory(id) && !fragment.IsSealed(id)
	for isRepeated := false; ; isRepeated = true {
		shard.mutex.Lock()
		if !isRepeated {
			shard.missCount++
			readStart = shard.fetches.GetLastNumber()
		}
		view, current, isSender := shard.joinFetchLocked(id, query, isRepeated, mayWaitForMutations)
		shard.mutex.Unlock()
		var err error
		switch {
		case current == nil && view.Expiry != 0:
			return view, nil
		case current == nil:
			if view, isCached := shard.session.peekAfterMutations(ctx, id, query); isCached {
				return view, nil
			}
			mayWaitForMutations = false
			continue
		case isSender:
			err = shard.runFetch(ctx, id, query, current)
		default:
			err = shard.waitForResult(ctx, current, fetchKey{id, query.Name, query.List, query.IsWalk})
		}
		if err != nil {
			return View{}, err
		}
		if view, isCached := shard.session.Peek(id, query); isCached && !query.Uncached {
			return view, nil
		}
		if current.number.MayAnswer(readStart) && current.grant.GetInode().GetId() == id {
			if view, isAnswered := BuildView(current.grant, query); isAnswered {
				shard.advanceTimes(&view)
				return view, nil
			}
		}
		if isSender && current.read.KnownDataVersion == 0 {
			return View{}, fmt.Errorf("the reply for %s lacks the requested entries or content: %w", fragment.Format(id), syscall.EIO)
		}
	}
}

// advanceTimes keeps a view with IsPathOnly from being older than the session's last lease.
func (shard *shard) advanceTimes(view *View) {
	if !view.IsPathOnly {
		return
	}
	if retained, _ := shard.session.GetRetained(view.Inode.Id); retained.GetVersion() > view.Inode.Version {
		view.Inode = retained
	}
}

// waitForResult returns the fetch's refusal if it applies to subject too. Otherwise the waiting
// callers would be refused one after the other.
func (shard *shard) waitForResult(ctx context.Context, current *fetch, subject fetchKey) error {
	if err := shard.env.Wait(ctx, current.done); err != nil {
		return err
	}
	if current.subject == subject && errors.Is(current.err, syscall.EHOSTUNREACH) {
		return current.err
	}
	return nil
}

// joinFetchLocked returns a cached view and no fetch, a running fetch, or a new one that the caller must run.
// With isRepeated, a fetch has already failed to answer the caller, so only one for its subject is joined.
// With mayWaitForMutations, it returns neither view nor fetch while own mutations keep the lease on id.
func (shard *shard) joinFetchLocked(id uint64, query Query, isRepeated, mayWaitForMutations bool) (view View, current *fetch, isSender bool) {
	now := shard.env.Now()
	table := &shard.fetches
	subject := fetchKey{id, query.Name, query.List, query.IsWalk}
	key := subject
	if retained, _ := shard.cache.GetRetained(id); retained == nil && !isRepeated {
		key = fetchKey{id: id} // The first reply is likely to answer every query.
	}
	if !query.Uncached {
		if view, isCached := shard.peekLocked(id, query, now); isCached {
			return view, nil, false
		}
		if mayWaitForMutations && shard.isKeptLocked(id, now) && (!query.IsExact || !shard.isWriterLocked(id)) {
			return View{}, nil, false
		}
		mayJoin := query.List || !table.Unleased.Contains(id, now)
		if running := table.running[key]; running != nil && mayJoin && (!isRepeated || running.subject == subject) {
			return View{}, running, false
		}
	}
	current = &fetch{number: table.TakeNumber(), subject: subject, key: key, read: shard.buildReadLocked(id, query), done: make(Event)}
	if table.running == nil {
		table.running = FetchIndex[fetchKey, *fetch]{}
	}
	if !query.Uncached {
		table.running[key] = current
	}
	return View{}, current, true
}

// buildReadLocked returns the request for a miss. A file comes with its content if that is at hand, since most are read next.
func (shard *shard) buildReadLocked(id uint64, query Query) *pb.Read {
	read := &pb.Read{
		Name: []byte(query.Name), List: query.List, Content: query.Content, Uncached: query.Uncached,
		KnownDataVersion: shard.cache.GetKnownDataVersion(id), NeedsLease: query.NeedsLease, IsWalk: query.IsWalk, IsLocalOnly: query.IsLocalOnly,
		MayOmitSlices: query.MayOmitSlices, RequestsRelease: query.RequestsRelease,
	}
	if query.IsExact || query.Uncached {
		return read
	}
	retained, _ := shard.cache.GetRetained(id)
	if shard.fetches.lastListing.predictStats(read, id, query.Thread, retained, shard.env.Now()); fragment.IsDirectory(id) {
		read.BringsNeighbors = retained == nil
		read.LeasesPath = read.LeasesPath || read.IsWalk && shard.fetches.unleasedLocal.Contains(id, shard.env.Now())
	} else {
		read.Content, read.IsContentOptional = true, !query.Content
	}
	return read
}

func (shard *shard) isWriterLocked(id uint64) bool {
	inode, _ := shard.cache.GetRetained(id)
	return inode.GetWriter().GetMount() == shard.session.address.Mount
}

func (shard *shard) isKeptLocked(id uint64, now clock.Instant) bool {
	_, _, keptExpiry := shard.cache.GetKeptInode(id, now)
	_, _, settledExpiry := shard.cache.GetInode(id, now)
	return keptExpiry != settledExpiry
}

func (shard *shard) runFetch(ctx context.Context, id uint64, query Query, current *fetch) error {
	var reply *pb.Reply
	var err error
	request := &pb.Message{Fragment: id, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Read{Read: current.read}}
	if !query.Uncached {
		reply = shard.callRelay(ctx, request)
	}
	if reply == nil {
		reply, err = shard.session.Call(ctx, request)
		if grant := FindGrant(reply, id); grant != nil && grant.OwnerSite != shard.session.address.Site && !reply.IsSiteHit {
			shard.session.RecordWANFetch()
		}
	}

	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if current.grant = FindGrant(reply, id); current.grant != nil {
		shard.cache.ResetWalkCount(id)
		if current.grant.OwnerSite != shard.session.address.Site {
			shard.fetches.Unleased.RecordGrant(current.grant, shard.env.Now())
		} else {
			shard.fetches.unleasedLocal.RecordGrant(current.grant, shard.env.Now())
		}
		if _, isAnswered := BuildView(current.grant, query); !isAnswered {
			shard.cache.Complete(current.grant, &pb.Read{List: fragment.IsDirectory(id), Content: query.Content})
		}
	} else if err == nil {
		err = fmt.Errorf("the reply for %s lacks its grant: %w", fragment.Format(id), syscall.EIO)
	}
	shard.fetches.running.Remove(current.key, current)
	current.err = err
	shard.env.Notify(current.done)
	return err
}
