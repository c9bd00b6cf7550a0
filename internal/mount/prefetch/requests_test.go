package prefetch

import "testing"

func TestLoadOfDirectoriesBoundsTheirFiles(t *testing.T) {
	var current round
	options := loadOptions{budget: newLANAccount(), listedFileBytes: listedFileBytes}
	for range maxLoadCount {
		current.loadFragment(1, options, 2*fileCost, func(float64) {})
	}
	for _, planned := range current.takeRequests() {
		requireAtMost(t, "the listed bytes of a Load", len(planned.load.Fragments)*listedFileBytes, maxListedBytes)
	}
}
