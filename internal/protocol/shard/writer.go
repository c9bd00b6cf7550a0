package shard

import (
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	probeInterval = 250 * time.Millisecond
	// minProbeCount probes precede every fence.
	minProbeCount = 2
	// silenceProbeCount unanswered probes show that a mount is silent.
	silenceProbeCount = int(lease.Duration / probeInterval)
	// refusalValidity is how long a refused commit refuses the calls that wait for it. The next attempt ends within that time.
	refusalValidity = fragment.RefusalTimeout + time.Second
	// flappingProbeCount probes cover the time in which outages add up to a cut.
	flappingProbeCount = int(outage.Window / probeInterval)
	// maxFlappingWait is how long the owner's calls wait for a refused commit while the writer's link has fewer outages than that.
	maxFlappingWait = 3 * lease.Duration
	// unusedWatchTimeout ends the watch of a mount whose commits are refused, once no call has asked for it.
	unusedWatchTimeout = time.Second
)

// watchKey describes the probing of one mount for one fragment.
type watchKey struct {
	fragment uint64
	holder   lease.Holder
	// releaseFence is the write lease to release, or 0 if an answer is enough.
	releaseFence uint64
}

// getReleaseKey returns the watch that ends the write lease writer on id.
func getReleaseKey(id uint64, writer *pb.Writer) watchKey {
	return watchKey{id, lease.Holder{Site: writer.Site, Mount: writer.Mount}, writer.Fence}
}

// watch is the state of one probeMount.
type watch struct {
	// isAwaited states that a call has waited for the mount. Only then is a silent one fenced.
	isAwaited bool
	// unansweredCount counts probes, not time, which keeps a pause of this process from fencing a live mount.
	unansweredCount int
	// awaitedCount counts the probes since isAwaited was set.
	awaitedCount int
	// hasRefusedCommit states that the mount has reported one.
	hasRefusedCommit bool
	// requestedAt is the latest call of startWatch. refusedAt is the latest answer that reported a refused commit, or 0.
	startedAt, requestedAt, refusedAt clock.Instant
}

// fencer probes the mounts that hold write leases or locks, and fences those that are silent while a caller waits for them.
type fencer struct {
	*termContext
	executeOwn executeFunc
	peers      *peerSet
	rpc        *rpcClient

	// watches has the mounts that are being probed.
	watches map[watchKey]*watch
}

func newFencer(term *termContext, executeOwn executeFunc, peers *peerSet, rpc *rpcClient) *fencer {
	return &fencer{termContext: term, executeOwn: executeOwn, peers: peers, rpc: rpc, watches: map[watchKey]*watch{}}
}

// recallWriter returns when the write lease writer on id has ended, by release or by a fence. It fails
// if the mount answers but its commits are refused. That keeps the lease and the bytes.
//
// A fence is safe at any time: the holder buffers only under a read lease, and the fence recalls
// that. The probes only keep a live mount from losing its buffer.
func (fencer *fencer) recallWriter(id uint64, writer *pb.Writer) (failure *pb.Reply) {
	for key := getReleaseKey(id, writer); fencer.isWatchNeeded(key); fencer.waitForChange(id, livenessPollInterval) {
		if fencer.isCommitRefused(fencer.startWatch(key)) {
			return makeRefusal("mount %d of %s has written %s, and cannot save it", writer.Mount, fencer.formatSites(writer.Site), fragment.Format(id))
		}
	}
	return nil
}

// isCommitRefused gives the mount as long as a silent one, in which it recovers from a cut that has just ended.
func (fencer *fencer) isCommitRefused(current *watch) bool {
	now := fencer.env.Now()
	return current.refusedAt != 0 && now.Sub(current.refusedAt) < refusalValidity && now.Sub(current.startedAt) >= lease.Duration &&
		current.unansweredCount <= minProbeCount
}

// requestRelease is recallWriter without the fence: it gives up if the mount is silent.
func (fencer *fencer) requestRelease(id uint64, writer *pb.Writer) {
	key := getReleaseKey(id, writer)
	for started := fencer.startOptionalWatch(key); fencer.watches[key] == started && fencer.isWatchNeeded(key); {
		fencer.waitForChange(id, livenessPollInterval)
	}
}

// listSilentMounts returns the mounts of other sites than destination that have the write lease or a lock on inode, and answer no probe.
func (fencer *fencer) listSilentMounts(inode *pb.Inode, destination uint32) (silentMounts []uint64) {
	var holders []lease.Holder
	addHolder := func(holder lease.Holder) {
		if holder.Mount != 0 && holder.Site != destination && !slices.Contains(holders, holder) {
			holders = append(holders, holder)
		}
	}
	addHolder(lease.Holder{Site: inode.Writer.GetSite(), Mount: inode.Writer.GetMount()})
	for _, lock := range fencer.view.ListMoveBlockingLocks(inode) {
		addHolder(lease.Holder{Site: lock.Site, Mount: lock.Mount})
	}
	fencer.scheduler.RunAll(len(holders), func(index int) {
		if holder := holders[index]; !fencer.rpc.sendProbes(holder.Site, &pb.Probe{Mount: holder.Mount, Fragment: inode.Id}, silenceProbeCount) {
			silentMounts = append(silentMounts, holder.Mount)
		}
	})
	return silentMounts
}

// isWriterSilent reports whether the wait for the writer of id is heading for a fence.
func (fencer *fencer) isWriterSilent(id uint64) bool {
	if len(fencer.watches) == 0 {
		return false
	}
	writer := fencer.view.GetHeader(id).GetWriter()
	if writer == nil {
		return false
	}
	current := fencer.watches[getReleaseKey(id, writer)]
	return current != nil && current.isAwaited && current.unansweredCount >= minProbeCount
}

func (fencer *fencer) isWatchNeeded(key watchKey) bool {
	inode := fencer.view.GetHeader(key.fragment)
	isWriter := inode.GetWriter().GetMount() == key.holder.Mount
	if key.releaseFence != 0 {
		return isWriter && inode.Writer.Fence == key.releaseFence
	}
	return isWriter || state.HasLock(inode, key.holder.Mount)
}

// startWatch returns the watch of key for a call that waits for the mount. Earlier silence does not count.
func (fencer *fencer) startWatch(key watchKey) *watch {
	current := fencer.startOptionalWatch(key)
	if !current.isAwaited {
		current.isAwaited, current.unansweredCount = true, 0
	}
	return current
}

// startOptionalWatch is startWatch for a request that no call waits for.
func (fencer *fencer) startOptionalWatch(key watchKey) *watch {
	current, now := fencer.watches[key], fencer.env.Now()
	if current == nil {
		current = &watch{startedAt: now}
		fencer.watches[key] = current
		fencer.scheduler.Go(func() { fencer.runWatch(key, current) })
	}
	current.requestedAt = now
	return current
}

func (fencer *fencer) runWatch(key watchKey, current *watch) {
	defer delete(fencer.watches, key)
	if !fencer.probeMount(key, current) {
		return
	}
	if current.unansweredCount >= silenceProbeCount {
		fencer.announceFence(key.holder)
	}
	fencer.status.FenceCount++
	fencer.config.Logger.Warn("fencing a mount that does not answer",
		"fragment", fragment.Format(key.fragment), "mount", key.holder.Mount, "mount_site", key.holder.Site)
	fencer.executeOwn(&pb.Operation{Fragment: key.fragment, Kind: &pb.Operation_FenceMount{FenceMount: &pb.FenceMount{Mount: key.holder.Mount}}})
}

// isSilent reports whether the mount at site has been silent for as long as a fence requires.
func (fencer *fencer) isSilent(site uint32, current *watch) bool {
	// The silence of the mount's site counts, so that one request does not wait for each of its mounts in turn.
	return current.unansweredCount >= silenceProbeCount || current.unansweredCount >= minProbeCount && fencer.peers.isUnreachable(site) ||
		// Outages that add up to a cut refuse the commit as a cut does, for as long as the link flaps.
		current.hasRefusedCommit && current.awaitedCount >= flappingProbeCount && fencer.peers.isRefused(site)
}

// canReceiveFrom is false while the messages of a live mount at site may be waiting in the queue of this leader, or of that site's.
func (fencer *fencer) canReceiveFrom(site uint32) bool {
	peer := fencer.peers.getPeer(site)
	return fencer.env.HasLeaderLease() && (peer == nil || !fencer.peers.isOverloaded(peer))
}

// waitForExitReport returns false after probeInterval, or true once a reply to probe states that the mount has exited.
func (fencer *fencer) waitForExitReport(probe *call) bool {
	for deadline := fencer.env.Now().Add(probeInterval); fencer.env.Now() < deadline; {
		if fencer.scheduler.Wait(&probe.signal, deadline); slices.ContainsFunc(probe.replies, isExitReport) {
			return true
		}
	}
	return false
}

// probeMount reports whether the mount must be fenced. One that sends anything never is: its commit may take any time.
func (fencer *fencer) probeMount(key watchKey, current *watch) (needsFence bool) {
	call := fencer.rpc.openCall(&pb.Message{Body: &pb.Message_Probe{Probe: &pb.Probe{
		Mount: key.holder.Mount, Fragment: key.fragment, ReleaseFence: key.releaseFence,
	}}})
	defer fencer.rpc.closeCall(call)
	hasSent, stopObserving := fencer.rpc.activity.observeMount(key.holder.Mount)
	defer stopObserving()
	for refusalCount := uint64(math.MaxUint64); fencer.isWatchNeeded(key); {
		switch {
		case current.refusedAt != 0 && fencer.env.Now().Sub(current.requestedAt) > unusedWatchTimeout:
			return false
		case fencer.isSilent(key.holder.Site, current) || key.holder.Site == fencer.config.Site && fencer.isMountGone(key.holder.Mount):
			return current.isAwaited
		}
		fencer.sendOneWay(fencer.rpc.getProbeAddress(key.holder), fencer.rpc.makeCopy(call))
		wasAwaited := current.isAwaited
		if fencer.waitForExitReport(call) {
			return current.isAwaited
		}
		if current.isAwaited == wasAwaited && (current.unansweredCount <= minProbeCount || fencer.canReceiveFrom(key.holder.Site)) {
			current.unansweredCount++
		}
		if wasAwaited {
			current.awaitedCount++
		}
		if hasSent() || len(call.replies) > 0 {
			current.unansweredCount = 0
		}
		call.replies = slices.DeleteFunc(call.replies, func(reply *pb.Message) bool { return reply.GetReply().GetCode() == pb.Code_CODE_BUSY })
		if len(call.replies) == 0 {
			continue
		}
		if key.releaseFence == 0 {
			return false
		}
		reportedCount := call.replies[len(call.replies)-1].GetReply().GetSequence()
		isLinkAtFault := fencer.peers.hasRecentOutage(key.holder.Site) && fencer.env.Now().Sub(current.startedAt) < maxFlappingWait
		if reportedCount > refusalCount {
			if current.hasRefusedCommit = true; !isLinkAtFault {
				current.refusedAt = fencer.env.Now()
			}
		}
		call.replies, refusalCount = nil, reportedCount
	}
	return false
}
