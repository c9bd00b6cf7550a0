package test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// Each round leaves tokyo with leases on the directory's path and on a missing name, but none on the directory.
func TestWalksThroughAChangingDirectoryAreCurrent(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	source, reader := cluster.GetPath("vancouver-1", "asset"), cluster.GetPath("tokyo-1", "asset")
	harness.RequireNoError(t, os.Mkdir(source, 0o755))
	for version := range 6 {
		name, mode := fmt.Sprint("/v", version), 0o750|fs.FileMode(version/2)
		if _, err := os.Stat(reader + name); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("stat of %q returned %v, expected ENOENT", name, err)
		}
		harness.RequireNoError(t, errors.Join(
			os.Mkdir(source+name+".new", 0o755), os.WriteFile(source+name+".new/file", []byte(name), 0o644), os.Rename(source+name+".new", source+name),
			os.Symlink("."+name, source+"/latest.new"), os.Rename(source+"/latest.new", source+"/latest"),
		))
		if version%2 == 0 {
			harness.RequireNoError(t, os.Chmod(source, mode))
		}
		content, err := os.ReadFile(reader + "/latest/file")
		if harness.RequireNoError(t, err); string(content) != name {
			t.Fatalf("latest/file has %q, expected %q", content, name)
		}
		harness.RequireNoError(t, os.Mkdir(source+name+".other", 0o755))
		_, err = os.Stat(reader + name + "/file")
		expected, sourceErr := os.Stat(source)
		actual, readerErr := os.Stat(reader)
		harness.RequireNoError(t, errors.Join(err, sourceErr, readerErr))
		if !actual.ModTime().Equal(expected.ModTime()) || actual.Mode().Perm() != mode {
			t.Fatalf("tokyo has mtime %v and mode %v, expected %v and %v", actual.ModTime(), actual.Mode().Perm(), expected.ModTime(), mode)
		}
	}
}

func TestPublishScenarioReadsNothingStale(t *testing.T) {
	report := runFailureScenario[bench.PublishReport](t, "publish", "versions", "farm", "--sites", "2", "--duration", "3s")
	for _, name := range []string{"versions: unchanged files", "versions: one publish", "farm: ls -l"} {
		if report.Latencies[name].Succeeded == 0 {
			t.Errorf("got %+v, expected successful calls of %q", report.Latencies, name)
		}
	}
}
