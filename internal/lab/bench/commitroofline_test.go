package bench

import (
	"path/filepath"
	"testing"
)

func TestCommitRooflineRunsAndReportsAMissingDirectory(t *testing.T) {
	if duration, err := measureCommitRoofline(t.TempDir()); err != nil || duration <= 0 {
		t.Errorf("got duration %v and error %v, expected a positive duration", duration, err)
	}
	if _, err := measureCommitRoofline(filepath.Join(t.TempDir(), "missing")); err == nil {
		t.Error("got no error for a missing directory")
	}
}
