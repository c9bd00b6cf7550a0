package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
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
func (leader *Leader) getOwnedOrPinned(directory uint64) *pb.Inode {
	if inode := leader.view.GetHeader(directory); inode != nil {
		return inode
	}
	return leader.view.GetPin(directory).GetInode()
}

// ensurePathPinned pathPins directory, which is in this shard, and its ancestors. A deleted directory
// needs no pin.
func (leader *Leader) ensurePathPinned(directory uint64) (failure *pb.Reply) {
	// The parent is read again while waiting, because walks that follow outdated links can form a cycle.
	for {
		pin, failure := leader.pinDirectory(directory)
		if len(pin.GetLinks()) == 0 {
			return failure
		}
		walk := leader.joinAncestorWalk(directory, pin.Links[0].Directory)
		if walk.expiresAt != 0 || leader.scheduler.Wait(&walk.finished, leader.env.Now().Add(maxRetryInterval)) {
			return walk.failure
		}
	}
}

// joinAncestorWalk returns a walk from parent that is running or has just succeeded, or starts one.
func (leader *Leader) joinAncestorWalk(directory, parent uint64) *ancestorWalk {
	if walk, found := leader.ancestorWalks.Get(directory); found && walk.parent == parent &&
		(walk.expiresAt == 0 || walk.failure == nil && leader.env.Now() < walk.expiresAt) {
		return walk
	}
	walk := &ancestorWalk{parent: parent}
	leader.ancestorWalks.Add(directory, walk)
	leader.scheduler.Go(func() {
		_, walk.failure = leader.ensurePathsPinned([]uint64{parent})
		walk.expiresAt = leader.env.Now().Add(ancestorWalkValidity)
		walk.finished.Notify()
	})
	return walk
}

// pinDirectory returns the owned or pinned inode of directory. Both results are nil if it is deleted.
func (leader *Leader) pinDirectory(directory uint64) (pin *pb.Inode, failure *pb.Reply) {
	leader.lastEnsured.Add(directory, leader.env.Now())
	defer leader.acquireLock(lockKey{lockPin, directory, 0})()
	for pin = leader.getOwnedOrPinned(directory); pin == nil && failure == nil; pin = leader.getOwnedOrPinned(directory) {
		leader.ancestorWalks.Remove(directory) // Without this child, the pin on its parent may have been dropped.
		failure = leader.acquirePin(directory)
	}
	if pin != nil {
		return pin, nil
	}
	if failure.Code != pb.Code_CODE_GONE && failure.Code != pb.Code_CODE_ERRNO {
		return nil, failure
	}
	if leader.view.GetPin(directory) != nil {
		leader.dropPins([]uint64{directory}) // The record of a revocation would keep the pin request.
	}
	return nil, nil
}

func (leader *Leader) acquirePin(directory uint64) (failure *pb.Reply) {
	if failure := leader.waitUntilCreated(directory); failure.GetCode() != pb.Code_CODE_NOT_OWNER {
		return failure
	}
	reply, _ := leader.callOwner(&pb.Message{Fragment: directory, Body: &pb.Message_SetPin{SetPin: new(pb.SetPin)}})
	if reply.Code == pb.Code_CODE_OK && len(reply.Grants) > 0 {
		leader.proposeCommand(&pb.Command{Kind: &pb.Command_StorePin{StorePin: reply.Grants[0].Inode}})
	}
	if reply.Code == pb.Code_CODE_NOT_OWNER {
		return nil
	}
	return getFailure(reply)
}

// ensurePathsPinned pathPins directories, which may be in any shard, and returns those that succeeded.
func (leader *Leader) ensurePathsPinned(directories []uint64) (pinned []uint64, failure *pb.Reply) {
	leader.scheduler.RunAll(len(directories), func(index int) {
		directory := directories[index]
		request := &pb.Message{Body: &pb.Message_EnsurePathPinned{EnsurePathPinned: &pb.EnsurePathPinned{Directory: directory}}}
		if reply := leader.callShard(leader.getLocalAddress(directory), request); reply.Code == pb.Code_CODE_OK {
			pinned = append(pinned, directory)
		} else {
			failure = reply
		}
	})
	return pinned, failure
}

func (leader *Leader) ensureRequestedPins() {
	scanBatches(leader.view.ListPinRequests, func(directories []uint64) {
		// A pin can be dropped, and a new child arrive, while the batch waits for its slowest pin.
		satisfied := new(pb.ClearPinRequests)
		for _, directory := range directories {
			satisfied.ThroughIndex = max(satisfied.ThroughIndex, leader.view.GetPinRequestIndex(directory))
		}
		dropped := leader.dropUnusedRevocations(directories)
		directories = slices.DeleteFunc(directories, func(directory uint64) bool { return slices.Contains(dropped, directory) })
		if satisfied.Directories, _ = leader.ensurePathsPinned(directories); len(satisfied.Directories) > 0 {
			leader.proposeCommand(&pb.Command{Kind: &pb.Command_ClearPinRequests{ClearPinRequests: satisfied}})
		}
	})
}
