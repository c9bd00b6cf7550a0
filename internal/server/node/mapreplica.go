package node

import (
	"context"
	"errors"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	planInterval = 200 * time.Millisecond
	// planDelay lets the reports of all live nodes reach a new leader before it judges any node.
	planDelay = 3 * reportInterval
)

// errMapChanged means that a membership change may be repeated at the map group's current leader.
var errMapChanged = errors.New("the site map or its leader changed")

// mapReplica is the multiraft.Application of the site map group. Its leader runs sitemap.Plan and runHistory.
type mapReplica struct {
	*mailbox
	node  *Node
	group *multiraft.Group
	// term is 0 unless this replica leads.
	term        uint64
	leaderSince clock.Instant
	isProposing bool
	// stopHistory is nil before the first leadership.
	stopHistory context.CancelFunc
}

func (replica *mapReplica) runLoop() {
	timer := time.NewTimer(planInterval)
	defer timer.Stop()
	for {
		select {
		case <-replica.wake:
			replica.runFunctions()
		case <-timer.C:
			timer.Reset(clock.GetTickDelay(planInterval))
			replica.proposeFormat()
			replica.proposePlan()
		case <-replica.node.applicationContext.Done():
			return
		}
	}
}

// Apply implements multiraft.Application.
func (replica *mapReplica) Apply(store kv.Store, _ uint64, command []byte) any {
	if sitemap.IsHistoryCommand(command) {
		return sitemap.ApplyHistoryCommand(store, command)
	}
	isAccepted := sitemap.ApplyCommand(store, command)
	replica.publishMap(store)
	return isAccepted
}

// Reload implements multiraft.Application.
func (replica *mapReplica) Reload() { replica.publishMap(replica.group.GetReader()) }

// SetLeadership implements multiraft.Application.
func (replica *mapReplica) SetLeadership(term uint64, isLeader bool) {
	replica.term, replica.leaderSince = 0, clock.Now()
	if replica.stopHistory != nil {
		replica.stopHistory()
	}
	if isLeader {
		ctx, cancel := context.WithCancel(replica.node.applicationContext)
		replica.term, replica.stopHistory = term, cancel
		replica.node.applications.Go(func() { replica.runHistory(ctx, term) })
		replica.node.applications.Go(func() { replica.node.watchRemoval(ctx) })
		replica.node.applications.Go(func() { replica.node.deliverEvictions(ctx) })
	}
	replica.node.announcer.setLeadership(sitemap.MapGroup, term, isLeader)
}

func (replica *mapReplica) publishMap(reader kv.Reader) {
	if stored := sitemap.Load(reader); stored != nil {
		replica.node.offerMap(stored)
	}
}

func (replica *mapReplica) getCommittedMap() *pb.SiteMap {
	if stored := sitemap.Load(replica.group.GetReader()); stored != nil {
		return stored
	}
	return sitemap.BuildInitial(replica.node.clusterFile, replica.node.site)
}

func (replica *mapReplica) proposePlan() {
	if replica.term == 0 || replica.isProposing || clock.Now().Sub(replica.leaderSince) < planDelay {
		return
	}
	current := replica.getCommittedMap()
	if next := sitemap.Plan(current, replica.node.collectReports(current), replica.node.clusterFile.GetReplacementTimeout()); next != nil {
		replica.isProposing = true
		replica.group.Propose(replica.term, state.Encode(next), func(any, error) { replica.isProposing = false })
	}
}

func (node *Node) collectReports(siteMap *pb.SiteMap) map[uint32]sitemap.NodeReport {
	peers, now := node.announcer.getPeers(), clock.Now()
	reports := make(map[uint32]sitemap.NodeReport, len(siteMap.Nodes))
	for _, member := range siteMap.Nodes {
		if peer, hasReported := peers[member.Number]; hasReported && peer.heardAt != 0 {
			reports[member.Number] = sitemap.NodeReport{
				SilentFor: now.Sub(peer.heardAt), ReadyLearners: peer.update.ReadyLearners, IsFull: sitemap.IsCapacityUsedUp(peer.update.Capacity),
				Capacity: peer.update.Capacity, Rack: peer.update.Rack,
			}
		} else {
			reports[member.Number] = sitemap.NodeReport{SilentFor: now.Sub(node.startedAt), IsUnknown: true}
		}
	}
	return reports
}

// changeMembership commits change and returns the resulting map.
func (replica *mapReplica) changeMembership(ctx context.Context, change *pb.MembershipChange) (*pb.SiteMap, error) {
	var next *pb.SiteMap
	outcome := make(chan error, 1)
	replica.Post(func() {
		err := errMapChanged
		if replica.term != 0 {
			next, err = sitemap.ApplyChange(replica.getCommittedMap(), change)
		}
		if err != nil {
			outcome <- err
			return
		}
		replica.group.Propose(replica.term, state.Encode(next), func(result any, err error) {
			if err != nil || !result.(bool) {
				err = errMapChanged
			}
			outcome <- err
		})
	})
	select {
	case err := <-outcome:
		return next, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
