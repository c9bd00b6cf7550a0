package client_test

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/server/node"
)

func TestWaitForACopyFailsIfOneNodeLacksSpace(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, ConfigureNode: func(_ uint32, config *node.Config) {
		if config.Name == "site2-3" {
			config.CapacityBytes = 4 << 20
		}
	}})
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	user := dialSite(t, cluster, 1)
	requireSuccess(t, errors.Join(user.MkdirAll(ctx, "/shot", 0o755), user.WriteFile(ctx, "/shot/scene", generateBytes(1, 8<<20), 0o644)))
	requireError(t, user.Seal(ctx, "/shot", client.SealOptions{CopyAt: []string{"site2"}, Wait: true}), syscall.ENOSPC)
}
