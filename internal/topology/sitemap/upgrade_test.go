package sitemap

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestUpgradedSiteRefusesNewDisksOfAnEarlierSite(t *testing.T) {
	store := kv.NewMemory()
	ApplyHistoryCommand(store, EncodeHistoryCommand(&pb.HistoryCommand{Kind: &pb.HistoryCommand_AdvanceRun{AdvanceRun: 1}, EarlierSites: 1 << 2}))
	for _, test := range []struct {
		site              uint32
		isNew, isExpected bool
	}{{2, true, false}, {2, false, true}, {3, true, true}} {
		report := &pb.SiteReport{Site: test.site, IsQuery: true, IsNew: test.isNew, History: &pb.SiteHistory{Tick: 1, Runs: []*pb.SiteRun{{Id: 7, FirstTick: 1}}}}
		result := ApplyHistoryCommand(store, EncodeHistoryCommand(&pb.HistoryCommand{Kind: &pb.HistoryCommand_RecordReport{RecordReport: report}}))
		if isConfirmed := result.(*pb.SitePosition) != nil; isConfirmed != test.isExpected {
			t.Errorf("site %d with isNew %t: isConfirmed is %t", test.site, test.isNew, isConfirmed)
		}
	}
}

func TestUpgradedSiteObjectsToAFoundedHistoryOfAnEarlierSite(t *testing.T) {
	store := kv.NewMemory()
	applyCommand := func(command *pb.HistoryCommand) any { return ApplyHistoryCommand(store, EncodeHistoryCommand(command)) }
	reportHistory := func(site uint32, history *pb.SiteHistory) *pb.SitePosition {
		return applyCommand(&pb.HistoryCommand{Kind: &pb.HistoryCommand_RecordReport{RecordReport: &pb.SiteReport{Site: site, History: history}}}).(*pb.SitePosition)
	}
	advance := &pb.HistoryCommand{Kind: &pb.HistoryCommand_AdvanceRun{AdvanceRun: 7}, IsFounded: true}
	founded := ApplyHistoryCommand(kv.NewMemory(), EncodeHistoryCommand(advance)).(*pb.SiteHistory)
	if position := reportHistory(2, founded); position != nil {
		t.Errorf("a site that does not know its earlier sites yet has answered %v", position)
	}
	applyCommand(&pb.HistoryCommand{Kind: &pb.HistoryCommand_AdvanceRun{AdvanceRun: 1}, EarlierSites: 1 << 2})
	upgraded := &pb.SiteHistory{Tick: 1, Runs: []*pb.SiteRun{{Id: 8, FirstTick: 1}}}
	for _, test := range []struct {
		site       uint32
		history    *pb.SiteHistory
		isExpected bool
	}{{2, founded, false}, {2, upgraded, true}, {3, founded, true}} {
		if position := reportHistory(test.site, test.history); position == nil || ContainsPosition(test.history, position) != test.isExpected {
			t.Errorf("site %d with the history %v gets the position %v, expected an agreement: %t", test.site, test.history, position, test.isExpected)
		}
	}
}
