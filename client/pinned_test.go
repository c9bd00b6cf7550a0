package client_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestStatOfRemoteAncestorIsRefusedInCut(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2}), t.Context()
	near, far := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	requireSuccess(t, near.MkdirAll(ctx, "/show/shot", 0o755))
	requireSuccess(t, near.Hold(ctx, "/show", near.GetSite(), nil))
	requireSuccess(t, near.Hold(ctx, "/show/shot", far.GetSite(), nil))
	directory := openFile(t, far, "/show", os.O_RDONLY)
	cluster.SetSiteDown(2, true)
	defer cluster.SetSiteDown(2, false)
	requireSuccess(t, near.Mkdir(ctx, "/show/new", 0o755))
	if info, err := far.Stat(ctx, "/show"); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("Client.Stat returned %v and %v, expected EHOSTUNREACH", info, err)
	}
	if info, err := directory.Stat(); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("File.Stat returned %v and %v, expected EHOSTUNREACH", info, err)
	}
	requireSuccess(t, far.MkdirAll(ctx, "/show/shot/cache/frames", 0o755))
	requireSuccess(t, far.WriteFile(ctx, "/show/shot/scene", []byte("new"), 0o644))
}
