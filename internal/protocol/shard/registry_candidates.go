package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// While many new mounts arrive, a commit can take a second, and the late ones would wait for one in each shard on their path. The leader then
// logs a pb.CandidateList of all mounts that are connected to its node and not enrolled. A candidate gets leases at once, and its own entry is
// deferred. The next leader takes each candidate for enrolled. See journal/registry-batches.md.
//
// Invariant: from its first lease until its removal, a mount is in the registry or among the candidates after each entry of the log.

const (
	// A launch begins with defaultMinLaunchSize new mounts within launchWindow, and lasts for launchDuration after the last such window.
	defaultMinLaunchSize = 8
	launchWindow         = 2 * time.Second
	launchDuration       = 15 * time.Second
	// maxCandidateCount bounds the size of a list.
	maxCandidateCount = 8192
)

// candidateSet is the state of that mechanism. Its zero value is empty.
type candidateSet struct {
	// logged is the latest list that was queued. usable has the mounts that are in it and in the latest applied one. Both are sorted.
	logged, usable []uint64
	// deferred has the enrolled mounts whose entry has not been queued. lastBatch, or nil, has the last that has.
	deferred  []uint64
	lastBatch *registryBatch
	// updateLock is held while a launch lasts, or logged is not empty.
	updateLock task.Mutex

	windowStart, launchEnd clock.Instant
	newMountCount          int
}

// recordNewMount counts a mount that is being added to the registry.
func (registry *holderRegistry) recordNewMount() {
	set, now := &registry.candidates, registry.env.Now()
	if now.Sub(set.windowStart) > launchWindow {
		set.windowStart, set.newMountCount = now, 0
	}
	set.newMountCount++
	if set.newMountCount >= registry.config.MinLaunchSize && registry.config.ListConnectedMounts != nil && registry.IsFormatActive(format.Version5) {
		set.launchEnd = now.Add(launchDuration)
		set.updateLock.TryGo(registry.scheduler, registry.updateCandidates)
	}
}

// admitCandidate enrolls holder without a wait if it is a candidate, and reports whether it has.
func (registry *holderRegistry) admitCandidate(holder lease.Holder) bool {
	_, isCandidate := slices.BinarySearch(registry.candidates.usable, holder.Mount)
	if !isCandidate || holder.Site != registry.config.Site || registry.registered[holder] || registry.isChanging(holder) || !registry.areEarlierSummariesEnded {
		return false
	}
	registry.deferEnrollment(holder)
	registry.recordNewMount()
	registry.getSession(holder)
	return true
}

func (registry *holderRegistry) deferEnrollment(holder lease.Holder) {
	registry.registered[holder] = true
	registry.candidates.deferred = append(registry.candidates.deferred, holder.Mount)
}

// loadCandidates takes each candidate of an earlier term for a holder. It follows the other holders.
func (registry *holderRegistry) loadCandidates() {
	set := &registry.candidates
	set.logged = registry.view.ListCandidates()
	for _, mount := range set.logged {
		if holder := (lease.Holder{Site: registry.config.Site, Mount: mount}); !registry.registered[holder] {
			registry.addEarlierHolder(holder)
			registry.deferEnrollment(holder)
		}
	}
	if len(set.logged) > 0 {
		set.updateLock.TryGo(registry.scheduler, registry.updateCandidates)
	}
}

func (registry *holderRegistry) queueDeferredEnrollments() {
	set := &registry.candidates
	for _, mount := range set.deferred {
		set.lastBatch = registry.getOpenBatch()
		command := &set.lastBatch.command
		command.Changes = append(command.Changes, &pb.ChangeHolderRegistry{Site: registry.config.Site, Mount: mount, ChangesRegistration: true})
	}
	set.deferred = nil
}

// waitForDeferredEnrollments returns when state.View.IsRegistered is true for each candidate that is enrolled now.
func (registry *holderRegistry) waitForDeferredEnrollments() {
	registry.queueDeferredEnrollments()
	if batch := registry.candidates.lastBatch; batch != nil && !batch.isApplied {
		defer registry.expediteBatches()()
		registry.waitForBatch(batch)
	}
}

// waitUntilRegistered is waitForDeferredEnrollments for one enrolled mount.
func (registry *holderRegistry) waitUntilRegistered(mount uint64) {
	set := &registry.candidates
	if mayBeDeferred := len(set.deferred) > 0 || set.lastBatch != nil && !set.lastBatch.isApplied; mayBeDeferred && mount != 0 && !registry.view.IsRegistered(mount) {
		registry.waitForDeferredEnrollments()
		registry.waitForLeaderLease()
	}
}

// updateCandidates logs the deferred enrollments and the current list once per tick, until the launch has ended.
func (registry *holderRegistry) updateCandidates() {
	for set := &registry.candidates; ; registry.sleepUntilTick(lease.RenewalInterval) {
		registry.queueDeferredEnrollments()
		if current := registry.listCandidates(); !slices.Equal(current, set.logged) {
			batch := registry.getOpenBatch()
			set.logged, batch.command.Candidates = current, &pb.CandidateList{Mounts: current}
			set.usable = slices.DeleteFunc(slices.Clone(set.usable), func(mount uint64) bool {
				_, isRetained := slices.BinarySearch(current, mount)
				return !isRetained
			})
			registry.waitForBatch(batch)
			set.usable = current
		}
		if len(set.logged) == 0 && registry.env.Now() >= set.launchEnd {
			return
		}
	}
}

// listCandidates omits the enrolled mounts, so that a hung one keeps the benefit of its lease.Summary.
func (registry *holderRegistry) listCandidates() []uint64 {
	if registry.env.Now() >= registry.candidates.launchEnd {
		return nil
	}
	mounts := slices.DeleteFunc(registry.config.ListConnectedMounts(), func(mount uint64) bool {
		return registry.registered[lease.Holder{Site: registry.config.Site, Mount: mount}]
	})
	slices.Sort(mounts)
	return mounts[:min(len(mounts), maxCandidateCount)]
}
