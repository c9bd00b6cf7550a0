package shard

import (
	"cmp"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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

// locateFragment returns the newest known pointer of a fragment that this site does not own.
func (leader *Leader) locateFragment(id uint64) *pb.Pointer {
	pointer, home := leader.view.GetPointer(id), fragment.GetHome(id)
	switch {
	case pointer == nil && home == leader.config.Site:
		return &pb.Pointer{Fragment: id}
	case pointer == nil:
		pointer = &pb.Pointer{Fragment: id, Site: home, Epoch: 1}
	}
	if known, found := leader.hints.Get(id); found && known.pointer.Epoch > pointer.Epoch {
		if known.pointer.Site == leader.config.Site && leader.isRemoved(known.pointer.SourceSite) {
			return &pb.Pointer{Fragment: id, Site: known.pointer.SourceSite, Epoch: known.pointer.Epoch + 1} // It will never arrive.
		}
		return known.pointer
	}
	return pointer
}

func (leader *Leader) learnPointer(pointer *pb.Pointer) {
	if pointer.GetEpoch() <= 1 {
		return
	}
	if known, found := leader.hints.Peek(pointer.Fragment); !found || known.pointer.Epoch < pointer.Epoch {
		leader.hints.Add(pointer.Fragment, &hint{pointer: pointer})
	}
}

// isResponsible reports whether this site answers request: it owns the fragment or is creating it.
func (leader *Leader) isResponsible(request *pb.Message) bool {
	id := request.Fragment
	if leader.view.IsOwned(id) {
		return true
	}
	return fragment.GetHome(id) == leader.config.Site &&
		(len(leader.view.GetIntents(id)) > 0 || request.GetAuditExtents() != nil && leader.mayBeCreated(id))
}

type handler func(request *pb.Message) *pb.Reply

// serveRouted serves a request for the owner of request.Fragment. A handler returns CODE_NOT_OWNER
// when ownership has changed while it waited.
func (leader *Leader) serveRouted(request *pb.Message, serveOwned, serveRemote handler) *pb.Reply {
	if !leader.isValidID(request.Fragment) {
		return makeErrno(syscall.EINVAL)
	}
	for {
		leader.waitForLeaderLease()
		var reply *pb.Reply
		switch {
		case leader.isResponsible(request):
			if reply = serveOwned(request); request.From.Site != leader.config.Site {
				leader.moveOnAccess(request)
			}
		case request.From.Site == leader.config.Site:
			reply = serveRemote(request)
		default:
			if reply, isFinal := leader.redirectRequest(request); isFinal {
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
func (leader *Leader) redirectRequest(request *pb.Message) (reply *pb.Reply, isFinal bool) {
	leader.learnPointer(request.Expected)
	pointer := leader.locateFragment(request.Fragment)
	switch pointer.Site {
	case 0:
		return makeCode(pb.Code_CODE_GONE), true
	case leader.config.Site:
		failure := leader.waitForInstall(pointer)
		return failure, failure != nil
	}
	leader.status.LocationMessageCount++
	if !request.MayForward || pointer.Site == request.From.Site || leader.isSuspect(pointer.Site) {
		return &pb.Reply{Code: pb.Code_CODE_NOT_OWNER, Pointer: pointer}, true
	}
	leader.env.Send(&pb.Message{
		From: request.From, To: leader.getPeerAddress(pointer.Site), RequestId: request.RequestId, SentAtNs: request.SentAtNs,
		Class: request.Class, Fragment: request.Fragment, Expected: pointer, Body: request.Body,
	})
	return nil, true
}

// waitForInstall waits until the fragment that pointer sends here has arrived, or is known to have
// left again.
func (leader *Leader) waitForInstall(pointer *pb.Pointer) (failure *pb.Reply) {
	id, deadline := pointer.Fragment, leader.env.Now().Add(installTimeout)
	for !leader.view.IsOwned(id) && leader.locateFragment(id).Site == leader.config.Site {
		if leader.isUnreachable(pointer.SourceSite) || leader.env.Now() > deadline {
			return makeRefusal("%s is in transfer from %s to %s", fragment.Format(id), leader.formatSites(pointer.SourceSite), leader.formatSites(pointer.Site))
		}
		leader.waitForChange(id, livenessPollInterval)
	}
	return nil
}

// relayToOwner passes a local request to the owner, for requests that involve no lease.
func (leader *Leader) relayToOwner(request *pb.Message) *pb.Reply {
	reply, _ := leader.callOwner(request)
	return reply
}

// search is the progress of one callOwner.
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
	// length for the reply of each site that was asked directly.
	hopCount       uint8
	replyHopCounts [fragment.MaxSite + 1]uint8
}

// callOwner sends the body of request to the site that owns request.Fragment, and returns the reply
// and that site. The code is CODE_NOT_OWNER only if this site has become the owner.
//
// The first copy follows the pointer and may be forwarded once. If that fails, a copy goes to every
// peer. Any reachable owner therefore answers within 1.5 extra round trips.
func (leader *Leader) callOwner(request *pb.Message) (reply *pb.Reply, ownerSite uint32) {
	id := request.Fragment
	open := leader.openCall(&pb.Message{Class: max(request.Class, pb.Class_CLASS_DEMAND), Fragment: id, Body: request.Body})
	defer leader.closeCall(open)
	var progress search
	repairedSites := leader.repairedSites // A site that declined before the repair may own the fragment now.
	for !leader.view.IsOwned(id) {
		pointer := leader.locateFragment(id)
		if pointer.Site == 0 {
			leader.waitForLeaderLease()
			return makeCode(pb.Code_CODE_GONE), 0
		}
		if pointer.Site == leader.config.Site {
			if failure := leader.waitForInstall(pointer); failure != nil {
				return failure, 0
			}
			continue
		}
		if failure := leader.checkSearch(pointer, repairedSites, &progress); failure != nil {
			return failure, 0
		}
		leader.sendCopies(open, pointer, &progress)
		message := leader.receiveNext(open)
		if message == nil {
			continue
		}
		reply := message.GetReply()
		if leader.learnPointer(reply.Pointer); reply.Pointer.GetEpoch() > progress.newest.GetEpoch() {
			progress.newest = reply.Pointer
		}
		hopCount := cmp.Or(progress.replyHopCounts[message.From.Site], directHopCount+1)
		if reply.Code != pb.Code_CODE_NOT_OWNER {
			leader.status.RequestsByExtraHops[min(hopCount-directHopCount, maxCountedHops)]++
			return reply, message.From.Site
		}
		progress.hopCount = min(max(progress.hopCount, hopCount), maxCountedHops)
		progress.isBroadcast = true
		progress.declined |= 1 << message.From.Site
	}
	return makeCode(pb.Code_CODE_NOT_OWNER), leader.config.Site
}

// sendCopies sends the copies of a request that are due.
func (leader *Leader) sendCopies(open *call, pointer *pb.Pointer, progress *search) {
	isFirst, isRetry := open.retryCount == 0 && progress.asked == 0, leader.env.Now() >= open.retryAt
	progress.isBroadcast = progress.isBroadcast || leader.isSuspect(pointer.Site)
	if isRetry {
		progress.asked = progress.declined
		leader.scheduleRetry(open, pointer.Site)
	}
	if isRetry || pointer.Epoch > progress.askedEpoch && progress.declined&(1<<pointer.Site) != 0 {
		progress.asked &^= 1 << pointer.Site
		progress.declined &^= 1 << pointer.Site
	}
	progress.askedEpoch = pointer.Epoch
	for _, peer := range leader.peers {
		isExpected := peer.site == pointer.Site
		if progress.asked&(1<<peer.site) != 0 || !isExpected && !progress.isBroadcast || leader.isUnreachable(peer.site) {
			continue
		}
		if !isExpected {
			leader.status.LocationMessageCount++
		}
		progress.asked |= 1 << peer.site
		progress.replyHopCounts[peer.site] = progress.hopCount + directHopCount
		message := leader.makeCopy(open)
		message.Expected, message.MayForward = pointer, isFirst && !progress.isBroadcast
		leader.sendOneWay(leader.getPeerAddress(peer.site), message)
	}
}

// checkSearch fails if no reachable site owns the fragment of pointer.
func (leader *Leader) checkSearch(pointer *pb.Pointer, repairedSites uint32, progress *search) (failure *pb.Reply) {
	id := pointer.Fragment
	switch isRepaired := repairedSites == leader.repairedSites && leader.isRepaired(pointer.Site); {
	case isRepaired && leader.isLost(id, repairedSites, progress):
		return makeCode(pb.Code_CODE_GONE)
	case isRepaired && !leader.hasPeer(leader.isUnreachable), !leader.isUnreachable(pointer.Site), !leader.hasSearchFailed(pointer, progress):
		return nil
	case isRepaired:
		return makeRefusal("no reachable site owns %s, which %s once owned", fragment.Format(id), leader.formatSites(pointer.Site))
	case leader.isRemoved(pointer.Site):
		return makeRefusal("%s owned %s: run \"roamfs fsck --repair\"", leader.formatSites(pointer.Site), fragment.Format(id))
	}
	return makeRefusal("%s owns %s: %s", leader.formatSites(pointer.Site), fragment.Format(id), leader.describeSilence(pointer.Site))
}

// hasSearchFailed reports whether every reachable peer has recently declined to own the fragment.
func (leader *Leader) hasSearchFailed(pointer *pb.Pointer, progress *search) bool {
	now := leader.env.Now()
	if known, found := leader.hints.Peek(pointer.Fragment); found && known.pointer.Epoch == pointer.Epoch && now.Sub(known.searchedAt) < searchValidity {
		return true
	}
	if slices.ContainsFunc(leader.peers, func(peer *peer) bool {
		return progress.declined&(1<<peer.site) == 0 && !leader.isUnreachable(peer.site)
	}) {
		return false
	}
	leader.hints.Add(pointer.Fragment, &hint{pointer, now})
	return true
}

func (leader *Leader) serveInspect(request *pb.Message) *pb.Reply {
	tested := request.GetInspect().GetTestedLock()
	leader.waitForClosedLocks(request.Fragment, tested, tested.GetMount())
	if failure := leader.waitUntilCreated(request.Fragment); failure != nil {
		return failure
	}
	if awaited := request.GetInspect().GetAwaitedLock(); awaited != nil {
		if failure := leader.waitForLockTurn(request.Fragment, awaited, time.Duration(request.GetInspect().WaitedNs), request.From.Site); failure != nil {
			return failure
		}
	}
	if operation := request.GetInspect().GetTestedOperation(); operation != nil {
		return replyOrSuccess(leader.checkConflictSites(request.Fragment, operation))
	}
	reply := new(pb.Reply)
	if request.GetInspect().GetExplainPlacement() {
		if inode := leader.view.GetInode(request.Fragment); inode != nil {
			reply.Placement = leader.explainPlacement(inode)
		}
	}
	for _, id := range request.GetInspect().Fragments {
		if inode := leader.view.GetInode(id); inode != nil {
			reply.Grants = append(reply.Grants, &pb.Grant{Inode: inode, OwnerSite: leader.config.Site})
		}
	}
	return reply
}
