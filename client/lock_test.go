package client_test

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestTruncateFailsForGoodAfterALostLock(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	near, far := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	successor, err := near.OpenFile(ctx, "/file", os.O_RDWR|os.O_CREATE, 0o644)
	requireSuccess(t, err)
	holder, err := far.OpenFile(ctx, "/file", os.O_RDWR, 0)
	requireSuccess(t, err)
	requireSuccess(t, holder.TryLock(client.LockExclusive))
	cluster.SetSiteDown(2, true)
	requireSuccess(t, successor.Lock(ctx, client.LockExclusive))
	cluster.SetSiteDown(2, false)
	cluster.WaitUntil("the owner is reachable", func() bool { _, err := far.Stat(ctx, "/file"); return err == nil })
	for range 2 {
		requireError(t, holder.Truncate(1), syscall.EIO)
	}
	info, err := near.Stat(ctx, "/file")
	if requireSuccess(t, err); info.Size() != 0 {
		t.Errorf("the file has %d bytes, expected 0", info.Size())
	}
}

func TestLockThatIsGrantedAfterItsDeadlineIsUndone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2})
	near := openFile(t, dialSite(t, cluster, 1), "/file", os.O_RDWR|os.O_CREATE)
	farClient := dialSite(t, cluster, 2)
	far, successor := openFile(t, farClient, "/file", os.O_RDONLY), openFile(t, farClient, "/file", os.O_RDONLY)
	cluster.SetSiteDown(2, true)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	err := far.Lock(ctx, client.LockExclusive)
	cluster.SetSiteDown(2, false)
	requireError(t, err, context.DeadlineExceeded)
	cluster.WaitUntil("the owner is reachable", func() bool {
		err = successor.TryLock(client.LockShared) // It follows the abandoned request.
		return !errors.Is(err, syscall.EHOSTUNREACH)
	})
	requireSuccess(t, errors.Join(err, near.TryLock(client.LockShared)))
}
