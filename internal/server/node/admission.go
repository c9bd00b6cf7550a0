package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	// confirmationSilence is the silence of another site after which original disks no longer wait for it.
	confirmationSilence = 2 * time.Second
	// confirmationTimeout bounds their wait for a site that is reachable, while one of the two site map groups has no quorum.
	confirmationTimeout = 10 * time.Second
	// admissionPollInterval applies only until the site is admitted.
	admissionPollInterval = 50 * time.Millisecond
	// originRenewalInterval is the age from which a backup has another origin file than its source.
	originRenewalInterval = time.Minute
)

// siteAdmission decides whether the site's disks are current, so that its shards may serve.
//
// The less its nodes can prove about their disks, the more other sites must confirm its history; see areSufficient.
// It exchanges no shard message with a site that has not. One objection suspends the site until all its nodes have stopped.
// Only nodes whose disks belong to one history share this state; see mergePeerState.
type siteAdmission struct {
	node *Node
	wake chan struct{}
	// state is immutable. Each field only grows, until resetState or withdrawIfOutvoted.
	state atomic.Pointer[pb.SiteAdmission]
	// history is pb.SiteUpdate.history, or nil.
	history atomic.Pointer[pb.SiteHistory]
	// confirmationTimes is pb.SiteUpdate.confirmation_times.
	confirmationTimes [fragment.MaxSite + 1]atomic.Int64
	// isAccepted follows acceptDisk, and hasInherited an admission by mayInherit.
	isAccepted, hasInherited atomic.Bool
	election                 electionGuard
	// areEvictionsConfirmed is the lasting result of Node.confirmEvictions.
	areEvictionsConfirmed atomic.Bool
	// waitOrigin is the clock.Instant from which confirmationTimeout counts.
	waitOrigin atomic.Int64
	// reportErrors maps a site number to the error of this node's last report to that site, if it failed.
	reportErrors sync.Map
}

func newSiteAdmission(node *Node) *siteAdmission {
	created := &siteAdmission{node: node, wake: make(chan struct{}, 1)}
	created.state.Store(&pb.SiteAdmission{})
	created.election.admission, created.election.positions = created, map[uint32]*pb.SitePosition{}
	created.restartWait()
	return created
}

func isServing(state *pb.SiteAdmission) bool { return state.IsAdmitted && state.ObjectingSites == 0 }

func (admission *siteAdmission) isServing() bool { return isServing(admission.state.Load()) }

func (admission *siteAdmission) isOutdated() bool { return admission.state.Load().ObjectingSites != 0 }

// mayExchangeMessages reports whether this site's shards may send to and receive from site, which may be this one.
func (node *Node) mayExchangeMessages(site uint32) bool {
	return site == node.site || node.admission.isConfirmedBy(site) && !node.siteBlock.isBlocked(site)
}

func (admission *siteAdmission) isConfirmedBy(site uint32) bool {
	state := admission.state.Load()
	return state.ConfirmedSites&(1<<site) != 0 && state.ObjectingSites == 0
}

// mergeState adds what this or another node of the site has learnt. It never blocks.
func (admission *siteAdmission) mergeState(learnt *pb.SiteAdmission) {
	for {
		current := admission.state.Load()
		merged := &pb.SiteAdmission{
			IsAdmitted:     current.IsAdmitted || learnt.GetIsAdmitted(),
			ConfirmedSites: current.ConfirmedSites | learnt.GetConfirmedSites(), AgreeingSites: current.AgreeingSites | learnt.GetAgreeingSites(),
			ObjectingSites: current.ObjectingSites | learnt.GetObjectingSites(), LastingObjections: current.LastingObjections | learnt.GetLastingObjections(),
		}
		if proto.Equal(merged, current) {
			return
		}
		if admission.state.CompareAndSwap(current, merged) {
			admission.announceChange()
			return
		}
	}
}

// mergePeerState takes only objections from a peer whose admission is older than this process, unless mayInherit has held.
// That peer may have been isolated while the others served from disks that they have left since.
func (admission *siteAdmission) mergePeerState(peer peerRecord) {
	learnt := peer.update.Admission
	if peer.isLate && !learnt.GetIsAdmitted() {
		admission.withdrawIfOutvoted()
	}
	if peer.firstUpdate.Admission.GetIsAdmitted() && !admission.hasInherited.Load() {
		learnt = &pb.SiteAdmission{ObjectingSites: learnt.GetObjectingSites(), LastingObjections: learnt.GetLastingObjections()}
	}
	admission.mergeState(learnt)
	var confirmedSites uint32
	firstTimes := peer.firstUpdate.ConfirmationTimes
	for site, confirmationTime := range peer.update.ConfirmationTimes {
		if confirmationTime != 0 && (site >= len(firstTimes) || confirmationTime > firstTimes[site]) {
			confirmedSites |= 1 << site
		}
	}
	admission.mergeState(&pb.SiteAdmission{ConfirmedSites: confirmedSites, AgreeingSites: confirmedSites})
	if state := admission.state.Load(); !state.IsAdmitted && state.ObjectingSites == 0 {
		sendWakeup(admission.wake)
	}
}

// withdrawIfOutvoted ends this node's admission once a majority has restarted on disks that it cannot prove current.
// Otherwise the node would tell mounts and other sites that the history which they continue serves.
func (admission *siteAdmission) withdrawIfOutvoted() {
	peers := admission.node.announcer.getPeers()
	majorityState := admission.findMajorityState(func(number uint32) pb.DiskState {
		if peer := peers[number]; peer.isLate && peer.isAgreed && !peer.update.Admission.GetIsAdmitted() {
			return peer.update.DiskState
		}
		return pb.DiskState_DISK_STATE_CURRENT
	})
	if current := admission.state.Load(); majorityState < pb.DiskState_DISK_STATE_CURRENT && isServing(current) {
		admission.node.announcer.restartPeerRecords()
		admission.hasInherited.Store(false)
		admission.restartWait()
		for isServing(current) && !admission.state.CompareAndSwap(current, &pb.SiteAdmission{}) {
			current = admission.state.Load()
		}
		admission.announceChange()
	}
}

// mayInherit reports whether a majority without this node is admitted. This node's own disk must not complete that
// majority: it may have been reverted with its witness file, which only another site can then tell.
func (admission *siteAdmission) mayInherit() bool {
	peers := admission.node.announcer.getPeers()
	return !admission.isAccepted.Load() && admission.findMajorityState(func(number uint32) pb.DiskState {
		if peer := peers[number]; peer.isAgreed && number != admission.node.number && peer.update.Admission.GetIsAdmitted() {
			return pb.DiskState_DISK_STATE_CURRENT
		}
		return pb.DiskState_DISK_STATE_UNPROVEN
	}) == pb.DiskState_DISK_STATE_CURRENT
}

func (admission *siteAdmission) inheritAdmission() {
	admission.hasInherited.Store(true)
	for _, peer := range admission.node.announcer.getPeers() {
		if peer.isAgreed && peer.update.Node != admission.node.number {
			admission.mergePeerState(peer)
		}
	}
}

// recordConfirmation notes that site has just recorded a report of this node.
func (admission *siteAdmission) recordConfirmation(site uint32) {
	admission.confirmationTimes[site].Store(int64(clock.Now()))
	admission.mergeState(&pb.SiteAdmission{ConfirmedSites: 1 << site, AgreeingSites: 1 << site})
	for number, peer := range admission.node.announcer.getPeers() {
		if peer.isAgreed && peer.update.Admission.GetConfirmedSites()&(1<<site) == 0 {
			admission.node.announcer.updateNode(number)
		}
	}
}

func (admission *siteAdmission) listConfirmationTimes() []int64 {
	times := make([]int64, slices.Max(admission.node.getConfig().GetSiteNumbers())+1)
	for site := range times {
		times[site] = admission.confirmationTimes[site].Load()
	}
	return times
}

// resetState forgets what the node has learnt in a history that it leaves.
func (admission *siteAdmission) resetState() {
	admission.history.Store(nil)
	admission.hasInherited.Store(false)
	admission.isAccepted.Store(false)
	for site := range admission.confirmationTimes {
		admission.confirmationTimes[site].Store(0)
	}
	admission.state.Store(&pb.SiteAdmission{})
	admission.announceChange()
}

func (admission *siteAdmission) announceChange() {
	admission.node.updateLeaders()
	admission.node.announcer.updateAll()
	sendWakeup(admission.wake)
}

// mergeHistory keeps the later of two states of one history. learnt may be nil.
func (admission *siteAdmission) mergeHistory(learnt *pb.SiteHistory) {
	for current := admission.history.Load(); len(learnt.GetRuns()) > 0 && learnt.Tick > current.GetTick(); current = admission.history.Load() {
		if admission.history.CompareAndSwap(current, learnt) && (current == nil || sitemap.GetPosition(current).Run != sitemap.GetPosition(learnt).Run) {
			admission.node.announcer.updateAll()
		}
	}
}

// recordLastingObjection suspends these disks for good, because site might not repeat its objection.
func (admission *siteAdmission) recordLastingObjection(site uint32) {
	admission.mergeState(&pb.SiteAdmission{ObjectingSites: 1 << site, LastingObjections: 1 << site})
}

// acceptDisk is an administrator's statement that the node's disk is to be taken as current.
func (admission *siteAdmission) acceptDisk() {
	admission.node.logger.Warn("an administrator has accepted the data directory", "state", admission.node.evidence.getState())
	admission.isAccepted.Store(true)
	admission.restartWait()
	admission.node.evidence.setState(pb.DiskState_DISK_STATE_CURRENT)
	admission.node.host.AcceptDisk()
	admission.node.announcer.updateAll()
}

func (admission *siteAdmission) runLoop(ctx context.Context) {
	node, hasWarned, siteState := admission.node, false, pb.DiskState_DISK_STATE_UNPROVEN
	defer admission.election.lookups.Wait()
	for ctx.Err() == nil {
		delay := originRenewalInterval
		if state := admission.getSiteDiskState(); state != siteState {
			siteState = state
			admission.restartWait() // Other sites can be asked only since a majority has agreed.
		}
		admission.election.updateRequirement(ctx)
		switch state := admission.state.Load(); {
		case state.ObjectingSites != 0:
			cause, _ := admission.describeSuspension()
			node.logger.Error("the site serves nothing", "cause", cause)
			if err := node.evidence.markOutdated(); err != nil {
				node.reportFailure(err)
			}
		case state.IsAdmitted:
			if err := node.evidence.markServing(); err != nil {
				node.logger.Warn("cannot mark the data directory as serving", "error", err)
			}
			sendWakeup(node.announcer.wake)
		case admission.mayInherit():
			admission.inheritAdmission()
		case admission.areSufficient(state.ConfirmedSites) && admission.election.getLaterSite() == 0 && !admission.needsHistoryRun():
			admission.mergeState(&pb.SiteAdmission{IsAdmitted: true})
		default:
			if delay = admissionPollInterval; admission.hasTimedOut() && !hasWarned {
				hasWarned = true
				cause, _ := admission.describeSuspension()
				node.logger.Warn("the node serves nothing yet", "cause", cause)
				node.announcer.updateAll()
			}
		}
		select {
		case <-admission.wake:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// restartWait gives the reachable sites confirmationTimeout to object, however long the node has run.
func (admission *siteAdmission) restartWait() { admission.waitOrigin.Store(int64(clock.Now())) }

func (admission *siteAdmission) hasTimedOut() bool {
	return clock.Now().Sub(clock.Instant(admission.waitOrigin.Load())) >= confirmationTimeout
}

// needsHistoryRun reports whether the admission waits for a leader of the site map group. Disks that serve without a run of their own
// would pass as those of any restore. An administrator can end the wait, because that group may have lost its majority for good.
func (admission *siteAdmission) needsHistoryRun() bool {
	isWaived := admission.isAccepted.Load() && admission.hasTimedOut() && admission.node.watcher.GetLeader(sitemap.MapGroup) == 0
	return admission.history.Load() == nil && !isWaived
}

// areSufficient reports whether the confirmations of the sites in the bit set siteMask admit the site.
func (admission *siteAdmission) areSufficient(siteMask uint32) bool {
	node := admission.node
	otherCount, missing := len(node.listOtherSites()), admission.listMissingSites(siteMask)
	areMissingSilent := admission.hasTimedOut() ||
		!slices.ContainsFunc(missing, func(site uint32) bool { return node.gateway.GetSilence(site) < confirmationSilence })
	switch admission.getSiteDiskState() {
	case pb.DiskState_DISK_STATE_CURRENT:
		return areMissingSilent
	case pb.DiskState_DISK_STATE_ORIGINAL:
		return len(missing) == 0 || areMissingSilent && len(missing) < otherCount
	case pb.DiskState_DISK_STATE_UPGRADED:
		return len(missing) == 0
	case pb.DiskState_DISK_STATE_NEW, pb.DiskState_DISK_STATE_COPIED:
		return len(missing) == 0 && otherCount > 0
	default:
		return false
	}
}

func (admission *siteAdmission) listMissingSites(siteMask uint32) []uint32 {
	return slices.DeleteFunc(admission.node.listOtherSites(), func(site uint32) bool { return siteMask&(1<<site) != 0 })
}

// getSiteDiskState counts only the nodes that agree with this one.
func (admission *siteAdmission) getSiteDiskState() pb.DiskState {
	peers := admission.node.announcer.getPeers()
	return admission.findMajorityState(func(number uint32) pb.DiskState {
		if !peers[number].isAgreed {
			return pb.DiskState_DISK_STATE_UNPROVEN
		}
		return peers[number].update.DiskState
	})
}

// hasAgreedMajority reports whether a majority of this node's site map agrees with it, whatever its disks are.
func (admission *siteAdmission) hasAgreedMajority() bool {
	peers := admission.node.announcer.getPeers()
	return admission.findMajorityState(func(number uint32) pb.DiskState {
		if peers[number].isAgreed || number == admission.node.number {
			return pb.DiskState_DISK_STATE_CURRENT
		}
		return pb.DiskState_DISK_STATE_UNPROVEN
	}) == pb.DiskState_DISK_STATE_CURRENT
}

// findMajorityState returns the best state that a majority has at least: of the nodes that store the site's
// history, or of all that have a replica.
func (admission *siteAdmission) findMajorityState(getState func(node uint32) pb.DiskState) (best pb.DiskState) {
	siteMap := admission.node.watcher.GetMap()
	var voters []uint32
	for _, group := range sitemap.ListGroups(siteMap) {
		voters = append(voters, sitemap.GetReplicaSet(siteMap, group).Voters...)
	}
	slices.Sort(voters)
	for _, members := range [][]uint32{siteMap.MapGroup.Voters, slices.Compact(voters)} {
		states := make([]pb.DiskState, len(members))
		for index, member := range members {
			states[index] = getState(member)
		}
		slices.Sort(states)
		best = max(best, states[(len(states)-1)/2])
	}
	return best
}
