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
	// silenceProbeCount unanswered probes show that a mount is silent.
	silenceProbeCount = int(lease.Duration / probeInterval)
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

// fencer probes the mounts that hold write leases or locks, and fences those that are silent while a caller waits for them.
type fencer struct {
	*termContext
	executeOwn executeFunc
	peers      *peerSet
	rpc        *rpcClient

	// watches has the mounts that are being probed.
	watches map[watchKey]bool
	// silentWriters has the fragments whose writer has left the latest minProbeCount requests for a release unanswered.
	silentWriters map[uint64]bool
}

func newFencer(term *termContext, executeOwn executeFunc, peers *peerSet, rpc *rpcClient) *fencer {
	return &fencer{
		termContext: term, executeOwn: executeOwn, peers: peers, rpc: rpc,
		watches: map[watchKey]bool{}, silentWriters: map[uint64]bool{},
	}
}

// recallWriter returns when the write lease writer on id has ended, by release or by a fence.
//
// A fence is safe at any time: the holder buffers only under a read lease, and the fence recalls
// that. The probes only keep a live mount from losing its buffer.
func (fencer *fencer) recallWriter(id uint64, writer *pb.Writer) {
	key := getReleaseKey(id, writer)
	for fencer.isWatchNeeded(key) {
		fencer.startWatch(key)
		fencer.waitForChange(id, livenessPollInterval)
	}
}

// requestRelease is recallWriter without the fence: it gives up if the mount is silent.
func (fencer *fencer) requestRelease(id uint64, writer *pb.Writer) {
	key, isDone := getReleaseKey(id, writer), false
	fencer.scheduler.Go(func() {
		fencer.probeMount(key)
		isDone = true
	})
	for !isDone && fencer.isWatchNeeded(key) {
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
	for _, lock := range inode.Locks {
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
func (fencer *fencer) isWriterSilent(id uint64) bool { return fencer.silentWriters[id] }

func (fencer *fencer) isWatchNeeded(key watchKey) bool {
	inode := fencer.view.GetHeader(key.fragment)
	isWriter := inode.GetWriter().GetMount() == key.holder.Mount
	if key.releaseFence != 0 {
		return isWriter && inode.Writer.Fence == key.releaseFence
	}
	return isWriter || state.HasLock(inode, key.holder.Mount)
}

func (fencer *fencer) startWatch(key watchKey) {
	if fencer.watches[key] {
		return
	}
	fencer.watches[key] = true
	fencer.scheduler.Go(func() {
		defer delete(fencer.watches, key)
		if fencer.probeMount(key) {
			return
		}
		fencer.status.FenceCount++
		fencer.config.Logger.Warn("fencing a mount that does not answer",
			"fragment", fragment.Format(key.fragment), "mount", key.holder.Mount, "mount_site", key.holder.Site)
		fencer.executeOwn(&pb.Operation{Fragment: key.fragment, Kind: &pb.Operation_FenceMount{FenceMount: &pb.FenceMount{Mount: key.holder.Mount}}})
	})
}

// probeMount returns false if the mount is silent. One that answers is awaited without a limit: its commit may take any time.
func (fencer *fencer) probeMount(key watchKey) bool {
	call := fencer.rpc.openCall(&pb.Message{Body: &pb.Message_Probe{Probe: &pb.Probe{
		Mount: key.holder.Mount, Fragment: key.fragment, ReleaseFence: key.releaseFence,
	}}})
	defer fencer.rpc.closeCall(call)
	defer delete(fencer.silentWriters, key.fragment)
	// Counting probes, not time, keeps a pause of this process from fencing a live mount.
	for unansweredCount := 0; fencer.isWatchNeeded(key); {
		// The silence of the mount's site counts, so that one request does not wait for each of its mounts in turn.
		isCutOff := unansweredCount >= minProbeCount && fencer.peers.isUnreachable(key.holder.Site)
		if isCutOff || unansweredCount >= silenceProbeCount {
			return false
		}
		fencer.sendOneWay(fencer.rpc.getProbeAddress(key.holder), fencer.rpc.makeCopy(call))
		fencer.scheduler.Sleep(probeInterval)
		if unansweredCount++; len(call.replies) > 0 {
			if key.releaseFence == 0 {
				return true
			}
			call.replies, unansweredCount = nil, 0
		}
		if key.releaseFence != 0 {
			fencer.silentWriters[key.fragment] = unansweredCount >= minProbeCount
		}
	}
	return true
}
