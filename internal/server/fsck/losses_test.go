package fsck

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestLossesOfOpenOrphans(t *testing.T) {
	const remainingSite, removedSite, orphan = 1, 2, 20
	for name, test := range map[string]struct {
		ownerSite, extentSite uint32
		openFile              uint64
		expectedCount         int
	}{
		"owned by the site":    {removedSite, remainingSite, orphan, 1},
		"bytes at the site":    {remainingSite, removedSite, orphan, 1},
		"nothing at the site":  {remainingSite, remainingSite, orphan, 0},
		"another file is open": {removedSite, removedSite, orphan + 1, 0},
	} {
		losses := &lossSet{siteMask: 1 << removedSite, labels: map[lookupKey]reportLabel{}, openLabels: map[uint64]reportLabel{test.openFile: labelOpenAt}}
		losses.addIfDependent(siteRecord{site: test.ownerSite, record: &pb.FsckRecord{Fragment: orphan, Extents: []*pb.Extent{{Site: test.extentSite}}}})
		if len(losses.labels) != test.expectedCount {
			t.Errorf("%s: the losses are %v, expected %d", name, losses.labels, test.expectedCount)
		}
	}
}

func TestLossesOfOwnedFragments(t *testing.T) {
	const remainingSite, earlierSite, removedSite = 1, 2, 3
	oneLink := []*pb.ParentLink{{Directory: 10, Name: []byte("first")}}
	twoLinks := []*pb.ParentLink{oneLink[0], {Directory: 11, Name: []byte("second")}}
	makeSeal := func(shareSite, completeSites uint32) *pb.Seal {
		return &pb.Seal{Shares: []*pb.SealShare{{Site: shareSite, ExtentCount: 1}}, CompleteSites: completeSites}
	}
	for name, test := range map[string]struct {
		record        *pb.FsckRecord
		expectedCount int
	}{
		"a link beside a replaced tree":      {&pb.FsckRecord{Links: twoLinks, IsRetired: true, Extents: []*pb.Extent{{Site: removedSite}}}, 2},
		"an unlinked file":                   {&pb.FsckRecord{Extents: []*pb.Extent{{Site: removedSite}}}, 0},
		"bytes that were lost before":        {&pb.FsckRecord{Links: oneLink, Extents: []*pb.Extent{{Site: earlierSite, IsLost: true}}}, 0},
		"the last copy of earlier bytes":     {&pb.FsckRecord{Links: oneLink, Seal: makeSeal(earlierSite, 1<<removedSite)}, 1},
		"a tree with a remaining copy":       {&pb.FsckRecord{Links: oneLink, Seal: makeSeal(removedSite, 1<<remainingSite)}, 0},
		"a transaction that the site starts": {&pb.FsckRecord{Links: oneLink, IntentSites: 1 << removedSite}, 1},
	} {
		losses := &lossSet{siteMask: 1 << removedSite, earlierSites: 1 << earlierSite, labels: map[lookupKey]reportLabel{}}
		test.record.Fragment = 20
		losses.addIfDependent(siteRecord{site: remainingSite, record: test.record})
		if len(losses.labels) != test.expectedCount {
			t.Errorf("%s: the losses are %v, expected %d", name, losses.labels, test.expectedCount)
		}
	}
}
