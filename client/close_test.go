package client_test

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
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
