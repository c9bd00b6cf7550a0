package shard

import (
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// After a recall, leases are withheld while mutations keep arriving less than mutationGap apart,
	// for withholdFactor times as long as the recall took. Writers therefore lose at most a quarter
	// of their time to readers, and readers get a lease as soon as the writers pause.
	mutationGap         = 25 * time.Millisecond
	withholdFactor      = 3
	minWithholdDuration = 100 * time.Millisecond
	maxWithholdDuration = 2 * time.Second
)

type contention struct {
	lastMutation  clock.Instant
	withheldUntil clock.Instant
	// pauseBeforeRecall is the time without mutations before the last one that recalled leases.
	pauseBeforeRecall time.Duration
	// lastStallEnd is the end of the last mutation that waited longer than mutationGap for a recall.
	lastStallEnd clock.Instant
}

func getHolder(address *pb.Address) lease.Holder {
	return lease.Holder{Site: address.Site, Mount: address.Mount}
}

// grantor grants, renews and recalls read leases, for the owner and for the site cache.
type grantor struct {
	*termContext
	table    *lease.Table
	cache    *lease.Cache
	peers    *peerSet
	registry *holderRegistry
	writers  *writerQueue
	sharing  *mutatorTracker

	// frozen has the fragments on which no lease is granted.
	frozen     counterMap
	contention *simplelru.LRU[uint64, *contention]
	// nextSessionExpiry is the earliest time at which expireSessions closes one.
	nextSessionExpiry clock.Instant
}

func newGrantor(
	term *termContext, table *lease.Table, cache *lease.Cache, peers *peerSet, registry *holderRegistry,
	writers *writerQueue, sharing *mutatorTracker,
) *grantor {
	return &grantor{
		termContext: term, table: table, cache: cache, peers: peers, registry: registry, writers: writers, sharing: sharing,
		frozen: counterMap{}, contention: newLRU[uint64, *contention](maxRecentCount),
	}
}

func (grantor *grantor) closeSession(session *lease.Session) {
	for _, id := range grantor.table.CloseSession(session) {
		grantor.changed.Notify(id)
	}
	grantor.registry.startRemoval(session.Holder)
}

// expireSessions closes no session soon after a lapse of the leader lease, in which no holder could renew.
func (grantor *grantor) expireSessions() {
	now := grantor.env.Now()
	if !grantor.env.HasLeaderLease() {
		grantor.nextSessionExpiry = now.Add(3 * lease.RenewalInterval)
	}
	if now < grantor.nextSessionExpiry {
		return
	}
	for _, session := range grantor.table.ListExpired(now) {
		grantor.closeSession(session)
	}
}

// renewSession needs the leader lease. A mount's leases on a remote site's fragments end no later
// than this leader's own. It returns nil for a suspended or suspect peer, which could otherwise delay
// every recall by a lease duration for as long as a link is cut in one direction.
func (grantor *grantor) renewSession(session *lease.Session, request *pb.Message) *pb.Renewal {
	if grantor.peers.isSuspect(session.Holder.Site) || !grantor.registry.isRenewable(session.Holder) {
		return nil
	}
	now := grantor.env.Now()
	expiries := []*pb.Expiry{{OwnerSite: grantor.config.Site, DurationNs: int64(lease.Duration)}}
	for _, peer := range grantor.peers.all {
		if remaining := lease.GetNestedDuration(grantor.cache.GetExpiry(peer.site, peer.site), now); remaining > 0 && session.Holder.Mount != 0 {
			expiries = append(expiries, &pb.Expiry{OwnerSite: peer.site, DurationNs: int64(remaining)})
		}
	}
	// The holder counts from before that arrival. A late reply must not extend the leases of one that has died since.
	return session.Renew(clock.Instant(request.ReceivedAtNs), request.SentAtNs, expiries)
}

// publishPeerExpiries gives the lease.Renewer the limits that renewSession applies. No task may be running, so that the
// recalls which came with them have been passed on.
func (grantor *grantor) publishPeerExpiries() {
	expiries := make([]lease.PeerExpiry, 0, fragment.MaxSite)
	for _, peer := range grantor.peers.all {
		expiries = append(expiries, lease.PeerExpiry{Site: peer.site, Expiry: grantor.cache.GetExpiry(peer.site, peer.site)})
	}
	grantor.table.GetRenewer().SetPeerExpiries(expiries)
}

// attachSession completes a reply whose grants have serials of session, which may be nil. The renewal
// is left to the next heartbeat if it would have to repeat recalls.
func (grantor *grantor) attachSession(reply *pb.Reply, session *lease.Session, request *pb.Message) *pb.Reply {
	if session != nil {
		if reply.Session = session.Number; !session.HasRecalls() {
			reply.Renewal = grantor.renewSession(session, request)
		}
	}
	return reply
}

func (grantor *grantor) receiveRecallAck(holder lease.Holder, ack *pb.RecallAck) {
	if len(ack.GetRecalls()) == 0 && ack.GetSession() == lease.GetFirstSession(grantor.config.Term) {
		grantor.registry.receiveResetAck(holder, ack)
	}
	for _, id := range grantor.table.Acknowledge(holder, ack) {
		grantor.changed.Notify(id)
	}
}

// isGrantable reports whether holder, which is mount or its site, may get a lease on inode now.
func (grantor *grantor) isGrantable(inode *pb.Inode, holder lease.Holder, mount uint64) bool {
	if grantor.isFrozen(inode.Id) {
		return false
	}
	if inode.Writer != nil {
		return inode.Writer.Mount == mount
	}
	if isMount(holder) && grantor.sharing.hasManyWriters(inode.Id) {
		return false
	}
	if grantor.writers.pauses.findPause(inode) != nil {
		return true
	}
	if grantor.sharing.isShared(inode.Id) || !isMount(holder) && grantor.isWritersTurn(inode) {
		return false
	}
	now := grantor.env.Now()
	recent, found := grantor.contention.Peek(inode.Id)
	return !found || grantor.writers.hasLeaseDemand(inode.Id) || now >= recent.withheldUntil || now.Sub(recent.lastMutation) >= mutationGap
}

// freeze is a set of fragments whose leases are being recalled for one command.
type freeze struct {
	grantor *grantor
	ids     []uint64
	thaws   []func()
	// recalled is the part of ids that had leases.
	recalled []uint64
	// partKeys are the parts of ids that were recalled.
	partKeys  []uint64
	partThaws []func()
	startedAt clock.Instant
	duration  time.Duration
}

// freezeWholeFragments is freezeFragments without the parts of directories.
func (grantor *grantor) freezeWholeFragments(ids []uint64, getExempt func(id uint64) *lease.Session) *freeze {
	frozen := &freeze{grantor: grantor, ids: ids, startedAt: grantor.env.Now()}
	for _, id := range ids {
		frozen.thaws = append(frozen.thaws, grantor.frozen.markFragment(id))
		if count := grantor.table.Recall(id, getExempt(id)); count > 0 {
			grantor.status.RecallCount += uint64(count)
			frozen.recalled = append(frozen.recalled, id)
		}
	}
	return frozen
}

func exemptNobody(uint64) *lease.Session { return nil }

// waitForAllHolders returns when no holder can use a recalled lease.
func (freeze *freeze) waitForAllHolders() {
	freeze.waitForHolders(isAnyHolder)
}

// waitForHolders is waitForAllHolders, for callers that know which holders can have leases of earlier terms.
func (freeze *freeze) waitForHolders(mayHaveEarlierLease func(lease.Holder) bool) {
	if len(freeze.ids) > 0 {
		freeze.grantor.registry.waitForEarlierLeases(appendPathKeys(freeze.ids), mayHaveEarlierLease)
		freeze.grantor.waitForRecalls(freeze.ids)
		freeze.grantor.waitForRecalls(freeze.partKeys)
		freeze.duration = freeze.grantor.env.Now().Sub(freeze.startedAt)
	}
}

func (freeze *freeze) thawFragments() {
	grantor := freeze.grantor
	now := grantor.env.Now()
	for _, thaw := range freeze.partThaws {
		thaw()
	}
	for index, id := range freeze.ids {
		freeze.thaws[index]()
		grantor.changed.Notify(id)
		recent, found := grantor.contention.Get(id)
		switch wasRecalled := slices.Contains(freeze.recalled, id); {
		case wasRecalled && !found:
			recent = &contention{lastMutation: now, pauseBeforeRecall: math.MaxInt64}
			grantor.contention.Add(id, recent)
		case found:
			if wasRecalled && now.Sub(recent.lastMutation) < maxWithholdDuration {
				recent.withheldUntil = now.Add(min(max(withholdFactor*freeze.duration, minWithholdDuration), maxWithholdDuration))
			}
			if wasRecalled {
				recent.pauseBeforeRecall = freeze.startedAt.Sub(recent.lastMutation)
			}
			recent.lastMutation = now
		}
		if recent != nil && freeze.duration > mutationGap {
			recent.lastStallEnd = now
		}
	}
}

// waitForRecalls returns when the recalls that have been made on ids in this term are effective.
func (grantor *grantor) waitForRecalls(ids []uint64) {
	for _, id := range ids {
		for deadline := grantor.table.GetRecallDeadline(id); deadline > grantor.env.Now(); deadline = grantor.table.GetRecallDeadline(id) {
			grantor.changed.Wait(grantor.scheduler, id, deadline)
		}
	}
}

// getKeptSession returns the sender's session if it still has the lease on id that mutation keeps.
func (grantor *grantor) getKeptSession(request *pb.Message, id uint64) *lease.Session {
	return grantor.findKeepingSession(getHolder(request.From), id, request.GetMutation().GetKept())
}

// findKeepingSession returns the session of holder if kept names its lease on id.
func (grantor *grantor) findKeepingSession(holder lease.Holder, id uint64, kept []*pb.LeaseSerial) *lease.Session {
	if session := grantor.table.GetSession(holder); session.HasKeptLease(id, kept) {
		return session
	}
	return nil
}

// isFrozen reports whether a command is recalling the leases on the fragment or part id.
func (grantor *grantor) isFrozen(id uint64) bool { return grantor.frozen[id] > 0 }

// getContention returns the recent mutations of id, if one of them has recalled a lease.
func (grantor *grantor) getContention(id uint64) (recent *contention, isFound bool) {
	return grantor.contention.Peek(id)
}

func (grantor *grantor) waitUntilThawed(id uint64) {
	for grantor.isFrozen(id) {
		grantor.waitForChange(id, livenessPollInterval)
	}
}

// endPinLeases must precede whatever lets the permissions or the parent link of directories change.
// No lease is granted on their pins until thaw is called.
func (grantor *grantor) endPinLeases(directories ...uint64) (thaw func()) {
	keys := make([]uint64, len(directories))
	for index, directory := range directories {
		keys[index] = fragment.GetPinKey(directory)
	}
	frozen := grantor.freezeFragments(keys, exemptNobody)
	frozen.waitForHolders(isMount)
	return frozen.thawFragments
}

// leaseGrant makes grant a lease of session if that is possible now.
func (grantor *grantor) leaseGrant(grant *pb.Grant, session *lease.Session, mount uint64) {
	if grant.Serial = 0; session != nil && grantor.isGrantable(grant.Inode, session.Holder, mount) {
		grant.Serial = grantor.table.Grant(session, grant.Inode.Id, grant.OwnerSite)
	}
}
