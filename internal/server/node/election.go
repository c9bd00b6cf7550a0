package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// voterLookupTimeout is how long a lookup waits for the voters of the own site map group.
const voterLookupTimeout = 500 * time.Millisecond

// electionGuard makes the other sites witnesses of the site map group's election, which precedes the admission.
//
// While a voter is absent, a reverted disk and one that lags can elect a leader. Its log would replace that of the absent
// disk, whose history the other sites would then no longer recognize. So a candidate's log must reach what they have recorded.
type electionGuard struct {
	admission *siteAdmission
	lookups   sync.WaitGroup

	mutex sync.Mutex
	// positions has the last answer of each site, and busySites the bits of those that are being asked.
	positions map[uint32]*pb.SitePosition
	busySites uint32
	// isExempt means that any candidate may be elected, and isInformed that positions suffice to judge one.
	isExempt, isInformed bool
	// laterSite has recorded an entry that the last candidate lacks, or is 0.
	laterSite uint32
}

// mayElect is multiraft.Config.MayElect.
func (guard *electionGuard) mayElect(group uint32, lastTerm, lastIndex uint64) bool {
	if group != sitemap.MapGroup {
		return true
	}
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	if guard.laterSite = 0; guard.isExempt {
		return true
	}
	for site, position := range guard.positions {
		if cmp.Or(cmp.Compare(lastTerm, position.GetLogTerm()), cmp.Compare(lastIndex, position.GetLogIndex())) < 0 {
			guard.laterSite = site
		}
	}
	return guard.isInformed && guard.laterSite == 0
}

// getLaterSite returns a site whose record keeps the site map group without a leader, or 0.
func (guard *electionGuard) getLaterSite() uint32 {
	if replica := guard.admission.node.mapReplica.Load(); replica == nil || replica.group.GetLeader() != 0 {
		return 0
	}
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	return guard.laterSite
}

// updateRequirement decides what mayElect demands, and asks the other sites if it demands anything.
func (guard *electionGuard) updateRequirement(ctx context.Context) {
	admission, node := guard.admission, guard.admission.node
	peers, otherSites := node.announcer.getPeers(), node.listOtherSites()
	isExempt := admission.state.Load().IsAdmitted || len(otherSites) == 0 ||
		!slices.ContainsFunc(node.watcher.GetMap().MapGroup.Voters, func(voter uint32) bool { return !peers[voter].isAgreed })
	isAsking := !isExempt && node.mapReplica.Load() != nil && node.identity.Load().VerifiedRunID != 0
	var answeredSites uint32
	guard.mutex.Lock()
	for _, site := range otherSites {
		if _, hasAnswered := guard.positions[site]; hasAnswered {
			answeredSites |= 1 << site
		}
		if isAsking && guard.busySites&(1<<site) == 0 {
			guard.busySites |= 1 << site
			guard.lookups.Go(func() { guard.lookUpPosition(ctx, site) })
		}
	}
	guard.mutex.Unlock()
	isInformed := admission.areSufficient(answeredSites)
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	if guard.isExempt, guard.isInformed = isExempt, isInformed; isExempt {
		guard.laterSite = 0
	}
}

// lookUpPosition asks site once, and keeps it busy until the next lookup is due.
func (guard *electionGuard) lookUpPosition(ctx context.Context, site uint32) {
	node := guard.admission.node
	callContext, cancel := context.WithTimeout(ctx, fragment.RefusalTimeout)
	defer cancel()
	response, err := node.routeAdminRequest(callContext, &pb.AdminRequest{
		Site: site, Kind: &pb.AdminRequest_ReportHistory{ReportHistory: &pb.SiteReport{Site: node.site, IsLookup: true}},
	})
	delay := reportRetryInterval
	if err == nil {
		guard.mutex.Lock()
		guard.positions[site], delay = response.RecordedPosition, historyInterval
		guard.mutex.Unlock()
	}
	_ = clock.SleepFor(ctx, delay) // After the end of ctx, nothing asks again.
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	guard.busySites &^= 1 << site
}

// servePositionLookup returns the latest position that a voter has stored. It needs no leader, or two sites that start together would wait for each other.
func (node *Node) servePositionLookup(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	if request.Node != 0 {
		return node.loadPosition(ctx, request.GetReportHistory().Site)
	}
	ctx, cancel := context.WithTimeout(ctx, voterLookupTimeout)
	defer cancel()
	voters := node.watcher.GetMap().MapGroup.Voters
	responses, errs := make([]*pb.AdminResponse, len(voters)), make([]error, len(voters))
	var calls sync.WaitGroup
	for index, voter := range voters {
		calls.Go(func() {
			responses[index], errs[index] = node.routeAdminRequest(ctx, &pb.AdminRequest{Site: node.site, Node: voter, Kind: request.Kind})
		})
	}
	calls.Wait()
	// A minority may have missed any number of reports.
	if responses = slices.DeleteFunc(responses, func(response *pb.AdminResponse) bool { return response == nil }); 2*len(responses) <= len(voters) {
		return nil, errors.Join(errs...)
	}
	return slices.MaxFunc(responses, func(left, right *pb.AdminResponse) int {
		return cmp.Compare(left.RecordedPosition.GetTick(), right.RecordedPosition.GetTick())
	}), nil
}

func (node *Node) loadPosition(ctx context.Context, site uint32) (*pb.AdminResponse, error) {
	replica := node.mapReplica.Load()
	if replica == nil || node.identity.Load().VerifiedRunID == 0 {
		return nil, errors.New("the node runs no replica of the site map")
	}
	positions := make(chan *pb.SitePosition, 1)
	replica.Post(func() { positions <- sitemap.LoadPosition(replica.group.GetReader(), site) })
	select {
	case position := <-positions:
		return &pb.AdminResponse{RecordedPosition: position}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
