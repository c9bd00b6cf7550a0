package test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

var fixtureOutput = flag.String("fixture-output", "", "path at which TestNewFixtureOpensWhole keeps its archive")

const (
	manifestName = "manifest.json"
	// fixtureShot belongs to tokyo, which pins its ancestors at vancouver.
	fixtureShot = "show/sequence/shot"
)

// storedFile is what a later version must find at one path of a stored cluster.
type storedFile struct {
	Inode, LinkCount uint64
	Mode, UID, GID   uint32
	Size             int64
	MtimeNs, CtimeNs int64
	// Content is the SHA-256 of a regular file, or the target of a symbolic link.
	Content   string
	Xattrs    map[string]string
	Placement storedPlacement
}

type storedPlacement struct {
	Owner  string `json:"owner"`
	Epoch  uint64 `json:"epoch"`
	HeldAt string `json:"held_at"`
}

// TestStoredClustersOpenWhole opens the disks that earlier versions wrote. Never change or remove an archive.
func TestStoredClustersOpenWhole(t *testing.T) {
	paths, err := filepath.Glob("testdata/cluster-*.tar.gz")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no stored cluster (error %v)", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { verifyStoredCluster(t, path) })
	}
}

// TestNewFixtureOpensWhole stores a cluster whose first half of the files is in the databases, after
// a clean stop, and whose second half is only in the Raft logs, after a kill.
func TestNewFixtureOpensWhole(t *testing.T) {
	cluster, archivePath := harness.NewCluster(t), *fixtureOutput
	if archivePath == "" {
		archivePath = t.TempDir() + "/cluster.tar.gz"
	}
	for index, name := range []string{"flushed", "logged"} {
		cluster.RunSimCommand("up", "--detach", "--sites", "2", "--shards", "4")
		cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "2ms")
		writeFixtureFiles(t, cluster.GetPath("vancouver-1", "show", name))
		writeFixtureFiles(t, cluster.GetPath("vancouver-1", fixtureShot, name))
		writeFixtureFiles(t, cluster.GetPath("tokyo-1", fixtureShot, name, "born at tokyo"))
		cluster.RunCommand("hold", cluster.GetPath("vancouver-1", "show", name), "--at", "vancouver")
		cluster.RunCommand("move", cluster.GetPath("vancouver-1", fixtureShot), "--to", "tokyo", "--wait")
		cluster.RequireCleanAudit("vancouver-1")
		if index == 0 {
			cluster.RunSimCommand("down")
		}
	}
	manifest, err := json.MarshalIndent(describeTree(t, cluster.GetPath("vancouver-1", "show")), "", "\t")
	harness.RequireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(string(cluster.Directory), manifestName), manifest, 0o644),
		syscall.Kill(cluster.ReadStatus().PID, syscall.SIGKILL), cluster.Stop()))
	_, err = runProgram(t.Context(), "", "tar", "--sparse", "-czf", archivePath, "-C", string(cluster.Directory), "data", "topology.toml", manifestName)
	harness.RequireNoError(t, err)
	verifyStoredCluster(t, archivePath)
}

// buildFixtureContent returns bytes that compress well and differ in every 4 KiB.
func buildFixtureContent(label string, length int) (content []byte) {
	for len(content) < length {
		content = fmt.Appendf(content, "%-4095s\n", fmt.Sprint(label, " ", len(content)))
	}
	return content[:length]
}

// writeFixtureFiles creates each kind of file in directory, in which every user may write.
func writeFixtureFiles(t *testing.T, directory string) {
	getPath := func(name string) string { return filepath.Join(directory, name) }
	harness.RequireNoError(t, errors.Join(os.MkdirAll(getPath("empty directory"), 0o755), unix.Chmod(directory, 0o2777)))
	for name, length := range map[string]int{"empty": 0, "inline": 5000, "extent": 200_000, "overwritten": 300_000, "sparse": 100, "removed": 100_000, "old name": 10} {
		harness.RequireNoError(t, os.WriteFile(getPath(name), buildFixtureContent(getPath(name), length), 0o644))
	}
	for name, offset := range map[string]int{"overwritten": 70_001, "sparse": 40 << 20} {
		file := openTestFile(t, getPath(name), os.O_WRONLY)
		harness.RequireNoError(t, errors.Join(writeAt(file, buildFixtureContent("later", 80_000), offset), file.Close()))
	}
	harness.RequireNoError(t, errors.Join(
		os.Truncate(getPath("sparse"), 48<<20), os.Remove(getPath("removed")), os.Rename(getPath("old name"), getPath("新しい名前")),
		os.Link(getPath("extent"), getPath("hard link")), os.Symlink("../missing target", getPath("symbolic link")), unix.Mkfifo(getPath("fifo"), 0o644),
		unix.Setxattr(getPath("inline"), "user.status", []byte("approved\x00"), 0), unix.Setxattr(directory, "user.show", []byte("alpha"), 0),
		os.Chtimes(getPath("inline"), time.Time{}, time.Unix(1_000_000_000, 123_456_789))))
}

// describeTree returns the files at and below root, by relative path.
func describeTree(t *testing.T, root string) map[string]storedFile {
	files := map[string]storedFile{}
	harness.RequireNoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			files["."+strings.TrimPrefix(path, root)], err = describeFile(t, path)
		}
		return err
	}))
	return files
}

func describeFile(t *testing.T, path string) (file storedFile, err error) {
	var status unix.Stat_t
	harness.RequireNoError(t, unix.Lstat(path, &status))
	file = storedFile{
		Inode: status.Ino, LinkCount: uint64(status.Nlink), //nolint:unconvert // Nlink has 32 bits on arm64.
		Mode: status.Mode, UID: status.Uid, GID: status.Gid, Size: status.Size, MtimeNs: status.Mtim.Nano(), CtimeNs: status.Ctim.Nano(),
	}
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFLNK:
		file.Content, err = os.Readlink(path)
		return file, err
	case unix.S_IFREG:
		content, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		file.Content = fmt.Sprintf("%x", sha256.Sum256(content))
	}
	file.Xattrs = readXattrs(t, path)
	file.Placement, err = operator.RunJSON[storedPlacement](t.Context(), harness.Program, "where", path)
	return file, err
}

func readXattrs(t *testing.T, path string) map[string]string {
	xattrs, names, value := map[string]string{}, make([]byte, 4096), make([]byte, 4096)
	length, err := unix.Listxattr(path, names)
	harness.RequireNoError(t, err)
	for name := range bytes.FieldsFuncSeq(names[:length], func(character rune) bool { return character == 0 }) {
		length, err := unix.Getxattr(path, string(name), value)
		harness.RequireNoError(t, err)
		xattrs[string(name)] = string(value[:length])
	}
	return xattrs
}

// verifyStoredCluster starts the cluster in an archive, compares it with its manifest at both sites,
// and changes it.
func verifyStoredCluster(t *testing.T, archivePath string) {
	cluster := harness.NewCluster(t)
	_, err := runProgram(t.Context(), "", "tar", "--no-same-owner", "-xzf", archivePath, "-C", string(cluster.Directory))
	harness.RequireNoError(t, err)
	var expected map[string]storedFile
	manifest, err := os.ReadFile(filepath.Join(string(cluster.Directory), manifestName))
	harness.RequireNoError(t, errors.Join(err, json.Unmarshal(manifest, &expected)))
	// The archive lacks its certificate authority, so the simulation creates another.
	identityPaths, err := filepath.Glob(filepath.Join(string(cluster.Directory), "data/*/identity.json"))
	for _, path := range identityPaths {
		content, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, os.WriteFile(path, regexp.MustCompile(`,"authority":"\w*"`).ReplaceAll(content, nil), 0o600))
	}
	harness.RequireNoError(t, err)
	cluster.RunSimCommand("up", "--detach")
	// From version 3 on, a site knows that these are copies of killed nodes.
	if name := filepath.Base(archivePath); name != "cluster-v1.tar.gz" && name != "cluster-v2.tar.gz" {
		status := cluster.ReadStatus()
		for _, site := range []string{"vancouver", "tokyo"} {
			cluster.RunCommand("site", "accept-disks", site, "--cluster", status.AdminClusterPath, "--cert", status.AdminCertificatePath)
		}
		harness.RequireNoError(t, retryRefusals(func() error { _, err := os.ReadDir(cluster.GetPath("tokyo-1")); return err }))
	}

	// Only pins let tokyo walk to its shot during a partition.
	cluster.RunSimCommand("partition", "vancouver", "tokyo")
	_, err = os.ReadFile(cluster.GetPath("tokyo-1", fixtureShot, "flushed/extent"))
	harness.RequireNoError(t, err)
	cluster.RunSimCommand("heal")
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "2ms")
	harness.RequireNoError(t, retryRefusals(func() error { _, err := os.ReadDir(cluster.GetPath("tokyo-1")); return err }))
	harness.RequireNoError(t, retryRefusals(func() error { _, err := os.ReadDir(cluster.GetPath("vancouver-1", fixtureShot)); return err }))

	for _, mountID := range []string{"vancouver-1", "tokyo-1"} {
		if difference := cmp.Diff(expected, describeTree(t, cluster.GetPath(mountID, "show"))); difference != "" {
			t.Fatalf("%s differs from the manifest (-expected +actual):\n%s", mountID, difference)
		}
	}
	content, newPath := generateContent(1, 100_000), fixtureShot+"/logged/new"
	harness.RequireNoError(t, saveFile(cluster.GetPath("tokyo-1", newPath), content))
	harness.RequireNoError(t, harness.CheckContent(cluster.GetPath("vancouver-1", newPath), content))
	cluster.RequireCleanAudit("tokyo-1")
}
