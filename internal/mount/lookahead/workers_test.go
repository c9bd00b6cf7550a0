package lookahead

import (
	"os"
	"path/filepath"
	"testing"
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
	// A cancelled prediction has -1 after its next name, and an untouched one has given up only its first name.
	for path, expectedUntaken := range map[string]int64{"empty": 11, ".": -1, "link": 89} {
		predicted := &prediction{series: series{prefix: "frame.", digitCount: 2}}
		predicted.untaken.Store(90)
		predicted.reached.Store(10)
		NewWorkers(Mount{GetPath: func(uint64) (string, bool) { return path, true }}).lookUpNames(root, predicted)
		if actual := predicted.untaken.Load(); actual != expectedUntaken {
			t.Errorf("in %q the lookups ended at %d, expected %d", path, actual, expectedUntaken)
		}
	}
}
