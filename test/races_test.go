package test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/moby/sys/mountinfo"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// startCachedCluster starts a cluster whose mounts read through the page cache.
func startCachedCluster(t *testing.T, topology *sim.Topology) *harness.Cluster {
	t.Helper()
	topology.HasCachedReads = true
	return harness.StartCluster(t, topology)
}

// TestAppendLeavesTheKernelTheTrueSize checks the size at which a concurrent cached read would end.
// The kernel's own result, its outdated size plus the length, lies inside the other mount's record.
// The marker is safe too, because it sends the read to the mount. An append at the marker adds its length.
func TestAppendLeavesTheKernelTheTrueSize(t *testing.T) {
	cluster := startCachedCluster(t, buildTopology(1, 2))
	local := openTestFile(t, cluster.GetPath("vancouver-1", "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	remote := openTestFile(t, cluster.GetPath("vancouver-2", "log"), os.O_WRONLY|os.O_APPEND)
	reader := openTestFile(t, local.Name(), os.O_RDONLY)
	_, remoteErr := remote.Write(make([]byte, 1000))
	_, localErr := local.Write(make([]byte, 10))
	var cached unix.Statx_t
	harness.RequireNoError(t, errors.Join(remoteErr, localErr,
		unix.Statx(int(reader.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached)))
	if cached.Size != 1010 && cached.Size != kernelcache.SizeMarker && cached.Size != kernelcache.SizeMarker+10 {
		t.Errorf("the kernel's size is %d, expected 1010 or the marker", cached.Size)
	}
}

// TestMountStopsDuringPageInvalidation signals a mount while one of its threads waits in the kernel
// for a page that only the mount's own reply to a slow READ can unlock.
func TestMountStopsDuringPageInvalidation(t *testing.T) {
	const fileLength = 8 << 20
	if hasControl, _ := mountinfo.Mounted("/sys/fs/fuse/connections"); !hasControl && os.Geteuid() != 0 {
		t.Skip("without fusectl, only root can abort the connection of a killed mount")
	}
	cluster := startCachedCluster(t, sim.NewTopology(2))
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--mbit", "10")
	writer := openTestFile(t, cluster.GetPath("vancouver-1", "file"), os.O_CREATE|os.O_RDWR)
	cluster.RunCommand("hold", writer.Name(), "--at", "vancouver")
	harness.RequireNoError(t, errors.Join(writeAt(writer, generateContent(1, fileLength), 0), writer.Sync()))
	reader := openTestFile(t, cluster.GetPath("tokyo-1", "file"), os.O_RDONLY)
	harness.RequireNoError(t, runDuring(func() error {
		time.Sleep(time.Second) // The link needs 6 s for the file, so a READ is now pending.
		return errors.Join(writeAt(writer, []byte{1}, 0),
			cluster.ControlProcess(sim.KindMount, "tokyo-1", sim.ActionPause), cluster.ControlProcess(sim.KindMount, "tokyo-1", sim.ActionKill))
	}, func(context.Context) error {
		_, _ = reader.ReadAt(make([]byte, fileLength), 0) // The kill fails it.
		return nil
	}))
	cluster.RunSimCommand("mount", "start", "tokyo-1")
}
