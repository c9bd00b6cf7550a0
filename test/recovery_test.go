package test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	clusterfile "github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// repairOutput is the field repair of "fsck --repair --json".
type repairOutput struct {
	PreLossSnapshots                                         []string `json:"pre_loss_snapshots"`
	Lost, Restored, Rebuilt, Reclaimed, Relinked, Incomplete []string
}

func startRecoveryCluster(t *testing.T, nodeCount uint32) *harness.Cluster {
	topology := buildTopology(3, 1)
	topology.ShardCount = 4
	topology.SetNodeCount(nodeCount)
	topology.SetRTT(0)
	return harness.StartCluster(t, topology)
}

func runSiteRemove(t *testing.T, cluster *harness.Cluster, arguments ...string) ([]byte, error) {
	status := cluster.ReadStatus()
	return harness.Program.RunCommand(t.Context(), append([]string{"site", "remove", "--cluster", status.AdminClusterPath, "--cert", status.AdminCertificatePath}, arguments...)...)
}

func removeSite(t *testing.T, cluster *harness.Cluster, name string) error {
	_, err := runSiteRemove(t, cluster, name, "--accept-loss")
	return err
}

func requireRepair(t *testing.T, cluster *harness.Cluster, mountID string, expected repairOutput) {
	t.Helper()
	output, err := operator.RunJSON[struct{ Repair repairOutput }](t.Context(), harness.Program, "fsck", cluster.GetPath(mountID), "--repair")
	harness.RequireNoError(t, err)
	if difference := cmp.Diff(expected, output.Repair, cmp.Comparer(slices.Equal[[]string])); difference != "" {
		t.Fatalf("the repair differs (-expected +actual):\n%s", difference)
	}
}

// buildRecoveryContent returns more bytes than fit inline, except for the name "small".
func buildRecoveryContent(path string) []byte {
	if filepath.Base(path) == "small" {
		return []byte(path)
	}
	return bytes.Repeat([]byte(path+"\n"), 200_000/len(path))
}

func writeRecoveryFiles(t *testing.T, cluster *harness.Cluster, mountID string, paths ...string) {
	t.Helper()
	for _, path := range paths {
		absolutePath := cluster.GetPath(mountID, path)
		harness.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(absolutePath), 0o750), os.WriteFile(absolutePath, buildRecoveryContent(path), 0o644)))
	}
}

func checkRecoveryFiles(cluster *harness.Cluster, mountID string, paths ...string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, harness.CheckContent(cluster.GetPath(mountID, path), buildRecoveryContent(path)))
	}
	return err
}

// This is the procedure of docs/backup.md.
func TestDestroyedSiteIsRecoveredFromSealedCopies(t *testing.T) {
	cluster := startRecoveryCluster(t, 3)
	london := func(path string) string { return cluster.GetPath("london-1", path) }
	tokyo := func(path string) string { return cluster.GetPath("tokyo-1", path) }
	harness.RequireNoError(t, errors.Join(os.Mkdir(cluster.GetPath("vancouver-1", "shows"), 0o755), os.Mkdir(london("backups"), 0o755)))
	published := []string{"shows/london/published/small", "shows/london/published/maps/large"}
	writeRecoveryFiles(t, cluster, "london-1", slices.Concat(published, []string{"shows/london/work/small", "shows/london/work/large", "shows/london/shot/large", "shows/uncopied/small"})...)
	writeRecoveryFiles(t, cluster, "vancouver-1", "shows/notes") // A save from london would move the directory there.
	cluster.RunCommand("move", london("shows/notes"), "--to", "london", "--wait")
	cluster.RunCommand("move", london("shows/london/shot"), "--to", "tokyo", "--wait")
	cluster.RunCommand("seal", london("shows/london/published"), "--copy-at", "tokyo", "--wait")
	cluster.RunCommand("seal", london("shows/london/work"), "--as", london("backups/monday"), "--copy-at", "tokyo", "--wait")
	cluster.RunCommand("seal", london("shows/uncopied"))
	locked, err := os.OpenFile(london("shows/london/shot/large"), os.O_RDWR, 0)
	harness.RequireNoError(t, err)
	defer locked.Close()
	harness.RequireNoError(t, syscall.Flock(int(locked.Fd()), syscall.LOCK_EX))

	if err := removeSite(t, cluster, "london"); err == nil || !strings.Contains(err.Error(), `site "london" is still reachable`) {
		t.Fatalf("the removal of a running site gave %v", err)
	}
	cluster.RunSimCommand("site", "destroy", "london")
	harness.RequireNoError(t, errors.Join(removeSite(t, cluster, "london"), removeSite(t, cluster, "london")))
	// London had a pin on this directory, and a lock on this file.
	harness.RequireNoError(t, os.Chmod(tokyo("shows"), 0o775))
	relocked, err := os.Open(tokyo("shows/london/shot/large"))
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, errors.Join(syscall.Flock(int(relocked.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), relocked.Close()))

	requireRepair(t, cluster, "tokyo-1", repairOutput{
		Lost: []string{"/shows/notes", "/shows/uncopied"}, Rebuilt: []string{"/backups", "/shows/london"},
		Restored: []string{"/backups/monday", "/shows/london/published"},
	})
	requireRepair(t, cluster, "vancouver-1", repairOutput{})
	cluster.RequireCleanAudit("vancouver-1")
	if checkOutput(cluster, "(removed)", "where", "-r", tokyo("backups/monday")) == nil {
		t.Error("where lists bytes of a tree with a copy at the removed site")
	}
	if info, err := os.Stat(tokyo("shows/london")); err != nil || info.Mode().Perm() != 0o750 {
		t.Errorf("the rebuilt directory has %v and error %v, expected mode 0750", info, err)
	}
	if _, err := os.Stat(tokyo("shows/london/work")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the lost directory gives %v, expected ENOENT", err)
	}
	writeRecoveryFiles(t, cluster, "tokyo-1", "shows/notes")

	cluster.RunSimCommand("site", "add", "london")
	harness.RequireNoError(t, os.CopyFS(london("shows/london/work"), os.DirFS(london("backups/monday"))))
	cluster.RunCommand("move", london("shows/london/shot"), "--to", "london", "--wait")
	cluster.RunCommand("unseal", london("shows/london/published"))
	cluster.RunSimCommand("down")
	cluster.RunSimCommand("up", "--detach")
	cluster.RunSimCommand("partition", "tokyo", "vancouver,london")
	harness.RequireNoError(t, harness.CheckContent(tokyo("backups/monday/large"), buildRecoveryContent("shows/london/work/large")))
	cluster.RunSimCommand("heal")
	cluster.RequireCleanAudit("tokyo-1")
	for _, mountID := range []string{"vancouver-1", "tokyo-1", "london-1"} {
		harness.RequireNoError(t, checkRecoveryFiles(cluster, mountID, slices.Concat(published, []string{"shows/london/work/small", "shows/london/work/large", "shows/london/shot/large", "shows/notes"})...))
	}
	harness.RequireNoError(t, errors.Join(os.RemoveAll(tokyo("shows/london")), os.Rename(tokyo("backups"), tokyo("archive"))))
	cluster.RequireCleanAudit("london-1")
}

func TestLostRootIsRebuiltAndItsSiteCannotReturn(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	writeRecoveryFiles(t, cluster, "vancouver-1", "lost/small", "a/b/kept/small", "a/b/large")
	writeRecoveryFiles(t, cluster, "london-1", "london/large")
	cluster.RunCommand("move", cluster.GetPath("tokyo-1", "a/b/kept"), "--to", "tokyo", "--wait")
	cluster.RunCommand("move", cluster.GetPath("london-1", "a/b/large"), "--to", "london", "--wait")
	harness.RequireNoError(t, cluster.ControlProcess(sim.KindNode, "vancouver-1", sim.ActionKill))
	harness.RequireNoError(t, removeSite(t, cluster, "vancouver"))
	cluster.RunSimCommand("down")
	cluster.RunSimCommand("up", "--detach")

	requireRepair(t, cluster, "london-1", repairOutput{Rebuilt: []string{"/", "/a", "/a/b"}})
	cluster.RunSimCommand("node", "start", "vancouver-1")
	cluster.RunSimCommand("mount", "start", "vancouver-1")
	const cause = "vancouver was removed from the cluster"
	harness.WaitUntil(t, "the removed site stops serving", func() error {
		log, err := os.ReadFile(filepath.Join(cluster.Directory.GetLogDirectory(), "node-vancouver-1.log"))
		if _, readErr := os.ReadFile(cluster.GetPath("vancouver-1", "lost/small")); !strings.Contains(string(log), cause) || !errors.Is(readErr, syscall.EHOSTUNREACH) {
			return errors.Join(err, fmt.Errorf("a read gives %w, or the log lacks %q", readErr, cause))
		}
		return nil
	})
	writeRecoveryFiles(t, cluster, "tokyo-1", "lost")
	for _, mountID := range []string{"tokyo-1", "london-1"} {
		harness.RequireNoError(t, checkRecoveryFiles(cluster, mountID, "lost", "a/b/kept/small", "a/b/large", "london/large"))
	}
	harness.RequireNoError(t, os.RemoveAll(cluster.GetPath("london-1", "a")))
	cluster.RequireCleanAudit("tokyo-1")
}

// A move takes the extents of a file's first 256 MiB along. The others follow, which takes minutes on this link.
func TestExtentsOfRemovedSiteAreListedAndNeverReadAsZeros(t *testing.T) {
	const offset = 300 << 20
	cluster, head := startRecoveryCluster(t, 1), buildRecoveryContent("large")
	contents := map[int64][]byte{0: head, offset: bytes.Repeat(head, 80)}
	names := []string{"shot/cached", "shot/large"}
	harness.RequireNoError(t, os.Mkdir(cluster.GetPath("london-1", "shot"), 0o755))
	for _, name := range names {
		file, err := os.Create(cluster.GetPath("london-1", name))
		harness.RequireNoError(t, err)
		for offset, content := range contents {
			_, err = file.WriteAt(content, offset)
			harness.RequireNoError(t, err)
		}
		harness.RequireNoError(t, file.Close())
	}
	checkRange := func(mountID, name string, offset int64) error {
		file, err := os.Open(cluster.GetPath(mountID, "shot/"+name))
		harness.RequireNoError(t, err)
		defer file.Close()
		actual := make([]byte, len(contents[offset]))
		length, err := file.ReadAt(actual, offset)
		if !bytes.Equal(actual[:length], contents[offset][:length]) {
			t.Fatalf("%s has other bytes at offset %d", name, offset)
		}
		return err
	}
	harness.RequireNoError(t, os.Link(cluster.GetPath("london-1", "shot/large"), cluster.GetPath("london-1", "shot/link")))
	cluster.RunCommand("prefetch", cluster.GetPath("tokyo-1", "shot/cached"), "--wait")
	cluster.RunSimCommand("link", "vancouver", "london", "--mbit", "2")
	cluster.RunCommand("move", cluster.GetPath("london-1", "shot"), "--to", "vancouver")
	for _, name := range append(names, "shot") {
		harness.WaitUntil(t, "vancouver owns "+name, func() error {
			return checkOutput(cluster, `"owner": "vancouver"`, "where", cluster.GetPath("vancouver-1", name), "--json")
		})
	}
	cluster.RunSimCommand("site", "destroy", "london")
	const label = "has bytes only at the site: "
	losses := listRefusedLosses(t, cluster, "--accept-loss")
	expectedLosses := []string{label + `"/shot/cached"`, label + `"/shot/large"`, label + `"/shot/link"`}
	if len(losses) < len(expectedLosses) { // The copy that was in progress continues from tokyo's cache, and can end before the scan.
		expectedLosses = expectedLosses[1:]
		location, err := harness.Program.LocateSubtree(t.Context(), cluster.GetPath("vancouver-1", "shot/cached"))
		if err != nil || !location.HasAllBytesAt("vancouver") {
			t.Fatalf("the list %q omits shot/cached, whose location is %+v with error %v", losses, location, err)
		}
	}
	if !slices.Equal(losses, expectedLosses) {
		t.Fatalf("got the list %q, expected %q", losses, expectedLosses)
	}
	harness.RequireNoError(t, removeSite(t, cluster, "london"))

	requireRepair(t, cluster, "tokyo-1", repairOutput{Incomplete: []string{"/shot/large", "/shot/link"}})
	cluster.RunCommand("move", cluster.GetPath("tokyo-1", "shot/large"), "--to", "tokyo", "--wait")
	harness.RequireNoError(t, errors.Join(checkRange("vancouver-1", "cached", offset), checkRange("vancouver-1", "large", 0)))
	if err := checkRange("vancouver-1", "large", offset); !errors.Is(err, syscall.EIO) {
		t.Errorf("a read of the lost extent gives %v, expected EIO", err)
	}
	cluster.RequireCleanAudit("tokyo-1")
}

func TestTwoLostSitesAreRemovedTogether(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	writeRecoveryFiles(t, cluster, "london-1", "london/small")
	writeRecoveryFiles(t, cluster, "tokyo-1", "tokyo/small")
	writeRecoveryFiles(t, cluster, "vancouver-1", "tokyo/kept/small")
	cluster.RunCommand("move", cluster.GetPath("vancouver-1", "tokyo/kept"), "--to", "vancouver", "--wait")
	requireRepair(t, cluster, "vancouver-1", repairOutput{})
	cluster.RunSimCommand("site", "destroy", "london")
	cluster.RunSimCommand("site", "destroy", "tokyo")
	for names, expected := range map[string]string{
		"london": `site "tokyo" must take part`, "paris": `unknown site "paris"`, "london,tokyo,vancouver": "no site left",
	} {
		if err := removeSite(t, cluster, names); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("the removal of %s gave %v, expected %q", names, err, expected)
		}
	}
	if _, err := harness.Program.RunCommand(t.Context(), "fsck", cluster.GetPath("vancouver-1"), "--repair"); err == nil || !strings.Contains(err.Error(), "roamfs site remove") {
		t.Fatalf("a repair before the removal gave %v", err)
	}
	harness.RequireNoError(t, removeSite(t, cluster, "london,tokyo"))
	requireRepair(t, cluster, "vancouver-1", repairOutput{Lost: []string{"/london"}, Rebuilt: []string{"/tokyo"}})

	status := cluster.ReadStatus()
	config, err := clusterfile.Load(status.AdminClusterPath)
	harness.RequireNoError(t, err)
	cluster.RunCommand("site", "add", "london="+config.GetRemovedSite(3).Nodes[0].Address, "--cluster", status.AdminClusterPath, "--cert", status.AdminCertificatePath)
	cluster.RunSimCommand("site", "add", "london")
	harness.RequireNoError(t, checkRecoveryFiles(cluster, "london-1", "tokyo/kept/small"))
	if config, err = clusterfile.Load(status.AdminClusterPath); err != nil || !slices.Equal(config.GetSiteNumbers(), []uint32{1, 4}) {
		t.Errorf("the cluster file has %+v and error %v, expected the sites 1 and 4", config, err)
	}
}

func TestRepairListsNoIncompleteTreeWhileACacheNodeIsDown(t *testing.T) {
	cluster := startRecoveryCluster(t, 3)
	treePath := cluster.GetPath("tokyo-1", "shot")
	harness.RequireNoError(t, os.Mkdir(treePath, 0o755))
	// A given node caches none of 48 extents with a probability below 1e-8.
	var paths []string
	for index := range 48 {
		paths = append(paths, fmt.Sprint("shot/frames/", index))
	}
	writeRecoveryFiles(t, cluster, "london-1", paths...)
	cluster.RunCommand("seal", treePath)
	cluster.RunCommand("prefetch", treePath, "--wait")
	cluster.RunSimCommand("node", "pause", "tokyo-2")
	cluster.RunSimCommand("site", "destroy", "london")
	harness.WaitUntil(t, "tokyo has leaders, and london is removed", func() error { return removeSite(t, cluster, "london") })

	_, err := harness.Program.RunCommand(t.Context(), "fsck", treePath, "--repair", "--json")
	if err == nil || !strings.Contains(err.Error(), `"tokyo-2"`) || strings.Contains(err.Error(), "incomplete") {
		t.Fatalf("the repair gave %v, expected an error that names tokyo-2 and no incomplete tree", err)
	}
	cluster.RunSimCommand("node", "resume", "tokyo-2")
	waitForSiteStatus(t, cluster, "tokyo", "the site is healthy", isHealthy)
	requireRepair(t, cluster, "tokyo-1", repairOutput{})
	harness.RequireNoError(t, checkRecoveryFiles(cluster, "vancouver-1", paths...))
	if checkOutput(cluster, "london", "where", "-r", treePath) == nil {
		t.Error("where lists bytes of the recovered tree at the removed site")
	}
}
