package test

import "testing"

// The directory has 10,000 files, so it is read in steps and copied ahead. The command checks each listing.
func TestBenchLargeDirectoryListsAndMoves(t *testing.T) {
	if results := runSuite(t, "0.01", "large-directory"); len(results) != 6 {
		t.Errorf("got %d results, expected 6", len(results))
	}
}
