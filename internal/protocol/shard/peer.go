package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// suspicionTimeout is the silence after which the leader asks other sites too, and starts
	// nothing that a cut would leave in doubt.
	suspicionTimeout = 1500 * time.Millisecond
	// electionAllowance is the least part of fragment.RefusalTimeout that a new leader counts as spent.
	electionAllowance = time.Second
	// suspectProbeInterval bounds the time from a heal to the first heartbeat that crosses the link.
	suspectProbeInterval = 100 * time.Millisecond
	// recoveryRoundTrips is how long after a cut path pins still answer, so that paths to the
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
	// recoveryEnd is recoveryRoundTrips, and at most suspicionTimeout, after the end of the last cut.
	recoveryEnd clock.Instant
	// wasCutOff keeps isCutOff true until the next round trip.
	wasCutOff bool
	// receiveRate is the bytes per second that the peer can send to this site, from the last reply to a heartbeat.
	receiveRate int64
	// pulledMoves is how much of the peer's move log the hints reflect.
	pulledMoves uint64
	// space is from the last reply to a heartbeat, or nil.
	space *pb.SiteSpace
	channel
}

// SetSites adds the sites that the leader does not know yet.
func (leader *Leader) SetSites(sites []uint32) {
	now := leader.env.Now()
	for _, site := range sites {
		if site == leader.config.Site || leader.getPeer(site) != nil || leader.isRemoved(site) {
			continue
		}
		silence := max(electionAllowance, leader.config.GetSiteSilence(site))
		added := &peer{site: site, lastContact: now.Add(-silence), reachableSince: now, pulledMoves: leader.view.GetPulledMoves(site)}
		leader.peers = append(leader.peers, added)
		leader.sendHeartbeat(added, nil)
	}
	slices.SortFunc(leader.peers, func(a, b *peer) int { return cmp.Compare(a.site, b.site) })
}

func (leader *Leader) getPeer(site uint32) *peer {
	for _, candidate := range leader.peers {
		if candidate.site == site {
			return candidate
		}
	}
	return nil
}

// getSilence returns the time since the last round trip with site, which may be this one.
func (leader *Leader) getSilence(site uint32) time.Duration {
	if site == leader.config.Site {
		return 0
	}
	if peer := leader.getPeer(site); peer != nil {
		return leader.env.Now().Sub(peer.lastContact)
	}
	return fragment.RefusalTimeout
}

func (leader *Leader) isSuspect(site uint32) bool { return leader.getSilence(site) >= suspicionTimeout }

// isCutOff reports whether path pins answer for site. Their times are old, so a failover, in which only
// the shard is silent, must not count.
func (leader *Leader) isCutOff(site uint32) bool {
	if leader.isRepaired(site) {
		return leader.hasPeer(leader.isCutOff) // Any of them may own what a pointer places at site.
	}
	return leader.isUnreachable(site) ||
		leader.isSuspect(site) && (leader.getPeer(site).wasCutOff || leader.config.GetSiteSilence(site) >= suspicionTimeout)
}

func (leader *Leader) isRecovering(site uint32) bool {
	peer := leader.getPeer(site)
	return peer != nil && leader.env.Now() < peer.recoveryEnd
}

// detectPause notices that this process has not run. The maintenance task wakes it more often than that.
func (leader *Leader) detectPause() {
	now := leader.env.Now()
	if leader.lastRun != 0 && now.Sub(leader.lastRun) > suspicionTimeout {
		leader.resumptionEnd = now.Add(electionAllowance)
	}
	leader.lastRun = now
}

// isResuming reports whether a silence may be this process's own pause. By the end of that time
// the others have answered, or the leader has learned that it is deposed.
func (leader *Leader) isResuming() bool {
	return leader.resumptionEnd != 0 && leader.env.Now() < leader.resumptionEnd
}

func (leader *Leader) isUnreachable(site uint32) bool {
	if leader.isResuming() {
		return false
	}
	silence := leader.getSilence(site)
	return silence >= fragment.RefusalTimeout || silence >= fragment.CutTimeout && leader.config.GetSiteSilence(site) >= fragment.CutTimeout
}

// addLinkEstimate tells a mount what a miss at site costs.
func (leader *Leader) addLinkEstimate(reply *pb.Reply, site uint32) *pb.Reply {
	if peer := leader.getPeer(site); peer != nil && peer.receiveRate > 0 {
		reply.LinkEstimates = append(reply.LinkEstimates, &pb.LinkEstimate{Site: site, RoundTripNs: int64(peer.roundTripTime), BytesPerSecond: peer.receiveRate})
	}
	return reply
}

func (leader *Leader) sendHeartbeat(peer *peer, usage []*pb.Usage) {
	leader.sendOneWay(leader.getPeerAddress(peer.site), &pb.Message{
		RequestId: getHeartbeatID(leader.config.Term), SentAtNs: int64(leader.env.Now()), IsPeriodic: true,
		Body: &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{Usage: usage}},
	})
}

// probeSuspects sends extra heartbeats, and checks the pending requests, for as long as a peer is suspect.
func (leader *Leader) probeSuspects() {
	for hasSuspect := true; hasSuspect; {
		hasSuspect = false
		for _, peer := range leader.peers {
			if leader.isSuspect(peer.site) {
				hasSuspect, peer.wasCutOff = true, leader.isCutOff(peer.site)
				leader.sendHeartbeat(peer, nil)
			}
		}
		if hasSuspect {
			leader.startRefusalChecks()
			leader.scheduler.Sleep(suspectProbeInterval)
		}
	}
}

// recordPeer is called for each heartbeat of a peer. One that was silent is asked at once, so that
// both directions recover within one round trip.
func (leader *Leader) recordPeer(peer *peer) {
	if leader.isSuspect(peer.site) && leader.env.Now().Sub(peer.lastExtraHeartbeat) > lease.RenewalInterval {
		peer.lastExtraHeartbeat = leader.env.Now()
		leader.sendHeartbeat(peer, nil)
	}
}

func (leader *Leader) receiveHeartbeatReply(message *pb.Message) {
	peer, reply, now := leader.getPeer(message.From.Site), message.GetReply(), leader.env.Now()
	if peer == nil || reply.GetCode() != pb.Code_CODE_OK || leader.detectRollback(peer.site, reply.HandoffCursors) {
		return
	}
	wasSuspect := leader.isSuspect(peer.site)
	if wasSuspect {
		peer.reachableSince = now
	}
	if peer.wasCutOff {
		peer.wasCutOff, peer.recoveryEnd = false, now.Add(min(recoveryRoundTrips*peer.roundTripTime, suspicionTimeout))
	}
	if wasSuspect || reply.Term > peer.term {
		leader.retryCalls()
	}
	peer.lastContact, peer.term, peer.space = now, max(peer.term, reply.Term), reply.Space
	// A reply that waited for a heal says nothing about the link.
	if sample := now.Sub(clock.Instant(message.SentAtNs)); sample < suspicionTimeout {
		peer.roundTripTime = sample
	}
	for _, link := range reply.LinkEstimates {
		peer.receiveRate = link.BytesPerSecond
	}
	leader.acceptReply(peer.site, reply)
	leader.adoptRepairedSites(reply.RepairedSites)
	leader.startChannel(peer)
	if reply.Sequence > peer.pulledMoves {
		leader.startExclusive(lockKey{lockPullMoves, uint64(peer.site), 0}, func() { leader.pullMoves(peer, reply.Sequence) })
	}
}
