package multiraft

import (
	"os"
	"path/filepath"
	"testing"
)

func requireNoError(test testing.TB, err error) {
	test.Helper()
	if err != nil {
		test.Fatal(err)
	}
}

func (site *testSite) getIncarnation(node uint32) uint64 {
	return site.running[node].Load().host.GetStatus().Incarnation
}

func TestRowsSurviveFailoverAndSiteRestart(t *testing.T) {
	t.Parallel()
	site := startSite(t, 3, 3)
	site.commitRows(0, 10, 100)
	site.stopNodes(1)
	site.commitRows(10, 20, 100)
	site.stopNodes(2, 3)
	site.startNodes(1, 2)
	site.commitRows(20, 30, 100)
	site.startNodes(3)
	for _, node := range site.nodes {
		site.waitForRows(node, 30)
		if incarnation := site.getIncarnation(node); incarnation != 1 {
			t.Errorf("node %d has incarnation %d after a restart, expected 1", node, incarnation)
		}
	}
}

func TestSingleNodeSite(t *testing.T) {
	t.Parallel()
	site := startSite(t, 1, 2)
	site.commitRows(0, 5, 100)
	site.stopNodes(1)
	site.startNodes(1)
	site.commitRows(5, 10, 100)
	site.waitForRows(1, 10)
}

func TestNodeWithDamagedDiskRejoins(t *testing.T) {
	t.Parallel()
	// Each case replaces one directory, with an earlier copy or with nothing.
	for name, damage := range map[string]struct {
		path         string
		isRolledBack bool
	}{
		"empty disk": {".", false}, "old disk": {".", true}, "no log": {"log", false}, "old log": {"log", true}, "no state": {"state", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := startSite(t, 3, 2)
			site.commitRows(0, 3, 100)
			site.waitForRows(1, 3)
			site.stopNodes(1)
			path, backupPath := filepath.Join(site.getDirectory(1), damage.path), filepath.Join(t.TempDir(), "backup")
			requireNoError(t, os.CopyFS(backupPath, os.DirFS(path)))
			site.startNodes(1)
			site.stopNodes(3) // Node 1 must acknowledge the next rows.
			site.commitRows(3, 8, 300<<10)
			site.startNodes(3)
			site.stopNodes(1)
			requireNoError(t, os.RemoveAll(path))
			if damage.isRolledBack {
				requireNoError(t, os.Rename(backupPath, path))
			}
			site.startNodes(1)
			site.waitForVoter(1)
			if site.getIncarnation(1) <= 1 {
				t.Error("node 1 kept its incarnation")
			}
			site.stopNodes(1, 2)
			site.startNodes(1)
			site.commitRows(8, 9, 100)
			site.waitForRows(1, 9)
		})
	}
}

func TestReplicaMovesToAnotherNode(t *testing.T) {
	t.Parallel()
	site := startSite(t, 4, 1)
	site.commitRows(0, 10, 300<<10)
	for _, node := range site.nodes {
		site.running[node].Load().host.SetPlacement(0, []uint32{4, 2, 3})
	}
	site.waitForVoter(4)
	site.waitForRows(1, 0)
	site.stopNodes(1, 2)
	site.commitRows(10, 11, 100)
	site.waitForRows(4, 11)
}

func TestLargeCommandsReachLaggingFollowerAndLogIsTrimmed(t *testing.T) {
	t.Parallel()
	site := startSite(t, 3, 1)
	site.commitRows(0, 1, 100)
	site.stopNodes(3)
	site.commitRows(1, 2, 64<<20)
	site.startNodes(3)
	site.waitForRows(3, 2)
	waitUntil(t, "the first log segment is released", func() bool {
		site.commitRows(2, 3, 4<<20)
		paths, err := filepath.Glob(filepath.Join(site.getDirectory(3), "log", "0000000000000001-*"))
		requireNoError(t, err)
		return len(paths) == 0
	})
	site.stopNodes(1, 2, 3)
	site.startNodes(1, 2, 3)
	site.commitRows(3, 4, 100)
	site.waitForRows(3, 4)
}
