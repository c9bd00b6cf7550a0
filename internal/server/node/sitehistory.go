package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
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
)

// historyRun advances the site's history, and reports it to the other sites, for one term of the map group's leader.
type historyRun struct {
	replica  *mapReplica
	term, id uint64
	// busySites has the numbers of the sites to which a report is in flight.
	busySites sync.Map
	// recordingSites has the numbers of the sites that have recorded a position of this run.
	recordingSites sync.Map
}

// runHistory returns when the site is outdated or ctx, which must end with term, has ended.
func (replica *mapReplica) runHistory(ctx context.Context, term uint64) {
	run := &historyRun{replica: replica, term: term, id: rand.Uint64()}
	var reports sync.WaitGroup
	defer reports.Wait()
	for delay := time.Duration(0); clock.SleepFor(ctx, delay) == nil; delay = clock.GetTickDelay(historyInterval) {
		sites := replica.node.listOtherSites()
		if len(sites) == 0 {
			continue
		}
		history, err := run.advanceHistory(ctx)
		if err != nil {
			return
		}
		replica.node.admission.mergeState(&pb.SiteAdmission{ObjectingSites: history.ObjectingSites})
		if replica.node.admission.isOutdated() {
			run.storeObjections(ctx)
			return
		}
		for _, site := range sites {
			if _, isBusy := run.busySites.LoadOrStore(site, true); !isBusy {
				reports.Go(func() {
					defer run.busySites.Delete(site)
					run.reportUntilAnswered(ctx, site, history)
				})
			}
		}
	}
}

func (run *historyRun) advanceHistory(ctx context.Context) (*pb.SiteHistory, error) {
	result, err := run.replica.commitHistoryCommand(ctx, run.term, &pb.HistoryCommand{Kind: &pb.HistoryCommand_AdvanceRun{AdvanceRun: run.id}})
	history, _ := result.(*pb.SiteHistory)
	return history, err
}

// storeObjections makes the suspension outlast a restart, also if only a shard has detected the rollback.
func (run *historyRun) storeObjections(ctx context.Context) {
	objections := &pb.HistoryCommand_RecordObjections{RecordObjections: run.replica.node.admission.state.Load().ObjectingSites}
	_, _ = run.replica.commitHistoryCommand(ctx, run.term, &pb.HistoryCommand{Kind: objections}) // After a failure, the next leader repeats it.
}

func (run *historyRun) reportUntilAnswered(ctx context.Context, site uint32, history *pb.SiteHistory) {
	admission := run.replica.node.admission
	_, isRecording := run.recordingSites.Load(site)
	if isRecording {
		history = sitemap.GetLastRun(history)
	}
	for {
		err := run.reportHistory(ctx, site, history)
		if err == nil {
			admission.reportErrors.Delete(site)
			return
		}
		admission.reportErrors.Store(site, err)
		if isRecording || clock.SleepFor(ctx, reportRetryInterval) != nil {
			return
		}
	}
}

func (run *historyRun) reportHistory(ctx context.Context, site uint32, history *pb.SiteHistory) error {
	ctx, cancel := context.WithTimeout(ctx, 2*fragment.RefusalTimeout)
	defer cancel()
	node := run.replica.node
	response, err := node.routeAdminRequest(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_ReportHistory{
		ReportHistory: &pb.SiteReport{Site: node.site, ShardCount: node.clusterFile.ShardCount, History: history},
	}})
	if err != nil {
		return err
	}
	recorded := response.RecordedPosition
	if recorded.GetRun() == run.id && recorded.Tick <= history.Tick {
		run.recordingSites.Store(site, true)
		node.admission.mergeState(&pb.SiteAdmission{ConfirmedSites: 1 << site})
		return nil
	}
	// A deposed leader would mistake its successor's position for a lost one. It cannot commit.
	if history, err = run.advanceHistory(ctx); err == nil && !sitemap.ContainsPosition(history, recorded) {
		node.admission.recordObjection(site)
	}
	return err
}

// serveHistoryReport stores the position of another site before it answers.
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
			return &pb.AdminResponse{RecordedPosition: result.(*pb.SitePosition)}, nil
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
