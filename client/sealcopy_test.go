package client_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestWaitForACopyNeedsAllItsNodes(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2}), t.Context()
	user, remote := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	requireSuccess(t, errors.Join(user.MkdirAll(ctx, "/shot", 0o755), user.WriteFile(ctx, "/shot/scene", generateBytes(1, 100_000), 0o644)))
	node, withCopy := cluster.GetConfig(1).GetSite(2).Nodes[2].Number, client.SealOptions{CopyAt: []string{remote.GetSite()}, Wait: true}
	cluster.StopNode(node)
	requireError(t, user.Seal(ctx, "/shot", withCopy), syscall.EHOSTUNREACH)
	cluster.StartNode(node)
	cluster.WaitUntil("the repeated command succeeds", func() bool { return user.Seal(ctx, "/shot", withCopy) == nil })
}
