package extent

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

func useSeparateDisk(config *ServiceConfig) {
	config.Disks = []string{filepath.Join(config.Directory+"-disk", "extents")}
}

// unmountDisk takes the disk of useSeparateDisk offline, and returns the function that mounts it again.
func (node *testNode) unmountDisk() (mountDisk func()) {
	test, path := node.site.cluster.test, node.directory+"-disk"
	node.stopService()
	requireError(test, errors.Join(os.Rename(path, path+".away"), os.WriteFile(path, nil, 0o600)), nil)
	node.startService()
	return func() { requireError(test, errors.Join(os.Remove(path), os.Rename(path+".away", path)), nil) }
}

func requireBlockedCatchUp(t *testing.T, service *Service, group uint32) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*catchUpRetryInterval+100*time.Millisecond)
	defer cancel()
	requireError(t, service.CatchUp(ctx, group), context.DeadlineExceeded)
}

func TestCatchUpWaitsForOfflineDisks(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		site := startCluster(t, 1, useSeparateDisk).sites[1]
		extent, learner := site.putExtent(100), site.getService(4)
		group := learner.getGroup(extent.claim.Extent)
		mountDisk := site.nodes[1].unmountDisk()
		site.nodes[2].unmountDisk()
		site.nodes[3].unmountDisk()
		site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
		if err := learner.readFromSiblings(t.Context(), extent.claim.Extent, newWholeRun(extent.claim.Extent)); !extentrpc.IsDiskOffline(err) || isWithoutGoodCopy(err) {
			t.Fatalf("the read of offline replicas returns %v, expected that they are unavailable", err)
		}
		requireBlockedCatchUp(t, learner, group)
		for node := uint32(1); isReplaced && node <= 3; node++ {
			path := site.nodes[node].directory + "-disk"
			requireError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)), nil)
		}
		if !isReplaced {
			mountDisk()
		}
		requireError(t, learner.CatchUp(t.Context(), group), nil)
		requireEqual(t, "the learner has the extent", site.nodes[4].hasReplicas(extent), !isReplaced)
	}
}

func TestRepeatedCatchUpWaitsForOfflineDisks(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, useSeparateDisk).sites[1]
	extent, learner := site.putExtent(100), site.getService(4)
	group := learner.getGroup(extent.claim.Extent)
	mountDisk := site.nodes[1].unmountDisk()
	site.nodes[2].unmountDisk()
	site.nodes[3].unmountDisk()
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
	requireError(t, learner.copyGroup(t.Context(), group), nil)
	site.setReplicas(&pb.ExtentReplicaSet{Version: 2, Voters: []uint32{1, 2, 3}})
	requireError(t, learner.repairReplica(t.Context(), extent.claim, pb.ExtentVerdict_EXTENT_VERDICT_KEEP), nil)
	site.setReplicas(&pb.ExtentReplicaSet{Version: 3, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
	requireBlockedCatchUp(t, learner, group)
	mountDisk()
	requireError(t, learner.CatchUp(t.Context(), group), nil)
	requireEqual(t, "the learner has the extent", site.nodes[4].hasReplicas(extent), true)
}

func TestCatchUpWaitsForTheDisksOfVotersWithoutAnIndex(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, useSeparateDisk).sites[1]
	site.nodes[3].stopService()
	extent, learner := site.putExtent(100), site.getService(4)
	group := learner.getGroup(extent.claim.Extent)
	site.nodes[3].startService()
	mountDisk := site.nodes[1].unmountDisk()
	mountOtherDisk := site.nodes[2].unmountDisk()
	site.nodes[1].wipeDisk()
	site.nodes[2].wipeDisk()
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
	requireBlockedCatchUp(t, learner, group)
	mountDisk()
	mountOtherDisk()
	requireError(t, learner.CatchUp(t.Context(), group), nil)
	requireEqual(t, "the learner has the extent", site.nodes[4].hasReplicas(extent), true)
}

func TestUncopiedVoterDoesNotFinishWithAnOfflineDisk(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, useSeparateDisk).sites[1]
	site.nodes[3].stopService()
	extent := site.putExtent(100)
	site.nodes[2].stopService()
	site.nodes[3].startService()
	site.nodes[1].unmountDisk()
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 3, 4}, UncopiedVoters: []uint32{1}})
	_, err := site.getService(1).PutReplicas(t.Context(), site.getService(1).getGroup(extent.claim.Extent))
	requireError(t, err, errUnreadDisks)
}

func TestVoterWithoutItsDiskAfterAPowerLossProvesNothingAbsent(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, useSeparateDisk).sites[1]
	// The first extent opens the segment, whose later records the index then loses.
	site.putExtent(100)
	for node := uint32(1); node <= 2; node++ {
		directory := site.nodes[node].directory
		requireError(t, os.CopyFS(directory+".crashed", os.DirFS(directory)), nil)
	}
	site.nodes[3].stopService()
	extent, learner := site.putExtent(100), site.getService(4)
	group := learner.getGroup(extent.claim.Extent)
	site.nodes[3].startService()
	var mountDisks []func()
	for node := uint32(1); node <= 2; node++ {
		directory := site.nodes[node].directory
		mountDisks = append(mountDisks, site.nodes[node].unmountDisk())
		site.nodes[node].stopService()
		requireError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".crashed", directory)), nil)
		site.nodes[node].startService()
	}
	if err := learner.readFromSiblings(t.Context(), extent.claim.Extent, newWholeRun(extent.claim.Extent)); !extentrpc.IsUnavailable(err) {
		t.Fatalf("the read returns %v, expected that the extent is unavailable", err)
	}
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
	requireBlockedCatchUp(t, learner, group)
	mountDisks[0]()
	requireError(t, learner.CatchUp(t.Context(), group), nil)
	requireEqual(t, "the learner has the extent", site.nodes[4].hasReplicas(extent), true)
}

func TestCopiedLogsReplaceTheReplayAfterARestart(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) {
		useSeparateDisk(config)
		config.Disks = append(config.Disks, filepath.Join(config.Directory+"-other-disk", "extents"))
	}).sites[1]
	for range 20 {
		site.putExtent(100)
	}
	node := site.nodes[1]
	requireError(t, os.CopyFS(node.directory+".crashed", os.DirFS(node.directory)), nil)
	site.nodes[3].stopService()
	node.unmountDisk()
	node.stopService()
	requireError(t, errors.Join(os.RemoveAll(node.directory), os.Rename(node.directory+".crashed", node.directory)), nil)
	node.startService()
	service := site.getService(1)
	requireError(t, service.skipUnneededReplays(), nil)
	requireEqual(t, "HasUnreplayedDisks while a voter is down", service.store.HasUnreplayedDisks(), true)
	site.nodes[3].startService()
	for deadline := time.Now().Add(time.Minute); service.store.HasUnreplayedDisks() && time.Now().Before(deadline); {
		requireError(t, service.pollSiblings(t.Context()), nil)
		time.Sleep(10 * time.Millisecond)
	}
	site.nodes[3].stopService()
	node.stopService()
	node.startService()
	requireEqual(t, "HasUnreplayedDisks after the copy and a restart", site.getService(1).store.HasUnreplayedDisks(), false)
}

func TestNodeAwaitsAnOfflineDiskWhoseReplicasItHasRepaired(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) {
		useSeparateDisk(config)
		config.ReplacementTimeout = time.Hour
	}).sites[1]
	site.nodes[1].unmountDisk()
	service := site.getService(1)
	requireEqual(t, "awaitsDisk for a disk that had no replicas", service.awaitsDisk(), false)
	service.trash.offlineSince.Store(int64(clock.Now()))
	requireEqual(t, "awaitsDisk without offline bytes", service.awaitsDisk(), true)
}
