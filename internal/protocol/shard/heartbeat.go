package shard

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// heartbeatManager sends and answers heartbeats, and passes on what they carry.
type heartbeatManager struct {
	*termContext
	table         *lease.Table
	peers         *peerSet
	rpc           *rpcClient
	pointerRepair *pointerRepairer
	registry      *holderRegistry
	grantor       *grantor
	siteCache     *siteCache
	handoffs      *handoffManager
	placer        *placer
	recovery      *siteRecovery
	refusals      *refusalChecker

	probeLock task.Mutex
}

func newHeartbeatManager(
	term *termContext, table *lease.Table, peers *peerSet, rpc *rpcClient, pointerRepair *pointerRepairer,
	registry *holderRegistry, grantor *grantor, siteCache *siteCache, handoffs *handoffManager, placer *placer,
	recovery *siteRecovery, refusals *refusalChecker,
) *heartbeatManager {
	return &heartbeatManager{
		termContext: term, table: table, peers: peers, rpc: rpc, pointerRepair: pointerRepair, registry: registry, grantor: grantor,
		siteCache: siteCache, handoffs: handoffs, placer: placer, recovery: recovery, refusals: refusals,
	}
}

func (heartbeats *heartbeatManager) serveHeartbeat(request *pb.Message, heartbeat *pb.Heartbeat) {
	if !heartbeats.env.HasLeaderLease() {
		return
	}
	holder := getHolder(request.From)
	heartbeats.placer.receiveUsage(holder, heartbeat.GetUsage())
	if peer := heartbeats.peers.getPeer(holder.Site); peer != nil {
		heartbeats.recordPeer(peer)
		// A pushed lease is usable only if the peer's session already has an expiry.
		if !heartbeats.registry.isEnrolled(holder) && !heartbeats.registry.isChanging(holder) {
			heartbeats.scheduler.Go(func() {
				heartbeats.registry.enrollHolder(holder)
				heartbeats.waitForLeaderLease()
				heartbeats.answerHeartbeat(request) // The first answer had no renewal.
			})
		} else if !heartbeats.peers.isSuspect(peer.site) {
			heartbeats.registry.getSession(holder)
		}
	}
	// A mount that has returned from a long silence may refer to fragments that it does not read again.
	if holder.Mount != 0 && !heartbeat.GetClose() && !heartbeats.registry.isEnrolled(holder) && !heartbeats.registry.isChanging(holder) &&
		holder.Mount <= lease.MaxMountID && !heartbeats.view.IsRegistered(holder.Mount) {
		heartbeats.registry.startEnrollment(holder)
	}
	if heartbeat.GetClose() {
		heartbeats.endLeases(holder)
	}
	switch {
	case holder.Mount == 0:
	case heartbeat.GetClose():
		heartbeats.scheduler.Go(func() { heartbeats.removeClosedMount(holder) })
	case heartbeats.registry.unrecoveredHolders[holder] != 0:
		heartbeats.registry.sendReset(holder)
	default:
		heartbeats.registry.addIdleMount(holder)
	}
	heartbeats.answerHeartbeat(request)
}

// endLeases follows the Heartbeat.close of holder.
func (heartbeats *heartbeatManager) endLeases(holder lease.Holder) {
	heartbeats.registry.markReset(holder)
	if session := heartbeats.table.GetSession(holder); session != nil {
		heartbeats.grantor.closeSession(session)
	}
}

// removeClosedMount first waits for an enrollment in progress, which opens a session.
func (heartbeats *heartbeatManager) removeClosedMount(holder lease.Holder) {
	heartbeats.registry.holderLocks.Lock(heartbeats.scheduler, holder)()
	heartbeats.endLeases(holder)
	heartbeats.registry.startRemoval(holder)
	heartbeats.registry.unregisterMount(holder, false)
}

// answerHeartbeat needs the leader lease.
func (heartbeats *heartbeatManager) answerHeartbeat(request *pb.Message) {
	reply := &pb.Reply{Term: heartbeats.config.Term}
	if request.From.Site != heartbeats.config.Site {
		reply.Sequence, reply.Space = heartbeats.view.GetMoveLogEnd(), heartbeats.peers.getSpace(heartbeats.config.Site)
		reply.Space.ForeignTrashBytes = heartbeats.view.GetForeignTrashBytes(request.From.Site)
		reply.LinkEstimates = []*pb.LinkEstimate{{Site: heartbeats.config.Site, BytesPerSecond: heartbeats.config.GetSendRate(request.From.Site)}}
		reply.HandoffCursors, reply.RepairedSites = heartbeats.getHandoffCursors(request.From.Site), heartbeats.peers.repairedSites
	}
	if session := heartbeats.table.GetSession(getHolder(request.From)); session != nil {
		reply.Session, reply.Renewal = session.Number, heartbeats.grantor.renewSession(session, request)
	}
	heartbeats.sendReply(request, reply)
}

func (heartbeats *heartbeatManager) sendHeartbeat(peer *peer, usage []*pb.Usage) {
	heartbeats.sendOneWay(heartbeats.getPeerAddress(peer.site), &pb.Message{
		RequestId: getHeartbeatID(heartbeats.config.Term), SentAtNs: int64(heartbeats.env.Now()), IsPeriodic: true,
		Body: &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{Usage: usage}},
	})
}

// probeSuspects checks the pending requests for as long as a peer is suspect, and wakes the leader during a shorter silence. It sends
// extra heartbeats over a link that is cut or may be flapping. On one that works, they would only add to the overload that delays the others.
func (heartbeats *heartbeatManager) probeSuspects() {
	for {
		hasSuspect := false
		for _, peer := range heartbeats.peers.all {
			if heartbeats.peers.isSuspect(peer.site) {
				hasSuspect, peer.wasCutOff = true, heartbeats.peers.isCutOff(peer.site)
			}
			if peer.wasCutOff || heartbeats.peers.mayBeFlapping(peer.site) {
				heartbeats.sendHeartbeat(peer, nil)
			}
		}
		if hasSuspect {
			heartbeats.refusals.startRefusalChecks()
		} else if !heartbeats.peers.hasPeer(heartbeats.peers.mayBeInOutage) {
			return
		}
		heartbeats.scheduler.Sleep(suspectProbeInterval)
	}
}

// recordPeer is called for each heartbeat of a peer. One that was silent is asked at once, so that
// both directions recover within one round trip.
func (heartbeats *heartbeatManager) recordPeer(peer *peer) {
	if heartbeats.peers.isSuspect(peer.site) && heartbeats.env.Now().Sub(peer.lastExtraHeartbeat) > lease.RenewalInterval {
		peer.lastExtraHeartbeat = heartbeats.env.Now()
		heartbeats.sendHeartbeat(peer, nil)
	}
}

func (heartbeats *heartbeatManager) receiveHeartbeatReply(message *pb.Message) {
	peer, reply, now := heartbeats.peers.getPeer(message.From.Site), message.GetReply(), heartbeats.env.Now()
	if peer != nil && reply.GetCode() == pb.Code_CODE_PENDING {
		peer.leadership.RecordMessage(peer.lastContact.Add(lease.RenewalInterval), now) // The next heartbeat was the first without an answer.
	}
	if peer == nil || reply.GetCode() != pb.Code_CODE_OK || heartbeats.detectRollback(peer.site, reply.HandoffCursors) {
		return
	}
	wasSuspect := heartbeats.peers.isSuspect(peer.site)
	if wasSuspect {
		peer.reachableSince = now
	}
	if peer.wasCutOff {
		peer.wasCutOff, peer.recoveryEnd = false, now.Add(min(recoveryRoundTrips*peer.roundTripTime, suspicionTimeout))
	}
	if wasSuspect || reply.Term > peer.term {
		heartbeats.rpc.retryCalls()
	}
	peer.lastContact, peer.term, peer.space = now, max(peer.term, reply.Term), reply.Space
	// A reply that waited for a heal says nothing about the link.
	if sample := now.Sub(clock.Instant(message.SentAtNs)); sample < suspicionTimeout {
		peer.roundTripTime = sample
	}
	for _, link := range reply.LinkEstimates {
		peer.receiveRate = link.BytesPerSecond
	}
	heartbeats.siteCache.acceptReply(peer.site, reply)
	heartbeats.recovery.adoptRepairedSites(reply.RepairedSites)
	heartbeats.handoffs.startChannel(peer)
	heartbeats.pointerRepair.startPull(peer, reply.Sequence)
}

// sendHeartbeats sends the heartbeats to the peers, with this site's use of their fragments.
func (heartbeats *heartbeatManager) sendHeartbeats() {
	heartbeats.placer.receiveMountUsage(heartbeats.table.GetRenewer().TakeUsage())
	heartbeats.placer.observeLocalUsage()
	for _, peer := range heartbeats.peers.all {
		heartbeats.sendHeartbeat(peer, heartbeats.placer.takeUsageReport(peer.site))
	}
	heartbeats.probeLock.TryGo(heartbeats.scheduler, heartbeats.probeSuspects)
}
