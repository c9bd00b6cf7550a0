package volume

import (
	"context"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

func TestDirectorySyncReportsRejectedCreate(t *testing.T) {
	cluster, near, far := startTwoSites(t)
	directory, openedAt := near.makeDirectory("directory"), clock.Now()
	name, handle := far.createPending(cluster, directory, nil)
	runRefusedCalls(t, cluster, false, func(context.Context) error { return far.SyncDirectory(directory, openedAt) })
	requireErrno(t, near.createFile(directory, name, nil).Release(t.Context()), 0)
	cluster.GetLink(1, 2).SetDown(false)
	requireErrno(t, syncAfterHeal(t, cluster, handle), syscall.EIO)

	requireErrno(t, far.SyncDirectory(directory, clock.Now()), syscall.EIO)
	requireErrno(t, far.SyncDirectory(directory, openedAt), syscall.EIO)
	requireErrno(t, far.SyncDirectory(directory, clock.Now()), 0)
}
