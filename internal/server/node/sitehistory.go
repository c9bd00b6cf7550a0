package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	// historyInterval is the resolution at which other sites detect a rollback.
	historyInterval = time.Second
	// reportRetryInterval applies until a site has confirmed the current run.
	reportRetryInterval = 100 * time.Millisecond
	// agreementPollInterval applies between a site's agreement and the report that it records.
	agreementPollInterval = 10 * time.Millisecond
	// announcedRunCount is the number of runs that a mount can miss and still recognize its site.
	announcedRunCount = 64
)

// historyRun advances the site's history, and reports it to the other sites, for one term of the map group's leader.
type historyRun struct {
	replica  *mapReplica
	term, id uint64
	// earlierSites is pb.HistoryCommand.earlier_sites.
	earlierSites uint32
	// busySites has the numbers of the sites to which a report is in flight.
	busySites sync.Map
	// recordingSites has the numbers of the sites that have recorded a position of this run.
	recordingSites sync.Map
	// agreeingSites is pb.SiteAdmission.agreeing_sites for this run alone.
	agreeingSites atomic.Uint32
}

// runHistory returns when the site is outdated or ctx, which must end with term, has ended.
func (replica *mapReplica) runHistory(ctx context.Context, term uint64) {
	run := &historyRun{replica: replica, term: term, id: rand.Uint64()}
	node := replica.node
	if node.evidence.hasEarlierFormat {
		for _, site := range node.listOtherSites() {
			run.earlierSites |= 1 << site
		}
	}
	var reports sync.WaitGroup
	defer reports.Wait()
	for delay := time.Duration(0); clock.SleepFor(ctx, delay) == nil; delay = clock.GetTickDelay(historyInterval) {
		history, err := run.advanceHistory(ctx)
		if err != nil {
			return
		}
		node.admission.mergeState(&pb.SiteAdmission{ObjectingSites: history.ObjectingSites, LastingObjections: history.ObjectingSites})
		if node.admission.isOutdated() {
			run.storeObjections(ctx)
			return
		}
		node.admission.mergeHistory(sitemap.GetLastRuns(history, announcedRunCount))
		node.announcer.updateSubscribers()
		for _, site := range node.listOtherSites() {
			if _, isBusy := run.busySites.LoadOrStore(site, true); !isBusy {
				reports.Go(func() {
					defer run.busySites.Delete(site)
					run.reportUntilAnswered(ctx, site, history)
				})
			}
		}
	}
}

// recordServedHistory runs on the goroutine of refreshIdentity, so the admission is not that of an earlier incarnation.
func (node *Node) recordServedHistory() {
	if history := node.admission.history.Load(); node.admission.isServing() {
		node.host.RecordSiteHistory(node.identity.Load().Incarnation, history)
	}
}

func (run *historyRun) advanceHistory(ctx context.Context) (*pb.SiteHistory, error) {
	return run.commitChange(ctx, &pb.HistoryCommand{
		Kind: &pb.HistoryCommand_AdvanceRun{AdvanceRun: run.id}, EarlierSites: run.earlierSites, IsFounded: run.replica.node.evidence.wasNew,
	})
}

func (run *historyRun) commitChange(ctx context.Context, command *pb.HistoryCommand) (*pb.SiteHistory, error) {
	result, err := run.replica.commitHistoryCommand(ctx, run.term, command)
	history, _ := result.(*pb.SiteHistory)
	return history, err
}

// storeObjections makes a suspension that nobody might repeat outlast a restart.
func (run *historyRun) storeObjections(ctx context.Context) {
	objections := &pb.HistoryCommand_RecordObjections{RecordObjections: run.replica.node.admission.state.Load().LastingObjections}
	_, _ = run.commitChange(ctx, &pb.HistoryCommand{Kind: objections}) // After a failure, the next leader repeats it.
}

// reportUntilAnswered lets site record history only once the sites that agree suffice for the admission. The
// record of disks that never serve would make site object to the current ones.
func (run *historyRun) reportUntilAnswered(ctx context.Context, site uint32, history *pb.SiteHistory) {
	admission := run.replica.node.admission
	_, isRecording := run.recordingSites.Load(site)
	if isRecording {
		history = sitemap.GetLastRuns(history, 1)
	}
	for delay := time.Duration(0); clock.SleepFor(ctx, delay) == nil && !admission.isOutdated(); {
		agreeingSites := run.agreeingSites.Load()
		// This node's admission may be from before its peers returned on other disks.
		isAdmitted := admission.state.Load().IsAdmitted && admission.getSiteDiskState() == pb.DiskState_DISK_STATE_CURRENT
		isQuery := !isAdmitted && !admission.areSufficient(agreeingSites)
		if isQuery && agreeingSites&(1<<site) != 0 {
			delay = agreementPollInterval
			continue
		}
		err := run.reportHistory(ctx, site, history, isQuery)
		if delay = 0; err == nil {
			admission.reportErrors.Delete(site)
		} else {
			admission.reportErrors.Store(site, err)
			delay = reportRetryInterval
		}
		if isRecording || err == nil && !isQuery {
			return
		}
	}
}

func (run *historyRun) reportHistory(ctx context.Context, site uint32, history *pb.SiteHistory, isQuery bool) error {
	ctx, cancel := context.WithTimeout(ctx, 2*fragment.RefusalTimeout)
	defer cancel()
	node := run.replica.node
	// Disks that cannot be classified yet may be new.
	isNew := isQuery && !slices.Contains([]pb.DiskState{
		pb.DiskState_DISK_STATE_COPIED, pb.DiskState_DISK_STATE_UPGRADED, pb.DiskState_DISK_STATE_ORIGINAL, pb.DiskState_DISK_STATE_CURRENT,
	}, node.admission.getSiteDiskState())
	response, err := node.routeAdminRequest(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_ReportHistory{
		ReportHistory: &pb.SiteReport{
			Site: node.site, ShardCount: node.clusterFile.ShardCount, History: history, IsQuery: isQuery, IsNew: isNew,
			LogTerm: run.term, LogIndex: run.replica.group.GetStatus().CommitIndex,
		},
	}})
	if err != nil {
		return err
	}
	recorded := response.RecordedPosition
	if recorded.GetRun() == run.id && recorded.Tick <= history.Tick {
		run.agreeingSites.Or(1 << site)
		if isQuery {
			node.admission.mergeState(&pb.SiteAdmission{AgreeingSites: 1 << site})
		} else {
			run.recordingSites.Store(site, true)
			node.admission.recordConfirmation(site)
		}
		return nil
	}
	// A deposed leader would mistake its successor's position for a lost one. It cannot commit.
	if history, err = run.advanceHistory(ctx); err == nil && !sitemap.ContainsPosition(history, recorded) {
		node.admission.mergeState(&pb.SiteAdmission{ObjectingSites: 1 << site})
	}
	return err
}

// serveHistoryReport stores the position of another site before it answers, unless report is a query.
func (node *Node) serveHistoryReport(ctx context.Context, report *pb.SiteReport) (*pb.AdminResponse, error) {
	switch {
	case len(report.GetHistory().GetRuns()) == 0:
		return nil, fmt.Errorf("the history of site %d has no run", report.GetSite())
	case report.ShardCount != node.clusterFile.ShardCount:
		return nil, fmt.Errorf("shard_count is %d at %s and %d at %s",
			report.ShardCount, node.getSiteName(report.Site), node.clusterFile.ShardCount, node.getSiteName(node.site))
	}
	if replica := node.mapReplica.Load(); replica != nil {
		command := &pb.HistoryCommand{Kind: &pb.HistoryCommand_RecordReport{RecordReport: report}}
		if result, err := replica.commitHistoryCommand(ctx, replica.group.GetStatus().Term, command); err == nil {
			if position := result.(*pb.SitePosition); position != nil {
				return &pb.AdminResponse{RecordedPosition: position}, nil
			}
			return nil, fmt.Errorf("the disks of %s are new, but it may have served before the upgrade from format version 1", node.getSiteName(report.Site))
		}
	}
	return &pb.AdminResponse{IsNotLeader: true}, ctx.Err()
}

// commitHistoryCommand returns the result of sitemap.ApplyHistoryCommand. It fails unless the replica leads term.
func (replica *mapReplica) commitHistoryCommand(ctx context.Context, term uint64, command *pb.HistoryCommand) (any, error) {
	type outcome struct {
		result any
		err    error
	}
	outcomes, encoded := make(chan outcome, 1), sitemap.EncodeHistoryCommand(command)
	replica.Post(func() {
		if replica.term == 0 || replica.term != term {
			outcomes <- outcome{err: errMapChanged}
			return
		}
		replica.group.Propose(term, encoded, func(result any, err error) { outcomes <- outcome{result, err} })
	})
	select {
	case applied := <-outcomes:
		return applied.result, applied.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
