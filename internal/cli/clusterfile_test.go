package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func TestClusterFileIsReplacedAtomicallyAndKeepsItsModeAndLink(t *testing.T) {
	path, linkPath, config := filepath.Join(t.TempDir(), "cluster.toml"), filepath.Join(t.TempDir(), "link"), &cluster.Config{Name: "studio", ShardCount: 1}
	err := errors.Join(addSites(config, []string{"tokyo=127.0.0.1"}), os.WriteFile(path, []byte("previous"), 0o640), os.Symlink(path, linkPath))
	previous, openErr := os.Open(path)
	if err := errors.Join(err, openErr, (&membershipChange{path: linkPath, config: config}).writeClusterFile()); err != nil {
		t.Fatal(err)
	}
	defer previous.Close()
	if content, err := io.ReadAll(previous); string(content) != "previous" {
		t.Errorf("the previous file was overwritten in place: it has %d bytes (error %v)", len(content), err)
	}
	if _, err := cluster.Load(path); err != nil {
		t.Error(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o640 {
		t.Errorf("the file is %v with error %v, expected mode 0640", info, err)
	}
}
