package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ancestorWalkValidity is how long a successful ancestorWalk answers later requests.
const ancestorWalkValidity = time.Second

// ancestorWalk pathPins the ancestors of one directory. All requests from below share it, so the work for
// a path is linear in its depth. An ancestor that loses its pin afterwards has a pin request of its own.
type ancestorWalk struct {
	parent uint64
	// expiresAt is 0 until finished is notified.
	expiresAt clock.Instant
	failure   *pb.Reply
	finished  task.Signal
}

// getOwnedOrPinned returns the inode of a directory that this site owns or pins, or nil.
func (pins *pinHolder) getOwnedOrPinned(directory uint64) *pb.Inode {
	if inode := pins.view.GetHeader(directory); inode != nil {
		return inode
	}
	return pins.view.GetPin(directory).GetInode()
}

// ensurePathPinned pathPins directory, which is in this shard, and its ancestors. A deleted directory
// needs no pin.
func (pins *pinHolder) ensurePathPinned(directory uint64) (failure *pb.Reply) {
	// The parent is read again while waiting, because walks that follow outdated links can form a cycle.
	for {
		pin, failure := pins.pinDirectory(directory)
		if len(pin.GetLinks()) == 0 {
			return failure
		}
		walk := pins.joinAncestorWalk(directory, pin.Links[0].Directory)
		if walk.expiresAt != 0 || pins.scheduler.Wait(&walk.finished, pins.env.Now().Add(maxRetryInterval)) {
			return walk.failure
		}
	}
}

// joinAncestorWalk returns a walk from parent that is running or has just succeeded, or starts one.
func (pins *pinHolder) joinAncestorWalk(directory, parent uint64) *ancestorWalk {
	if walk, found := pins.ancestorWalks.Get(directory); found && walk.parent == parent &&
		(walk.expiresAt == 0 || walk.failure == nil && pins.env.Now() < walk.expiresAt) {
		return walk
	}
	walk := &ancestorWalk{parent: parent}
	pins.ancestorWalks.Add(directory, walk)
	pins.scheduler.Go(func() {
		_, walk.failure = pins.ensurePathsPinned([]uint64{parent})
		walk.expiresAt = pins.env.Now().Add(ancestorWalkValidity)
		walk.finished.Notify()
	})
	return walk
}

// pinDirectory returns the owned or pinned inode of directory. Both results are nil if it is deleted.
func (pins *pinHolder) pinDirectory(directory uint64) (pin *pb.Inode, failure *pb.Reply) {
	pins.lastEnsured.Add(directory, pins.env.Now())
	defer pins.pinLocks.Lock(pins.scheduler, directory)()
	for pin = pins.getOwnedOrPinned(directory); pin == nil && failure == nil; pin = pins.getOwnedOrPinned(directory) {
		pins.ancestorWalks.Remove(directory) // Without this child, the pin on its parent may have been dropped.
		failure = pins.acquirePin(directory)
	}
	if pin != nil {
		return pin, nil
	}
	if failure.Code != pb.Code_CODE_GONE && failure.Code != pb.Code_CODE_ERRNO {
		return nil, failure
	}
	pins.onRemovedDirectory(directory)
	if pins.view.GetPin(directory) != nil {
		pins.dropPins([]uint64{directory}) // The record of a revocation would keep the pin request.
	}
	return nil, nil
}

func (pins *pinHolder) acquirePin(directory uint64) (failure *pb.Reply) {
	if failure := pins.resolver.waitUntilCreated(directory); failure.GetCode() != pb.Code_CODE_NOT_OWNER {
		return failure
	}
	reply, _ := pins.locator.callOwner(&pb.Message{Fragment: directory, Body: &pb.Message_SetPin{SetPin: new(pb.SetPin)}})
	if reply.Code == pb.Code_CODE_OK && len(reply.Grants) > 0 {
		if failure := pins.pinNewAncestors(reply.Grants[0].Inode); failure != nil {
			return failure
		}
		pins.proposeCommand(&pb.Command{Kind: &pb.Command_StorePin{StorePin: reply.Grants[0].Inode}})
	}
	if reply.Code == pb.Code_CODE_NOT_OWNER {
		return nil
	}
	return getFailure(reply)
}

// pinNewAncestors pins the path to granted if its revoked pin has another parent. That pin keeps the previous path
// until then, so a repair after the loss of the owner always finds one whole path.
func (pins *pinHolder) pinNewAncestors(granted *pb.Inode) (failure *pb.Reply) {
	previous := pins.view.GetPin(granted.Id).GetRevokedInode().GetLinks()
	if len(previous) == 0 || len(granted.Links) == 0 || previous[0].Directory == granted.Links[0].Directory {
		return nil
	}
	defer pins.ancestorWalks.Remove(granted.Id) // No child keeps the new pins yet, so the caller must walk again.
	walk := pins.joinAncestorWalk(granted.Id, granted.Links[0].Directory)
	// Only grants that have been revoked can form a cycle, and StorePin ignores those.
	for walk.expiresAt == 0 && !pins.view.IsOwned(granted.Id) && pins.view.GetPin(granted.Id).GetRevokedPinClock() < granted.PinClock {
		pins.scheduler.Wait(&walk.finished, pins.env.Now().Add(livenessPollInterval))
	}
	return walk.failure
}

// ensurePathsPinned pathPins directories, which may be in any shard, and returns those that succeeded.
func (pins *pinHolder) ensurePathsPinned(directories []uint64) (pinned []uint64, failure *pb.Reply) {
	pins.scheduler.RunAll(len(directories), func(index int) {
		directory := directories[index]
		request := &pb.Message{Body: &pb.Message_EnsurePathPinned{EnsurePathPinned: &pb.EnsurePathPinned{Directory: directory}}}
		if reply := pins.rpc.callShard(pins.getLocalAddress(directory), request); reply.Code == pb.Code_CODE_OK {
			pinned = append(pinned, directory)
		} else {
			failure = reply
		}
	})
	return pinned, failure
}

func (pins *pinHolder) ensureRequestedPins() {
	scanBatches(pins.view.ListPinRequests, func(directories []uint64) {
		// A pin can be dropped, and a new child arrive, while the batch waits for its slowest pin.
		satisfied := new(pb.ClearPinRequests)
		for _, directory := range directories {
			satisfied.ThroughIndex = max(satisfied.ThroughIndex, pins.view.GetPinRequestIndex(directory))
		}
		dropped := pins.dropUnusedRevocations(directories)
		directories = slices.DeleteFunc(directories, func(directory uint64) bool { return slices.Contains(dropped, directory) })
		if satisfied.Directories, _ = pins.ensurePathsPinned(directories); len(satisfied.Directories) > 0 {
			pins.proposeCommand(&pb.Command{Kind: &pb.Command_ClearPinRequests{ClearPinRequests: satisfied}})
		}
	})
}

// startRequestedPins makes sure that a task serves the stored pin requests.
func (pins *pinHolder) startRequestedPins() {
	pins.requestLock.TryGo(pins.scheduler, pins.ensureRequestedPins)
}

// pinFilePaths pins the directories of a file that has a new name, if this site owns it. The decision
// was sent before this request, but may not be applied yet.
func (pins *pinHolder) pinFilePaths(file uint64) (failure *pb.Reply) {
	var directories []uint64
	for _, link := range pins.view.GetHeader(file).GetLinks() {
		directories = append(directories, link.Directory)
	}
	for _, intent := range pins.view.GetIntents(file) {
		for _, operation := range intent.Prepare.Operations {
			if added := operation.GetChangeLink().GetAdded(); added != nil {
				directories = append(directories, added.Directory)
			}
		}
	}
	slices.Sort(directories)
	_, failure = pins.ensurePathsPinned(slices.Compact(directories))
	return failure
}

// renewPin is ensurePathPinned for a changed directory, unless this site needs no pin on it.
func (pins *pinHolder) renewPin(directory uint64) (failure *pb.Reply) {
	if intent := state.FindReadConflict(pins.view.GetIntents(directory), new(pb.Read)); intent != nil {
		if failure := pins.resolver.waitForIntent(directory, intent); failure != nil {
			return failure
		}
	}
	pins.dropUnusedRevocations([]uint64{directory})
	if !pins.view.IsOwned(directory) && (pins.view.GetPin(directory) == nil || fragment.IsSealed(directory) && !pins.isPinOfCopy(directory)) {
		return nil
	}
	return pins.ensurePathPinned(directory)
}

// ensureCopyPinned is ensurePathPinned for a sealed root with a copy at this site. It replaces a pin that is older
// than that copy, because a repair restores Seal.copy_sites from the newest pin.
func (pins *pinHolder) ensureCopyPinned(root uint64) (failure *pb.Reply) {
	if failure := pins.ensurePathPinned(root); failure != nil {
		return failure
	}
	defer pins.pinLocks.Lock(pins.scheduler, root)()
	if pin := pins.view.GetPin(root).GetInode(); pin != nil && pin.Seal.GetCopySites()&(1<<pins.config.Site) == 0 {
		return pins.acquirePin(root)
	}
	return nil
}

func (pins *pinHolder) serveEnsurePathPinned(request *pb.EnsurePathPinned) *pb.Reply {
	if request.MayBeUnused {
		pins.suggestPinDrop(request.Directory)
		return nil
	}
	if request.IsRenewal && !fragment.IsDirectory(request.Directory) {
		return replyOrSuccess(pins.pinFilePaths(request.Directory))
	}
	if request.IsRenewal {
		return replyOrSuccess(pins.renewPin(request.Directory))
	}
	return replyOrSuccess(pins.ensurePathPinned(request.Directory))
}
