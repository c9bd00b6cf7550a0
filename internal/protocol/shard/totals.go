package shard

import (
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/protocol/treeusage"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// reportPause separates two reports to one shard. It bounds the messages of a busy tree, and is its delay for each level.
const reportPause = 100 * time.Millisecond

// totalsKeeper drives the treeusage.Rollup of a leader, and answers queries for totals.
type totalsKeeper struct {
	*termContext
	peers  *peerSet
	rpc    *rpcClient
	pins   *pinHolder
	rollup *treeusage.Rollup

	processLock task.Mutex
	// reportLocks is indexed by shard, and pollLocks by site.
	reportLocks, pollLocks task.MutexMap[uint32]
}

func newTotalsKeeper(term *termContext, peers *peerSet, rpc *rpcClient, pins *pinHolder) *totalsKeeper {
	keeper := &totalsKeeper{termContext: term, peers: peers, rpc: rpc, pins: pins}
	keeper.rollup = treeusage.NewRollup(term.config.Shard, term.config.ShardCount, term.config.Term, keeper, term.env.Now())
	return keeper
}

// GetTreeTotals returns what this site owns below directory, as far as the leader knows.
func (leader *Leader) GetTreeTotals(directory uint64) state.Totals {
	return leader.totals.rollup.GetTotals(directory)
}

// GetDirectTotals implements treeusage.Source.
func (keeper *totalsKeeper) GetDirectTotals(directory uint64) state.Totals {
	return keeper.config.DirectTotals.GetTotals(directory)
}

// GetOwnedOrPinned implements treeusage.Source.
func (keeper *totalsKeeper) GetOwnedOrPinned(directory uint64) *pb.Inode {
	return keeper.pins.getOwnedOrPinned(directory)
}

// startPeriodicWork sends nothing while nothing changes and no directory has a quota.
func (keeper *totalsKeeper) startPeriodicWork() {
	keeper.rollup.SampleQuotas(keeper.env.Now())
	keeper.takeChanges()
	keeper.startQuotaPolls()
}

func (keeper *totalsKeeper) takeChanges() {
	changed, isComplete := keeper.config.DirectTotals.TakeChanges()
	if isComplete {
		keeper.rollup.AddChanges(changed, keeper.env.Now())
		keeper.startProcessing()
	}
}

func (keeper *totalsKeeper) startProcessing() {
	if keeper.rollup.HasWork() {
		keeper.processLock.TryGo(keeper.scheduler, keeper.processChanges)
	}
}

func (keeper *totalsKeeper) processChanges() {
	for keeper.rollup.ProcessChanges(scanBatchSize, keeper.env.Now()) {
		keeper.scheduler.Yield()
	}
	for shard := range keeper.config.ShardCount {
		if keeper.rollup.HasReport(shard) {
			keeper.reportLocks.TryGo(keeper.scheduler, shard, func() { keeper.sendReports(shard) })
		}
	}
}

func (keeper *totalsKeeper) sendReports(shard uint32) {
	for keeper.rollup.HasReport(shard) {
		report := keeper.rollup.TakeReport(shard, keeper.env.Now())
		reply := keeper.callTotals(&pb.Address{Site: keeper.config.Site, Shard: shard}, &pb.TotalsRequest{Kind: &pb.TotalsRequest_Report{Report: report}})
		keeper.scheduler.Sleep(reportPause) // Until FinishReport, a query of the age finds these changes here too, so it cannot miss them in transit.
		keeper.rollup.FinishReport(shard, report, reply.GetTotals().GetReceiver(), keeper.env.Now())
	}
}

func (keeper *totalsKeeper) callTotals(to *pb.Address, request *pb.TotalsRequest) *pb.Reply {
	return keeper.rpc.callShard(to, &pb.Message{Body: &pb.Message_Totals{Totals: request}})
}

func (keeper *totalsKeeper) serveTotalsRequest(from *pb.Address, request *pb.TotalsRequest) *pb.Reply {
	reply := new(pb.TotalsReply)
	switch kind := request.GetKind().(type) {
	case *pb.TotalsRequest_QueryAllSites:
		reply.Sites = keeper.queryAllSites(kind.QueryAllSites)
	case *pb.TotalsRequest_QuerySite:
		reply.Sites = []*pb.SiteTotals{keeper.querySite(kind.QuerySite)}
	case *pb.TotalsRequest_QueryAge:
		reply.Sites = []*pb.SiteTotals{keeper.describeAge()}
	case *pb.TotalsRequest_ListDirectories:
		if !keeper.rollup.IsComplete() {
			return makeCode(pb.Code_CODE_BUSY)
		}
		for _, directory := range kind.ListDirectories.GetDirectories() {
			reply.Sites = append(reply.Sites, &pb.SiteTotals{Totals: keeper.rollup.GetTotals(directory).Encode()})
		}
	case *pb.TotalsRequest_Report:
		if from.Site != keeper.config.Site || from.Shard >= keeper.config.ShardCount || !keeper.isValidReport(kind.Report) {
			return makeErrno(syscall.EINVAL)
		}
		reply.Receiver = keeper.rollup.ReceiveReport(from.Shard, kind.Report, keeper.env.Now())
		keeper.processLock.TryGo(keeper.scheduler, keeper.processChanges)
	default:
		return makeErrno(syscall.ENOSYS)
	}
	return &pb.Reply{Totals: reply}
}

func (keeper *totalsKeeper) isValidReport(report *pb.TotalsReport) bool {
	for _, entry := range report.GetEntries() {
		if fragment.GetShard(entry.GetDirectory()) >= keeper.config.ShardCount {
			return false
		}
	}
	return report != nil
}

// queryAllSites does not wait for a site that has been silent, so that a cut delays no answer.
func (keeper *totalsKeeper) queryAllSites(directory uint64) []*pb.SiteTotals {
	peers := keeper.peers.all
	sites := make([]*pb.SiteTotals, 1+len(peers))
	keeper.scheduler.RunAll(len(sites), func(index int) {
		if index == 0 {
			sites[0] = keeper.querySite(directory)
			return
		}
		site := peers[index-1].site
		sites[index] = &pb.SiteTotals{Site: site, IsUnreachable: true}
		if keeper.peers.isUnreachable(site) {
			return
		}
		reply := keeper.callTotals(keeper.getPeerAddress(site), &pb.TotalsRequest{Kind: &pb.TotalsRequest_QuerySite{QuerySite: directory}})
		if answers := reply.GetTotals().GetSites(); len(answers) == 1 {
			sites[index] = answers[0]
		}
	})
	return sites
}

// querySite asks all shards for their oldest change before it reads the total, which then has all earlier ones.
func (keeper *totalsKeeper) querySite(directory uint64) *pb.SiteTotals {
	result, askedAt, oldestAge := &pb.SiteTotals{Site: keeper.config.Site}, keeper.env.Now(), time.Duration(0)
	keeper.scheduler.RunAll(int(keeper.config.ShardCount), func(shard int) {
		reply := keeper.callTotals(&pb.Address{Site: keeper.config.Site, Shard: uint32(shard)}, &pb.TotalsRequest{Kind: &pb.TotalsRequest_QueryAge{}})
		answers := reply.GetTotals().GetSites()
		if len(answers) != 1 || answers[0].IsCounting {
			result.IsCounting = true
		} else {
			oldestAge = max(oldestAge, time.Duration(answers[0].AgeNs))
		}
	})
	result.Totals, result.AgeNs = keeper.rollup.GetTotals(directory).Encode(), int64(keeper.getAge(askedAt)+oldestAge)
	result.Quota = keeper.GetOwnedOrPinned(directory).GetQuota()
	return result
}

func (keeper *totalsKeeper) describeAge() *pb.SiteTotals {
	keeper.takeChanges() // An idle site then has an age of zero.
	if !keeper.rollup.IsComplete() {
		return &pb.SiteTotals{IsCounting: true}
	}
	return &pb.SiteTotals{AgeNs: int64(keeper.getAge(keeper.rollup.GetOldestChange()))}
}

func (keeper *totalsKeeper) getAge(instant clock.Instant) time.Duration {
	return keeper.env.Now().Sub(instant)
}
