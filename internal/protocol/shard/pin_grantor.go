package shard

import (
	"cmp"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// probeReuseDuration is the time after an attempt of a mutation in which its next one needs no probe.
// A probe in each attempt doubled the time of contended renames. See journal/path-pins.md.
const probeReuseDuration = 3 * time.Second

// probeKey identifies the attempts of one mutation to change one directory. Without a mutation, it identifies
// the repeated attempts of all: the directory is then contended, and its changes share a probe.
type probeKey struct {
	directory uint64
	mutation  mutationKey
}

// pinGrantor grants path pins on owned directories, revokes them before a change, and waits for their renewal.
type pinGrantor struct {
	*termContext
	executeOwn executeFunc
	peers      *peerSet
	rpc        *rpcClient
	resolver   *intentResolver
	grantor    *grantor

	// revoking has the owned directories on which no pin is granted.
	revoking counterMap
	// probedAt has the latest attempt that has passed or skipped the probe.
	probedAt *simplelru.LRU[probeKey, clock.Instant]
}

func newPinGrantor(term *termContext, executeOwn executeFunc, peers *peerSet, rpc *rpcClient, resolver *intentResolver, grantor *grantor) *pinGrantor {
	return &pinGrantor{
		termContext: term, executeOwn: executeOwn, peers: peers, rpc: rpc, resolver: resolver, grantor: grantor,
		revoking: counterMap{}, probedAt: newLRU[probeKey, clock.Instant](maxRecentCount),
	}
}

// getPinSites returns the bit set of the sites whose pins operations on owned fragments revoke.
func (pins *pinGrantor) getPinSites(operations []*pb.Operation) (siteMask uint32) {
	for _, operation := range operations {
		if state.RevokesPins(operation) {
			siteMask |= pins.view.GetHeader(operation.Fragment).GetPinSites()
		}
	}
	return siteMask
}

// changesPath reports whether operation revokes pins, or gives a name to a fragment that may be at another site than its directory.
func changesPath(operation *pb.Operation) bool {
	return state.RevokesPins(operation) || operation.GetChangeLink().GetAdded() != nil ||
		operation.GetCreateInode().GetInode().GetMode()&syscall.S_IFMT == syscall.S_IFDIR
}

// waitForPinRenewals returns when the sites whose paths run changed have pinned them, or are
// unreachable. A cut that begins after the mutation has returned therefore takes no path from its owner.
func (pins *pinGrantor) waitForPinRenewals(run *execution, result *state.Result) {
	var changed []uint64
	for _, operation := range run.operations {
		isRemoved := operation.GetChangeLink() != nil && operation.GetChangeLink().Added == nil && result.Code == pb.Code_CODE_OK
		if !isRemoved && (state.RevokesPins(operation) || changesPath(operation) && result.Code == pb.Code_CODE_OK) {
			changed = append(changed, cmp.Or(operation.Fragment, result.Created))
		}
	}
	if len(changed) == 0 {
		return
	}
	siteMask := run.changedPathSites
	switch {
	case result.IsDuplicate && result.Created != 0:
		siteMask = 1 << fragment.GetHome(result.Created)
	case result.IsDuplicate:
		siteMask = math.MaxUint32 // An earlier leader revoked the pins.
	case len(changed) > 1:
		siteMask |= 1 << pins.config.Site // An exchange can move a fragment of this site below a remote directory.
	}
	sites := slices.DeleteFunc(fragment.ListSites(siteMask), func(site uint32) bool {
		return site != pins.config.Site && pins.peers.getPeer(site) == nil || pins.peers.isUnreachable(site)
	})
	pins.rpc.requestPathPins(sites, changed, true)
}

// requestPathPins sends EnsurePathPinned for each of ids to each of sites.
func (rpc *rpcClient) requestPathPins(sites []uint32, ids []uint64, isRenewal bool) (failure *pb.Reply) {
	rpc.scheduler.RunAll(len(sites)*len(ids), func(index int) {
		id := ids[index/len(sites)]
		address := rpc.getLocalAddress(id)
		address.Site = sites[index%len(sites)]
		request := &pb.Message{Body: &pb.Message_EnsurePathPinned{EnsurePathPinned: &pb.EnsurePathPinned{Directory: id, IsRenewal: isRenewal}}}
		reply := rpc.callShard(address, request)
		failure = cmp.Or(failure, getFailure(reply))
	})
	return failure
}

// revokePins invalidates the pins that operations would outdate, and records that in them. No new
// pin is granted until unmark is called.
func (pins *pinGrantor) revokePins(operations []*pb.Operation, origin *pb.Origin) (unmark func(), failure *pb.Reply) {
	var unmarks []func()
	unmark = func() {
		for _, function := range unmarks {
			function()
		}
	}
	for _, operation := range operations {
		if !state.RevokesPins(operation) {
			continue
		}
		if failure := pins.probePinSites(operation.Fragment, origin); failure != nil {
			return unmark, failure
		}
		unmarks = append(unmarks, pins.revoking.markFragment(operation.Fragment))
		// This site's own pin may have been leased before the directory moved here.
		unmarks = append(unmarks, pins.grantor.endPinLeases(operation.Fragment))
		if inode := pins.view.GetHeader(operation.Fragment); inode.GetPinSites() != 0 {
			if failure := pins.revokeSitePins(inode, inode.PinSites); failure != nil {
				return unmark, failure
			}
			operation.RevokedPinClock = inode.PinClock
		}
	}
	return unmark, nil
}

// probePinSites makes a round trip with each site that pins directory. A site that still receives but cannot
// answer would otherwise lose its pin, and with it its paths, for a change that is refused.
func (pins *pinGrantor) probePinSites(directory uint64, origin *pb.Origin) (failure *pb.Reply) {
	inode := pins.view.GetHeader(directory)
	if inode.GetEntryCount() == 0 && inode.GetSeal() == nil {
		return nil // No path leads through it.
	}
	ownKey, sharedKey := probeKey{directory, mutationKey{origin.GetMount(), origin.GetSequence()}}, probeKey{directory: directory}
	if origin != nil && pins.isProbeRecent(ownKey) {
		pins.probedAt.Add(sharedKey, pins.env.Now())
	} else if !pins.isProbeRecent(sharedKey) {
		failure = pins.sendRevocations(&pb.RevokePin{Directory: directory, IsDryRun: true}, inode.PinSites)
	}
	if failure == nil && origin != nil {
		pins.probedAt.Add(ownKey, pins.env.Now())
	}
	return failure
}

func (pins *pinGrantor) isProbeRecent(key probeKey) bool {
	last, isKnown := pins.probedAt.Get(key)
	return isKnown && pins.env.Now().Sub(last) <= probeReuseDuration
}

// checkPinSites fails if one of the sites in the bit set siteMask, which pin directory, is unreachable.
func (pins *pinGrantor) checkPinSites(directory uint64, siteMask uint32) (failure *pb.Reply) {
	for _, site := range fragment.ListSites(siteMask &^ pins.peers.removedSites) {
		if pins.peers.isUnreachable(site) {
			return makeRefusal("%s owns fragments below %s: %s", pins.formatSites(site), fragment.Format(directory), pins.peers.describeSilence(site))
		}
	}
	return nil
}

// revokeSitePins revokes the pins on directory of the sites in the bit set siteMask.
func (pins *pinGrantor) revokeSitePins(directory *pb.Inode, siteMask uint32) (failure *pb.Reply) {
	return pins.sendRevocations(&pb.RevokePin{Directory: directory.Id, PinClock: directory.PinClock, KeepsInode: true}, siteMask)
}

func (pins *pinGrantor) sendRevocations(revoke *pb.RevokePin, siteMask uint32) (failure *pb.Reply) {
	if failure := pins.checkPinSites(revoke.Directory, siteMask); failure != nil {
		return failure
	}
	sites := fragment.ListSites(siteMask &^ pins.peers.removedSites)
	pins.scheduler.RunAll(len(sites), func(index int) {
		if reply := pins.rpc.callShard(pins.getPeerAddress(sites[index]), &pb.Message{Body: &pb.Message_RevokePin{RevokePin: revoke}}); reply.Code != pb.Code_CODE_OK {
			failure = reply
		}
	})
	return failure
}

// serveSetPin grants or removes a peer's pin on an owned directory.
func (pins *pinGrantor) serveSetPin(request *pb.Message) *pb.Reply {
	id, site := request.Fragment, request.From.Site
	for pins.revoking[id] > 0 {
		pins.waitForChange(id, livenessPollInterval)
	}
	if failure := pins.resolver.waitUntilCreated(id); failure != nil {
		return failure
	}
	change := &pb.SetPin{Site: site, Remove: request.GetSetPin().Remove}
	if change.Remove {
		// The request may be older than the site's current pin, so that is revoked first.
		inode := pins.view.GetHeader(id)
		if failure := pins.revokeSitePins(inode, inode.PinSites&(1<<site)); failure != nil {
			return failure
		}
		change.PinClock = inode.PinClock
	}
	result, failure := pins.executeOwn(&pb.Operation{Fragment: id, Kind: &pb.Operation_SetPin{SetPin: change}})
	if failure != nil {
		return failure
	}
	reply := &pb.Reply{Code: result.Code, Errno: uint32(result.Errno)}
	if inode := pins.view.GetHeader(id); inode.GetPinSites()&(1<<site) != 0 && state.FindReadConflict(pins.view.GetIntents(id), new(pb.Read)) == nil {
		reply.Grants = []*pb.Grant{{Inode: inode, OwnerSite: pins.config.Site}}
	}
	return reply
}
