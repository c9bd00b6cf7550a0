package test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// TestScrubberStopsANodeWithADamagedIndex changes a block that is in the node's block cache, so that no request reads it.
func TestScrubberStopsANodeWithADamagedIndex(t *testing.T) {
	const node = "vancouver-1"
	topology := buildTopology(1, 1)
	topology.ScrubPause.Duration = time.Second
	cluster := harness.StartCluster(t, topology)
	harness.RequireNoError(t, saveFile(cluster.GetPath(node, "file"), generateContent(0, 100_000)))
	cluster.RunSimCommand("down")
	cluster.StartProcesses(topology) // The start flushes the index.
	waitForSiteStatus(t, cluster, "vancouver", "the site is healthy", isHealthy)
	paths, err := filepath.Glob(cluster.Directory.GetDataDirectory(node) + "/extents/index/*.sst")
	harness.RequireNoError(t, err)
	for _, path := range paths {
		harness.RequireNoError(t, writeAt(openTestFile(t, path, os.O_WRONLY), []byte("damage"), 10))
	}
	waitForSiteStatus(t, cluster, "vancouver", node+" has exited", func(site admin.SiteStatus) bool { return site.Nodes[0].State == "down" })
	log, err := os.ReadFile(filepath.Join(cluster.Directory.GetLogDirectory(), "node-"+node+".log"))
	harness.RequireNoError(t, err)
	if !regexp.MustCompile(`extent index: .*\.sst.*` + regexp.QuoteMeta(diskio.ErrDamaged.Error())).Match(log) {
		t.Errorf("the log of %s has no line with the damaged file and the remedy", node)
	}
}

func TestDamagedFilesStopANodeWithARemedy(t *testing.T) {
	const node = "vancouver-1"
	cluster := harness.StartCluster(t, buildTopology(1, 1))
	path, content := cluster.GetPath(node, "file"), bytes.Repeat([]byte("saved"), 100_000)
	harness.RequireNoError(t, os.WriteFile(path, content, 0o644))
	cluster.RunSimCommand("node", "kill", node)
	dataDirectory := cluster.Directory.GetDataDirectory(node)
	privatePrefix := filepath.Join(dataDirectory, "..", "..", "private", "node-"+node)

	for _, pattern := range []string{"identity.json", "raft/state/*.sst", "raft/state/MANIFEST-*", "extents/index/MANIFEST-*"} {
		damagedDirectory := t.TempDir()
		harness.RequireNoError(t, os.CopyFS(damagedDirectory, os.DirFS(dataDirectory)))
		paths, err := filepath.Glob(filepath.Join(damagedDirectory, pattern))
		if len(paths) == 0 {
			t.Fatalf("no file matches %q (error %v)", pattern, err)
		}
		for _, path := range paths {
			info, err := os.Stat(path)
			harness.RequireNoError(t, err)
			harness.RequireNoError(t, os.WriteFile(path, bytes.Repeat([]byte{0xa5}, int(info.Size())), 0o600))
		}
		command := exec.CommandContext(t.Context(), string(harness.Program), "node", "--name", node, "--data", damagedDirectory,
			"--cluster", privatePrefix+".toml", "--cert", privatePrefix+".pem", "--log-level", "error")
		output, _ := command.CombinedOutput()
		if text := string(output); command.ProcessState.ExitCode() != 1 || strings.Count(text, "\n") != 1 || !strings.Contains(text, diskio.ErrDamaged.Error()) {
			t.Errorf("with damaged %s the node ended with %v and printed %q, expected status 1 and one line with the remedy", pattern, command.ProcessState, text)
		}
	}

	harness.RequireNoError(t, os.Rename(dataDirectory, dataDirectory+".damaged"))
	cluster.RunSimCommand("node", "start", node)
	waitForSiteStatus(t, cluster, "vancouver", node+" is rebuilt", isFullyReplicated)
	restartMounts(t, cluster, node)
	harness.RequireNoError(t, harness.CheckContent(path, content))
}
