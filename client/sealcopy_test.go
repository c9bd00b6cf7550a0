package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestWaitForACopyNeedsAllItsNodes(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{SiteCount: 2}), t.Context()
	user, remote := dialSite(t, cluster, 1), dialSite(t, cluster, 2)
	requireSuccess(t, errors.Join(user.MkdirAll(ctx, "/shot", 0o755), user.WriteFile(ctx, "/shot/scene", generateBytes(1, 100_000), 0o644)))
	node, withCopy := cluster.GetConfig(1).GetSite(2).Nodes[2].Number, client.SealOptions{CopyAt: []string{remote.GetSite()}, Wait: true}
	cluster.StopNode(node)
	result := make(chan error, 1)
	go func() { result <- user.Seal(ctx, "/shot", withCopy) }()
	select {
	case err := <-result:
		t.Fatalf("Seal returned %v while a node of the copy was down, expected it to wait", err)
	case <-time.After(10 * time.Second):
	}
	cluster.StartNode(node)
	cluster.WaitUntil("the command returns", func() bool { return len(result) > 0 })
	requireSuccess(t, <-result)
}
