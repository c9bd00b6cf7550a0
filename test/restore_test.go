package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestBackupIsRestoredAtAllSitesOrServesNothing(t *testing.T) {
	cluster, backupDirectory := harness.NewCluster(t), t.TempDir()
	dataDirectory := filepath.Join(string(cluster.Directory), "data")
	restoreSite := func(site string) {
		path, backupPath := filepath.Join(dataDirectory, site+"-1"), filepath.Join(backupDirectory, site+"-1")
		harness.RequireNoError(t, errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(backupPath))))
	}
	vancouverPath, tokyoPath := cluster.GetPath("vancouver-1", "file"), cluster.GetPath("tokyo-1", "file")
	cluster.RunSimCommand("up", "--detach", "--sites", "2", "--nodes-per-site", "1", "--shards", "2")
	adminClusterPath := cluster.ReadStatus().AdminClusterPath
	harness.RequireNoError(t, saveFile(vancouverPath, []byte("version 1")))
	cluster.RunSimCommand("down")
	harness.RequireNoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
	cluster.RunSimCommand("up", "--detach")
	cluster.RunCommand("move", tokyoPath, "--to", "tokyo", "--wait")
	harness.RequireNoError(t, os.WriteFile(tokyoPath, []byte("version 2"), 0o644))
	cluster.RunSimCommand("down")

	restoreSite("vancouver")
	cluster.RunSimCommand("up", "--detach")
	if content, err := os.ReadFile(vancouverPath); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("the restored site returned %q and error %v, expected EHOSTUNREACH", content, err)
	}
	const cause = "the disks of vancouver are outdated"
	if status := string(cluster.RunCommand("status", tokyoPath)); !strings.Contains(status, cause) {
		t.Errorf("status lacks %q:\n%s", cause, status)
	}
	harness.WaitUntil(t, "the mount logs the cause", func() error {
		log, err := os.ReadFile(filepath.Join(cluster.Directory.GetLogDirectory(), "mount-vancouver-1.log"))
		if !strings.Contains(string(log), cause) {
			return errors.Join(err, fmt.Errorf("the log lacks %q", cause))
		}
		return nil
	})
	harness.RequireNoError(t, harness.CheckContent(tokyoPath, []byte("version 2")))
	cluster.RunSimCommand("down")

	restoreSite("vancouver")
	restoreSite("tokyo")
	cluster.RunCommand("generation", "begin", filepath.Join(dataDirectory, "vancouver-1"), "--cluster", adminClusterPath)
	cluster.RunCommand("generation", "join", filepath.Join(dataDirectory, "tokyo-1"), "--cluster", adminClusterPath)
	cluster.RunSimCommand("up", "--detach")
	harness.RequireNoError(t, errors.Join(harness.CheckContent(vancouverPath, []byte("version 1")), harness.CheckContent(tokyoPath, []byte("version 1"))))
	cluster.RequireCleanAudit("tokyo-1")
}
