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

const (
	// reportPause separates two reports to one shard. It bounds the messages of a busy tree, and is its delay for each level.
	reportPause = 100 * time.Millisecond
	// A new leader starts a stream to each shard of its site. It starts streamBatchSize at a time, and the next ones once those are
	// answered or after streamBatchTimeout. All at once, they would be the square of the shard count, and delay the heartbeats.
	streamBatchSize    = 8
	streamBatchTimeout = 500 * time.Millisecond
)

// totalsKeeper drives the treeusage.Rollup of a leader, and answers queries for totals.
type totalsKeeper struct {
	*termContext
	peers  *peerSet
	rpc    *rpcClient
	pins   *pinHolder
	rollup *treeusage.Rollup

	processLock, streamLock task.Mutex
	// reportLocks is indexed by shard, and pollLocks by site.
	reportLocks, pollLocks task.MutexMap[uint32]
}

func newTotalsKeeper(term *termContext, peers *peerSet, rpc *rpcClient, pins *pinHolder) *totalsKeeper {
	keeper := &totalsKeeper{termContext: term, peers: peers, rpc: rpc, pins: pins}
	keeper.rollup = treeusage.NewRollup(term.config.Shard, term.config.ShardCount, term.config.Term, keeper, term.env.Now())
	pins.onRemovedDirectory = keeper.rollup.RecordRemoval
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
			keeper.startReports(shard)
		}
	}
}

func (keeper *totalsKeeper) startReports(shard uint32) {
	if keeper.rollup.IsStreamStart(shard) {
		keeper.streamLock.TryGo(keeper.scheduler, keeper.startStreams)
	} else {
		keeper.reportLocks.TryGo(keeper.scheduler, shard, func() { keeper.sendReports(shard, func() {}) })
	}
}

// startStreams takes the shards in turn, so that those without a leader cannot keep the others waiting.
func (keeper *totalsKeeper) startStreams() {
	for shard := keeper.config.Shard; ; {
		var answered task.Signal
		unansweredCount := 0
		for checkedCount := uint32(0); checkedCount < keeper.config.ShardCount && unansweredCount < streamBatchSize; checkedCount++ {
			receiver := (shard + 1) % keeper.config.ShardCount
			shard = receiver
			if !keeper.rollup.IsStreamStart(receiver) || keeper.reportLocks.IsLocked(receiver) {
				continue
			}
			unansweredCount++
			keeper.reportLocks.TryGo(keeper.scheduler, receiver, func() {
				keeper.sendReports(receiver, func() {
					unansweredCount--
					answered.Notify()
				})
			})
		}
		if unansweredCount == 0 {
			return
		}
		for deadline := keeper.env.Now().Add(streamBatchTimeout); unansweredCount > 0 && keeper.env.Now() < deadline; {
			keeper.scheduler.Wait(&answered, deadline)
		}
	}
}

// sendReports sends at least one report, and ends with its stream. onFirstReply follows the first call.
func (keeper *totalsKeeper) sendReports(shard uint32, onFirstReply func()) {
	keeper.sendReport(shard, onFirstReply)
	for keeper.rollup.HasReport(shard) && !keeper.rollup.IsStreamStart(shard) {
		keeper.sendReport(shard, func() {})
	}
	if keeper.rollup.IsStreamStart(shard) {
		keeper.startReports(shard)
	}
}

func (keeper *totalsKeeper) sendReport(shard uint32, onReply func()) {
	report := keeper.rollup.TakeReport(shard, keeper.env.Now())
	reply := keeper.callTotals(&pb.Address{Site: keeper.config.Site, Shard: shard}, &pb.TotalsRequest{Kind: &pb.TotalsRequest_Report{Report: report}})
	onReply()
	receiver := reply.GetTotals().GetReceiver()
	if len(report.Entries) > 0 || receiver == nil {
		keeper.scheduler.Sleep(reportPause) // Until FinishReport, a query of the age finds these changes here too, so it cannot miss them in transit.
	}
	keeper.rollup.FinishReport(shard, report, receiver, keeper.env.Now())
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
			reply.Sites = append(reply.Sites, &pb.SiteTotals{Totals: keeper.rollup.GetTotals(directory).Encode(), ReachedLimits: uint32(keeper.rollup.GetReachedLimits(directory))})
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
