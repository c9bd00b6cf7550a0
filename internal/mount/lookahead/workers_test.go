package lookahead

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

func TestLookupsStopAtAnExistingNameAndAtASymbolicLink(t *testing.T) {
	root := t.TempDir()
	for _, err := range []error{
		os.Mkdir(filepath.Join(root, "empty"), 0o755), os.Symlink("empty", filepath.Join(root, "link")), os.WriteFile(filepath.Join(root, "frame.50"), nil, 0o644),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	// A cancelled prediction has -1 after its next name, and an untouched one has all its names.
	for path, expectedUntaken := range map[string]int64{"empty": 11, ".": -1, "link": -1, "..": 90} {
		predicted := &prediction{series: series{Series: workingset.Series{Prefix: "frame.", DigitCount: 2}}}
		predicted.untaken.Store(90)
		predicted.reached.Store(10)
		new(workerThread).lookUpNames(root, path, predicted.iterateNames)
		if actual := predicted.untaken.Load(); actual != expectedUntaken {
			t.Errorf("in %q the lookups ended at %d, expected %d", path, actual, expectedUntaken)
		}
	}
}
