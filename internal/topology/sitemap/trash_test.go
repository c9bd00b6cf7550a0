package sitemap

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestEachNodeHasItsShareOfTheTrash(t *testing.T) {
	sets := []*pb.ReplicaSet{{Voters: []uint32{1, 2, 3}}, {Voters: []uint32{1, 2, 4}}}
	siteMap := &pb.SiteMap{Shards: sets, ExtentSets: sets, Nodes: []*pb.SiteNode{{Number: 1}, {Number: 2}, {Number: 3}, {Number: 4}}}
	reported := map[uint32]*pb.Capacity{
		1: {TotalBytes: 1000, AvailableBytes: 100, TrashBytes: 400, TrashRowBytes: 60},
		2: {},
		3: {TotalBytes: 1000, AvailableBytes: 100, TrashBytes: 200, IncludesRows: true},
	}
	capacities := CountTrashAsAvailable(siteMap, func(node uint32) *pb.Capacity { return reported[node] })
	for node, expected := range map[uint32]uint64{1: 700, 2: 0, 3: 430, 4: 0} {
		if actual := capacities[node].GetAvailableBytes(); actual != expected {
			t.Errorf("node %d has %d bytes available, expected %d", node, actual, expected)
		}
	}
}

func TestCopiesForAnOfflineDiskStopShortOfTheDiscards(t *testing.T) {
	sets := []*pb.ReplicaSet{{Voters: []uint32{1, 2, 3}}}
	siteMap := &pb.SiteMap{Shards: sets, ExtentSets: sets, Nodes: []*pb.SiteNode{{Number: 1}, {Number: 2}, {Number: 3}}}
	for trashBytes, expectsSpace := range map[uint64]bool{0: true, 500: false} {
		reports := map[uint32]NodeReport{
			1: {Capacity: &pb.Capacity{TotalBytes: 1000, AvailableBytes: 130, TrashBytes: trashBytes}},
			2: {Capacity: &pb.Capacity{AwaitsDisk: true}},
		}
		node := &plannedNode{NodeReport: countTrashInReports(siteMap, reports)[1]}
		if hasSpace := (&planner{isForExtents: true, groupBytes: 20}).hasSpace(node, 1, 1); hasSpace != expectsSpace {
			t.Errorf("with %d bytes of trash, hasSpace is %t for a copy that leaves 11%%", trashBytes, hasSpace)
		}
	}
}
