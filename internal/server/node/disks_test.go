package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/fsck"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const diskCount = 3

// useDisks makes the data directory of a test node its metadata directory, and gives it diskCount disks beside that.
func useDisks(_ uint32, config *node.Config) {
	disks := listDiskPaths(config.DataDirectory)
	config.MetadataDirectory, config.DataDirectory, config.MoreDataDirectories = config.DataDirectory, disks[0], disks[1:]
}

func listDiskPaths(metadataDirectory string) (paths []string) {
	for index := range diskCount {
		paths = append(paths, fmt.Sprint(metadataDirectory, "-disk", index))
	}
	return paths
}

func (test *placementTest) saveWatchedFiles(count int) {
	test.files = test.mount.saveFiles(test.t, count)
	for _, file := range test.files {
		inode, err := test.mount.getInode(file)
		requireNoError(test.t, err)
		test.claims = append(test.claims, &pb.ExtentClaim{Extent: inode.Slices[0].Extent, File: file})
	}
	waitUntilFullyReplicated(test.t, test.Cluster, len(test.files))
}

// waitForDisks returns the status of a node once it is up, offlineCount of its disks are offline, and it has no repair left.
func (test *placementTest) waitForDisks(number uint32, offlineCount int) (status admin.NodeStatus) {
	test.t.Helper()
	test.WaitUntil(fmt.Sprintf("node %d has %d offline disks and all its replicas", number, offlineCount), func() bool {
		status = getNodeStatus(test.t, test.Cluster, number)
		offline := slices.DeleteFunc(slices.Clone(status.Disks), func(disk admin.DiskStatus) bool { return disk.State == admin.DiskOnline })
		isMissing := slices.ContainsFunc(status.Disks, func(disk admin.DiskStatus) bool { return disk.MissingBytes > 0 })
		return status.State == "up" && len(offline) == offlineCount && !isMissing && status.QueuedRepairCount == 0
	})
	return status
}

func (test *placementTest) getMetrics(number uint32) string {
	response := httptest.NewRecorder()
	test.GetNode(number).NewMetricsHandler().ServeHTTP(response, httptest.NewRequest("GET", "/metrics", nil))
	return response.Body.String()
}

func TestNodeWithAFailedDiskCopiesOnlyItsReplicas(t *testing.T) {
	t.Parallel()
	test := &placementTest{t: t, Cluster: testcluster.Start(t, testcluster.Options{ConfigureNode: useDisks})}
	test.mount = newTestMount(test.Cluster, 1)
	test.saveWatchedFiles(60)
	before, path := test.waitForDisks(1, 0), listDiskPaths(test.GetDataDirectory(1))[1]
	stopAbsenceCheck := test.watchClaims(test.newAbsenceCheck(3))
	defer stopAbsenceCheck()
	countRepairs := func() (count uint64) {
		_, text, _ := strings.Cut(test.getMetrics(1), "\nroamfs_extent_repaired_total ")
		_, err := fmt.Sscan(text, &count)
		requireNoError(t, err)
		return count
	}
	maxRepairCount := countRepairs() + before.Disks[1].ExtentBytes/(before.ExtentBytes/uint64(len(test.claims))) + 1

	requireNoError(t, os.Rename(path, path+".failed"))
	if after := test.waitForDisks(1, 1); after.ExtentBytes != before.ExtentBytes || after.Disks[1].Path != path || after.Disks[1].Error == "" {
		t.Fatalf("the status is %+v, expected %d bytes and an error of %q", after, before.ExtentBytes, path)
	}
	if expected := fmt.Sprintf("roamfs_disk_online{disk=%q} 0\n", path); !strings.Contains(test.getMetrics(1), expected) || countRepairs() > maxRepairCount {
		t.Fatalf("the metrics lack %q, or show more than %d repairs:\n%s", expected, maxRepairCount, test.getMetrics(1))
	}
	waitUntilFullyReplicated(t, test.Cluster, len(test.files))
	if report, err := fsck.Run(t.Context(), test.Admin, fsck.Options{}); err != nil || len(report.DiskProblems) != 1 || !strings.Contains(report.DiskProblems[0], path) {
		t.Fatalf("fsck returns %+v, %v, expected a problem of %q", report, err, path)
	}
	requireNoError(t, os.Mkdir(path, 0o700))
	test.waitForDisks(1, 0)
	test.mount.verifyFiles(t, test.files)
}

// TestOfflineDiskProvesNothingAbsent takes out all disks of node 1 while no other node can supply their replicas.
func TestOfflineDiskProvesNothingAbsent(t *testing.T) {
	t.Parallel()
	test := &placementTest{t: t, Cluster: testcluster.Start(t, testcluster.Options{ConfigureNode: useDisks})}
	test.mount = newTestMount(test.Cluster, 1)
	test.saveWatchedFiles(20)
	test.StopNode(2)
	test.StopNode(3)
	checkAbsence, paths := test.newAbsenceCheck(1), listDiskPaths(test.GetDataDirectory(1))
	for _, path := range paths {
		requireNoError(t, errors.Join(os.Rename(path, path+".out"), os.Mkdir(path, 0o700)))
	}
	test.WaitUntil("the empty disks are online", func() bool {
		requireNoError(t, checkAbsence(t.Context()))
		return !slices.ContainsFunc(paths, func(path string) bool { _, err := os.Stat(path + "/extents/segments"); return err != nil })
	})
	for range 20 {
		requireNoError(t, checkAbsence(t.Context()))
	}
	readCount := test.readCount.Load()
	for index, path := range paths {
		requireNoError(t, errors.Join(os.Rename(path, path+".empty"), os.Rename(paths[(index+1)%diskCount]+".out", path)))
	}
	test.WaitUntil("the returned disks serve", func() bool {
		requireNoError(t, checkAbsence(t.Context()))
		return test.readCount.Load() > readCount+20
	})
}

func TestLossOfAllDisksOfAnExtentIsReported(t *testing.T) {
	t.Parallel()
	test := &placementTest{t: t, Cluster: testcluster.Start(t, testcluster.Options{ConfigureNode: useDisks})}
	test.mount = newTestMount(test.Cluster, 1)
	test.saveWatchedFiles(10)
	var paths []string
	for number := range uint32(3) {
		paths = append(paths, listDiskPaths(test.GetDataDirectory(number+1))...)
	}
	for _, path := range paths {
		requireNoError(t, os.Rename(path, path+".failed"))
	}
	for number := range uint32(3) {
		test.WaitUntil("each disk is offline", func() bool {
			return !slices.ContainsFunc(getNodeStatus(t, test.Cluster, number+1).Disks, func(disk admin.DiskStatus) bool { return disk.State == admin.DiskOnline })
		})
	}
	for _, path := range paths {
		requireNoError(t, os.Mkdir(path, 0o700))
	}
	test.WaitUntil("status and fsck report the loss", func() bool {
		report, err := fsck.Run(t.Context(), test.Admin, fsck.Options{})
		return err == nil && report.Corrupt == 10 && getNodeStatus(t, test.Cluster, 1).LostExtentCount == 10
	})
}

// TestExistingNodeGetsDisksAndAMetadataDirectory has a single node, which can copy nothing from others and needs no "site accept-disks".
func TestExistingNodeGetsDisksAndAMetadataDirectory(t *testing.T) {
	t.Parallel()
	configure := func(*node.Config) {}
	test := &placementTest{t: t, Cluster: testcluster.Start(t, testcluster.Options{NodesPerSite: 1, ConfigureNode: func(_ uint32, config *node.Config) { configure(config) }})}
	test.mount = newTestMount(test.Cluster, 1)
	first := test.GetDataDirectory(1)
	second, ssd := first+"-second", first+"-ssd"
	for _, step := range []struct {
		metadata string
		disks    []string
	}{{"", []string{first}}, {"", []string{second, first}}, {ssd, []string{first, second}}, {ssd, []string{second, first}}} {
		configure = func(config *node.Config) {
			config.MetadataDirectory, config.DataDirectory, config.MoreDataDirectories = step.metadata, step.disks[0], step.disks[1:]
		}
		test.StopNode(1)
		test.StartNode(1)
		test.WaitUntilHealthy()
		test.mount.verifyFiles(t, test.files)
		test.files = append(test.files, test.mount.saveFiles(t, 40)...)
		status := test.waitForDisks(1, 0)
		if len(status.Disks) != len(step.disks) || slices.ContainsFunc(status.Disks, func(disk admin.DiskStatus) bool { return disk.ExtentBytes == 0 }) {
			t.Fatalf("with %+v the disks are %+v, expected replicas on each", step, status.Disks)
		}
	}
	if entries, err := os.ReadDir(first); err != nil || len(entries) != 1 {
		t.Errorf("the first disk has %v, %v, expected only its extents", entries, err)
	}
}

// replaceDisk replaces the directory at path, if kind says so, by an empty one or by its copy at backup.
func replaceDisk(kind, path, backup string) error {
	switch kind {
	case "empty":
		return errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700))
	case "old":
		return errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(backup)))
	}
	return nil
}

// TestDisksNodesAndRacksFailUnderLoad is TestPlacementChangesKeepAllCopies for nodes with several disks. In each round one disk of each node
// of a rack fails, and the rack then stops during the repairs. Each of its directories returns current, empty or old, while a node of another rack is drained.
func TestDisksNodesAndRacksFailUnderLoad(t *testing.T) {
	t.Parallel()
	const nodeCount = 7
	test := &placementTest{t: t, racks: [][]uint32{{1, 2}, {3, 4}, {5, 6}, {7}}}
	test.Cluster = testcluster.Start(t, testcluster.Options{NodesPerSite: nodeCount, ConfigureNode: useDisks, Configure: func(config *cluster.Config) {
		for index := range config.Sites[0].Nodes {
			config.Sites[0].Nodes[index].Rack = fmt.Sprint("rack-", index/2)
		}
	}})
	test.mount = newTestMount(test.Cluster, 1)
	test.saveWatchedFiles(100)
	test.waitUntilSettled()
	listDirectories := func(number uint32) []string {
		return append(listDiskPaths(test.GetDataDirectory(number)), test.GetDataDirectory(number))
	}
	for number := uint32(1); number <= nodeCount; number++ {
		test.StopNodeGracefully(number)
		for _, path := range listDirectories(number) {
			requireNoError(t, os.CopyFS(path+".backup", os.DirFS(path)))
		}
		test.StartNode(number)
		test.WaitUntilHealthy()
	}
	stopLoad, stopAbsenceCheck := newTestMount(test.Cluster, 1).startLoad(t), test.watchClaims(test.newAbsenceCheck(nodeCount))
	random := rand.New(rand.NewPCG(*placementSeed, 1))
	for round := range 3 {
		rack := random.IntN(len(test.racks) - 1)
		nodes, drained := test.racks[rack], make(chan error, 1)
		go func() {
			if round != 1 {
				drained <- nil
				return
			}
			drained <- test.Admin.DrainNode(t.Context(), 1, nodeCount, func(int) {})
		}()
		var failedPaths []string
		for _, number := range nodes {
			path := listDirectories(number)[random.IntN(diskCount)]
			requireNoError(t, os.Rename(path, path+".failed"))
			failedPaths = append(failedPaths, path)
		}
		time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
		for _, number := range nodes {
			test.StopNode(number)
		}
		test.mount.verifyFiles(t, test.files)
		for _, path := range failedPaths {
			requireNoError(t, os.Rename(path+".failed", path))
		}
		for _, number := range nodes {
			for _, path := range listDirectories(number) {
				kind := []string{"current", "empty", "old"}[random.IntN(3)]
				t.Logf("round %d: %s is %s", round, filepath.Base(path), kind)
				requireNoError(t, replaceDisk(kind, path, path+".backup"))
			}
			test.StartNode(number)
		}
		requireNoError(t, <-drained)
		for _, number := range nodes {
			test.waitForDisks(number, 0)
		}
		test.waitUntilSettled()
		requireNoError(t, test.checkCopies(t.Context(), nodeCount))
	}
	if stopAbsenceCheck(); test.readCount.Load() == 0 {
		t.Error("no node has answered the absence check")
	}
	files := append(stopLoad(), test.files...)
	test.mount.verifyFiles(t, files)
	waitUntilFullyReplicated(t, test.Cluster, len(files))
}
