package shard

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Unused pins are looked for often after a change, and rarely otherwise.
const (
	minPinCollectionInterval = time.Second
	maxPinCollectionInterval = time.Minute
)

// pinHolder acquires and drops this site's path pins. A site owns or pins the parents of everything that it owns
// or pins, so it can resolve those paths on its own.
type pinHolder struct {
	*termContext
	peers    *peerSet
	rpc      *rpcClient
	locator  *locator
	resolver *intentResolver
	grantor  *grantor
	children *childFinder

	// pinLocks is indexed by directory.
	pinLocks                    task.MutexMap[uint64]
	requestLock, revocationLock task.Mutex
	// suggestedDrops has the directories whose pins the task of suggestionLock has yet to examine.
	suggestedDrops []uint64
	suggestionLock task.Mutex
	// lastEnsured has the time of the last request for each pin.
	lastEnsured   *simplelru.LRU[uint64, clock.Instant]
	ancestorWalks *simplelru.LRU[uint64, *ancestorWalk]
	// pinCollectionInterval and lastPinActivity pace collectPins.
	pinCollectionInterval time.Duration
	lastPinActivity       uint64
	// onRemovedDirectory follows a pin request that has found its directory deleted, or an orphan.
	onRemovedDirectory func(directory uint64)
}

func newPinHolder(
	term *termContext, peers *peerSet, rpc *rpcClient, locator *locator, resolver *intentResolver, grantor *grantor,
	children *childFinder,
) *pinHolder {
	return &pinHolder{
		termContext: term, peers: peers, rpc: rpc, locator: locator, resolver: resolver, grantor: grantor, children: children,
		lastEnsured: newLRU[uint64, clock.Instant](maxRecentCount), ancestorWalks: newLRU[uint64, *ancestorWalk](maxRecentCount),
	}
}

func (pins *pinHolder) serveRevokePin(revoke *pb.RevokePin) *pb.Reply {
	if revoke.IsDryRun {
		return new(pb.Reply)
	}
	defer pins.grantor.endPinLeases(revoke.Directory)()
	pins.proposeCommand(&pb.Command{Kind: &pb.Command_RevokePin{RevokePin: revoke}})
	pins.startRequestedPins() // The owner holds the request until its change is made.
	return new(pb.Reply)
}

// collectPins drops the pins on directories below which this site has nothing.
func (pins *pinHolder) collectPins() {
	hasDropped := false
	scanBatches(pins.view.ListPins, func(directories []uint64) {
		hasDropped = pins.dropUnusedPins(directories, pins.removePinsAtOwners) || hasDropped
	})
	if hasDropped {
		pins.pinCollectionInterval = 0
	}
	pins.pinCollectionInterval = min(max(pins.pinCollectionInterval*5/4, minPinCollectionInterval), maxPinCollectionInterval)
	for deadline := pins.env.Now().Add(pins.pinCollectionInterval); pins.env.Now() < deadline; {
		pins.sleepUntilTick(minPinCollectionInterval)
		if pins.lastPinActivity != pins.status.ReleasedCount {
			pins.lastPinActivity, pins.pinCollectionInterval = pins.status.ReleasedCount, 0
			return
		}
	}
}

// dropUnusedPins reports whether it has dropped a pin. It then calls removeAtOwners with those that were not revoked.
func (pins *pinHolder) dropUnusedPins(directories []uint64, removeAtOwners func([]uint64)) bool {
	startedAt := pins.env.Now()
	unused := slices.DeleteFunc(pins.listUnusedPins(directories), func(directory uint64) bool {
		// A child that arrived during the search has asked for its pin since, or will ask.
		ensuredAt, _ := pins.lastEnsured.Peek(directory)
		return startedAt.Sub(ensuredAt) < fragment.RefusalTimeout
	})
	valid := slices.DeleteFunc(slices.Clone(unused), func(directory uint64) bool { return pins.view.GetPin(directory).GetInode() == nil })
	pins.lockAndDropPins(unused)
	removeAtOwners(valid)
	return len(unused) > 0
}

// dropUnusedRevocations drops and returns the revoked pins among directories that no child needs.
// Renewing one would count as a use, so collectPins would keep it for as long as revocations recur.
func (pins *pinHolder) dropUnusedRevocations(directories []uint64) []uint64 {
	isNotRevoked := func(directory uint64) bool {
		pin := pins.view.GetPin(directory)
		return pin == nil || pin.Inode != nil
	}
	revoked := slices.DeleteFunc(slices.Clone(directories), isNotRevoked)
	if len(revoked) == 0 {
		return nil
	}
	// A concurrent caller would take the lock of a pin that is being dropped for that of a renewal.
	defer pins.revocationLock.Lock(pins.scheduler)()
	candidates := slices.DeleteFunc(slices.Clone(revoked), func(directory uint64) bool {
		return isNotRevoked(directory) || pins.pinLocks.IsLocked(directory)
	})
	// A child that arrived during the search has renewed the pin since, or will renew it.
	unused := slices.DeleteFunc(pins.listUnusedPins(candidates), isNotRevoked)
	pins.lockAndDropPins(unused)
	pins.scheduler.Go(func() { pins.removePinsAtOwners(unused) }) // An owner whose change failed still lists the pin.
	return slices.DeleteFunc(revoked, func(directory uint64) bool { return pins.view.GetPin(directory) != nil })
}

// listUnusedPins returns the directories that have no child at this site, are not being pinned, and
// whose owner is not suspect.
func (pins *pinHolder) listUnusedPins(directories []uint64) []uint64 {
	if len(directories) == 0 {
		return nil
	}
	links := make([]*pb.ParentLink, len(directories))
	for index, directory := range directories {
		links[index] = &pb.ParentLink{Directory: directory}
	}
	children, isComplete := pins.children.findChildren(pins.listShards(), &pb.FindChildren{Links: links})
	return slices.DeleteFunc(directories, func(directory uint64) bool {
		ownerSite := pins.locator.locateFragment(directory).Site
		return !isComplete || pins.isPinOfCopy(directory) || pins.pinLocks.IsLocked(directory) ||
			pins.peers.isSuspect(ownerSite) && ownerSite != 0 && !pins.peers.isRepaired(ownerSite) ||
			slices.ContainsFunc(children, func(child *pb.ChildLink) bool { return child.Directory == directory })
	})
}

func (pins *pinHolder) lockAndDropPins(directories []uint64) {
	if len(directories) == 0 {
		return
	}
	for _, directory := range directories {
		defer pins.pinLocks.Lock(pins.scheduler, directory)()
	}
	pins.dropPins(directories)
}

func (pins *pinHolder) removePinsAtOwners(directories []uint64) {
	pins.scheduler.RunAll(len(directories), func(index int) {
		pins.locator.callOwner(&pb.Message{Fragment: directories[index], Body: &pb.Message_SetPin{SetPin: &pb.SetPin{Remove: true}}})
	})
}

// dropPins needs the pinLocks of directories, so that no grant which a revocation overtook is in flight.
func (pins *pinHolder) dropPins(directories []uint64) {
	defer pins.grantor.endPinLeases(directories...)()
	for _, directory := range directories {
		pins.ancestorWalks.Remove(directory)
	}
	pins.proposeCommand(&pb.Command{Kind: &pb.Command_DropPins{DropPins: &pb.FragmentList{Fragments: directories}}})
}

// isPinOfCopy reports whether directory is a sealed root whose pin is valid or being renewed. That succeeds while it has a name.
func (pins *pinHolder) isPinOfCopy(directory uint64) bool {
	return fragment.IsSealed(directory) && (pins.view.GetPin(directory).GetInode() != nil || pins.view.GetPinRequestIndex(directory) != 0)
}
