package shard

import (
	"cmp"
	"slices"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// installTimeout bounds the wait for a transfer from a reachable site.
	installTimeout = time.Minute
	// searchValidity is how long a failed search for an owner answers later requests.
	searchValidity = time.Second
	// A direct request and its reply take directHopCount WAN hops, and a forward adds one.
	directHopCount = 2
	maxCountedHops = 5
)

// hint is a pointer in memory.
type hint struct {
	pointer *pb.Pointer
	// searchedAt is when every reachable peer last confirmed that it is not the owner.
	searchedAt clock.Instant
}

// locator finds the owners of fragments, and routes requests to them.
type locator struct {
	*termContext
	peers *peerSet
	rpc   *rpcClient

	hints *simplelru.LRU[uint64, *hint]
}

func newLocator(term *termContext, peers *peerSet, rpc *rpcClient) *locator {
	return &locator{termContext: term, peers: peers, rpc: rpc, hints: newLRU[uint64, *hint](maxHintCount)}
}

// locateFragment returns the newest known pointer of a fragment that this site does not own.
func (locator *locator) locateFragment(id uint64) *pb.Pointer {
	pointer, home := locator.view.GetPointer(id), fragment.GetHome(id)
	switch {
	case pointer == nil && home == locator.config.Site:
		return &pb.Pointer{Fragment: id}
	case pointer == nil:
		pointer = &pb.Pointer{Fragment: id, Site: home, Epoch: 1}
	}
	if known, found := locator.hints.Get(id); found && known.pointer.Epoch > pointer.Epoch {
		if known.pointer.Site == locator.config.Site && locator.peers.isRemoved(known.pointer.SourceSite) {
			return &pb.Pointer{Fragment: id, Site: known.pointer.SourceSite, Epoch: known.pointer.Epoch + 1} // It will never arrive.
		}
		return known.pointer
	}
	return pointer
}

func (locator *locator) learnPointer(pointer *pb.Pointer) {
	if pointer.GetEpoch() <= 1 {
		return
	}
	if known, found := locator.hints.Peek(pointer.Fragment); !found || known.pointer.Epoch < pointer.Epoch {
		locator.hints.Add(pointer.Fragment, &hint{pointer: pointer})
	}
}

// isResponsible reports whether this site answers request: it owns the fragment or is creating it.
func (locator *locator) isResponsible(request *pb.Message) bool {
	id := request.Fragment
	if locator.view.IsOwned(id) {
		return true
	}
	return fragment.GetHome(id) == locator.config.Site &&
		(len(locator.view.GetIntents(id)) > 0 || request.GetAuditExtents() != nil && locator.mayBeCreated(id))
}

type handler func(request *pb.Message) *pb.Reply

// serveRouted serves a request for the owner of request.Fragment. A handler returns CODE_NOT_OWNER
// when ownership has changed while it waited.
func (locator *locator) serveRouted(request *pb.Message, serveOwned, serveRemote handler) *pb.Reply {
	if !locator.isValidID(request.Fragment) {
		return makeErrno(syscall.EINVAL)
	}
	for receivedAt := locator.env.Now(); ; {
		locator.waitForLeaderLease()
		var reply *pb.Reply
		switch {
		case locator.isResponsible(request):
			reply = serveOwned(request)
		case request.From.Site == locator.config.Site:
			reply = serveRemote(request)
		default:
			if reply, isFinal := locator.redirectRequest(request, receivedAt); isFinal {
				return reply
			}
			continue
		}
		if reply.Code != pb.Code_CODE_NOT_OWNER {
			return reply
		}
	}
}

// redirectRequest handles a peer's request for a fragment that this site does not own. It forwards the
// request and returns nil, answers with a pointer, or waits for a transfer and returns false.
func (locator *locator) redirectRequest(request *pb.Message, receivedAt clock.Instant) (reply *pb.Reply, isFinal bool) {
	locator.learnPointer(request.Expected)
	pointer := locator.locateFragment(request.Fragment)
	switch pointer.Site {
	case 0:
		return makeCode(pb.Code_CODE_GONE), true
	case locator.config.Site:
		failure := locator.waitForInstall(pointer)
		return failure, failure != nil
	}
	locator.status.LocationMessageCount++
	needsProbe := request.GetMutation().GetUpdate().GetAcquireWrite() != nil && locator.env.Now().Sub(receivedAt) > suspicionTimeout // See searchOwner.
	if !request.MayForward || needsProbe || pointer.Site == request.From.Site || locator.peers.isSuspect(pointer.Site) {
		return &pb.Reply{Code: pb.Code_CODE_NOT_OWNER, Pointer: pointer}, true
	}
	locator.sendWithFormat(&pb.Message{
		From: request.From, To: locator.getPeerAddress(pointer.Site), RequestId: request.RequestId, SentAtNs: request.SentAtNs,
		Class: request.Class, Fragment: request.Fragment, Expected: pointer, Body: request.Body,
	})
	return nil, true
}

// waitForInstall waits until the fragment that pointer sends here has arrived, or is known to have
// left again.
func (locator *locator) waitForInstall(pointer *pb.Pointer) (failure *pb.Reply) {
	id, deadline := pointer.Fragment, locator.env.Now().Add(installTimeout)
	for !locator.view.IsOwned(id) && locator.locateFragment(id).Site == locator.config.Site {
		if locator.peers.isUnreachable(pointer.SourceSite) || locator.env.Now() > deadline {
			return makeRefusal("%s is in transfer from %s to %s", fragment.Format(id), locator.formatSites(pointer.SourceSite), locator.formatSites(pointer.Site))
		}
		locator.waitForChange(id, livenessPollInterval)
	}
	return nil
}

// relayToOwner passes a local request to the owner, for requests that involve no lease.
func (locator *locator) relayToOwner(request *pb.Message) *pb.Reply {
	reply, _ := locator.callOwner(request)
	return reply
}

// search is the progress of one searchOwner.
type search struct {
	// askedEpoch is the epoch of the pointer that the last copy of the request followed.
	askedEpoch uint64
	// isBroadcast is set once a pointer proved stale or its site is suspect.
	isBroadcast bool
	// asked and declined have a bit for each site that got the request, and that is not the owner.
	asked, declined uint32
	// newest is the pointer with the highest epoch in the replies.
	newest *pb.Pointer
	// hopCount is the longest chain of WAN hops that has ended in a reply. replyHopCounts has that
	// length for the reply of each site that was asked directly and has not declined since.
	hopCount       uint8
	replyHopCounts [fragment.MaxSite + 1]uint8
}

// callOwner sends the body of request to the site that owns request.Fragment, and returns the reply
// and that site. The code is CODE_NOT_OWNER only if this site has become the owner.
func (locator *locator) callOwner(request *pb.Message) (reply *pb.Reply, ownerSite uint32) {
	for {
		reply, ownerSite = locator.searchOwner(request)
		if !listing.IsPaged(reply) || locator.rpc.completeListings(reply, ownerSite) {
			return reply, ownerSite
		}
	}
}

// searchOwner is callOwner without the pages of long listings. The first copy follows the pointer and may be forwarded once. If that fails, a copy goes to every
// peer. Any reachable owner therefore answers within 1.5 extra round trips.
func (locator *locator) searchOwner(request *pb.Message) (reply *pb.Reply, ownerSite uint32) {
	id := request.Fragment
	call := locator.rpc.openCall(&pb.Message{Class: max(request.Class, pb.Class_CLASS_DEMAND), Fragment: id, Body: request.Body})
	defer locator.rpc.closeCall(call)
	var progress search
	repairedSites := locator.peers.repairedSites // A site that declined before the repair may own the fragment now.
	for !locator.view.IsOwned(id) {
		pointer := locator.locateFragment(id)
		if pointer.Site == 0 {
			locator.waitForLeaderLease()
			return makeCode(pb.Code_CODE_GONE), 0
		}
		if pointer.Site == locator.config.Site {
			if failure := locator.waitForInstall(pointer); failure != nil {
				return failure, 0
			}
			continue
		}
		if failure := locator.checkSearch(pointer, repairedSites, &progress); failure != nil {
			return failure, 0
		}
		// A new owner does not know how long the request has waited.
		if mutation := request.GetMutation(); mutation.GetUpdate().GetAcquireWrite() != nil && pointer.Epoch > progress.askedEpoch && progress.askedEpoch != 0 {
			writer := lease.Holder{Site: mutation.Site, Mount: mutation.Mount}
			if failure := locator.rpc.checkWriterIsAlive(writer, id, clock.Instant(request.ReceivedAtNs)); failure != nil {
				return failure, 0
			}
		}
		locator.sendCopies(call, pointer, &progress)
		message := locator.rpc.receiveNext(call)
		if message == nil {
			continue
		}
		reply := message.GetReply()
		if locator.learnPointer(reply.Pointer); reply.Pointer.GetEpoch() > progress.newest.GetEpoch() {
			progress.newest = reply.Pointer
		}
		hopCount := cmp.Or(progress.replyHopCounts[message.From.Site], directHopCount+1)
		if reply.Code != pb.Code_CODE_NOT_OWNER {
			locator.status.RequestsByExtraHops[min(hopCount-directHopCount, maxCountedHops)]++
			return reply, message.From.Site
		}
		progress.hopCount = min(max(progress.hopCount, hopCount), maxCountedHops)
		progress.isBroadcast = true
		progress.declined |= 1 << message.From.Site
		progress.replyHopCounts[message.From.Site] = 0
	}
	return makeCode(pb.Code_CODE_NOT_OWNER), locator.config.Site
}

// sendCopies sends the copies of a request that are due.
func (locator *locator) sendCopies(call *call, pointer *pb.Pointer, progress *search) {
	isFirst, isRetry := call.retryCount == 0 && progress.asked == 0, locator.env.Now() >= call.retryAt
	progress.isBroadcast = progress.isBroadcast || locator.peers.isSuspect(pointer.Site) || locator.peers.isRefused(pointer.Site)
	if isRetry {
		progress.asked = progress.declined
		locator.rpc.scheduleRetry(call, pointer.Site)
	}
	if isRetry || pointer.Epoch > progress.askedEpoch && progress.declined&(1<<pointer.Site) != 0 {
		progress.asked &^= 1 << pointer.Site
		progress.declined &^= 1 << pointer.Site
	}
	progress.askedEpoch = pointer.Epoch
	for _, peer := range locator.peers.all {
		isExpected := peer.site == pointer.Site
		if progress.asked&(1<<peer.site) != 0 || !isExpected && !progress.isBroadcast || locator.peers.isUnreachable(peer.site) {
			continue
		}
		if !isExpected {
			locator.status.LocationMessageCount++
		}
		progress.asked |= 1 << peer.site
		if progress.replyHopCounts[peer.site] == 0 { // The repetition of an unanswered copy extends no chain.
			progress.replyHopCounts[peer.site] = progress.hopCount + directHopCount
		}
		message := locator.rpc.makeCopy(call)
		message.Expected, message.MayForward = pointer, isFirst && !progress.isBroadcast
		locator.sendOneWay(locator.getPeerAddress(peer.site), message)
	}
}

// checkSearch fails if no reachable site owns the fragment of pointer.
func (locator *locator) checkSearch(pointer *pb.Pointer, repairedSites uint32, progress *search) (failure *pb.Reply) {
	id := pointer.Fragment
	switch isRepaired := repairedSites == locator.peers.repairedSites && locator.peers.isRepaired(pointer.Site); {
	case isRepaired && locator.isLost(id, repairedSites, progress):
		return makeCode(pb.Code_CODE_GONE)
	case isRepaired && !locator.peers.hasPeer(locator.peers.isUnreachable), !locator.peers.isRefused(pointer.Site), !locator.hasSearchFailed(pointer, progress):
		return nil
	case isRepaired:
		return makeRefusal("no reachable site owns %s, which %s once owned", fragment.Format(id), locator.formatSites(pointer.Site))
	case locator.peers.isRemoved(pointer.Site):
		return makeRefusal("%s owned %s: run \"roamfs fsck --repair\"", locator.formatSites(pointer.Site), fragment.Format(id))
	}
	return makeRefusal("%s owns %s: %s", locator.formatSites(pointer.Site), fragment.Format(id), locator.peers.describeSilence(pointer.Site))
}

// hasSearchFailed reports whether every reachable peer has recently declined to own the fragment.
func (locator *locator) hasSearchFailed(pointer *pb.Pointer, progress *search) bool {
	now := locator.env.Now()
	// A repair gives such a root a new owner, and at once has the sites with copies ask that for a pin.
	mayBeRestored := fragment.IsSealed(pointer.Fragment) && locator.peers.isRemoved(pointer.Site) && !locator.peers.isRepaired(pointer.Site)
	if known, found := locator.hints.Peek(pointer.Fragment); found && !mayBeRestored && known.pointer.Epoch == pointer.Epoch && now.Sub(known.searchedAt) < searchValidity {
		return true
	}
	if slices.ContainsFunc(locator.peers.all, func(peer *peer) bool {
		return progress.declined&(1<<peer.site) == 0 && !locator.peers.isRefused(peer.site)
	}) {
		return false
	}
	locator.hints.Add(pointer.Fragment, &hint{pointer, now})
	return true
}

func (locator *locator) forgetHint(id uint64) { locator.hints.Remove(id) }

func (locator *locator) forgetAllHints() { locator.hints.Purge() }

// isSuperseded reports whether a hint is newer than pointer.
func (locator *locator) isSuperseded(pointer *pb.Pointer) bool {
	known, found := locator.hints.Peek(pointer.Fragment)
	return found && known.pointer.Epoch > pointer.Epoch
}

// mayBeCreated reports whether the holder of a directory's write lease can still create file here.
func (locator *locator) mayBeCreated(file uint64) bool {
	return fragment.GetHome(file) == locator.config.Site && fragment.GetShard(file) == locator.config.Shard &&
		locator.view.GetPointer(file) == nil && locator.view.IsReserved(fragment.GetSequence(file))
}

// isLost reports whether the fragment id belonged to one of the sites in the bit set repairedSites, as all
// peers have confirmed. A remaining site that ever had it later would have named a newer pointer.
func (locator *locator) isLost(id uint64, repairedSites uint32, progress *search) bool {
	if slices.ContainsFunc(locator.peers.all, func(peer *peer) bool { return progress.declined&(1<<peer.site) == 0 }) {
		return false
	}
	locator.waitForLeaderLease()
	locator.learnPointer(progress.newest) // Its hint may have been evicted.
	return repairedSites == locator.peers.repairedSites && !locator.view.IsOwned(id) && repairedSites&(1<<locator.locateFragment(id).Site) != 0
}
