package shard

import (
	"cmp"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// announcementProbeCount unanswered probes for one fragment make all shards probe the mount.
	announcementProbeCount = 4
	// monitorProbeCount is the number of probes that a mountMonitor sends after its latest use.
	monitorProbeCount = int(30 * time.Second / probeInterval)
)

// mountMonitor counts the consecutive probes of this shard that one mount has left unanswered.
type mountMonitor struct {
	call            *call
	unansweredCount int
	// reachableCount is the part of unansweredCount since the mount's site was last suspect.
	reachableCount int
	remainingCount int
}

// silenceTracker measures the silence of a mount for all its fragments at once, so that a request does not wait
// lease.Duration for each. An announcement only starts probes: a shard never fences on the evidence of another.
type silenceTracker struct {
	*termContext
	peers *peerSet
	rpc   *rpcClient

	// monitors is indexed by mount.
	monitors map[uint64]*mountMonitor
}

func newSilenceTracker(term *termContext, peers *peerSet, rpc *rpcClient) *silenceTracker {
	return &silenceTracker{termContext: term, peers: peers, rpc: rpc, monitors: map[uint64]*mountMonitor{}}
}

// announceSilence makes all shards probe mount, unless this one already does.
func (tracker *silenceTracker) announceSilence(mount lease.Holder) {
	if tracker.monitors[mount.Mount] != nil {
		return
	}
	tracker.startMonitor(mount)
	for _, site := range tracker.peers.listAllSites() {
		if tracker.peers.isSuspect(site) {
			continue
		}
		for shard := range tracker.config.ShardCount {
			probe := &pb.Probe{Mount: mount.Mount, SilentSite: mount.Site}
			tracker.sendOneWay(&pb.Address{Site: site, Shard: shard}, &pb.Message{Body: &pb.Message_Probe{Probe: probe}})
		}
	}
}

// startMonitor probes mount until it answers or sends a message, or until the result has been unused for monitorProbeCount probes.
func (tracker *silenceTracker) startMonitor(mount lease.Holder) {
	if tracker.monitors[mount.Mount] != nil || mount.Site != tracker.config.Site && tracker.peers.getPeer(mount.Site) == nil {
		return
	}
	call := tracker.rpc.openCall(&pb.Message{Body: &pb.Message_Probe{Probe: &pb.Probe{Mount: mount.Mount}}})
	monitor := &mountMonitor{call: call, remainingCount: monitorProbeCount}
	tracker.monitors[mount.Mount] = monitor
	tracker.scheduler.Go(func() {
		defer tracker.rpc.closeCall(call)
		for ; tracker.monitors[mount.Mount] == monitor; monitor.remainingCount-- {
			if len(call.replies) > 0 || monitor.remainingCount == 0 {
				delete(tracker.monitors, mount.Mount)
				return
			}
			tracker.sendOneWay(tracker.rpc.getProbeAddress(mount), tracker.rpc.makeCopy(call))
			tracker.scheduler.Sleep(probeInterval)
			monitor.unansweredCount++
			if monitor.reachableCount++; tracker.peers.isSuspect(mount.Site) {
				monitor.reachableCount = 0
			}
		}
	})
}

// recordContact ends the silence of the mount that sent message, or its mutation. A write lease or lock
// that a mount takes is therefore never fenced for an earlier silence.
func (tracker *silenceTracker) recordContact(message *pb.Message) {
	delete(tracker.monitors, cmp.Or(message.From.Mount, message.GetMutation().GetMount()))
}

// checkSilence reports whether mount has answered no probe for lease.Duration, or none since its site became unreachable.
// It extends the monitor of mount.
func (tracker *silenceTracker) checkSilence(mount lease.Holder) bool {
	monitor := tracker.monitors[mount.Mount]
	if monitor == nil || len(monitor.call.replies) > 0 {
		return false
	}
	monitor.remainingCount = monitorProbeCount
	return time.Duration(monitor.reachableCount)*probeInterval >= lease.Duration ||
		monitor.unansweredCount >= minProbeCount && tracker.peers.isUnreachable(mount.Site)
}
