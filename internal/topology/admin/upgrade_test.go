package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const nextFormat = uint32(format.Latest + 1)

// upgradedCluster has the sites tokyo and seoul, with one node each. Its fields are indexed by site number minus 1.
type upgradedCluster struct {
	mutex sync.Mutex
	maps  [2]*pb.FormatStages
	nodes [2]*pb.NodeVersion
	// beforeChange runs before seoul commits a change, and may fail it.
	beforeChange func(*pb.FormatStages) error
}

func newUpgradedCluster() *upgradedCluster {
	created := &upgradedCluster{beforeChange: func(*pb.FormatStages) error { return nil }}
	for index := range created.nodes {
		created.maps[index], created.nodes[index] = &pb.FormatStages{}, &pb.NodeVersion{LatestFormat: nextFormat}
	}
	return created
}

func (fake *upgradedCluster) serveCall(_ context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	stages, node := fake.maps[request.Site-1], fake.nodes[request.Site-1]
	if change := request.GetChangeMembership().GetFormats(); change != nil {
		if request.Site == 2 {
			if err := fake.beforeChange(change); err != nil {
				return nil, err
			}
		}
		stages.Prepared, stages.Required, stages.Active = max(stages.Prepared, change.Prepared), max(stages.Required, change.Required), max(stages.Active, change.Active)
	}
	if node.LatestFormat == nextFormat {
		node.Stages = stages.CloneVT()
	}
	return &pb.AdminResponse{
		Map: &pb.SiteMap{MapGroup: &pb.ReplicaSet{}, Formats: stages.CloneVT()}, Nodes: []*pb.NodeStatus{{Node: request.Site, Version: node.CloneVT()}},
	}, nil
}

func (fake *upgradedCluster) runFinalize(t *testing.T, ownLatest uint32) (*UpgradeStatus, error) {
	return NewForwardingClient(fake.serveCall, &cluster.Config{Sites: []cluster.Site{
		{Number: 1, Name: "tokyo", Nodes: []cluster.Node{{Number: 1, Name: "tokyo-1"}}}, {Number: 2, Name: "seoul", Nodes: []cluster.Node{{Number: 2, Name: "seoul-1"}}},
	}}).finalizeUpgrade(t.Context(), format.Version(ownLatest), func(string) {})
}

// requireFailure checks that no map has gone beyond limit, and then that the command succeeds after repair.
func (fake *upgradedCluster) requireFailure(t *testing.T, ownLatest uint32, expected string, limit *pb.FormatStages, repair func()) {
	t.Helper()
	if _, err := fake.runFinalize(t, ownLatest); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
	for _, stages := range fake.maps {
		if stages.Prepared > limit.Prepared || stages.Required > limit.Required || stages.Active > limit.Active {
			t.Fatalf("a site has the stages {%v}, expected at most {%v}", stages, limit)
		}
	}
	fake.beforeChange = func(*pb.FormatStages) error { return nil }
	repair()
	if status, err := fake.runFinalize(t, nextFormat); err != nil || !status.IsFinalized || status.CanGoBack || fake.maps[1].Active != nextFormat {
		t.Fatalf("status of the repetition is %+v (error %v), expected a finalized one", status, err)
	}
}

func TestOlderCommandCannotFinalize(t *testing.T) {
	newUpgradedCluster().requireFailure(t, nextFormat-1, "run the command with the new version", &pb.FormatStages{}, func() {})
}

func TestProgramThatGoesBackAfterTheCheckIsNotRefused(t *testing.T) {
	for expected, older := range map[string]*pb.NodeVersion{
		`node "seoul-1" knows formats up to`:        {LatestFormat: nextFormat - 1},
		`mount "farm" on 192.0.2.7 at site "seoul"`: {LatestFormat: nextFormat, OlderMounts: []*pb.MountVersion{{Name: "farm", Host: "192.0.2.7"}}},
	} {
		fake := newUpgradedCluster()
		fake.beforeChange = func(*pb.FormatStages) error {
			fake.nodes[1] = older
			return nil
		}
		fake.requireFailure(t, nextFormat, expected, &pb.FormatStages{Prepared: nextFormat}, func() { fake.nodes[1] = &pb.NodeVersion{LatestFormat: nextFormat} })
	}
}

func TestFinalizeIsRepeatableAfterAFailureAtEachStage(t *testing.T) {
	limit := &pb.FormatStages{}
	for index, field := range []*uint32{&limit.Prepared, &limit.Required, &limit.Active} {
		fake := newUpgradedCluster()
		fake.beforeChange = func(change *pb.FormatStages) error {
			if upgradeStages[index].getFormat(change) != 0 {
				return errors.New("the link is down")
			}
			return nil
		}
		*field = nextFormat
		fake.requireFailure(t, nextFormat, `site "seoul": the link is down`, limit, func() {})
	}
}
