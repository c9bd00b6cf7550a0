package client_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

func TestCloseSavesEachWriteThatSucceeds(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 1, ShardCount: 2}), t.Context()
	closed, err := client.Dial(getConfig(cluster, 1), client.Options{})
	requireSuccess(t, err)
	var started, finished sync.WaitGroup
	lengths := make([]int64, 100)
	for index := range lengths {
		file := openFile(t, closed, fmt.Sprint("/file", index), os.O_WRONLY|os.O_CREATE)
		started.Add(1)
		finished.Go(func() {
			reportStart := sync.OnceFunc(started.Done)
			defer reportStart()
			for {
				if _, err := file.WriteAt([]byte("x"), lengths[index]); err != nil {
					return
				}
				lengths[index]++
				reportStart()
			}
		})
	}
	started.Wait()
	requireSuccess(t, closed.Close(ctx))
	finished.Wait()
	reader := dialSite(t, cluster, 1)
	for index, expected := range lengths {
		info, err := reader.Stat(ctx, fmt.Sprint("/file", index))
		if requireSuccess(t, err); info.Size() != expected {
			t.Fatalf("file %d has %d bytes, expected the %d that were written", index, info.Size(), expected)
		}
	}
}

// fenceSite2 calls useFile, which must need a write lease or a lock of site 2, during a cut.
func fenceSite2(t *testing.T, cluster *testcluster.Cluster, far *client.Client, useFile func()) {
	cluster.SetSiteDown(2, true)
	useFile()
	cluster.SetSiteDown(2, false)
	cluster.WaitUntil("the owner is reachable", func() bool { _, err := far.Stat(t.Context(), "/file"); return err == nil })
}

func TestCloseReportsDiscardedWritesOfAnOpenFile(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	near := dialSite(t, cluster, 1)
	far, err := client.Dial(getConfig(cluster, 2), client.Options{})
	requireSuccess(t, err)
	requireSuccess(t, near.WriteFile(ctx, "/file", []byte("old"), 0o644))
	requireSuccess(t, near.Hold(ctx, "/", near.GetSite(), nil))
	file := openFile(t, far, "/file", os.O_WRONLY)
	_, err = file.Write([]byte("new"))
	requireSuccess(t, err)
	fenceSite2(t, cluster, far, func() { requireContent(t, near, "/file", []byte("old")) })
	// This write learns of the fence, as the background commit would.
	_, err = openFile(t, far, "/file", os.O_WRONLY).WriteAt([]byte("!"), 3)
	requireSuccess(t, err)
	requireError(t, far.Close(ctx), syscall.EIO)
}

func TestReadAndCloseReportALostLock(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	near, far := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	requireSuccess(t, near.WriteFile(ctx, "/file", []byte("content"), 0o644))
	holder := openFile(t, far, "/file", os.O_RDONLY)
	requireSuccess(t, holder.TryLock(client.LockShared))
	fenceSite2(t, cluster, far, func() { requireSuccess(t, openFile(t, near, "/file", os.O_RDWR).Lock(ctx, client.LockExclusive)) })
	length, err := holder.Read(make([]byte, 4))
	if requireError(t, err, syscall.EIO); length != 0 {
		t.Errorf("Read returned %d bytes, expected 0", length)
	}
	requireError(t, holder.Close(), syscall.EIO)
}

func TestCloseLeavesNoLockOfAConcurrentCall(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 1, ShardCount: 2}), t.Context()
	closed, err := client.Dial(getConfig(cluster, 1), client.Options{})
	requireSuccess(t, err)
	const fileCount = 100
	var started, finished sync.WaitGroup
	for index := range fileCount {
		file := openFile(t, closed, fmt.Sprint("/file", index), os.O_RDWR|os.O_CREATE)
		started.Add(1)
		finished.Go(func() {
			reportStart := sync.OnceFunc(started.Done)
			defer reportStart()
			for file.TryLock(client.LockExclusive) == nil {
				reportStart()
			}
		})
	}
	started.Wait()
	requireSuccess(t, closed.Close(ctx))
	finished.Wait()
	successor := dialSite(t, cluster, 1)
	for index := range fileCount {
		start := time.Now()
		requireSuccess(t, openFile(t, successor, fmt.Sprint("/file", index), os.O_RDWR).TryLock(client.LockExclusive))
		if duration := time.Since(start); duration >= lease.Duration/2 {
			t.Fatalf("the lock of file %d took %v, expected no wait for a fence", index, duration)
		}
	}
}

func TestCloseReleasesLocksAfterTheLastChange(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	successor, far := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	closed, err := client.Dial(getConfig(cluster, 1), client.Options{})
	requireSuccess(t, err)
	requireSuccess(t, far.WriteFile(ctx, "/remote", nil, 0o644))
	requireSuccess(t, far.Hold(ctx, "/remote", far.GetSite(), nil))
	locked := openFile(t, closed, "/file", os.O_RDWR|os.O_CREATE)
	requireSuccess(t, locked.TryLock(client.LockExclusive))
	next := openFile(t, successor, "/file", os.O_RDWR)
	// In the cut, the save of this write keeps Close busy for seconds.
	_, err = openFile(t, closed, "/remote", os.O_WRONLY).Write([]byte("unsaved"))
	requireSuccess(t, err)
	cluster.SetSiteDown(2, true)
	defer cluster.SetSiteDown(2, false)
	closeResult := make(chan error, 1)
	go func() { closeResult <- closed.Close(ctx) }()

	requireSuccess(t, next.Lock(ctx, client.LockExclusive))
	_, err = next.Write([]byte("saved"))
	requireSuccess(t, err)
	requireSuccess(t, next.Sync())
	if locked.Truncate(0) == nil || closed.Remove(ctx, "/file") == nil {
		t.Error("a change succeeded after Close had released the lock")
	}
	requireError(t, <-closeResult, syscall.EHOSTUNREACH)
	requireContent(t, successor, "/file", []byte("saved"))
}

func TestLockWithAnEndedContextKeepsTheEarlierLock(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 1, ShardCount: 2})
	first := openFile(t, dialSite(t, cluster, 1), "/file", os.O_RDWR|os.O_CREATE)
	second := openFile(t, dialSite(t, cluster, 1), "/file", os.O_RDWR)
	requireSuccess(t, first.TryLock(client.LockShared))
	requireSuccess(t, second.TryLock(client.LockShared))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	requireError(t, first.Lock(ended, client.LockExclusive), context.Canceled)
	requireError(t, second.TryLock(client.LockExclusive), syscall.EAGAIN)
}

func TestCreateDuringCloseLeavesNoWriteLease(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 1, ShardCount: 2}), t.Context()
	closed, err := client.Dial(getConfig(cluster, 1), client.Options{})
	requireSuccess(t, err)
	_, err = openFile(t, closed, "/frame", os.O_WRONLY|os.O_CREATE).Write(make([]byte, 8<<20))
	requireSuccess(t, err)
	var creators sync.WaitGroup
	lastPaths := make([]string, 8)
	for index := range lastPaths {
		creators.Go(func() {
			for count := 0; ; count++ {
				path := fmt.Sprint("/log", index, "-", count)
				if _, err := closed.Create(ctx, path); err != nil {
					return
				}
				lastPaths[index] = path
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	requireSuccess(t, closed.Close(ctx))
	creators.Wait()
	reader := dialSite(t, cluster, 1)
	for _, path := range lastPaths {
		start := time.Now()
		if _, err := reader.Stat(ctx, cmp.Or(path, "/")); err != nil || time.Since(start) > lease.Duration {
			t.Fatalf("Stat of %q returned %v after %v, expected no wait for a lease", path, err, time.Since(start))
		}
	}
}

func TestCloseReportsItsDeadline(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	near := dialSite(t, cluster, 1)
	far, err := client.Dial(getConfig(cluster, 2), client.Options{})
	requireSuccess(t, err)
	requireSuccess(t, near.WriteFile(ctx, "/file", nil, 0o644))
	requireSuccess(t, near.Hold(ctx, "/", near.GetSite(), nil))
	requireSuccess(t, near.Close(ctx)) // A write is saved at once while another client uses its file.
	_, err = openFile(t, far, "/file", os.O_WRONLY).Write([]byte("unsaved"))
	requireSuccess(t, err)
	cluster.SetSiteDown(2, true)
	defer cluster.SetSiteDown(2, false)
	expired, cancel := context.WithTimeout(ctx, 0)
	defer cancel()
	requireError(t, far.Close(expired), context.DeadlineExceeded)
}

// A shard logs each mount that its node counts as a candidate, and its next leader waits for those.
func TestNodesOmitClosedClientsOfAnOpenConnection(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 1, ShardCount: 1})
	connection, err := client.Connect(getConfig(cluster, 1))
	requireSuccess(t, err)
	defer connection.Close()
	waitForMountCount := func(expected uint32) {
		cluster.WaitUntil(fmt.Sprintf("each node counts %d mounts", expected), func() bool {
			nodes := cluster.Admin.GetStatus(t.Context()).Sites[0].Nodes
			return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(node admin.NodeStatus) bool { return node.MountCount != expected })
		})
	}
	first, second := connection.NewClient(client.Options{}), connection.NewClient(client.Options{})
	waitForMountCount(2)
	requireSuccess(t, first.Close(t.Context()))
	waitForMountCount(1)
	requireSuccess(t, second.Close(t.Context()))
}
