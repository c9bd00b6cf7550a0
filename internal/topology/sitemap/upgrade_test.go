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
