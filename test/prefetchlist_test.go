package test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// library is the content of incompressible files that vancouver owns, by path within a mount.
type library map[string][]byte

// writeLibrary writes fileCount files below directory, whose lengths cycle through lengths.
func writeLibrary(t *testing.T, cluster *harness.Cluster, directory string, fileCount int, lengths ...int) library {
	t.Helper()
	files := library{}
	for index := range fileCount {
		content := make([]byte, lengths[index%len(lengths)])
		_, _ = rand.Read(content) // It never fails.
		files[fmt.Sprintf("%s/%d/file %d", directory, index%7, index)] = content
	}
	harness.RequireNoError(t, files.visitFiles(cluster, "vancouver-1", func(path string, content []byte) error {
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
	}))
	cluster.RunCommand("hold", cluster.GetPath("vancouver-1", directory), "--at", "vancouver")
	return files
}

func (files library) visitFiles(cluster *harness.Cluster, mountID string, visit func(path string, content []byte) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for path, content := range files {
		group.Go(func() error { return visit(cluster.GetPath(mountID, path), content) })
	}
	return group.Wait()
}

func (files library) countBytes() (byteCount int64) {
	for _, content := range files {
		byteCount += int64(len(content))
	}
	return byteCount
}

// requireCached reads files, and fails if the link carries more than a tenth of their size meanwhile.
func (files library) requireCached(t *testing.T, cluster *harness.Cluster, mountID string) {
	t.Helper()
	startBytes := countWANBytes(cluster)
	harness.RequireNoError(t, files.visitFiles(cluster, mountID, harness.CheckContent))
	if byteCount := countWANBytes(cluster) - startBytes; byteCount > files.countBytes()/10 {
		t.Errorf("reading %d cached bytes moved %d bytes over the link", files.countBytes(), byteCount)
	}
}

func TestPrefetchCopiesListedFiles(t *testing.T) {
	cluster := harness.StartCluster(t, sim.NewTopology(2))
	files := writeLibrary(t, cluster, "library", 140, 20_000, 100_000, 300_000)
	maps.Copy(files, writeLibrary(t, cluster, "sealed", 10, 300_000))
	cluster.RunCommand("seal", cluster.GetPath("vancouver-1", "sealed"), "--wait")
	unlisted := writeLibrary(t, cluster, "unlisted", 20, 1<<20)
	mountPath, outsideLink := cluster.GetPath("tokyo-1"), t.TempDir()+"/studio"
	harness.RequireNoError(t, errors.Join(os.Symlink(mountPath, outsideLink),
		os.Symlink(mountPath, cluster.GetPath("vancouver-1", "absolute")), os.Symlink(".", cluster.GetPath("vancouver-1", "relative"))))
	prefixes := []string{mountPath + "/", "", "./unlisted/../", "absolute/", "relative/", outsideLink + "/"}
	lines := []string{"\uFEFFunlisted", ""}
	for path := range files {
		lines = append(lines, prefixes[len(lines)%len(prefixes)]+path)
	}
	runPrefetch := func(lines ...string) (string, error) {
		command := exec.CommandContext(t.Context(), string(harness.Program), "prefetch", "--files-from", "-", "--wait")
		command.Dir, command.Stdin = mountPath, strings.NewReader(strings.Join(lines, "\r\n"))
		output, err := command.CombinedOutput()
		return string(output), err
	}

	startBytes := countWANBytes(cluster)
	output, err := runPrefetch(append(lines, "library/missing", lines[2], "/dev/null")...)
	for _, expected := range []string{"2 of 153 listed paths", `"library/missing": no such file`, `"/dev/null": not inside a roamfs mount`} {
		if err == nil || !strings.Contains(output, expected) {
			t.Errorf("prefetch returned %v and wrote %q, expected a failure with %q", err, output, expected)
		}
	}
	if byteCount := countWANBytes(cluster) - startBytes; byteCount < files.countBytes() || byteCount > files.countBytes()+unlisted.countBytes()/4 {
		t.Errorf("the link carried %d bytes for a list of %d bytes", byteCount, files.countBytes())
	}
	files.requireCached(t, cluster, "tokyo-1")
	if output, err := runPrefetch(lines...); err != nil || !strings.Contains(output, "151 fragments") {
		t.Errorf("prefetch returned %v and wrote %q, expected 151 fragments", err, output)
	}
}
