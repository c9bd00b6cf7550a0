package admin

import "testing"

func TestRemovalNeedsEachRemainingSiteToServeOrToWaitForTheLostOne(t *testing.T) {
	for name, test := range map[string]struct {
		remaining SiteStatus
		isRefused bool
	}{
		"serving":    {SiteStatus{}, false},
		"waiting":    {SiteStatus{Suspension: "it waits for paris", LeaderlessShards: []uint32{0}}, false},
		"outdated":   {SiteStatus{Suspension: "its disks are outdated", IsOutdated: true}, true},
		"leaderless": {SiteStatus{LeaderlessShards: []uint32{0}}, true},
	} {
		lost := SiteStatus{Number: 2, Suspension: "its disks are outdated", IsOutdated: true}
		test.remaining.Number = 1
		if err := findUnavailableSite([]SiteStatus{test.remaining, lost}, 1<<lost.Number); (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
