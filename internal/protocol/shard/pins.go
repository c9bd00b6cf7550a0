package shard

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Unused pins are looked for often after a change, and rarely otherwise.
const (
	minPinCollectionInterval = time.Second
	maxPinCollectionInterval = time.Minute
)

// pathPins is the state of path pins. A directory is resolvable at a site that owns or pins it. A site
// pathPins the parents of everything that it owns or pins, so it can resolve those paths on its own.
type pathPins struct {
	// revoking has the owned directories on which no pin is granted.
	revoking counterMap
	// lastEnsured has the time of the last request for each pin.
	lastEnsured   *simplelru.LRU[uint64, clock.Instant]
	ancestorWalks *simplelru.LRU[uint64, *ancestorWalk]
	// childShards remembers which local shard answered a lookup from a pin.
	childShards *simplelru.LRU[linkKey, uint32]
	// nextChildSearch collects the names for the search that starts next, or is nil.
	nextChildSearch *childSearch
	// pinCollectionInterval and lastPinActivity pace collectPins.
	pinCollectionInterval time.Duration
	lastPinActivity       uint64
}

type linkKey struct {
	directory uint64
	name      string
}

func newPathPins() pathPins {
	return pathPins{
		revoking: counterMap{}, lastEnsured: newLRU[uint64, clock.Instant](maxRecentCount), childShards: newLRU[linkKey, uint32](maxRecentCount),
		ancestorWalks: newLRU[uint64, *ancestorWalk](maxRecentCount),
	}
}

// revokePins invalidates the pins that operations would outdate, and records that in them. No new
// pin is granted until unmark is called.
func (leader *Leader) revokePins(operations []*pb.Operation) (unmark func(), failure *pb.Reply) {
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
		unmarks = append(unmarks, leader.revoking.markFragment(operation.Fragment))
		// This site's own pin may have been leased before the directory moved here.
		unmarks = append(unmarks, leader.endPinLeases(operation.Fragment))
		if inode := leader.view.GetHeader(operation.Fragment); inode.GetPinSites() != 0 {
			if failure := leader.revokeSitePins(inode, inode.PinSites); failure != nil {
				return unmark, failure
			}
			operation.RevokedPinClock = inode.PinClock
		}
	}
	return unmark, nil
}

// checkPinSites fails if one of the sites in the bit set siteMask, which pin directory, is unreachable.
func (leader *Leader) checkPinSites(directory uint64, siteMask uint32) (failure *pb.Reply) {
	for _, site := range fragment.ListSites(siteMask &^ leader.removedSites) {
		if leader.isUnreachable(site) {
			return makeRefusal("%s owns fragments below %s: %s", leader.formatSites(site), fragment.Format(directory), leader.describeSilence(site))
		}
	}
	return nil
}

// revokeSitePins revokes the pins on directory of the sites in the bit set siteMask.
func (leader *Leader) revokeSitePins(directory *pb.Inode, siteMask uint32) (failure *pb.Reply) {
	if failure := leader.checkPinSites(directory.Id, siteMask); failure != nil {
		return failure
	}
	sites := fragment.ListSites(siteMask &^ leader.removedSites)
	revoke := &pb.RevokePin{Directory: directory.Id, PinClock: directory.PinClock}
	leader.scheduler.RunAll(len(sites), func(index int) {
		if reply := leader.callShard(leader.getPeerAddress(sites[index]), &pb.Message{Body: &pb.Message_RevokePin{RevokePin: revoke}}); reply.Code != pb.Code_CODE_OK {
			failure = reply
		}
	})
	return failure
}

func (leader *Leader) serveRevokePin(revoke *pb.RevokePin) *pb.Reply {
	defer leader.endPinLeases(revoke.Directory)()
	leader.proposeCommand(&pb.Command{Kind: &pb.Command_RevokePin{RevokePin: revoke}})
	leader.startOnce(lockRequestedPins, leader.ensureRequestedPins) // The owner holds the request until its change is made.
	return new(pb.Reply)
}

// serveSetPin grants or removes a peer's pin on an owned directory.
func (leader *Leader) serveSetPin(request *pb.Message) *pb.Reply {
	id, site := request.Fragment, request.From.Site
	for leader.revoking[id] > 0 {
		leader.waitForChange(id, livenessPollInterval)
	}
	if failure := leader.waitUntilCreated(id); failure != nil {
		return failure
	}
	change := &pb.SetPin{Site: site, Remove: request.GetSetPin().Remove}
	if change.Remove {
		// The request may be older than the site's current pin, so that is revoked first.
		inode := leader.view.GetHeader(id)
		if failure := leader.revokeSitePins(inode, inode.PinSites&(1<<site)); failure != nil {
			return failure
		}
		change.PinClock = inode.PinClock
	}
	result, failure := leader.executeOwn(&pb.Operation{Fragment: id, Kind: &pb.Operation_SetPin{SetPin: change}})
	if failure != nil {
		return failure
	}
	reply := &pb.Reply{Code: result.Code, Errno: uint32(result.Errno)}
	if inode := leader.view.GetHeader(id); inode.GetPinSites()&(1<<site) != 0 && state.FindReadConflict(leader.view.GetIntents(id), new(pb.Read)) == nil {
		reply.Grants = []*pb.Grant{{Inode: inode, OwnerSite: leader.config.Site}}
	}
	return reply
}

// collectPins drops the pins on directories below which this site has nothing.
func (leader *Leader) collectPins() {
	hasDropped := false
	scanBatches(leader.view.ListPins, func(directories []uint64) {
		hasDropped = leader.dropUnusedPins(directories) || hasDropped
	})
	if hasDropped {
		leader.pinCollectionInterval = 0
	}
	leader.pinCollectionInterval = min(max(leader.pinCollectionInterval*5/4, minPinCollectionInterval), maxPinCollectionInterval)
	for deadline := leader.env.Now().Add(leader.pinCollectionInterval); leader.env.Now() < deadline; {
		leader.sleepUntilTick(minPinCollectionInterval)
		if leader.lastPinActivity != leader.status.ReleasedCount {
			leader.lastPinActivity, leader.pinCollectionInterval = leader.status.ReleasedCount, 0
			return
		}
	}
}

func (leader *Leader) dropUnusedPins(directories []uint64) bool {
	startedAt := leader.env.Now()
	unused := slices.DeleteFunc(leader.listUnusedPins(directories), func(directory uint64) bool {
		// A child that arrived during the search has asked for its pin since, or will ask.
		ensuredAt, _ := leader.lastEnsured.Peek(directory)
		return startedAt.Sub(ensuredAt) < fragment.RefusalTimeout
	})
	valid := slices.DeleteFunc(slices.Clone(unused), func(directory uint64) bool { return leader.view.GetPin(directory).GetInode() == nil })
	leader.lockAndDropPins(unused)
	leader.removePinsAtOwners(valid)
	return len(unused) > 0
}

// dropUnusedRevocations drops and returns the revoked pins among directories that no child needs.
// Renewing one would count as a use, so collectPins would keep it for as long as revocations recur.
func (leader *Leader) dropUnusedRevocations(directories []uint64) []uint64 {
	isNotRevoked := func(directory uint64) bool {
		pin := leader.view.GetPin(directory)
		return pin == nil || pin.Inode != nil
	}
	revoked := slices.DeleteFunc(slices.Clone(directories), isNotRevoked)
	if len(revoked) == 0 {
		return nil
	}
	// A concurrent caller would take the lock of a pin that is being dropped for that of a renewal.
	defer leader.acquireLock(lockKey{kind: lockDropRevocations})()
	candidates := slices.DeleteFunc(slices.Clone(revoked), func(directory uint64) bool {
		return isNotRevoked(directory) || leader.isLocked(lockKey{lockPin, directory, 0})
	})
	// A child that arrived during the search has renewed the pin since, or will renew it.
	unused := slices.DeleteFunc(leader.listUnusedPins(candidates), isNotRevoked)
	leader.lockAndDropPins(unused)
	leader.scheduler.Go(func() { leader.removePinsAtOwners(unused) }) // An owner whose change failed still lists the pin.
	return slices.DeleteFunc(revoked, func(directory uint64) bool { return leader.view.GetPin(directory) != nil })
}

// listUnusedPins returns the directories that have no child at this site, are not being pinned, and
// whose owner is not suspect.
func (leader *Leader) listUnusedPins(directories []uint64) []uint64 {
	if len(directories) == 0 {
		return nil
	}
	links := make([]*pb.ParentLink, len(directories))
	for index, directory := range directories {
		links[index] = &pb.ParentLink{Directory: directory}
	}
	children, isComplete := leader.findChildren(leader.listShards(), &pb.FindChildren{Links: links})
	return slices.DeleteFunc(directories, func(directory uint64) bool {
		ownerSite := leader.locateFragment(directory).Site
		return !isComplete || leader.isPinOfCopy(directory) || leader.isLocked(lockKey{lockPin, directory, 0}) ||
			leader.isSuspect(ownerSite) && ownerSite != 0 && !leader.isRepaired(ownerSite) ||
			slices.ContainsFunc(children, func(child *pb.ChildLink) bool { return child.Directory == directory })
	})
}

func (leader *Leader) lockAndDropPins(directories []uint64) {
	if len(directories) == 0 {
		return
	}
	for _, directory := range directories {
		defer leader.acquireLock(lockKey{lockPin, directory, 0})()
	}
	leader.dropPins(directories)
}

func (leader *Leader) removePinsAtOwners(directories []uint64) {
	leader.scheduler.RunAll(len(directories), func(index int) {
		leader.callOwner(&pb.Message{Fragment: directories[index], Body: &pb.Message_SetPin{SetPin: &pb.SetPin{Remove: true}}})
	})
}

// dropPins needs the lockPin locks of directories, so that no grant which a revocation overtook is in flight.
func (leader *Leader) dropPins(directories []uint64) {
	defer leader.endPinLeases(directories...)()
	for _, directory := range directories {
		leader.ancestorWalks.Remove(directory)
	}
	leader.proposeCommand(&pb.Command{Kind: &pb.Command_DropPins{DropPins: &pb.FragmentList{Fragments: directories}}})
}
