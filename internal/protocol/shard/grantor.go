package shard

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	resetInterval = 100 * time.Millisecond
	// resetSpacing stretches that interval for many holders, whose acknowledgements the repetitions would delay.
	resetSpacing = time.Millisecond
	// After a recall, leases are withheld while mutations keep arriving less than mutationGap apart,
	// for withholdFactor times as long as the recall took. Writers therefore lose at most a quarter
	// of their time to readers, and readers get a lease as soon as the writers pause.
	mutationGap         = 25 * time.Millisecond
	withholdFactor      = 3
	minWithholdDuration = 100 * time.Millisecond
	maxWithholdDuration = 2 * time.Second
)

// grantor is the state of the leases that this leader grants, as owner or as proxy.
type grantor struct {
	table *lease.Table
	// holder registry mirrors the replicated holder registry. A holder is added before its first lease.
	holderRegistry map[lease.Holder]bool
	// renewalStates is indexed by the site of a peer.
	renewalStates [fragment.MaxSite + 1]renewalState
	// unrecoveredHolders has the holders that may still use leases of an earlier term, with the end of those leases.
	unrecoveredHolders map[lease.Holder]clock.Instant
	recovered          task.Signal
	// mountsRecovered is notified when the last mount leaves unrecoveredHolders.
	mountsRecovered task.Signal
	// frozen has the fragments on which no lease is granted.
	frozen     counterMap
	contention *simplelru.LRU[uint64, *contention]
	// leaseDemands counts, by file, the reads in progress that have needs_lease.
	leaseDemands counterMap
}

type contention struct {
	lastMutation  clock.Instant
	withheldUntil clock.Instant
	// pauseBeforeRecall is the time without mutations before the last one that recalled leases.
	pauseBeforeRecall time.Duration
}

func newGrantor(term uint64) grantor {
	return grantor{
		table: lease.NewTable(term, maxLeaseCount), holderRegistry: map[lease.Holder]bool{}, unrecoveredHolders: map[lease.Holder]clock.Instant{},
		frozen: counterMap{}, leaseDemands: counterMap{}, contention: newLRU[uint64, *contention](maxRecentCount),
	}
}

func getHolder(address *pb.Address) lease.Holder {
	return lease.Holder{Site: address.Site, Mount: address.Mount}
}

func (leader *Leader) getHolderAddress(holder lease.Holder) *pb.Address {
	return &pb.Address{Site: holder.Site, Shard: leader.config.Shard, Mount: holder.Mount}
}

// recoverLeases ends the leases of earlier terms, by a reset or by their expiry.
func (leader *Leader) recoverLeases() {
	for len(leader.unrecoveredHolders) > 0 {
		now := leader.env.Now()
		deadline := now.Add(max(resetInterval, time.Duration(len(leader.unrecoveredHolders))*resetSpacing))
		for _, holder := range slices.SortedFunc(maps.Keys(leader.unrecoveredHolders), lease.Holder.Compare) {
			if end := leader.unrecoveredHolders[holder]; end <= now {
				leader.markReset(holder)
			} else {
				deadline = min(deadline, end)
				reset := &pb.Recalls{Session: lease.GetFirstSession(leader.config.Term)}
				leader.sendOneWay(leader.getHolderAddress(holder), &pb.Message{Body: &pb.Message_Recalls{Recalls: reset}})
			}
		}
		if len(leader.unrecoveredHolders) > 0 {
			leader.scheduler.Wait(&leader.recovered, deadline)
		}
	}

	leader.scheduler.Sleep(lease.Duration) // Most holders return, and then need no holder registry change.
	for _, holder := range slices.SortedFunc(maps.Keys(leader.holderRegistry), lease.Holder.Compare) {
		leader.startHolderRegistryRemoval(holder)
	}
}

func (leader *Leader) waitForRecovery() {
	for len(leader.unrecoveredHolders) > 0 {
		leader.scheduler.Wait(&leader.recovered, task.Never)
	}
}

// waitForMountRecovery returns when the mounts' leases of earlier terms have ended.
func (leader *Leader) waitForMountRecovery() {
	for leader.hasUnrecoveredMount() {
		leader.scheduler.Wait(&leader.mountsRecovered, task.Never)
	}
}

func (leader *Leader) hasUnrecoveredMount() bool {
	for holder := range leader.unrecoveredHolders {
		if holder.Mount != 0 {
			return true
		}
	}
	return false
}

func (leader *Leader) markReset(holder lease.Holder) {
	if leader.unrecoveredHolders[holder] == 0 {
		return
	}
	if delete(leader.unrecoveredHolders, holder); len(leader.unrecoveredHolders) == 0 {
		leader.recovered.Notify()
	}
	if !leader.hasUnrecoveredMount() {
		leader.mountsRecovered.Notify()
	}
}

func (leader *Leader) changeHolderRegistry(holder lease.Holder, remove bool) {
	change := &pb.ChangeHolderRegistry{Site: holder.Site, Mount: holder.Mount, Remove: remove, ChangesRegistration: holder.Mount != 0 && !remove}
	leader.proposeCommand(&pb.Command{Kind: &pb.Command_ChangeHolderRegistry{ChangeHolderRegistry: change}})
}

func getHolderRegistryLock(holder lease.Holder) lockKey {
	return lockKey{lockHolderRegistry, uint64(holder.Site), holder.Mount}
}

// enrollHolder adds holder to the holder registry, so that getSession succeeds, and resumes the renewals of a peer.
func (leader *Leader) enrollHolder(holder lease.Holder) {
	if leader.isEnrolled(holder) {
		return
	}
	defer leader.acquireLock(getHolderRegistryLock(holder))()
	if !leader.isEnrolled(holder) {
		if leader.changeHolderRegistry(holder, false); holder.Mount == 0 {
			leader.renewalStates[holder.Site] = renewalActive
		}
		leader.holderRegistry[holder] = true
		leader.getSession(holder)
		leader.waitForLeaderLease()
	}
}

// enrollReader is enrollHolder for a read, which must then wait for the leader lease. One batch of the
// log can enroll hundreds of mounts.
func (leader *Leader) enrollReader(holder lease.Holder) {
	if !leader.isEnrolled(holder) {
		leader.enrollHolder(holder)
		leader.scheduler.Yield()
	}
}

func (leader *Leader) startHolderRegistryRemoval(holder lease.Holder) {
	leader.startExclusive(getHolderRegistryLock(holder), func() {
		if leader.holderRegistry[holder] && leader.table.GetSession(holder) == nil && leader.unrecoveredHolders[holder] == 0 {
			delete(leader.holderRegistry, holder)
			leader.changeHolderRegistry(holder, true)
			if holder.Mount != 0 {
				leader.watchExpiredMount(holder)
			}
		}
	})
}

// getSession returns the session of holder, or nil if holder is not in the holder registry.
func (leader *Leader) getSession(holder lease.Holder) *lease.Session {
	if !leader.holderRegistry[holder] {
		return nil
	}
	return leader.table.OpenSession(holder, leader.env.Now())
}

func (leader *Leader) closeSession(session *lease.Session) {
	for _, id := range leader.table.CloseSession(session) {
		leader.changed.Notify(id)
	}
	leader.startHolderRegistryRemoval(session.Holder)
}

func (leader *Leader) expireSessions() {
	for _, session := range leader.table.ListExpired(leader.env.Now()) {
		leader.closeSession(session)
	}
}

func (leader *Leader) serveHeartbeat(request *pb.Message, heartbeat *pb.Heartbeat) {
	if !leader.env.HasLeaderLease() {
		return
	}
	holder := getHolder(request.From)
	leader.receiveUsage(holder, heartbeat.GetUsage())
	if peer := leader.getPeer(holder.Site); peer != nil {
		leader.recordPeer(peer)
		// A pushed lease is usable only if the peer's session already has an expiry.
		if !leader.isEnrolled(holder) && !leader.isLocked(getHolderRegistryLock(holder)) {
			leader.scheduler.Go(func() {
				leader.enrollHolder(holder)
				leader.waitForLeaderLease()
				leader.answerHeartbeat(request) // The first answer had no renewal.
			})
		} else if !leader.isSuspect(peer.site) {
			leader.getSession(holder)
		}
	}
	if heartbeat.GetClose() {
		leader.markReset(holder)
		if session := leader.table.GetSession(holder); session != nil {
			leader.closeSession(session)
		}
	}
	if heartbeat.GetClose() && holder.Mount != 0 {
		leader.startHolderRegistryRemoval(holder)
		leader.scheduler.Go(func() { leader.unregisterMount(holder) })
	}
	leader.answerHeartbeat(request)
}

// answerHeartbeat needs the leader lease.
func (leader *Leader) answerHeartbeat(request *pb.Message) {
	reply := &pb.Reply{Term: leader.config.Term}
	if request.From.Site != leader.config.Site {
		reply.Sequence, reply.Space = leader.view.GetMoveLogEnd(), leader.getSpace(leader.config.Site)
		reply.LinkEstimates = []*pb.LinkEstimate{{Site: leader.config.Site, BytesPerSecond: leader.config.GetSendRate(request.From.Site)}}
		reply.HandoffCursors, reply.RepairedSites = leader.getHandoffCursors(request.From.Site), leader.repairedSites
	}
	if session := leader.table.GetSession(getHolder(request.From)); session != nil {
		reply.Session, reply.Renewal = session.Number, leader.renewSession(session, request)
	}
	leader.sendReply(request, reply)
}

// renewSession needs the leader lease. A mount's leases on a remote site's fragments end no later
// than this leader's own. It returns nil for a suspended or suspect peer, which could otherwise delay
// every recall by a lease duration for as long as a link is cut in one direction.
func (leader *Leader) renewSession(session *lease.Session, request *pb.Message) *pb.Renewal {
	if leader.isSuspect(session.Holder.Site) || !leader.isRenewable(session.Holder) {
		return nil
	}
	now := leader.env.Now()
	expiries := []*pb.Expiry{{OwnerSite: leader.config.Site, DurationNs: int64(lease.Duration)}}
	for _, peer := range leader.peers {
		if remaining := leader.cache.GetExpiry(peer.site, peer.site).Sub(now) - lease.DriftMargin; remaining > 0 && session.Holder.Mount != 0 {
			expiries = append(expiries, &pb.Expiry{OwnerSite: peer.site, DurationNs: int64(min(remaining, lease.Duration))})
		}
	}
	return session.Renew(now, request.SentAtNs, expiries)
}

// attachSession completes a reply whose grants have serials of session, which may be nil. The renewal
// is left to the next heartbeat if it would have to repeat recalls.
func (leader *Leader) attachSession(reply *pb.Reply, session *lease.Session, request *pb.Message) *pb.Reply {
	if session != nil {
		if reply.Session = session.Number; !session.HasRecalls() {
			reply.Renewal = leader.renewSession(session, request)
		}
	}
	return reply
}

func (leader *Leader) receiveRecallAck(holder lease.Holder, ack *pb.RecallAck) {
	if len(ack.GetRecalls()) == 0 && ack.GetSession() == lease.GetFirstSession(leader.config.Term) {
		leader.markReset(holder)
	}
	for _, id := range leader.table.Acknowledge(holder, ack) {
		leader.changed.Notify(id)
	}
}

// isGrantable reports whether mount, or its site, may get a lease on inode now.
func (leader *Leader) isGrantable(inode *pb.Inode, mount uint64) bool {
	if leader.frozen[inode.Id] > 0 {
		return false
	}
	if inode.Writer != nil {
		return inode.Writer.Mount == mount
	}
	if leader.isShared(inode.Id) {
		return false
	}
	now := leader.env.Now()
	recent, found := leader.contention.Peek(inode.Id)
	return !found || leader.leaseDemands[inode.Id] > 0 || now >= recent.withheldUntil || now.Sub(recent.lastMutation) >= mutationGap
}

// freeze is a set of fragments whose leases are being recalled for one command.
type freeze struct {
	leader *Leader
	ids    []uint64
	thaws  []func()
	// recalled is the part of ids that had leases.
	recalled []uint64
	// partKeys are the parts of ids that were recalled.
	partKeys  []uint64
	partThaws []func()
	startedAt clock.Instant
	duration  time.Duration
}

// freezeWholeFragments is freezeFragments without the parts of directories.
func (leader *Leader) freezeWholeFragments(ids []uint64, getExempt func(id uint64) *lease.Session) *freeze {
	frozen := &freeze{leader: leader, ids: ids, startedAt: leader.env.Now()}
	for _, id := range ids {
		frozen.thaws = append(frozen.thaws, leader.frozen.markFragment(id))
		if count := leader.table.Recall(id, getExempt(id)); count > 0 {
			leader.status.RecallCount += uint64(count)
			frozen.recalled = append(frozen.recalled, id)
		}
	}
	return frozen
}

func exemptNobody(uint64) *lease.Session { return nil }

// waitForAllHolders returns when no holder can use a recalled lease.
func (frozen *freeze) waitForAllHolders() { frozen.waitForHolders(frozen.leader.waitForRecovery) }

// waitForHolders is waitForAllHolders, with the function that waits for the leases of earlier terms.
func (frozen *freeze) waitForHolders(waitForEarlierTerms func()) {
	if len(frozen.ids) > 0 {
		waitForEarlierTerms()
		frozen.leader.waitForRecalls(frozen.ids)
		frozen.leader.waitForRecalls(frozen.partKeys)
		frozen.duration = frozen.leader.env.Now().Sub(frozen.startedAt)
	}
}

func (frozen *freeze) thawFragments() {
	leader := frozen.leader
	now := leader.env.Now()
	for _, thaw := range frozen.partThaws {
		thaw()
	}
	for index, id := range frozen.ids {
		frozen.thaws[index]()
		leader.changed.Notify(id)
		recent, found := leader.contention.Get(id)
		switch wasRecalled := slices.Contains(frozen.recalled, id); {
		case wasRecalled && !found:
			leader.contention.Add(id, &contention{lastMutation: now, pauseBeforeRecall: math.MaxInt64})
		case found:
			if wasRecalled && now.Sub(recent.lastMutation) < maxWithholdDuration {
				recent.withheldUntil = now.Add(min(max(withholdFactor*frozen.duration, minWithholdDuration), maxWithholdDuration))
			}
			if wasRecalled {
				recent.pauseBeforeRecall = frozen.startedAt.Sub(recent.lastMutation)
			}
			recent.lastMutation = now
		}
	}
}

// waitForRecalls returns when the recalls that have been made on ids in this term are effective.
func (leader *Leader) waitForRecalls(ids []uint64) {
	for _, id := range ids {
		for deadline := leader.table.GetRecallDeadline(id); deadline > leader.env.Now(); deadline = leader.table.GetRecallDeadline(id) {
			leader.changed.Wait(leader.scheduler, id, deadline)
		}
	}
}

// getKeptSession returns the sender's session if it still has the lease on id that mutation keeps.
func (leader *Leader) getKeptSession(request *pb.Message, id uint64) *lease.Session {
	return leader.findKeepingSession(getHolder(request.From), id, request.GetMutation().GetKept())
}

// findKeepingSession returns the session of holder if kept names its lease on id.
func (leader *Leader) findKeepingSession(holder lease.Holder, id uint64, kept []*pb.LeaseSerial) *lease.Session {
	if session := leader.table.GetSession(holder); session.HasKeptLease(id, kept) {
		return session
	}
	return nil
}
