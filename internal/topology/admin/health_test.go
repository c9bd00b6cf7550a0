package admin

import (
	"strings"
	"testing"
)

func TestSiteWithAnyProblemIsNotHealthy(t *testing.T) {
	for expectedText, test := range map[string]struct {
		node          NodeStatus
		expectedLevel HealthLevel
	}{
		"healthy":                            {NodeStatus{State: "up"}, HealthGood},
		"some file data has no good replica": {NodeStatus{State: "up", LostExtentCount: 1}, HealthBad},
		"node has an offline disk":           {NodeStatus{Name: "node", State: "up", Disks: []DiskStatus{{State: DiskOffline}}}, HealthWarning},
		"node is refilling a disk":           {NodeStatus{Name: "node", State: "up", Disks: []DiskStatus{{State: DiskOnline, MissingBytes: 1}}}, HealthWarning},
		"node is down":                       {NodeStatus{Name: "node", State: "down"}, HealthWarning},
	} {
		if health := (SiteStatus{IsReachable: true, Nodes: []NodeStatus{test.node}}).assessHealth(); health != (Health{test.expectedLevel, expectedText}) {
			t.Errorf("the health is %+v, expected %s and %q", health, test.expectedLevel, expectedText)
		}
	}
}

func TestUnknownPoliciesAndCountsAreNotGood(t *testing.T) {
	status := Status{Sites: []SiteStatus{{Name: "tokyo"}, {Name: "seoul", IsReachable: true}}, Protections: []Protection{{Failure: "no answer"}}}
	status.assessProtections()
	if sites, protection := strings.Join(status.SitesWithUnknownProtections, ","), status.Protections[0]; sites != "tokyo" || !protection.IsSnapshotCountUnknown || protection.Health.Level == HealthGood {
		t.Errorf("the unknown sites are %q and the policy is %+v, expected tokyo, an unknown count and a warning", sites, protection)
	}
}
