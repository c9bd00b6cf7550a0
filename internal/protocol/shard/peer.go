package shard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/outage"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// suspicionTimeout is the silence after which the leader asks other sites too, and starts
	// nothing that a cut would leave in doubt.
	suspicionTimeout = 1500 * time.Millisecond
	// electionAllowance is the least part of fragment.RefusalTimeout that a new leader counts as spent.
	electionAllowance = time.Second
	// maxCatchUpTime bounds the part of the starvation allowance that follows a pause of the leader.
	maxCatchUpTime = 2 * time.Second
	// suspectProbeInterval bounds the time from a heal to the first heartbeat that crosses the link.
	suspectProbeInterval = 100 * time.Millisecond
	// recoveryRoundTrips is how long after a cut path pins still answer path walks, so that paths to the
	// site's own fragments do not wait for the leases that replace them.
	recoveryRoundTrips = 3
)

// peer is the shard with the same number at another site.
type peer struct {
	site uint32
	// lastContact is the end of the last round trip. reachableSince is the end of the first one
	// after a suspicion.
	lastContact, reachableSince clock.Instant
	roundTripTime               time.Duration
	term                        uint64
	lastExtraHeartbeat          clock.Instant
	// leadership has the reports of the peer's node that a heartbeat waits in its leader's queue.
	leadership outage.Leadership
	// recoveryEnd is recoveryRoundTrips, and at most suspicionTimeout, after the end of the last cut.
	recoveryEnd clock.Instant
	// wasCutOff keeps isCutOff true until the next round trip.
	wasCutOff bool
	// outages has the recent ones that were shorter than a cut. Heartbeats are frequent from probingStart to probingEnd.
	outages                  outage.History
	probingStart, probingEnd clock.Instant
	// receiveRate is the bytes per second that the peer can send to this site, from the last reply to a heartbeat.
	receiveRate int64
	// pulledMoves is how much of the peer's move log the hints reflect.
	pulledMoves uint64
	// space is from the last reply to a heartbeat, or nil.
	space *pb.SiteSpace
}

// peerSet knows the peers, and decides which of them are suspect, cut off or unreachable.
type peerSet struct {
	*termContext

	// all is sorted by site. A removed site is no peer, so it counts as unreachable.
	all []*peer
	// removedSites mirrors the bit set state.View.GetRemovedSites.
	removedSites uint32
	// repairedSites is state.View.GetRepairedSites, or 0 while any removed site is not in that: a pointer to an
	// earlier one may be all that is known of a fragment which the next repair restores.
	repairedSites uint32
	// lastRun is the latest start of the tasks. No silence counts before resumptionEnd.
	lastRun, resumptionEnd clock.Instant
}

func newPeerSet(term *termContext) *peerSet {
	return &peerSet{termContext: term}
}

func (peers *peerSet) getPeer(site uint32) *peer {
	for _, candidate := range peers.all {
		if candidate.site == site {
			return candidate
		}
	}
	return nil
}

// getSilence returns the time since the last round trip with site, which may be this one.
func (peers *peerSet) getSilence(site uint32) time.Duration {
	if site == peers.config.Site {
		return 0
	}
	if peer := peers.getPeer(site); peer != nil {
		return peers.env.Now().Sub(peer.lastContact)
	}
	return fragment.RefusalTimeout
}

func (peers *peerSet) isSuspect(site uint32) bool { return peers.getSilence(site) >= suspicionTimeout }

// isCutOff reports whether path pins answer for site. Their times are old, so a failover, in which only
// the shard is silent, must not count.
func (peers *peerSet) isCutOff(site uint32) bool {
	if peers.isRepaired(site) {
		return peers.hasPeer(peers.isCutOff) // Any of them may own what a pointer places at site.
	}
	return peers.isUnreachable(site) ||
		peers.isSuspect(site) && (peers.getPeer(site).wasCutOff || peers.config.GetSiteSilence(site) >= suspicionTimeout)
}

func (peers *peerSet) isRecovering(site uint32) bool {
	peer := peers.getPeer(site)
	return peer != nil && peers.env.Now() < peer.recoveryEnd
}

// detectPause detects that this process has not run. The maintenance task wakes it more often than that.
func (peers *peerSet) detectPause() {
	now := peers.env.Now()
	if peers.lastRun != 0 && now.Sub(peers.lastRun) > suspicionTimeout {
		peers.resumptionEnd = now.Add(electionAllowance)
	}
	peers.lastRun = now
}

// isResuming reports whether a silence may be this process's own pause. By the end of that time
// the others have answered, or the leader has learned that it is deposed.
func (peers *peerSet) isResuming() bool {
	return peers.resumptionEnd != 0 && peers.env.Now() < peers.resumptionEnd
}

// isCatchingUp extends isResuming on a starved node, which needs longer for a round trip, while the gateways reach site.
func (peers *peerSet) isCatchingUp(site uint32) bool {
	return peers.resumptionEnd != 0 && peers.getPeer(site) != nil &&
		peers.env.Now() < peers.resumptionEnd.Add(min(peers.getStarvationAllowance(), maxCatchUpTime)) && peers.config.GetSiteSilence(site) < suspicionTimeout
}

func (peers *peerSet) getStarvationAllowance() time.Duration {
	if peers.config.GetStarvationAllowance == nil {
		return 0
	}
	return peers.config.GetStarvationAllowance()
}

func (peers *peerSet) isUnreachable(site uint32) bool {
	if site != peers.config.Site && peers.getPeer(site) == nil {
		return true // It was removed, so no pause explains its silence.
	}
	if peers.isResuming() || peers.isCatchingUp(site) {
		return false
	}
	silence := peers.getSilence(site)
	return silence >= fragment.RefusalTimeout && !peers.isOverloaded(peers.getPeer(site)) ||
		silence >= fragment.CutTimeout && peers.config.GetSiteSilence(site) >= fragment.CutTimeout
}

func (peers *peerSet) isOverloaded(peer *peer) bool {
	return peer.leadership.IsOverloaded(peers.env.Now(), peer.lastContact)
}

// addLinkEstimate tells a mount what a miss at site costs.
func (peers *peerSet) addLinkEstimate(reply *pb.Reply, site uint32) *pb.Reply {
	if peer := peers.getPeer(site); peer != nil && peer.receiveRate > 0 {
		reply.LinkEstimates = append(reply.LinkEstimates, &pb.LinkEstimate{Site: site, RoundTripNs: int64(peer.roundTripTime), BytesPerSecond: peer.receiveRate})
	}
	return reply
}

func (peers *peerSet) listLinkEstimates() *pb.Reply {
	reply := new(pb.Reply)
	for _, peer := range peers.all {
		peers.addLinkEstimate(reply, peer.site)
	}
	return reply
}

// loadRemovals follows each applied pb.Recover, and reports whether that has removed a site.
func (peers *peerSet) loadRemovals() (hasRemoved bool) {
	previous := peers.removedSites
	if peers.removedSites = peers.view.GetRemovedSites(); peers.removedSites != previous {
		peers.all = slices.DeleteFunc(slices.Clone(peers.all), func(peer *peer) bool { return peers.isRemoved(peer.site) })
	}
	if peers.repairedSites = peers.view.GetRepairedSites(); (peers.removedSites|peers.config.RemovedSites)&^peers.repairedSites != 0 {
		peers.repairedSites = 0
	}
	return peers.removedSites != previous
}

// addPeer returns nil if site is this one, a peer already, or removed.
func (peers *peerSet) addPeer(site uint32) *peer {
	if site == peers.config.Site || peers.getPeer(site) != nil || peers.isRemoved(site) {
		return nil
	}
	now, silence := peers.env.Now(), max(electionAllowance, peers.config.GetSiteSilence(site))
	added := &peer{site: site, lastContact: now.Add(-silence), reachableSince: now, pulledMoves: peers.view.GetPulledMoves(site)}
	peers.all = append(peers.all, added)
	slices.SortFunc(peers.all, func(a, b *peer) int { return cmp.Compare(a.site, b.site) })
	return added
}

// describeSilence names the shard and the two sites, from which an operator finds the link or the nodes.
func (peers *peerSet) describeSilence(site uint32) string {
	return fmt.Sprintf("shard %d of %s has not answered %s for %s", peers.config.Shard,
		peers.formatSites(site), peers.formatSites(peers.config.Site), peers.getSilence(site).Round(time.Millisecond))
}

func (peers *peerSet) listAllSites() []uint32 {
	sites := []uint32{peers.config.Site}
	for _, peer := range peers.all {
		sites = append(sites, peer.site)
	}
	return sites
}

// getCutSilence returns for how long neither this shard nor the gateways have had a round trip with site.
func (peers *peerSet) getCutSilence(site uint32) time.Duration {
	return min(peers.getSilence(site), peers.config.GetSiteSilence(site))
}

func (peers *peerSet) isRemoved(site uint32) bool { return peers.removedSites&(1<<site) != 0 }

func (peers *peerSet) isRepaired(site uint32) bool { return peers.repairedSites&(1<<site) != 0 }

func (peers *peerSet) hasPeer(matches func(site uint32) bool) bool {
	return slices.ContainsFunc(peers.all, func(peer *peer) bool { return matches(peer.site) })
}
