package client_test

import (
	"os"
	"syscall"
	"testing"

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
