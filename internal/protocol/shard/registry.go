package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	resetInterval = 100 * time.Millisecond
	// resetSpacing stretches that interval for many holders, whose acknowledgements the repetitions would delay. A mount
	// that has missed its reset also gets one for its next heartbeat.
	resetSpacing = 10 * time.Millisecond
)

// holderRegistry keeps the replicated list of lease holders and mounts, and ends the leases of earlier terms.
type holderRegistry struct {
	*termContext
	table *lease.Table
	peers *peerSet
	rpc   *rpcClient

	// registered mirrors the replicated registry. A holder is added before its first lease.
	registered  map[lease.Holder]bool
	holderLocks task.MutexMap[lease.Holder]
	// renewalStates is indexed by the site of a peer.
	renewalStates [fragment.MaxSite + 1]renewalState
	// unrecoveredHolders has the holders that may still use leases of an earlier term, with the end of those leases.
	unrecoveredHolders map[lease.Holder]clock.Instant
	// holderRecovered is notified for each holder that leaves unrecoveredHolders, and recovered for the last.
	holderRecovered task.SignalMap[lease.Holder]
	recovered       task.Signal
	// earlierSummaries has what some of those holders can have leased.
	earlierSummaries map[lease.Holder]lease.Summary
	// areEarlierSummariesEnded permits grants to mounts.
	areEarlierSummariesEnded bool
	earlierSummariesEnded    task.Signal
	// requests is that of the Leader.
	requests   requestSet
	batches    registryBatchQueue
	candidates candidateSet
	// unwatchedMounts has the mounts that watchExpiredMount has not asked yet.
	unwatchedMounts []uint64
}

func newHolderRegistry(term *termContext, table *lease.Table, peers *peerSet, rpc *rpcClient, requests requestSet) *holderRegistry {
	return &holderRegistry{
		termContext: term, table: table, peers: peers, rpc: rpc, requests: requests, holderRecovered: task.SignalMap[lease.Holder]{},
		registered: map[lease.Holder]bool{}, unrecoveredHolders: map[lease.Holder]clock.Instant{},
	}
}

// recoverLeases ends the leases of earlier terms, by a reset or by their expiry.
func (registry *holderRegistry) recoverLeases() {
	for lastSend := registry.env.Now().Add(-time.Hour); len(registry.unrecoveredHolders) > 0; {
		now := registry.env.Now()
		// The interval shrinks with the number of holders, so the last few are asked often.
		isDue := now.Sub(lastSend) >= max(resetInterval, time.Duration(len(registry.unrecoveredHolders))*resetSpacing)
		if isDue {
			lastSend = now
		}
		deadline := now.Add(resetInterval)
		for _, holder := range slices.SortedFunc(maps.Keys(registry.unrecoveredHolders), lease.Holder.Compare) {
			if end := registry.unrecoveredHolders[holder]; end <= now {
				if registry.markReset(holder); holder.Mount != 0 {
					registry.startRemoval(holder) // The next leader would wait for a dead mount again.
				}
			} else if deadline = min(deadline, end); isDue {
				registry.sendReset(holder)
			}
		}
		if len(registry.unrecoveredHolders) > 0 {
			registry.scheduler.Wait(&registry.recovered, deadline)
		}
	}

	registry.scheduler.Sleep(lease.Duration) // Most holders return, and then need no log entry.
	for _, holder := range slices.SortedFunc(maps.Keys(registry.registered), lease.Holder.Compare) {
		registry.startRemoval(holder)
	}
}

// sendReset lets the resets of a node's new leaders to one mount share a packet.
func (registry *holderRegistry) sendReset(holder lease.Holder) {
	reset := &pb.Recalls{Session: lease.GetFirstSession(registry.config.Term)}
	registry.sendOneWay(registry.getHolderAddress(holder), &pb.Message{IsPeriodic: holder.Mount != 0, Body: &pb.Message_Recalls{Recalls: reset}})
}

// waitForMountRecovery returns when the mounts' leases of earlier terms have ended.
func (registry *holderRegistry) waitForMountRecovery() {
	for _, holder := range slices.SortedFunc(maps.Keys(registry.unrecoveredHolders), lease.Holder.Compare) {
		for holder.Mount != 0 && registry.unrecoveredHolders[holder] != 0 {
			registry.holderRecovered.Wait(registry.scheduler, holder, task.Never)
		}
	}
}

// receiveResetAck opens the session of a mount at once. The mount is in use, and would otherwise leave the registry
// and return to it, which costs two log entries.
func (registry *holderRegistry) receiveResetAck(holder lease.Holder, ack *pb.RecallAck) {
	if len(ack.RemainingHashes) > 0 {
		registry.narrowEarlierLeases(holder, ack.RemainingHashes)
		return
	}
	if holder.Mount != 0 && registry.unrecoveredHolders[holder] != 0 {
		registry.table.OpenSession(holder, registry.env.Now())
	}
	registry.markReset(holder)
}

func (registry *holderRegistry) markReset(holder lease.Holder) {
	if registry.unrecoveredHolders[holder] == 0 {
		return
	}
	delete(registry.earlierSummaries, holder)
	registry.holderRecovered.Notify(holder)
	if delete(registry.unrecoveredHolders, holder); len(registry.unrecoveredHolders) == 0 {
		registry.recovered.Notify()
	}
}

func (registry *holderRegistry) proposeChange(holder lease.Holder, remove bool) {
	change := &pb.ChangeHolderRegistry{Site: holder.Site, Mount: holder.Mount, Remove: remove, ChangesRegistration: holder.Mount != 0 && !remove}
	registry.commitChange(change)
	registry.table.DropSummary(holder)
}

// enrollHolder adds holder to the registry, so that getSession succeeds. It also ends the summary of a mount, and resumes the renewals of a peer.
func (registry *holderRegistry) enrollHolder(holder lease.Holder) {
	if !registry.isEnrolled(holder) {
		defer registry.expediteBatches()()
		registry.enrollWithNextBatch(holder)
	}
	registry.waitUntilRegistered(holder.Mount)
}

// enrollWithNextBatch is enrollHolder that may take up to registryBatchInterval longer, and leaves a deferred enrollment deferred.
func (registry *holderRegistry) enrollWithNextBatch(holder lease.Holder) {
	if holder.Mount != 0 && !registry.areEarlierSummariesEnded {
		registry.waitUntilEarlierSummariesEnd()
		registry.waitForLeaderLease()
	}
	if registry.isEnrolled(holder) {
		return
	}
	defer registry.holderLocks.Lock(registry.scheduler, holder)()
	if !registry.isEnrolled(holder) {
		if holder.Mount != 0 && !registry.registered[holder] {
			registry.recordNewMount()
		}
		if registry.proposeChange(holder, false); holder.Mount == 0 {
			registry.renewalStates[holder.Site] = renewalActive
		}
		registry.registered[holder] = true
		registry.getSession(holder)
		registry.waitForLeaderLease()
	}
}

// startEnrollment enrolls the mount holder in the background, unless another task is changing its registration.
func (registry *holderRegistry) startEnrollment(holder lease.Holder) {
	if !registry.isEnrolled(holder) && !registry.isChanging(holder) && !registry.admitCandidate(holder) {
		registry.scheduler.Go(func() { registry.enrollWithNextBatch(holder) })
	}
}

// enrollReader is enrollHolder for the sender of a read, which must then wait for the leader lease. One batch of the
// log can enroll hundreds of mounts.
func (registry *holderRegistry) enrollReader(request *pb.Message) {
	holder := getHolder(request.From)
	if registry.isEnrolled(holder) || registry.admitCandidate(holder) {
		return
	}
	if request.Class >= pb.Class_CLASS_PREFETCH {
		registry.enrollWithNextBatch(holder)
	} else {
		registry.enrollHolder(holder)
	}
	registry.scheduler.Yield()
}

func (registry *holderRegistry) startRemoval(holder lease.Holder) {
	registry.holderLocks.TryGo(registry.scheduler, holder, func() {
		if registry.registered[holder] && registry.table.GetSession(holder) == nil && registry.unrecoveredHolders[holder] == 0 {
			delete(registry.registered, holder)
			registry.proposeChange(holder, true)
			if holder.Mount != 0 {
				registry.watchExpiredMount(holder)
			}
		}
	})
}

// serveExitReport records that the mount holder can never save its writes. Its read leases still have to expire, because
// its kernel caches attributes until then.
func (registry *holderRegistry) serveExitReport(holder lease.Holder) *pb.Reply {
	defer registry.expediteBatches()()
	defer registry.holderLocks.Lock(registry.scheduler, holder)()
	registry.waitUntilRegistered(holder.Mount)
	if (registry.view.IsRegistered(holder.Mount) || registry.view.IsSilent(holder.Mount)) && !registry.view.HasExited(holder.Mount) {
		change := &pb.ChangeHolderRegistry{Site: holder.Site, Mount: holder.Mount, Remove: !registry.registered[holder], HasExited: true}
		registry.commitChange(change)
	}
	return new(pb.Reply)
}

// getSession returns the session of holder, or nil if holder may not get leases yet.
func (registry *holderRegistry) getSession(holder lease.Holder) *lease.Session {
	if !registry.registered[holder] || holder.Mount != 0 && !registry.areEarlierSummariesEnded {
		return nil
	}
	return registry.table.OpenSession(holder, registry.env.Now())
}

// isChanging reports whether a task is adding, suspending or removing holder.
func (registry *holderRegistry) isChanging(holder lease.Holder) bool {
	return registry.holderLocks.IsLocked(holder)
}

// loadHolders reads the holders of earlier terms.
func (registry *holderRegistry) loadHolders() {
	registry.earlierSummaries, registry.areEarlierSummariesEnded = map[lease.Holder]lease.Summary{}, true
	for mount, summary := range registry.config.LeaseEnds.summaries {
		registry.earlierSummaries[lease.Holder{Site: registry.config.Site, Mount: mount}] = summary
	}
	registry.config.LeaseEnds.summaries = nil // The replica keeps changing its map.
	registry.view.ScanHolderRegistry(func(site uint32, mount uint64) { registry.addEarlierHolder(lease.Holder{Site: site, Mount: mount}) })
	registry.loadCandidates()
}

func (registry *holderRegistry) addEarlierHolder(holder lease.Holder) {
	registry.registered[holder], registry.unrecoveredHolders[holder] = true, registry.getEarlierLeaseEnd(holder)
	registry.areEarlierSummariesEnded = registry.areEarlierSummariesEnded && holder.Mount == 0
}
