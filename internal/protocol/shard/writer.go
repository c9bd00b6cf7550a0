package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	probeInterval = 250 * time.Millisecond
	// minProbeCount probes precede every fence.
	minProbeCount = 2
	// maxCloseProbeCount bounds the wait of a lock request for a silent holder.
	maxCloseProbeCount = 6
	// idleFenceTimeout is the silence after which a mount is fenced although no caller waits for it.
	idleFenceTimeout = 10 * time.Minute
	// releaseTimeout fences a mount that answers probes but does not release its write lease.
	releaseTimeout = 5 * time.Minute
)

// watchKey describes the probing of one mount for one fragment.
type watchKey struct {
	fragment uint64
	holder   lease.Holder
	// releaseFence is the write lease to release, or 0 if an answer is enough.
	releaseFence uint64
	timeout      time.Duration
}

// recallWriter returns when the write lease writer on id has ended, by release or by a fence.
//
// A fence is safe at any time: the holder buffers only under a read lease, and the fence recalls
// that. The probes only keep a live mount from losing its buffer.
func (leader *Leader) recallWriter(id uint64, writer *pb.Writer) {
	key := watchKey{id, lease.Holder{Site: writer.Site, Mount: writer.Mount}, writer.Fence, lease.Duration}
	for leader.isWatchNeeded(key) {
		leader.startWatch(key)
		leader.waitForChange(id, livenessPollInterval)
	}
}

// listLockHolders returns the other mounts whose locks on file conflict with the one that mount requests.
func (leader *Leader) listLockHolders(file uint64, requested *pb.Lock, mount uint64) (holders []lease.Holder) {
	requested = requested.CloneVT()
	requested.Mount = mount
	for _, lock := range state.ListConflictingLocks(leader.view.GetHeader(file).GetLocks(), requested) {
		if holder := (lease.Holder{Site: lock.Site, Mount: lock.Mount}); lock.Mount != mount && !slices.Contains(holders, holder) {
			holders = append(holders, holder)
		}
	}
	return holders
}

// watchLockHolders fences the holders of locks that conflict with requested if they are dead.
func (leader *Leader) watchLockHolders(file uint64, requested *pb.Lock, mount uint64) {
	for _, holder := range leader.listLockHolders(file, requested, mount) {
		leader.startWatch(watchKey{file, holder, 0, lease.Duration})
	}
}

// waitForClosedLocks has the holders of locks that conflict with requested, which may be nil, release
// those of closed descriptors. Their kernels report a close only after close(2) has returned.
func (leader *Leader) waitForClosedLocks(file uint64, requested *pb.Lock, mount uint64) {
	if requested.GetType() == pb.LockType_LOCK_TYPE_UNLOCK {
		return
	}
	holders := leader.listLockHolders(file, requested, mount)
	if len(holders) == 0 {
		return
	}
	leader.scheduler.RunAll(len(holders), func(index int) {
		leader.sendProbes(holders[index].Site, &pb.Probe{Mount: holders[index].Mount, Fragment: file, AwaitsCloses: true}, maxCloseProbeCount)
	})
	leader.waitForLeaderLease()
}

// waitForWriteLease ends the current write lease for the AcquireWrite of run. After a long wait it
// fails with CODE_BUSY unless the requester still answers: a queue of dead mounts would otherwise get
// the lease, and be fenced, one after the other.
func (leader *Leader) waitForWriteLease(run *execution) (failure *pb.Reply) {
	if failure := leader.waitForConflicts(run.operations, run.origin, true); failure != nil {
		return failure
	}
	probe := &pb.Probe{Mount: run.origin.Mount, Fragment: run.operations[0].Fragment}
	maxProbeCount := minProbeCount
	if peer := leader.getPeer(run.origin.Site); peer != nil {
		maxProbeCount += int(peer.roundTripTime / probeInterval)
	}
	if leader.env.Now().Sub(run.receivedAt) > suspicionTimeout && !leader.sendProbes(run.origin.Site, probe, maxProbeCount) {
		return makeCode(pb.Code_CODE_BUSY)
	}
	leader.yieldToLeaseDemands(probe.Fragment)
	return nil
}

// sendProbes reports whether a mount of site answers one of at most maxCount copies of probe.
func (leader *Leader) sendProbes(site uint32, probe *pb.Probe, maxCount int) bool {
	return leader.callMount(lease.Holder{Site: site, Mount: probe.Mount}, &pb.Message{Body: &pb.Message_Probe{Probe: probe}}, maxCount) != nil
}

// callMount returns the answer of mount to one of at most maxCount copies of request, or nil.
func (leader *Leader) callMount(mount lease.Holder, request *pb.Message, maxCount int) *pb.Reply {
	open := leader.openCall(request)
	defer leader.closeCall(open)
	for copyCount := 0; copyCount < maxCount && len(open.replies) == 0 && !leader.isUnreachable(mount.Site); copyCount++ {
		leader.sendOneWay(leader.getProbeAddress(mount), leader.makeCopy(open))
		leader.scheduler.Wait(&open.signal, leader.env.Now().Add(probeInterval))
	}
	if len(open.replies) == 0 {
		return nil
	}
	return open.replies[0].GetReply()
}

func (leader *Leader) getProbeAddress(mount lease.Holder) *pb.Address {
	if mount.Site == leader.config.Site {
		return leader.getHolderAddress(mount)
	}
	return leader.getPeerAddress(mount.Site)
}

// watchIdleHolders fences, after idleFenceTimeout, the dead mounts that keep inode from moving or its extents from being freed.
func (leader *Leader) watchIdleHolders(inode *pb.Inode) {
	if writer := inode.Writer; writer != nil {
		leader.startWatch(watchKey{inode.Id, lease.Holder{Site: writer.Site, Mount: writer.Mount}, 0, idleFenceTimeout})
	}
	for _, lock := range inode.Locks {
		leader.startWatch(watchKey{inode.Id, lease.Holder{Site: lock.Site, Mount: lock.Mount}, 0, idleFenceTimeout})
	}
}

func (leader *Leader) isWatchNeeded(key watchKey) bool {
	inode := leader.view.GetHeader(key.fragment)
	isWriter := inode.GetWriter().GetMount() == key.holder.Mount
	if key.releaseFence != 0 {
		return isWriter && inode.Writer.Fence == key.releaseFence
	}
	return isWriter || state.HasLock(inode, key.holder.Mount)
}

func (leader *Leader) startWatch(key watchKey) {
	if leader.watches[key] {
		return
	}
	leader.watches[key] = true
	leader.scheduler.Go(func() {
		defer delete(leader.watches, key)
		if leader.probeMount(key) {
			return
		}
		leader.status.FenceCount++
		leader.config.Logger.Warn("fencing a mount that does not answer or release",
			"fragment", fragment.Format(key.fragment), "mount", key.holder.Mount, "mount_site", key.holder.Site)
		leader.executeOwn(&pb.Operation{Fragment: key.fragment, Kind: &pb.Operation_FenceMount{FenceMount: &pb.FenceMount{Mount: key.holder.Mount}}})
	})
}

// probeMount returns false if the mount must be fenced.
func (leader *Leader) probeMount(key watchKey) bool {
	open := leader.openCall(&pb.Message{Body: &pb.Message_Probe{Probe: &pb.Probe{
		Mount: key.holder.Mount, Fragment: key.fragment, ReleaseFence: key.releaseFence,
	}}})
	defer leader.closeCall(open)
	// Counting probes, not time, keeps a pause of this process from fencing a live mount.
	interval := max(probeInterval, key.timeout/20)
	for probeCount, unansweredCount := 0, 0; leader.isWatchNeeded(key); probeCount++ {
		// The silence of the mount's site counts, so that one request does not wait for each of its mounts in turn.
		isCutOff := key.timeout < fragment.RefusalTimeout && unansweredCount >= minProbeCount && leader.isUnreachable(key.holder.Site)
		if isCutOff || time.Duration(unansweredCount)*interval >= key.timeout || key.releaseFence != 0 && time.Duration(probeCount)*interval > releaseTimeout {
			return false
		}
		leader.sendOneWay(leader.getProbeAddress(key.holder), leader.makeCopy(open))
		leader.scheduler.Sleep(interval)
		if unansweredCount++; len(open.replies) > 0 {
			if key.releaseFence == 0 {
				return true
			}
			open.replies, unansweredCount = nil, 0
		}
	}
	return true
}

// relayProbe passes an owner's probe to a mount of this site. It returns nil if the mount is silent.
func (leader *Leader) relayProbe(probe *pb.Probe) *pb.Reply {
	if probe.ReleaseFence != 0 {
		leader.recalledWriters.Add(probe.Fragment, recalledWriter{probe.Mount, leader.env.Now()})
		leader.changed.Notify(probe.Fragment)
	}
	open := leader.openCall(&pb.Message{Body: &pb.Message_Probe{Probe: probe}})
	defer leader.closeCall(open)
	leader.sendOneWay(leader.getHolderAddress(lease.Holder{Site: leader.config.Site, Mount: probe.Mount}), leader.makeCopy(open))
	if leader.scheduler.Wait(&open.signal, leader.env.Now().Add(2*probeInterval)); len(open.replies) == 0 {
		return nil
	}
	return new(pb.Reply)
}
